"""True time, and the clocks that misread it."""

import copy
import heapq
from collections.abc import Callable
from typing import Any, NamedTuple

from entlink.model.time import NEVER

_BILLION = 1_000_000_000


class VirtualLoop:
    """Calls functions at their virtual times; those due together run in the order of asking."""

    def __init__(self) -> None:
        self.now = 0
        self.trace: Callable[[str, str], None] | None = None
        """If set, it is told who did what."""
        self._calls: list[tuple[int, int, Callable[..., object], tuple[Any, ...]]] = []
        self.calls_asked = 0

    def call_at(self, time: int, function: Callable[..., object], *args: object) -> None:
        time = time if time > self.now else self.now
        self.calls_asked += 1
        heapq.heappush(self._calls, (time, self.calls_asked, function, args))

    def call_in(self, delay_ns: int, function: Callable[..., object], *args: object) -> None:
        self.call_at(self.now + delay_ns, function, *args)

    def run_until(self, time: int, done: Callable[[], object] | None = None) -> bool:
        """Run up to `time`, or stop early and return True as soon as `done()` holds."""
        calls, pop = self._calls, heapq.heappop
        while done is None or not done():
            if not calls or calls[0][0] > time:
                self.now = max(self.now, time)
                return False
            self.now, _, function, args = pop(calls)
            function(*args)
        return True


class Clock(NamedTuple):
    """A monotonic clock that reads `origin` at true time 0."""

    origin: int = 0
    drift_ppb: int = 0

    def reading(self, time: int) -> int:
        return self.origin + time + time * self.drift_ppb // _BILLION

    def time_of(self, reading: int) -> int:
        """The first true time at which the clock reads at least `reading`."""
        if reading >= NEVER:
            return NEVER
        return -((self.origin - reading) * _BILLION // (_BILLION + self.drift_ppb))


TRUE_CLOCK = Clock()


class SystemClock:
    """An oscillator's clock, as a time daemon has slewed it."""

    def __init__(self, oscillator: Clock) -> None:
        self.drift_ppb = oscillator.drift_ppb
        self._pieces = [(-NEVER, oscillator)]  # each from its true time on

    def slewed(self, since: int, until: int, rate: float) -> "SystemClock":
        """This clock, gaining `rate` of the time between the two. That ends any other slew."""
        slewed = copy.copy(self)
        slewed._pieces = [piece for piece in self._pieces if piece[0] < since]
        for start, ppb in (
            (since, self.drift_ppb + round(rate * _BILLION)),
            (until, self.drift_ppb),
        ):
            origin = slewed.reading(start) - Clock(0, ppb).reading(start)
            slewed._pieces.append((start, Clock(origin, ppb)))
        return slewed

    def reading(self, time: int) -> int:
        return next(c.reading(time) for start, c in reversed(self._pieces) if start <= time)

    def time_of(self, reading: int) -> int:
        return next(
            time for start, c in reversed(self._pieces) if (time := c.time_of(reading)) >= start
        )

"""When attempts succeed: a Poisson process whose rate can change and whose future can be read.

Gaps are drawn ahead at unit rate and stretched to the present rate. Looking ahead therefore
changes nothing, and neither does collecting the successes early or late.
"""

from bisect import bisect_right
from collections.abc import Iterable
from math import log
from random import Random

from entlink.model.time import NEVER, SECOND

MIN_GAP_NS = 2
"""Keeps attempt times distinct, even when read on a clock that runs a little slower."""

_UNIT = 1 << 32
"""Draws are integers, so that their sums are exact. This is a gap of mean length."""

_FIRST_DRAW = 16


def _stretch(rate: float) -> float:
    """Nanoseconds for each step of a draw, such that the mean gap is 1/rate."""
    spare_ns = SECOND / rate - MIN_GAP_NS
    return spare_ns / _UNIT if spare_ns > 0 else 0.0


class Arrivals:
    def __init__(self, random: Random) -> None:
        self._random = random.random
        self._rate = 0.0
        self._stretch = 0.0
        # The next success but k comes at origin + (sums[k] − base)·stretch + (k + 1)·MIN_GAP_NS.
        self._sums: list[int] = []
        self._base = 0
        self._origin = 0
        self._spent = 0  # the sum of the gaps that are used up
        self._last = 0  # the last success or change of rate
        self._rate_since = 0
        self._expected = 0.0  # successes, until then
        self._successes = 0
        self.next_at = NEVER
        """When the next success comes, if the rate does not change."""

    def so_far(self) -> tuple[int, tuple[float, int]]:
        """The last success or change of rate, with the successes expected and taken by then."""
        return self._last, (int(self._expected_by(self._last) * 100) / 100, self._successes)

    def set_rate(self, rate: float, now: int) -> None:
        """Successes a second from `now` on. Those up to `now` that were not taken are dropped."""
        if rate == self._rate:
            return
        if self._rate and now > self._last:
            # The process has no memory, so a gap that was under way can give way to a fresh one.
            self._spent = self._sums.pop(0)
        self._restart(rate, now)

    def take(self, until: int, limit: int) -> list[int]:
        """The times of the next successes, up to `until` and at most `limit`."""
        if self.next_at > until or not self._rate:
            return []
        self._draw_past(until, limit)
        sums, origin, base, stretch = self._sums, self._origin, self._base, self._stretch
        count = bisect_right(range(min(limit, len(sums))), until, key=self._time)
        floors = range(origin + MIN_GAP_NS, origin + (count + 1) * MIN_GAP_NS, MIN_GAP_NS)
        times = [
            floor + int((total - base) * stretch)
            for floor, total in zip(floors, sums, strict=False)
        ]
        self._origin = floors[-1]
        self._spent, self._last = sums[count - 1], times[-1]
        self._successes += count
        del sums[:count]
        self._draw(1)
        self.next_at = self._time(0)
        return times

    def take_one(self, until: int, then_rate: float) -> int:
        """The time of the next success, from which the rate changes; NEVER if after `until`."""
        at = self.next_at
        if at > until or not self._rate:
            return NEVER
        self._spent = self._sums.pop(0)
        self._successes += 1
        self._restart(then_rate, at)
        return at

    def time_of(self, count: int, until: int) -> int:
        """When `count` more successes will have come at this rate; NEVER if after `until`."""
        if not self._rate:
            return NEVER
        self._draw_past(until, count)
        at = self._time(count - 1) if count <= len(self._sums) else NEVER
        return at if at <= until else NEVER

    def time_after(self, rates: Iterable[float], until: int) -> int:
        """What `take_one` would return last, if called for the next success and then once more
        for each of the rates that follow it."""
        at, sums = self.next_at, self._sums
        for index, rate in enumerate(rates, 1):
            if not rate or at > until:
                return NEVER
            if index >= len(sums):
                self._draw(index + 1)
            at += MIN_GAP_NS + int((sums[index] - sums[index - 1]) * _stretch(rate))
        return at if at <= until else NEVER

    def _expected_by(self, at: int) -> float:
        return self._expected + self._rate * (at - self._rate_since) / SECOND

    def _restart(self, rate: float, now: int) -> None:
        # A success that was not taken shows that attempts had ended before it.
        self._expected, self._rate_since = self._expected_by(min(now, self.next_at)), now
        self._rate = rate
        self._origin = self._last = now
        self._base = self._spent
        if not rate:
            self.next_at = NEVER
            return
        if not self._sums:
            self._draw(1)
        self._stretch = _stretch(rate)
        self.next_at = self._time(0)

    def _time(self, index: int) -> int:
        offset = int((self._sums[index] - self._base) * self._stretch)
        return self._origin + (index + 1) * MIN_GAP_NS + offset

    def _draw_past(self, until: int, count: int) -> None:
        """Know `count` successes ahead, or at least one that comes after `until`."""
        sums = self._sums
        while len(sums) < count and (not sums or self._time(len(sums) - 1) <= until):
            self._draw(min(2 * len(sums) + _FIRST_DRAW, count))

    def _draw(self, count: int) -> None:
        """Know at least `count` gaps ahead."""
        sums, random = self._sums, self._random
        if len(sums) < count:
            total = sums[-1] if sums else self._spent
            sums += [
                total := total - int(log(1.0 - random()) * _UNIT)
                for _ in range(max(count - len(sums), _FIRST_DRAW))
            ]

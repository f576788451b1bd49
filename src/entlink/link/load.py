"""How late one process runs, and what it does about that."""

import math
from typing import Protocol

from entlink.model.delays import MEMORY_NS, Samples
from entlink.model.recent import Recent
from entlink.model.time import MS, SECOND

LATE_NS = MS
"""A process whose timers run no later than this, on average, limits nobody."""
RATE_WHEN_LATE, HALVING_NS = 500, MS // 5
"""At that point a flow may place so many orders a second, and half for each step later."""
_MOST_HALVINGS = 10
_SMOOTHING_NS, _LONGEST_SAMPLE_NS = 300 * MS, 50 * MS
BURST = 3
_REMEMBERED_FLOWS = 16_384


class Arming(Protocol):
    link: str

    def arm(self, now: int) -> None: ...


class Load:
    """A full machine limits each flow's rate, and so cuts its heaviest users first. Its processes
    all run about as late, and so come to about the same limit.

    An armed link's herald may come at once, and must not wait for others. So in a burst, one link
    is armed in each turn.
    """

    def __init__(self) -> None:
        self.syncs = Samples(in_spells=True)
        self.turn_is_taken = False
        self.in_line: dict[Arming, int] = {}
        """The links that wait to be armed, and since when."""
        self._waits = Samples(in_spells=True)
        self._late_ns = 0.0
        self._at = 0
        self._paid_until = Recent[str, tuple[int, int]](_REMEMBERED_FLOWS)  # and as of when

    def take_turn(self, end: Arming, now: int) -> None:
        if self.turn_is_taken:
            self.in_line.setdefault(end, now)
        else:
            self.turn_is_taken = True
            end.arm(now)

    def next_in_line(self, now: int) -> str:
        """Returns the link that it armed."""
        end = next(iter(self.in_line))
        self._waits.add(now - self.in_line.pop(end), now)
        end.arm(now)
        return end.link

    def queueing_ns(self, now: int) -> int:
        """How long an order may wait for this process."""
        waits = self._waits
        return waits.delay.slow_ns if now - waits.at < MEMORY_NS else 0

    def waited(self, ns: int, now: int) -> None:
        """A timer ran this late. A busy machine sets off many, and one pause counts for little."""
        late_ns, weight = self._late(now), min(now - self._at, _LONGEST_SAMPLE_NS) / _SMOOTHING_NS
        self._late_ns, self._at = late_ns + (min(ns, 6 * LATE_NS) - late_ns) * weight, now

    def gap_ns(self, now: int) -> int:
        """The least mean time between one flow's orders, for each unit of weight; or 0."""
        if self._late_ns < LATE_NS or (excess_ns := self._late(now) - LATE_NS) < 0:
            return 0
        return SECOND // RATE_WHEN_LATE << min(int(excess_ns / HALVING_NS), _MOST_HALVINGS)

    def wait_ns(self, flow: str, weight: float, elsewhere_ns: int, now: int) -> int:
        """0 if the flow may order now, which this counts. Otherwise when it may."""
        if not (cost_ns := int(max(self.gap_ns(now), elsewhere_ns) / weight)):
            return 0
        paid_until, at = self._paid_until.get(flow) or (now, now)
        paid_until = max(min(paid_until, at + BURST * cost_ns), now)
        if (wait_ns := paid_until - now - (BURST - 1) * cost_ns) > 0:
            return wait_ns
        self._paid_until.put(flow, (paid_until + cost_ns, now), now)
        return 0

    def _late(self, now: int) -> float:
        """With no timers, it is taken to run on time."""
        idle_ns = now - self._at - 2 * _LONGEST_SAMPLE_NS
        return self._late_ns * math.exp(-idle_ns / _SMOOTHING_NS) if idle_ns > 0 else self._late_ns

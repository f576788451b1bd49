"""What a link's recent hand-overs say about the chance that the next comes too late."""

from typing import NamedTuple

from entlink.model.time import MS, SECOND
from entlink.planner.fading import Fading
from entlink.planner.interface import View

NORMAL_NS = 1_300_000
FIBRE_NS_PER_KM = 5_000
SLOWER_SHARE = 0.004
"""How many hand-overs are slower than the slowest that the link has lately expected."""
MAX_SURPRISE = 8.0
"""Misses raise that share at most this much: one stalled application must not close a link."""
MEMORY_NS = 10 * SECOND
_PRIOR_MISSES = 0.5


class Tail(NamedTuple):
    slowest_ns: float
    share: float = SLOWER_SHARE

    def beyond(self, window_ns: float) -> float:
        """The chance of taking longer. The tail is long: it falls with the third power."""
        return self.share * (self.slowest_ns / window_ns) ** 3


class Handovers:
    def __init__(self, km: float) -> None:
        usual_ns = NORMAL_NS + int(2 * km * FIBRE_NS_PER_KM)
        self.at_best = (usual_ns, 2 * usual_ns + MS // 2)
        """The usual and the slow time when nothing is in trouble."""
        self.slowest = Fading(MEMORY_NS)
        self._missed = Fading(MEMORY_NS)
        self._expected = Fading(MEMORY_NS)
        self._seen = 0

    def observe(self, view: View) -> None:
        self.at_best = min(self.at_best, (view.handover_ns, view.slow_handover_ns))
        self.slowest.raise_to(view.slow_handover_ns, view.now)
        if view.missed > self._seen:
            self._missed.add(view.missed - self._seen, view.now)
            self._seen = view.missed

    def expect(self, miss_risk: float, now: int) -> None:
        """An order has been admitted with this risk, as `tail` gave it."""
        self._expected.add(miss_risk / self._surprise(now), now)

    def tail(self, view: View) -> Tail:
        # A bad spell counts for a while, but must not stop a link that has recovered.
        slow_ns = view.slow_handover_ns
        slowest_ns = min(max(self.slowest.value(view.now), slow_ns), 2 * slow_ns)
        return Tail(slowest_ns, SLOWER_SHARE * self._surprise(view.now))

    def _surprise(self, now: int) -> float:
        missed, expected = self._missed.value(now), self._expected.value(now)
        return min(max((missed + _PRIOR_MISSES) / (expected + _PRIOR_MISSES), 1.0), MAX_SURPRISE)

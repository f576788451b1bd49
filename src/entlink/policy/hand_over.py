"""How likely a hand-over is to take any given time."""

import math
from typing import NamedTuple

from entlink.model.delays import LEAST_STALL_NS, Delays

_EITHER = 0.15
"""The chance that either end is slow, if each is slow one time in ten."""
_WAKE_UPS = 3
"""A station, a node and an application wake in turn. The two ends mostly stall together."""


class _Tail(NamedTuple):
    chance: float
    """That a hand-over takes longer than `start_ns`."""
    start_ns: int
    scale_ns: float
    most: float
    """The share of all hand-overs that this tail concerns."""

    def later_than(self, ns: float) -> float:
        exponent = (self.start_ns - ns) / self.scale_ns + math.log(self.chance)
        return min(math.exp(min(exponent, 0)), self.most)

    def exceeded_by(self, chance: float) -> float:
        if min(chance, 1) > self.most:
            return -math.inf
        return self.start_ns + self.scale_ns * math.log(self.chance / chance)


class HandOver:
    """The time from binding until both applications have a pair.

    Its tail is the higher of two exponential ones: that of the link's delays, and that of stalls.
    """

    def __init__(self, delays: Delays) -> None:
        herald, keeping, taking = delays.herald, delays.keeping, delays.taking
        self.usual_ns = usual_ns = max(herald.usual_ns + keeping.usual_ns + taking.usual_ns, 1)
        spread_ns = math.hypot(herald.spread_ns, keeping.spread_ns, taking.spread_ns)
        scale_ns = max(spread_ns * 1.2, usual_ns / 4)
        self.slow_ns = usual_ns + int(1.25 * scale_ns)
        self._tails = [_Tail(_EITHER, self.slow_ns, scale_ns, 1.0)]
        if stalled := -math.expm1(-_WAKE_UPS * delays.stalls_per_mille / 1000):
            scale_ns = max(delays.stall_ns - LEAST_STALL_NS, 1)
            self._tails.append(_Tail(stalled, usual_ns + LEAST_STALL_NS, scale_ns, stalled))

    def later_than(self, ns: float) -> float:
        return max([tail.later_than(ns) for tail in self._tails])

    def exceeded_by(self, chance: float) -> float:
        return max([tail.exceeded_by(chance) for tail in self._tails])

    def mean_excess(self, ns: float) -> float:
        excess_ns = max([tail.later_than(ns) * tail.scale_ns for tail in self._tails])
        return max(excess_ns, self.usual_ns - ns)

    def with_excess(self, ns: float) -> float:
        return max([tail.exceeded_by(ns / tail.scale_ns) for tail in self._tails])

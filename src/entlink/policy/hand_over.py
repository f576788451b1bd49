"""How likely a hand-over is to take any given time."""

import math

from entlink.model.delays import Delays
from entlink.model.time import US

_EITHER = 0.15
"""The chance that either end is slow, if each is slow one time in ten."""
_LEAST_SCALE_NS = 150 * US
"""Software varies by this much, or by half of the applications' part, even if a few samples do not.
A long fibre to the station adds nothing."""


class HandOver:
    """The time from binding until both applications have a pair. Its tail is exponential."""

    def __init__(self, delays: Delays) -> None:
        herald, keeping, taking = delays.herald, delays.keeping, delays.taking
        self.usual_ns = usual_ns = max(herald.usual_ns + keeping.usual_ns + taking.usual_ns, 1)
        spread_ns = math.hypot(herald.spread_ns, keeping.spread_ns, taking.spread_ns)
        least_ns = min(usual_ns / 4, max(taking.usual_ns / 2, _LEAST_SCALE_NS))
        self._scale_ns = max(spread_ns * 1.2, least_ns)
        self.slow_ns = usual_ns + int(1.25 * self._scale_ns)

    def later_than(self, ns: float) -> float:
        return math.exp(min((self.slow_ns - ns) / self._scale_ns + math.log(_EITHER), 0))

    def exceeded_by(self, chance: float) -> float:
        return self.slow_ns + self._scale_ns * math.log(_EITHER / chance)

    def mean_excess(self, ns: float) -> float:
        return max(self.later_than(ns) * self._scale_ns, self.usual_ns - ns)

    def with_excess(self, ns: float) -> float:
        return self.exceeded_by(ns / self._scale_ns)

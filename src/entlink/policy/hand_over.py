"""How likely a hand-over is to take any given time."""

import math

from entlink.model.delays import Delays

_EITHER = 0.15
"""The chance that either end is slow, if each is slow one time in ten."""


class HandOver:
    """The time from binding until both applications have a pair. Its tail is exponential."""

    def __init__(self, delays: Delays) -> None:
        herald, keeping, taking = delays.herald, delays.keeping, delays.taking
        self.usual_ns = usual_ns = max(herald.usual_ns + keeping.usual_ns + taking.usual_ns, 1)
        spread_ns = math.hypot(herald.spread_ns, keeping.spread_ns, taking.spread_ns)
        self._scale_ns = max(spread_ns * 1.2, usual_ns / 4)
        self.slow_ns = usual_ns + int(1.25 * self._scale_ns)

    def later_than(self, ns: float) -> float:
        return math.exp(min((self.slow_ns - ns) / self._scale_ns + math.log(_EITHER), 0))

    def exceeded_by(self, chance: float) -> float:
        return self.slow_ns + self._scale_ns * math.log(_EITHER / chance)

    def mean_excess(self, ns: float) -> float:
        return max(self.later_than(ns) * self._scale_ns, self.usual_ns - ns)

    def with_excess(self, ns: float) -> float:
        return self.exceeded_by(ns / self._scale_ns)

"""One estimate of the hand-over for all the orders of a kind on a busy link.

Each order's own estimate rests on a few samples, and differs from the last one's mostly by luck.
Every difference would cost a new plan, and often a new rule, which pauses the devices.
"""

from entlink.model.delays import Delay, Delays

_ORDERS = 16
"""The mean is over about this many orders."""
_USUAL_LUCK, _SLOW_LUCK = 1.3, 1.7
"""Luck explains these factors between two estimates of a usual hand-over, and of a slow one."""
_OUTDATED = 0.25


class PooledHandOver:
    def __init__(self, delays: Delays) -> None:
        self._typical = delays  # those of a recent order, which are near the mean
        self._total = _total(delays)
        self._usual_ns = self._slow_ns = 0.0
        self._count = 0

    def smooth(self, delays: Delays) -> Delays:
        """The delays with the typical hand-over, or the same object if theirs clearly differs."""
        own = _total(delays)
        self._count = min(self._count + 1, _ORDERS)
        self._usual_ns += (own.usual_ns - self._usual_ns) / self._count
        self._slow_ns += (own.slow_ns - self._slow_ns) / self._count
        if self._distance(self._total) > max(self._distance(own), _OUTDATED):
            self._typical, self._total = delays, own
        usual, slow = own.usual_ns / self._total.usual_ns, own.slow_ns / self._total.slow_ns
        if not (1 / _USUAL_LUCK < usual < _USUAL_LUCK and 1 / _SLOW_LUCK < slow < _SLOW_LUCK):
            return delays
        other = self._typical
        return delays._replace(herald=other.herald, taking=other.taking, keeping=other.keeping)

    def _distance(self, total: Delay) -> float:
        return abs(total.usual_ns / self._usual_ns - 1) + abs(total.slow_ns / self._slow_ns - 1)


def _total(delays: Delays) -> Delay:
    herald, taking, keeping = delays.herald, delays.taking, delays.keeping
    return Delay(herald[0] + taking[0] + keeping[0] + 1, herald[1] + taking[1] + keeping[1] + 1)

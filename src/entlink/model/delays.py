"""Measured delays. They are rounded to a few steps, so that what rests on them can be cached."""

import math
from typing import NamedTuple

from entlink.model.time import NEVER, SECOND, US

STEP = 2 ** (1 / 3)
MEMORY_NS = 3 * SECOND // 2
"""After this long without a sample, a delay that nothing can probe is forgotten."""
ONE_WAY = 0.6
"""Of a round trip: one hop, and the doubt that it leaves about the other's clock."""
_WEIGHT = 1 / 12
_WOBBLE = math.log(STEP) * 1.5
_MOST_SURPRISE = 1.5
_SLOW_PER_ABOVE = 1.28 * math.sqrt(2 * math.pi)
"""Of a normal law, the ninth decile over the mean excess."""
_FIRST_ABOVE = 0.15


class Delay(NamedTuple):
    usual_ns: int = 0
    """The median."""
    slow_ns: int = 0
    """About one in ten takes longer."""


class Lag(NamedTuple):
    """What one application adds."""

    taking: Delay = Delay(200 * US, 300 * US)
    """From when its node sends it stored pairs, until it has them."""
    overstay_ns: int = 0
    """How much longer than its terms say it then keeps their qubits, on average."""


def coarse(ns: float) -> int:
    """The nearest step."""
    return int(STEP ** round(math.log(ns, STEP))) if ns > 1 else 0


class Samples:
    """Follows a delay on a log scale, where one pause counts for little: its level, and how far
    above that it usually goes."""

    __slots__ = ("_above", "_level", "_told", "at", "delay")

    def __init__(self) -> None:
        self.delay = Delay()
        self.at = -NEVER
        self._level, self._above = 0.0, _FIRST_ABOVE
        self._told = -math.inf, -math.inf

    def add(self, ns: int, now: int) -> bool:
        """Returns whether `delay` has changed. It ignores a wobble of one step."""
        value = math.log(max(ns, US))
        if self._level:
            surprise = min(value - self._level, _MOST_SURPRISE)
            self._level += surprise * min(max((now - self.at) / MEMORY_NS, _WEIGHT), 0.5)
            self._above += (max(surprise, 0) - self._above) * _WEIGHT / 2
        else:
            self._level = value
        self.at = now
        usual, slow = self._level, self._level + _SLOW_PER_ABOVE * self._above
        if abs(usual - self._told[0]) < _WOBBLE and abs(slow - self._told[1]) < _WOBBLE:
            return False
        self._told = usual, slow
        self.delay = Delay(coarse(math.exp(usual)), coarse(math.exp(slow)))
        return True

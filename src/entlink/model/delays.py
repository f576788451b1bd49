"""Measured delays. They are rounded to a few steps, so that what rests on them can be cached."""

import math
from collections import deque
from typing import NamedTuple

from entlink.model.time import SECOND, US

STEP = 2 ** (1 / 3)
SAMPLES = 16
MEMORY_NS = 3 * SECOND // 2
"""After this long without a sample, a delay that nothing can probe is forgotten."""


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
    """The next step up."""
    return int(STEP ** math.ceil(math.log(ns, STEP))) if ns > 1 else 0


class Samples:
    """The last few of some delay. The worst is passed over, so one pause counts for nothing."""

    __slots__ = ("_recent", "at", "delay")

    def __init__(self) -> None:
        self.delay = Delay()
        self.at = -MEMORY_NS
        self._recent: deque[int] = deque(maxlen=SAMPLES)

    def clear(self) -> None:
        self._recent.clear()

    def add(self, ns: int, now: int) -> bool:
        """Returns whether `delay` has changed. It ignores a wobble of one step."""
        self.at = now
        self._recent.append(ns)
        ordered = sorted(self._recent)
        usual, slow = ordered[(len(ordered) - 1) // 2], ordered[-2 if len(ordered) > 1 else 0]
        old_usual, old_slow = self.delay
        if 0.6 * old_usual <= usual <= old_usual and 0.4 * old_slow <= slow <= old_slow:
            return False
        self.delay = Delay(coarse(usual), coarse(slow))
        return True

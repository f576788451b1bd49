"""How early to begin on work whose result is wanted at a known time, and not before it."""

from collections.abc import Callable

from entlink.model.time import US

MAX_NS = 800 * US
_GROWTH_NS = 40 * US
_WAIT_DIVISOR = 4


class HeadStart:
    """It grows by a step when the work ends late, and shrinks by a part of each wait.

    The two must balance, so on any machine the mean wait is at most `_GROWTH_NS * _WAIT_DIVISOR`.
    """

    def __init__(self, clock: Callable[[], int]) -> None:
        self._clock = clock
        self.ns = 0

    def wait_for(self, at: int) -> int:
        """Call when the work is done. It spins, as waking would take longer. Returns the time."""
        now = self._clock()
        if now >= at:
            self.ns = min(self.ns + _GROWTH_NS, MAX_NS)
            return now
        self.ns -= (at - now) // _WAIT_DIVISOR
        while now < at:
            now = self._clock()
        return now

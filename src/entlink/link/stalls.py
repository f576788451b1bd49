"""Whether a node keeps waiting for a CPU, and for how long each time.

Every message, herald and sync waits as long as its timers do. So such a spell is no fault of a peer
or of the disk, and it slows the next hand-over though none has been measured.
"""

from collections import deque

from entlink.model.delays import Delay, coarse
from entlink.model.time import MS, NEVER

STALL_NS = 10 * MS
"""A timer that runs this late has stalled. `Load` sees to shorter waits."""
_TIMERS, _SPELL = 12, 3
"""A spell begins if so many of the latest timers have, as one or two may be a pause.
It lasts until none has."""
_LOOK_EVERY_NS = 100 * MS
_EXPECTED_FOR_NS = 750 * MS
"""After the last stall, as a link is to serve within a second of a fault."""
_WAITS_PER_TRIP = 4
"""An answer may wait in two processes, and either may be less lucky than usual."""
_TRIPS_PER_ORDER = 3
_NONE = Delay()


class Stalls:
    def __init__(self) -> None:
        self.delay = _NONE
        """For a CPU, during a spell. Its `usual_ns` is 0 once no more waits are expected."""
        self.trip_ns = 0
        """What that may add to a round trip, or to a sync on its thread."""
        self.look_at = NEVER
        """A node that refuses everything sets few timers, so after a stall it sets its own."""
        self._late_ns = deque[int](maxlen=_TIMERS)
        self._spell, self._stalled_at = _NONE, 0
        self._was_blocked = False

    def explain(self, wait_ns: int) -> bool:
        """Whether an order can go unanswered for so long by them alone."""
        return 0 < wait_ns <= _TRIPS_PER_ORDER * self.trip_ns

    def note_blocked(self) -> None:
        """The disk holds up the next timer."""
        self._was_blocked = True

    def waited(self, ns: int, now: int) -> bool:
        """A timer ran this late. Returns whether `delay` has changed by much."""
        if self._was_blocked:
            self._was_blocked, ns = False, 0
        if ns < STALL_NS and not self._late_ns:
            return False
        self._late_ns.append(ns)
        self.look_at, old, told = now + _LOOK_EVERY_NS, self._spell, self.delay
        if ns >= STALL_NS:
            self._stalled_at = now
        stalls = sorted([each for each in self._late_ns if each >= STALL_NS])
        if not stalls:
            self._late_ns.clear()
            self.look_at, self._spell = NEVER, _NONE
        elif len(stalls) >= _SPELL:
            slow_ns = stalls[-2]
            usual_ns = sum([min(max(each, 0), slow_ns) for each in self._late_ns]) / _TIMERS
            if not (old.slow_ns / 2 < slow_ns <= old.slow_ns and usual_ns <= 1.3 * old.usual_ns):
                self._spell = Delay(coarse(usual_ns), coarse(1.15 * slow_ns))
        is_expected = now - self._stalled_at < _EXPECTED_FOR_NS
        self.delay = self._spell if is_expected else Delay(0, self._spell.slow_ns)
        self.trip_ns = _WAITS_PER_TRIP * self.delay.slow_ns
        return self.delay != told

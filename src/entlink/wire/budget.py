"""One process's budget for retransmissions, probes and greetings.

On a machine that is short of CPU every answer is late. Repeating each question would make the
answers later still. So the later a process's own timers run, the less often its channels repeat.
"""

from entlink._native import RepeatPause
from entlink.model.time import MS, SECOND

_HARMLESS_NS = 10 * MS
_PAUSE_PER_LATENESS = 32
_LONGEST_PAUSE_NS = 4 * SECOND
_CROWDED_NS, _CROWDED_FOR_TIMERS = MS, 8


class RepeatBudget(RepeatPause):
    __slots__ = ("_crowded_for", "_last_late_ns")

    def __init__(self) -> None:
        self._last_late_ns, self._crowded_for = 0, 0

    @property
    def idle_pause_ns(self) -> int:
        """The pause for repeats that no order awaits. They give way as soon as a CPU is short."""
        return _LONGEST_PAUSE_NS if self._crowded_for else 0

    def timer_ran(self, late_ns: int) -> None:
        """The lesser of the last two counts, as one late timer may only have been paused."""
        if min(late_ns, self._last_late_ns) > _CROWDED_NS:
            self._crowded_for = _CROWDED_FOR_TIMERS
        elif self._crowded_for:
            self._crowded_for -= 1
        excess_ns, self._last_late_ns = min(late_ns, self._last_late_ns) - _HARMLESS_NS, late_ns
        if excess_ns > 0 or self.pause_ns:
            wanted_ns = min(_PAUSE_PER_LATENESS * excess_ns, _LONGEST_PAUSE_NS)
            self.pause_ns = max(wanted_ns, self.pause_ns // 2 - _HARMLESS_NS, 0)

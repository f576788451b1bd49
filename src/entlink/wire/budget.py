"""One process's budget for retransmissions, probes and greetings.

On a machine that is short of CPU every answer is late. Repeating each question would make the
answers later still. So the later a process's own timers run, the less often its channels repeat.
"""

from entlink._native import RepeatPause
from entlink.model.time import MS, SECOND

_HARMLESS_NS = 10 * MS
_PAUSE_PER_LATENESS = 32
_LONGEST_PAUSE_NS = 4 * SECOND


class RepeatBudget(RepeatPause):
    __slots__ = ("_last_late_ns",)

    def __init__(self) -> None:
        self._last_late_ns = 0

    def timer_ran(self, late_ns: int) -> None:
        """The lesser of the last two counts, as one late timer may only have been paused."""
        excess_ns, self._last_late_ns = min(late_ns, self._last_late_ns) - _HARMLESS_NS, late_ns
        if excess_ns > 0 or self.pause_ns:
            wanted_ns = min(_PAUSE_PER_LATENESS * excess_ns, _LONGEST_PAUSE_NS)
            self.pause_ns = max(wanted_ns, self.pause_ns // 2 - _HARMLESS_NS, 0)

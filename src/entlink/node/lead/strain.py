"""Refusing more when the node itself, and not a link, is what is overloaded.

A node that is short of CPU, or is waiting on its disk, wakes late. Every hand-over then takes
longer than the chances allowed for, so it turns orders away at random until it is punctual again.
"""

from random import Random

from entlink.model.time import MS, SECOND
from entlink.node.lead.delays import NodeDelays, Samples

_PUNCTUAL_NS = 1 * MS
_HOPELESS_NS = 4 * MS
"""As the usual lateness rises from one to the other, the share refused rises from none to all."""


class Strain:
    """What all the links that a node leads know about its own speed."""

    def __init__(self, random: Random) -> None:
        self.delays = NodeDelays()
        self.lateness = Samples(7, 3 * SECOND // 4)
        """Of the node's timers."""
        self._random = random

    def sheds(self, now: int) -> bool:
        usual_ns, _ = self.lateness.summary(now) or (0, 0)
        if usual_ns <= _PUNCTUAL_NS:
            return False
        return self._random.uniform(_PUNCTUAL_NS, _HOPELESS_NS) < usual_ns

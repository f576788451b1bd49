"""Refusing more when the node itself, and not a link, is what is overloaded.

A node that is short of CPU, or is waiting on its disk, wakes late. Every hand-over then takes
longer than the chances allowed for, so it turns orders away at random until it is punctual again.
"""

from random import Random

from entlink.model.orders import Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS, SECOND
from entlink.node.disk_speed import DiskSpeed
from entlink.node.samples import Samples

_PUNCTUAL_NS = MS // 2
_SWAMPED_NS = 3 * MS // 2
"""As the usual wait for the CPU rises from one to the other, so does the share refused, to all."""
_PATIENT_NS = SECOND
_WAITS_A_DECISION = 8
"""About how often a decision waits, at either end, before it is safe."""


def is_hurried(terms: Terms, calibration: Calibration) -> bool:
    """Whether a slow node would fail the order. Others are never refused for strain."""
    life_ns = calibration.life_ns(terms.min_fidelity)
    decays = terms.mode == "keep" and life_ns < _PATIENT_NS
    return life_ns >= 0 and (decays or terms.deadline_ns < _PATIENT_NS)


class Strain:
    """What a node knows of its own speed."""

    def __init__(self, random: Random) -> None:
        self.lateness = Samples(7, 3 * SECOND // 4, least=5)
        """Of the node's timers."""
        self.decisions = Samples(7, 3 * SECOND // 4)
        """How long the latest took to become safe."""
        self.overhead = Samples(64, 20 * SECOND)
        """What syncs and wake-ups usually add to a round trip. A quiet link has no other guide."""
        self.disk = DiskSpeed()
        self._random = random

    def sheds(self, now: int) -> bool:
        """Whether the lead should refuse a hurried order, because the node is already late."""
        wait_ns, long_wait_ns = self.lateness.summary(now) or (0, 0)
        if long_wait_ns <= _PUNCTUAL_NS:
            return False  # slow decisions, if any, are some link's fault
        decision_ns, _ = self.decisions.summary(now) or (0, 0)
        wait_ns = max(wait_ns, decision_ns // _WAITS_A_DECISION)
        return wait_ns > self._random.uniform(_PUNCTUAL_NS, _SWAMPED_NS)

"""Refusing more when the node itself, and not a link, is what is overloaded.

A node that is short of CPU, or is waiting on its disk, wakes late. Every hand-over then takes
longer than the chances allowed for, so it turns orders away at random until it is punctual again.
A burst on a hub's links would make it late only once admitted, so they take turns.
"""

from random import Random

from entlink.model.orders import Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS, SECOND
from entlink.node.samples import Samples

PATIENCE = 0.4
"""The share of its deadline, or of a second if that is less, that an order can wait for a turn."""

_PUNCTUAL_NS = MS // 2
_SWAMPED_NS = 3 * MS // 2
"""As the usual wait for the CPU rises from one to the other, so does the share refused, to all."""
_PATIENT_NS = SECOND
_LINKS_AT_ONCE = 16
_TURN_NS = 4 * MS
"""Past that many, a node starts on one more link this often: about what an order costs it."""
_TURN_LASTS_NS = 80 * MS
"""For this long, a link's further orders share the turn of its first."""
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
        self.syncs = Samples(5, 60 * SECOND, least=1)
        """How long the latest took: the only guide before there have been any decisions."""
        self._random = random
        self._turns: dict[str, int] = {}  # each link's latest
        self._booked_until = 0

    def book_turn(self, link: str, latest: int, now: int) -> int | None:
        """When the node can start on a hurried order; None if that would be after `latest`."""
        at = self._turns.get(link)
        if at is not None and at + _TURN_LASTS_NS > now:
            return max(at, now) if at <= latest else None
        at = max(now, self._booked_until - _LINKS_AT_ONCE * _TURN_NS)
        if at > latest:
            return None
        self._turns[link], self._booked_until = at, max(self._booked_until, now) + _TURN_NS
        return at

    def sheds(self, now: int) -> bool:
        """Whether the lead should refuse a hurried order, because the node is already late."""
        wait_ns, long_wait_ns = self.lateness.summary(now) or (0, 0)
        if long_wait_ns <= _PUNCTUAL_NS:
            return False  # slow decisions, if any, are some link's fault
        decision_ns, _ = self.decisions.summary(now) or (0, 0)
        wait_ns = max(wait_ns, decision_ns // _WAITS_A_DECISION)
        return wait_ns > self._random.uniform(_PUNCTUAL_NS, _SWAMPED_NS)

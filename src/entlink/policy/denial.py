"""The time that a flow's timed sets deny to other flows, and the limit on that.

A timed set cannot give way. So it denies the time from its start to its end, and also the time
before its start in which another order could not be finished. Legs of groups are timed sets too.
"""

import math
from dataclasses import dataclass

from entlink.model.time import SECOND
from entlink.policy.job import Job

MEMORY_NS = 3 * SECOND
"""Demand and use are averaged over about this long."""
_MOST_USED, _MOST_DENIED, _BLAMED_NS = 0.2, 0.45, 30 * SECOND
_GOES_ON = 3
"""A flow that was kept out is expected to go on ordering so many times as long as it has so far."""
_FLOOD_CUT, _LATEST_RUN = 4, 0.15
"""A flood gets so many times less. The latest run of timed sets has this weight in `flooding`."""


@dataclass(slots=True)
class Denial:
    used: float = 0.0
    denied: float = 0.0
    """The parts of the time that the flow's timed sets had used and denied when the last ended."""
    ended_at: int = 0
    blamed_since: int = 0
    limited_until: int = 0
    forgiven_at: int = 0
    victim: str = ""
    """The flow that was last kept out. The limit ends before `forgiven_at` if it stops ordering."""
    gap_ns: float = 0.0
    """The longest gap that an order needed, of those that the flow has lately kept out."""
    is_held_back: bool = False
    """Whether the flow has met its limit since its last run of timed sets ended."""
    flooding: float = 0.0
    """The part of the flow's recent runs that were held back."""

    def kept_out(self, victim: str, gap_ns: float, now: int) -> None:
        """The flow's timed sets have kept out an order that needed such a gap."""
        self.gap_ns = max(gap_ns, self.gap_ns * (now < self.limited_until))
        if now >= self.forgiven_at:
            self.blamed_since = now
        self.victim, self.forgiven_at = victim, now + _BLAMED_NS
        self.heard_from(victim, now)

    def heard_from(self, flow: str, now: int) -> None:
        """That flow has placed an order."""
        if flow == self.victim:
            expected_ns = max(_GOES_ON * (now - self.blamed_since), MEMORY_NS)
            self.limited_until = min(now + expected_ns, self.forgiven_at)

    def ended(self, job: Job, used_ns: float, ends_a_run: bool, now: int) -> None:
        """A run ends when the flow has no other timed set in the queue."""
        assert job.starts is not None
        denied_ns = max(now - max(job.submitted, job.starts - self.gap_ns, self.ended_at), 0)
        fading, self.ended_at = self._fading(now), now
        self.used = self.used * fading + min(used_ns / MEMORY_NS, 1)
        self.denied = self.denied * fading + min(denied_ns / MEMORY_NS, 1)
        if ends_a_run:
            self.flooding += _LATEST_RUN * (self.is_held_back - self.flooding)
            self.is_held_back = False

    def use(self, weight: float, now: int) -> float:
        """How much of the limit the flow takes."""
        return max(self.used / _MOST_USED, self.denied / _MOST_DENIED) * self._fading(now) / weight

    def rest_ns(self, use: float) -> int:
        """The limit allows for bursts, and a flow that is always at it gets less."""
        excess = use * max(_FLOOD_CUT * self.flooding**2, 1)
        return int(MEMORY_NS * math.log(excess)) + 1 if excess > 1 else 0

    def _fading(self, now: int) -> float:
        return math.exp(min(self.ended_at - now, 0) / MEMORY_NS)

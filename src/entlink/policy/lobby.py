"""The orders whose answers are put off, until an order in front has ended.

An order that does not fit now often would a moment later. If it were refused at once, a busy link
would run dry before the next one came. A waiting order holds no place, and is promised nothing.
"""

from dataclasses import dataclass

from entlink.model.time import MS
from entlink.policy.duration import quantile
from entlink.policy.job import Job
from entlink.policy.plans import Plan
from entlink.policy.shares import Flow, Shares

LONGEST_WAIT_NS = 150 * MS
_PART_OF_DEADLINE = 0.7
"""The requester's node gives up on an answer after three quarters of the deadline."""
_MOST_NEEDED = 0.6
"""An order that needs more of its deadline may still find pairs that the one in front has left."""
_MOST_MODEST, _MOST_IMMODEST = 6, 3
"""So many orders may wait for flows within their share, and at most so many for the others."""
_AMPLE = 4.5
"""n orders are enough to keep a link fed if its load to the power of n is this. Fewer are
fresher, so that fewer fail."""


@dataclass(slots=True)
class Wait:
    flow: Flow
    until: int
    """The job is answered by then."""
    judge_at: int
    """The job is judged again then, even if no order has ended."""


class Lobby:
    def __init__(self) -> None:
        self.waits: dict[Job, Wait] = {}
        """In the order in which to judge them: modest flows' first, and then by deadline."""

    def has_like_before(self, job: Job, flow: Flow, shares: Shares) -> bool:
        """Whether an earlier order with the same terms waits, whose place the job would take."""
        for other, wait in self.waits.items():
            is_earlier = other.deadline < job.deadline and other.terms == job.terms
            if is_earlier and (shares.is_modest(wait.flow) or not shares.is_modest(flow)):
                return True
        return False

    def has_modest_before(self, flow: Flow, shares: Shares) -> bool:
        """Whether the flow is over its share, and an order of one that is not waits."""
        if shares.is_modest(flow):
            return False
        return any(shares.is_modest(wait.flow) for wait in self.waits.values())

    def add(self, job: Job, wait: Wait, shares: Shares, now: int) -> bool:
        """Returns whether the job waits. If too many do, the one with least time is answered."""
        is_modest, waits = shares.is_modest(wait.flow), self.waits | {job: wait}
        rivals = [
            other
            for other, its in waits.items()
            if shares.is_modest(its.flow) == is_modest and its.until > now
        ]
        others = len(rivals) - 1
        has_enough = others >= _MOST_IMMODEST or shares.load**others >= _AMPLE
        if others >= _MOST_MODEST if is_modest else has_enough:
            if (oldest := min(rivals, key=lambda other: other.deadline)) is job:
                return False
            waits[oldest].until = waits[oldest].judge_at = now
        ranked = sorted(
            waits.items(), key=lambda w: (not shares.is_modest(w[1].flow), w[0].deadline)
        )
        self.waits = dict(ranked)
        return True


def last_chance(job: Job, plan: Plan, now: int) -> int:
    """Until when the job can wait, and still have time for its pairs and for its answer."""
    terms, delays = job.terms, job.delays
    heard_by = job.submitted + terms.verdict_margin_ns + int(_PART_OF_DEADLINE * terms.deadline_ns)
    heard_by -= plan.opening_ns + int(2 * plan.spread_ns) + delays.peer_ns + delays.hand_over_ns
    risk = 1.5 * (1 - terms.confidence)  # The quantile is rough, and the judgement is not.
    needs_ns = quantile(*plan.alone.time, risk) + plan.closing_ns
    needs_ns = min(needs_ns, _MOST_NEEDED * terms.deadline_ns)
    return min(now + LONGEST_WAIT_NS, heard_by, job.deadline - int(needs_ns))

"""A flow's last refusal, if its advice was dear. It stands for a while, with its offers.

Refusals for the software's delays are dearest to explain just when the nodes are slow. So a short
order whose opening and closing alone leave it too little chance gets the same again, with no plan.
"""

import math

from msgspec.structs import replace

from entlink.model.orders import Cause, Quote
from entlink.model.time import MS
from entlink.policy.duration import risk
from entlink.policy.job import Job

FOR_SLOW_STEPS = Cause.DELAY, Cause.CPU, Cause.DISK
_STANDS_NS = 200 * MS


class LastRefusal:
    __slots__ = ("_of_chance", "_terms", "quote", "until")

    def __init__(self, job: Job, quote: Quote, now: int) -> None:
        self.quote, self.until = quote, now + _STANDS_NS
        self._terms = job.terms, job.limits, job.holds_in
        if_ready = _chance_if_ready(job, now)
        self._of_chance = quote.chance / if_ready if if_ready > quote.chance else 1.0

    def stands_for(self, job: Job, now: int) -> bool:
        return now < self.until and (job.terms, job.limits, job.holds_in) == self._terms

    def is_like(self, quote: Quote) -> bool:
        return quote.reason is self.quote.reason and quote.cause is self.quote.cause

    def repeat(self, job: Job, cause: Cause, now: int) -> Quote | None:
        """Refuse a short job that is too slow for this `cause`, whatever the link does."""
        if cause is not self.quote.cause:
            return None
        if (chance := _chance_if_ready(job, now)) >= job.terms.confidence:
            return None
        return replace(self.quote, chance=chance * self._of_chance)


def _chance_if_ready(job: Job, now: int) -> float:
    """A short job's chance if its pairs take no time. One that names its start opens meanwhile."""
    opening, closing = job.delays.opening, job.delays.closing
    spread_ns = math.hypot(opening.spread_ns * (job.starts is None), closing.spread_ns)
    usual_ns = opening.usual_ns + closing.usual_ns
    return 1 - risk(usual_ns, spread_ns**2, 2 * spread_ns**3, job.deadline - now)

"""Refusals for the software's delays. They are dearest to explain just when the nodes are slow.

So a flow's last one stands for a while, with its offers. A short order whose opening and closing
alone leave it too little chance then gets that refusal again, with no plan and no forecast.
"""

import math

from msgspec.structs import replace

from entlink.model.orders import Cause, Quote
from entlink.model.time import MS, SECOND
from entlink.policy.duration import risk
from entlink.policy.job import Job

FOR_SLOW_STEPS = Cause.DELAY, Cause.CPU, Cause.DISK
_STANDS_NS, _LONGEST_NS = 200 * MS, SECOND
"""Each repeat prolongs a refusal, but not its offers. Planning those delays others' orders."""


class SlowRefusal:
    __slots__ = ("_at", "_of_chance", "_terms", "quote", "until")

    def __init__(self, job: Job, quote: Quote, now: int) -> None:
        self.quote, self.until = quote, now + _STANDS_NS
        self._terms, self._at = job.terms, now
        if_ready = _chance_if_ready(job, now)
        self._of_chance = quote.chance / if_ready if if_ready > quote.chance else 1.0

    def has_offers_for(self, job: Job, now: int) -> bool:
        return now < self._at + _STANDS_NS and job.terms == self._terms

    def repeat(self, job: Job, cause: Cause, now: int) -> Quote | None:
        """Refuse a short job that is too slow for this `cause`, whatever the link does."""
        if now >= self.until or cause is not self.quote.cause or job.terms != self._terms:
            return None
        if (chance := _chance_if_ready(job, now)) >= job.terms.confidence:
            return None
        self.until = min(now + _STANDS_NS, self._at + _LONGEST_NS)
        offers = self.quote.counter_offers if self.has_offers_for(job, now) else ()
        return replace(self.quote, chance=chance * self._of_chance, counter_offers=offers)


def _chance_if_ready(job: Job, now: int) -> float:
    """A short job's chance if its pairs take no time. One that names its start opens meanwhile."""
    opening, closing = job.delays.opening, job.delays.closing
    spread_ns = math.hypot(opening.spread_ns * (job.starts is None), closing.spread_ns)
    usual_ns = opening.usual_ns + closing.usual_ns
    return 1 - risk(usual_ns, spread_ns**2, 2 * spread_ns**3, job.deadline - now)

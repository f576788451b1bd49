"""What follows when orders of different fidelities share one warm memory."""

import math

from msgspec.structs import replace

from entlink.model.physics import Calibration
from entlink.model.slot import Warmth
from entlink.model.time import SECOND
from entlink.policy.duration import Cumulants, plus, risk
from entlink.policy.job import Job
from entlink.policy.plans import Plan, plan_for, under_cutoff
from entlink.policy.service import gathering

_LEAST_CLAIM_NS, _MOST_CLAIM_NS = 2 * SECOND, 30 * SECOND
"""A flow is expected back within so long after the time at which it was told to retry."""
_LOTS = 4


def risk_among_leftovers(plan: Plan, cutoff_ns: int, ahead: Cumulants, limit: float) -> float:
    """A set's risk in a memory that has filled under a shorter cut-off, or 0 if that is harmless.

    Those halves keep qubits from attempting, and may be reset before the set is complete. That is
    no worse than if all its halves were as brief, or than if those were of no use at all.
    """
    assert plan.recipe is not None
    source, load = plan.source, plan.source.rate * cutoff_ns
    taken = min(source.emitters * load, source.qubits * load / (1 + load))
    if plan.pairs + taken <= source.qubits:
        return 0.0
    usable_ns = plan.usable_ns - plan.recipe.cutoff_ns + cutoff_ns
    if_brief = gathering(source, 0, plan.pairs, max(usable_ns, 1), cutoff_ns).left(0, math.inf)
    holds = [(cutoff_ns * (n + 1) / _LOTS, int(taken + n) // _LOTS) for n in range(_LOTS)]
    times = if_brief, plan.work(plan.pairs, holds).time
    return min([risk(*plus(time, ahead), limit) for time in times])


class WarmingClaim:
    """A flow that needs a warm memory keeps what was begun for it, until its retry is overdue.

    Only other flows' refusals are held off. Any order that is served changes the warmth.
    """

    def __init__(self) -> None:
        self._flow, self._warmth, self._fidelity, self._until = "", Warmth(), 0.0, 0

    def make(self, job: Job, warmth: Warmth, retry_at: int, pause_ns: int) -> None:
        """The job's flow has lately paused for so long between its orders."""
        self._flow, self._warmth, self._fidelity = job.flow, warmth, job.terms.min_fidelity
        self._until = retry_at + min(max(2 * pause_ns, _LEAST_CLAIM_NS), _MOST_CLAIM_NS)

    def admitted(self, flow: str) -> None:
        if flow == self._flow:
            self._until = 0

    def bars(self, flow: str, warmth: Warmth, now: int) -> bool:
        """Whether another flow's claim keeps the memory at its present `warmth`."""
        return flow != self._flow and warmth == self._warmth and now < self._until

    def warm_plan(
        self, link: Calibration, rate: float, job: Job, own: Plan, warmth: Warmth
    ) -> Plan | None:
        """Another plan for the job, under which the memory stays as warm as it is.

        Better pairs will always do, so orders that differ can share what the strictest needs.
        """
        if not (own.recipe and warmth.cutoff_ns) or own.recipe.warmth == warmth:
            return None
        if warmth == self._warmth and self._fidelity > job.terms.min_fidelity:
            terms = replace(job.terms, min_fidelity=self._fidelity)
            if not link.reaches(terms.min_at_delivery(link.decay_ms)):
                return None
            own = plan_for(link, rate, terms, job.delays, own.worth)
        is_same = own.recipe and own.recipe.warmth == warmth
        return own if is_same else under_cutoff(own, warmth.cutoff_ns)

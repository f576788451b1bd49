"""What follows when orders of different fidelities share one warm memory."""

import math

from entlink.model.slot import Warmth
from entlink.model.time import SECOND
from entlink.policy.duration import Cumulants, plus, risk
from entlink.policy.plans import Plan
from entlink.policy.service import gathering

_RETURNS_WITHIN_NS = 2 * SECOND
"""A flow is expected back this long after the time at which it was told to retry."""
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
    """A flow that was refused as `cold` keeps what was begun for it, until its retry is overdue.

    Only other flows' refusals are held off. Any order that is served changes the warmth.
    """

    def __init__(self) -> None:
        self._flow, self._warmth, self._until = "", Warmth(), 0

    def make(self, flow: str, warmth: Warmth, retry_ns: int, now: int) -> None:
        self._flow, self._warmth, self._until = flow, warmth, now + retry_ns + _RETURNS_WITHIN_NS

    def admitted(self, flow: str) -> None:
        if flow == self._flow:
            self._until = 0

    def bars(self, flow: str, warmth: Warmth, now: int) -> bool:
        """Whether another flow's claim keeps the memory at its present `warmth`."""
        return flow != self._flow and warmth == self._warmth and now < self._until

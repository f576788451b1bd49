"""What a link remembers of the terms that it has lately been asked for.

Planning is most of what an order costs the policy, and measured delays differ a little for every
order. So a link judges an order with the delays of the last one that had its terms, for as
long as the difference is too small to matter to those terms.
"""

from dataclasses import dataclass

from entlink.model.delays import Delays
from entlink.model.orders import Quote, Terms
from entlink.model.time import MS
from entlink.policy import explanations
from entlink.policy.job import Job
from entlink.policy.plans import EASY, Plan
from entlink.policy.pooling import PooledHandOver
from entlink.policy.schedule import Schedule

_REMEMBERED = 32
_MOST_LEEWAY_NS = 2 * MS
_NOTABLE_MISS = 0.001
"""A plan whose hand-overs are late this often is made afresh whenever they change."""
_OF_MARGIN, _OF_DEADLINE = 12, 100
"""A hand-over may differ by this fraction of the margin, and all else by that of the deadline."""


@dataclass(slots=True)
class _Shape:
    delays: Delays
    refusal: Quote | None
    """The answer, if the hardware cannot serve such an order at all."""
    pool: PooledHandOver
    worth: int
    was_warm: bool
    hand_over_leeway_ns: int
    other_leeway_ns: int

    def suits(self, new: Delays, worth: int, is_warm: bool) -> bool:
        if self.was_warm != is_warm if self.refusal else worth < self.worth:
            return False
        old = self.delays
        hand_over_ns = new.herald[1] + new.taking[1] + new.keeping[1]
        hand_over_ns -= old.herald[1] + old.taking[1] + old.keeping[1]
        other_ns = new.sync[1] + new.saving[1] + new.peer_ns + new.queueing_ns
        other_ns -= old.sync[1] + old.saving[1] + old.peer_ns + old.queueing_ns
        return (
            abs(hand_over_ns) <= self.hand_over_leeway_ns
            and abs(other_ns) <= self.other_leeway_ns
            and abs(new.overstay[1] - old.overstay[1]) <= self.other_leeway_ns
            and new.grace_ns == old.grace_ns
            and new.is_cpu_short == old.is_cpu_short
            and new.is_sealed_at_holder == old.is_sealed_at_holder
        )


class Shapes:
    def __init__(self, schedule: Schedule) -> None:
        self._schedule = schedule
        self._known: dict[Terms, _Shape] = {}

    def objection(self, job: Job, worth: int) -> Quote | None:
        """The refusal, if the job is beyond the hardware. This may give the job earlier delays."""
        shape, is_warm = self._known.get(job.terms), self._schedule.queue.warmth.cutoff_ns > 0
        if shape and not shape.refusal and worth != EASY and shape.other_leeway_ns > 0:
            job.delays = shape.pool.smooth(job.delays)
        if shape and shape.suits(job.delays, worth, is_warm):
            job.delays = shape.delays
            return shape.refusal
        if len(self._known) >= _REMEMBERED:
            self._known.clear()
        shape = self._known[job.terms] = self._shape(job, worth, shape, is_warm)
        return shape.refusal

    def _shape(self, job: Job, worth: int, earlier: _Shape | None, is_warm: bool) -> _Shape:
        """The plan that the job needs anyway nearly always shows that the hardware will do."""
        schedule, terms = self._schedule, job.terms
        plan: Plan | None = None
        if not (earlier.refusal if earlier else explanations.impossible(schedule.link, terms)):
            plan = schedule.plan(job, worth)
        is_possible = plan and (
            earlier or explanations.alone(plan, terms, is_warm=False) >= terms.confidence
        )
        refusal = None
        if not is_possible:
            refusal = explanations.beyond_the_hardware(schedule, schedule.reserve, job)
        rounds = 1 + terms.pairs // schedule.link.qubits * (terms.mode == "keep")
        hand_over_ns = other_ns = min(terms.deadline_ns // _OF_DEADLINE // rounds, _MOST_LEEWAY_NS)
        if refusal:  # A counter-offer's margin is typically this part of the decay time.
            hand_over_ns = min(int(schedule.link.decay_ms * MS) // 64 // _OF_MARGIN, other_ns)
        elif plan and plan.recipe:
            hand_over_ns = min(plan.recipe.margin_ns // _OF_MARGIN, other_ns)
            hand_over_ns *= plan.miss < _NOTABLE_MISS
        if plan and plan.opening_ns + plan.closing_ns > terms.deadline_ns // 4:
            hand_over_ns = other_ns = -1  # The delays decide such an order's chance.
        pool = earlier.pool if earlier else PooledHandOver(job.delays)
        return _Shape(job.delays, refusal, pool, worth, is_warm, hand_over_ns, other_ns)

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
from entlink.policy.plans import EASY, FAIR, MOST_CONFIDENT, Plan
from entlink.policy.pooling import PooledHandOver
from entlink.policy.schedule import Schedule

_REMEMBERED = 32
_MOST_LEEWAY_NS = 2 * MS
_AMPLE_LEEWAYS = 6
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
    hand_over: range
    other: range
    overstay: range
    """The slow delays that the plan suits. They are empty if any change matters."""

    def suits(self, new: Delays, worth: int, is_warm: bool) -> bool:
        old = self.delays
        return (
            (self.was_warm == is_warm if self.refusal else worth >= self.worth)
            and _hand_over_ns(new) in self.hand_over
            and _other_ns(new) in self.other
            and new.overstay.slow_ns in self.overstay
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
        if worth != EASY and shape and shape.other and not shape.refusal:
            if (delays := shape.pool.smooth(job.delays)) is job.delays:
                return None  # The shape stays that of the typical order.
            job.delays = delays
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
        chance = explanations.alone(plan, terms, is_warm=False) if plan else 0.0
        is_possible = plan and (earlier or chance >= terms.confidence)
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
        if plan and (plan.spread_ns or plan.opening_ns + plan.closing_ns > terms.deadline_ns // 4):
            hand_over_ns = other_ns = -1  # The delays decide such an order's chance.
        pool = earlier.pool if earlier else PooledHandOver(job.delays)
        # With so much time to spare, shorter delays would gain nothing.
        less = _AMPLE_LEEWAYS if worth >= FAIR and chance >= MOST_CONFIDENT else 1
        suited = [
            range(ns - less * leeway_ns, ns + leeway_ns + 1)
            for ns, leeway_ns in (
                (_hand_over_ns(job.delays), hand_over_ns),
                (_other_ns(job.delays), other_ns),
                (job.delays.overstay.slow_ns, other_ns),
            )
        ]
        return _Shape(job.delays, refusal, pool, worth, is_warm, *suited)


def _hand_over_ns(delays: Delays) -> int:
    return delays.herald.slow_ns + delays.taking.slow_ns + delays.keeping.slow_ns


def _other_ns(delays: Delays) -> int:
    return delays.sync.slow_ns + delays.saving.slow_ns + delays.peer_ns + delays.queueing_ns

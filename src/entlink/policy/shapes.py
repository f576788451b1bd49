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
from entlink.policy.margins import EASY, FAIR, MOST_CONFIDENT
from entlink.policy.plans import BRIEF_HOLD_NS, NEWCOMER_WAITS_NS, Plan
from entlink.policy.schedule import Schedule

_REMEMBERED = 32
_MOST_LEEWAY_NS = 2 * MS
_AMPLE_LEEWAYS = 6
_OF_AMPLE_DEADLINE, _MOST_AMPLE_NS = 8, 8 * MS
_NOT_AMPLE = range(0), 0
_NOTABLE_MISS = 0.001
"""A plan whose hand-overs are late this often is made afresh whenever they change."""
_OF_MARGIN, _OF_DEADLINE, _OF_STEPS = 12, 100, 24
"""A hand-over may differ by this fraction of the margin, and all else by that of the deadline.
A short order's two steps may differ by this fraction of themselves."""


@dataclass(slots=True)
class _Shape:
    delays: Delays
    refusal: Quote | None
    """The answer, if the hardware cannot serve such an order at all."""
    plan: Plan | None
    """The plan at this `worth` and `rate`, unless it depends on the link's state too."""
    is_plain: bool
    """Whether such an order is too brief to meet the reserve, and has only one way to be served."""
    worth: int
    rate: float
    was_warm: bool
    hand_over: range
    other: range
    overstay: range
    """The slow delays that the plan suits. They are empty if any change matters."""
    idle_hand_over: range
    idle_ns: int
    """On an idle link it suits these hand-overs, and other delays that add up to less than this."""

    def suits(self, job: Job, schedule: Schedule) -> bool:
        new, old = job.delays, self.delays
        if new == old:
            return True
        if new.grace_ns != old.grace_ns or new.is_cpu_short != old.is_cpu_short:
            return False
        if new.stalls != old.stalls and (plan := self.plan) and plan.recipe:
            was, risk = (each.stalls.later_than(plan.recipe.life_ns / 4) for each in (old, new))
            if not was / 2 - _NOTABLE_MISS < risk < 1.3 * was + _NOTABLE_MISS:
                return False
        hand_over_ns, other_ns = _hand_over_ns(new), _other_ns(new)
        overstay_ns = new.overstay.slow_ns
        if (
            hand_over_ns in self.hand_over
            and other_ns in self.other
            and overstay_ns in self.overstay
        ):
            return new.is_sealed_at_holder == old.is_sealed_at_holder
        is_ample = other_ns + overstay_ns + job.late_ns < self.idle_ns
        return is_ample and hand_over_ns in self.idle_hand_over and schedule.is_idle


class Shapes:
    def __init__(self, schedule: Schedule) -> None:
        self._schedule = schedule
        self._known: dict[Terms | tuple[Terms, str, bool], _Shape] = {}

    def of(self, job: Job, worth: int) -> _Shape:
        """This may give the job earlier delays.

        A short order's steps are its own flow's, and are timed apart if it has a ticket.
        """
        terms, delays = job.terms, job.delays
        key = (terms, job.flow, not delays.sync.usual_ns) if delays.opening.usual_ns else terms
        shape, is_warm = self._known.get(key), self._schedule.queue.warmth.cutoff_ns > 0
        applies = shape and (shape.was_warm == is_warm if shape.refusal else worth >= shape.worth)
        if shape and applies and shape.suits(job, self._schedule):
            job.delays = shape.delays
            return shape
        if len(self._known) >= _REMEMBERED:
            self._known.clear()
        shape = self._known[key] = self._shape(job, worth, shape, is_warm)
        return shape

    def _shape(self, job: Job, worth: int, earlier: _Shape | None, is_warm: bool) -> _Shape:
        """The plan that the job needs anyway nearly always shows that the hardware will do."""
        schedule, terms, delays = self._schedule, job.terms, job.delays
        plan: Plan | None = None
        if not (earlier.refusal if earlier else explanations.impossible(schedule.link, terms)):
            plan = schedule.plan(job, worth)
        chance = explanations.alone(plan, terms, is_warm=False) if plan else 0.0
        is_possible = plan and (earlier or chance >= terms.confidence)
        refusal = None
        if not is_possible:
            refusal = explanations.beyond_the_hardware(schedule, job)
        rounds = 1 + terms.pairs // schedule.link.qubits * (terms.mode == "keep")
        other_ns = min(terms.deadline_ns // _OF_DEADLINE // rounds, _MOST_LEEWAY_NS)
        hand_over_ns = overstay_ns = other_ns
        if is_short := delays.opening.usual_ns:  # Its steps include all that a hand-over costs it.
            other_ns = max(other_ns, _other_ns(delays) // _OF_STEPS)
            hand_over_ns = overstay_ns = _MOST_LEEWAY_NS // 2 // rounds
        if refusal:  # A counter-offer's margin is typically this part of the decay time.
            hand_over_ns = min(int(schedule.link.decay_ms * MS) // 64 // _OF_MARGIN, hand_over_ns)
        elif plan and plan.recipe:
            hand_over_ns = min(plan.recipe.margin_ns // _OF_MARGIN, hand_over_ns)
            hand_over_ns *= plan.miss < _NOTABLE_MISS
        if plan and not is_short and plan.opening_ns + plan.closing_ns > terms.deadline_ns // 4:
            hand_over_ns = other_ns = -1  # The delays decide such an order's chance.
        # With so much time to spare, shorter delays would gain nothing.
        less = _AMPLE_LEEWAYS if worth >= FAIR and chance >= MOST_CONFIDENT else 1
        hand_over, other, overstay = [
            range(ns - less * leeway_ns, ns + leeway_ns + 1)
            for ns, leeway_ns in (
                (_hand_over_ns(delays), hand_over_ns),
                (_other_ns(delays), other_ns),
                (delays.overstay.slow_ns, overstay_ns),
            )
        ]
        ample = _ample(plan, job) if plan and worth == EASY and not is_short else _NOT_AMPLE
        is_plain = terms.deadline_ns <= NEWCOMER_WAITS_NS and terms.start_ms is None
        is_plain &= plan is not None and plan.kept_ns <= BRIEF_HOLD_NS and plan.setting <= 1
        kept = None if plan and plan.may_hoard else plan, is_plain, worth, schedule.rate, is_warm
        return _Shape(delays, refusal, *kept, hand_over, other, overstay, *ample)


def _ample(plan: Plan, job: Job) -> tuple[range, int]:
    """The hand-overs and other delays that leave an idle link's chance at its highest."""
    terms, delays = job.terms, job.delays
    more_ns = min(terms.deadline_ns // _OF_AMPLE_DEADLINE, _MOST_AMPLE_NS)
    chance = explanations.alone(plan, terms, is_warm=False, late_ns=3 * more_ns)
    is_plain = terms.start_ms is None and terms.pairs <= plan.source.qubits
    if not (plan.recipe and is_plain and chance >= MOST_CONFIDENT):
        return _NOT_AMPLE
    ns, slower_ns = _hand_over_ns(delays), min(plan.recipe.margin_ns // _OF_MARGIN, more_ns // 2)
    return range(3 * ns // 5, ns + slower_ns), _other_ns(delays) + delays.overstay.slow_ns + more_ns


def _hand_over_ns(delays: Delays) -> int:
    return delays.herald.slow_ns + delays.taking.slow_ns + delays.keeping.slow_ns


def _other_ns(delays: Delays) -> int:
    steps_ns = delays.opening.slow_ns + delays.closing.slow_ns
    return steps_ns or (
        delays.sync.slow_ns + delays.saving.slow_ns + delays.peer_ns + delays.queueing_ns
    )

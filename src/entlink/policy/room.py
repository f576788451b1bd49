"""Whether the order of a flow that is over its share leaves room for the other flows' orders."""

import math
from bisect import bisect
from collections.abc import Callable
from functools import lru_cache

from entlink.model.orders import Terms
from entlink.policy import explanations, starts
from entlink.policy.booking_admission import is_booking
from entlink.policy.calendar import holds_too_many
from entlink.policy.demands import of_entry
from entlink.policy.duration import quantile, risk
from entlink.policy.entries import Entry
from entlink.policy.job import Job
from entlink.policy.margins import NARROW, TIGHT
from entlink.policy.plans import BRIEF_HOLD_NS, Plan
from entlink.policy.schedule import Schedule
from entlink.policy.service import Holds
from entlink.policy.shares import Flow, Room, Shares
from entlink.policy.squeezes import passing
from entlink.policy.standing import Booking

_WARMTH_GAINS = 3
"""An order nearly fits if an empty memory gives it at most this many times its allowed risk."""
_LEFT_TO_HOLDS = 0.1
"""Others' holds may use this part of an order's allowed risk. The rest is for the queue."""
_DRY_ODDS = 10
_PHASES = 4
_SELDOM = 0.1
_OUTLASTS_ITS_GAP = 0.05
"""An order is taken to need a gap that is too short for it only so often."""
_PASSING_COSTS = 2
"""Passing orders cost this many times their demand, as they bunch and can spoil a set."""


def leaves_room(schedule: Schedule, shares: Shares, room: Room, entry: Entry, now: int) -> bool:
    """Whether other flows' orders would still fit beside the entry, or fit as well as before.

    No room is kept for an order that an idle link would refuse. And an idle link takes an order
    that is soon over, or that the others are unlikely to meet. A newcomer's few held qubits
    need leave no room for an order that itself needs the reserve.
    """
    queue = schedule.queue
    examples = [flow for flow in room.examples if needs_room(schedule, flow.job)]
    narrow = [flow for flow in examples if not _needs_the_reserve(schedule, flow)]
    if len(narrow) < len(examples) and schedule.calendar.is_newcomers(of_entry(entry, now), now):
        examples = narrow
    is_idle = not queue.entries and schedule.standing.part < schedule.reserve
    if is_idle and entry.plan.kept_ns < shares.shortest_ns / 2:
        return True
    if any(flow.plan.kept_ns <= BRIEF_HOLD_NS for flow in examples) and _hoards(
        schedule, entry, now
    ):
        return False
    if not queue.entries:
        busy_ns = entry.time[0] + entry.plan.kept_ns
        examples = [flow for flow in examples if busy_ns > _SELDOM * flow.interval_ns(now)]
    with queue.supposing(entry, now):
        if room.part and (passed_ns := entry.job.terms.deadline_ns - shares.shortest_ns) > 0:
            # The entry must afford all the orders that will go before it.
            mean, variance, third = queue.ahead(queue.position_of(entry.rank), now)
            part = room.part * _PASSING_COSTS
            mean += min(mean, passed_ns) * part / max(1 - part, schedule.reserve, 0.01)
            if risk(mean, variance, third, entry.expires - now) > entry.risk + entry.allowance:
                return False
        holds = queue.holds(now + entry.start_ns + entry.time[0], len(queue.entries))
        return all(_fits(schedule, shares, flow, holds, now) for flow in examples)


def _needs_the_reserve(schedule: Schedule, flow: Flow) -> bool:
    """Whether the flow's order needs more qubits than the reserve leaves, or most of that time."""
    plan, left = flow.plan, 1 - schedule.reserve
    is_wide = plan.is_set and plan.pairs > left * schedule.link.qubits
    return is_wide or plan.alone.time[0] > left**2 * flow.job.terms.deadline_ns


def leaves_gaps(schedule: Schedule, shares: Shares, new: Booking) -> bool:
    """Whether modest flows' orders would fit between the turns, if a flow had this one more.

    A modest flow's first standing order need not leave that, nor need those in the reserve.
    """
    standing, flow, cadence = schedule.standing, new.job.flow, new.cadence
    own = sum([each.part for job, each in standing.bookings.items() if job.flow == flow])
    is_modest = flow not in shares.flows or shares.is_modest(shares.flows[flow])
    if is_modest and (not own or own + new.part <= schedule.reserve):
        return True
    times = [cadence.starts + cadence.period_ns * n // _PHASES for n in range(_PHASES)]
    for other in shares.tightest_beside(flow):
        terms = other.job.terms
        if plan := _plan_alone(schedule, other.job):
            limit = terms.deadline_ns - terms.start_ns - terms.verdict_margin_ns - plan.closing_ns
            turns = (standing.interruptions([plan], at, new) for at in times)
            if any(each.risk(*plan.alone.time, limit) > 1 - terms.confidence for each in turns):
                return False
    return True


def shuts_out_ns(schedule: Schedule, shares: Shares, entry: Entry, flow: Flow, now: int) -> float:
    """For how long another flow's order could neither pass this one, nor wait for it."""
    if entry.time[0] < 2 * shares.shortest_ns:
        return 0.0
    room = shares.room(flow)
    with schedule.queue.supposing(entry, now):
        spans = [
            entry.time[0] - other.job.terms.deadline_ns / 2
            for other in (room.examples if room else ())
            if needs_room(schedule, other.job) and not _fits(schedule, shares, other, [], now)
        ]
    return max(spans, default=0.0)


def blame_timed_sets(
    schedule: Schedule, shares: Shares, job: Job, gets_in: Callable[[], bool], now: int
) -> None:
    """Limit the flows without whose timed sets the refused job `gets_in`, whatever its kind.

    If some flows' sets would keep it out by themselves, only those flows are to blame. No flow
    is limited for one that would have more than its share, its bookings included. A window
    counts as a flow of its own, which is never over its share.
    """
    queue, own = schedule.queue, None if job.window else shares.flows.get(job.flow)
    rivals = (e for e in queue.timed if not e.job.window and (job.window or e.job.flow != job.flow))
    others = {entry: shares.seated[entry.job] for entry in rivals}

    def fits_beside(flow: Flow | None) -> bool:
        with queue.without({entry for entry, its in others.items() if its is not flow}, now):
            return gets_in()

    if not others or (own and not shares.is_modest(own)):
        return
    flows = list(dict.fromkeys([others[entry] for entry in queue.entries if entry in others]))
    plan, (booked, _) = schedule.plan(job, TIGHT), schedule.calendar.booked(job, now)
    if job.terms.periods or is_booking(job.terms):
        booked += plan.alone.time[0] / (job.terms.period_ns or job.terms.deadline_ns)
    share = job.weight / (job.weight + sum([flow.job.weight for flow in flows]))
    if (booked > share and not job.window) or not fits_beside(None):
        return
    if len(flows) > 1:
        flows = [flow for flow in flows if not fits_beside(flow)] or flows
    gap_ns = _gap_ns(schedule, job, plan)
    for flow in flows:
        flow.denial.kept_out(job.flow, gap_ns, now)


def _gap_ns(schedule: Schedule, job: Job, plan: Plan) -> float:
    """The unbroken time that the job needs, which is at most one filling of the memory."""
    is_held_back = schedule.queue.must_wait(plan, len(schedule.queue.entries))
    if starts.is_divisible(plan) and not is_held_back:
        return 0.0
    at_once = plan.work(min(plan.pairs, schedule.link.qubits), [])
    return min(quantile(*at_once.time, _OUTLASTS_ITS_GAP), job.terms.deadline_ns)


def spare_qubits(schedule: Schedule, shares: Shares, job: Job) -> int:
    """How many qubits the job can keep taken without keeping out flows whose holds are brief."""
    spare = schedule.link.qubits
    for other in shares.hardest_to_fit():
        is_brief = other.job.flow != job.flow and other.plan.kept_ns <= BRIEF_HOLD_NS
        if is_brief and shares.is_modest(other) and (plan := _plan_alone(schedule, other.job)):
            spare = min(spare, _bearable(plan, other.job.terms))
    return spare


@lru_cache(maxsize=256)
def _bearable(plan: Plan, terms: Terms) -> int:
    """How many qubits can be held for good, and add little to the risk of such an order."""
    limit = terms.deadline_ns - terms.verdict_margin_ns - plan.opening_ns - plan.closing_ns
    most = risk(*plan.alone.time, limit) + (1 - terms.confidence) * _LEFT_TO_HOLDS

    def is_too_many(held: int) -> bool:
        return risk(*plan.work(plan.pairs, [(2 * limit, held)]).time, limit) > most

    return bisect(range(1, plan.source.qubits), False, key=is_too_many)


def _hoards(schedule: Schedule, entry: Entry, now: int) -> bool:
    """Whether the entry and the slow holds before it together take the reserve of qubits."""
    if entry.plan.kept_ns <= BRIEF_HOLD_NS:
        return False
    others = schedule.calendar.held(entry.job, BRIEF_HOLD_NS, int(entry.start_ns), now)
    own = entry.most_held
    return others > 0 and holds_too_many(schedule.link.qubits, own + others, 0, schedule.reserve)


def needs_room(schedule: Schedule, job: Job) -> bool:
    return not (job.terms.periods or is_booking(job.terms)) and bool(_plan_alone(schedule, job))


def nearly_fits(schedule: Schedule, job: Job) -> bool:
    """Whether an idle link would admit the queued job, with a little help from a warm memory."""
    return bool(_plan_alone(schedule, job, _WARMTH_GAINS))


def _plan_alone(schedule: Schedule, job: Job, leniency: float = 1) -> Plan | None:
    """The plan with which an idle link would admit the job, if any would do."""
    confidence = job.terms.confidence
    least = max(confidence - (leniency - 1) * (1 - confidence), confidence / leniency)
    for worth in NARROW:
        plan = schedule.plan(job, worth)
        if explanations.alone(plan, job.terms, is_warm=False) >= least:
            return plan
    return None


def _fits(schedule: Schedule, shares: Shares, flow: Flow, holds: Holds, now: int) -> bool:
    """Whether the flow's order would get in now, and also later, beside these `holds`.

    Where the link is unlikely to run dry for it, there is to be room for two.
    """
    last = flow.job
    if (plan := _plan_alone(schedule, last)) is None:
        return True
    odds = math.pow(min(shares.load, _DRY_ODDS), len(schedule.queue.entries))
    bunch_ns = plan.alone.time[0] * min(odds / _DRY_ODDS, 1)
    example = last.like(last.terms, now)
    deadline = example.deadline
    limit = deadline - now - plan.closing_ns
    work = plan.work(plan.pairs, holds) if holds and holds[-1][0] > limit / 4 else None
    allowed_risk = (1 - last.terms.confidence) * _LEFT_TO_HOLDS
    if work and risk(*work.time, limit) > risk(*plan.alone.time, limit) + allowed_risk:
        return False
    example.deadline -= int(min(bunch_ns, last.terms.deadline_ns / 4))
    entry = schedule.queue.forecast(example, plan, deadline, 0.0, now)
    entry.time = entry.time[0] + bunch_ns, entry.time[1] * 2, entry.time[2] * 2
    if passing(schedule.queue, entry, 0.0, shares.is_light(flow), now) is None:
        entry = schedule.queue.forecast(example, plan, schedule.queue.last_rank, 0.0, now)
    return (1 - entry.risk) * (1 - plan.miss) >= last.terms.confidence

"""What may go into a policy, and what may come out of one."""

import math
from functools import lru_cache

from msgspec import ValidationError, convert, to_builtins
from msgspec.structs import replace

from entlink.model.meters import MeterReading
from entlink.model.orders import MAX_DEADLINE_MS, Limits, Quote, Reason, Terms
from entlink.model.physics import Calibration
from entlink.model.refusals import over_limit
from entlink.model.time import MS
from entlink.policy import explanations, standing_admission
from entlink.policy.demands import is_long
from entlink.policy.job import Job
from entlink.policy.margins import TIGHT
from entlink.policy.meters import Charge
from entlink.policy.plans import BRIEF_HOLD_NS, NEWCOMER_WAITS_NS
from entlink.policy.schedule import Schedule

LEAST_CHANCE = 0.01
"""Whatever its confidence, no order is admitted below this chance."""
_LEEWAY = 1.01
"""An order for just its share of the pairs takes a little more of the time."""


def to_judge(terms: Terms) -> Terms:
    return terms if terms.confidence >= LEAST_CHANCE else replace(terms, confidence=LEAST_CHANCE)


def refusal(schedule: Schedule, job: Job, limits: Limits, now: int) -> Quote | None:
    """For the operator's limits. Terms that the hardware cannot serve are refused for that."""
    if explanations.impossible(schedule.link, terms := job.terms):
        return None
    new, lasts_ns = schedule.demand_of(job, now), max(terms.deadline_ns, terms.hold_ns)
    new = new._replace(part=new.part / _LEEWAY if is_long(terms) else 0)
    quote = schedule.calendar.beyond_limits(new, lasts_ns, limits, now)
    if job.window or limits.max_share >= 1:
        return quote
    in_windows = sum([each.part for each in schedule.slices.near if each.flow == job.flow])
    charge = _charge_for(schedule, job, now)
    quotes = quote, schedule.meters.refusal(job, charge.part / _LEEWAY, in_windows, now)
    quote = max(filter(None, quotes), key=lambda q: q.retry_after_ms or math.inf, default=None)
    if quote and quote.retry_after_ms and job.holds_in:  # It may fit its window before that.
        wait_ns = min(schedule.meters.next_paid_ns(job, now), quote.retry_after_ms * MS)
        return over_limit("max_share", wait_ns)
    return quote


def charge(schedule: Schedule, name: str, job: Job, now: int) -> None:
    """Charge an admitted order to its application's meter."""
    schedule.meters.charge(name, job, _charge_for(schedule, job, now), schedule.slices.near, now)


def settle(schedule: Schedule, name: str, pairs: int, now: int) -> MeterReading | None:
    """The order has ended with so many pairs. Returns the meter, if it is worth saving."""
    flow, _ = schedule.meters.of_order[name]
    jobs = *schedule.queue.by_job, *schedule.bookings.lines
    return schedule.meters.settle(name, pairs, any(job.flow != flow for job in jobs), now)


def _charge_for(schedule: Schedule, job: Job, now: int) -> Charge:
    """Held qubits cost time, except where a hold is so long that their number is bounded."""
    terms, window, since = job.terms, job.window, min(job.submitted, now)
    until = since + max(terms.deadline_ns - job.early_ns, 1)
    if terms.periods:
        until = since + terms.start_ns + terms.period_ns * terms.periods
        cost_ns = schedule.demand_of(job, now).part * (until - since)
        return Charge(cost_ns, terms.pairs * terms.periods, since, until, window, is_loan=True)
    plan, is_loan = schedule.plan(job, TIGHT), is_long(terms) and not job.group
    time_ns, held_ns = plan.alone.time[0], plan.cost_ns - plan.alone.time[0]
    if window:
        of_qubits = window.part * schedule.link.qubits / max(window.qubits, 1)
        cost_ns = max(time_ns, held_ns * of_qubits * (plan.kept_ns <= BRIEF_HOLD_NS))
    elif is_loan:
        cost_ns = max(time_ns, held_ns * (plan.kept_ns <= NEWCOMER_WAITS_NS))
    else:
        cost_ns = plan.cost_ns
    since = since if job.starts is None or is_loan else job.starts
    kind = is_loan, plan.is_set, bool(job.group)
    return Charge(cost_ns, terms.pairs, since, until, window, *kind)


def obstacle(
    calibrated: Calibration, link: Calibration, reserve: float, terms: Terms
) -> Reason | None:
    """Why an admitted order cannot be served. Only `link_noisy` can pass."""
    if reason := _dead_end(calibrated, reserve, terms):
        return reason
    if link == calibrated:
        return None
    is_too_noisy = _dead_end(link, reserve, terms) or (
        explanations.objection(link, terms) and not explanations.objection(calibrated, terms)
    )
    return Reason.LINK_NOISY if is_too_noisy else None


def _dead_end(link: Calibration, reserve: float, terms: Terms) -> Reason | None:
    """Why the link can never serve these terms. Too few lone pairs are of use, but no set is.

    A standing order must also leave the reserve.
    """
    if quote := explanations.impossible(link, terms):
        return quote.reason
    if not (terms.mode == "keep" and terms.together):
        return None
    terms = replace(terms, confidence=LEAST_CHANCE)
    if terms.periods:
        quote = standing_admission.objection(link, reserve, terms)
    else:
        quote = explanations.objection(link, terms)
    return quote.reason if quote else None


def bounded(quote: Quote) -> Quote:
    """The quote with a retry time that fits in a message, and only offers that can be ordered."""
    if not quote.counter_offers and (quote.retry_after_ms or 0) <= MAX_DEADLINE_MS:
        return quote
    retry_ms = quote.retry_after_ms and min(quote.retry_after_ms, MAX_DEADLINE_MS)
    offers = tuple(offer for offer in quote.counter_offers if _can_be_ordered(offer.terms))
    return replace(quote, retry_after_ms=retry_ms, counter_offers=offers)


@lru_cache(maxsize=64)
def _can_be_ordered(terms: Terms) -> bool:
    try:
        return not convert(to_builtins(terms), Terms).objection
    except ValidationError:
        return False

"""What may go into a policy, and what may come out of one."""

from functools import lru_cache

from msgspec import ValidationError, convert, to_builtins
from msgspec.structs import replace

from entlink.model.orders import MAX_DEADLINE_MS, Limits, Quote, Reason, Terms
from entlink.model.physics import Calibration
from entlink.policy import explanations, standing_admission
from entlink.policy.demands import is_long
from entlink.policy.job import Job
from entlink.policy.schedule import Schedule

LEAST_CHANCE = 0.01
"""Whatever its confidence, no order is admitted below this chance."""


def to_judge(terms: Terms) -> Terms:
    return terms if terms.confidence >= LEAST_CHANCE else replace(terms, confidence=LEAST_CHANCE)


def refusal(schedule: Schedule, job: Job, limits: Limits, now: int) -> Quote | None:
    """For the operator's limits. Terms that the hardware cannot serve are refused for that."""
    if explanations.impossible(schedule.link, terms := job.terms):
        return None
    new, lasts_ns = schedule.demand_of(job, now), max(terms.deadline_ns, terms.hold_ns)
    new = new if is_long(terms) else new._replace(part=0)
    if quote := schedule.calendar.beyond_limits(new, lasts_ns, limits, now):
        return quote
    return None if job.window else schedule.calendar.in_debt(job, limits.max_share, now)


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

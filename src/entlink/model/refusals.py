"""Refusals that need no look at the schedule."""

from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.orders import MAX_DEADLINE_MS, Cause, LimitName, Quote, Reason, Terms
from entlink.model.time import MS, SECOND

_RETRY_AFTER_MS = {
    Reason.CATCHING_UP: 100.0,
    Reason.OVERLOADED: 100.0,
    Reason.LINK_DARK: 250.0,
    Reason.LINK_DOWN: 250.0,
    Reason.LINK_NOISY: 250.0,
    Reason.DISK_TROUBLE: 1000.0,
    Reason.DRAINING: 1000.0,
    Reason.NOT_ACCEPTING: 1000.0,
    Reason.TOO_MANY_ORDERS: 1000.0,
}
GIVEN_UP = Reason.LINK_DOWN, Reason.OVERLOADED
"""Why a node refuses an order that got no answer in time, and fails it if it was admitted."""
NO_FAULT = None, Reason.OVERLOADED, Reason.DRAINING
"""A refusal names any other trouble before these."""
NO_REFUSALS = Reason.UNMATCHED, Reason.NODE_UNREACHABLE, Reason.FORGOTTEN, Reason.IN_DOUBT


def refusal(reason: Reason) -> Quote:
    return Quote(0.0, reason, _RETRY_AFTER_MS.get(reason))


def can_pass(quote: Quote) -> bool:
    """Whether a call that waits tries again after this refusal."""
    return quote.retry_after_ms is not None or quote.reason is Reason.OVER_RECEIVER_LIMIT


def kept_waiting(terms: Terms) -> Quote:
    return too_busy(min(terms.deadline_ns // 2, ANSWER_PATIENCE_NS))


def too_busy(wait_ns: int) -> Quote:
    """It names no late time to retry, as the overload may be over by then."""
    return Quote(0.0, Reason.OVERLOADED, min(wait_ns, 2 * SECOND) // MS + 1.0, cause=Cause.CPU)


def over_limit(limit: LimitName, wait_ns: float | None = None) -> Quote:
    retry_ms = None if wait_ns is None else min(wait_ns // MS + 1.0, MAX_DEADLINE_MS)
    return Quote(0.0, Reason.OVER_SHARE, retry_ms, cause=Cause.SHARE, limit=limit)

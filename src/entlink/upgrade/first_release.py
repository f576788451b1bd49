"""Clients of 0.1.0 drop the connection at a term, reason or link state that they do not know."""

from typing import Any

from msgspec import to_builtins

from entlink.model.orders import Cause, Reason
from entlink.wire.client_messages import Accept, Event, GetQuote, Order, Request

_LATER_TERMS = "use_within_ms", "period_ms", "periods", "start_ms", "fresh", "round"


def is_later(request: Request) -> bool:
    """Whether it shows that its client knows more."""
    if isinstance(request, Order | GetQuote):
        values = (getattr(request.terms, term) for term in _LATER_TERMS)
        return any(value is not None and value is not False for value in values)
    return isinstance(request, Accept) and request.max_periods > 0


def translated(events: list[Event]) -> list[Any]:
    return [_translated(line) for line in to_builtins(events)]


def _translated(value: Any) -> Any:
    if isinstance(value, list | tuple):
        return [_translated(item) for item in value]
    if not isinstance(value, dict):
        return value
    fields = {name: _translated(item) for name, item in value.items()}
    for term in _LATER_TERMS if "terms" in fields else ():
        fields["terms"].pop(term, None)
    if fields.get("state") == "noisy":
        fields["state"] = "overloaded"
    if fields.get("reason") == Reason.LINK_NOISY:
        fields["reason"] = Reason.OVERLOADED
        if "cause" in fields:
            fields["cause"] = Cause.NOISY
    return fields

"""Clients before 0.4.0 drop the connection at a term, reason or state that they do not know."""

from enum import IntEnum
from typing import Any, TypeVar

from msgspec import UNSET, to_builtins
from msgspec.structs import replace

from entlink.model.orders import Cause, Reason, Terms
from entlink.wire import client_messages as wire

E = TypeVar("E", bound=wire.Event)

_TIMED_TERMS = "start_ms", "fresh", "round"
_LATER_TERMS = "use_within_ms", "period_ms", "periods", *_TIMED_TERMS


class Dialect(IntEnum):
    """A higher one knows less."""

    PRESENT = 0
    UNTIMED = 1
    """That of 0.2.0 and 0.3.0."""
    FIRST = 2


def of_hello(hello: wire.Hello) -> Dialect:
    if hello.steady is UNSET:
        return Dialect.FIRST
    return Dialect.UNTIMED if hello.clock is UNSET else Dialect.PRESENT


def shown_by(request: wire.Request) -> Dialect:
    """The request's client knows at least this."""
    match request:
        case wire.Order(terms=terms) | wire.GetQuote(terms=terms) if _has(terms, _LATER_TERMS):
            return Dialect.PRESENT if _has(terms, _TIMED_TERMS) else Dialect.UNTIMED
        case wire.Accept(timed=True) | wire.Choose() | wire.Verdict(reason=Reason.UNMATCHED):
            return Dialect.PRESENT
        case wire.Accept() if request.max_periods:
            return Dialect.UNTIMED
    return Dialect.FIRST


def translated(events: list[wire.Event], dialect: Dialect) -> list[Any]:
    lines = [_untimed(event) for event in events]
    return lines if dialect is Dialect.UNTIMED else [*map(_translated, to_builtins(lines))]


def _has(terms: Terms, names: tuple[str, ...]) -> bool:
    values = (getattr(terms, name) for name in names)
    return any(value is not None and value is not False for value in values)


def _untimed(event: E) -> E:
    changed: dict[str, object] = {}
    if isinstance(event, wire.Orders):
        changed["orders"] = [*map(_untimed, event.orders)]
    if isinstance(event, wire.Status | wire.Incoming) and event.terms:
        changed["terms"] = replace(event.terms, start_ms=None, fresh=False, round=None)
    if isinstance(event, wire.Status | wire.Ended) and event.reason is Reason.UNMATCHED:
        changed["reason"] = Reason.CANCELLED
    return replace(event, **changed) if changed else event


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

"""The client's side of the line format, with the checks that spare the node a bad request."""

import re
from collections.abc import Callable, Mapping, Sequence
from enum import Enum
from typing import Any, TypeVar, cast

import msgspec

from entlink.client.errors import InvalidRequest, ProtocolError
from entlink.model.names import CLIENT_PATTERN, MAX_ORDER_ID, NAME_PATTERN, ORDER_ID_PATTERN
from entlink.model.orders import Terms
from entlink.model.physics import can_be_drawn
from entlink.wire import client_messages as wire

R = TypeVar("R", bound=wire.Request)
T = TypeVar("T")

MAX_EVENT_BYTES = 64 * 1024 * 1024
_MAX_CHECKED_TERMS = 256
_MAX_LINE_BYTES = wire.MAX_REQUEST_BYTES - 32  # `now` may be longer when it is repeated
_ID_FORM = f"an ID of 1 to {MAX_ORDER_ID} letters, digits or any of `_.:-`"
_FORMS = {
    NAME_PATTERN: "a name of 1 to 64 letters, digits, `_` or `-`",
    ORDER_ID_PATTERN: _ID_FORM,
    CLIENT_PATTERN: _ID_FORM,
    rf"{CLIENT_PATTERN}|^\Z": _ID_FORM,
}
_PLAIN = frozenset([str, int, float, bool, type(None)])


def plain(value: Any) -> Any:
    """A caller's text or number as Python's own type. Any other value is returned as it is.

    An enum is formatted by its name, and NumPy's integers overflow when turned into nanoseconds.
    """
    if type(value) in _PLAIN:
        return value
    if isinstance(value, Enum):
        return plain(value.value)
    if getattr(value, "shape", None) == () and hasattr(value, "item"):  # a NumPy scalar
        return value.item()
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, int | float):
        return int(value) if isinstance(value, int) else float(value)
    return value


def call_plainly(
    call: Callable[..., T], client: object, args: Sequence[Any], kwargs: Mapping[str, Any]
) -> T:
    return call(client, *map(plain, args), **{name: plain(v) for name, v in kwargs.items()})


def _encodable(value: Any) -> Any:
    if type(simple := plain(value)) not in _PLAIN:
        raise TypeError(f"a {type(value).__name__} cannot be part of a request")
    return simple


encode = msgspec.json.Encoder(enc_hook=_encodable).encode
_encode_exactly = msgspec.msgpack.Encoder(enc_hook=_encodable).encode
_is_name, _is_order_id = re.compile(NAME_PATTERN).match, re.compile(ORDER_ID_PATTERN).match
decode_request = msgspec.json.Decoder(wire.Request).decode
_checked_terms: dict[bytes, Terms] = {}
_decode_events = msgspec.json.Decoder(wire.Event).decode_lines


def _in_words(error: Exception) -> str:
    text = str(error).replace("$.", "")
    for pattern, words in _FORMS.items():
        text = text.replace(f"`str` matching regex {pattern!r}", words)
    return text


def check(request: R) -> R:
    """Apply the node's own rules to what a caller gave: the node would drop the connection.

    Returns the request as the node will read it, with plain texts and numbers. Use only that.
    """
    try:
        line = encode(request)
        as_read = cast(R, decode_request(line))
    except (msgspec.ValidationError, TypeError, ValueError, OverflowError) as error:
        raise InvalidRequest(_in_words(error)) from None
    if len(line) > _MAX_LINE_BYTES:
        raise InvalidRequest(f"a request may take at most {wire.MAX_REQUEST_BYTES} bytes")
    if isinstance(as_read, (wire.Order, wire.GetQuote)):
        terms = as_read.terms
        for name in terms.__struct_fields__:  # JSON has null for infinity and NaN.
            if getattr(terms, name) is None and getattr(cast(Any, request).terms, name) is not None:
                raise InvalidRequest(f"`{name}` must be a finite number")
        if objection := terms.objection:
            raise InvalidRequest(objection)
        if terms.mode == "measure" and (terms.together or terms.hold_ms):
            raise InvalidRequest("`together` and `hold_ms` apply only to stored pairs")
    elif isinstance(as_read, wire.Accept):
        for sender in as_read.senders:
            _, _, id_start = sender.partition("/")[2].partition("/")
            if "/" in id_start or "*" in id_start or not ("/" in sender or "*" in sender):
                raise InvalidRequest(
                    f"{sender!r} can match no sender: write node/application or */name"
                )
    bases = getattr(as_read, "bases", wire.DEFAULT_BASES)
    if bases != wire.DEFAULT_BASES and not can_be_drawn(bases):
        raise InvalidRequest("each basis needs a positive, finite weight")
    return as_read


def check_order(order: wire.Order) -> wire.Order:
    """As `check`. Most orders repeat the terms of an earlier one, which are not checked again."""
    try:
        is_usual = (
            order.bases is wire.DEFAULT_BASES
            and type(order.now) is type(order.submitted) is int
            and type(order.peer) is type(order.receiver) is type(order.id) is str
            and order.submitted >= 0
            and order.window == ""
            and _is_name(order.peer)
            and _is_name(order.receiver)
            and _is_order_id(order.id)
        )
        text = _encode_exactly(order.terms) if is_usual else b""
    except (TypeError, ValueError, OverflowError):
        text = b""
    if terms := _checked_terms.get(text):
        order.terms = terms
        return order
    order = check(order)
    if text:
        if len(_checked_terms) >= _MAX_CHECKED_TERMS:
            _checked_terms.clear()
        _checked_terms[text] = order.terms
    return order


class LineReader:
    """Turns one connection's bytes into the node's messages."""

    def __init__(self) -> None:
        self._partial = bytearray()

    def feed(self, data: bytes) -> list[wire.Event]:
        try:
            if self._partial or not data.endswith(b"\n"):
                return _decode_events(self._completed_by(data))
            return _decode_events(data)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ProtocolError(f"the node sent a line that is not understood: {error}") from None

    def _completed_by(self, data: bytes) -> bytearray:
        end = data.rfind(b"\n") + 1
        if not end:
            self._partial += data
            if len(self._partial) > MAX_EVENT_BYTES:
                raise ProtocolError(f"the node sent a line of over {MAX_EVENT_BYTES} bytes")
            return bytearray()
        lines = self._partial + data[:end]
        self._partial[:] = data[end:]
        return lines

"""The calls that place, resume and receive orders."""

from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from entlink.client.blocks import Block, MeasuredBlock, StoredBlock
from entlink.client.calls.base import BaseClient
from entlink.client.calls.questions import look_up
from entlink.client.calls.waiting import (
    ASK_AGAIN_S,
    after,
    answer_to,
    ask,
    no_answer,
    patiently,
    pause,
)
from entlink.client.errors import (
    HeldElsewhere,
    InvalidRequest,
    NodeBusy,
    NodeUnreachable,
    NoOrder,
    Refused,
    Unanswered,
)
from entlink.client.order import Order
from entlink.client.reader import Reader, Steps
from entlink.client.stream import Cursor
from entlink.clock import clock_name, former_clock_ahead_ns, now_ns
from entlink.model.limits import VERDICT_GRACE_NS
from entlink.model.orders import MAX_HOLD_MS, MAX_PAIRS, Mode, Quote, Reason, Terms
from entlink.model.physics import Basis
from entlink.model.time import NEVER
from entlink.wire import client_messages as wire

HANG_UP_S = 0.5
"""A node gets this long to see that an order's earlier client has hung up."""


def create_keep(
    client: BaseClient,
    /,
    peer: str,
    receiver: str,
    *,
    pairs: int,
    min_fidelity: float,
    deadline_ms: float,
    together: bool = False,
    hold_ms: float = 50,
    use_within_ms: float | None = None,
    confidence: float = 0.95,
    id: str | None = None,
) -> Steps[Reader[StoredBlock]]:
    """Order stored pairs with the application `receiver` at the neighbouring node `peer`.

    Returns once the order is acknowledged, or raises `Refused`. Start reading it at once.
    With `use_within_ms`, the pairs keep `min_fidelity` for that long after their delivery.
    """
    holding = together, hold_ms, confidence, use_within_ms
    terms = Terms("keep", pairs, min_fidelity, deadline_ms, *holding)
    return create(client, peer, receiver, terms, id=id)


def create_standing(
    client: BaseClient,
    /,
    peer: str,
    receiver: str,
    *,
    pairs: int,
    min_fidelity: float,
    period_ms: float,
    periods: int,
    use_within_ms: float | None = None,
    hold_ms: float | None = None,
    confidence: float = 0.95,
    id: str | None = None,
) -> Steps[Reader[StoredBlock]]:
    """Order a set of stored pairs in each of `periods` periods, the first of which starts soon.

    `confidence` is the least share of the periods that are to be served.
    """
    try:
        terms = Terms.standing(
            *(pairs, min_fidelity, period_ms, periods),
            use_within_ms=use_within_ms,
            hold_ms=hold_ms,
            confidence=confidence,
        )
    except (TypeError, OverflowError):
        raise InvalidRequest("`period_ms`, `periods` and `use_within_ms` must be numbers") from None
    return create(client, peer, receiver, terms, id=id)


def create_measure(
    client: BaseClient,
    /,
    peer: str,
    receiver: str,
    *,
    pairs: int,
    min_fidelity: float,
    deadline_ms: float,
    bases: Sequence[Basis] = wire.DEFAULT_BASES,
    confidence: float = 0.95,
    id: str | None = None,
    auto_ack: bool = True,
) -> Steps[Reader[MeasuredBlock]]:
    """Order pairs that are measured at once, at this end in a basis drawn from `bases`.

    With `auto_ack`, asking for the next block acknowledges the last: save it first.
    """
    terms = Terms("measure", pairs, min_fidelity, deadline_ms, confidence=confidence)
    return create(client, peer, receiver, terms, bases=bases, id=id, auto_ack=auto_ack)


def create(
    client: BaseClient,
    /,
    peer: str,
    receiver: str,
    terms: Terms,
    *,
    bases: Sequence[Basis] = wire.DEFAULT_BASES,
    id: str | None = None,
    auto_ack: bool = True,
) -> Steps[Reader[Any]]:
    """Place an order on ready-made terms, such as a counter-offer's.

    If an earlier client of this application placed this `id`, the result is that order.
    """
    session = client.session
    order = session.place(peer, receiver, terms, now_ns(), id=id, bases=bases)
    reader: Reader[Block] = Reader(session, order, auto_ack=auto_ack)
    try:
        while order.chance is None and not order.is_over:
            yield reader.wait()
    except GeneratorExit:  # the caller gave up, and nobody will read the order
        session.abandon(order, now_ns())
        raise
    if isinstance(order.declined, Quote):
        raise Refused(order.name, order.declined)
    if order.declined:
        return (yield from _inherit(client, order, order.declined, auto_ack))
    if order.chance is None and order.outcome:
        raise session.rejection or Unanswered(order.name, order.outcome.reason)
    return reader


def _inherit(
    client: BaseClient, order: Order, status: wire.Status, auto_ack: bool
) -> Steps[Reader[Any]]:
    """Carry on with an earlier client's resumable order. Of another, only the outcome is left."""
    if order.terms.mode == "measure" and status.bases != order.stream.bases:
        raise Refused(order.name, Quote(0.0, Reason.ID_IN_USE))
    while True:  # The node checks again as it acts, since the holder may be back by then.
        status = yield from _unless_held(client, status)
        if order.terms.is_resumable and not status.attended:
            cursor = _start_of(order.name, order.peer, order.terms)
            try:
                return (yield from _resume(client, cursor, auto_ack, if_abandoned=True))
            except HeldElsewhere as held:
                status = held.status
                if not (status.attended or status.awaited):
                    raise
        elif status.state != "running":
            break
        else:
            with suppress(NodeBusy):
                yield from ask(client, wire.Cancel, wire.Ok, order=order.name, if_abandoned=True)
                break
            yield from pause(ASK_AGAIN_S)
            status = yield from _caught_up_status(client, order.name)
    while status.state == "running":
        yield from pause(ASK_AGAIN_S)
        status = yield from _caught_up_status(client, order.name)
    order.recall(status, now_ns())
    return Reader(client.session, order, auto_ack=auto_ack)


def _unless_held(client: BaseClient, status: wire.Status) -> Steps[wire.Status]:
    """The order's status once it has ended, or its node has given its holder up."""
    held_at, give_up_at = after(HANG_UP_S), after(client.timeout_s) + VERDICT_GRACE_NS
    while status.state == "running" and (status.attended or status.awaited):
        if status.attended and now_ns() >= held_at:
            raise HeldElsewhere(status)
        if now_ns() >= give_up_at:
            raise NodeBusy(f"the holder of {status.order} may yet be back")
        yield from pause(ASK_AGAIN_S)
        status = yield from _caught_up_status(client, status.order)
    return status


def resume(
    client: BaseClient, /, cursor: Cursor | str, *, auto_ack: bool = True
) -> Steps[Reader[Any]]:
    """Carry on with a measured or standing order, at either end, whose earlier client is gone.

    Given only its name or ID, that is from the last acknowledgement that the node has.
    """
    if isinstance(cursor, str):
        status = yield from _caught_up_status(client, cursor)
        if status.state == "unknown" or status.peer is None:
            raise InvalidRequest(f"there is no order {status.order} to resume")
        if status.terms and not status.terms.is_resumable:
            raise InvalidRequest(f"{status.order} is for stored pairs, which cannot be resumed")
        cursor = _start_of(status.order, status.peer, status.terms)
    elif not isinstance(cursor, Cursor):
        raise InvalidRequest(f"expected a cursor or an order's name, not a {type(cursor).__name__}")
    return (yield from _resume(client, cursor, auto_ack, if_abandoned=False))


def _resume(
    client: BaseClient, cursor: Cursor, auto_ack: bool, *, if_abandoned: bool
) -> Steps[Reader[Any]]:
    order = client.session.resume(_on_this_clock(cursor), now_ns(), if_abandoned=if_abandoned)
    reader: Reader[Block] = Reader(client.session, order, auto_ack=auto_ack)
    give_up_at = after(client.timeout_s)
    try:
        while order.resuming and not order.is_over:
            if now_ns() >= give_up_at:
                raise NodeUnreachable(f"{no_answer(client)}: it or its peer is down")
            yield reader.wait()[0], give_up_at
    finally:
        if order.resuming and not order.is_over:
            client.session.detach(order, now_ns())
    if isinstance(order.declined, wire.Status):
        raise HeldElsewhere(order.declined)
    if (terms := order.stream.terms) and (terms.periods is None) != (cursor.period is None):
        client.session.detach(order, now_ns())
        raise InvalidRequest(f"this is no cursor of {order.name}: resume it by its name")
    return reader


def accept(
    client: BaseClient,
    /,
    *senders: str,
    max_pairs: int = MAX_PAIRS,
    max_hold_ms: float = MAX_HOLD_MS,
    max_open: int = 256,
    max_periods: int = MAX_PAIRS,
    bases: Sequence[Basis] = wire.DEFAULT_BASES,
) -> Steps[None]:
    """Let orders in from senders named `node/application`, with `*` for anything; none, to stop.

    This end measures in `bases`. A later call replaces an earlier one.
    """
    limits = {"max_pairs": max_pairs, "max_hold_ms": max_hold_ms, "max_open": max_open}
    ref = client.session.accept(
        senders, now_ns(), bases=tuple(bases), max_periods=max_periods, **limits
    )
    client._accepting = bool(senders)
    yield from answer_to(client, ref, wire.Ok)


def receive(
    client: BaseClient,
    /,
    *,
    mode: Mode | None = None,
    timeout_s: float | None = None,
    auto_ack: bool = True,
) -> Steps[Reader[Any]]:
    """The next incoming order, of any mode or the one given. Raises `NoOrder`."""
    give_up_at = NEVER if timeout_s is None else after(timeout_s)
    while True:
        for order in client._incoming:
            if mode in (None, order.terms.mode):
                client._incoming.remove(order)
                return Reader(client.session, order, auto_ack=auto_ack)
        client.session.ensure_open()
        if not client._accepting:
            raise InvalidRequest("no order can come in: call `accept` first")
        if now_ns() >= give_up_at:
            raise NoOrder(f"no order came in {timeout_s} s")
        yield client, give_up_at


def receive_keep(
    client: BaseClient, /, *, timeout_s: float | None = None
) -> Steps[Reader[StoredBlock]]:
    """The next incoming order for stored pairs."""
    return receive(client, mode="keep", timeout_s=timeout_s)


def receive_measure(
    client: BaseClient, /, *, timeout_s: float | None = None, auto_ack: bool = True
) -> Steps[Reader[MeasuredBlock]]:
    """The next incoming order for measured pairs."""
    return receive(client, mode="measure", timeout_s=timeout_s, auto_ack=auto_ack)


def _caught_up_status(client: BaseClient, order: str) -> Steps[wire.Status]:
    def question() -> Steps[wire.Status]:
        status = yield from look_up(client, order)
        if status.state == "catching_up":
            raise NodeBusy(f"{status.order} may be on a link that is catching up")
        return status

    return patiently(client, question)


def _start_of(name: str, peer: str, terms: Terms | None) -> Cursor:
    return Cursor(name, peer, period=0 if terms and terms.periods else None)


def _on_this_clock(cursor: Cursor) -> Cursor:
    ahead_ns = former_clock_ahead_ns(cursor.clock)
    if ahead_ns is None or cursor.deadline is None:
        return cursor
    return replace(cursor, deadline=max(cursor.deadline - ahead_ns, 0), clock=clock_name())

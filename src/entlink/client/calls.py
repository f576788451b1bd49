"""Every call of the two clients, written once as `Steps`. See `reader`."""

import math
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec.structs import replace

from entlink.client import events
from entlink.client.blocks import Block, MeasuredBlock, StoredBlock, StoredPair
from entlink.client.connection import Connection
from entlink.client.credential import Credential, CredentialSource
from entlink.client.errors import (
    ClientClosed,
    HeldElsewhere,
    InvalidRequest,
    NodeBusy,
    NodeUnreachable,
    ProtocolError,
    Refused,
    Unanswered,
)
from entlink.client.frame import CORRECTION, Axis, corrected_basis
from entlink.client.order import Order
from entlink.client.reader import BaseOrder, Reader, Steps, T
from entlink.client.session import Question, Session, error_for
from entlink.client.stream import Cursor
from entlink.clock import clock_name, former_clock_ahead_ns, now_ns
from entlink.model.orders import MAX_HOLD_MS, MAX_PAIRS, Mode, Quote, Reason, Terms
from entlink.model.physics import Basis, Z
from entlink.model.time import NEVER, SECOND
from entlink.wire import client_messages as wire

DEFAULT_TIMEOUT_S = 5.0
MAX_UNRECEIVED = 4_096
"""Incoming orders that wait for `receive`. Past this, the oldest is forgotten."""
RECONNECT_S = 0.5
"""An order's earlier client gets this long to redial, and its node to see that it has hung up."""
ASK_AGAIN_S = 0.1
ACTIONS_PER_LINE = 200
"""So many fit in a request, even with the longest names."""

Pairs = StoredPair | Iterable[StoredPair]


class BaseClient(ABC):
    """The state behind the calls, and those that do not wait."""

    _connection: Connection

    def __init__(
        self,
        credential: CredentialSource,
        timeout_s: float,
        on_event: Callable[[events.Event], object] | None,
    ) -> None:
        """`timeout_s` bounds connecting and each question. `on_event` sees every report."""
        self.timeout_s = timeout_s
        self._source = credential
        self._on_event = on_event
        self._session: Session | None = None
        self._answers: dict[int, events.Answer | None] = {}
        self._incoming: deque[Order] = deque(maxlen=MAX_UNRECEIVED)
        self._accepting = False
        self._waiters: dict[object, list[Callable[[], object]]] = {}
        """By subject, what wakes each call that waits for news of it."""

    @property
    def session(self) -> Session:
        if self._session is None:
            raise ClientClosed("the client is not connected: use `with`, or call `connect`")
        return self._session

    @property
    def credential(self) -> Credential:
        return self.session.credential

    def release(self, pairs: Pairs) -> None:
        """Free these qubits for other orders. Lost pairs are skipped."""
        if isinstance(pairs, StoredBlock):
            ids = [] if pairs.lost else pairs.ids
        else:
            ids = [pair.id for pair in _listed(pairs) if not pair.lost]
        self._act(lambda: self.session.release(ids, now_ns()))

    @abstractmethod
    def _act(self, action: Callable[[], object]) -> None:
        """Use the session, then send what that produced."""

    def _wake(self, subject: object) -> None:
        for wake in self._waiters.pop(subject, ()):
            wake()

    def _wake_all(self) -> None:
        for subject in list(self._waiters):
            self._wake(subject)

    def _stop_waiting(self, subject: object, wake: Callable[[], object]) -> None:
        """For a call that went on without having been woken."""
        if wake in (waiters := self._waiters.get(subject, [])):
            waiters.remove(wake)
            if not waiters:
                del self._waiters[subject]

    def _dispatch(self, event: events.Event) -> None:
        if type(event) is events.PairsReady:
            order = event.order
            if order in self._waiters:
                self._connection.leave_timer()
                self._wake(order)
            if order.is_over and order.context:
                order.context.collect_late()
        elif type(event) is events.OrderIncoming:
            self._incoming.append(event.order)
            self._wake(self)
        elif isinstance(event, events.OrderEvent):
            if type(event) is not events.PairsReported:
                self._wake(event.order)
        elif type(event) is events.Answered and event.ref in self._answers:
            self._answers[event.ref] = event.answer
            self._wake(event.ref)
        elif type(event) is events.Rejected:
            self._wake_all()
        if self._on_event:
            self._on_event(event)


# Ordering and receiving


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
    confidence: float = 0.95,
    id: str | None = None,
) -> Steps[Reader[StoredBlock]]:
    """Order stored pairs with the application `receiver` at the neighbouring node `peer`.

    Returns once the order is acknowledged, or raises `Refused`. Start reading it at once.
    """
    terms = Terms("keep", pairs, min_fidelity, deadline_ms, together, hold_ms, confidence)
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
    """Carry on with an earlier client's measured order. Of any other, only the outcome is left."""
    is_measured = order.terms.mode == "measure"
    if is_measured and status.bases != order.stream.bases:
        raise Refused(order.name, Quote(0.0, Reason.ID_IN_USE))
    if status.state == "running":
        yield from _pause(RECONNECT_S)
        status = yield from _caught_up_status(client, order.name)
        if status.state == "running" and status.attended:
            raise HeldElsewhere(status)
    if is_measured and not status.attended:
        return (yield from resume(client, Cursor(order.name, order.peer), auto_ack=auto_ack))
    if status.state == "running":
        yield from cancel(client, order.name)
    while status.state == "running":
        yield from _pause(ASK_AGAIN_S)
        status = yield from _caught_up_status(client, order.name)
    order.recall(status, now_ns())
    return Reader(client.session, order, auto_ack=auto_ack)


def resume(
    client: BaseClient, /, cursor: Cursor | str, *, auto_ack: bool = True
) -> Steps[Reader[MeasuredBlock]]:
    """Carry on with a measured order, at either end, whose earlier client is gone.

    Given only its name or ID, that is from the last acknowledgement that the node has.
    """
    if isinstance(cursor, str):
        status = yield from _caught_up_status(client, cursor)
        if status.state == "unknown" or status.peer is None:
            raise InvalidRequest(f"there is no order {status.order} to resume")
        if status.terms and status.terms.mode == "keep":
            raise InvalidRequest(f"{status.order} is for stored pairs, which cannot be resumed")
        cursor = Cursor(status.order, status.peer)
    elif not isinstance(cursor, Cursor):
        raise InvalidRequest(f"expected a cursor or an order's name, not a {type(cursor).__name__}")
    order = client.session.resume(_on_this_clock(cursor), now_ns())
    reader: Reader[MeasuredBlock] = Reader(client.session, order, auto_ack=auto_ack)
    give_up_at = _after(client.timeout_s)
    try:
        while order.resuming and not order.is_over:
            if now_ns() >= give_up_at:
                raise _no_answer(client)
            yield reader.wait()[0], give_up_at
    finally:
        if order.resuming and not order.is_over:
            client.session.detach(order, now_ns())
    if isinstance(order.declined, wire.Status):
        raise HeldElsewhere(order.declined)
    return reader


def accept(
    client: BaseClient,
    /,
    *senders: str,
    max_pairs: int = MAX_PAIRS,
    max_hold_ms: float = MAX_HOLD_MS,
    max_open: int = 256,
    bases: Sequence[Basis] = wire.DEFAULT_BASES,
) -> Steps[None]:
    """Let orders in from senders named `node/application`, with `*` for anything; none, to stop.

    This end measures in `bases`. A later call replaces an earlier one.
    """
    limits = {"max_pairs": max_pairs, "max_hold_ms": max_hold_ms, "max_open": max_open}
    ref = client.session.accept(senders, now_ns(), bases=tuple(bases), **limits)
    client._accepting = bool(senders)
    yield from _answer(client, ref, wire.Ok)


def receive(
    client: BaseClient,
    /,
    *,
    mode: Mode | None = None,
    timeout_s: float | None = None,
    auto_ack: bool = True,
) -> Steps[Reader[Any]]:
    """The next incoming order, of any mode or the one given. Raises TimeoutError."""
    give_up_at = NEVER if timeout_s is None else _after(timeout_s)
    while True:
        for order in client._incoming:
            if mode in (None, order.terms.mode):
                client._incoming.remove(order)
                return Reader(client.session, order, auto_ack=auto_ack)
        client.session.ensure_open()
        if not client._accepting:
            raise InvalidRequest("no order can come in: call `accept` first")
        if now_ns() >= give_up_at:
            raise TimeoutError(f"no order came in {timeout_s} s")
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


# Stored qubits


def operate(
    client: BaseClient, /, actions: Iterable[wire.Rotation | wire.Measurement]
) -> Steps[list[int | None]]:
    """Act on qubits in order. Each result is a bit, 0 for a rotation, or None if it was gone."""
    listed, results = list(actions), []
    for start in range(0, len(listed), ACTIONS_PER_LINE):
        some = listed[start : start + ACTIONS_PER_LINE]
        results += (yield from _ask(client, wire.Operate, wire.Results, actions=some)).results
    return results


def measure(
    client: BaseClient,
    /,
    pairs: Pairs,
    basis: Basis | Sequence[Basis] = Z,
    *,
    phi_plus: bool = False,
) -> Steps[list[int | None]]:
    """Measure and free qubits, in one basis or one each. None stands for a reclaimed qubit.

    With `phi_plus` at both ends, unrotated pairs give the outcomes of Φ+, in any bases.
    """
    held = _held(pairs)
    bases = [basis] * len(held) if isinstance(basis, Basis) else list(basis)
    if len(bases) != len(held):
        raise InvalidRequest(f"{len(bases)} bases were given for {len(held)} pairs")
    actions = [
        wire.Measurement(p.id, corrected_basis(b, p.bell) if phi_plus and p.at_requester else b)
        for p, b in zip(held, bases, strict=True)
    ]
    return operate(client, actions)


def rotate(client: BaseClient, /, pairs: Pairs, axis: Axis, angle: float) -> Steps[bool]:
    """Turn each qubit by `angle` radians. False if any had already been reclaimed."""
    results = yield from operate(client, [wire.Rotation(p.id, axis, angle) for p in _held(pairs)])
    return None not in results


def correct(client: BaseClient, /, pairs: Pairs) -> Steps[bool]:
    """Turn each pair into Φ+, before any other rotation. At the receiver it does nothing."""
    turns = [
        wire.Rotation(pair.id, CORRECTION[pair.bell], math.pi)
        for pair in _held(pairs)
        if pair.at_requester and pair.bell in CORRECTION
    ]
    return None not in (yield from operate(client, turns))


# Questions


def quote(client: BaseClient, /, peer: str, terms: Terms) -> Steps[Quote]:
    """What the link would answer now. Nothing is placed or reserved."""
    return (yield from _ask(client, wire.GetQuote, wire.Quoted, peer=peer, terms=terms)).quote


def look_up(client: BaseClient, /, order: str | BaseOrder[Any]) -> Steps[wire.Status]:
    """An order as this node knows it, by its name or by this application's own ID for it."""
    return _ask(client, wire.LookUp, wire.Status, order=_name_of(client, order))


def open_orders(client: BaseClient, /, peer: str | None = None) -> Steps[list[wire.Status]]:
    """This application's orders that are running, or have measured pairs left for this end.

    They are those on the link to `peer`, or on all. Raises `NodeBusy` if one is catching up.
    """
    peers = [peer] if peer else [link.peer for link in (yield from links(client))]
    found: list[wire.Status] = []
    for each in peers:
        ask = partial(_ask, client, wire.GetOrders, wire.Orders, peer=each)
        found += (yield from _patiently(client, ask)).orders
    return found


def cancel(client: BaseClient, /, order: str | BaseOrder[Any]) -> Steps[None]:
    """Cancel an order by its name or ID, whichever client holds it.

    Nothing happens if it has ended, or is this application's own and was refused or never placed.
    """
    yield from _ask(client, wire.Cancel, wire.Ok, order=_name_of(client, order))


def links(client: BaseClient, /) -> Steps[list[wire.Neighbour]]:
    """The node's neighbours, with each link's calibration and state."""
    return (yield from _ask(client, wire.GetLinks, wire.Links)).links


def inspect(client: BaseClient, /, peer: str | None = None) -> Steps[wire.Report]:
    """For operators: the node's state, with the queue and memory of its link to `peer`."""
    return _ask(client, wire.Inspect, wire.Report, peer=peer)


def drain(client: BaseClient, /, draining: bool = True) -> Steps[None]:
    """For operators: make the node refuse new orders, or stop refusing them."""
    yield from _ask(client, wire.Drain, wire.Ok, draining=draining)


def _ask(client: BaseClient, kind: type[Question], expected: type[T], **fields: Any) -> Steps[T]:
    return (yield from _answer(client, client.session.ask(kind, now_ns(), **fields), expected))


def _answer(client: BaseClient, ref: int, expected: type[T]) -> Steps[T]:
    give_up_at = _after(client.timeout_s)
    client._answers[ref] = None
    try:
        while (answer := client._answers[ref]) is None:
            client.session.ensure_open()
            if now_ns() >= give_up_at:
                raise _no_answer(client)
            yield ref, give_up_at
    finally:
        del client._answers[ref]
        client.session.forget(ref)
    if isinstance(answer, wire.Error):
        raise error_for(answer)
    if not isinstance(answer, expected):
        raise ProtocolError(f"the node answered with {type(answer).__name__}")
    return answer


def _caught_up_status(client: BaseClient, order: str) -> Steps[wire.Status]:
    def ask() -> Steps[wire.Status]:
        status = yield from look_up(client, order)
        if status.state == "catching_up":
            raise NodeBusy(f"{status.order} may be on a link that is catching up")
        return status

    return _patiently(client, ask)


def _patiently(client: BaseClient, ask: Callable[[], Steps[T]]) -> Steps[T]:
    """A node that has restarted with its application needs a moment to catch up."""
    give_up_at = _after(client.timeout_s)
    while now_ns() < give_up_at:
        with suppress(NodeBusy):
            return (yield from ask())
        yield from _pause(ASK_AGAIN_S)
    return (yield from ask())


def _pause(seconds: float) -> Steps[None]:
    until = _after(seconds)
    while now_ns() < until:
        yield None, until


def _on_this_clock(cursor: Cursor) -> Cursor:
    ahead_ns = former_clock_ahead_ns(cursor.clock)
    if ahead_ns is None or cursor.deadline is None:
        return cursor
    return replace(cursor, deadline=max(cursor.deadline - ahead_ns, 0), clock=clock_name())


def _after(seconds: float) -> int:
    return now_ns() + int(min(seconds * SECOND, NEVER))


def _no_answer(client: BaseClient) -> NodeUnreachable:
    return NodeUnreachable(f"node {client.credential.node} did not answer in {client.timeout_s} s")


def _name_of(client: BaseClient, order: str | BaseOrder[Any]) -> str:
    return order.name if isinstance(order, BaseOrder) else client.session.name_of(order)


def _listed(pairs: Pairs) -> list[StoredPair]:
    listed = [pairs] if isinstance(pairs, StoredPair) else list(pairs)
    for pair in listed:
        if not isinstance(pair, StoredPair):
            raise InvalidRequest(f"expected stored pairs, not a {type(pair).__name__}")
    return listed


def _held(pairs: Pairs) -> list[StoredPair]:
    listed = _listed(pairs)
    for pair in listed:
        if pair.lost:
            raise InvalidRequest(f"pair {pair.id} was lost: this end has no qubit to act on")
    return listed

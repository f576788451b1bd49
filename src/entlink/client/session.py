"""The client protocol without I/O: bytes and the time go in; bytes, events and a wake-up come out.

After any call, a host handles `next_event()` until there is none, writes `data_to_send()`, and
arranges to call `advance` at `wake_at`. It redials a lost connection unless `closed`. Every `now`
is a fresh reading of one monotonic clock.
"""

import logging
from collections import deque
from collections.abc import Iterable, Sequence
from typing import Any

from entlink.client import events
from entlink.client.blocks import Block
from entlink.client.book import OrderBook
from entlink.client.codec import LineReader, check
from entlink.client.credential import Credential
from entlink.client.errors import (
    ClientClosed,
    Denied,
    EntlinkError,
    InvalidRequest,
    NodeBusy,
    ProtocolError,
)
from entlink.client.order import Order
from entlink.client.outbox import Outbox
from entlink.client.standing import SetStream, StandingOrder
from entlink.client.stream import Cursor, Pairs, PairStream
from entlink.model.names import order_name, origin_of
from entlink.model.orders import Reason, Terms
from entlink.model.physics import Basis
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire import client_messages as wire

logger = logging.getLogger("entlink.client")

MAX_OPEN_ORDERS = 8_192
MAX_QUESTIONS = 1_024
MAX_UNSENT_RELEASES = 4_096
"""Releases that wait for a connection. The node reclaims any others when their hold is up."""
RELEASES_PER_LINE = 256
MIN_FOLLOW_NS = 30 * SECOND
"""A closed order is resumed for this long, or for the retention time if that is longer.

After that its name may be another order's.
"""

Question = (
    wire.Accept | wire.GetQuote | wire.Cancel | wire.LookUp | wire.GetOrders | wire.Operate
    | wire.GetLinks | wire.Inspect | wire.Drain
)  # fmt: skip
_NEWS_OF_AN_ORDER = Order.news.keys() - {wire.Status}  # which may answer a question


def error_for(error: wire.Error) -> EntlinkError:
    """The exception that an `error` line stands for."""
    kinds = {"denied": Denied, "version": ProtocolError, "too_fast": NodeBusy, "busy": NodeBusy}
    return kinds.get(error.code, InvalidRequest)(error.message)


class Session:
    """One client of one application, across any number of connections to its node."""

    def __init__(
        self, credential: Credential, client_id: str, clock: str = "", *, steady: bool = False
    ) -> None:
        """`client_id` is random: by it the node knows this client when it reconnects.

        `clock` names the host's clock, so that a later client can tell that it has the same one.
        `steady` says that no time daemon slews it.
        """
        self.credential = credential
        self.client_id = client_id
        self.closed = False
        self.rejection: EntlinkError | None = None
        self.complaint = ""
        """Why the node last hung up."""
        self._clock, self._steady = clock, steady
        self._own_prefix = order_name(credential.node, credential.app, "")
        self._out = Outbox()
        self.events = self._out.events
        """Those that `next_event` has yet to give. A host may pop them itself."""
        self._reader = LineReader()
        self._orders = OrderBook()
        self._offered_again: dict[str, wire.Incoming] = {}
        self._questions: dict[int, Question] = {}
        self._accepting: wire.Accept | None = None
        self._releases: deque[str] = deque(maxlen=MAX_UNSENT_RELEASES)
        self._last_ref = self._last_order = 0
        self._disconnected_at = NEVER
        self._follow_ns = MIN_FOLLOW_NS

    # The host's side

    def connection_made(self, now: int) -> None:
        """Say all that the node may have missed, without waiting for its welcome."""
        self.advance(now)
        self._reader = LineReader()
        out, orders, who = self._out, self._orders, self.credential
        out.online = True
        out.send(
            wire.Hello(wire.VERSION, who.app, who.token, self.client_id, self._steady, now=now)
        )
        for verdict in orders.failures.verdicts(now):
            out.send(verdict)
        for order in orders.unfulfilled(active_since=self._disconnected_at - self._follow_ns):
            order.repeat(now)
        for order in orders.open.values():
            order.repeat(now)
            if order.cancelling:
                self._send_cancel(order, now)
        orders.restart_verdicts()
        self._repeat_verdicts(now)
        for question in self._questions.values():
            if question is not self._accepting:
                self._send(question, now)
        releases, self._releases = self._releases, deque(maxlen=MAX_UNSENT_RELEASES)
        self.release(releases, now)
        if self._accepting:
            self._send(self._accepting, now)

    def connection_lost(self, now: int) -> None:
        if self._out.welcomed:
            self._disconnected_at = now
            self.events.append(events.Disconnected(now))
        self._out.disconnect()
        self._offered_again.clear()

    def data_received(self, data: bytes, now: int) -> None:
        """Raises ProtocolError, after which the host drops the connection."""
        for message in self._reader.feed(data):
            if type(message) in _NEWS_OF_AN_ORDER:
                self._route(message, now)
            else:
                self._receive(message, now)
        if self._orders.to_repeat:
            self._repeat_verdicts(now)

    def advance(self, now: int) -> None:
        self._out.advance(now)
        for order in self._orders.due(now):
            order.advance(now)
            self._orders.review(order)

    @property
    def wake_at(self) -> int:
        orders, lines_at = self._orders, self._out.due_at
        if orders.untimed:
            orders.set_timers()
        return lines_at if 0 < lines_at < orders.wake_at else orders.wake_at

    def data_to_send(self) -> bytes:
        return self._out.drain()

    def next_event(self) -> events.Event | None:
        return self.events.popleft() if self.events else None

    @property
    def has_data(self) -> bool:
        return not self._out.due_at

    @property
    def connected(self) -> bool:
        return self._out.welcomed

    @property
    def settled(self) -> bool:
        """Whether the nodes have recorded every verdict given so far."""
        return not self._orders.unrecorded

    # The application's side

    def place(
        self,
        peer: str,
        receiver: str,
        terms: Terms,
        now: int,
        *,
        id: str | None = None,
        bases: Sequence[Basis] = wire.DEFAULT_BASES,
        submitted: int | None = None,
    ) -> Order:
        """Order from `receiver` at the node `peer`. The deadline runs from `submitted`, or now."""
        self.ensure_open()
        if id is None:
            self._last_order += 1
            id = f"{self.client_id}-{self._last_order}"
        submitted = now if submitted is None else min(submitted, now)
        request = wire.Order(id, peer, receiver, terms, submitted, tuple(bases), now=now)
        check(request)
        name = self._own_prefix + id
        if (earlier := self._orders.known.get(name)) and earlier.declined is None:
            raise InvalidRequest(f"this client has already placed {name}")
        order = self._open(name, peer, True, terms.periods is not None)
        order.place(request)
        self._orders.review(order)
        return order

    def resume(self, cursor: Cursor, now: int, *, if_abandoned: bool = False) -> Order:
        """Carry on with a resumable order where an earlier client, now gone, left off.

        With `if_abandoned`, the node declines unless it too has given that client up.
        """
        self.ensure_open()
        place = cursor.order, cursor.peer, cursor.through, cursor.lost
        deadline, last_seen, settled = cursor.deadline, cursor.last_seen, cursor.settled
        check(
            wire.Resume(*place, 0, False, deadline, last_seen, settled, cursor.period or 0, now=now)
        )
        if cursor.order in self._orders.open or cursor.order in self._orders.unrecorded:
            raise InvalidRequest(f"this client already has {cursor.order}")
        own = cursor.order.startswith(self._own_prefix)
        order = self._open(cursor.order, cursor.peer, own, cursor.period is not None)
        order.if_abandoned = if_abandoned
        order.resume_from(cursor, now)
        return order

    def accept(self, senders: Sequence[str], now: int, **limits: Any) -> int:
        """Receive orders from now on, within the limits of `wire.Accept`. Returns a `ref`."""
        ref = self.ask(wire.Accept, now, senders=tuple(senders), **limits)
        question = self._questions[ref]
        assert isinstance(question, wire.Accept)
        self._accepting = question
        return ref

    def take(self, order: Order, now: int) -> Block | None:
        """The order's next pairs. This is their delivery, and `now` is its time."""
        block = order.take(now)
        self._orders.review(order)
        return block

    def acknowledge(self, order: Order, through: int, now: int) -> None:
        """The measured pairs before `through` are saved, and the node may erase them."""
        order.acknowledge(through, now)

    def release(self, pair_ids: Iterable[str], now: int) -> None:
        """Free delivered qubits. Never name a lost pair: the node reclaims those."""
        pairs = list(pair_ids)
        if not self._out.online:
            self._releases.extend(pairs)
            return
        while pairs:
            self._out.send_first(wire.Release(pairs[:RELEASES_PER_LINE], now=now))
            del pairs[:RELEASES_PER_LINE]

    def cancel(self, order: Order, now: int) -> None:
        """The outcome follows as usual, and says whether this came in time."""
        order.expire(now)
        if not order.is_over and not order.cancelling:
            order.cancel(now)
            self._send_cancel(order, now)
        self._orders.review(order)

    def abandon(self, order: Order, now: int) -> None:
        """Give up placing it. Unlike `cancel`, this spares an earlier client's order of that ID."""
        order.end("failed", Reason.CANCELLED, now)
        self._orders.review(order)

    def detach(self, order: Order, now: int) -> None:
        """Leave a measured or standing order running, for another client to resume."""
        order.detach(now)
        self._orders.remove(order)

    def ask(self, kind: type[Question], now: int, **fields: Any) -> int:
        """Send a question, again after any reconnection. An `Answered` event repeats its `ref`."""
        self.ensure_open()
        if len(self._questions) >= MAX_QUESTIONS:
            raise InvalidRequest(f"{MAX_QUESTIONS} calls are already waiting for an answer")
        self._last_ref += 1
        question = kind(now=now, ref=self._last_ref, **fields)
        check(question)
        self._questions[question.ref] = question
        self._out.send(question)
        return question.ref

    def forget(self, ref: int) -> None:
        """Stop waiting for an answer. An `accept` still stands."""
        self._questions.pop(ref, None)

    def close(self, now: int, *, detach: bool = False) -> None:
        """Cancel this client's orders and free its qubits. The host then lingers until `settled`.

        With `detach`, the measured and standing ones are left running.
        """
        for order in list(self._orders.open.values()) if detach else ():
            if order.holding and order.is_resumable and not order.cancelling:
                self.detach(order, now)
        self._shut(Reason.CANCELLED, now)
        self.release(self._out.still_held(now), now)
        self._orders.restart_verdicts()
        self._repeat_verdicts(now)

    def ensure_open(self) -> None:
        if self.closed:
            raise self.rejection or ClientClosed("the client is closed")

    def name_of(self, order: str) -> str:
        """An order's name, given that or this application's own ID for it."""
        return order if "/" in order else self._own_prefix + order

    # The node's side

    def _receive(self, message: wire.Event, now: int) -> None:
        match message:
            case wire.Incoming():
                self._receive_incoming(message, now)
            case wire.Ping():
                self._out.send(wire.Pong(now=now))
            case wire.Welcome():
                self._receive_welcome(message, now)
            case wire.Error(ref=None):
                self._receive_error(message, now)
            case wire.Status(ref=None):
                self._route(message, now)
            case (
                wire.Ok() | wire.Error() | wire.Quoted() | wire.Status() | wire.Results()
                | wire.Orders() | wire.Links() | wire.Report()
            ):  # fmt: skip
                self._receive_answer(message, now)

    def _route(self, message: Any, now: int) -> None:
        if order := self._orders.known.get(message.order):
            if self._offered_again:
                order = self._successor(order, message, now) or order
            order.receive(message, now)
            self._orders.review(order)

    def _successor(self, order: Order, message: wire.Event, now: int) -> Order | None:
        """A new order of a finished one's name, if these are its first pairs."""
        if order.name in self._offered_again and isinstance(message, Pairs) and message.seqs:
            incoming = self._offered_again.pop(order.name)
            if order.stream.starts_over(message):
                return self._open_incoming(incoming, now)
        return None

    def _receive_incoming(self, incoming: wire.Incoming, now: int) -> None:
        order = self._orders.known.get(incoming.order)
        if order is None:
            self._open_incoming(incoming, now)
        elif order.outcome:
            # A repeat, or a new order that reuses the ID: its first pair will tell.
            self._offered_again[order.name] = incoming
        else:
            order.offered(incoming)

    def _open_incoming(self, incoming: wire.Incoming, now: int) -> Order:
        order = self._add(incoming.order, incoming.peer, False, incoming.terms.periods is not None)
        order.offered(incoming)
        self.events.append(events.OrderIncoming(now, order, order.stream.reported))
        return order

    def _receive_answer(self, answer: events.Answer, now: int) -> None:
        assert answer.ref is not None
        question = self._questions.pop(answer.ref, None)
        if isinstance(answer, wire.Status) and answer.state == "failed":
            name, peer, terms = answer.order, answer.peer, answer.terms
            if terms and peer == origin_of(name):
                self._orders.failures.add(name, peer, terms, answer.reason, now)
        if question:
            if question is self._accepting and isinstance(answer, wire.Error):
                self._accepting = None
            self.events.append(events.Answered(now, answer.ref, answer))

    def _receive_welcome(self, welcome: wire.Welcome, now: int) -> None:
        if welcome.node != self.credential.node:
            self._reject(Denied(f"reached node {welcome.node}, not {self.credential.node}"), now)
        else:
            self._out.welcomed = True
            self._follow_ns = max(MIN_FOLLOW_NS, int(welcome.retention_ms * MS))
            self.events.append(events.Connected(now))

    def _receive_error(self, error: wire.Error, now: int) -> None:
        if error.code in ("denied", "version"):
            self._reject(error_for(error), now)
        else:
            self.complaint = error.message
            node, fields = self.credential.node, {"code": error.code}
            logger.warning("node %s hung up: %s", node, error.message, extra=fields)

    # Shared steps

    def _open(self, name: str, peer: str, is_requester: bool, is_standing: bool) -> Order:
        if len(self._orders.open) >= MAX_OPEN_ORDERS:
            raise InvalidRequest(f"this client already has {MAX_OPEN_ORDERS} open orders")
        return self._add(name, peer, is_requester, is_standing)

    def _add(self, name: str, peer: str, is_requester: bool, is_standing: bool) -> Order:
        out, clock = self._out, self._clock
        order = (
            StandingOrder(name, peer, is_requester, SetStream(is_requester), out, clock)
            if is_standing
            else Order(name, peer, is_requester, PairStream(is_requester), out, clock)
        )
        self._orders.add(order)
        return order

    def _send(self, question: Question, now: int) -> None:
        question.now = now
        self._out.send(question)

    def _repeat_verdicts(self, now: int) -> None:
        for order in self._orders.verdicts_to_repeat():
            order.repeat(now)
            order.send_verdict(now, hurry=self.closed)

    def _send_cancel(self, order: Order, now: int) -> None:
        self._last_ref += 1
        self._out.send(wire.Cancel(order.name, ref=self._last_ref, now=now))

    def _reject(self, error: EntlinkError, now: int) -> None:
        self.rejection = error
        self.connection_lost(now)
        self._shut(Reason.NODE_UNREACHABLE, now)
        self.events.append(events.Rejected(now, error))

    def _shut(self, reason: Reason, now: int) -> None:
        self.closed = True
        self._out.hurry()
        self._accepting = None
        self._questions.clear()
        for order in list(self._orders.open.values()):
            order.expire(now)
            if order.holding:
                order.end("failed", reason, now)
            else:
                order.abandon_stored_pairs(now)
            self._orders.review(order)

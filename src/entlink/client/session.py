"""The client protocol without I/O: bytes and the time go in; bytes, events and a wake-up come out.

After any call, a host handles `next_event()` until there is none, writes `data_to_send()`, and
arranges to call `advance` at `wake_at`. It redials a lost connection unless `is_done`. Every `now`
is a fresh reading of one monotonic clock.
"""

import logging
from collections import deque
from collections.abc import Iterable, Sequence
from typing import Any

from entlink.client import events
from entlink.client.blocks import Block
from entlink.client.book import MIN_FOLLOW_NS, OrderBook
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
from entlink.client.last_words import UnrecordedReports
from entlink.client.leavings import Leavings
from entlink.client.order import Order
from entlink.client.outbox import Outbox
from entlink.client.standing import SetStream, StandingOrder
from entlink.client.stream import Cursor, PairStream
from entlink.model.names import order_name, origin_of
from entlink.model.orders import Reason, Terms
from entlink.model.physics import Basis
from entlink.model.time import MAX_DRIFT, MAX_SLEW, MS, NEVER
from entlink.system.lifeline import Lifeline
from entlink.wire import client_messages as wire

logger = logging.getLogger("entlink.client")

MAX_OPEN_ORDERS = 8_192
MAX_QUESTIONS = 1_024
MAX_UNSENT_RELEASES = 4_096
"""Releases that wait for a connection. The node reclaims any others when their hold is up."""
RELEASES_PER_LINE = 256
LONG_READ_BYTES = 16 * 1024
CLOSING_NS = 900 * MS
"""How long a closed client waits for the nodes to fail its orders, and save its last words."""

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
        self.closed_at = NEVER
        """From then on, no order has an outcome to come."""
        self.rejection: EntlinkError | None = None
        self.complaint = ""
        """Why the node last hung up."""
        self._clock, self._steady = clock, steady
        self.owner = f"{credential.node}/{credential.app}"
        """This end, as the handles of its qubits name it."""
        self._own_prefix = order_name(credential.node, credential.app, "")
        self._out = Outbox(2 * MAX_DRIFT + (0 if steady else MAX_SLEW))
        self.events = self._out.events
        """Those that `next_event` has yet to give. A host may pop them itself."""
        self._reader = LineReader()
        self._orders = OrderBook()
        self._leavings = Leavings()
        self._last_words = UnrecordedReports()
        self._lifeline: Lifeline | None = None
        self._questions: dict[int, Question] = {}
        self._accepting: wire.Accept | None = None
        self._accepted: wire.Accept | None = None
        self._releases: deque[str] = deque(maxlen=MAX_UNSENT_RELEASES)
        self._last_ref = self._last_order = self._last_claim = 0
        self._disconnected_at = NEVER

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
        for line in (*self._last_words.again(now), *self._leavings.lines(now)):
            out.send(line)
        ended = list(orders.unfulfilled(active_since=self._disconnected_at - orders.follow_ns))
        for order in ended:
            order.is_asking = order.declined is None and not order.detached
        orders.endings.restart(ended)
        for order in orders.endings.take():
            order.repeat(now)
        for order in orders.open.values():
            if not order.is_unanswered:
                self._repeat(order, now)
        orders.requests.restart(orders.open.values())
        orders.verdicts.restart(orders.unrecorded.values())
        self._work_off_backlogs(now)
        for question in self._questions.values():
            if type(question) is not wire.Accept:
                self._send(question, now)
        releases, self._releases = self._releases, deque(maxlen=MAX_UNSENT_RELEASES)
        self.release(releases, now)
        self._repeat_accept(now)
        self._sync_if_due(now)

    def connection_lost(self, now: int) -> None:
        if self._out.welcomed:
            self._disconnected_at = now
            self.events.append(events.Disconnected(now))
        self._out.disconnect()

    def data_received(self, data: bytes, now: int) -> None:
        """Raises ProtocolError, after which the host drops the connection."""
        self._out.is_behind = len(data) >= LONG_READ_BYTES
        for message in self._reader.feed(data):
            if type(message) in _NEWS_OF_AN_ORDER:
                self._route(message, now)
            else:
                self._receive(message, now)
        orders = self._orders
        if orders.requests.by_peer or orders.verdicts.by_peer or orders.endings.by_peer:
            self._work_off_backlogs(now)
        if self._last_words.is_due:
            self._sync_if_due(now)
        if self.closed:
            self._finish_closing(now)

    def advance(self, now: int) -> None:
        self._out.advance(now)
        for order in self._orders.due(now):
            order.advance(now)
            self._orders.review(order)
        self._out.is_behind = False
        if self.closed:
            self._finish_closing(now)

    @property
    def wake_at(self) -> int:
        orders, lines_at = self._orders, self._out.due_at
        if orders.untimed:
            orders.set_timers()
        wake_at = lines_at if 0 < lines_at < orders.wake_at else orders.wake_at
        return min(wake_at, self.closed_at) if self.closed and self._is_lingering else wake_at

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
    def is_accepting(self) -> bool:
        return bool(self._accepting and self._accepting.senders)

    @property
    def settled(self) -> bool:
        """Whether the nodes have recorded every verdict so far, and closing has no more to do."""
        is_closing = self.closed and (self._is_lingering or self._releases)
        return not (self._orders.unrecorded or is_closing)

    @property
    def is_done(self) -> bool:
        """Whether it has no use for another connection."""
        return self.rejection is not None or (self.closed and self.settled)

    @property
    def _is_lingering(self) -> bool:
        return bool(self._orders.open) or not self._last_words.are_safe

    # The application's side

    def show_life(self, lifeline: str = "") -> str:
        """Let others tell when this one is gone. Returns its lifeline, which a host may give."""
        if lifeline:
            self._out.lifeline = lifeline
        elif self._lifeline is None and not self.closed:
            self._lifeline = Lifeline()
            self._out.lifeline = self._lifeline.text
        return self._out.lifeline

    def open_order(self, name: str) -> Order | None:
        return self._orders.open.get(name)

    def knows(self, order: Order) -> bool:
        return self._orders.known.get(order.name) is order

    def is_recording(self, name: str) -> bool:
        """Whether its verdict on the order is on its way. It cannot resume it until then."""
        decided = self._orders.unrecorded.get(name)
        return decided is not None and decided.chance is not None

    def peer_of(self, name: str) -> str | None:
        """Where this client has placed or received the order, if it remembers."""
        order = self._orders.known.get(name)
        return order.peer if order and order.opened else None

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
        may_repeat: bool = False,
    ) -> Order:
        """Order from `receiver` at the node `peer`. The deadline runs from `submitted`, or now.

        Say `may_repeat` if an earlier client may have used the `id`. No answer is then no failure.
        """
        self.ensure_open()
        if id is None:
            self._last_order += 1
            id = f"{self.client_id}-{self._last_order}"
        submitted = now if submitted is None else min(submitted, now)
        request = wire.Order(id, peer, receiver, terms, submitted, tuple(bases), now=now)
        request.lifeline = self._out.lifeline
        request = check(request)
        name = self._own_prefix + id
        if (earlier := self._orders.known.get(name)) and earlier.declined is None:
            raise InvalidRequest(f"this client has already placed {name}")
        order = self._open(name, peer, True, terms.periods is not None)
        order.may_be_anothers = may_repeat
        order.place(request)
        self._orders.review(order)
        return order

    def resume(
        self, cursor: Cursor, now: int, *, if_gone: str | None = None, report_gap: bool = False
    ) -> Order:
        """Carry on with a resumable order where an earlier client, now gone, left off.

        With `if_gone`, the node declines unless that client has let go, or had this lifeline.
        With `report_gap`, `take` also gives the positions from the cursor's to the node's.
        """
        self.ensure_open()
        place = cursor.order, cursor.peer, cursor.through, cursor.lost
        deadline, last_seen, settled = cursor.deadline, cursor.last_seen, cursor.settled
        past = last_seen, settled, cursor.period or 0
        check(wire.Resume(*place, 0, False, deadline, *past, opened=cursor.opened, now=now))
        if cursor.order in self._orders.open or self.is_recording(cursor.order):
            raise InvalidRequest(f"this client already has {cursor.order}")
        own = cursor.order.startswith(self._own_prefix)
        order = self._open(cursor.order, cursor.peer, own, cursor.period is not None)
        order.if_gone, order.reports_gap = if_gone, report_gap
        order.resume_from(cursor, now)
        return order

    def accept(self, senders: Sequence[str], now: int, **limits: Any) -> int:
        """Receive orders from now on, within the limits of `wire.Accept`. Returns a `ref`."""
        for line in self._leavings.welcome_back(now):
            self._out.send(line)
        ref = self.ask(
            wire.Accept, now, senders=tuple(senders), lifeline=self._out.lifeline, **limits
        )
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
        self._out.freed(pairs := list(pair_ids))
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
        if order.is_resumable and not order.is_unanswered:
            self.cancel(order, now)
        else:
            order.give_up(Reason.CANCELLED, now)
            self._orders.review(order)

    def detach(self, order: Order, now: int, *, is_unseen: bool = False) -> None:
        """Leave a measured or standing order running, for another client to resume.

        It `is_unseen` if the application gave up on resuming it.
        """
        if not order.is_resumable:
            raise InvalidRequest(
                "only a measured or standing order can be resumed by another client"
            )
        order.resuming |= is_unseen
        self._let_go(order, now)
        self._sync_if_due(now)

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

        With `detach`, measured and standing orders are left running, and qubits for their hold.
        """
        self._shut(Reason.CANCELLED, now, detach=detach)
        if not detach:
            self.release(self._out.still_held(now), now)
        self._sync_if_due(now)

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
        order = self._orders.known.get(message.order)
        if order is None and type(message) is wire.Status and message.holding:
            order = self._restored(message.order, message.opened)
            if order is None and message.peer and not message.claim:  # Its node awaits a verdict.
                self._out.send(wire.LetGo(message.order, message.peer, now=now))
        if order:
            order.receive(message, now)
            self._orders.review(order)

    def _receive_incoming(self, incoming: wire.Incoming, now: int) -> None:
        name, is_standing = incoming.order, incoming.terms.periods is not None
        order = self._orders.known.get(name) or self._restored(name, incoming.opened)
        if order and (order.opened == incoming.opened or not (order.opened or order.is_over)):
            if not (order.is_over or order.resuming):
                order.offered(incoming, now)
                self._orders.review(order)
            return
        if order:  # The nodes have forgotten it, and its name is now another order's.
            order.end("unconfirmed", Reason.HISTORY_LOST, now)
            self._orders.review(order)
        order = self._add(name, incoming.peer, False, is_standing)
        order.offered(incoming, now)
        self.events.append(events.OrderIncoming(now, order, order.stream.reported))

    def _restored(self, name: str, opened: int) -> Order | None:
        past = self._orders.past.get(name)
        if past is None or past.opened != opened:
            return None
        is_own, is_standing = name.startswith(self._own_prefix), past.terms.periods is not None
        self._orders.restore(order := self._new(name, past.peer, is_own, is_standing), past)
        return order

    def _receive_answer(self, answer: events.Answer, now: int) -> None:
        assert answer.ref is not None
        if answer.ref == self._last_words.ref:
            self._last_words.answered()
        question = self._questions.pop(answer.ref, None)
        if isinstance(answer, wire.Status) and answer.state == "failed":
            name, peer, terms = answer.order, answer.peer, answer.terms
            if terms and peer == origin_of(name):
                self._orders.failures.add(name, peer, terms, answer.reason, now, answer.opened)
        elif isinstance(answer, wire.Results) and isinstance(question, wire.Operate):
            self._out.freed(a.pair for a in question.actions if type(a) is wire.Measurement)
        if type(question) is wire.Accept:
            self._accept_answered(question, answer, now)
        elif self._accepting and answer == wire.Ok(self._accepting.ref):  # Its call has given up.
            self._accept_answered(self._accepting, answer, now)
        if question:
            self.events.append(events.Answered(now, answer.ref, answer))

    def _accept_answered(self, accept: wire.Accept, answer: events.Answer, now: int) -> None:
        """A new connection is sent only the last. Unless refused, that replaces the others."""
        earlier = [
            q for q in self._questions.values() if type(q) is wire.Accept and q.ref < accept.ref
        ]
        if isinstance(answer, wire.Ok):
            self._accepted = accept
            for replaced in earlier:
                del self._questions[replaced.ref]
                self.events.append(events.Answered(now, replaced.ref, wire.Ok(replaced.ref)))
        elif accept is self._accepting:
            self._accepting = earlier[-1] if earlier else self._accepted
            self._repeat_accept(now)

    def _repeat_accept(self, now: int) -> None:
        if accept := self._accepting:
            accept.again |= accept.ref not in self._questions
            self._send(accept, now)

    def _receive_welcome(self, welcome: wire.Welcome, now: int) -> None:
        if welcome.node != self.credential.node:
            self._reject(Denied(f"reached node {welcome.node}, not {self.credential.node}"), now)
        else:
            self._out.welcomed = True
            retention_ns = int(min(welcome.retention_ms * MS, NEVER))
            self._orders.follow_ns = max(MIN_FOLLOW_NS, retention_ns)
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
        self._leavings.discard(name)
        self._orders.add(order := self._new(name, peer, is_requester, is_standing))
        return order

    def _new(self, name: str, peer: str, is_requester: bool, is_standing: bool) -> Order:
        self._last_claim += 1
        own = self._out, self._clock, self._last_claim
        if is_standing:
            return StandingOrder(
                name, peer, is_requester, SetStream(is_requester, self.owner), *own
            )
        return Order(name, peer, is_requester, PairStream(is_requester, self.owner), *own)

    def _let_go(self, order: Order, now: int) -> None:
        """A receiver whose `resume` had no answer has not had the order, and may be offered it."""
        offer_again = order.resuming and not order.is_requester
        if self._orders.known.get(order.name) is order and not order.detached:
            self._out.send(wire.LetGo(order.name, order.peer, offer_again, now=now))
            self._leavings.add(order, offer_again, now)
            if order.has_acknowledged:
                self._last_words.add(order.last_ack(now))
        order.detach(now)
        self._orders.remove(order)

    def _send(self, question: Question, now: int) -> None:
        question.now = now
        self._out.send(question)

    def _repeat(self, order: Order, now: int) -> None:
        order.repeat(now)
        if order.cancelling:
            self._send_cancel(order, now)

    def _work_off_backlogs(self, now: int) -> None:
        for order in self._orders.endings.take():
            order.repeat(now)
        for order in self._orders.requests.take():
            self._repeat(order, now)
        for order in self._orders.verdicts.take():
            order.repeat(now)
            order.send_verdict(now)

    def _send_cancel(self, order: Order, now: int) -> wire.Cancel:
        self._last_ref += 1
        cancel = wire.Cancel(order.name, peer=order.peer, ref=self._last_ref, now=now)
        self._out.send(cancel)
        return cancel

    def _sync_if_due(self, now: int) -> None:
        """One at a time, and only after all that a new connection has to repeat."""
        words, orders = self._last_words, self._orders
        is_repeating = orders.endings.by_peer or orders.verdicts.by_peer
        if words.is_due and words.ref is None and self._out.online and not is_repeating:
            self._last_ref += 1
            words.asked(self._last_ref)
            self._out.send(wire.Sync(ref=self._last_ref, now=now))

    def _reject(self, error: EntlinkError, now: int) -> None:
        self.rejection = error
        self.connection_lost(now)
        self._shut(Reason.NODE_UNREACHABLE, now, detach=True)
        self.closed_at = now
        self._finish_closing(now)
        self.events.append(events.Rejected(now, error))

    def _shut(self, reason: Reason, now: int, *, detach: bool) -> None:
        """Another client could fulfil a resumable order, so only the nodes can fail that."""
        self.closed, self.closed_at = True, min(self.closed_at, now + CLOSING_NS)
        self._accepting = None
        self._questions.clear()
        for order in list(self._orders.open.values()):
            order.expire(now)
            if order.is_over:
                pass
            elif not order.holding or (detach and order.is_resumable and not order.cancelling):
                if order.cancelling or (order.is_heir and not detach):
                    self._last_words.add(self._send_cancel(order, now))
                order.abandon_stored_pairs(now)
                self._let_go(order, now)
                continue
            elif order.is_resumable and not order.is_unanswered:
                self.cancel(order, now)
            else:
                order.give_up(reason, now)
            self._orders.review(order)
        orders = self._orders
        ended = orders.unfulfilled(active_since=now - orders.follow_ns)
        repeated = *orders.open.values(), *orders.unrecorded.values(), *ended  # by `resume`
        self._last_words.is_due |= any(order.has_acknowledged for order in repeated)
        self._out.hurry()
        self._finish_closing(now)

    def _finish_closing(self, now: int) -> None:
        if now >= self.closed_at:
            for order in list(self._orders.open.values()):
                self._let_go(order, now)
            self._last_words.give_up()
        if self._lifeline and not self._orders.open:
            self._lifeline.cut()

"""The client protocol without I/O: bytes and the time go in; bytes, events and a wake-up come out.

After any call, a host handles `next_event()` until there is none, writes `data_to_send()`, and
arranges to call `advance` at `wake_at`. It redials a lost connection unless `is_done`. Every `now`
is a fresh reading of one monotonic clock.
"""

import logging
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from entlink.client import events
from entlink.client.blocks import Block
from entlink.client.book import MIN_FOLLOW_NS, OrderBook, kind_of
from entlink.client.codec import LineReader, OrderChecker, check
from entlink.client.credential import Credential
from entlink.client.errors import (
    ClientClosed,
    Denied,
    EntlinkError,
    InvalidRequest,
    ProtocolError,
    error_for,
    other_release,
)
from entlink.client.holdback import Holdback
from entlink.client.live_order import LiveOrder, live
from entlink.client.order import ClientOrder
from entlink.client.outbox import Outbox
from entlink.client.questions import Question as Question
from entlink.client.questions import Questions
from entlink.client.stages import HEIR, READER
from entlink.client.standing import StandingOrder
from entlink.client.stream import Cursor
from entlink.client.unrecorded import Reports, Unrecorded
from entlink.model.names import MADE_UP, order_name, origin_of
from entlink.model.orders import Reason, Terms
from entlink.model.physics import Basis
from entlink.model.time import MAX_DRIFT, MAX_SLEW, MS, NEVER
from entlink.system.lifeline import Lifeline
from entlink.wire import client_messages as wire

logger = logging.getLogger("entlink.client")

MAX_OPEN_ORDERS = 8_192
SLICE_BYTES = 4 * 1024
"""A host gives a backlog in such slices, as no outcome is told until one has been handled."""
CLOSING_NS = 900 * MS
"""How long a closed client waits for the nodes to fail its orders, and save its last words."""
NO_INCARNATION = -1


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
        self.rotated_token: Callable[[], str | None] = lambda: None
        """A host that can read the credential again gives its new token through this."""
        self.closed = False
        self.closed_at = NEVER
        """From then on, no order has an outcome to come."""
        self.rejection: EntlinkError | None = None
        self.complaint = ""
        """Why the node last hung up."""
        self.incarnation = NO_INCARNATION
        """The latest of its node's that this client has met."""
        self._steady, self._clock = steady, clock
        self.owner = f"{credential.node}/{credential.app}"
        """This end, as the handles of its qubits name it."""
        self._own_prefix = order_name(credential.node, credential.app, "")
        self.outbox = self._out = Outbox(2 * MAX_DRIFT + (0 if steady else MAX_SLEW))
        self.events = self._out.events
        """Those that `next_event` has yet to give. A host may pop them itself."""
        self.data_to_send = self._out.drain
        self.release = self._out.release
        self._reader = LineReader()
        self._checker = OrderChecker()
        self._orders = OrderBook(self._out, self.owner, clock)
        self.review = self._orders.review
        self._reports = Reports(self._out, self._orders, self.owner, client_id)
        self._has_given_up = False
        self._questions = Questions(self._out)
        self._holdback = Holdback()
        self._lifeline: Lifeline | None = None
        self._last_order = 0
        self._disconnected_at = NEVER

    # The host's side

    def connection_made(self, now: int) -> None:
        """Say all that the node may have missed, without waiting for its welcome."""
        self.advance(now)
        self._reader = LineReader()
        out, orders, who = self._out, self._orders, self.credential
        out.online = True
        # A copy of a machine has the same name for its clock, but needs TLS to reach the original.
        habits = self._steady, False, "" if who.ca else self._clock
        out.send(wire.Hello(wire.VERSION, who.app, who.token, self.client_id, *habits, now=now))
        for verdict in orders.failures.verdicts(now):
            out.send(verdict)
        self._reports.repeat(now)
        orders.leavings.repeat(now)
        orders.repeat_all(self._disconnected_at, now)
        self._questions.repeat(now)
        out.release(out.unsent_releases, now)
        out.unsent_releases.clear()
        self._questions.repeat_accept(now)
        self._reports.sync_if_due(now)

    def connection_lost(self, now: int) -> None:
        if self._out.welcomed:
            self._disconnected_at = now
            self.events.append(events.Disconnected(now))
        self._out.disconnect()
        self._holdback.clear()

    def interrupted(self, now: int) -> None:
        """Ctrl-C has broken off a call or a write. The host reconnects, and repeats requests."""
        self._out.keep_releases()
        self.connection_lost(now)
        self._orders.mend()

    def data_received(self, data: bytes, now: int) -> None:
        """Raises ProtocolError, after which the host drops the connection."""
        out, orders = self._out, self._orders
        out.is_behind = len(data) >= SLICE_BYTES
        message: Any
        for message in self._reader.feed(data):
            kind = type(message)
            if kind is wire.Incoming:
                self._receive_incoming(message, now)
            elif kind not in LiveOrder.news or (kind is wire.Status and message.ref is not None):
                self._receive(message, now)
            elif order := orders.known.get(message.order) or self._recall(message, now):
                if kind is wire.Refused and message.stands_ms:
                    self._holdback.note(order.peer, message, now)
                order.receive(message, now)
                orders.review(order)
        if orders.has_backlog:
            orders.work_off_backlogs(now)
        if out.needs_sync:
            self._reports.sync_if_due(now)
        if self.closed:
            self._finish_closing(now)

    def advance(self, now: int, *, has_read_all: bool = False) -> None:
        """A host that knows that no line is waiting says so, and spares an overdue order a wait."""
        self._out.advance(now)
        for order in self._orders.due(now):
            order.advance(now, has_read_all=has_read_all)
            self._orders.review(order)
        self._out.is_behind = False
        if self.closed:
            self._finish_closing(now)

    @property
    def wake_at(self) -> int:
        lines_at, orders_at = self._out.due_at, self.orders_due_at
        return lines_at if 0 < lines_at < orders_at else orders_at

    @property
    def orders_due_at(self) -> int:
        """The part of `wake_at` that must be kept exactly. The other is for lines that can wait."""
        orders = self._orders
        if orders.untimed:
            orders.set_timers()
        if self.closed and self._is_lingering:
            return min(orders.wake_at, self.closed_at, self._reports.retry_at)
        return orders.wake_at

    def next_event(self) -> events.Event | None:
        return self.events.popleft() if self.events else None

    @property
    def has_data(self) -> bool:
        return not self._out.due_at

    @property
    def connected(self) -> bool:
        return self._out.welcomed

    @property
    def accepting(self) -> wire.Accept | None:
        return self._questions.accepting

    @property
    def is_accepting(self) -> bool:
        return bool(self.accepting and self.accepting.senders)

    @property
    def settled(self) -> bool:
        """Whether the nodes have recorded every verdict so far, and closing has no more to do."""
        is_closing = self.closed and (self._is_lingering or self._out.unsent_releases)
        return not (self._orders.unrecorded or is_closing)

    @property
    def is_done(self) -> bool:
        """Whether it has no use for another connection."""
        return self.rejection is not None or (self.closed and self.settled)

    @property
    def _is_lingering(self) -> bool:
        is_saved = self._reports.are_synced and self._reports.retry_at == NEVER
        return bool(self._orders.open) or not (is_saved or self._has_given_up)

    # The application's side

    def show_life(self, lifeline: str = "") -> str:
        """Let others tell when this one is gone. Returns its lifeline, which a host may give."""
        if lifeline:
            self._out.lifeline = lifeline
        elif self._lifeline is None and not self.closed:
            self._lifeline = Lifeline()
            self._out.lifeline = self._lifeline.text
        return self._out.lifeline

    def open_order(self, name: str) -> ClientOrder | None:
        return self._orders.open.get(name)

    def known_order(self, name: str) -> ClientOrder | None:
        return self._orders.known.get(name)

    def unanswered_orders(self) -> list[ClientOrder]:
        """The orders that are being placed or resumed."""
        return [each for each in self._orders.open.values() if each.is_unanswered or each.resuming]

    def knows(self, order: ClientOrder) -> bool:
        return self._orders.known.get(order.name) is order

    def is_recording(self, name: str) -> bool:
        """Whether its verdict on the order is on its way. It cannot resume it until then."""
        decided = self._orders.unrecorded.get(name)
        return decided is not None and decided.chance is not None

    def peer_of(self, name: str) -> str | None:
        """Where this client has placed or received the order, if it remembers."""
        order = self._orders.known.get(name)
        return order.peer if order and order.opened else None

    def made_up_id(self, suffix: str) -> str:
        """An ID that no other client can place."""
        return f"{self.client_id}{MADE_UP}{suffix}"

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
        new_id: bool = False,
        unique_id: bool = False,
    ) -> LiveOrder:
        """Order from `receiver` at the node `peer`. The deadline runs from `submitted`, or now.

        Say `may_repeat` if an earlier client may have used the `id`. No answer is then no failure.
        Say `new_id` if the `id` is one that this client has made up, and it has never used it.
        """
        self.ensure_open()
        new_id |= id is None
        if id is None:
            self._last_order += 1
            id = f"{self.client_id}{MADE_UP}{self._last_order}"
        submitted = now if submitted is None else min(submitted, now)
        request = wire.Order(id, peer, receiver, terms, submitted, tuple(bases), now=now)
        request.lifeline, request.new_id = self._out.lifeline, new_id
        if unique_id:
            request.unique_id = True
        request = self._checker.check(request)
        name = self._own_prefix + id
        if (earlier := self._orders.known.get(name)) and earlier.declined is None:
            raise InvalidRequest(f"this client has already placed {name}")
        order = self._open(name, peer, True, kind_of(terms))
        if peer in self._holdback and (quote := self._holdback.objection(request, may_repeat)):
            order.withhold(request, quote, now)
        else:
            order.place(request, may_repeat=may_repeat)
        self._orders.review(order)
        return order

    def resume(
        self, cursor: Cursor, now: int, *, if_gone: str | None = None, report_gap: bool = False
    ) -> LiveOrder:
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
        kind = LiveOrder if cursor.period is None else StandingOrder
        order = self._open(cursor.order, cursor.peer, own, kind)
        order.resume_from(cursor, if_gone, report_gap, now)
        return order

    def accept(self, senders: Sequence[str], now: int, **limits: Any) -> int:
        """Receive orders from now on, within the limits of `wire.Accept`. Returns a `ref`."""
        self._orders.leavings.welcome_back(now)
        lifeline = self._out.lifeline
        return self.ask(wire.Accept, now, senders=tuple(senders), lifeline=lifeline, **limits)

    def take(self, order: ClientOrder, now: int) -> Block | None:
        """The order's next pairs. This is their delivery, and `now` is its time."""
        assert isinstance(order, LiveOrder)
        block = order.take(now)
        self._orders.review(order)
        return block

    def acknowledge(self, order: ClientOrder, through: int, now: int) -> None:
        """The measured pairs before `through` are saved, and the node may erase them."""
        order, before = live(order), order.stream.acknowledged
        order.acknowledge(through, now)
        if (self.closed or order.detached) and order.stream.acknowledged > before:
            self._reports.keep(order, now, with_ack=order.detached)
            self._out.needs_sync = True
            self._reports.sync_if_due(now)

    def cancel(self, order: ClientOrder, now: int) -> None:
        """The outcome follows as usual, and says whether this came in time."""
        (order := live(order)).cancel(now)
        if order.detached:
            self._reports.keep(order, now, with_ack=False)
            self._reports.sync_if_due(now)
        self._orders.review(order)

    def abandon(self, order: ClientOrder, now: int) -> None:
        """Give up placing it. Unlike `cancel`, this spares an earlier client's order of that ID."""
        (order := live(order)).give_up(Reason.CANCELLED, now)
        self._orders.review(order)

    def detach(self, order: ClientOrder, now: int, *, is_unseen: bool = False) -> None:
        """Leave a measured or standing order running, for another client to resume.

        It `is_unseen` if the application gave up on resuming it.
        """
        if not order.is_resumable:
            raise InvalidRequest(
                "only a measured or standing order can be resumed by another client"
            )
        self._let_go(live(order), now, is_unseen=is_unseen)
        self._reports.sync_if_due(now)

    def ask(self, kind: type[Question], now: int, **fields: Any) -> int:
        """Send a question, again after any reconnection. An `Answered` event repeats its `ref`."""
        self.ensure_open()
        return self._questions.ask(kind, fields, now)

    def ask_aside(self, kind: type[Question], now: int, *, send_by: int = 0, **fields: Any) -> int:
        """As `ask`, for a call that has many questions. They count towards no limit on calls."""
        self.ensure_open()
        return self._questions.ask(kind, fields, now, is_aside=True, send_by=send_by)

    def forget(self, ref: int) -> None:
        """Stop waiting for an answer. An `accept` still stands."""
        self._questions.forget(ref)

    def close(self, now: int, *, detach: bool = False) -> None:
        """Cancel this client's orders and free its qubits. The host then lingers until `settled`.

        With `detach`, measured and standing orders are left running, and qubits for their hold.
        """
        self._shut(Reason.CANCELLED, now, detach=detach)
        if not detach:
            self.release(self._out.still_held(now), now)
        for order in self._orders.known.values():
            if order.more_may_follow or order.unrecorded:
                order.leave_late_pairs(now)
        self._reports.close(now)

    def unrecorded(self, now: int) -> list[Unrecorded]:
        """What this client has said, and does not know its node's disk to have."""
        return self._reports.unrecorded(now, is_closed=self.closed)

    def hand_in(self, reports: Iterable[Unrecorded], now: int) -> None:
        """Tell the node what an earlier client left `unrecorded`, until its disk has that."""
        self.ensure_open()
        self._reports.hand_in(reports, now)

    def still_unrecorded(self, reports: Iterable[Unrecorded]) -> list[Unrecorded]:
        return [report for report in reports if report in self._reports]

    def ensure_open(self) -> None:
        if self.closed:
            raise self.rejection or ClientClosed("the client is closed")

    def name_of(self, order: str) -> str:
        """An order's name, given that or this application's own ID for it."""
        return order if "/" in order else self._own_prefix + order

    # The node's side

    def _receive(self, message: wire.Event, now: int) -> None:
        match message:
            case wire.Ping():
                self._out.send(wire.Pong(now=now))
                if message.old_token and (token := self.rotated_token()):
                    self._out.send(wire.ShowToken(token, now=now))
            case wire.Welcome():
                self._receive_welcome(message, now)
            case wire.Error(ref=None):
                self._receive_error(message, now)
            case _ if isinstance(message, events.Answer):
                self._receive_answer(message, now)

    def _recall(self, news: wire.Event, now: int) -> LiveOrder | None:
        """A node that awaits the verdict on an order that was put away asks for it by `status`."""
        if not (type(news) is wire.Status and news.holding):
            return None
        order = self._orders.restore(news.order, news.opened)
        if order is None and news.peer and not news.claim:
            if said := self._orders.past_verdicts.get(news.order, news.opened):
                verdict = wire.Verdict(news.order, news.peer, *said, opened=news.opened, now=now)
                self._out.send(verdict)
            self._out.send(wire.LetGo(news.order, news.peer, now=now))
        return order

    def _receive_incoming(self, incoming: wire.Incoming, now: int) -> None:
        name = incoming.order
        if verdict := self._orders.failures.objection(incoming, now):
            self._out.send(verdict)
        order = self._orders.known.get(name) or self._orders.restore(name, incoming.opened)
        if order and (order.opened == incoming.opened or not (order.opened or order.is_over)):
            if not (order.is_over or order.resuming):
                order.offered(incoming, now)
                self._orders.review(order)
            return
        if order:  # The nodes have forgotten it, and its name is now another order's.
            order.end("unknown", Reason.FORGOTTEN, now)
            self._orders.review(order)
        if incoming.doubted and self._orders.declines_as_earlier(name, incoming.opened):
            self._out.send(wire.LetGo(name, incoming.peer, opened=incoming.opened, now=now))
            return
        order = self._orders.add(name, incoming.peer, False, kind_of(incoming.terms))
        order.offered(incoming, now)
        self.events.append(events.OrderIncoming(now, order, order.stream.reported))

    def _receive_answer(self, answer: events.Answer, now: int) -> None:
        assert answer.ref is not None
        if isinstance(answer, wire.Ok):
            self._reports.synced(answer, now)
        elif isinstance(answer, wire.Status) and answer.state == "failed":
            name, peer, terms = answer.order, answer.peer, answer.terms
            if terms and peer == origin_of(name):
                self._orders.failures.add(name, peer, terms, answer.reason, now, answer.opened)
        self._questions.answered(answer.ref, answer, now)

    def _receive_welcome(self, welcome: wire.Welcome, now: int) -> None:
        if welcome.node != self.credential.node:
            self._reject(Denied(f"reached node {welcome.node}, not {self.credential.node}"), now)
        elif welcome.incarnation < self.incarnation and self.credential.standby:
            raise ProtocolError(f"reached a process of node {welcome.node} that has been replaced")
        else:
            self._out.welcomed, self.incarnation = True, welcome.incarnation
            retention_ns = int(min(welcome.retention_ms * MS, NEVER))
            self._orders.follow_ns = max(MIN_FOLLOW_NS, retention_ns)
            self.events.append(events.Connected(now))

    def _receive_error(self, error: wire.Error, now: int) -> None:
        if error.code in ("denied", "version"):
            self._reject(error_for(error), now)
        elif mismatch := other_release(error, self.credential.node):
            self._reject(mismatch, now)
        else:
            self.complaint = error.message
            node, fields = self.credential.node, {"code": error.code}
            logger.warning("node %s hung up: %s", node, error.message, extra=fields)

    # Shared steps

    def _open(self, name: str, peer: str, is_requester: bool, kind: type[LiveOrder]) -> LiveOrder:
        if len(self._orders.open) >= MAX_OPEN_ORDERS:
            raise InvalidRequest(f"this client already has {MAX_OPEN_ORDERS} open orders")
        return self._orders.add(name, peer, is_requester, kind)

    def _let_go(self, order: LiveOrder, now: int, *, is_unseen: bool = False) -> None:
        """A receiver whose `resume` had no answer has not had the order, and may be offered it."""
        is_unseen |= order.resuming
        if self.knows(order) and not order.detached:
            self._reports.keep(order, now, with_ack=not is_unseen)
            self._orders.leavings.add(order, is_unseen and not order.is_requester, now)
        order.detach(now)
        self._orders.remove(order)

    def _reject(self, error: EntlinkError, now: int) -> None:
        self.rejection = error
        self.connection_lost(now)
        for order in list(self._orders.open.values()):
            if order.role is not READER:
                self._reports.keep(order, now, with_ack=False)  # A cancel may be on its way.
            order.lose_authority(now)
            self._orders.review(order)
        self._shut(Reason.NODE_UNREACHABLE, now, detach=True)
        self._reports.close(now)
        self.closed_at = now
        self._finish_closing(now)
        self.events.append(events.Rejected(now, error))

    def _shut(self, reason: Reason, now: int, *, detach: bool) -> None:
        """Another client could fulfil a resumable order, so only the nodes can fail that."""
        self.closed, self.closed_at = True, min(self.closed_at, now + CLOSING_NS)
        self._questions.forget_all()
        for order in list(self._orders.open.values()):
            order.expire(now)
            is_left = not order.holding or (detach and order.is_resumable and not order.cancelling)
            if is_left and not order.is_over:
                if order.role is HEIR and not detach:
                    order.cancel(now)
                order.abandon_stored_pairs(now)
                self._let_go(order, now)
            else:
                order.give_up(reason, now)
                self._orders.review(order)
        self._out.hurry()
        self._finish_closing(now)

    def _finish_closing(self, now: int) -> None:
        if now >= self.closed_at:
            for order in list(self._orders.open.values()):
                self._let_go(order, now)
            self._has_given_up = True
        elif now >= self._reports.retry_at:
            self._reports.retry(now)
        if self._lifeline and not self._orders.open:
            self._lifeline.cut()

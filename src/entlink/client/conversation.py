"""The node's half of a `Session`: bytes and the time go in, and bytes and events come out.

After any call, a host handles `next_event()` until there is none, writes `data_to_send()`, and
arranges to call `advance` at `wake_at`. It redials a lost connection unless `is_done`. Every `now`
is a fresh reading of one monotonic clock.
"""

import logging
from collections.abc import Callable
from typing import Any

from entlink.client import events
from entlink.client.book import MIN_FOLLOW_NS, OrderBook, kind_of
from entlink.client.codec import LineReader
from entlink.client.credential import Credential
from entlink.client.errors import (
    Denied,
    EntlinkError,
    ProtocolError,
    error_for,
    other_release,
)
from entlink.client.holdback import Holdback
from entlink.client.live_order import LiveOrder
from entlink.client.order import ClientOrder
from entlink.client.outbox import Outbox
from entlink.client.questions import Questions
from entlink.client.stages import HEIR, READER
from entlink.client.unrecorded import Reports
from entlink.model.names import order_name, origin_of, pair_id
from entlink.model.orders import Reason
from entlink.model.recent import Recent
from entlink.model.time import MAX_DRIFT, MAX_SLEW, MS, NEVER
from entlink.system.lifeline import Lifeline
from entlink.wire import client_messages as wire

logger = logging.getLogger("entlink.client")

SLICE_BYTES = 4 * 1024
"""A host gives a backlog in such slices, as no outcome is told until one has been handled."""
CLOSING_NS = 900 * MS
"""How long a closed client waits for the nodes to fail its orders, and save its last words."""
NO_INCARNATION = -1
MAX_DOUBTS = 4_096
"""So many notices of tickets in doubt are remembered, as a node may repeat them."""


class Conversation:
    """It tells each connection where the client stands, and hears what the node says."""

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
        self.waiting_since: Callable[[], dict[str, int]] = dict
        """The peers for which calls with their own IDs wait, with when the first of all began."""
        self.called_off: Callable[[str, int, int], None] = lambda *_: None
        """It is given the name and time of another client's cancel, and the present time."""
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
        self._orders = OrderBook(self._out, self.owner, client_id, clock)
        self.lanes = self._orders.lanes
        self.review = self._orders.review
        self._reports = Reports(self._out, self._orders, self.owner, client_id)
        self._has_given_up = False
        self._questions = Questions(self._out)
        self._holdback = Holdback()
        self._lifeline: Lifeline | None = None
        self._doubts = Recent[tuple[str, int], None](MAX_DOUBTS)
        self._disconnected_at = NEVER
        self._away_since = self._away_ns = 0
        self._called_off_at = 0  # It has heard of every cancel until then.
        self._watched: set[str] = set()  # the peers named in `watch_cancels` on this connection

    # The host's side

    def connection_made(self, now: int) -> None:
        """Say all that the node may have missed, without waiting for its welcome."""
        self.advance(now)
        self._reader = LineReader()
        out, orders, who = self._out, self._orders, self.credential
        out.online, out.connected_at = True, now
        # A copy of a machine has the same name for its clock, but needs TLS to reach the original.
        habits = self._steady, False, "" if who.ca else self._clock
        out.send(wire.Hello(wire.VERSION, who.app, who.token, self.client_id, *habits, now=now))
        self._watched.clear()
        for peer, since in self.waiting_since().items():
            self.watch_cancels(peer, since, now)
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

    def watch_cancels(self, peer: str, since: int, now: int) -> None:
        if self._out.online and peer not in self._watched:
            self._out.send(wire.WatchCancels(peer, since, self._called_off_at, now=now))
            self._watched.add(peer)

    def connection_lost(self, now: int) -> None:
        if self._out.welcomed:
            self._disconnected_at = self._away_since = now
            self.events.append(events.Disconnected(now))
        if self._out.online:
            self.lanes.end_all((*self._orders.unrecorded, *self._orders.open))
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
                if (kind is wire.Acknowledged or kind is wire.Refused) and message.stands_ms:
                    self._holdback.note(order.peer, message.stands_ms, now)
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
        if now >= self._questions.retry_at:
            self._questions.repeat_accept(now)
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
        retry_at = self._questions.retry_at
        return retry_at if retry_at < orders.wake_at else orders.wake_at

    def next_event(self) -> events.Event | None:
        return self.events.popleft() if self.events else None

    @property
    def connected(self) -> bool:
        return self._out.welcomed

    def away_ns(self, now: int) -> int:
        """A clock that runs only while this client is not `connected`."""
        return self._away_ns + (0 if self._out.welcomed else now - self._away_since)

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

    def knows(self, order: ClientOrder) -> bool:
        return self._orders.known.get(order.name) is order

    @property
    def _is_lingering(self) -> bool:
        is_saved = self._reports.are_synced and self._reports.retry_at == NEVER
        return bool(self._orders.open) or not (is_saved or self._has_given_up)

    # The node's side

    def _receive(self, message: wire.Event, now: int) -> None:
        match message:
            case wire.Ping():
                self._out.send(wire.Pong(now=now))
                self._holdback.lift(message.lifts)
                if message.old_token and (token := self.rotated_token()):
                    self._out.send(wire.ShowToken(token, now=now))
            case wire.Welcome():
                self._receive_welcome(message, now)
            case wire.CalledOff(name, at):
                self._called_off_at = max(self._called_off_at, at)
                self.called_off(name, at, now)
            case wire.Doubt():
                self._receive_doubt(message, now)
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
        self.lanes.answered(answer.ref, is_done=type(answer) is wire.Ok, now=now)
        self._questions.answered(answer.ref, answer, now)

    def _receive_doubt(self, doubt: wire.Doubt, now: int) -> None:
        prefix, size, orders = doubt.prefix, doubt.pairs, {}
        if (prefix, doubt.seq) not in self._doubts:
            for number in doubt.tickets:
                seq = doubt.seq + (number - doubt.first) * size
                span = pair_id(prefix, seq), pair_id(prefix, seq + size - 1)
                orders[f"{doubt.lane}.{number}"] = span
            self.events.append(events.TicketsInDoubt(now, doubt.peer, orders))
            self._doubts.put((prefix, doubt.seq), None, now)
        self._out.send(wire.Noted(doubt.peer, prefix, doubt.seq, now=now))

    def _receive_welcome(self, welcome: wire.Welcome, now: int) -> None:
        if welcome.node != self.credential.node:
            self._reject(Denied(f"reached node {welcome.node}, not {self.credential.node}"), now)
        elif welcome.incarnation < self.incarnation and self.credential.standby:
            raise ProtocolError(f"reached a process of node {welcome.node} that has been replaced")
        else:
            self._away_ns = self.away_ns(now)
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

    # Closing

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

"""Finding a receiving application for the orders that come over one link."""

from collections import Counter
from collections.abc import Callable

from entlink.link import knowledge
from entlink.link.end import End
from entlink.link.order import LinkOrder
from entlink.model.limits import VERDICT_GRACE_NS
from entlink.model.orders import Reason
from entlink.model.time import MS, NEVER
from entlink.node.clients import Clients, has_room_for, takes_periods
from entlink.node.connection import ClientConnection
from entlink.node.service.places import KeptPlaces
from entlink.node.service.prospects import is_patient
from entlink.node.service.readers import Readers
from entlink.node.service.seat import offered_at
from entlink.wire.channel import Pace
from entlink.wire.records import RECEIVER, Accepted, AckCursor, Acked, Ticket

_ASKED_AT_ONCE, _BETWEEN_SEARCHES_NS = 512, 20 * MS


class Receiving:
    def __init__(
        self, end: End, readers: Readers, clients: Clients, is_resumed: Callable[[str], bool]
    ) -> None:
        """A client that waits to resume an order comes before any that would adopt it."""
        self._is_resumed = is_resumed
        self._end = end
        self._readers = readers
        self._clients = clients
        self.places = KeptPlaces(end, self._receiver_for)
        self._listening_since = self._awaits_clients_until = 0
        self._unwanted: set[LinkOrder] = set()  # No connection accepts these.
        self._put_off: dict[LinkOrder, None] = {}
        self._asked: Counter[str] = Counter()  # It counts connections, by application.
        self._asked_since = -NEVER

    def start_listening(self, now: int) -> None:
        """This end has first caught up. If the link has served before, clients are on their way."""
        self._listening_since = now
        if self._end.book.epoch > 1:
            self._awaits_clients_until = now + VERDICT_GRACE_NS

    def objection(self, ticket: Ticket, now: int) -> Reason | None:
        if ticket.waited_us is not None and is_patient(ticket):
            return self.places.keep(ticket, now)
        receiver = self._clients.receiver(
            ticket.receiver, ticket.name, ticket.terms, now, reserves=False
        )
        return self._reason(receiver, ticket, now) if isinstance(receiver, Reason) else None

    def _receiver_for(self, ticket: Ticket, now: int) -> ClientConnection | Reason:
        receiver = self._clients.receiver(
            ticket.receiver, ticket.name, ticket.terms, now, reserves=False
        )
        return self._reason(receiver, ticket, now) if isinstance(receiver, Reason) else receiver

    def _reason(self, reason: Reason, ticket: Ticket, now: int) -> Reason:
        """A node that has just restarted cannot yet know who accepts orders."""
        is_awaited = now < self._awaits_clients_until and reason is Reason.NOT_ACCEPTING
        is_known = ticket.receiver in self._clients.config.applications
        return Reason.CATCHING_UP if is_awaited and is_known else reason

    def admitted(self, order: LinkOrder, now: int) -> None:
        """Accept a new order for its receiver, or have it failed."""
        ticket = order.record.ticket
        if ticket.waited_us is not None and self._admitted_after_waiting(order, now):
            return
        receiver = self._clients.receiver(order.app, order.name, ticket.terms, now)
        if self._end.host.draining:  # The lead did not know yet.
            self._end.cancel(order, Reason.DRAINING, now)
        elif isinstance(receiver, Reason):
            self._end.cancel(order, self._reason(receiver, ticket, now), now)
        elif order.record.book in self._end.tickets.misaddressed:
            self._end.cancel(order, Reason.NOT_ACCEPTING, now)
        elif not self._end.leads and not self._has_time(ticket, now):
            self._end.cancel(order, Reason.OVERLOADED, now)
        else:
            is_awaited = order.record.book and not self._end.leads
            self._accept(order, receiver, Pace.TWICE if is_awaited else Pace.LATER)
            self._readers.open(order, receiver)

    def _admitted_after_waiting(self, order: LinkOrder, now: int) -> bool:
        """It is not turned away. If its place has gone after all, it awaits the next.

        Returns False for a leg, a standing order or one on a ticket, which cannot wait now.
        """
        end, record = self._end, order.record
        self.places.free(order.name, now)
        if record.book or order.standing or not is_patient(record.ticket):
            return False
        if not end.leads:
            self._has_time(record.ticket, now)
        receiver = self._clients.receiver(order.app, order.name, order.terms, now)
        if isinstance(receiver, Reason):
            self._readers.detach(order, now)
            end.alarms[self._await_place, order] = now + _BETWEEN_SEARCHES_NS
        else:
            self._accept(order, receiver, Pace.LATER)
            self._readers.open(order, receiver)
        return True

    def _await_place(self, order: LinkOrder, now: int) -> None:
        end, record = self._end, order.record
        is_open = end.book.open.get(order.name) is order and not record.ended
        if is_open and record.receiver_bases is None:
            if not isinstance(self._receiver_for(record.ticket, now), Reason):
                self._look_after(order, None, now)
            end.alarms[self._await_place, order] = now + _BETWEEN_SEARCHES_NS

    def _has_time(self, ticket: Ticket, now: int) -> bool:
        """The lead has admitted an order that did not wait in this node's line."""
        has_time = self._end.host.line.let_in(ticket, now)
        self._end.ration.order_came()
        return has_time

    def adopt_orphans(self, now: int) -> None:
        """Give the orders that nobody is reading to a client of their receiver."""
        orders = list(self._end.book.open.values())
        self._unwanted.intersection_update(orders)
        for order in orders:
            if order not in self._put_off:
                self._look_after(order, None, now)

    def offer_orphans(self, connection: ClientConnection, is_new: bool, now: int) -> None:
        """A client has sent `accept`. If that `is_new`, it succeeds any that was seen to leave."""
        for order in list(self._end.book.open.values()):
            if order.app == connection.app and connection.accepts(order.name):
                self._unwanted.discard(order)
                self._look_after(order, connection if is_new else None, now)

    def _look_after(self, order: LinkOrder, newcomer: ClientConnection | None, now: int) -> None:
        record = order.record
        if order.side != RECEIVER or (record.ended and order.cursor.through >= record.committed):
            return
        if record.is_restored:  # Its receiver has had the notice of its book.
            return
        name = order.name
        if not (
            order in self._readers or knowledge.must_wait(self._end, name) or self._is_resumed(name)
        ):
            self._adopt(order, newcomer, now)
        if order.attended and record.receiver_bases is None and not record.ended:
            # The order may have been accepted on a disk that is now lost.
            receiver = self._readers.connection_of(order)
            if receiver and receiver.accepts(order.name):
                self._accept(order, receiver, Pace.URGENT)
                self._readers.offer_again(order)
                self._end.changed(order, now)

    def _accept(self, order: LinkOrder, receiver: ClientConnection, pace: Pace) -> None:
        assert receiver.acceptance is not None
        app_id = self._clients.config.applications[receiver.app].id
        accepted = Accepted(
            order.name, receiver.acceptance.bases, receiver.client, receiver.lifeline, app_id
        )
        if order.is_flat:
            self._end.replica.fold(order, accepted, pace)
        else:
            self._end.replica.publish(accepted, pace)

    def _adopt(self, order: LinkOrder, newcomer: ClientConnection | None, now: int) -> None:
        """If both ends restarted, the earlier client may have had a sealed order's stored pairs.

        A new one would be told that they are lost, so that waits for the verdict.
        """
        end, record = self._end, order.record
        terms = record.ticket.terms
        is_unsure = record.both_ends_restarted and not terms.is_resumable
        if is_unsure and record.ended and record.failure is None:
            if record.verdict is None:
                return
            if record.verdict.state == "fulfilled":
                end.replica.publish(
                    Acked(order.name, RECEIVER, AckCursor(record.committed)), Pace.TWICE
                )
                end.changed(order, now)
                return
        if heir := self._heir(order, newcomer, now):
            if is_unsure and not (order.vouched or record.ended):
                # Old disks may have lost some of its pairs. Only a client that resumes could tell.
                end.cancel(order, Reason.HANDOVER_MISSED, now)
            else:
                self._readers.attach(order, heir, now, is_afresh=True)

    def _heir(
        self, order: LinkOrder, newcomer: ClientConnection | None, now: int
    ) -> ClientConnection | None:
        """The seat's own client, or once the seat is on offer, the newest that has room."""
        terms, seat = order.terms, order.seat
        own = self._clients.find(order.app, seat.client)
        if own and _wants(own, order) and takes_periods(own, terms):
            return own
        is_ready = newcomer and _wants(newcomer, order) and has_room_for(newcomer, terms)
        at = offered_at(seat, order, self._listening_since, is_newcomer=bool(is_ready))
        heir = newcomer if is_ready and not at else self._search(order, now)
        if heir and now < at:
            self._look_again(order, at)
            return None
        return heir

    def _search(self, order: LinkOrder, now: int) -> ClientConnection | None:
        """An application can have thousands of connections, so it gets only so much of a turn."""
        if order in self._unwanted:
            return None
        if now >= self._asked_since + _BETWEEN_SEARCHES_NS:
            self._asked_since, self._asked = now, Counter()
        if self._asked[order.app] >= _ASKED_AT_ONCE:
            self._look_again(order, self._asked_since + _BETWEEN_SEARCHES_NS)
            return None
        self._asked[order.app] += self._clients.count(order.app)
        if not (accepting := self._clients.accepting(order.app, order.name)):
            self._unwanted.add(order)
        willing = (each for each in reversed(accepting) if each.client not in order.declined_by)
        return next((each for each in willing if has_room_for(each, order.terms)), None)

    def _look_again(self, order: LinkOrder, at: int) -> None:
        self._put_off[order] = None
        alarms, alarm = self._end.alarms, (self._adopt_put_off, None)
        alarms[alarm] = min(at, alarms.get(alarm, NEVER))

    def _adopt_put_off(self, _: None, now: int) -> None:
        orders, self._put_off = self._put_off, {}
        for order in orders:
            if self._end.book.open.get(order.name) is order:
                self._look_after(order, None, now)


def _wants(connection: ClientConnection, order: LinkOrder) -> bool:
    is_willing = not connection.closed and connection.client not in order.declined_by
    return is_willing and connection.accepts(order.name)

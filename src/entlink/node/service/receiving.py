"""Finding a receiving application for the orders that come over one link."""

from entlink.link.end import End
from entlink.link.order import Order
from entlink.model.limits import RECONNECT_GRACE_NS, VERDICT_GRACE_NS
from entlink.model.orders import Reason
from entlink.model.time import NEVER
from entlink.node.clients import Clients, has_room_for, takes_periods
from entlink.node.connection import Connection
from entlink.node.service.readers import Readers
from entlink.wire.channel import Pace
from entlink.wire.records import RECEIVER, Accepted, Acked, Cursor, Ticket


class Receiving:
    def __init__(self, end: End, readers: Readers, clients: Clients) -> None:
        self._end = end
        self._readers = readers
        self._clients = clients
        self.listening_since = 0
        """When this end first caught up."""

    def objection(self, ticket: Ticket) -> Reason | None:
        receiver = self._clients.receiver(ticket.receiver, ticket.name, ticket.terms)
        return receiver if isinstance(receiver, Reason) else None

    def admitted(self, order: Order, now: int) -> None:
        """Accept a new order for its receiver, or have it failed. `Synced` carries the news."""
        receiver = self._clients.receiver(order.app, order.name, order.record.ticket.terms)
        if self._end.host.draining:  # The lead did not know yet.
            self._end.cancel(order, Reason.DRAINING, now)
        elif isinstance(receiver, Reason):
            self._end.cancel(order, receiver, now)
        else:
            self._accept(order, receiver, Pace.LATER)
            self._readers.open(order, receiver)

    def adopt_orphans(self, newcomer: Connection | None, now: int) -> None:
        """Give the orders that nobody is reading to a client of their receiver.

        A `newcomer` has just begun to accept, and so succeeds any client that was seen to leave.
        """
        for order in list(self._end.book.open.values()):
            record = order.record
            if order.side != RECEIVER or (
                record.ended and order.cursor.through >= record.committed
            ):
                continue
            if order not in self._readers and order.name not in self._end.fences.inherited:
                self._adopt(order, newcomer, now)
            if order.attended and record.receiver_bases is None and not record.ended:
                # It may have been accepted on a disk that is now lost.
                receiver = self._readers.connection_of(order)
                if receiver and receiver.accepts(order.name):
                    self._accept(order, receiver, Pace.URGENT)
                    self._readers.offer_again(order)
                    self._end.changed(order, now)

    def _accept(self, order: Order, receiver: Connection, pace: Pace) -> None:
        assert receiver.acceptance is not None
        accepted = Accepted(
            order.name, receiver.acceptance.bases, receiver.client, receiver.lifeline
        )
        self._end.replica.publish(accepted, pace)

    def _adopt(self, order: Order, newcomer: Connection | None, now: int) -> None:
        """If both ends restarted, the earlier client may have had a sealed order's stored pairs.

        A new one would be told that they are lost, so that waits for the verdict.
        """
        end, record = self._end, order.record
        terms = record.ticket.terms
        is_unsure = record.doubted and not terms.is_resumable
        if is_unsure and record.ended and record.failure is None:
            if record.verdict is None:
                return
            if record.verdict.state == "fulfilled":
                end.replica.publish(
                    Acked(order.name, RECEIVER, Cursor(record.committed)), Pace.TWICE
                )
                end.changed(order, now)
                return
        if heir := self._heir(order, newcomer, now):
            if is_unsure and not (order.vouched or record.ended):
                # Old disks may have lost pairs that it had. Only a client that resumes could tell.
                end.cancel(order, Reason.HANDOVER_MISSED, now)
            else:
                self._readers.attach(order, heir, now)

    def _heir(self, order: Order, newcomer: Connection | None, now: int) -> Connection | None:
        """The last reader, or once that has had time to come back, the newest with room for it."""
        terms, (_, last) = order.record.ticket.terms, order.record.notes.reader
        accepting = self._clients.accepting(order.app, order.name)
        accepting = [each for each in accepting if each.client not in order.declined_by]
        for connection in accepting:
            if connection.client == last and takes_periods(connection, terms):
                return connection
        if newcomer and order.left_at and newcomer in accepting and has_room_for(newcomer, terms):
            return newcomer
        heir = next((each for each in reversed(accepting) if has_room_for(each, terms)), None)
        if heir and last and now < (until := self._awaited_until(order)):
            alarms, alarm = self._end.alarms, (self.adopt_orphans, None)
            alarms[alarm] = min(until, alarms.get(alarm, NEVER))
            return None
        return heir

    def _awaited_until(self, order: Order) -> int:
        """A reader that this process has not seen leave gets longer: it has yet to find it."""
        if order.left_at:
            return order.left_at + RECONNECT_GRACE_NS
        return self.listening_since + VERDICT_GRACE_NS

"""Finding a receiving application for the orders that come over one link."""

from entlink.link.end import End
from entlink.link.order import Order
from entlink.model.orders import Reason
from entlink.model.time import NEVER
from entlink.node.clients import Clients, takes_periods
from entlink.node.connection import Connection
from entlink.node.service.readers import Readers
from entlink.wire.channel import Pace
from entlink.wire.records import RECEIVER, Accepted, Acked, Cursor, Ticket


class Receiving:
    def __init__(self, end: End, readers: Readers, clients: Clients) -> None:
        self._end = end
        self._readers = readers
        self._clients = clients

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

    def adopt_orphans(self, now: int, left_before: int = NEVER) -> None:
        """Give the orders that nobody is reading to a client of their receiver."""
        for order in list(self._end.book.open.values()):
            record = order.record
            if order.side != RECEIVER or (
                record.ended and order.cursor.through >= record.committed
            ):
                continue
            is_orphan = order not in self._readers and order.left_at < left_before
            if is_orphan and order.name not in self._end.fences.inherited:
                self._adopt(order, now)
            if order.attended and record.receiver_bases is None and not record.ended:
                # It may have been accepted on a disk that is now lost.
                receiver = self._clients.receiver(order.app, order.name, record.ticket.terms)
                if not isinstance(receiver, Reason):
                    self._accept(order, receiver, Pace.URGENT)
                    self._end.changed(order, now)

    def _accept(self, order: Order, receiver: Connection, pace: Pace) -> None:
        assert receiver.acceptance is not None
        self._end.replica.publish(Accepted(order.name, receiver.acceptance.bases), pace)

    def _adopt(self, order: Order, now: int) -> None:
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
        accepting = self._clients.accepting(order.app, order.name)
        if accepting := [each for each in accepting if takes_periods(each, terms)]:
            if is_unsure and not (order.vouched or record.ended):
                # Old disks may have lost pairs that it had. Only a client that resumes could tell.
                end.cancel(order, Reason.HANDOVER_MISSED, now)
            else:
                self._readers.attach(order, accepting[-1], now)

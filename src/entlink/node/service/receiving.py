"""Finding a receiving application for the orders that come over one link."""

from entlink.model.orders import Reason
from entlink.model.time import NEVER, SECOND
from entlink.node.end import End
from entlink.node.history.order import Order
from entlink.node.service.clients import Clients
from entlink.node.service.readers import Readers
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import Request
from entlink.wire.records import RECEIVER, STAMP_BITS, Accepted


class Receiving:
    def __init__(self, end: End, readers: Readers, clients: Clients) -> None:
        self._end = end
        self._readers = readers
        self._clients = clients

    def objection(self, request: Request) -> Reason | None:
        """Why this end's receiver would not take the order. It saves admitting one in vain."""
        ticket = request.ticket
        flow = ticket.name.rpartition("/")[0]
        if request.holder is None or not flow.startswith(f"{self._end.config.peer}/"):
            return None
        receiver = self._clients.receiver(ticket.receiver, flow, ticket.terms)
        return receiver if isinstance(receiver, Reason) else None

    def review(self, order: Order, now: int) -> None:
        """Accept a new order for its receiver, or have it failed."""
        record, end = order.record, self._end
        if order.side != RECEIVER or record.receiver_bases or record.ended or order.cancelled:
            return
        receiver = self._clients.receiver(order.app, order.flow, record.ticket.terms)
        # An order from an earlier epoch may have been accepted on a disk that is now lost.
        is_new = record.opened >> STAMP_BITS == end.book.epoch
        if isinstance(receiver, Reason):
            if is_new:
                end.cancel(order, receiver)
        elif is_new and not end.leads and not self._has_turn(order, now):
            return
        elif receiver.acceptance:
            rides_on_sync = end.replica.unsynced and record.opened > end.replica.safe_stamp
            accepted = Accepted(order.name, receiver.acceptance.bases)
            end.replica.publish(accepted, Pace.LATER if rides_on_sync else Pace.URGENT)
            self._readers.attach(order, receiver)

    def _has_turn(self, order: Order, now: int) -> bool:
        end, terms = self._end, order.record.ticket.terms
        # The lead has already stated the chance, so a short deadline can spare very little.
        turn_at = end.turn(terms, 0.4 if terms.deadline_ns >= SECOND else 0.1, now)
        if turn_at is None:
            end.cancel(order, Reason.OVERLOADED)
        elif turn_at > now:
            end.alarms[lambda _: end.replica.touched.setdefault(order)] = turn_at
        return turn_at == now

    def adopt_orphans(self, left_before: int = NEVER) -> None:
        """Give the orders that nobody is reading to a client of their receiver."""
        for order in self._end.book.open.values():
            record = order.record
            if order.side == RECEIVER and record.receiver_bases is None:
                self._end.replica.touched[order] = None
            unfinished = not record.ended or order.cursor.through < record.committed
            orphan = order.side == RECEIVER and record.receiver_bases and order not in self._readers
            if orphan and unfinished and order.left_at < left_before:
                for connection in self._clients.accepting(order.app, order.flow)[-1:]:
                    self._readers.attach(order, connection)

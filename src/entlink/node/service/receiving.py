"""Finding a receiving application for the orders that come over one link."""

from entlink.model.names import flow_of, origin_of
from entlink.model.orders import Reason
from entlink.model.time import NEVER
from entlink.node.end import End
from entlink.node.history import deadlines
from entlink.node.history.order import Order
from entlink.node.service.clients import Clients
from entlink.node.service.readers import Readers
from entlink.node.turns import spare_ns
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import Request
from entlink.wire.records import RECEIVER, STAMP_BITS, Accepted, Acked, Cursor


class Receiving:
    def __init__(self, end: End, readers: Readers, clients: Clients) -> None:
        self._end = end
        self._readers = readers
        self._clients = clients

    def objection(self, request: Request) -> Reason | None:
        """Why this end's receiver would not take the order. It saves admitting one in vain."""
        ticket = request.ticket
        if request.holder is None or origin_of(ticket.name) != self._end.config.peer:
            return None
        receiver = self._clients.receiver(ticket.receiver, flow_of(ticket.name), ticket.terms)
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
        elif _may_have_been_handed_over(order):
            end.cancel(order, Reason.HANDOVER_MISSED)
        elif is_new and not end.leads and not self._has_turn(order, now):
            return
        elif receiver.acceptance:
            if not receiver.incoming.add(order.name, receiver.acceptance.max_open):
                self.review(order, now)  # another of a hub's workers has just filled it
                return
            rides_on_sync = end.replica.unsynced and record.opened > end.replica.safe_stamp
            accepted = Accepted(order.name, receiver.acceptance.bases)
            end.replica.publish(accepted, Pace.LATER if rides_on_sync else Pace.URGENT)
            self._readers.attach(order, receiver)

    def _has_turn(self, order: Order, now: int) -> bool:
        """Whether the order's turn at this node has come. If it will, it is reviewed then."""
        end, terms = self._end, order.record.ticket.terms
        turn_at = end.book_turn(terms, now, now)
        if turn_at is None and self._has_link_to_itself(order):
            chance, remaining_ns = order.record.chance, deadlines.remaining_ns(order, now)
            latest = now + spare_ns(terms, end.config.calibration, chance, remaining_ns)
            turn_at = end.book_turn(terms, latest, now)
        if turn_at is None:
            end.cancel(order, Reason.OVERLOADED)
        elif turn_at > now:
            end.alarms[lambda _: end.replica.touched.setdefault(order)] = turn_at
        return turn_at == now

    def _has_link_to_itself(self, order: Order) -> bool:
        """Otherwise only the lead could tell how long it can wait."""
        others = (other for other in self._end.book.open.values() if other is not order)
        return not any(other.stored and not other.record.ended for other in others)

    def adopt_orphans(self, left_before: int = NEVER) -> None:
        """Give the orders that nobody is reading to a client of their receiver."""
        for order in self._end.book.open.values():
            if order.side != RECEIVER:
                continue
            record = order.record
            unfinished = not record.ended or order.cursor.through < record.committed
            orphan = unfinished and order not in self._readers and order.left_at < left_before
            if record.receiver_bases is None:
                self._end.replica.touched[order] = None  # its review looks for a receiver
            elif orphan:
                self._adopt(order)

    def _adopt(self, order: Order) -> None:
        """If both ends restarted, the earlier client may have had a sealed order's stored pairs.

        A new one would be told that they are lost, so that waits for the verdict.
        """
        record = order.record
        if order.stored and record.doubted and record.ended and record.failure is None:
            if record.verdict is None:
                return
            if record.verdict.state == "fulfilled":
                self._end.replica.publish(Acked(order.name, RECEIVER, Cursor(record.committed)))
                return
        if accepting := self._clients.accepting(order.app, order.flow):
            if _may_have_been_handed_over(order):
                self._end.cancel(order, Reason.HANDOVER_MISSED)
            else:
                self._readers.attach(order, accepting[-1])


def _may_have_been_handed_over(order: Order) -> bool:
    """Old disks may have lost its stored pairs, and only a client that resumes it could tell."""
    return order.stored and order.record.doubted and not (order.vouched or order.record.ended)

"""The connections that read one link's orders, and what each has been told so far."""

from collections.abc import Collection
from dataclasses import dataclass

from entlink.model.orders import Lost, Reason
from entlink.model.time import SECOND
from entlink.node.end import End
from entlink.node.history.order import Order
from entlink.node.refusals import refusal
from entlink.node.service import handover
from entlink.node.service.connection import Connection
from entlink.node.service.status import outcome
from entlink.node.service.tally import Tally
from entlink.wire import client_messages as client
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import Attendance
from entlink.wire.records import RECEIVER, REQUESTER, Decided, Verdict

_STALE_CLOCK_NS = 2 * SECOND


@dataclass(slots=True)
class _Reader:
    connection: Connection
    sent: int
    """The position of the next pair to send."""
    announced: bool
    void: tuple[Lost, ...] = ()
    settled: int = 0
    more: bool = False
    concluded: bool = False


class Readers:
    def __init__(self, end: End, tally: Tally) -> None:
        self._end = end
        self._tally = tally
        self._readers: dict[str, _Reader] = {}

    def __contains__(self, order: Order) -> bool:
        return order.name in self._readers

    def has_holder(self, order: Order) -> bool:
        reader = self._readers.get(order.name)
        return reader is not None and reader.connection.client == order.record.holder

    def has_told_the_end(self, order: Order, connection: Connection) -> bool:
        reader = self._readers.get(order.name)
        return reader is not None and reader.connection is connection and reader.concluded

    def connections(self) -> list[Connection]:
        return [reader.connection for reader in self._readers.values()]

    def attach(
        self, order: Order, connection: Connection, *, resume_from: int | None = None
    ) -> None:
        """Send the order to this connection, in place of any other."""
        if (last := self._readers.get(order.name)) and last.connection is not connection:
            _say_whether_more_may_follow(order, last, False)
        self._unlink(order.name)
        sent = max(order.cursor.through, resume_from or 0)
        self._readers[order.name] = _Reader(connection, sent, announced=resume_from is not None)
        connection.reading[order.name] = self._end.link
        if order.side == RECEIVER:
            connection.incoming.add(order.name)
            order.vouched = True
        self._end.replica.touched[order] = None
        is_new = order.record.opened > self._end.replica.safe_stamp and not order.left_at
        if not is_new:  # a new one counts as attended
            self.report_attendance([order])

    def detach(self, order: Order, now: int) -> None:
        self._unlink(order.name)
        order.left_at = now
        self._end.replica.touched[order] = None
        self.report_attendance([order])

    def report_attendance(self, orders: Collection[Order]) -> None:
        """The lead makes no pairs for an application that is not there to get them."""
        if self._end.leads:
            return
        running = [order for order in orders if not order.record.ended]
        for present in (True, False):
            if names := [o.name for o in running if (o in self and not o.cancelled) == present]:
                self._end.to_lead.append(Attendance(names, present))

    def update(self, order: Order, now: int) -> bool:
        """Tell the order's reader whatever is safe and new to it. Returns whether it has one."""
        reader = self._readers.get(order.name)
        if reader is None:
            return False
        record = order.record
        announced = reader.announced or self._announce(order, reader, now)
        if announced and (reader.sent >= record.committed or self._send_pairs(order, reader, now)):
            if record.cursors[1 - order.side].lost or record.settled.position:
                self._send_void(order, reader)
            if record.ended and not reader.concluded and self._end.replica.is_safe(order):
                self._conclude(order, reader)
        is_open = order.name in self._end.book.open
        if announced and record.verdict:
            more = is_open and record.verdict.state != "fulfilled"
            _say_whether_more_may_follow(order, reader, more)
        if not is_open:
            if not (record.verdict or record.failure):  # the peer has forgotten how it ended
                reader.connection.send(client.Status(order.name, "unknown"))
            self._unlink(order.name)
        return order.name in self._readers

    def hand_over(self, order: Order, now: int) -> None:
        """Send stored pairs as soon as they are safe, and leave the rest to `update`."""
        if (reader := self._readers.get(order.name)) and reader.announced:
            self._send_pairs(order, reader, now)
            self._end.express.deliver(reader.connection)

    def _announce(self, order: Order, reader: _Reader, now: int) -> bool:
        """Acknowledge or offer the order, once it is safe and accepted. Returns whether it did."""
        record, replica, connection = order.record, self._end.replica, reader.connection
        if record.opened > replica.safe_stamp or not replica.is_safely_settled(order):
            return False
        given_up = order.side == REQUESTER and Reason.LINK_DOWN in (order.cancelled, record.failure)
        if record.receiver_bases is None or given_up:  # the client may have missed that refusal
            if not (record.failure and replica.is_safe(order)):
                return False
            if record.doubted and not given_up:  # old disks may have lost its acceptance
                reader.announced = True
                return True
            self._refuse(order, connection, Reason.LINK_DOWN if given_up else record.failure, now)
            return False
        if order.side == REQUESTER:
            order.acknowledged = True
            self._tally.counters["acknowledged"] += 1
            connection.send(client.Acknowledged(order.name, record.chance))
        else:
            offer = order.name, self._end.config.peer, record.ticket.terms, order.bases
            past = reader.sent, order.cursor.lost, record.doubted, record.settled.position
            connection.send(client.Incoming(*offer, *past))
            if order.stored and now - connection.heard_at > _STALE_CLOCK_NS:
                connection.ping(now)
        reader.announced = True
        return True

    def _refuse(self, order: Order, connection: Connection, reason: Reason, now: int) -> None:
        """A client gives a verdict after `link_down`. Otherwise both disks must have one first."""
        replica = self._end.replica
        if reason is not Reason.LINK_DOWN and order.record.verdict is None:
            verdict = Verdict("failed", reason, refused=True)
            replica.publish(Decided(order.name, verdict, hurry=True), Pace.TWICE)
        recorded = replica.in_step and order.name not in replica.unsafe_verdicts
        if recorded or order.name not in self._end.book.open:
            self._tally.refuse(connection, order.record.ticket, refusal(reason), now)
            self._unlink(order.name)

    def _send_pairs(self, order: Order, reader: _Reader, now: int) -> bool:
        """Returns whether all that are safe have now been sent."""
        end = self._end
        reader.sent = max(reader.sent, order.cursor.through)
        for commit in order.record.commits:
            if commit.stamp > end.replica.safe_stamp:
                break
            if commit.end > reader.sent:
                pairs = handover.pairs_for(end, order, commit, reader.sent, reader.connection, now)
                if pairs is None:
                    return False
                reader.connection.send(pairs)
                if reader.sent <= commit.position and type(pairs) is not client.LostPairs:
                    order.withheld.discard(commit.stamp)
                reader.sent = commit.end
                # Each pair is counted at one end only.
                self._tally.counters["pairs"] += len(pairs.seqs) if order.side == REQUESTER else 0
        return True

    def _send_void(self, order: Order, reader: _Reader) -> None:
        """A client forgets its own settled runs, so it hears of that only once it is safe."""
        void, settled = order.far_cursor.lost, order.record.settled
        position = settled.position if reader.sent > settled.committed else reader.settled
        if void != reader.void or position != reader.settled:
            reader.void, reader.settled = void, position
            reader.connection.send(client.Void(order.name, void, position, reader.more))

    def _conclude(self, order: Order, reader: _Reader) -> None:
        """Tell a holder what it needs for its verdict, and any other reader the outcome."""
        record, connection = order.record, reader.connection
        event: client.Complete | client.Ended
        if record.failure:
            connection.incoming.discard(order.name)  # its verdict may take a while
        if order.side == RECEIVER or record.holder != connection.client:
            state, reason = outcome(self._end, order)
            if state == "running":
                return
            event = client.Ended(order.name, state, reason, record.committed)
        elif record.verdict and record.verdict.state != "unconfirmed" and not record.failure:
            return  # the holder has spoken, as only it can for a sealed order
        elif reason := record.failure or _reason_to_give_up(order):
            event = client.Ended(order.name, "failed", reason, record.committed)
        elif order.far_cursor.through >= record.committed:
            event = client.Complete(order.name, record.committed)
        else:
            return
        reader.concluded = True
        connection.incoming.discard(order.name)
        connection.send(event)

    def _unlink(self, name: str) -> None:
        if reader := self._readers.pop(name, None):
            reader.connection.reading.pop(name, None)
            reader.connection.incoming.discard(name)


def _say_whether_more_may_follow(order: Order, reader: _Reader, more: bool) -> None:
    """While a link is down, a failed order stays open for longer than a client would guess."""
    if more != reader.more:
        reader.more = more
        reader.connection.send(client.Void(order.name, reader.void, reader.settled, more))


def _reason_to_give_up(order: Order) -> Reason | None:
    """Why the holder of a sealed order need wait no longer. Its verdict makes it so."""
    if order.has_missed_pairs:
        return Reason.HANDOVER_MISSED
    return order.cancelled if order.far_cursor.through < order.record.committed else None

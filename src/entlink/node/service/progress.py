"""How far applications say that they have got with one link's orders."""

from entlink.link.end import End
from entlink.link.history import rules
from entlink.link.order import LinkOrder
from entlink.model.limits import WINDOW
from entlink.model.orders import Lost
from entlink.model.runs import union
from entlink.node.connection import ClientConnection
from entlink.node.service import losses, statements
from entlink.node.service.readers import Readers
from entlink.wire.channel import Pace
from entlink.wire.client_messages import Ack, Resume
from entlink.wire.records import RECEIVER, AckCursor, Acked, Notes


class Progress:
    def __init__(self, end: End, readers: Readers) -> None:
        self._end = end
        self._readers = readers

    def acknowledge(
        self,
        order: LinkOrder,
        connection: ClientConnection,
        ack: Ack | Resume,
        now: int,
        *,
        displaces: bool = False,
    ) -> LinkOrder:
        """Record what is new and can be true. Returns the order, which this may open again.

        Measured pairs are not erased under another client that reads them, unless this one
        `displaces` it.
        """
        end = self._end
        if not (order.stored or displaces) and self.is_read_by_another(order, connection):
            return order
        through, lost = statements.progress(end.link, order, ack, end.replica.safe_stamp)
        if ack.settled > (known := order.cursor.through):
            return order  # Old disks have lost runs that the client no longer lists.
        if type(ack) is Ack and ack.last and through == ack.through:
            self._note_last_word(order, connection.client, through)
        if through <= known and not _makes_room(order, through, ack):
            return order
        for_good = False
        if order.stored:
            taken_at = min(connection.clock.local_after(ack.now), now)
            self._readers.taken(order, through, lost, taken_at)
            for_good = bool(lost) and end.qubits.waive(order, lost, connection.client, now)
        if order.stored and not order.standing:
            acked = Acked(order.name, order.side, AckCursor(through, lost), for_good)
        else:
            cursor = _cursor(order, through, lost, ack)
            acked = rules.settling(order.record, Acked(order.name, order.side, cursor, for_good))
        is_pressing = lost or through == known
        pace = Pace.URGENT if is_pressing else self._pace(order, acked.cursor)
        if lost:
            losses.note_reported(
                end, order, connection.client, lost, is_unanswered=ack.submitted is not None
            )
        order = end.replica.publish(acked, pace) or order
        if order.record.failure or not order.attended:
            end.replica.flush()
        if lost and order.standing and rules.may_lose_too_much(order.record):
            end.fence(order, now)  # The next grant waits until both applications have caught up.
        end.changed(order, now)
        return order

    def _note_last_word(self, order: LinkOrder, client: str, through: int) -> None:
        is_open, record = order.name in self._end.book.open, order.record
        may_leave_any = is_open and (through < record.committed or not record.ended)
        if may_leave_any and client == order.seat.client and not _may_give_up(order):
            word, none = (order.record.notes.seats[order.side].generation, client), (0, "")
            by = (none, word) if order.side == RECEIVER else (word, none)
            self._end.replica.note(order, Notes(given_up_by=by))

    def give_up(self, order: LinkOrder, now: int) -> None:
        """Report the unacknowledged pairs lost, if the order's last client has allowed that."""
        end, record, start = self._end, order.record, order.cursor.through
        if _may_give_up(order) and record.verdict and end.replica.is_safe(order):
            rest = statements.named(end.link, record, Lost(start, record.committed - start, "", ""))
            lost = union(order.cursor.lost, [rest])[-1:]
            losses.note_reported(end, order, order.seat.client, lost, is_unanswered=False)
            acked = Acked(order.name, order.side, AckCursor(record.committed, lost))
            end.changed(end.replica.publish(acked, Pace.URGENT) or order, now)

    def save_early(
        self, order: LinkOrder, connection: ClientConnection, ack: Ack | Resume, now: int
    ) -> bool:
        """Record an acknowledgement that must wait, as far as this disk has its measured pairs.

        Returns False if the disk may have another past than the client, or another client reads.
        """
        end, who = self._end, connection.client
        is_ahead = isinstance(ack, Resume) and statements.knows_more(end.link, who, ack, order)
        is_unsure = order.stored or is_ahead or end.book.lacks.is_restored
        if is_unsure or self.is_read_by_another(order, connection):
            return False
        self.acknowledge(order, connection, ack, now)
        return True

    def is_read_by_another(self, order: LinkOrder, connection: ClientConnection) -> bool:
        reader = self._readers.connection_of(order)
        return reader is not None and reader.client != connection.client

    def _pace(self, order: LinkOrder, cursor: AckCursor) -> Pace:
        """How soon the other end needs to hear of an acknowledgement."""
        record, terms, through = order.record, order.terms, cursor.through
        if terms.periods:  # The lead waits for it to grant more, or to seal the order.
            is_awaited = through >= record.granted or cursor.period >= terms.periods
            return Pace.URGENT if is_awaited and not self._end.leads else Pace.LATER
        pairs = terms.pairs
        if order.stored:  # The ack completes the order, or lets the lead grant more.
            is_awaited = order.side == RECEIVER if through >= pairs else not self._end.leads
            return Pace.TWICE if is_awaited and through >= record.granted else Pace.LATER
        completes = not self._end.leads and through >= pairs
        unheard = record.committed - order.cursor.through
        return Pace.URGENT if completes or unheard > WINDOW // 4 else Pace.LATER


def _may_give_up(order: LinkOrder) -> bool:
    words = order.record.notes.given_up_by
    return bool(words) and words[order.side][1] == order.seat.client != ""


def _makes_room(order: LinkOrder, through: int, ack: Ack | Resume) -> bool:
    """Whether an acknowledgement of no new pairs has saved voids that a settlement waits for."""
    is_awaited = order.far_cursor.lost and rules.may_lose_too_much(order.record)
    if not is_awaited or order.record.ended or through < order.cursor.through:
        return False
    return _cursor(order, through, (), ack).told > order.cursor.told


def _cursor(order: LinkOrder, through: int, lost: tuple[Lost, ...], ack: Ack | Resume) -> AckCursor:
    period = ack.period if order.standing else 0
    if isinstance(ack, Resume):  # A `resume` says nothing of voids.
        return AckCursor(through, lost, 0, through, period)
    if ack.void_saved is None:
        return AckCursor(through, lost, period=period)
    own = order.far_cursor.lost and union(order.cursor.lost, lost)
    told = rules.told(order.far_cursor, through, own, ack.void_saved)
    return AckCursor(through, lost, told, through, period)

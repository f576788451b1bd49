"""What applications report about one link's orders: cursors and resumptions."""

from entlink.model.names import origin_of
from entlink.model.orders import Lost, Reason
from entlink.model.runs import covers
from entlink.model.time import MS
from entlink.node.end import End
from entlink.node.history import deadlines, rules
from entlink.node.history.order import Order
from entlink.node.limits import window
from entlink.node.service import statements
from entlink.node.service.connection import Connection
from entlink.node.service.readers import Readers
from entlink.node.service.status import status
from entlink.node.service.verdicts import Verdicts
from entlink.wire import client_messages as client
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import TakeOver
from entlink.wire.records import RECEIVER, REQUESTER, Acked, Cursor


class Progress:
    def __init__(self, end: End, readers: Readers, verdicts: Verdicts) -> None:
        self.claims: dict[str, tuple[Connection, client.Resume]] = {}
        """By order, the resumptions that are yet to be answered."""
        self._end = end
        self._readers = readers
        self._verdicts = verdicts

    def connections(self) -> list[Connection]:
        """Those that are waiting for an answer."""
        return [connection for connection, _ in self.claims.values()]

    def acknowledge(self, order: Order, client_id: str, ack: client.Ack | client.Resume) -> None:
        end, record, old = self._end, order.record, order.cursor
        through, lost = statements.progress(end.link, order, ack, end.replica.safe_stamp)
        if through <= old.through or _omits_unknown_runs(ack, order):
            return
        for_good = False
        if lost:
            order.withheld -= {commit.stamp for commit in record.commits if commit.end <= through}
            for_good = not end.memory.may_be_elsewhere(order, lost, client_id)
            for commit in record.commits:
                if covers(lost, commit.position):
                    end.memory.abandon(commit)
        pace = Pace.URGENT if lost else self._pace(order, through)
        acked = Acked(order.name, order.side, _cursor(order, through, lost, ack), for_good)
        if not order.stored:
            acked = rules.settling(record, acked)
        end.replica.publish(acked, pace)
        if for_good:
            end.memory.waive(order, acked)

    def resume(
        self, order: Order, connection: Connection, request: client.Resume, now: int
    ) -> None:
        record = order.record
        if _knows_more(self._end.link, connection.client, request, order):
            self._end.cancel(order, Reason.HISTORY_LOST if record.doubted else Reason.CANCELLED)
            connection.send(client.Status(order.name, "unknown"))
            return
        stranger = order.side == REQUESTER and record.holder != connection.client
        if order.side == REQUESTER and (request.take_over or not stranger):
            order.holder_left = stranger  # a take-over is the application's word for that
        if stranger and (order.stored or not request.take_over):
            connection.send(status(self._end, order, now))
            return
        self.acknowledge(order, connection.client, request)
        order = self._end.book.open.get(order.name, order)
        if not _may_have_been_fulfilled(order):
            order.seen_unfulfilled = True
        elif stranger:
            connection.send(status(self._end, order, now))
            return
        self.claims[order.name] = (connection, request)
        if stranger and not record.ended:
            self._end.to_lead.append(TakeOver(order.name, connection.client))
        self.review(order, now)

    def review(self, order: Order, now: int) -> None:
        """Answer a resumption, once it is sure who holds the order, and where it goes on."""
        if order.name not in self.claims:
            return
        connection, request = self.claims[order.name]
        record = order.record
        skips = request.send_from < order.cursor.through
        if skips and not self._end.replica.is_safely_settled(order):
            return
        holding = order.side == RECEIVER or record.holder == connection.client
        if request.take_over and order.side == REQUESTER:
            if not (holding or record.ended) or not self._end.replica.is_safe(order):
                return
            if holding and order.expires is None:
                return  # the new holder needs the time to its deadline
            if not (holding or record.verdict or order.only_holder_knows):
                self._verdicts.speak_for_holder(order, now)
        del self.claims[order.name]
        if not connection.closed:
            answer = status(self._end, order, now, holding=holding)
            # The client counts from when it asked, which may be long ago.
            waited_ns = max(connection.clock.at_least(now) - request.now, 0)
            remaining_ns = deadlines.remaining_ns(order, now) + waited_ns
            answer.remaining_ms = remaining_ns / MS
            seen = max(order.cursor.through, request.through, request.send_from)
            order.holder_was_short |= holding and seen < record.ticket.terms.pairs
            if holding and request.take_over:
                order.stated_deadline = request.deadline or request.now + remaining_ns
            elif holding and not order.stated_deadline:
                order.stated_deadline = request.deadline or 0
            connection.send(answer)
            self._readers.attach(order, connection, resume_from=request.send_from)

    def ask_again(self) -> None:
        """A new epoch is safe: repeat the take-overs that the lead may have ignored."""
        end = self._end
        for name, (connection, request) in self.claims.items():
            if request.take_over and origin_of(name) != end.config.peer:
                end.to_lead.append(TakeOver(name, connection.client))

    def _pace(self, order: Order, through: int) -> Pace:
        """How soon the other end needs to hear of an acknowledgement."""
        record, terms = order.record, order.record.ticket.terms
        if order.stored:
            completes = order.side == RECEIVER and through >= terms.pairs
        else:
            completes = not self._end.leads and through >= terms.pairs
        if completes:
            return Pace.TWICE if order.stored else Pace.URGENT
        unheard = record.committed - order.cursor.through
        limit = window(terms, self._end.config.calibration)
        return Pace.URGENT if unheard > limit // 4 else Pace.LATER


def _cursor(
    order: Order, through: int, lost: tuple[Lost, ...], ack: client.Ack | client.Resume
) -> Cursor:
    if order.stored:
        return Cursor(through, lost)
    if isinstance(ack, client.Resume):  # which says nothing of voids, or of the client's age
        return Cursor(through, lost, 0, through)
    if ack.void_saved is None:
        return Cursor(through, lost)
    return Cursor(through, lost, rules.told(order.far_cursor, through, ack.void_saved), through)


def _omits_unknown_runs(ack: client.Ack | client.Resume, order: Order) -> bool:
    """Whether two old disks may have lost runs that the client no longer lists either."""
    return ack.settled > order.cursor.through


def _knows_more(link: str, client_id: str, request: client.Resume, order: Order) -> bool:
    """Whether the client has seen pairs, or has taken the order over, unknown to the record."""
    record = order.record
    if max(request.through, request.send_from) > record.committed:
        return True
    if _omits_unknown_runs(request, order):
        return True
    if request.last_seen:
        position, pair = request.last_seen
        if statements.pair_at(link, record, position) not in (None, pair):
            return True
    held = order.side == REQUESTER and request.deadline is not None and not request.take_over
    unheard_of = client_id != record.holder and client_id not in record.replaced
    return held and unheard_of and record.doubted and not record.verdict


def _may_have_been_fulfilled(order: Order) -> bool:
    """Old disks may have lost that verdict, which a new holder could contradict."""
    record = order.record
    has_all = order.cursor.through >= record.committed and rules.missing(record) <= 0
    return record.doubted and has_all and not record.verdict

"""What applications report about one link's orders: cursors and resumptions."""

from collections.abc import Iterable

from msgspec.structs import replace

from entlink.link.end import End
from entlink.link.history import deadlines, rules
from entlink.link.order import Order
from entlink.model.limits import WINDOW
from entlink.model.names import origin_of
from entlink.model.orders import Lost, Reason
from entlink.model.time import MS
from entlink.node.connection import Connection
from entlink.node.service import statements
from entlink.node.service.holders import Holders
from entlink.node.service.readers import Readers
from entlink.node.service.status import status
from entlink.node.service.verdicts import Verdicts
from entlink.wire import client_messages as client
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import TakeOver
from entlink.wire.records import RECEIVER, REQUESTER, Acked, Cursor

_Claim = tuple[Connection, client.Resume]


class Progress:
    def __init__(self, end: End, readers: Readers, verdicts: Verdicts, holders: Holders) -> None:
        self.claims: dict[str, _Claim] = {}
        """By order, the resumption that is being decided."""
        self._in_line: dict[str, dict[str, _Claim]] = {}  # those behind it, by order and client
        self._holders = holders
        self._end = end
        self._readers = readers
        self._verdicts = verdicts

    def connections(self) -> list[Connection]:
        """Those that are waiting for an answer."""
        lines = (self.claims, *self._in_line.values())
        return [connection for line in lines for connection, _ in line.values()]

    def acknowledge(
        self, order: Order, connection: Connection, ack: client.Ack | client.Resume, now: int
    ) -> None:
        if acked := self._believed(order, connection, ack, now):
            self._publish(order, acked, now)

    def resume(
        self, order: Order, connection: Connection, request: client.Resume, now: int
    ) -> None:
        """One client at a time, so that each is answered, and by who holds the order by then."""
        first = self.claims.get(order.name)
        is_first = first is not None and first[0].client == connection.client
        if first and not (is_first or first[0].closed):
            waiting = self._in_line.get(order.name, {})
            line = {who: claim for who, claim in waiting.items() if not claim[0].closed}
            self._in_line[order.name] = line | {connection.client: (connection, request)}
        elif is_first or not self._must_spare_holder(order, connection, request, now):
            self._claim(order, connection, request, now)
        else:
            connection.send(self._holders.status(order, now))

    def _must_spare_holder(
        self, order: Order, connection: Connection, request: client.Resume, now: int
    ) -> bool:
        is_holder = order.record.holder == connection.client
        return request.if_abandoned and not (is_holder or self._holders.is_abandoned(order, now))

    def _claim(
        self, order: Order, connection: Connection, request: client.Resume, now: int
    ) -> None:
        record = order.record
        if _knows_more(self._end.link, connection.client, request, order):
            self._end.cancel(
                order, Reason.HISTORY_LOST if record.doubted else Reason.CANCELLED, now
            )
            connection.send(client.Status(order.name, "unknown"))
            return
        stranger = order.side == REQUESTER and record.holder != connection.client
        if order.side == REQUESTER and (request.take_over or not stranger):
            order.holder_left = stranger  # a take-over is the application's word for that
        if stranger and not (record.ticket.terms.is_resumable and request.take_over):
            connection.send(status(self._end, order, now))
            return
        acked = self._believed(order, connection, request, now)
        seen = 0 if stranger else request.send_from
        is_spent = _may_have_been_fulfilled(order, acked, seen, now)
        is_barred = is_spent and stranger and not record.verdict
        if stranger and not (is_barred or record.ended):  # before the lead can seal it
            self._end.role.tell(TakeOver(order.name, connection.client), now)
        order = self._publish(order, acked, now) if acked else order
        if is_barred and not order.record.verdict:
            connection.send(status(self._end, order, now))
            return
        order.seen_unfulfilled |= not is_spent
        self.claims[order.name] = (connection, request)
        self.answer_claim(order, now)

    def answer_claim(self, order: Order, now: int) -> None:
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
            is_over = record.ended or order.name not in self._end.book.open
            if not (holding or is_over) or not self._end.replica.is_safe(order):
                return
            if holding and order.expires is None:
                return  # the new holder needs the time to its deadline
            if not (holding or record.verdict or order.only_holder_knows):
                self._verdicts.speak_for_holder(order, now)  # which comes back here
                return
        del self.claims[order.name]
        if not connection.closed:
            answer = status(self._end, order, now, holding=holding)
            # The client counts from when it asked, which may be long ago.
            waited_ns = max(connection.clock.at_least(now) - request.now, 0)
            remaining_ns = deadlines.remaining_ns(order, now) + waited_ns
            answer.remaining_ms = remaining_ns / MS
            answer.last_seen = statements.landmark(self._end.link, order)
            seen = max(order.cursor.through, request.through, request.send_from)
            is_short = seen < record.ticket.terms.pairs
            order.holder_was_short |= holding and (
                _has_periods_left(order, now) if order.standing else is_short
            )
            if holding and request.take_over:
                order.stated_deadline = request.deadline or request.now + remaining_ns
            elif holding and not order.stated_deadline:
                order.stated_deadline = request.deadline or 0
            connection.send(answer)
            if holding or record.verdict or not self._readers.has_holder(order):
                self._readers.attach(order, connection, now, request.send_from)
        self._take_up(self._in_line.pop(order.name, {}).values(), now)

    def reconsider(self, now: int) -> None:
        """A new session has caught up, so a take-over that it lacks can still be called off."""
        for name, claim in list(self.claims.items()):
            if self.claims.get(name) is claim and (claim[0].closed or claim[1].if_abandoned):
                del self.claims[name]
                self._take_up([claim, *self._in_line.pop(name, {}).values()], now)

    def _take_up(self, claims: Iterable[_Claim], now: int) -> None:
        for connection, request in claims:
            if connection.closed:
                continue
            if order := self._end.book.find(request.order):
                self.resume(order, connection, request, now)
            else:
                connection.send(client.Status(request.order, "unknown"))

    def ask_again(self, now: int) -> None:
        """A new epoch is safe: repeat the take-overs that the lead may have ignored."""
        end = self._end
        for name, (connection, request) in list(self.claims.items()):
            if request.take_over and origin_of(name) != end.config.peer:
                end.role.tell(TakeOver(name, connection.client), now)

    def _believed(
        self, order: Order, connection: Connection, ack: client.Ack | client.Resume, now: int
    ) -> Acked | None:
        """As much of it as is new and can be true."""
        end = self._end
        through, lost = statements.progress(end.link, order, ack, end.replica.safe_stamp)
        if through <= order.cursor.through or _omits_unknown_runs(ack, order):
            return None
        if not order.stored:
            acked = Acked(order.name, order.side, _cursor(order, through, lost, ack))
            return rules.settling(order.record, acked)
        self._readers.taken(order, through, lost, min(connection.clock.local_after(ack.now), now))
        for_good = bool(lost) and end.qubits.waive(order, lost, connection.client, now)
        if not order.standing:
            return Acked(order.name, order.side, Cursor(through, lost), for_good)
        cursor = replace(_cursor(order, through, lost, ack), period=ack.period)
        return rules.settling(order.record, Acked(order.name, order.side, cursor, for_good))

    def _publish(self, order: Order, acked: Acked, now: int) -> Order:
        """Returns the order, which this opens again if it was filed."""
        end, cursor = self._end, acked.cursor
        pace = Pace.URGENT if cursor.lost else self._pace(order, cursor)
        order = end.replica.publish(acked, pace) or order
        end.changed(order, now)
        return order

    def _pace(self, order: Order, cursor: Cursor) -> Pace:
        """How soon the other end needs to hear of an acknowledgement."""
        record, terms, through = order.record, order.record.ticket.terms, cursor.through
        if terms.periods:  # The lead waits for it to grant more, or to seal the order.
            is_awaited = through >= record.granted or cursor.period >= terms.periods
            return Pace.URGENT if is_awaited and not self._end.leads else Pace.LATER
        pairs = terms.pairs
        if order.stored:  # It completes the order, or lets the lead grant more.
            is_awaited = order.side == RECEIVER if through >= pairs else not self._end.leads
            return Pace.TWICE if is_awaited and through >= record.granted else Pace.LATER
        completes = not self._end.leads and through >= pairs
        unheard = record.committed - order.cursor.through
        return Pace.URGENT if completes or unheard > WINDOW // 4 else Pace.LATER


def _cursor(
    order: Order, through: int, lost: tuple[Lost, ...], ack: client.Ack | client.Resume
) -> Cursor:
    if isinstance(ack, client.Resume):  # which says nothing of voids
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
    if max(request.through, request.send_from) > record.granted:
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


def _may_have_been_fulfilled(order: Order, acked: Acked | None, seen: int, now: int) -> bool:
    """Old disks may have lost that verdict, which a new holder could contradict.

    The holder may have heard `complete` too, and only have yet to take the pairs that it has seen.
    """
    record = order.record
    if not record.doubted:
        return False
    if order.standing:
        return not _has_periods_left(order, now)
    if acked:
        rules.apply(record := replace(record), acked)
    has_all = max(record.cursors[order.side].through, seen) >= record.committed
    return has_all and rules.missing(record) <= 0


def _has_periods_left(order: Order, now: int) -> bool:
    """Whether a standing order's last period has yet to start, as far as this end can tell."""
    record, terms = order.record, order.record.ticket.terms
    last_starts_ns = record.span - ((terms.periods or 0) - 1) * terms.period_ns
    return order.expires is not None and now < order.expires - last_starts_ns

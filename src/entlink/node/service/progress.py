"""What applications report about one link's orders: cursors and resumptions."""

from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from entlink.link import stages
from entlink.link.end import End
from entlink.link.history import deadlines, rules
from entlink.link.old_disks import has_periods_left
from entlink.link.order import LinkOrder
from entlink.model.limits import RECONNECT_GRACE_NS, WINDOW
from entlink.model.orders import Lost, Reason
from entlink.model.time import MS
from entlink.node.connection import ClientConnection
from entlink.node.service import statements
from entlink.node.service.holders import Holders
from entlink.node.service.readers import Readers
from entlink.node.service.status import outcome, status
from entlink.node.service.verdicts import Verdicts
from entlink.wire import client_messages as client
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import TakeOver
from entlink.wire.records import RECEIVER, REQUESTER, AckCursor, Acked


@dataclass(slots=True)
class _Claim:
    connection: ClientConnection
    request: client.Resume
    is_wanted: bool = True
    """If not, its client has let go, but the lead may yet make it the holder."""
    needs_the_time: bool = False
    """Only the link's clock can tell whether the order may be taken over."""


class Progress:
    def __init__(self, end: End, readers: Readers, verdicts: Verdicts, holders: Holders) -> None:
        self.claims: dict[str, _Claim] = {}
        """By order, the resumption that is being decided."""
        self._in_line: dict[str, dict[str, _Claim]] = {}  # those behind it, by order and client
        self._holders = holders
        self._end = end
        self._readers = readers
        self._verdicts = verdicts

    def acknowledge(
        self,
        order: LinkOrder,
        connection: ClientConnection,
        ack: client.Ack | client.Resume,
        now: int,
    ) -> None:
        """Measured pairs are not erased under the client that is now reading them."""
        if not order.stored and self._is_read_by_another(order, connection):
            return
        if acked := self._believed(order, connection, ack, now):
            self._publish(order, acked, now)

    def save_early(
        self,
        order: LinkOrder,
        connection: ClientConnection,
        ack: client.Ack | client.Resume,
        now: int,
    ) -> bool:
        """Record an acknowledgement that must wait, as far as this disk has its measured pairs.

        Returns False if the disk may have another past than the client, or another client reads.
        """
        end = self._end
        if (
            order.stored
            or end.book.lacks.is_restored
            or self._is_read_by_another(order, connection)
        ):
            return False
        if isinstance(ack, client.Resume) and _knows_more(end.link, connection.client, ack, order):
            return False
        if acked := self._believed(order, connection, ack, now):
            self._publish(order, acked, now)
        return True

    def let_go(
        self, order: LinkOrder, connection: ClientConnection, request: client.LetGo, now: int
    ) -> None:
        who = connection.client
        self._in_line.get(order.name, {}).pop(who, None)
        self._readers.stop_watching(order, connection)
        if (claim := self.claims.get(order.name)) and claim.connection.client == who:
            claim.is_wanted = False
        elif order.side == REQUESTER and who == order.holder:
            self._holders.release(order, now)
        if order.side == RECEIVER and request.offer_again:
            order.declined_by.discard(who)
        elif order.side == RECEIVER:
            self._holders.decline(order, who)
        if self._readers.connection_of(order) is connection:
            self._readers.detach(order, now)

    def resume(
        self, order: LinkOrder, connection: ClientConnection, request: client.Resume, now: int
    ) -> None:
        """One client at a time, so that each is answered, and by who holds the order by then."""
        first = self.claims.get(order.name)
        is_first = first is not None and first.connection.client == connection.client
        if connection.closed:  # These are its last words.
            if not self._fail_if_it_knows_more(order, connection, request, now):
                self.acknowledge(order, connection, request, now)
        elif first and not (is_first or first.connection.closed):
            waiting = self._in_line.get(order.name, {})
            line = {who: claim for who, claim in waiting.items() if not claim.connection.closed}
            self._in_line[order.name] = line | {connection.client: _Claim(connection, request)}
        elif is_first or not self._must_spare_holder(order, connection, request, now):
            self._claim(order, connection, request, now)
        else:
            _answer(connection, request, self._holders.status(order, now))

    def _is_read_by_another(self, order: LinkOrder, connection: ClientConnection) -> bool:
        reader = self._readers.connection_of(order)
        return reader is not None and reader.client != connection.client

    def _must_spare_holder(
        self, order: LinkOrder, connection: ClientConnection, request: client.Resume, now: int
    ) -> bool:
        if not request.if_abandoned:
            return False
        return not self._holders.may_be_replaced(order, connection, request.gone, now)

    def _fail_if_it_knows_more(
        self, order: LinkOrder, connection: ClientConnection, request: client.Resume, now: int
    ) -> bool:
        if knows_more := _knows_more(self._end.link, connection.client, request, order):
            reason = Reason.HISTORY_LOST if order.record.both_ends_restarted else Reason.CANCELLED
            self._end.cancel(order, reason, now)
        return knows_more

    def _claim(
        self, order: LinkOrder, connection: ClientConnection, request: client.Resume, now: int
    ) -> None:
        record = order.record
        if self._fail_if_it_knows_more(order, connection, request, now):
            _answer(connection, request, client.Status(order.name, "unknown"))
            return
        if self._only_watches(order, connection, request, now):
            self.acknowledge(order, connection, request, now)
            self._readers.watch(order, connection, now, request.claim)
            self._end.changed(order, now)
            return
        order.declined_by.discard(connection.client)
        stranger = order.side == REQUESTER and order.holder != connection.client
        if order.side == REQUESTER and (request.take_over or not stranger):
            order.holder_left = stranger  # a take-over is the application's word for that
        takes_over = request.take_over and record.ticket.terms.is_resumable
        if stranger and not (takes_over or self._may_read_the_rest(order, connection, request)):
            _answer(connection, request, self._holders.status(order, now))
            return
        is_untimed = order.standing and record.both_ends_restarted and order.expires is None
        if stranger and takes_over and is_untimed and not record.ended:
            self.claims[order.name] = _Claim(connection, request, needs_the_time=True)
            return
        acked = self._believed(order, connection, request, now)
        seen = 0 if stranger else request.send_from
        is_spent = _may_have_been_fulfilled(order, acked, seen, now)
        is_settled = record.verdict or stages.is_complete(order) or stages.is_past_knowing(order)
        is_barred = is_spent and stranger and not is_settled
        if (
            stranger and takes_over and not (is_barred or record.ended)
        ):  # before the lead can seal it
            self._end.role.tell(TakeOver(order.name, connection.client, request.lifeline), now)
        order = self._publish(order, acked, now) if acked else order
        if is_barred and not order.record.verdict:
            if request.claim and not self._readers.has_holder(order):
                self._grant(order, connection, request, False, now, reading=True)
            else:
                _answer(connection, request, status(self._end, order, now))
            return
        if stranger and not takes_over and outcome(self._end, order)[0] == "running":
            self._grant(order, connection, request, False, now, reading=True)
            return
        order.seen_unfulfilled |= not is_spent
        self.claims[order.name] = _Claim(connection, request)
        self.answer_claim(order, now)

    def _may_read_the_rest(
        self, order: LinkOrder, connection: ClientConnection, request: client.Resume
    ) -> bool:
        """Any client of the requester may fetch what is left of an order that has its outcome.

        If both ends have restarted, one that could not take the order over reads on and waits.
        """
        record = order.record
        if request.watching or not request.claim or self._is_read_by_another(order, connection):
            return False
        is_heir = record.both_ends_restarted and connection.client not in record.replaced
        reads_on = is_heir and record.ticket.terms.is_resumable
        return reads_on or outcome(self._end, order)[0] != "running"

    def _only_watches(
        self, order: LinkOrder, connection: ClientConnection, request: client.Resume, now: int
    ) -> bool:
        """A client that merely reconnects does not displace the one that has read on after it."""
        record = order.record
        if request.take_over or not request.claim:
            return False
        if order.side == REQUESTER:
            is_decided = outcome(self._end, order)[0] in ("fulfilled", "failed")
            if not (is_decided and record.verdict and connection.client == order.holder):
                return False  # A holder may yet have to speak. Others: `_may_read_the_rest`.
        if order in self._readers:
            return self._is_read_by_another(order, connection)
        last, lifeline = record.last_client(order.side)
        has_left = order.is_released or order.name not in self._end.book.open
        if has_left or last in ("", connection.client):
            return False
        if (is_alive := self._end.host.is_alive(lifeline)) is None and order.left_at:
            return now < order.left_at + RECONNECT_GRACE_NS
        # After a restart, its disk may lack the note of a receiver that came later still.
        is_earlier = order.left_at or request.watching or connection.client in record.notes.earlier
        if is_earlier or order.side == REQUESTER:
            return is_alive is not False
        return bool(is_alive) and not record.both_ends_restarted

    def answer_claim(self, order: LinkOrder, now: int) -> None:
        """Answer a resumption, once it is sure who holds the order, and where it goes on."""
        if (claim := self.claims.get(order.name)) is None:
            return
        connection, request, record = claim.connection, claim.request, order.record
        if claim.needs_the_time:
            if order.expires is not None or record.ended or not claim.is_wanted:
                self._start_over(order.name, now)
            return
        replica = self._end.replica
        if request.send_from < order.cursor.through and not replica.is_safely_settled(order):
            return
        holding = order.side == RECEIVER or order.holder == connection.client
        if request.take_over and order.side == REQUESTER:
            holding &= not stages.is_past_knowing(order)
            is_over = record.ended or order.name not in self._end.book.open
            is_decided = outcome(self._end, order)[0] != "running"
            if not (holding or is_over) or not replica.is_safe(order):
                return
            if holding and order.expires is None and claim.is_wanted and not is_decided:
                return  # the new holder needs the time to its deadline
            if not holding:  # The order ended before it could be taken over.
                is_gone = request.if_abandoned or not self._readers.has_holder(order)
                self._verdicts.speak_for_heir(order, now, is_holder_gone=is_gone)
                if replica.safe_verdict(order) != record.verdict:
                    return  # The claim comes back here once that verdict is safe.
        del self.claims[order.name]
        if not claim.is_wanted:
            if holding and order.side == REQUESTER:
                self._holders.release(order, now)
        elif not connection.closed:
            is_heir = request.take_over and request.claim > 0 and not holding
            reading = is_heir and not self._readers.has_holder(order)
            self._grant(order, connection, request, holding, now, reading=reading)
        self._take_up(self._in_line.pop(order.name, {}).values(), now)

    def _grant(
        self,
        order: LinkOrder,
        connection: ClientConnection,
        request: client.Resume,
        holding: bool,
        now: int,
        *,
        reading: bool = False,
    ) -> None:
        answer = status(self._end, order, now, holding=holding)
        # The client counts from when it asked, which may be long ago.
        waited_ns = max(connection.clock.at_least(now) - request.now, 0)
        remaining_ns = deadlines.remaining_ns(order, now) + waited_ns
        answer.remaining_ms = None if reading and order.expires is None else remaining_ns / MS
        answer.last_seen = statements.landmark(self._end.link, order)
        answer.reading = reading or (not holding and answer.state != "running")
        if holding and _is_short(order, connection, request, now):
            is_proof = order.standing or order.side == REQUESTER
            self._end.old_disks.note_short(order, is_proof=is_proof)
        if holding and request.take_over:
            order.stated_deadline = request.deadline or request.now + remaining_ns
        elif holding and not order.stated_deadline:
            order.stated_deadline = request.deadline or 0
        _answer(connection, request, answer)
        if holding or answer.reading:
            self._readers.attach(order, connection, now, request.send_from)

    def reconsider(self, now: int) -> None:
        """A new session has caught up, so a take-over that it lacks can still be called off."""
        for name, claim in list(self.claims.items()):
            is_moot = claim.connection.closed or not claim.is_wanted
            if self.claims.get(name) is claim and (is_moot or claim.request.if_abandoned):
                order = self._end.book.open.get(name)
                if order and order.holder == claim.connection.client:
                    continue  # It is not lacking.
                self._start_over(name, now)

    def hung_up(self, connection: ClientConnection, now: int) -> None:
        """Those in line behind its claims need wait no longer."""
        for name in list(self._in_line):
            if (claim := self.claims.get(name)) and claim.connection is connection:
                self._take_up(self._in_line.pop(name).values(), now)

    def _start_over(self, name: str, now: int) -> None:
        self._take_up([self.claims.pop(name), *self._in_line.pop(name, {}).values()], now)

    def _take_up(self, claims: Iterable[_Claim], now: int) -> None:
        for claim in claims:
            connection, request = claim.connection, claim.request
            if connection.closed or not claim.is_wanted:
                continue
            if order := self._end.book.find(request.order):
                self.resume(order, connection, request, now)
            else:
                _answer(connection, request, client.Status(request.order, "unknown"))

    def ask_again(self, now: int) -> None:
        """A new epoch is safe: repeat the take-overs that the lead may have ignored."""
        end = self._end
        for name, claim in list(self.claims.items()):
            order, who = end.book.open.get(name), claim.connection.client
            is_stranger = order and order.side == REQUESTER and order.holder != who
            if is_stranger and claim.request.take_over and not claim.needs_the_time:
                end.role.tell(TakeOver(name, who, claim.request.lifeline), now)

    def _believed(
        self,
        order: LinkOrder,
        connection: ClientConnection,
        ack: client.Ack | client.Resume,
        now: int,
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
            return Acked(order.name, order.side, AckCursor(through, lost), for_good)
        cursor = replace(_cursor(order, through, lost, ack), period=ack.period)
        return rules.settling(order.record, Acked(order.name, order.side, cursor, for_good))

    def _publish(self, order: LinkOrder, acked: Acked, now: int) -> LinkOrder:
        """Returns the order, which this opens again if it was filed."""
        end, cursor = self._end, acked.cursor
        pace = Pace.URGENT if cursor.lost else self._pace(order, cursor)
        order = end.replica.publish(acked, pace) or order
        if order.record.failure or not order.attended:
            end.replica.flush()
        end.changed(order, now)
        return order

    def _pace(self, order: LinkOrder, cursor: AckCursor) -> Pace:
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


def _answer(connection: ClientConnection, request: client.Resume, answer: client.Status) -> None:
    answer.claim = request.claim
    connection.send(answer)


def _is_short(
    order: LinkOrder, connection: ClientConnection, request: client.Resume, now: int
) -> bool:
    """Whether the client has come back without all of an order whose ends both restarted."""
    record = order.record
    if not record.both_ends_restarted:
        return False
    if order.standing:
        return has_periods_left(order, now)
    is_new = request.take_over or request.watching or record.notes.reader != (0, connection.client)
    if order.side == RECEIVER and (is_new or rules.missing(record) <= 0):
        return False  # Another client may have had the rest.
    return max(order.cursor.through, request.through, request.send_from) < record.ticket.terms.pairs


def _cursor(
    order: LinkOrder, through: int, lost: tuple[Lost, ...], ack: client.Ack | client.Resume
) -> AckCursor:
    if isinstance(ack, client.Resume):  # which says nothing of voids
        return AckCursor(through, lost, 0, through)
    if ack.void_saved is None:
        return AckCursor(through, lost)
    return AckCursor(through, lost, rules.told(order.far_cursor, through, ack.void_saved), through)


def _omits_unknown_runs(ack: client.Ack | client.Resume, order: LinkOrder) -> bool:
    """Whether two old disks may have lost runs that the client no longer lists either."""
    return ack.settled > order.cursor.through


def _knows_more(link: str, client_id: str, request: client.Resume, order: LinkOrder) -> bool:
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
    return held and unheard_of and record.both_ends_restarted and not record.verdict


def _may_have_been_fulfilled(order: LinkOrder, acked: Acked | None, seen: int, now: int) -> bool:
    """Old disks may have lost that verdict, which a new holder could contradict.

    The holder may have heard `complete` too, and only have yet to take the pairs that it has seen.
    """
    record = order.record
    if not record.both_ends_restarted:
        return False
    if order.standing:
        return not has_periods_left(order, now)
    if acked:
        rules.apply(record := replace(record), acked)
    has_all = max(record.cursors[order.side].through, seen) >= record.committed
    return has_all and rules.missing(record) <= 0

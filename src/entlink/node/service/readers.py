"""The connections that read one link's orders, and what each has been told so far."""

from msgspec import Struct, field
from msgspec.structs import replace

from entlink.link import stages, troubles
from entlink.link.end import End
from entlink.link.hardware.qubits import Hold
from entlink.link.history import rules
from entlink.link.history.replica import SERVING
from entlink.link.order import LinkOrder
from entlink.model.limits import ANSWER_PATIENCE_NS, VERDICT_GRACE_NS
from entlink.model.orders import Lost, Reason
from entlink.model.refusals import kept_waiting, refusal
from entlink.model.runs import Runs, covers
from entlink.model.slotted import Slotted
from entlink.model.time import MS, NEVER
from entlink.node.connection import ClientConnection
from entlink.node.lags import Lags
from entlink.node.service import handover, losses, statements
from entlink.node.service.prospects import (
    is_accepted,
    is_called_off,
    is_patient,
    last_answer_ns,
    may_be_served,
    reason_to_give_up,
    why_given_up,
)
from entlink.node.service.status import outcome, status
from entlink.node.service.tally import Tally
from entlink.wire import client_messages as client
from entlink.wire.channel import Pace
from entlink.wire.records import (
    RECEIVER,
    REQUESTER,
    Decided,
    Notes,
    RecordedVerdict,
    Seat,
)


class Reader(Struct):
    connection: ClientConnection
    sent: int
    """The position of the next pair to send."""
    announced: bool
    holds: bool
    """Whether the client is the holder, for all that it has been told."""
    backlog_end: int = 0
    """The pairs before this were made before the client came."""
    came_at: int = -NEVER
    """A later client gets stored pairs only once the peer has heard of it, by its word since."""
    unsent: list[Hold] = field(default_factory=list)
    untaken: list[Hold] = field(default_factory=list)
    void: tuple[Lost, ...] = ()
    settled: int = 0
    more: bool = False
    concluded: bool = False
    has_period: bool = False


class Readers(metaclass=Slotted):
    def __init__(self, end: End, tally: Tally, lags: Lags) -> None:
        self._end = end
        self._tally = tally
        self._lags = lags
        self.by_order: dict[str, Reader] = {}
        self._watchers: dict[str, list[Reader]] = {}
        """Clients whose place another has taken. They hear only voids and the outcome."""

    def __contains__(self, order: LinkOrder) -> bool:
        return order.name in self.by_order

    def connection_of(self, order: LinkOrder) -> ClientConnection | None:
        reader = self.by_order.get(order.name)
        return reader.connection if reader else None

    def is_unannounced(self, order: LinkOrder, connection: ClientConnection) -> bool:
        reader = self.by_order.get(order.name)
        return reader is not None and reader.connection is connection and not reader.announced

    def has_holder(self, order: LinkOrder) -> bool:
        reader = self.by_order.get(order.name)
        return reader is not None and reader.connection.client == order.holder

    def has_told_the_end(self, order: LinkOrder, connection: ClientConnection) -> bool:
        reader = self.by_order.get(order.name)
        return reader is not None and reader.connection is connection and reader.concluded

    def open(
        self, order: LinkOrder, connection: ClientConnection, resume_from: int | None = None
    ) -> None:
        """Send the order to this connection. The lead takes a new order to have its readers."""
        sent = max(order.cursor.through, resume_from or 0)
        holds = order.side == REQUESTER and connection.client == order.holder
        reader = self.by_order[order.name] = Reader(
            connection, sent, resume_from is not None, holds
        )
        reader.backlog_end = order.record.committed
        connection.reading[order.name] = self._end.link
        order.attend(True)
        if order.side == RECEIVER:
            connection.incoming.add(order.name)
            if self._watchers:
                self.stop_watching(order, connection)
            if order.record.notes.seats[RECEIVER].client != connection.client:
                self._note_seat(order, connection)
        elif resume_from is not None and (order.is_left or order.seat.client != connection.client):
            self._note_seat(order, connection)  # It may be a holder that has let go, and reads on.

    def attach(
        self,
        order: LinkOrder,
        connection: ClientConnection,
        now: int,
        resume_from: int | None = None,
        *,
        is_afresh: bool = False,
    ) -> None:
        """Send an order that is under way to this connection, in place of any other.

        A client that comes `is_afresh` does not say what it has had. If it has read a standing
        order before and let go, it therefore counts as its own successor.
        """
        if (last := self.by_order.get(order.name)) and last.connection is not connection:
            is_another, held = last.connection.client != connection.client, last.holds
            if is_another and held:
                self.report(order, now)  # The old holder hears that it is replaced, or the outcome.
            _say_whether_more_may_follow(order, last, False)
            if is_another and last.announced and not held:
                self.watch(order, last.connection, now)
        self._unlink(order.name)
        is_own = order.side == RECEIVER and order.seat.client == connection.client
        if is_afresh and is_own and order.standing:
            self._note_seat(order, connection)
        self.open(order, connection, resume_from)
        if order.stored and order.side == RECEIVER and order.seat.generation:
            self.by_order[order.name].came_at = now
            self._end.peer_word.want(now, now)
        self._end.attend(order, True, now)
        self._end.changed(order, now)

    def detach(self, order: LinkOrder, now: int) -> None:
        self._unlink(order.name)
        order.note_left(now)
        self._end.replica.flush()
        self._end.attend(order, False, now)
        self._end.changed(order, now)

    def offer_again(self, order: LinkOrder) -> None:
        """The order has been accepted anew, perhaps in other bases than its reader was told."""
        if reader := self.by_order.get(order.name):
            reader.announced = False

    def watch(
        self, order: LinkOrder, connection: ClientConnection, now: int, claim: int = 0
    ) -> None:
        """Tell a client that another reads the order."""
        news = status(self._end, order, now)
        news.attended, news.claim = True, claim
        connection.send(news)
        self.stop_watching(order, connection)
        self._watchers.setdefault(order.name, []).append(Reader(connection, 0, True, False))

    def stop_watching(self, order: LinkOrder, connection: ClientConnection) -> None:
        watchers = self._watchers.pop(order.name, [])
        others = (each for each in watchers if each.connection is not connection)
        if watchers := [each for each in others if not each.connection.closed]:
            self._watchers[order.name] = watchers

    def hand_over(self, order: LinkOrder, hold: Hold, now: int) -> None:
        record = order.record
        if record.ticket.terms.round is not None:
            hold.clock = self._end.clock.name
            if handover.overdraws(self._end, hold):
                hold.limit = now
            if record.ended or record.verdict:  # That news has waited for a late herald.
                self._end.alarms[self.report, order] = now
        if reader := self.by_order.get(order.name):
            reader.unsent.append(hold)
            if reader.announced:
                self._send_stored(order, reader, now)

    def taken(self, order: LinkOrder, through: int, lost: Runs, at: int) -> None:
        """The application had, or had lost, the stored pairs before `through` by that time.

        A leg's wait for its round is a part of its hold, and no lag of the application.
        """
        reader = self.by_order.get(order.name)
        while reader and reader.untaken and reader.untaken[0].end <= through:
            hold = reader.untaken.pop(0)
            in_time = not (lost and covers(lost, hold.position))
            if at >= hold.chosen_at:
                hold.taken_at = hold.since
                if order.side == RECEIVER and (in_time or not hold.is_early):
                    self._lags.taken(order.app, at - hold.chosen_at, at, in_time=in_time)
            elif in_time:
                hold.taken_at = max(at, hold.since)
                self._lags.taken(order.app, at - hold.since, at, in_time=True)
            elif order.terms.round is None:
                self._lags.taken(order.app, at - hold.since, at, in_time=False)

    def report(self, order: LinkOrder, now: int) -> None:
        """Tell the order's reader whatever is safe and new to it."""
        if self._watchers and order.name in self._watchers:
            self._report_to_watchers(order)
        if (reader := self.by_order.get(order.name)) is None:
            return
        record, is_open = order.record, order.name in self._end.book.open
        if record.holder.earlier and self._dismiss_if_replaced(order, reader, now):
            return
        through = record.cursors[order.side].through
        if record.ended if order.standing else through >= record.ticket.terms.pairs:
            reader.connection.incoming.discard(order.name)  # Its end waits only for the requester.
        if reader.announced or self._announce(order, reader, now):
            if order.standing and not reader.has_period:
                self._send_period(order, reader, now)
            is_behind = reader.sent < record.committed or reader.sent < order.heralded
            send = self._send_stored if order.stored else self._send_measured
            if not is_behind or send(order, reader, now):
                far = 1 - order.side
                if (
                    record.cursors[far].lost
                    or record.settled.position
                    or record.notes.voided_through[far]
                ):
                    self._send_void(order, reader)
                if reader.sent > through and is_called_off(self._end, order):
                    self.urge(order, expired=True)
                if record.ended and not reader.concluded and self._end.replica.is_firm(order):
                    self._conclude(order, reader)
            if record.verdict:
                more = is_open and not losses.is_fulfilled_as_recorded(record)
                _say_whether_more_may_follow(order, reader, more)
        if is_open and record.verdict and rules.is_flawless(record):
            if reader.concluded and self._end.replica.safe_verdict(order):
                self._unlink(order.name)
        elif not is_open:
            if not (record.verdict or record.failure):  # The peer has forgotten how it ended.
                reader.connection.send(client.Status(order.name, "unknown"))
            elif reader.announced and not reader.concluded and record.failure:
                self._conclude(order, reader)  # The peer forgot it before its end was safe.
            self._unlink(order.name)

    def urge(self, order: LinkOrder, *, expired: bool = False, crowded: bool = False) -> None:
        """Ask the order's reader to give up pairs."""
        if reader := self.by_order.get(order.name):
            void = replace(_void(order, reader), expired=expired, crowded=crowded)
            void.cancelled = order.record.notes.cancelled
            reader.connection.send(void)

    def _note_seat(self, order: LinkOrder, connection: ClientConnection) -> None:
        if order.name in self._end.book.open:
            seat = losses.next_seat(self._end, order, connection.client, connection.lifeline)
            seats = (Seat(), seat) if order.side == RECEIVER else (seat, Seat())
            self._end.replica.note(order, Notes(seats))

    def _report_to_watchers(self, order: LinkOrder) -> None:
        state, reason = outcome(self._end, order)
        is_open = order.name in self._end.book.open
        for watcher in self._watchers[order.name]:
            self._send_void(order, watcher)
            if not watcher.concluded and state != "running":
                watcher.concluded = True
                watcher.connection.send(client.Ended(order.name, state, reason))
            elif not (watcher.concluded or is_open):
                watcher.connection.send(client.Status(order.name, "unknown"))
        if not is_open:
            del self._watchers[order.name]

    def _dismiss_if_replaced(self, order: LinkOrder, reader: Reader, now: int) -> bool:
        """Tell a holder of a take-over, once that is safe. Returns whether it reads no more."""
        is_replaced = reader.holds and reader.connection.client != order.record.holder.client
        if not (is_replaced and self._end.replica.is_safe(order)):
            return False
        reader.holds = False
        reader.connection.send(news := status(self._end, order, now))
        if news.state == "running":
            self.detach(order, now)
        return news.state == "running"

    def _announce(self, order: LinkOrder, reader: Reader, now: int) -> bool:
        """Acknowledge or offer an order that is shared and accepted. Returns whether it did."""
        record, replica, connection = order.record, self._end.replica, reader.connection
        if not (replica.is_shared(order) and replica.is_safely_settled(order)):
            return False
        given_up = (order.side == REQUESTER and why_given_up(order)) or None
        if order.side == REQUESTER and replica.is_unpaired(order) and not order.is_shared:
            given_up = given_up or Reason.NO_SUCH_LINK
        if given_up or not is_accepted(order):  # The client may have missed that refusal.
            if not (record.ended and replica.is_safe(order)):
                alarm, at = (self._give_up_on_receiver, order), now + VERDICT_GRACE_NS
                if is_patient(record.ticket) and order.expires:
                    at = order.expires - last_answer_ns(order.terms, self._end.calibration)
                    at = max(at, now + min(order.terms.deadline_ns // 2, ANSWER_PATIENCE_NS))
                self._end.alarms.setdefault(alarm, at)
                return False
            if may_be_served(order) or (record.both_ends_restarted and not given_up):
                reader.announced = True  # Lost disks may have taken its acceptance with them.
                return True
            failure = given_up or record.failure  # Its periods may just have run out.
            self._refuse(order, connection, failure or Reason.LINK_DOWN, now)
            return False
        self.tell_admission(order, reader, now)
        return True

    def tell_admission(self, order: LinkOrder, reader: Reader, now: int) -> None:
        record, connection = order.record, reader.connection
        if order.side == REQUESTER:
            order.acknowledged = True
            self._tally.counters["acknowledged"] += 1
            answer = client.Acknowledged(order.name, record.chance, record.opened, order.unchecked)
            if self._end.ration.flows:
                answer.stands_ms = self._tally.next_turn_ms(connection, record.ticket, now)
            connection.send(answer)
        else:
            offer = client.Incoming(
                order.name, self._end.config.peer, record.ticket.terms, order.bases
            )
            offer.opened, offer.doubted = record.opened, record.both_ends_restarted
            offer.period = order.cursor.period
            if reader.sent or order.cursor.through:  # An earlier client has had some pairs.
                offer.position, offer.lost = reader.sent, order.cursor.lost
                offer.settled = record.settled.position
                offer.last_seen = statements.landmark(self._end.link, order)
            connection.send(offer)
            if 0 < order.margin_ns < 4 * connection.clock.blur_ns(connection.heard_at, now):
                connection.ping(now)
        reader.announced = True

    def _give_up_on_receiver(self, order: LinkOrder, now: int) -> None:
        """A restart may have undone the receiver's refusal, so this end fails the order."""
        reader, record = self.by_order.get(order.name), order.record
        is_unanswered = order.side == REQUESTER and reader and not reader.announced
        if is_unanswered and not (record.ended or is_accepted(order)):
            self._end.cancel(order, troubles.of_link(self._end, now) or Reason.NOT_ACCEPTING, now)

    def _refuse(
        self, order: LinkOrder, connection: ClientConnection, reason: Reason, now: int
    ) -> None:
        """A client gives a verdict after `link_down`. Otherwise both disks must have one first."""
        replica = self._end.replica
        if reason is not Reason.LINK_DOWN and order.record.verdict is None:
            verdict = RecordedVerdict("failed", reason, refused=True)
            replica.publish(Decided(order.name, verdict), Pace.LATER)
        recorded = replica.state is SERVING and order.name not in replica.unsafe_verdicts
        if recorded or order.name not in self._end.book.open:
            ticket = order.record.ticket
            quote = kept_waiting(ticket.terms) if reason is Reason.OVERLOADED else refusal(reason)
            if (
                earlier := self._tally.refusal_of(order.name)
            ) and earlier.answer.quote.reason is reason:
                quote = earlier.answer.quote  # That knew the cause.
            told = self._tally.earlier_refusal(
                ticket, connection.client, order.record.submitted or 0
            )
            is_counted = told is not None or order.side == RECEIVER  # at the requester's node
            # Its holder's verdict has made it a failure, which its row counts.
            is_counted |= reason is Reason.DEADLINE and not rules.was_refused(order.record)
            self._tally.refuse(connection, ticket, quote, now, is_counted=is_counted)
            self._unlink(order.name)

    def _send_period(self, order: LinkOrder, reader: Reader, now: int) -> None:
        if period := handover.period(self._end, order, now):
            reader.has_period = True
            reader.connection.send(period)

    def _send_stored(self, order: LinkOrder, reader: Reader, now: int) -> bool:
        """Returns whether every known pair has now been sent. A qubit is handed over once."""
        end, connection = self._end, reader.connection
        while reader.unsent:
            hold = reader.unsent[0]
            if reader.sent < hold.position:
                self._send_lost(order, reader, hold.position)
            # Pairs that were voided while the order had no reader stay lost.
            is_next = reader.sent == hold.position >= order.record.notes.voided_through[order.side]
            if is_next and now < hold.limit:
                if reader.came_at > -NEVER and not end.peer_word.is_since(reader.came_at):
                    end.alarms[self.report, order] = min(now + MS, hold.limit)
                    return False
                if connection.clock.blur_ns(connection.heard_at, now) > (hold.limit - now) / 4:
                    connection.ping(now)  # Its clock may have used up half of the time left.
                    end.alarms[self.report, order] = hold.limit
                    return False
                connection.send(handover.stored_pairs(end, hold, hold.limit, connection, now))
                reader.untaken.append(hold)
                hold.sent_to = connection.client
                order.note_sent(hold.position, hold.end)
                reader.sent = hold.end
                self._count(order, hold.end - hold.position)
            del reader.unsent[0]
        known = order.heralded
        if (
            known < order.record.committed
            and end.replica.is_firm(order)
            and order not in end.grants
        ):
            known = order.record.committed
        if reader.sent < known:
            self._send_lost(order, reader, known)
        return reader.sent >= order.record.committed

    def _send_lost(self, order: LinkOrder, reader: Reader, stop: int) -> None:
        start = max(reader.sent, order.cursor.through)
        for pairs in handover.lost_pairs(self._end, order, reader.connection.client, start, stop):
            reader.connection.send(pairs)
        reader.sent = stop

    def _send_measured(self, order: LinkOrder, reader: Reader, now: int) -> bool:
        """Returns whether every safe pair has now been sent."""
        reader.sent = max(reader.sent, order.cursor.through)
        for commit in order.record.commits:
            if commit.stamp > self._end.replica.safe_stamp:
                break
            if commit.end > reader.sent:
                is_backlog = commit.end <= reader.backlog_end
                if is_backlog and not reader.connection.has_room_for(len(commit.seqs), now):
                    return False
                who = reader.connection.client
                pairs = handover.measured_pairs(self._end, order, who, commit, reader.sent)
                if pairs is None:
                    return False
                reader.connection.send(pairs)
                if type(pairs) is client.MeasuredPairs:
                    new_from = max(pairs.position, order.sent[-1].end if order.sent else 0)
                    self._count(order, max(commit.end - new_from, 0))
                    order.note_sent(pairs.position, commit.end)
                reader.sent = commit.end
        return True

    def _count(self, order: LinkOrder, pairs: int) -> None:
        if order.side == REQUESTER:  # Each pair is counted at one end only.
            self._tally.counters["pairs"] += pairs

    def _send_void(self, order: LinkOrder, reader: Reader) -> None:
        """A client forgets its own settled runs, so it hears of that only once it is safe."""
        runs, settled = losses.void(self._end.link, order), order.record.settled
        is_safe = reader.sent > settled.committed
        if order.standing and settled.position != reader.settled:  # Its pairs need no commit.
            is_safe = self._end.replica.is_safely_settled(order)
        position = settled.position if is_safe else reader.settled
        if runs != reader.void or position != reader.settled:
            reader.void, reader.settled = runs, position
            cancelled = order.record.notes.cancelled
            reader.connection.send(replace(_void(order, reader), cancelled=cancelled))

    def _conclude(self, order: LinkOrder, reader: Reader) -> None:
        """Tell a holder what it needs for its verdict, and any other reader the outcome."""
        record, connection = order.record, reader.connection
        event: client.Complete | client.Ended
        if record.failure:
            connection.incoming.discard(order.name)  # The order's verdict may take a while.
        if order.side == RECEIVER or order.holder != connection.client:
            state, reason = outcome(self._end, order)
            if state == "running":
                return
            event = client.Ended(order.name, state, reason, record.committed)
        elif record.verdict and record.verdict.state != "unconfirmed" and not record.failure:
            return  # The holder has spoken, as only it can for a sealed order.
        elif reason := record.failure or reason_to_give_up(order):
            event = client.Ended(order.name, "failed", reason, record.committed)
        elif stages.is_complete(order):
            event = client.Complete(order.name, record.committed)
        else:
            return
        reader.concluded = True
        connection.incoming.discard(order.name)
        connection.send(event)

    def _unlink(self, name: str) -> None:
        if reader := self.by_order.pop(name, None):
            reader.connection.reading.pop(name, None)
            reader.connection.incoming.discard(name)


def _say_whether_more_may_follow(order: LinkOrder, reader: Reader, more: bool) -> None:
    """While a link is down, a failed order stays open for longer than a client would guess."""
    if more != reader.more:
        reader.more = more
        reader.connection.send(_void(order, reader))


def _void(order: LinkOrder, reader: Reader) -> client.Void:
    in_doubt = losses.in_doubt(order, reader.void)
    return client.Void(order.name, reader.void, reader.settled, reader.more, in_doubt=in_doubt)

"""Recording the verdicts of one link's orders: the holder's, or its node's once it is lost."""

from entlink.link.end import End
from entlink.link.history import deadlines
from entlink.link.old_disks import is_from_backups
from entlink.link.order import LinkOrder
from entlink.model.limits import (
    DEADLINE_SLACK_NS,
    HOUSEKEEPING_NS,
    SILENT_HOLDER_NS,
    VERDICT_GRACE_NS,
)
from entlink.model.orders import Reason
from entlink.model.time import NEVER
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.service import statements
from entlink.node.service.pulses import Pulses
from entlink.node.service.readers import Readers
from entlink.node.service.status import status
from entlink.node.service.tally import Tally
from entlink.wire import client_messages as client
from entlink.wire.channel import Pace
from entlink.wire.records import RECEIVER, REQUESTER, Decided, RecordedVerdict

MUTE_HOLDER_NS = SILENT_HOLDER_NS - 5 * HOUSEKEEPING_NS
"""Its pings take the rest of that time."""


class Verdicts:
    def __init__(self, end: End, readers: Readers, tally: Tally, clients: Clients) -> None:
        self.listening_since = 0
        """When this end caught up, or was last unable to hear its clients."""
        self._end = end
        self._readers = readers
        self._tally = tally
        self._clients = clients
        self._pulses = Pulses()
        self.unrecorded: dict[str, ClientConnection] = {}
        """By order, the holder that is waiting for `recorded`."""
        self._undecided: set[LinkOrder] = set()  # of a removed link

    def decide(
        self, order: LinkOrder, connection: ClientConnection, request: client.Verdict, now: int
    ) -> None:
        """Record the holder's verdict. A receiver can only recall a failure."""
        end, record = self._end, order.record
        if order.side == RECEIVER:
            if record.both_ends_restarted and not record.ended and request.outcome == "failed":
                end.cancel(order, request.reason or Reason.HISTORY_LOST, now)
            connection.send(client.Recorded(order.name))
            return
        submitted = request.submitted
        if submitted is not None and not statements.is_placing(
            record, connection.client, submitted
        ):
            connection.send(client.Recorded(order.name))  # It is about a repeat of the order's ID.
            return
        if connection.client != record.holder:  # It gave up before it heard that it was replaced.
            if request.outcome == "failed" and not record.verdict:
                end.cancel(order, Reason.CANCELLED, now)
            connection.send(client.Recorded(order.name))
            return
        verdict = statements.verdict(end, order, request, now)
        if (
            verdict.state != request.outcome
            and record.both_ends_restarted
            and not order.seen_unfulfilled
        ):
            # The holder may lie, or old disks may have lost a client that had the receiver's pairs.
            verdict = RecordedVerdict("unconfirmed", Reason.HISTORY_LOST)
        if record.verdict is None or record.verdict.state == "unconfirmed":
            wait_ns, terms = None, record.ticket.terms
            if record.submitted is not None and not terms.is_resumable:  # on its holder's clock
                wait_ns = min(max(request.now - record.submitted, 0), terms.deadline_ns)
            self._tally.decided(record, verdict, wait_ns, now)
            self._undecided.discard(order)
        elif not record.verdict.refused:
            verdict = record.verdict
        self.unrecorded[order.name] = connection
        end.watch.forget(order)
        if verdict != record.verdict:
            order = end.replica.publish(Decided(order.name, verdict), Pace.TWICE) or order
        end.changed(order, now)

    def count_if_peers(self, order: LinkOrder, now: int) -> None:
        """The other end of a removed link may give the verdict, which is counted here too."""
        verdict, was_undecided = order.record.verdict, order in self._undecided
        self._undecided.discard(order)
        if verdict and verdict.state != "unconfirmed":
            if was_undecided:
                self._tally.decided(order.record, verdict, None, now)
        elif order.side == REQUESTER and order.name in self._end.book.open:
            self._undecided.add(order)

    def confirm(self, order: LinkOrder) -> None:
        """Say `recorded` once it is safe. A closing client first hears of its last stored pairs."""
        end, record = self._end, order.record
        if order.name not in self.unrecorded or end.replica.safe_verdict(order) != record.verdict:
            return
        is_over = order.name not in end.book.open or (record.ended and end.replica.is_safe(order))
        if is_over or not order.stored:
            self.unrecorded.pop(order.name).send(client.Recorded(order.name))

    def speak_for_waiting_heir(self, order: LinkOrder, now: int) -> None:
        """It has said that the holder is gone, but had every pair and so could not take over."""
        reader = self._readers.connection_of(order)
        is_heir = reader and reader.client != order.holder
        if is_heir and order.side == REQUESTER and self._end.replica.is_safe(order):
            self.fulfil_for_lost_holder(order, now)
            if order.record.failure and order.only_holder_knows and not order.record.verdict:
                self._speak(order, RecordedVerdict("unconfirmed", Reason.HISTORY_LOST), now)

    def fulfil_for_lost_holder(self, order: LinkOrder, now: int) -> None:
        """Both applications have every pair, and the holder was gone before it could time out.

        On a removed link an earlier process may have told it `failed`, on a disk that is lost.
        """
        record = order.record
        is_in_time = deadlines.remaining_ns(order, now) > 0 and not order.uncertainty_ns
        is_sure = is_in_time and (order.saw_removal or not record.notes.removed)
        if is_sure and statements.is_complete(order) and not record.verdict:
            self._speak(order, RecordedVerdict("fulfilled"), now)

    def recall(self, now: int) -> None:
        """A holder that is told that its order runs repeats a lost verdict, or else lets go.

        Before its deadline, one that is still placing the order could take that for its answer.
        An order that two backups have ended has no other to get.
        """
        for order in self._end.book.open.values():
            record = order.record
            is_peers = record.notes.removed and record.verdict == RecordedVerdict("unconfirmed")
            if order.side != REQUESTER or (record.verdict and not is_peers):
                continue
            holder = self._clients.find(order.app, order.holder)
            is_due = now >= deadlines.passed_at(order) or (record.ended and is_from_backups(record))
            if holder and is_due and not self._readers.has_holder(order):
                holder.send(status(self._end, order, now, holding=True))

    def note_missing(self, now: int) -> None:
        self._pulses.begin_round()
        for order in list(self._end.book.open.values()):
            if self._is_holder_mute(order, now):
                self.speak_for_holder(order, now)
            if order.record.both_ends_restarted and order.record.failure:
                self._review_doubt(order, now)
            self.await_verdict(order, now)

    def stop_awaiting(self, ended_by: int, now: int) -> None:
        """On a removed link no client is waited for until a deadline, which may be a guess."""
        for order in list(self._end.book.open.values()):
            is_undecided = order.side == REQUESTER and not order.record.verdict
            is_old = order.quiet_since is not None and order.quiet_since <= ended_by
            if is_undecided and is_old and self._holder_lost_at(order, ended_by) <= now:
                self.speak_for_holder(order, now)

    def _is_holder_mute(self, order: LinkOrder, now: int) -> bool:
        """Whether it runs, long past its deadline, and still gives no verdict."""
        end, record = self._end, order.record
        if order.side != REQUESTER or record.verdict or not record.ended:
            return False
        is_overdue = now >= max(deadlines.passed_at(order), self.listening_since) + MUTE_HOLDER_NS
        holder = self._clients.find(order.app, order.holder) if is_overdue else None
        if holder is None or not order.only_holder_knows or end.trouble(now) is Reason.LINK_DOWN:
            return False  # With the peer down, its verdicts come only a few at a time.
        return (self._pulses.take(order, holder, now) or 0) >= 2

    def _review_doubt(self, order: LinkOrder, now: int) -> None:
        """With no holder, the station or the time may show that it cannot have been fulfilled."""
        end = self._end
        is_timed = order.standing and not order.uncertainty_ns
        is_early = is_timed and statements.has_periods_left(order, now)
        if is_early or end.old_disks.had_too_few(order.record):
            statements.note_short(end, order)
        order.seen_unfulfilled |= is_early or statements.was_short(end, order)

    def await_verdict(self, order: LinkOrder, now: int) -> None:
        """Give an ended order a verdict once its holder is lost, or could only say `failed`."""
        end, record = self._end, order.record
        if order.side != REQUESTER or record.verdict or not record.ended:
            return
        deadline = deadlines.passed_at(order)
        if order.only_holder_knows:
            due = max(self._holder_lost_at(order, deadline), deadline + DEADLINE_SLACK_NS)
        elif end.replica.is_safe(order) and order.name in end.book.open:
            told_at = (order.quiet_since or now) if order in self._readers else order.left_at
            if not order.acknowledged and self._holder_lives(order) is not False:
                # It may have given up while this node was down, and has yet to find it and say why.
                deadline = max(deadline, self.listening_since + VERDICT_GRACE_NS)
            due = min(self._failure_told_at(order, told_at), deadline)
        else:
            return
        if due <= now:
            self.speak_for_holder(order, now)
        elif due < now + HOUSEKEEPING_NS:
            end.alarms[self.await_verdict, order] = due

    def speak_for_holder(self, order: LinkOrder, now: int) -> None:
        """Where only the holder could know the outcome, say that nobody does."""
        failed = RecordedVerdict("failed", order.record.failure)
        self._speak(
            order, RecordedVerdict("unconfirmed") if order.only_holder_knows else failed, now
        )

    def _speak(self, order: LinkOrder, verdict: RecordedVerdict, now: int) -> None:
        if verdict.state != "unconfirmed":
            self._tally.decided(order.record, verdict, None, now)
            self._undecided.discard(order)
        self._end.replica.publish(Decided(order.name, verdict), Pace.URGENT)
        self._end.changed(order, now)

    def _holder_lives(self, order: LinkOrder) -> bool | None:
        """None if there is no telling, as of one on another machine that is not connected."""
        if order.is_released or order.app not in self._clients.config.applications:
            return False
        return self._readers.has_holder(order) or self._end.host.is_alive(order.record.lifeline)

    def _holder_lost_at(self, order: LinkOrder, silent_since: int) -> int:
        """One that may only be cut off gets longer than one that was seen to go."""
        if lives := self._holder_lives(order):
            return NEVER
        if lives is False or order.holder_left:
            return max(order.left_at, self.listening_since) + VERDICT_GRACE_NS
        return max(silent_since, self.listening_since) + SILENT_HOLDER_NS

    def _failure_told_at(self, order: LinkOrder, silent_since: int) -> int:
        """A failure is true whatever has become of the holder, so that waits only for a while."""
        if self._holder_lives(order):
            return max(silent_since, self.listening_since) + SILENT_HOLDER_NS
        return max(order.left_at, self.listening_since) + VERDICT_GRACE_NS

"""Records the verdicts of one link's orders, and decides how long each holder is waited for.

`link/stages.py` says which verdict a node may then give in the holder's place.
"""

from msgspec.structs import replace

from entlink.link import stages, troubles
from entlink.link.end import End
from entlink.link.history import deadlines, stray_verdicts
from entlink.link.order import LinkOrder
from entlink.link.steps import Steps
from entlink.model.limits import (
    DEADLINE_SLACK_NS,
    HOUSEKEEPING_NS,
    SILENT_HOLDER_NS,
    VERDICT_GRACE_NS,
)
from entlink.model.orders import REASONS_OF_ABSENCE, Reason
from entlink.model.refusals import GIVEN_UP
from entlink.model.time import NEVER, US
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.service import statements
from entlink.node.service.pulses import Pulses
from entlink.node.service.readers import Readers
from entlink.node.service.status import status
from entlink.node.service.tally import Tally
from entlink.wire import client_messages as client
from entlink.wire.records import (
    RECEIVER,
    REQUESTER,
    Decided,
    RecordedVerdict,
    StrayVerdict,
    StrayVerdicts,
)

MUTE_HOLDER_NS = SILENT_HOLDER_NS - 5 * HOUSEKEEPING_NS
"""A holder that answers pings is waited for so long. The pings take up the remaining time."""


class Verdicts:
    def __init__(
        self, end: End, steps: Steps, readers: Readers, tally: Tally, clients: Clients
    ) -> None:
        self.listening_since = 0
        """When this end caught up, or was last unable to hear its clients."""
        self._end = end
        self._steps = steps
        self._readers = readers
        self._tally = tally
        self._clients = clients
        self._pulses = Pulses()
        self.unrecorded: dict[str, list[ClientConnection]] = {}
        """By order, who waits for `recorded`: the holder, and any that hand its verdict in."""
        self._undecided: set[LinkOrder] = set()  # of a removed link

    def decide(
        self, order: LinkOrder, connection: ClientConnection, request: client.Verdict, now: int
    ) -> None:
        """Record the holder's verdict. Any other client can at most stop the order."""
        end, record, who = self._end, order.record, request.client or connection.client
        if request.client:  # Another client hands it in, and has another clock.
            request = replace(request, now=request.said_at)
        has_failed = request.outcome == "failed"
        if order.side == RECEIVER:  # The receiver recalls a failure that old disks may have lost.
            if has_failed and record.both_ends_restarted and not record.ended:
                end.cancel(order, request.reason or Reason.HISTORY_LOST, now)
        elif request.submitted is None or statements.is_placing(record, who, request.submitted):
            if who == record.holder.client:
                self._record(order, connection, request, now)
                return
            if has_failed and not record.verdict:  # A replaced holder has given up.
                end.cancel(order, Reason.CANCELLED, now)
        connection.send(client.Recorded(order.name))

    def keep_stray(self, connection: ClientConnection, said: client.Verdict) -> None:
        """The holder of an order that this end lacks will not be there to say so again."""
        end, book, who = self._end, self._end.book, said.client or connection.client
        if said.outcome != "failed" or not said.reason or said.reason in REASONS_OF_ABSENCE:
            return
        epoch = book.next_epoch if end.replica.is_alone else book.epoch  # later than the order's
        stray = StrayVerdict(said.order, who, said.opened, said.submitted, said.reason, epoch)
        news = stray_verdicts.unexpired((stray,), book.marks.forgotten_through)
        if news and stray not in book.strays and not book.has(said.order):
            end.replica.save(StrayVerdicts(news), urgent=True)
            end.peer.send(StrayVerdicts(news))

    def recall_strays(self, now: int) -> None:
        """Call after a catch-up, which may have brought their orders back."""
        end, strays = self._end, self._end.book.strays
        for order in list(end.book.open.values()) if strays else ():
            record = order.record
            is_open = record.both_ends_restarted and stages.stage_of(record) is not stages.DECIDED
            if is_open and (reason := stray_verdicts.failure_of(record, strays)):
                verdict = RecordedVerdict("failed", reason, may_be_refused=True)
                end.replica.decide(order, verdict, now)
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
        """Say `recorded` once the verdict is safe, and the client has had its last stored pairs."""
        end, record = self._end, order.record
        if order.name not in self.unrecorded or end.replica.safe_verdict(order) != record.verdict:
            return
        is_over = order.name not in end.book.open or (record.ended and end.replica.is_safe(order))
        if is_over or not order.stored:
            for connection in self.unrecorded.pop(order.name):
                connection.send(client.Recorded(order.name))

    def speak_for_heir(self, order: LinkOrder, now: int, *, is_holder_gone: bool) -> None:
        """A client has asked to take over an order that has ended, and awaits the answer."""
        if order.record.verdict or order.name not in self._end.book.open:
            return
        known = stages.knowledge(order)
        if stages.is_past_knowing(order):
            self._end.replica.decide(order, stages.unconfirmed(order.record), now)
        elif known is stages.FAILURE or (is_holder_gone and known is stages.HOLDER_ONLY):
            self._speak(order, now, has_heir=True)

    def speak_for_reading_heir(self, order: LinkOrder, now: int) -> None:
        """The order's reader could not take over from the lost holder, and awaits the outcome."""
        reader = self._readers.connection_of(order)
        is_heir = reader and reader.client != order.holder and self._end.replica.is_firm(order)
        if not (is_heir and _awaits_verdict(order)):
            return
        if order.record.failure:  # Housekeeping may have yet to look for the proof.
            self._end.old_disks.review_failure(order, now)
        known = stages.knowledge(order)  # A client that only reads on is not waiting for a verdict.
        if known is stages.HOLDER_ONLY or (known is not stages.FAILURE and order.claimed_at):
            self._speak(order, now, has_heir=True)

    def keep_house(self, retention_ns: int, now: int) -> None:
        end = self._end
        self._pulses.begin_round()
        for order in list(end.book.open.values()):
            record = order.record
            if record.both_ends_restarted and record.failure:
                end.old_disks.review_failure(order, now)
            # The other end of a removed link may have said `unconfirmed` without asking the holder.
            is_unasked = record.notes.removed and stages.stage_of(record) is not stages.DECIDED
            if order.side == REQUESTER and (is_unasked or not record.verdict):
                self._ask_holder_again(order, now)
                self.await_verdict(order, now)
                if _awaits_verdict(order) and self._is_given_up(order, now - retention_ns, now):
                    self._speak(order, now)

    def await_verdict(self, order: LinkOrder, now: int) -> None:
        """Give an ended order a verdict once its holder is lost, or could only say `failed`."""
        if not _awaits_verdict(order):
            return
        end, deadline = self._end, deadlines.passed_at(order)
        if stages.knowledge(order) is not stages.FAILURE:
            due = max(self._holder_lost_at(order, deadline), deadline + DEADLINE_SLACK_NS)
        elif end.replica.is_safe(order) and order.name in end.book.open:
            told_at = (order.quiet_since or now) if order in self._readers else order.left_at
            if not order.acknowledged and self._holder_lives(order) is not False:
                # The holder may have given up while this node was down, and has yet to say why.
                deadline = max(deadline, self.listening_since + VERDICT_GRACE_NS)
            due = min(self._failure_told_at(order, told_at), deadline)
        else:
            return
        if due <= now:
            self._speak(order, now)
        elif due < now + HOUSEKEEPING_NS:
            end.alarms[self.await_verdict, order] = due

    def count(
        self,
        order: LinkOrder,
        holder: ClientConnection,
        said: client.Verdict,
        verdict: RecordedVerdict,
        now: int,
    ) -> int:
        """Count an order's first verdict. Returns its wait in microseconds, or 0 if unknown."""
        record, terms, wait_ns = order.record, order.terms, None
        is_prompt = not (terms.is_resumable or said.client)  # A repeat comes later.
        if is_prompt and record.submitted is not None and record.submitted >= holder.greeted_at:
            wait_ns = min(max(said.now - record.submitted, 0), terms.deadline_ns)
        self._tally.decided(record, verdict, wait_ns, now)
        return wait_ns // US if wait_ns else 0

    def _record(
        self, order: LinkOrder, holder: ClientConnection, request: client.Verdict, now: int
    ) -> None:
        end, record = self._end, order.record
        verdict, after_us = statements.verdict(end, order, request, now), 0
        if record.verdict is None or record.verdict.state == "unconfirmed":
            after_us = self.count(order, holder, request, verdict, now)
            self._undecided.discard(order)
        elif not record.verdict.refused:
            verdict = record.verdict
            if verdict.state == "failed" and request.submitted is not None:  # It got no answer.
                verdict = RecordedVerdict("failed", verdict.reason, may_be_refused=True)
        if earlier := self.unrecorded.get(order.name):
            earlier[:] = [*(c for c in earlier if not (c.closed or c is holder)), holder]
        else:
            self.unrecorded[order.name] = [holder]
        if verdict != record.verdict:
            if record.ticket.terms.is_resumable:
                after_us = deadlines.age_us(order, now)
            self._steps.decide(order, Decided(order.name, verdict, after_us), now)
        else:
            end.changed(order, now)

    def _speak(self, order: LinkOrder, now: int, *, has_heir: bool = False) -> None:
        if verdict := stages.verdict_without_holder(order, now, has_heir=has_heir):
            if verdict.state != "unconfirmed":
                self._tally.decided(order.record, verdict, None, now)
                self._undecided.discard(order)
            elif order.record.holder.lifeline and not has_heir:
                verdict = replace(verdict, holder_may_live=self._holder_lives(order) is None)
            self._end.replica.decide(order, verdict, now)
            self._end.changed(order, now)

    def _ask_holder_again(self, order: LinkOrder, now: int) -> None:
        """A holder that is told that its order runs repeats a lost verdict, or else lets go.

        Before its deadline, one that is still placing the order could take that for its answer.
        An order that two backups have ended has no other answer to get, once it has waited.
        """
        record = order.record
        is_lost = record.ended and stages.trust_in(record) is stages.Trust.RESTORED
        is_waiting = order.name in self._end.awaits_stores  # So is any request for it.
        is_due = (is_lost and not is_waiting) or now >= deadlines.passed_at(order)
        holder = self._clients.find(order.app, order.holder)
        if holder and is_due and not self._readers.has_holder(order):
            holder.send(status(self._end, order, now, holding=True))

    def _is_given_up(self, order: LinkOrder, ended_by: int, now: int) -> bool:
        """On a removed link no client is waited for until a deadline, which may be a guess."""
        is_old = self._end.book.removed.is_in_force and (order.quiet_since or NEVER) <= ended_by
        is_lost = is_old and self._holder_lost_at(order, ended_by) <= now
        return is_lost or self._is_holder_mute(order, now)

    def _is_holder_mute(self, order: LinkOrder, now: int) -> bool:
        """Whether the holder runs, long past its deadline, and still gives no verdict."""
        is_overdue = now >= max(deadlines.passed_at(order), self.listening_since) + MUTE_HOLDER_NS
        if not is_overdue or stages.knowledge(order) is stages.FAILURE:
            return False
        holder = self._clients.find(order.app, order.holder)
        if holder is None or troubles.of_link(self._end, now) in GIVEN_UP:
            return False  # With the peer down, its verdicts come only a few at a time.
        return (self._pulses.take(order, holder, now) or 0) >= 2

    def _holder_lives(self, order: LinkOrder) -> bool | None:
        """Whether the holder runs. It is None for one on another machine that is not connected."""
        if order.is_released or order.app not in self._clients.config.applications:
            return False
        if order.record.both_ends_restarted and self._clients.find(order.app, order.holder):
            return True  # It may have been told that the order is unknown, and is asked again.
        return self._readers.has_holder(order) or self._end.host.is_alive(
            order.record.holder.lifeline
        )

    def _holder_lost_at(self, order: LinkOrder, silent_since: int) -> int:
        """A holder that may only be cut off gets longer than one that was seen to go."""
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


def _awaits_verdict(order: LinkOrder) -> bool:
    return order.side == REQUESTER and order.record.ended and not order.record.verdict

"""Moves one order through its `stages`, from its beginning and as the node speaks of it."""

from collections.abc import Callable
from typing import Any, ClassVar

from entlink.client import events
from entlink.client.deciding import Deciding
from entlink.client.order import ClientOrder, Outcome, OutcomeState
from entlink.client.past import Past
from entlink.client.stages import (
    AWAITS_NOTHING,
    AWAITS_RECORD,
    AWAITS_STATUS,
    DECLINED,
    DETACHED,
    ENDED,
    HEIR,
    HOLDER,
    IN_THE_WAY,
    KEPT,
    NEW,
    PLACING,
    READER,
    RESUMING,
    RUNNING,
    UNSENT,
    CancelState,
)
from entlink.client.stream import Cursor, Pairs
from entlink.model.limits import VERDICT_GRACE_NS
from entlink.model.orders import Quote, Reason
from entlink.model.time import MAX_DRIFT, MS, NEVER
from entlink.wire import client_messages as wire

GAP_RETRY_NS = 100 * MS


class LiveOrder(Deciding, eq=False, kw_only=True):
    more_may_follow: bool = False
    """Whether the order has failed, but its node still has it open."""
    _was_in_doubt: bool = False  # The nodes have said so of its ticket.
    _resumed_at: int = -NEVER
    _ending: wire.Status | None = None  # This outcome waits for the last pairs.

    # The ways to begin

    def place(self, request: wire.Order, *, may_repeat: bool) -> None:
        terms, self._may_be_anothers = request.terms, may_repeat
        self._request, self.submitted_ns = request, request.submitted
        self._set_terms(terms, request.bases)
        self._hold_until(request.submitted + terms.deadline_ns, terms.unanswered_margin_ns)
        self._move(PLACING if self._out.online else UNSENT)
        self._out.send(request)

    def withhold(self, request: wire.Order, quote: Quote, now: int) -> None:
        """The node has said that it would refuse this order so, and is spared the work."""
        self._request, self.submitted_ns = request, request.submitted
        self._set_terms(request.terms, request.bases)
        self._decline(quote)
        self._out.events.append(events.OrderRefused(now, self, quote))

    def offered(self, incoming: wire.Incoming, now: int) -> None:
        """The node may offer an order again, to a client that already runs it."""
        self._set_terms(incoming.terms, incoming.bases)
        self.opened, self._displaced = incoming.opened, False
        if self.stage is NEW:
            self._move(RUNNING)
        if incoming.position or incoming.period:
            self._follow(incoming.position, incoming, now)
        self.stream.both_ends_restarted |= incoming.doubted
        self._reports_gap = True

    def resume_from(self, cursor: Cursor, if_gone: str | None, report_gap: bool, now: int) -> None:
        self.resumed, self.opened = True, cursor.opened
        self._if_gone, self._reports_gap = if_gone, report_gap
        self.stream.skip_to(cursor.through, cursor.lost, cursor.settled, cursor.last_seen)
        doubt = cursor.void_in_doubt
        self.voids.add(cursor.void, cursor.void if doubt is None else doubt)
        self.stream.last_seen = cursor.last_seen
        if self.is_requester and self._clock and cursor.clock == self._clock:
            self._known_deadline = cursor.deadline
        self._move(RESUMING)
        self.repeat(now)

    def recall(self, status: wire.Status, now: int) -> None:
        """The node declined the request, as an earlier client's order of that ID has ended so."""
        self.resumed, self.chance, self.opened = True, status.chance, status.opened
        self.stream.skip_to(status.acknowledged[0], status.lost, status.settled, None)
        self.voids.add(status.void, status.void_in_doubt)
        match status.state:
            case "fulfilled" | "failed" | "unconfirmed":
                self.outcome = Outcome(status.state, status.reason, now)
            case _ if status.refusal:
                self.outcome = Outcome("failed", status.refusal.reason, now)
            case _:
                self.outcome = Outcome("unknown", Reason.FORGOTTEN, now)

    def restore(self, past: Past) -> None:
        """The session had put the order away, and two old disks have brought it back."""
        self._set_terms(past.terms, ())
        self.outcome, self.opened, self.submitted_ns = past.outcome, past.opened, past.submitted_ns
        self.role = HOLDER if self.is_requester else READER
        self.stream.skip_to(past.acknowledged, past.lost, past.settled, past.last_seen)
        self._move(ENDED)

    # A new connection

    def repeat(self, now: int) -> None:
        """Tell a new connection where the order stands."""
        if not self._out.online or self.stage in (DECLINED, DETACHED):
            return
        if self._request and not self.outcome:
            if self.stage is UNSENT:
                self._move(PLACING)
            self._request.now = now
            self._out.send(self._request)
        else:
            self._resumed_at = now
            self._out.send(self._resumption(now))

    def mend(self) -> None:
        """Finish the steps that follow a delivery or the outcome, if an interrupt skipped them."""
        self.stream.mend()
        if self.outcome and self.stage is not DETACHED:
            self._close()

    def ask_what_followed(self) -> None:
        """The order is over, and a new connection will be asked about it in its turn."""
        if self.stage is ENDED:
            self.awaits = AWAITS_STATUS

    # What the node says

    def receive(self, message: wire.Event, now: int) -> None:
        """The message may be any of `news`."""
        if self.stage is RESUMING and not (
            type(message) is wire.Status and message.claim == self.claim
        ):
            return  # The message is meant for a request that this client has given up.
        if self.declined is None or type(message) is wire.Recorded:
            if now > self._deadline or self.stream.waiting:
                self._catch_up(now)
            self.news[type(message)](self, message, now)
        elif type(message) is wire.Status and type(self.declined) is Quote and message.holding:
            self.send_verdict(now)  # An old disk has brought the refused order back.

    def _receive_acknowledged(self, message: wire.Acknowledged, now: int) -> None:
        if self.is_unanswered:
            if not self.cancelling:
                self.fail_at = self._deadline - self.terms.verdict_margin_ns
            self._request, self.chance, self.opened = None, message.chance, message.opened
            self.unchecked = message.unchecked
            self._move(RUNNING)
            self._out.events.append(events.OrderAcknowledged(now, self, message.chance))
            if self.stream.waiting:
                self._announce_pairs(now)

    def _receive_refused(self, message: wire.Refused, now: int) -> None:
        if not self.is_unanswered:
            self.end("failed", message.quote.reason, now)
            return
        self.id_may_be_in_use = message.id_may_be_in_use
        self._decline(message.quote)
        is_cut_off = message.quote.reason is Reason.LINK_DOWN and not message.final
        if is_cut_off or message.needs_verdict:  # The order may have been admitted.
            self.awaits = AWAITS_RECORD
            self.send_verdict(now)
        self._out.events.append(events.OrderRefused(now, self, message.quote))

    def _receive_complete(self, message: wire.Complete, now: int) -> None:
        if self.role is HOLDER:
            self._complete_through = message.through
            if self.stream.reported >= message.through:
                self._fulfil(now)

    def _receive_recorded(self, _: wire.Recorded, now: int) -> None:
        if self.awaits is AWAITS_RECORD:
            self.awaits = AWAITS_NOTHING
            if self._was_in_doubt:  # The node can only now take its `ack`, and report its pairs.
                self.repeat(now)
        if not self._keeps:  # Measured pairs that wait for the device may still follow.
            self.active_at = now

    def _receive_pairs(self, pairs: Pairs, now: int) -> None:
        arrival = self.stream.add(pairs)
        if arrival == "new":
            self._announce_pairs(now)
            if self._ending:
                self._end_if_caught_up(now)
        elif arrival == "repeated":
            self._release_by = 0
            self._send_ack(pairs.position, now)  # The node has forgotten the last one.
        elif now - self._resumed_at > GAP_RETRY_NS:
            self.repeat(now)  # This asks for the pairs that are missing.

    def _receive_lost(self, pairs: wire.LostPairs, now: int) -> None:
        self._hear_of_cancel(pairs.cancelled)
        self._receive_pairs(pairs, now)

    def _receive_period(self, news: wire.Period, now: int) -> None:
        """Only a standing order has periods."""

    def _receive_void(self, message: wire.Void, now: int) -> None:
        self._hear_of_cancel(message.cancelled)
        self.stream.settle(message.settled)
        self._expect_more(message.more, now)
        self._add_voids(message.lost, message.in_doubt, now)
        if message.expired:
            self._report_losses(now, barred=True)
        if message.crowded and self.is_over:
            self.unsaved = IN_THE_WAY if self.unsaved is KEPT else self.unsaved
            self._out.events.append(events.PairsReady(now, self))

    def _hear_of_cancel(self, is_cancelled: bool) -> None:
        if is_cancelled and not self.cancelling:
            self.cancel_state = CancelState.HEARD

    def _expect_more(self, more: bool, now: int) -> None:
        if self.more_may_follow:
            self.active_at = now  # The order's retention time has only just begun.
        self.more_may_follow = more

    def _receive_end(self, news: wire.Ended | wire.Status, now: int) -> None:
        state, reason = news.state, news.reason
        if state == "failed":
            self.end("failed", reason, now)
        elif not self.holding:
            self.end("fulfilled" if state == "fulfilled" else "unconfirmed", reason, now)

    def _receive_status(self, status: wire.Status, now: int) -> None:
        if status.state == "catching_up" or status.claim not in (0, self.claim):
            return
        if self.awaits is AWAITS_STATUS or status.state == "unknown":
            self.awaits = AWAITS_NOTHING
        if status.reason is Reason.IN_DOUBT and self.holding and not self._may_be_anothers:
            self._was_in_doubt = True
            self.end("failed", Reason.HISTORY_LOST, now)
        if self._request and self.outcome and not status.holding:
            return  # Another request made the order.
        if self.stream.terms is None:  # Old disks can bring pairs of an order that had ended.
            self._set_terms(status.terms, status.bases or self.stream.bases)
        self.stream.both_ends_restarted |= status.doubted
        self._expect_more(False, now)  # A `void` follows if the order is still open.
        if self.outcome:
            if self.holding and not self.unrecorded and status.state in ("running", "unconfirmed"):
                self._repeat_verdict(status.opened, now)
            if status.holding and self.opened in (0, status.opened):
                self._report_late_gap(status, now)
            self._add_voids(status.void, status.void_in_doubt, now)
        elif self._request or (self.resuming and not status.holding and _is_closed_to_us(status)):
            self._decline(status)
            self._out.events.append(events.OrderKnown(now, self, status))
        elif status.state != "unknown":
            self._carry_on(status, now)
        else:
            self._end_unknown(status, now)

    def _repeat_verdict(self, opened: int, now: int) -> None:
        """Two old disks have lost the verdict, and may have another admission of the request."""
        verdict = self.verdict(now)
        if opened != self.opened and self.submitted_ns is not None:
            verdict.opened, verdict.submitted = 0, self.submitted_ns
        self._out.send(verdict)

    def _end_unknown(self, status: wire.Status, now: int) -> None:
        """The nodes lack the order. They say `forgotten` if it has ended and expired."""
        is_forgotten = status.reason is Reason.FORGOTTEN
        if is_forgotten and self.holding and self.is_resumable:
            self.role = READER  # Another client may have taken it over, and fulfilled it.
        reason = Reason.FORGOTTEN if is_forgotten else Reason.HISTORY_LOST
        unheld: OutcomeState = "unknown" if is_forgotten else "unconfirmed"
        self.end("failed" if self.holding else unheld, reason, now)

    def _carry_on(self, status: wire.Status, now: int) -> None:
        if self.resuming:
            self._adopt(status, now)
        elif status.holding or status.reading:
            self._follow(status.acknowledged[not self.is_requester], status, now)
        self._displaced = status.attended and not status.holding
        self._add_voids(status.void, status.void_in_doubt, now)
        if self.holding and not status.holding and self.is_resumable and status.state != "failed":
            self.role, self._displaced = READER, True  # The verdict is the other client's to give.
            self.end("fulfilled" if status.state == "fulfilled" else "unconfirmed", None, now)
        elif status.state != "running":
            self._ending = status
            self._end_if_caught_up(now)

    def _adopt(self, status: wire.Status, now: int) -> None:
        self.chance, self.opened = status.chance, status.opened
        self._set_terms(status.terms, status.bases or self.stream.bases)
        self._move(RUNNING)
        self._skip_to(status.acknowledged[not self.is_requester], status, now)
        self._reports_gap = True
        if self.is_requester and status.state == "running":
            is_untimed = status.remaining_ms is None and not status.holding
            remaining_ms = self.terms.deadline_ms if is_untimed else status.remaining_ms or 0
            remaining_ns = remaining_ms * MS * (1 - MAX_DRIFT)
            deadline = self._known_deadline or self._resumed_at + int(remaining_ns)
            self.role = HEIR
            if status.holding:
                self._hold_until(deadline, self.terms.verdict_margin_ns)
            elif deadline > now:
                self.fail_at = deadline - self.terms.verdict_margin_ns
            else:  # The heir came after the deadline, and gives the nodes a while to answer.
                self.fail_at = now + VERDICT_GRACE_NS
        self._out.events.append(events.OrderResumed(now, self, self.stream.reported))
        for run in self.void:  # These came with the cursor.
            self._tell_void(range(run.position, run.end), run, now)

    def _end_if_caught_up(self, now: int) -> None:
        """An order that ended while this client was away has its last pairs still to come."""
        status = self._ending
        if status and (self._displaced or self.stream.seen >= status.committed):
            self._receive_end(status, now)

    news: ClassVar[dict[type[wire.Event], Callable[[Any, Any, int], None]]] = {
        wire.Acknowledged: _receive_acknowledged,
        wire.Refused: _receive_refused,
        wire.StoredPairs: _receive_pairs,
        wire.MeasuredPairs: _receive_pairs,
        wire.LostPairs: _receive_lost,
        wire.Void: _receive_void,
        wire.Complete: _receive_complete,
        wire.Ended: _receive_end,
        wire.Recorded: _receive_recorded,
        wire.Status: _receive_status,
        wire.Period: _receive_period,
    }
    """What a node can say about an order."""


def live(order: ClientOrder) -> LiveOrder:
    """The order behind the record that an event has given to the application."""
    assert isinstance(order, LiveOrder)
    return order


def _is_closed_to_us(status: wire.Status) -> bool:
    """A client that does not hold an order may still read what is left of it."""
    is_stored = status.terms is not None and not status.terms.is_resumable
    return not status.reading and (status.state == "running" or status.attended or is_stored)

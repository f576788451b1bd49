"""One order as one client sees it: when pairs may be handed over, and how it ends.

The holder, which is the client that placed or took over the order, decides the outcome by its own
clock and tells the node. Any other client repeats what the node says.
"""

from collections.abc import Callable
from operator import index
from typing import Any, ClassVar

from entlink.client import events
from entlink.client.blocks import Block
from entlink.client.errors import InvalidRequest
from entlink.client.events import Outcome, OutcomeState
from entlink.client.order_state import OrderState
from entlink.client.past import Past
from entlink.client.stream import Cursor, Pairs
from entlink.model.limits import SHORT_HOLD_NS, VERDICT_GRACE_NS
from entlink.model.orders import Quote, Reason, Terms
from entlink.model.physics import Basis
from entlink.model.runs import Runs
from entlink.model.time import MAX_DRIFT, MS, NEVER, SECOND
from entlink.wire import client_messages as wire

GAP_RETRY_NS = 100 * MS
RELEASE_SLACK_NS = 5 * MS
READ_ON_NS, MAX_READ_ON_NS = MS, 100 * MS
"""A holder that wakes past its deadline first reads what is waiting, for so long at a time."""
CANCEL_PATIENCE_NS = SECOND
"""How long the holder of a stored order, which nobody else can fulfil, waits for the nodes."""


class Order(OrderState, eq=False):
    """Applications read its attributes. They act on it through the session."""

    # The ways to begin

    def place(self, request: wire.Order) -> None:
        terms = request.terms
        self._request, self.submitted_ns, self._sent = request, request.submitted, self._out.online
        self._set_terms(terms, request.bases)
        self._hold_until(request.submitted + terms.deadline_ns, terms.unanswered_margin_ns)
        self._out.send(request)

    def offered(self, incoming: wire.Incoming, now: int) -> None:
        self._set_terms(incoming.terms, incoming.bases)
        self.opened, self.displaced = incoming.opened, False
        if incoming.position or incoming.period:
            self._follow(incoming.position, incoming, now)
        self.stream.both_ends_restarted |= incoming.doubted
        self.reports_gap = True

    def resume_from(self, cursor: Cursor, now: int) -> None:
        self.resuming = self.resumed = True
        self.opened = cursor.opened
        self.stream.skip_to(cursor.through, cursor.lost, cursor.settled, cursor.last_seen)
        self.voids.add(cursor.void)
        self.stream.last_seen = cursor.last_seen
        if self.is_requester and self._clock and cursor.clock == self._clock:
            self._known_deadline = cursor.deadline
        self.repeat(now)

    def recall(self, status: wire.Status, now: int) -> None:
        """It is an earlier client's, and has ended so."""
        self.resumed, self.chance = True, status.chance
        self.stream.skip_to(status.acknowledged[0], status.lost, status.settled, None)
        self.voids.add(status.void)
        match status.state:
            case "fulfilled" | "failed" | "unconfirmed":
                self.outcome = Outcome(status.state, status.reason, now)
            case _ if status.refusal:
                self.outcome = Outcome("failed", status.refusal.reason, now)
            case _:
                self.outcome = Outcome("unconfirmed", Reason.HISTORY_LOST, now)

    def restore(self, past: Past) -> None:
        """It had been put away, and two old disks have brought it back."""
        self._set_terms(past.terms, ())
        self.outcome, self.is_over = past.outcome, True
        self.opened, self.holding = past.opened, self.is_requester
        self.stream.skip_to(past.acknowledged, past.lost, past.settled, past.last_seen)

    def _set_terms(self, terms: Terms | None, bases: tuple[Basis, ...]) -> None:
        self.stream.terms, self.stream.bases = terms, bases
        self._keeps = terms is not None and terms.mode == "keep"
        self.is_resumable = terms is None or terms.is_resumable

    def repeat(self, now: int) -> None:
        """Tell a new connection where the order stands."""
        if not self._out.online or self.declined is not None or self.detached:
            return
        if self._request and not self.outcome:
            self._request.now = now
            self._sent = True
            self._out.send(self._request)
            return
        self._resumed_at = now
        self._out.send(self._resumption(now))

    def _resumption(self, now: int) -> wire.Resume:
        stream = self.stream
        place = self.name, self.peer, stream.acknowledged, stream.saved_lost, stream.seen
        past = stream.last_seen, stream.settled
        deadline = self._known_deadline if self.holding or self.resuming else None
        claim = wire.Resume(*place, self.resuming, deadline, *past, now=now)
        claim.claim, claim.opened, claim.watching = self.claim, self.opened, self.displaced
        if self._request:
            claim.submitted = self._request.submitted
        elif self.resuming and self.is_requester:
            claim.if_abandoned, claim.gone = self.if_gone is not None, self.if_gone or ""
        if self.resuming or not self.is_requester:
            claim.lifeline = self._out.lifeline
        return claim

    def last_ack(self, now: int) -> wire.Ack:
        """One that stands alone, and can be repeated however late."""
        said = self._resumption(now)
        place = said.through, said.lost, said.settled
        void_saved = self.voids.saved if self.is_resumable else None
        return wire.Ack(self.name, *place, void_saved, said.period, self.opened, now=now)

    def send_verdict(self, now: int) -> None:
        outcome = self.outcome or Outcome("failed", Reason.LINK_DOWN, now)
        assert outcome.state != "unconfirmed"
        state, reason = outcome.state, outcome.reason
        can_wait = state == "fulfilled" and self._release_by > now
        submitted = self._request.submitted if self._request else None
        verdict = wire.Verdict(self.name, self.peer, state, reason, False, submitted, now=now)
        verdict.opened = self.opened
        self._out.send(verdict, self._release_by if can_wait else 0)

    # What the application does

    def take(self, now: int) -> Block | None:
        stream = self.stream
        if now >= stream.expires_at or now > self._deadline or self.is_over:
            self._catch_up(now)
        if self._unread:
            return self._unread.pop(0)
        if self._request or not stream.waiting:
            return None
        acknowledged = stream.acknowledged
        block = stream.deliver(now)
        if not self._keeps:
            self.voids.block_given(stream.reported)
        elif 0 < (hold_ns := self.terms.hold_ns) <= SHORT_HOLD_NS:
            self._release_by = now + hold_ns + RELEASE_SLACK_NS
        elif hold_ns:
            self._out.hold(block, now + hold_ns)
        self._out.events.append(events.PairsReported(now, self, block))
        self._send_ack(acknowledged, now)
        if stream.waiting:
            self._report_losses(now)
        if stream.reported >= self._complete_through:
            self._fulfil(now)
        return block

    def acknowledge(self, through: int, now: int) -> None:
        try:
            through = index(through)
        except TypeError:
            raise InvalidRequest(f"a position is a whole number, not {through!r}") from None
        if not 0 <= through <= self.stream.reported:
            raise InvalidRequest(
                f"cannot acknowledge {through} pairs of {self.name}: "
                f"{self.stream.reported} have been handed over"
            )
        before = self.stream.acknowledged
        self.stream.acknowledge(through)
        self.voids.blocks_saved(through)
        self._send_ack(before, now)

    def take_void(self, *, forget: bool = False) -> Runs:
        return self.voids.take(forget_before=self.stream.settled if forget else 0)

    def cancel(self, now: int) -> None:
        """Another client could fulfil a resumable order, until both nodes have failed it."""
        self.cancelling = True
        if self.holding and not (self.is_resumable and self.may_be_admitted):
            self.fail_at = min(self.fail_at, now + CANCEL_PATIENCE_NS)
            if not self._out.online:
                self.end("failed", Reason.CANCELLED, now)

    def give_up(self, reason: Reason, now: int) -> None:
        """Fail it without the nodes. Not for a resumable order that has been acknowledged."""
        self.may_be_anothers |= self.is_resumable and self._sent
        self.end("failed", reason, now)

    def detach(self, now: int) -> None:
        self.detached = True
        if not self.is_over:
            self._let_go()
        self._out.events.append(events.OrderDetached(now, self))

    def abandon_stored_pairs(self, now: int) -> None:
        """Nobody will take them, and the other end should hear so at once."""
        self._report_losses(now, barred=self._keeps)

    def forfeit(self, now: int) -> None:
        """Unsaved pairs would use up the application's room at its node for the retention time."""
        if not (self._keeps or self.detached):
            acknowledged, self.is_forfeited = self.stream.acknowledged, True
            self.stream.disown_unsaved()
            self._send_ack(acknowledged, now)
            self._report_losses(now)

    # What the clock does

    def expire(self, now: int) -> None:
        """Comes before a cancel or a close, which are too late once the deadline has passed."""
        if now > self._deadline:
            self._time_out(now)
        self._catch_up(now)

    def advance(self, now: int) -> None:
        self._catch_up(now)
        if now >= self.fail_at:
            if self._out.is_behind and 0 <= now - self._overdue_since < MAX_READ_ON_NS:
                self.fail_at = now + READ_ON_NS
            else:
                self._time_out(now)
        self._report_losses(now)

    def _catch_up(self, now: int) -> None:
        """Comes before every input, so that a client that was paused acts on nothing stale.

        Past its deadline the order has failed, but the node may already have told others why.
        """
        if now > self._deadline:
            if self._request or not self._out.welcomed:
                self._time_out(now)
            elif self._overdue_since == NEVER:
                self._overdue_since, self.fail_at = now, now + READ_ON_NS
        if now >= self.stream.expires_at or self.outcome or now >= self._overdue_since:
            self._report_losses(now)

    # What the node says

    def receive(self, message: wire.Event, now: int) -> None:
        """Takes any of `news`."""
        if self.resuming and not (type(message) is wire.Status and message.claim == self.claim):
            return  # It is meant for a request that this client has given up.
        if self.declined is None or type(message) is wire.Recorded:
            if now > self._deadline or self.stream.waiting:
                self._catch_up(now)
            self.news[type(message)](self, message, now)

    def _receive_acknowledged(self, message: wire.Acknowledged, now: int) -> None:
        if self._request and not self.outcome:
            if not self.cancelling:
                self.fail_at = self._deadline - self._request.terms.verdict_margin_ns
            self._request, self.chance, self.opened = None, message.chance, message.opened
            self._out.events.append(events.OrderAcknowledged(now, self, message.chance))
            if self.stream.waiting:
                self._announce_pairs(now)

    def _receive_refused(self, message: wire.Refused, now: int) -> None:
        if self.outcome or not self._request:
            self.end("failed", message.quote.reason, now)
            return
        self._decline(message.quote)
        if message.quote.reason is Reason.LINK_DOWN and not message.final:  # it may be admitted
            self.unrecorded = True
            self.send_verdict(now)
        self._out.events.append(events.OrderRefused(now, self, message.quote))

    def _receive_complete(self, message: wire.Complete, now: int) -> None:
        if self.holding:
            self._complete_through = message.through
            if self.stream.reported >= message.through:
                self._fulfil(now)

    def _receive_recorded(self, _: wire.Recorded, now: int) -> None:
        self.unrecorded = False
        if not self._keeps:  # measured pairs that wait for the device may still follow
            self.active_at = now

    def _receive_pairs(self, pairs: Pairs, now: int) -> None:
        arrival = self.stream.add(pairs)
        if arrival == "new":
            self._announce_pairs(now)
            if self._ending:
                self._end_if_caught_up(now)
        elif arrival == "repeated":
            self._release_by = 0
            self._send_ack(pairs.position, now)  # the node has forgotten the last one
        elif now - self._resumed_at > GAP_RETRY_NS:
            self.repeat(now)  # ask for the gap

    def _receive_lost(self, pairs: wire.LostPairs, now: int) -> None:
        self._is_cancelled |= pairs.cancelled
        self._receive_pairs(pairs, now)

    def _receive_period(self, news: wire.Period, now: int) -> None:
        """Only a standing order has periods."""

    def _receive_void(self, message: wire.Void, now: int) -> None:
        self._is_cancelled |= message.cancelled
        self.stream.settle(message.settled)
        self._expect_more(message.more, now)
        self._add_voids(message.lost, now)
        if message.expired:
            self._report_losses(now, barred=True)
        if message.crowded and self.is_over:
            self.is_crowded = True
            self._out.events.append(events.PairsReady(now, self))

    def _add_voids(self, runs: Runs, now: int) -> None:
        if not self.is_resumable and self.outcome and self.outcome.fulfilled:
            return  # the other end had them all; only a client that replaced it can have missed any
        for positions, run in self.voids.add(runs):
            self._out.events.append(events.PairsVoided(now, self, positions, run))
        if self.void:
            self._note_missed_pair(now)

    def _expect_more(self, more: bool, now: int) -> None:
        if self.more_may_follow:
            self.active_at = now  # its retention time has only just begun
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
        self.is_asking = False
        if self._request and self.outcome and not status.holding:  # It is another request's order.
            self.unrecorded &= status.state != "unknown"
            return
        if self.stream.terms is None:  # Old disks can bring pairs of an order that had ended.
            self._set_terms(status.terms, status.bases or self.stream.bases)
        self.stream.both_ends_restarted |= status.doubted
        self._expect_more(False, now)  # a `void` follows if it is still open
        if self.outcome:
            self.unrecorded &= status.state != "unknown"
            if self.holding and not self.unrecorded and status.state in ("running", "unconfirmed"):
                self.send_verdict(now)  # both nodes came back with old disks
            self._add_voids(status.void, now)
        elif self._request or (self.resuming and not status.holding and _is_closed_to_us(status)):
            self._decline(status)
            self._out.events.append(events.OrderKnown(now, self, status))
        elif status.state == "unknown":
            self.resuming = False
            if self.holding:
                self.end("failed", Reason.HISTORY_LOST, now)
            else:
                self.end("unconfirmed", status.reason or Reason.HISTORY_LOST, now)
        else:
            self._carry_on(status, now)

    def _carry_on(self, status: wire.Status, now: int) -> None:
        if self.resuming:
            self._adopt(status, now)
        elif status.holding or status.reading:
            self._follow(status.acknowledged[not self.is_requester], status, now)
        self.displaced = status.attended and not status.holding
        self._add_voids(status.void, now)
        if self.holding and not status.holding and self.is_resumable and status.state != "failed":
            self.holding, self.displaced = False, True  # the verdict is the other client's to give
            self.end("fulfilled" if status.state == "fulfilled" else "unconfirmed", None, now)
        elif status.state != "running":
            self._ending = status
            self._end_if_caught_up(now)

    def _adopt(self, status: wire.Status, now: int) -> None:
        self.resuming = False
        self.chance, self.opened = status.chance, status.opened
        self._set_terms(status.terms, status.bases or self.stream.bases)
        self._skip_to(status.acknowledged[not self.is_requester], status, now)
        self.reports_gap = True
        if self.is_requester and status.state == "running":
            remaining_ns = (status.remaining_ms or 0) * MS * (1 - MAX_DRIFT)
            deadline = self._known_deadline or self._resumed_at + int(remaining_ns)
            self.is_heir = not status.holding
            if status.holding:
                self._hold_until(deadline, self.terms.verdict_margin_ns)
            elif self._known_deadline or status.remaining_ms is not None:
                self.fail_at = max(deadline, now + VERDICT_GRACE_NS)
        self._out.events.append(events.OrderResumed(now, self, self.stream.reported))
        for run in self.void:  # from the cursor
            self._out.events.append(
                events.PairsVoided(now, self, range(run.position, run.end), run)
            )

    # Pairs

    def _follow(self, position: int, news: wire.Incoming | wire.Status, now: int) -> None:
        """Another client has read on while this one was away."""
        is_behind = position > self.stream.seen
        self._skip_to(position, news, now)
        if is_behind and self.reports_gap:
            self._out.events.append(events.OrderResumed(now, self, position))

    def _skip_to(self, position: int, news: wire.Incoming | wire.Status, now: int) -> None:
        stream, start = self.stream, self.stream.reported
        stream.skip_to(position, news.lost, news.settled, news.last_seen)
        if stream.reported > start and self.reports_gap and not self.is_over:
            self._unread.append(stream.gap(self.name, start, now))
            self._out.events.append(events.PairsReady(now, self))

    def _announce_pairs(self, now: int) -> None:
        is_ending = self.outcome or self.is_forfeited or now >= self._overdue_since
        if now >= self.stream.expires_at or is_ending:
            self._report_losses(now)
        if self.stream.waiting and not self._request:
            self._out.events.append(events.PairsReady(now, self))

    def _report_losses(self, now: int, *, barred: bool = False) -> None:
        """Report the pairs at the head of the line that can no longer be handed over."""
        stream = self.stream
        if not stream.waiting or (self._request and not self.outcome):
            return
        has_failed = self.outcome is not None or now >= self._overdue_since
        barred |= self.is_forfeited
        barred |= has_failed and (self._keeps or self._request is not None)
        reported, acknowledged = stream.reported, stream.acknowledged
        while stream.waiting and (barred or now >= stream.expires_at):
            block = stream.lose(now)
            self._unread.append(block)
            self._out.events.append(events.PairsReported(now, self, block))
        if stream.reported > reported:
            self._out.events.append(events.PairsReady(now, self))
            self._send_ack(acknowledged, now)
            self._note_missed_pair(now)

    def _send_ack(self, known_through: int, now: int) -> None:
        stream = self.stream
        if stream.acknowledged > known_through:
            self.active_at = now
            lost = stream.lost and stream.saved_lost
            ack = wire.Ack(self.name, stream.acknowledged, lost, stream.settled, now=now)
            if not self._keeps:
                ack.void_saved = self.voids.saved
            unawaited = self._release_by > now and not lost
            completes = unawaited and not self.is_requester and ack.through >= self.terms.pairs
            self._out.send(ack, self._release_by if unawaited and not completes else 0)

    # The outcome

    def end(self, state: OutcomeState, reason: Reason | None, now: int) -> None:
        """The first call wins, which is what makes the outcome single."""
        if self.is_over:
            return
        self.outcome, self.is_over = Outcome(state, reason, now), True
        self._deadline = self.fail_at = NEVER
        if state != "fulfilled":
            self._out.hurry()
            if self.may_be_voided:
                self.active_at = now
        if self.stream.waiting:
            self._report_losses(now)
        if self.holding and self.may_be_admitted:
            self.unrecorded = True
            self.send_verdict(now)
        if self._request and self.may_be_anothers:
            self._out.events.append(events.OrderUnanswered(now, self, reason))
        else:
            self._out.events.append(events.OrderEnded(now, self, self.outcome))

    def _hold_until(self, deadline: int, margin_ns: int) -> None:
        self.holding = True
        self._deadline = self._known_deadline = deadline
        self.fail_at = deadline - margin_ns

    def _fail(self, reason: Reason, now: int) -> None:
        """A cancel comes first. It stops the two ends at different moments, and can cost a pair."""
        is_cancelled = self.cancelling or self._is_cancelled
        self.end("failed", Reason.CANCELLED if is_cancelled else reason, now)

    def _note_missed_pair(self, now: int) -> None:
        if self.holding and not self.is_resumable and now < self._overdue_since:
            self._fail(Reason.HANDOVER_MISSED, now)

    def _time_out(self, now: int) -> None:
        """The nodes say `deadline` of any order that they have, whoever was out of reach."""
        if self.is_heir:
            self.end("unconfirmed", None, now)
        self._fail(Reason.DEADLINE if self.may_be_admitted else Reason.NODE_UNREACHABLE, now)

    def _fulfil(self, now: int) -> None:
        """By now a lost or void stored pair has ended the order, unless it is overdue."""
        if now >= self._overdue_since:
            self._time_out(now)  # The nodes have no other reason to give.
        elif self.holding:
            self.end("fulfilled", None, now)

    def _end_if_caught_up(self, now: int) -> None:
        """An order that ended while this client was away has its last pairs still to come."""
        status = self._ending
        if status and (self.displaced or self.stream.seen >= status.committed):
            self._receive_end(status, now)

    def _decline(self, answer: Quote | wire.Status) -> None:
        self.declined, self.is_over = answer, True
        self._let_go()

    def _let_go(self) -> None:
        self.holding = self.resuming = False
        self._deadline = self.fail_at = NEVER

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


def _is_closed_to_us(status: wire.Status) -> bool:
    """A client that does not hold an order may still read what is left of it."""
    is_stored = status.terms is not None and not status.terms.is_resumable
    return not status.reading and (status.state == "running" or status.attended or is_stored)

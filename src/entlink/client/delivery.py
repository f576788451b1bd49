"""Hands one order's pairs and voids to the application, and words what the node is told of it."""

from operator import index

from msgspec.structs import replace

from entlink.client import events
from entlink.client.blocks import Block
from entlink.client.errors import InvalidRequest
from entlink.client.order import ClientOrder, Outcome
from entlink.client.stages import FORFEITED, IN_THE_WAY, KEPT, RESUMING, Unsaved
from entlink.model.limits import SHORT_HOLD_NS
from entlink.model.orders import Lost, Reason, Terms
from entlink.model.physics import Basis
from entlink.model.runs import Runs, uncovered, union
from entlink.model.tickets import parse_ticket
from entlink.model.time import MS, NEVER
from entlink.wire import client_messages as wire

RELEASE_SLACK_NS = 5 * MS


class Delivery(ClientOrder, eq=False, kw_only=True):
    """The part of `LiveOrder` that never changes the order's stage."""

    active_at: int = -NEVER
    """When the order last did something that the nodes may have more to say about."""
    unsaved: Unsaved = KEPT
    read_to: int = NEVER
    """Once the application's loop over the order has ended, how far it has read."""
    _keeps: bool = False  # The order is known to be for stored pairs.
    _hold_ns: int = 0
    _reports_gap: bool = False  # The application is told of positions that it is moved past.
    _release_by: int = 0  # By then the application should have released what it last took.
    _overdue_since: int = NEVER  # The holder found then that it had not run at its deadline.
    _displaced: bool = False  # Another client has taken this one's place.
    _if_gone: str | None = None  # The holder must have let go, or have had this lifeline.

    @property
    def unread_from(self) -> int:
        """The application has been given every position before this."""
        return self._unread[0].position if self._unread else self.stream.reported

    @property
    def may_be_voided(self) -> bool:
        """Whether the order has pairs that the other end may yet turn out to have lost."""
        is_whole = (
            self.outcome and self.outcome.fulfilled and not (self._keeps and self.is_resumable)
        )
        return self.stream.seen > 0 and not is_whole

    @property
    def has_acknowledged(self) -> bool:
        """Whether the order has pairs that would be voided if the nodes never heard so."""
        is_ours = self.opened and self.stage is not RESUMING and self.declined is None
        return bool(is_ours and self.stream.acknowledged and self.may_be_voided)

    # Pairs and voids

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

    def abandon_stored_pairs(self, now: int) -> None:
        """Nobody will take the waiting pairs, and the other end should hear so at once."""
        self._report_losses(now, barred=self._keeps)

    def forfeit(self, now: int) -> None:
        """Unsaved pairs would use up the application's room at its node for the retention time."""
        if not (self._keeps or self.detached):
            acknowledged, self.unsaved = self.stream.acknowledged, FORFEITED
            self.stream.disown_unsaved()
            self._send_ack(acknowledged, now)
            self._report_losses(now)

    def leave_late_pairs(self, now: int) -> None:
        """A client that closes cannot be asked for room, so it gives its answer beforehand."""
        if not (self._keeps or self.detached) and self.stream.acknowledged >= self.read_to:
            self._out.send(replace(self.last_ack(now), peer=self.peer, last=True))

    def take_plea_for_room(self) -> bool:
        """Whether the node has asked, since the last call, that the unsaved pairs be forfeited."""
        if has_asked := self.unsaved is IN_THE_WAY:
            self.unsaved = KEPT
        return has_asked

    def _set_terms(self, terms: Terms | None, bases: tuple[Basis, ...]) -> None:
        self.stream.terms, self.stream.bases = terms, bases
        if terms:
            self._keeps, self._hold_ns = terms.mode == "keep", terms.hold_ns
            self.is_resumable = terms.is_resumable

    def _hand_over(self, now: int) -> Block:
        """Deliver the next pairs in line, which must not have expired."""
        stream = self.stream
        acknowledged = stream.acknowledged
        block = stream.deliver(now)
        if not self._keeps:
            self.voids.block_given(stream.reported)
        elif 0 < (hold_ns := self._hold_ns) <= SHORT_HOLD_NS:
            self._release_by = now + hold_ns + RELEASE_SLACK_NS
        elif hold_ns:
            self._out.hold(block, now + hold_ns)
        self._out.events.append(events.PairsReported(now, self, block))
        self._send_ack(acknowledged, now)
        if stream.waiting:
            self._report_losses(now)
        return block

    def _announce_pairs(self, now: int) -> None:
        is_ending = self.outcome or self.unsaved is FORFEITED or now >= self._overdue_since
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
        barred |= self.unsaved is FORFEITED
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

    def _add_voids(self, runs: Runs, in_doubt: Runs, now: int) -> None:
        if not self.is_resumable and self.outcome and self.outcome.fulfilled:
            return  # The other end had every pair. Only a later client there can have missed any.
        for positions, run in self.voids.add(runs, in_doubt):
            self._tell_void(positions, run, now)
        if self.void:
            self._note_missed_pair(now)

    def _tell_void(self, positions: range, run: Lost, now: int) -> None:
        in_doubt = bool(self.voids.in_doubt((run,)))
        self._out.events.append(events.PairsVoided(now, self, positions, run, in_doubt))

    def _note_missed_pair(self, now: int) -> None:
        """One end has lost a pair. `Deciding` says what that means for the outcome."""

    def _follow(self, position: int, news: wire.Incoming | wire.Status, now: int) -> None:
        """Another client has read on while this one was away."""
        is_behind = position > self.stream.seen
        self._skip_to(position, news, now)
        if is_behind and self._reports_gap:
            self._out.events.append(events.OrderResumed(now, self, position))

    def _skip_to(self, position: int, news: wire.Incoming | wire.Status, now: int) -> None:
        stream, start = self.stream, self.stream.reported
        stream.skip_to(position, news.lost, news.settled, news.last_seen)
        if stream.reported > start and self._reports_gap and not self.is_over:
            self._queue_gap(start, news, now)
            self._out.events.append(events.PairsReady(now, self))

    def _queue_gap(self, start: int, news: wire.Incoming | wire.Status, now: int) -> Block:
        """A record store's word on a failed order also skips pairs that no client has had.

        They count as lost, or a disk that returns would take them as acknowledged, and bill them.
        """
        stream = self.stream
        self._unread.append(gap := stream.gap(self.name, start, now))
        if type(news) is wire.Status and news.state == "failed":
            parts = uncovered(Lost(start, stream.reported - start, "", ""), stream.lost)
            stream.lost = union(stream.lost, [Lost(p.start, len(p), "", "") for p in parts])
        return gap

    def _report_late_gap(self, status: wire.Status, now: int) -> None:
        """The order is over, and has had pairs that the node can no longer send."""
        stream, start = self.stream, self.stream.reported
        if (position := status.acknowledged[not self.is_requester]) > stream.seen:
            self._skip_to(position, status, now)
            gap = self._queue_gap(start, status, now)
            self._out.events.append(events.PairsReported(now, self, gap))
            self._out.events.append(events.PairsReady(now, self))

    # What the client tells its node

    def _resumption(self, now: int) -> wire.Resume:
        stream, resuming = self.stream, self.resuming
        place = self.name, self.peer, stream.acknowledged, stream.saved_lost, stream.seen
        past = stream.last_seen, stream.settled
        deadline = self._known_deadline if self.holding or resuming else None
        claim = wire.Resume(*place, resuming, deadline, *past, now=now)
        claim.claim, claim.opened, claim.watching = self.claim, self.opened, self._displaced
        if self._request:
            claim.submitted = self._request.submitted
        elif resuming and self.is_requester:
            claim.if_abandoned, claim.gone = self._if_gone is not None, self._if_gone or ""
        if resuming or not self.is_requester:
            claim.lifeline = self._out.lifeline
        return claim

    def last_ack(self, now: int) -> wire.Ack:
        """This acknowledgement stands alone, and can be repeated however late."""
        said = self._resumption(now)
        place = said.through, said.lost, said.settled
        void_saved = self.voids.saved if self.is_resumable else None
        return wire.Ack(self.name, *place, void_saved, said.period, self.opened, now=now)

    def verdict(self, now: int, *, is_for_later: bool = False) -> wire.Verdict:
        """On a later connection than its order's, it may have to restore a ticket in doubt."""
        refused_as = self.declined.reason if self.declined else None
        outcome = self.outcome or Outcome("failed", refused_as or Reason.LINK_DOWN, now)
        assert outcome.state != "unconfirmed" and outcome.state != "unknown"
        state, reason = outcome.state, outcome.reason
        submitted = self._request.submitted if self._request else None
        said = self.name, self.peer, state, reason, False, submitted
        verdict, placed = wire.Verdict(*said, opened=self.opened, now=now), self.submitted_ns
        is_later = is_for_later or (placed or 0) <= self._out.connected_at
        if is_later and placed is not None and parse_ticket(self.name):
            verdict.terms, verdict.placed = self.terms, placed
        return verdict

    def send_verdict(self, now: int) -> None:
        self._out.send(self.verdict(now))

    def send_cancel(self, now: int) -> None:
        ref = self._out.next_ref()
        self._out.send(wire.Cancel(self.name, peer=self.peer, opened=self.opened, ref=ref, now=now))

    def _send_ack(self, known_through: int, now: int) -> None:
        stream = self.stream
        if stream.acknowledged > known_through:
            self.active_at = now
            lost = stream.lost and stream.saved_lost
            place = self.name, stream.acknowledged, lost, stream.settled
            ack = wire.Ack(*place, opened=self.opened, now=now)
            if not self._keeps:
                ack.void_saved = self.voids.saved
                ack.submitted = self._request.submitted if self._request else None
            unawaited = self._release_by > now and not lost
            completes = unawaited and not self.is_requester and ack.through >= self.terms.pairs
            self._out.send(ack, self._release_by if unawaited and not completes else 0)

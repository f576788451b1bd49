"""What one end can tell a record store: its open orders, and how many the link has had.

Every few seconds the lead sends its time, which the follower echoes. The channel keeps its order,
so both then have every order that was admitted before that time, and neither has been replaced.
Each copies its counts and open orders at that moment. They hold once both disks have all so far,
since a store that knew more than they do would take a power cut for two old disks.

No order is acknowledged without either end. So an end that has had them all marks the time alone
while its peer is away. It may have been cut off and replaced, which only the recorder can rule out.
"""

from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from msgspec import msgpack
from msgspec.structs import replace

from entlink.link.alarms import Alarms
from entlink.link.history.deadlines import age_us
from entlink.link.history.replica import SERVING, Replica
from entlink.link.history.rules import has_lost_nothing
from entlink.link.milestones import Milestones
from entlink.link.order import LinkOrder
from entlink.link.usage.amounts import periods_past
from entlink.link.usage.calendar import TOLERANCE_NS
from entlink.link.usage.counting import news_since
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.channel import Channel, Pace
from entlink.wire.peer_messages import Marked, WantMark
from entlink.wire.recording import AskOpen, Copies, Span
from entlink.wire.records import Counts, Record
from entlink.wire.usage import HOUR_MS

IDLE_MARK_NS = 60 * SECOND
_BUSY_MARK_NS = 5 * SECOND
"""A lead that has news marks more often than this."""
_MAX_UNSAFE = 8
_PASSAGE_MS = 1000
"""The lead's time has surely once reached the follower within this."""

_TOLERANCE_MS = TOLERANCE_NS // MS
_NO_NEWS = None, (), (), 0, 0, 0, (0, 0), False

TakeCopies = Callable[[Copies, bool, int], None]
"""It gets a store's answer, whether that is the last, and the time."""

_encode = msgpack.Encoder().encode


@dataclass(slots=True)
class Audience:
    """A node's recorders."""

    is_to_come: bool = False
    """Whether the network has yet to get its recorders, so that no store has any order."""
    is_expected: bool = False
    """Whether the network has any."""
    is_present: bool = False
    is_up_to_date: bool = True
    """Whether every store is connected, and has been sent the whole archive."""
    wake_at: int = NEVER
    """When to send them more."""
    totals_at: int = 0
    """When the refusals were last saved for them."""
    retention_ms: int = 0
    ask_about_open: Callable[[AskOpen, TakeCopies], None] = lambda *_: None
    """It puts the question to every store, in place of any earlier one about that link."""


@dataclass(slots=True, eq=False)
class Mark:
    ms: int
    is_since: int
    """The lead made it after this time, on this node's clock."""
    is_urgent: bool
    is_echoed: bool
    is_alone: bool = False
    is_held_back: bool = False
    """It leaves out an order that may have been acknowledged, so it answers no question."""
    taken_at: int = 0
    counts: Counts = field(default_factory=Counts)
    periods: tuple[tuple[int, int], ...] = ()


@dataclass(slots=True)
class Told:
    """The last span on one connection that its store is sure to take, with all the counts."""

    until_ms: int = 0
    counts: Counts = field(default_factory=Counts)


@dataclass(slots=True)
class _Copies:
    facts: tuple[int, int]
    records: dict[LinkOrder, bytes]
    mark: Mark | None = None
    """With a mark, they are all of the open orders."""


class Coverage:
    def __init__(
        self,
        replica: Replica,
        milestones: Milestones,
        channel: Channel,
        audience: Audience,
        alarms: Alarms,
        time_ms: Callable[[int], int],
    ) -> None:
        """`time_ms` is the link's calendar."""
        self.mark: Mark | None = None
        """The last one that counts."""
        self.records: dict[LinkOrder, bytes] = {}
        """Orders that were open then or since, as both disks have them."""
        self.unsafe: deque[_Copies] = deque()
        self.is_removed = False
        """Whether the node's files lack the link."""
        self.has_no_counts = False
        """Whether the peer has left the network, and this disk is empty or a backup."""
        self._replica, self._book = replica, replica.book
        self._milestones = milestones
        self._channel = channel
        self._audience = audience
        self._alarms = alarms
        self._time_ms = time_ms
        self._marked_at = self._asked_at = -NEVER
        self._marked_changes = (0, 0), 0
        self._shared_refusals = 0  # of `Counting.refusals`, with the peer
        self._owes_mark = False
        self._has_skipped = True  # whether any news has gone uncopied since the last mark
        self._offset_ms = -NEVER  # of the lead's calendar from this node's clock, at most
        self._lead_offset_ms: int | None = None  # the same, at least, as a follower last heard it
        self._early_ms = NEVER  # the first mark of a calendar that has been set back
        self._news: dict[LinkOrder, tuple[object, ...]] = {}

    def new_session(self) -> None:
        self.unsafe.clear()
        self.mark, self._news, self._has_skipped = None, {}, True
        self._marked_at = self._asked_at = self._offset_ms = -NEVER

    @property
    def has_copied_all(self) -> bool:
        """Whether `records` has all the news of open orders that any milestone so far follows."""
        return not (self._has_skipped or self.unsafe)

    def latest_ms(self, at: int) -> int:
        """The latest that the calendar showed at this time of the node's. It needs a `mark`."""
        return self._offset_ms + at // MS

    def calendar_ms(self, now: int) -> int:
        """A follower goes by its own clock only while that agrees with the lead's last mark."""
        ms, offset_ms = self._time_ms(now), self._lead_offset_ms
        if offset_ms is not None and abs(offset_ms + now // MS - ms) > _TOLERANCE_MS:
            return offset_ms + now // MS
        return ms

    def span(self, whole_ms: int, hurry: int, told: Told) -> Span | None:
        """The store has been sent this end's `records`, and all that it has filed since `whole_ms`.

        That time matters only for an earlier release's orders, which no count has.
        """
        covered, book, mark = self._book.covered, self._book, self.mark
        if mark is None or covered.since_ms == NEVER:
            return None
        since_ms = max(covered.since_ms, mark.counts.since_ms)
        since_ms = since_ms if since_ms <= mark.ms else self._early_ms
        floor_ms = min(whole_ms, covered.counted_ms)
        if (since_ms := max(since_ms, floor_ms)) > mark.ms:
            return None
        lost_ms = covered.lost_ms if covered.lost_ms <= mark.ms else 0
        counts = replace(mark.counts, refused=dict(book.counting.counts.refused))
        span = Span(
            book.link,
            since_ms,
            mark.ms,
            lost_ms,
            [order.record.opened for order in self.records if self.is_open(order)],
            self.is_removed and not mark.is_held_back,
            covered.began_ms,
            covered.cold_ms,
            mark.is_alone,
            0 if mark.is_held_back else hurry,
            presumed_ms=max(lost_ms, floor_ms, covered.missed_ms, counts.since_ms),
            refusals_ms=mark.ms - max(mark.taken_at - self._audience.totals_at, 0) // MS,
            counts=news_since(counts, told.counts),
            after_ms=told.until_ms,
            periods=mark.periods,
            is_from_start=covered.founded_ms == covered.began_ms,
        )
        if not span.needs_belief:
            told.until_ms, told.counts = mark.ms, counts
        return span

    def note_founded(self, began_ms: int = NEVER) -> None:
        """The link had no order before this time, or by default before its first mark."""
        if (covered := self._book.covered).began_ms == began_ms != covered.founded_ms:
            self._replica.save(replace(covered, founded_ms=began_ms), urgent=True)

    def is_open(self, order: LinkOrder) -> bool:
        return self._book.open.get(order.name) is order

    # Marking

    def keep_house(self, now: int) -> bool:
        """Returns whether the link may have something to send."""
        if self._news:
            self._news = {order: news for order, news in self._news.items() if self.is_open(order)}
        has_refused = self._book.counting.refusals != self._shared_refusals and self._is_paired(now)
        if has_refused and not self._book.leads and now - self._marked_at > _BUSY_MARK_NS:
            self._channel.send(WantMark(now))  # Its counts reach the lead with its echo.
        is_busy = has_refused or self._changes() != self._marked_changes
        has_jumped = (
            self._book.leads and abs(self._time_ms(now) - self.latest_ms(now)) > _TOLERANCE_MS
        )
        is_due = is_busy or has_jumped or now - self._marked_at >= IDLE_MARK_NS
        if self._is_sure_alone(now) and (is_due or self.unsafe):
            self._mark_alone(False, now)
        is_due = is_due and not self.unsafe
        has_marked = is_due and self._mark(now, Pace.ONCE if is_busy else Pace.LATER)
        return self._milestones.keep_house(now) or has_marked

    def begin_session(self, now: int) -> None:
        """Call before the session admits any order."""
        if self._audience.is_expected:
            self._mark(now, Pace.URGENT)

    def hurry(self, now: int) -> bool:
        """Returns whether a mark from after this moment is likely to count soon."""
        if self._is_sure_alone(now):
            self._mark_alone(True, now)
            return True
        if not self._is_paired(now):
            return False
        self._alarms.setdefault((self._mark_if_alone, None), now + ANSWER_PATIENCE_NS * 3 // 4)
        if not self._book.leads:
            self._channel.send(WantMark(now))
        self._mark_soon(None, now)
        return True

    def peer_asks(self, wanted: WantMark, now: int) -> None:
        self._asked_at = wanted.asked_at
        self._mark_soon(None, now)

    def _mark_soon(self, _: None, now: int) -> None:
        """With too many marks under way, the next waits for one of them to count."""
        self._owes_mark = not self._mark(now, Pace.URGENT) and self._book.leads

    def peer_says(self, marked: Marked, now: int) -> None:
        is_urgent = marked.pace == Pace.URGENT
        if marked.refused:
            self._book.counting.merge(Counts(refused=marked.refused))
        if not self._book.leads:
            self._channel.send(
                replace(marked, refused=self._share_refusals(marked.ms)), Pace(marked.pace)
            )
            self._lead_offset_ms = marked.ms - now // MS
            if marked.pace == Pace.LATER:
                self._milestones.sync_soon(now)
            self._take(Mark(marked.ms, marked.asked_at, is_urgent, True), _PASSAGE_MS, now)
            return
        for copies in self.unsafe:
            if copies.mark and copies.mark.ms == marked.ms:
                copies.mark.is_echoed = True
        if self._book.open:  # The follower's copies also have its facts since the mark.
            self._replica.make_safe(is_urgent=is_urgent)
        self.take_safe()

    def _mark(self, now: int, pace: Pace) -> bool:
        marks = sum(bool(copies.mark) for copies in self.unsafe)
        if marks >= _MAX_UNSAFE or not (self._book.leads and self._is_paired(now)):
            return False
        ms = self._time_ms(now)
        is_urgent = pace is Pace.URGENT
        has_milestone = self._milestones.precede_mark(now, is_urgent=is_urgent)
        echo = Pace.LATER if has_milestone and not is_urgent else pace  # It rides on `Synced`.
        self._channel.send(Marked(ms, self._asked_at, echo, self._share_refusals(ms)), pace)
        if echo is Pace.LATER:
            self._milestones.sync_soon(now)
        self._take(Mark(ms, now, is_urgent, is_echoed=False), 0, now)
        return True

    def _share_refusals(self, ms: int) -> dict[tuple[int, int], int]:
        """The peer keeps the latest counts too, so that a lost disk hides no missing refusal."""
        self._shared_refusals = self._book.counting.refusals
        refused, since = self._book.counting.counts.refused, ms // HOUR_MS - 1
        return {key: count for key, count in refused.items() if key[0] >= since}

    def _is_paired(self, now: int) -> bool:
        is_serving = self._replica.state is SERVING and not self._replica.is_alone
        return is_serving and not self._channel.is_silent(now)

    def _take(self, mark: Mark, passage_ms: int, now: int) -> None:
        replica = self._replica
        self._note(mark, passage_ms, now)
        if self._book.open:  # The peer may have a recorder, even if this end has none.
            replica.make_safe(is_urgent=mark.is_urgent)
        self._has_skipped = not self._audience.is_present or len(self.unsafe) >= 2 * _MAX_UNSAFE
        if not self._has_skipped:
            records = {order: _encode(order.record) for order in self._book.open.values()}
            self._count(mark, records, now)
            self.unsafe.append(_Copies(replica.facts if records else (0, 0), records, mark))
            self.take_safe()

    def _count(self, mark: Mark, orders: Collection[LinkOrder], now: int) -> None:
        mark.counts = self._book.counting.with_open(order.record for order in orders)
        mark.periods = tuple(
            (order.record.opened, periods_past(order.terms, age_us(order, now)))
            for order in orders
            if order.standing and not (order.record.ended or order.cancelled)
        )

    def _note(self, mark: Mark, passage_ms: int, now: int) -> None:
        """A removed link is not new, so disks that know nothing of it have lost its records."""
        covered = self._book.covered
        may_begin = covered.began_ms < NEVER or not self.is_removed
        marked, closed_ms = covered.marked(mark.ms), mark.ms - mark.ms % HOUR_MS
        if not 0 <= covered.closed_ms - mark.ms <= _TOLERANCE_MS:
            marked = replace(marked, closed_ms=closed_ms)
        if may_begin and marked != covered:
            self._replica.save(marked, urgent=True)
        if mark.ms < max(marked.since_ms, self._book.counting.counts.since_ms):
            self._early_ms = min(self._early_ms, mark.ms)
        offset_ms = mark.ms + passage_ms - now // MS
        self._offset_ms = max(self._offset_ms, offset_ms) if passage_ms else offset_ms
        mark.taken_at = self._marked_at = now
        self._marked_changes = self._changes()

    def _changes(self) -> tuple[tuple[int, int], int]:
        return self._replica.facts, self._book.filed_through

    # Without the peer

    def _is_sure_alone(self, now: int) -> bool:
        """A removed link admits nothing, so an end that had all its orders need not have run."""
        replica, book = self._replica, self._book
        is_final = book.had_all_at_removal or book.removed.is_presumed
        has_all = replica.has_merged or (book.removed.is_in_force and is_final)
        return has_all and (replica.is_alone or self._channel.is_silent(now))

    def _mark_if_alone(self, _: None, now: int) -> None:
        if self._is_sure_alone(now):
            self._mark_alone(True, now)

    def _mark_alone(self, is_urgent: bool, now: int) -> None:
        """An order that the lead has admitted can reach a follower only within its patience."""
        if (offset_ms := self._lead_offset_ms) is None or self._book.removed.is_in_force:
            ms, passage_ms = self._time_ms(now), 0
        else:
            passage_ms = _PASSAGE_MS + ANSWER_PATIENCE_NS // MS
            ms = offset_ms + max(now - ANSWER_PATIENCE_NS, self._marked_at) // MS
        self._note(mark := Mark(ms, now, is_urgent, is_echoed=True, is_alone=True), passage_ms, now)
        self.unsafe.clear()
        self._has_skipped = True
        if self._audience.is_present:
            records = {}
            for order in self._book.open.values():
                if order.record.opened <= self._replica.safe_stamp:
                    records[order] = self._safe_part(order)
                elif order.record.book or not (order.cancelled and self._replica.has_merged):
                    mark.ms = min(mark.ms, order.record.admitted_ms)  # It may not be refused.
                    mark.is_held_back = True
            self._count(mark, records, now)
            self.unsafe.append(_Copies((0, 0), records, mark))
            self.take_safe()

    def _safe_part(self, order: LinkOrder) -> bytes:
        """No end asks the stores about a stored order, so only its verdict must be safe."""
        replica, record = self._replica, order.record
        if replica.state is SERVING and replica.are_safe(*replica.facts):
            return _encode(record)
        if not record.ticket.terms.is_resumable:
            return _encode(replace(record, verdict=replica.safe_verdict(order)))
        admitted = Record(record.ticket, record.chance, record.opened, 0, 0, record.holder)
        admitted.submitted, admitted.counted = record.submitted, record.counted
        admitted.hour, admitted.admitted_ms = record.hour, record.admitted_ms
        admitted.after_first, admitted.ordinal = record.after_first, record.ordinal
        return self.records.get(order) or _encode(admitted)

    # Copying

    def review(self, order: LinkOrder, now: int) -> None:
        """Old disks could undo its verdict, losses and seats, so those go at once.

        An order that was fulfilled within a deadline of 1 s can wait, as a stored one does.
        """
        record, notes = order.record, order.record.notes
        if record.ticket.terms.deadline_ns <= SECOND and not order.standing and _is_whole(record):
            return
        seats = record.holder.generation, notes.seats[0].generation, notes.seats[1].generation
        lost = record.cursors[0].lost, record.cursors[1].lost
        news = record.verdict, *lost, *seats, notes.voided_through, notes.cancelled
        if news == self._news.get(order, _NO_NEWS) or self._replica.state is not SERVING:
            return
        self._news[order] = news
        if self._audience.is_expected:
            has_a_sync = _is_whole(record) and order.name in self._replica.unsafe_verdicts
            self._replica.make_safe(is_urgent=not has_a_sync)
        self._has_skipped |= not self._audience.is_present
        if self._audience.is_present:
            if len(self.unsafe) < _MAX_UNSAFE or self.unsafe[-1].mark:
                self.unsafe.append(_Copies((0, 0), {}))
            copies = self.unsafe[-1]
            copies.facts, copies.records[order] = self._replica.facts, _encode(record)
            self.take_safe()
        self._milestones.follow_outcome(record, now, can_wait=_is_whole(record))

    def take_safe(self) -> None:
        """Call when either disk has more."""
        while self.unsafe and self._replica.are_safe(*(copies := self.unsafe[0]).facts):
            if (mark := copies.mark) is None:
                self.records |= copies.records
            elif mark.is_echoed:
                self.mark, self.records = mark, copies.records
                if self._owes_mark:
                    self._alarms[self._mark_soon, None] = 0
            else:
                return
            self.unsafe.popleft()
            if self._audience.is_present and (mark is None or mark.is_urgent):
                self._audience.wake_at = 0


def _is_whole(record: Record) -> bool:
    is_fulfilled = record.verdict is not None and record.verdict.state == "fulfilled"
    return is_fulfilled and has_lost_nothing(record)

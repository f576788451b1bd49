"""The start of a session: both ends merge what they have, as neither can trust its own disk.

    Summary   how far my history reaches
    Backlog   the archive entries that you lack, by position, then my open orders
    Merged    my disk has all of yours, and these of them are finished

An end with an empty disk is not sent a large archive here, but copies it once the link serves.

After a move, the summaries may show that neither end is sure to have the link's whole history. The
catch-up then goes no further, until the operator vouches for these ends.

Each end runs the same steps, and answers even while it is catching up itself. The session can end
after any message, so each must leave a disk that claims no more than it has.
"""

from collections import deque
from collections.abc import Callable, Iterable
from typing import TypeVar

from msgspec.structs import replace

from entlink.link.history import deferral, rules
from entlink.link.history.book import Book, submitted
from entlink.link.history.entries import (
    Entry,
    Lacks,
    Owing,
    Paired,
    SavedOutcomes,
    Untold,
    forgetting,
)
from entlink.link.history.left import LeftOrders, from_backups
from entlink.link.order import LinkOrder
from entlink.link.stages import Trust, distrusted
from entlink.model.time import NEVER
from entlink.wire.channel import Channel
from entlink.wire.peer_messages import ArchiveBacklog, Merged, Recalled, Summary
from entlink.wire.records import (
    REQUESTER,
    Forgotten,
    Marks,
    OrderArchived,
    OrderOpened,
    Record,
    Uncopied,
)

_ENTRIES_A_MESSAGE = 32
_PAIRS_A_MESSAGE = 16_384
_PAIRS_AN_ENTRY = 32
"""A record with no pairs takes as much room as this many pairs."""
MAX_BYTES_IN_FLIGHT = 64 << 10
"""This keeps the channel full. Reading more at once would hold up the node's other links."""

_E = TypeVar("_E", bound=OrderOpened | OrderArchived | Forgotten)


class CatchUp:
    def __init__(
        self,
        book: Book,
        channel: Channel,
        save: Callable[[Entry], object],
        *,
        restarted: bool,
        since_cold_ns: int = NEVER,
        saw_founding: bool = False,
        was_emptied: bool = False,
        paired: Paired = Paired(),  # noqa: B008 (it is frozen)
        are_first_ends: bool = True,
        may_serve: bool = True,
        is_current: bool = False,
        follows_stop: bool = False,
    ) -> None:
        """The last four come from this end's `Succession`."""
        self.sent_all = False
        """Whether the backlog is all sent. From then on, facts go to the peer as they happen."""
        self.cold = restarted
        """Whether both ends have restarted, so that both disks may be old."""
        self.awaits_operator = False
        self.lent_through = 0
        """The peer will copy the archive up to this position later."""
        self.has_lost_archive = False
        """Whether one end has lost entries that the other had yet to copy."""
        self._uncopied: Uncopied | None = None  # what this end will still lack afterwards
        self.their_revisions: dict[str, int] = {}
        """The revision of each order that the peer had open."""
        self.left = LeftOrders(book, save)
        self._book = book
        self._channel = channel
        self._save = save
        self._paired = paired
        self._are_first_ends = are_first_ends
        self._theirs: Summary | None = None
        self._they_are_behind = False
        self._they_are_left = False
        self._brought_back: set[str] = set()  # the orders that only such a peer's archive had
        self._sent_from = self._sent_through = 0
        self._left_out_after = NEVER
        """This end could not read some of what it had to send after this position."""
        self._unsent_filed: deque[OrderArchived] = deque()
        self._has_read_all = False
        self._sent_open: dict[str, tuple[LinkOrder, Record]] = {}  # each as it was then
        self._corrections: deque[OrderArchived | Forgotten | OrderOpened] = deque()
        self.awaits_sync = False
        self._is_synced = self._merged_here = self._merged_there = False
        marks = book.marks
        after = min(marks.filed_through, book.lacks.filed_after, book.lacking.get(book.link, NEVER))
        self._unread_through = 0
        """This end has the archive up to here, and asks for that only as it cannot read it."""
        if book.link in book.unread_links:
            self._unread_through, after = 0 if book.lacks.uncopied else after, 0
        is_restored = book.lacks.is_restored or not marks.epoch
        marks = replace(marks, filed_through=after)
        self._mine = Summary(
            *(marks, restarted, since_cold_ns, is_restored, may_serve),
            is_empty=not (marks.epoch or book.last_stamp or book.lacks.uncopied),
            uncopied=book.lacks.uncopied,
            can_lend=deferral.can_lend(book),
            has_large_archive=book.archive_size >= deferral.BOUNDS.large_archive,
            is_current=is_current or not restarted,
            follows_stop=follows_stop and restarted,
            covered=book.covered,
            counts=book.counting.with_open(()),
            owes_archive=book.owes_archive,
            saw_founding=saw_founding,
            was_emptied=was_emptied or book.lacks.is_restored,
        )
        channel.send(self._mine)

    @property
    def done(self) -> bool:
        return self._merged_here and self._merged_there

    @property
    def are_disks_vouched_for(self) -> bool:
        """Whether an end that has served knows its disk not to be old, or both stopped cleanly."""
        ends = [end for end in (self._mine, self._theirs) if end and end.marks.epoch]
        return any(end.is_current for end in ends) or sum(end.follows_stop for end in ends) == 2

    @property
    def has_lost_history(self) -> bool:
        """Two empty disks are a new link's, unless it has had other ends, or other disks."""
        mine, theirs = self._mine, self._theirs
        if theirs is None or not (self.cold and mine.is_restored and theirs.is_restored):
            return self.has_lost_archive
        if mine.marks.epoch or theirs.marks.epoch or not self._are_first_ends:
            return True
        is_new = mine.saw_founding or theirs.saw_founding
        return (mine.was_emptied or theirs.was_emptied) and not is_new

    def receive(self, message: Summary | ArchiveBacklog | Merged) -> None:
        match message:
            case Summary() if not (message.may_serve or self._mine.may_serve):
                self.awaits_operator = True
            case Summary():
                self._begin(message)
            case ArchiveBacklog(filed, known, more, gap_after):
                gap_after = max(gap_after, self._unread_through)
                self._take_archive(filed, gap_after)
                if known:
                    self._take_open(known)
                if known is not None and not more:
                    self._finish(gap_after)
            case Merged(corrections, more):
                for correction in corrections:
                    if isinstance(correction, Forgotten):
                        self._forget(correction)
                    elif self._gives_way_to(correction.record):
                        self._save(correction)
                self._merged_there = not more
                if self._merged_there and self._book.owes_archive:
                    self._save(Owing(False))

    def send_more(self) -> None:
        """Corrections come last, as one that overtook the archive would move the peer's mark."""
        while self._theirs and self._channel.backlog < MAX_BYTES_IN_FLIGHT:
            if not self.sent_all:
                self._send_backlog()
            elif self._is_synced and not self._merged_here:
                part = part_of(self._corrections)
                self._merged_here = not self._corrections
                self._channel.send(Merged(part, more=not self._merged_here))
            else:
                return

    def synced(self) -> None:
        if self.awaits_sync:
            self.awaits_sync, self._is_synced = False, True
            self.send_more()

    def _begin(self, theirs: Summary) -> None:
        book, marks, self._theirs = self._book, theirs.marks, theirs
        if descends(marks, book.marks) and not _may_have_filed_more(self._mine, theirs):
            self._sent_from = self._sent_through = marks.filed_through
        elif not book.owes_archive:  # The merged marks will no longer show that.
            self._save(Owing(True))
        if marks.lineage != book.marks.lineage:  # The two ends' positions do not compare.
            self._unread_through = 0
        self._review_coverage(theirs)
        self._plan_copy(theirs)
        self._they_are_left = _has_been_left(theirs, self._mine)
        self._they_are_behind = theirs.restarted and book.is_ahead_of(marks)
        if _has_been_left(self._mine, theirs):
            self.left.names = set(book.open)
        elif self.cold and self._mine.is_restored and not theirs.restarted:
            if marks.epoch > book.epoch:
                self.left.drop_cancels()
        elif not self.cold and marks.epoch > book.epoch:
            # Save the peer's epoch now, or its old disk could look newer in a later catch-up.
            self._save(Marks(marks.epoch, 0, 0, noisy=book.noisy))
        self.cold &= theirs.restarted

    def _review_coverage(self, theirs: Summary) -> None:
        """This comes before any merging, which would hide how old this end's disk was."""
        book, mine, other = self._book, self._mine, theirs.covered
        is_sure = mine.is_current or (book.removed.is_in_force and book.had_all_at_removal)
        losses = mine.covered.lost_ms, other.lost_ms  # An old disk may be from before one's mark.
        lost_ms = max((ms for ms in losses if 0 < ms < NEVER), default=max(losses))
        if theirs.counts != mine.counts:
            self._save(theirs.counts)
        began_ms = min(mine.covered.began_ms, other.began_ms)
        counted_ms = min(mine.covered.counted_ms, other.counted_ms)
        self._cover(began_ms=began_ms, lost_ms=lost_ms, counted_ms=counted_ms)
        self._cover(closed_ms=max(mine.covered.closed_ms, other.closed_ms))
        if other.founded_ms == began_ms:
            self._cover(founded_ms=began_ms)
        if is_sure and (book.epoch or not theirs.marks.epoch):
            return
        if mine.follows_stop and theirs.follows_stop and not theirs.is_current:
            since_ms, cold_ms = mine.covered.since_ms, mine.covered.cold_ms
            self._cover(since_ms=max(since_ms, other.since_ms), cold_ms=max(cold_ms, other.cold_ms))
            return
        if theirs.is_current and theirs.marks.epoch:  # Its counts reach as far back as it says.
            self._cover(since_ms=max(other.since_ms, min(mine.covered.since_ms, counted_ms)))
        else:
            self._cover(since_ms=NEVER)
        if not book.removed.is_in_force:
            self._cover(cold_ms=other.cold_ms if theirs.is_current else NEVER)
        is_behind = mine.is_restored or theirs.marks.forgotten_through > book.last_stamp
        if mine.is_restored and theirs.is_restored:
            self._cover(lost_ms=NEVER)
        elif is_behind:
            self._note_missed()
        elif theirs.uncopied or mine.marks.lineage != theirs.marks.lineage:
            self._cover(since_ms=max(book.covered.since_ms, counted_ms))

    def _note_missed(self) -> None:
        """This end may never get some orders, so it speaks only for those that are counted."""
        covered = self._book.covered
        since_ms = max(covered.since_ms, covered.counted_ms)
        self._cover(since_ms=since_ms, missed_ms=covered.counted_ms)

    def _cover(self, **times: int) -> None:
        if (covered := replace(self._book.covered, **times)) != self._book.covered:
            self._save(covered)

    def _plan_copy(self, theirs: Summary) -> None:
        book, mine = self._book, self._mine
        if lent := deferral.deferred(theirs, mine):
            self.lent_through = lent.through
            if theirs.is_empty:
                self._sent_from = self._sent_through = lent.through
        elif theirs.uncopied:
            self._sent_from = self._sent_through = 0
        if span := deferral.deferred(mine, theirs):
            self._uncopied = span
            self._note(replace(book.lacks, uncopied=span))
            self._save(Marks(0, span.through, 0))
        elif mine.uncopied and deferral.is_lost(mine, theirs):
            self._uncopied = replace(mine.uncopied, is_lost=True)  # The next epoch ends that.
            self._note(replace(book.lacks, uncopied=self._uncopied))
        self.has_lost_archive = deferral.is_lost(mine, theirs) or deferral.is_lost(theirs, mine)

    # Sending

    def send_ahead(self, name: str) -> None:
        """The peer needs an order's entry before any news that has opened the order again."""
        if filed := deferral.lent(self._book, name, self.lent_through):
            self._channel.send(Recalled(filed))

    def _send_backlog(self) -> None:
        book, unsent = self._book, self._unsent_filed
        if not (unsent or self._has_read_all):
            unsent += book.filed_after(self._sent_through, _ENTRIES_A_MESSAGE)
            self._has_read_all = len(unsent) < _ENTRIES_A_MESSAGE
            self._sent_through = unsent[-1].position if unsent else self._sent_through
        filed = part_of(unsent)
        gap_after = min(book.gap_after(self._sent_from), self._left_out_after)
        if gap_after < self._sent_through or self._has_read_all:
            self._left_out_after = gap_after  # Skipped entries stay unsent, even if read later.
        if unsent or not self._has_read_all:
            self._channel.send(ArchiveBacklog(filed, gap_after=gap_after))
            return
        sent, orders = self._sent_open, book.open
        whole = deque(
            OrderOpened(order.record)
            for name, order in orders.items()
            if name not in sent or sent[name][0] is not order
        )
        known = part_of(whole)
        for each in known if self.lent_through else ():
            self.send_ahead(each.name)
        if whole:
            sent |= {each.name: (orders[each.name], replace(each.record)) for each in known}
        else:  # Facts have not been sent so far. A merge needs no commits twice.
            known += [
                OrderOpened(replace(order.record, commits=()))
                for name, (order, record) in sent.items()
                if orders.get(name) is order and order.record != record
            ]
            self.sent_all, self._sent_open = True, {}
        self._channel.send(ArchiveBacklog(filed, known, not self.sent_all, gap_after))

    # Receiving

    def _take_archive(self, filed: list[OrderArchived], gap_after: int) -> None:
        """Entries may expire here before the rest arrives, and then prove nothing about it."""
        assert self._theirs is not None
        book, lacks = self._book, self._book.lacks
        if not filed:
            return
        after, opened_after = min(lacks.filed_after, gap_after), book.marks.forgotten_through
        self._note(replace(lacks, filed_after=after, opened_after=opened_after))
        is_whole_archive = _may_have_filed_more(self._theirs, self._mine)
        expired_through = self._expired_through() if is_whole_archive else 0
        for entry in filed:
            if entry.record.opened <= expired_through and not book.has(entry.name):
                continue
            if self._they_are_left and not book.has(entry.name):
                self._brought_back.add(entry.name)
            kept = self.left.give_way(entry.record)
            if self._gives_way_to(entry.record) and self._is_news(entry):
                self._save(entry)
            self._keep(kept)
        if book.marks.filed_through < filed[-1].position:
            self._save(Marks(0, filed[-1].position, 0))

    def _is_news(self, theirs: OrderArchived) -> bool:
        mine = self._book.filed(theirs.name)
        if mine and mine.position > theirs.position:
            return not _adds_nothing(theirs.record, mine.record)
        return theirs.name in self._book.open or mine != theirs

    def _take_open(self, known: list[OrderOpened]) -> None:
        book = self._book
        for entry in known:
            name, record = entry.name, entry.record
            if self._they_are_left and name not in self._brought_back and book.find(name):
                continue  # The peer takes this end's copy.
            self.their_revisions.setdefault(name, record.revision)
            kept = self.left.give_way(record)
            is_wanted, mine = self._gives_way_to(record), book.find(name)
            if mine is None:
                self._take_unknown(record)
            else:
                is_lacking = mine.record.opened == record.opened or not is_wanted
                if is_lacking and name not in book.open and (filed := book.filed(name)):
                    self._corrections.append(filed)  # whatever its position
                if is_wanted and not _adds_nothing(record, mine.record):
                    self._save(entry)
            self._keep(kept)

    def _forget(self, forgotten: Forgotten) -> None:
        """This end has missed the order's archiving, so its client may still lack the outcome."""
        order = self._book.open.get(forgotten.name)
        if order and order.record.ended and order.record.verdict:
            for entry in forgetting(order.record):
                self._save(entry)
        elif order:
            self._note_missed()
            if order.side == REQUESTER and order.record.notes.removed:  # Its holder is unheard.
                self._save(Untold(distrusted(order.record, Trust.RESTARTED)))
            self._save(forgotten)

    def _keep(self, entries: Iterable[OrderOpened | SavedOutcomes]) -> None:
        for entry in entries:
            self._save(entry)
            if isinstance(entry, OrderOpened):
                self._corrections.append(entry)

    def _take_unknown(self, record: Record) -> None:
        """An open order that only the peer has is over, or else this end had lost it."""
        assert self._theirs is not None
        name, theirs = record.ticket.name, self._theirs
        went_on = self._they_are_left or self._they_are_behind
        may_be_lost_here = _may_have_more(theirs, self._mine)
        if self._book.is_damaged(name):  # The order had been archived here.
            is_over, went_on = self._they_are_left or not record.ended, False
        else:
            was_never_safe = self._they_are_behind and not (record.committed or may_be_lost_here)
            # This end never had the order open, so it may be among those that it did not copy.
            was_filed = self._mine.uncopied and self._they_are_behind and not record.ended
            is_over = was_never_safe or bool(was_filed) or record.opened <= self._expired_through()
        if is_over or record.opened in self._book.readmitted:
            self._corrections.append(Forgotten(name))
            return
        is_from_backups = went_on or may_be_lost_here
        self._save(known := from_backups(record) if is_from_backups else OrderOpened(record))
        if is_from_backups:
            self._corrections.append(known)

    def _expired_through(self) -> int:
        """An order of the peer's that this end lacks has expired, if opened up to this stamp."""
        assert self._theirs is not None
        theirs, mine, removed = self._theirs.marks, self._book.marks, self._book.removed
        origins = self._mine.marks.origins
        began_apart = origins and theirs.origins and origins != theirs.origins
        if began_apart or not (self._they_are_behind or descends(self._mine.marks, theirs)):
            return 0  # Their stamps do not compare with this end's.
        # A running peer that has seen every filing is right: this end has lost a long order.
        missed_some = theirs.filed_through < mine.filed_through
        forgotten = mine.forgotten_through if self._theirs.restarted or missed_some else 0
        is_earlier = (
            self._they_are_left or self._they_are_behind or removed.lineage == theirs.lineage
        )
        return max(forgotten, removed.through if is_earlier else 0)

    def _finish(self, gap_after: int) -> None:
        """The peer has sent all its archive. Its lineage is trusted only if it kept running."""
        assert self._theirs is not None
        self.left.finish()
        are_disks_old = self.cold and self._mine.is_restored and self._theirs.is_restored
        if are_disks_old:
            for order in list(self._book.open.values()):
                self._save(from_backups(order.record))
        if gap_after < NEVER and not self._mine.is_current:
            self._note_missed()
        self._note(Lacks(gap_after, uncopied=self._uncopied))
        theirs = self._theirs.marks
        self._save(replace(theirs, lineage=0) if self._theirs.restarted else theirs)
        is_copying = self._uncopied and not self._uncopied.is_lost
        paired = replace(self._paired, peer=-1) if is_copying else self._paired
        if self._book.paired != paired:
            self._save(paired)
        # If this end can now read what it left out, the link stays lacking and catches up again.
        if self._book.gap_after(self._sent_from) <= self._left_out_after:
            self._book.mended(self._mine.marks.filed_through)
        unread, link = self._book.unread_links, self._book.link
        if self._sent_from >= unread.get(link, NEVER) and gap_after == NEVER:
            del unread[link]
        self.awaits_sync = True

    def _gives_way_to(self, theirs: Record) -> bool:
        """Whether to take the peer's record. This end keeps a later order of the same name."""
        assert self._theirs is not None
        name = theirs.ticket.name
        if (order := self._book.find(name)) is None or order.record.opened == theirs.opened:
            return True
        mine, here, there = order.record, self._mine, self._theirs
        if _has_been_left(here, there) or _has_been_left(there, here):
            return here.restarted
        times_compare = mine.clock == theirs.clock and not _is_one_request(mine, theirs)
        if times_compare and not _is_one_history(here.marks, there.marks):
            return (submitted(mine), mine.opened) < (submitted(theirs), theirs.opened)
        return mine.opened < theirs.opened

    def _note(self, lacks: Lacks) -> None:
        if lacks != self._book.lacks:
            self._save(lacks)


def part_of(entries: "deque[_E]") -> list[_E]:
    """Remove and return as many entries as fit in one message."""
    part, pairs = list[_E](), 0
    while entries and pairs < _PAIRS_A_MESSAGE:
        part.append(entry := entries.popleft())
        commits = () if isinstance(entry, Forgotten) else entry.record.commits
        pairs += _PAIRS_AN_ENTRY + sum(len(commit.seqs) for commit in commits)
    return part


def _adds_nothing(theirs: Record, mine: Record) -> bool:
    return theirs.opened == mine.opened and rules.merge(mine, theirs) == mine


def _is_one_request(record: Record, other: Record) -> bool:
    """Whether a client's retry was admitted anew, because a disk had lost the first admission."""
    holders = [{each.holder.client, *each.holder.earlier} for each in (record, other)]
    is_same_time = record.submitted is not None and record.submitted == other.submitted
    return is_same_time and not holders[0].isdisjoint(holders[1])


def _has_been_left(end: Summary, other: Summary) -> bool:
    """Whether `end` came back with a disk of another lineage than its running peer's."""
    return end.restarted and not other.restarted and not _is_one_history(end.marks, other.marks)


def _may_have_more(end: Summary, other: Summary) -> bool:
    """Whether `end` may have orders that `other` lost, as that may descend from an older copy."""
    is_old = end.restarted and (end.is_restored or not other.restarted)
    return is_old and not _is_one_history(end.marks, other.marks)


def _may_have_filed_more(end: Summary, other: Summary) -> bool:
    """Positions in a later history do not show how much of an earlier one an end has."""
    is_earlier = descends(other.marks, end.marks) and not _is_one_history(end.marks, other.marks)
    return is_earlier or end.owes_archive or _may_have_more(end, other)


def _is_one_history(marks: Marks, other: Marks) -> bool:
    return not (marks.lineage and other.lineage) or marks.lineage == other.lineage


def descends(marks: Marks, other: Marks) -> bool:
    """Whether `marks` has seen the other's last cold epoch. Only then do their stamps compare."""
    return not (marks.lineage and other.lineage) or other.lineage in marks.ancestry

"""The start of a session: both ends merge what they have, as neither can trust its own disk.

    Summary   how far my history reaches
    Backlog   the archive entries that you lack, then all my open orders
    Merged    my disk has all of yours, and these of them are finished

Each end runs the same steps, and answers even while it is catching up itself.
"""

from collections.abc import Callable

from msgspec.structs import replace

from entlink.link.history.book import Book
from entlink.model.time import NEVER
from entlink.wire.channel import Channel
from entlink.wire.peer_messages import Backlog, Merged, Summary
from entlink.wire.records import Entry, Filed, Forgotten, Known, Marks

_ENTRIES_A_MESSAGE = 32
_MAX_BYTES_IN_FLIGHT = 64 << 10
"""Enough to keep the channel full. Reading more at once holds up the node's other links."""


class CatchUp:
    def __init__(
        self,
        book: Book,
        channel: Channel,
        save: Callable[[Entry], object],
        *,
        restarted: bool,
        since_cold_ns: int = NEVER,
    ) -> None:
        self.sent_all = False
        """From here on, facts go to the peer as they happen."""
        self.cold = restarted
        """Whether both ends have restarted, so that both disks may be old."""
        self._book = book
        self._channel = channel
        self._save = save
        self._theirs: Marks | None = None
        self._they_restarted = self._they_are_behind = False
        self._sent_through = 0
        self._corrections: list[Filed | Forgotten] | None = None  # until the merge is on disk
        self._merged_here = self._merged_there = False
        marks = book.marks
        self._asked_after = min(marks.filed_through, book.lacking.get(book.link, NEVER))
        asking = replace(marks, filed_through=self._asked_after)
        channel.send(Summary(asking, restarted, since_cold_ns))

    @property
    def done(self) -> bool:
        return self._merged_here and self._merged_there

    def receive(self, message: Summary | Backlog | Merged) -> None:
        match message:
            case Summary(marks, restarted):
                self._theirs = marks
                if _descends(marks, self._book.marks):
                    self._sent_through = marks.filed_through
                self._they_restarted = restarted
                self._they_are_behind = restarted and self._book.is_ahead_of(marks)
                if self.cold and not restarted:
                    self._drop_orders_unless_descended(marks.lineage)
                elif not self.cold and marks.epoch > self._book.epoch:
                    # Or their disk could later seem ahead.
                    self._save(Marks(marks.epoch, 0, 0, noisy=self._book.noisy))
                self.cold &= restarted
            case Backlog(filed, known):
                for entry in filed:
                    self._save(entry)
                if known is not None:
                    self._merge(known)
            case Merged(corrections):
                for correction in corrections:
                    self._save(correction)
                self._merged_there = True

    def send_more(self) -> None:
        while self._theirs and not self.sent_all and self._channel.backlog < _MAX_BYTES_IN_FLIGHT:
            filed = self._book.filed_after(self._sent_through, _ENTRIES_A_MESSAGE)
            if len(filed) == _ENTRIES_A_MESSAGE:
                self._sent_through = filed[-1].position
                self._channel.send(Backlog(filed))
            else:
                known = [Known(order.record) for order in self._book.open.values()]
                self._channel.send(Backlog(filed, known))
                self.sent_all = True

    @property
    def awaits_sync(self) -> bool:
        return self._corrections is not None

    def synced(self) -> None:
        if self._corrections is not None:
            self._channel.send(Merged(self._corrections))
            self._corrections, self._merged_here = None, True

    def _drop_orders_unless_descended(self, lineage: int) -> None:
        """A disk from before both ends last restarted may have a past that they have left."""
        if lineage and self._book.marks.lineage not in (0, lineage):
            for name in list(self._book.open):
                self._save(Forgotten(name))

    def _merge(self, known: list[Known]) -> None:
        assert self._theirs is not None
        book, corrections = self._book, list[Filed | Forgotten]()
        # A running peer that has seen every filing is right: this end has lost a long order.
        theirs, mine = self._theirs, book.marks
        missed_some = theirs.filed_through < mine.filed_through and _descends(mine, theirs)
        forgotten_through = mine.forgotten_through if self._they_restarted or missed_some else 0
        for entry in known:
            name = entry.record.ticket.name
            # It has been pruned from the archive, or the link went on without its only copy.
            is_over = entry.record.opened <= forgotten_through or self._they_are_behind
            if is_over and book.find(name) is None:
                corrections.append(Forgotten(name))
                continue
            if name not in book.open and (filed := book.filed(name)):
                corrections.append(filed)  # whatever its position, they may lack it
            self._save(entry)
        # Their archive is all here now, or else forgotten. Only a running end's lineage is sure.
        self._save(replace(theirs, lineage=0) if self._they_restarted else theirs)
        book.mended(self._asked_after)
        self._corrections = corrections


def _descends(marks: Marks, other: Marks) -> bool:
    """Whether `marks` has seen the other's last cold epoch. Only then do their stamps compare."""
    return not (marks.lineage and other.lineage) or other.lineage in marks.ancestry

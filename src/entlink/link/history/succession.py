"""Whether two incarnations of a link's ends are the heirs of its history, and so may serve it.

If they are not, their predecessors may still be serving the link, or hold orders that these lack.
"""

from collections.abc import Collection

from entlink.link.history.book import Book
from entlink.link.history.entries import Bequeathed, Paired
from entlink.model.config import LinkEnd


class Succession:
    def __init__(self, book: Book, config: LinkEnd) -> None:
        self._book = book
        self.config = config
        self._has_inherited = False
        self.follows_stop = False
        """Whether the folder says that the disk is as a clean stop left it.

        A snapshot of the whole machine would say so too, so only bills rely on this.
        """

    def bequest(self, mark: str, stop: str) -> Bequeathed:
        return Bequeathed(mark, self.config.parties.own.number, stop)

    def inherit(self, mark: str, stops: Collection[str]) -> None:
        """Call at the start, with the mark of the process just before this one, and its stops.

        These show only that the log is the right one. The other files must be sound too.
        """
        book, left = self._book, self._book.bequeathed
        is_damaged = book.link in book.lacking or book.link in book.unread_links
        if left and left.incarnation == self.config.parties.own.number and not is_damaged:
            self._has_inherited = bool(mark) and left.mark == mark
            self.follows_stop = (
                bool(left.stop) and left.stop in stops and not book.lacks.is_restored
            )

    @property
    def has_missed_nothing(self) -> bool:
        """Whether this process has every safe fact, even if it has never caught up."""
        book = self._book
        is_unused = self.config.parties.is_new_here and not book.epoch
        return (self._has_inherited or is_unused) and not book.lacks.is_restored

    @property
    def paired(self) -> Paired:
        """What this end's disk records once it has the whole history."""
        parties = self.config.parties
        return Paired(*parties.revived or (parties.own.number, parties.peer.number))

    def may_serve(self, *, has_whole_history: bool) -> bool:
        """A session serves if either end says so. A removed link admits no order in any case.

        A process that has had the whole history has left every earlier session, so the former
        peer can make nothing safe without it.
        """
        is_named = self.config.parties.are_founders or self.config.is_removed
        return has_whole_history or is_named or self._book.paired == self.paired

    @property
    def is_disk_left_behind(self) -> bool:
        """Whether the disk is old, as this node has been elsewhere since it served the link."""
        return bool(self._book.epoch) and self._book.paired.own < self.paired.own - 1

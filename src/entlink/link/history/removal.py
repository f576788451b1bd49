"""The books of links that have been removed. They stay on the disk, in case a link comes back.

Each end removes a link by itself, and nobody is left to stamp a decision. So it only gives each
open order a verdict, which any later merge keeps, and which no verdict at the other end can
contradict.
"""

from collections.abc import Iterator

from entlink.link.history.book import Book, link_of_filed
from entlink.link.history.log import Log
from entlink.link.order import Order
from entlink.model.limits import HOUSEKEEPING_NS
from entlink.model.orders import Reason
from entlink.wire.records import (
    RECEIVER,
    STAMP_BITS,
    Decided,
    Entry,
    Forgotten,
    Removed,
    Verdict,
)


class RemovedLinks:
    def __init__(self, node: str, log: Log) -> None:
        self.books: dict[str, Book] = {}
        self.log = log
        self._node = node
        self._link_of_order: dict[str, str] = {}
        self._kept_ns: dict[Order, int] = {}

    def book(self, link: str) -> Book:
        if link not in self.books:
            self.books[link] = Book(link, self._node, self.log.ledger, self._link_of_order)
        return self.books[link]

    def of_order(self, name: str) -> Book | None:
        return self.books.get(self._link_of_order.get(name) or link_of_filed(self.log.ledger, name))

    def inherit(self, old: Book, safe_stamp: int | None) -> None:
        book = self.book(old.link)
        for entry in old.snapshot():
            book.apply(entry)
        for name, order in old.open.items():
            book.open[name].cancelled = order.cancelled
        self.add(old.link, safe_stamp)

    def add(self, link: str, safe_stamp: int | None = None) -> None:
        """`safe_stamp` is None if this end had not caught up, so that its disk may be old."""
        book = self.book(link)
        through = book.next_epoch << STAMP_BITS
        if (through, book.marks.lineage) != (book.removed.through, book.removed.lineage):
            self.save(book, Removed(through, book.marks.lineage, safe_stamp or 0))
        for order in list(book.open.values()):
            if order.record.verdict is None:
                is_current = safe_stamp is not None and not _is_in_doubt(order, book)
                self.save(book, Decided(order.name, _verdict(order, is_current)))

    def take(self, link: str) -> list[Entry]:
        """For a link that is added, what its book had."""
        if (book := self.books.pop(link, None)) is None:
            return []
        for name in book.open:
            if self._link_of_order.get(name) == link:
                del self._link_of_order[name]
        return list(book.snapshot())

    def save(self, book: Book, entry: Entry) -> None:
        book.apply(entry)
        self.log.append(book.link, entry, urgent=True)

    def snapshot(self) -> Iterator[tuple[str, Entry]]:
        for link, book in self.books.items():
            for entry in book.snapshot():
                yield link, entry

    def keep_house(self, retention_ns: int) -> None:
        """An order that was open is kept for the retention time, with its unsaved outcomes."""
        kept_ns, self._kept_ns = self._kept_ns, {}
        for book in self.books.values():
            for order in list(book.open.values()):
                if (so_far_ns := kept_ns.get(order, 0)) < retention_ns:
                    self._kept_ns[order] = so_far_ns + HOUSEKEEPING_NS
                else:
                    self.save(book, Forgotten(order.name))


def _is_in_doubt(order: Order, book: Book) -> bool:
    """Both ends have restarted, and no client has since come back without all its pairs."""
    epoch, lineage = order.record.notes.short
    return order.record.doubted and not (epoch and lineage == book.marks.lineage)


def _verdict(order: Order, is_current: bool) -> Verdict:
    """A holder is told `complete` only once both ends have sealed the order.

    It must also have heard that the receiver has every pair, which this end now never passes on.
    """
    record = order.record
    is_received = order.standing or record.cursors[RECEIVER].through >= record.committed
    is_complete = record.ended and record.failure is None and is_received
    if is_complete or not is_current:
        return Verdict("unconfirmed")
    return Verdict("failed", record.failure or order.cancelled or Reason.NO_SUCH_LINK)

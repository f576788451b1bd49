"""Which tickets are in doubt, once the ends have merged their orders."""

from collections.abc import Callable, Iterator

from msgspec.structs import replace

from entlink.link.history.book import Book
from entlink.link.history.catch_up import descends
from entlink.link.tickets.shelf import joined
from entlink.wire.peer_messages import Shelved
from entlink.wire.records import Doubt, TicketBook


def unclosed(one: Shelved, other: Shelved) -> Iterator[TicketBook]:
    """The books that either disk has open, and that the other end has not closed.

    The number of an epoch repeats after two lost disks, so it counts only within one history.
    """
    for holder, closer in (one, other), (other, one):
        closed_through = closer.closed_through if descends(closer.marks, holder.marks) else 0
        yield from (book for book in holder.books if book.epoch > closed_through)


def in_doubt(
    books: list[TicketBook], history: Book, used_end: Callable[[TicketBook], int]
) -> Iterator[Doubt]:
    """Each copy of a book ends where its end's note does. `used_end` is this end's."""
    shortest = {book.key: book for book in sorted(books, key=lambda book: -book.end)}
    receivers = {book.key: book.receiver_id for book in books if book.receiver_id is not None}
    for key, copy in shortest.items():
        book = replace(copy, end=used_end(copy), receiver_id=receivers.get(key))
        known = {n for n in range(book.first, book.end) if history.has(f"{book.lane}.{n}")}
        tail_from = max(known, default=book.first - 1) + 1
        tickets = tuple(n for n in range(book.first, tail_from) if n not in known)
        if tickets or tail_from < book.end:
            yield Doubt(book, tickets, history.next_epoch, tail=book.end - tail_from)


def merged(doubts: list[Doubt]) -> dict[tuple[int, int], Doubt]:
    """By the book's key."""
    found: dict[tuple[int, int], Doubt] = {}
    for doubt in doubts:
        found[doubt.book.key] = joined(found.get(doubt.book.key, doubt), doubt)
    return found

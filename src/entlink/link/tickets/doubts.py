"""Which tickets are in doubt, once the ends have merged their orders."""

from collections.abc import Callable, Iterator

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
    for book in shortest.values():
        numbers = range(book.first, used_end(book))
        if tickets := tuple(n for n in numbers if not history.has(f"{book.lane}.{n}")):
            yield Doubt(book, tickets, history.next_epoch)


def merged(doubts: list[Doubt]) -> dict[tuple[int, int], Doubt]:
    """By the book's key."""
    found: dict[tuple[int, int], Doubt] = {}
    for doubt in doubts:
        found[doubt.book.key] = joined(found.get(doubt.book.key, doubt), doubt)
    return found

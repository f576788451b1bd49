"""How much of each book an end has used, in memory that outlasts its process but not its machine.

After both ends were killed, the tickets above either note are known to be unused. A note is one
word, which names its book. So any processes can share a table without a lock, and none need clear
it. A note that another book's has displaced is missing, and a missing note says nothing.
"""

import mmap
from collections.abc import MutableSequence
from typing import cast

from entlink.model.tickets import BOOK_TICKETS
from entlink.wire.records import TicketBook

_SHARED_WORDS = 1 << 18
_COUNT_BITS = 10
_TAGS = 1 << (64 - 2 * _COUNT_BITS)


class TicketNotes:
    def __init__(self, words: MutableSequence[int] | None = None) -> None:
        self._words = words or [0]

    @classmethod
    def shared(cls) -> "TicketNotes":
        """The processes that this one forks share them, and they end with the last of those."""
        return cls(
            cast(MutableSequence[int], memoryview(mmap.mmap(-1, 8 * _SHARED_WORDS)).cast("Q"))
        )

    def begin(self, book: TicketBook, leads: bool) -> None:
        place, tag = self._locate(book, leads)
        self._words[place] = tag << 2 * _COUNT_BITS

    def read(self, book: TicketBook, leads: bool) -> tuple[int, int] | None:
        """The highest ticket that this end has taken, and the latest. Both count from 1."""
        place, tag = self._locate(book, leads)
        found, counts = divmod(self._words[place], 1 << 2 * _COUNT_BITS)
        return divmod(counts, 1 << _COUNT_BITS) if found == tag else None

    def take(self, ticket: int, book: TicketBook, leads: bool) -> None:
        place, tag = self._locate(book, leads)
        highest = (self._words[place] >> _COUNT_BITS) - (tag << _COUNT_BITS)
        if 0 <= highest <= BOOK_TICKETS:
            self._words[place] = (tag << _COUNT_BITS | max(highest, ticket)) << _COUNT_BITS | ticket

    def _locate(self, book: TicketBook, leads: bool) -> tuple[int, int]:
        number = 2 * book.number + leads
        tag = ((book.nonce >> 2 * _COUNT_BITS) + number) % _TAGS
        return (book.nonce + number) % len(self._words), tag

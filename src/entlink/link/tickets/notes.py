"""How much of each book an end has used, in memory that outlasts its process but not its machine.

After both ends were killed, the tickets above either note are known to be unused. A note is one
word, which names its book. So any processes can share a table without a lock, and none need clear
it. A note that another book's has displaced is missing, and a missing note says nothing.
"""

import mmap
from collections.abc import MutableSequence
from typing import cast

from entlink.wire.records import TicketBook

_SHARED_WORDS = 1 << 18
_COUNT_BITS = 10
_TAGS = 1 << (64 - _COUNT_BITS)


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
        place, zero = self._locate(book, leads)
        self._words[place] = zero

    def used(self, book: TicketBook, leads: bool) -> int | None:
        """How many of the book's first tickets include all that this end has taken."""
        place, zero = self._locate(book, leads)
        return count if 0 <= (count := self._words[place] - zero) < 1 << _COUNT_BITS else None

    def raise_to(self, count: int, book: TicketBook, leads: bool) -> None:
        place, zero = self._locate(book, leads)
        if zero <= self._words[place] < zero + count:
            self._words[place] = zero + count

    def _locate(self, book: TicketBook, leads: bool) -> tuple[int, int]:
        tag = (book.nonce + 2 * book.number + leads) % _TAGS
        return tag % len(self._words), tag << _COUNT_BITS

"""When an end may serve before it has its peer's archive, and what the peer owes it meanwhile.

Both ends decide from the same two summaries, so they agree without another message.
"""

from typing import NamedTuple

from entlink.link.history.book import Book
from entlink.model.time import MS, NEVER
from entlink.wire.peer_messages import Summary
from entlink.wire.records import OrderArchived, Uncopied


class CopyBounds(NamedTuple):
    large_archive: int = 128
    """An archive of fewer entries is sent in the catch-up, as that takes only milliseconds."""
    entries_a_part: int = 32
    pause_ns: int = MS
    """An idle node waits this long between two parts."""


BOUNDS = CopyBounds()
"""The seed search replaces these, so that faults strike in the middle of a copy."""


def can_lend(book: Book) -> bool:
    """Whether this end can say of every name whether the link has had such an order."""
    return book.is_whole and book.link not in book.lacking and book.gap_after(0) == NEVER


def lent(book: Book, name: str, through: int) -> list[OrderArchived]:
    """The entry of this name, if it is in the part of the archive that the peer is copying."""
    filed = book.filed(name)
    return [filed] if filed and filed.position <= through else []


def deferred(end: Summary, other: Summary) -> Uncopied | None:
    """The part of the archive that `end` may copy after this catch-up, and not in it.

    Only an empty disk begins so, since any record of an old one could be out of date.
    """
    marks, span = other.marks, end.uncopied
    if not (other.can_lend and marks.lineage):
        return None
    if span is None:
        is_worthwhile = end.is_empty and other.has_large_archive
        return Uncopied(0, marks.filed_through, marks.lineage) if is_worthwhile else None
    is_one_history = marks.lineage == (end.marks.lineage or span.lineage)
    has_all = marks.filed_through >= span.through and not is_lost(end, other)
    return span if is_one_history and has_all else None


def is_lost(end: Summary, other: Summary) -> bool:
    """Whether `other` may have lost entries that `end` had yet to copy from it."""
    if (span := end.uncopied) is None:
        return False
    has_all = span.lineage in other.marks.ancestry and other.marks.filed_through >= span.through
    return span.is_lost or other.uncopied is not None or (other.restarted and not has_all)

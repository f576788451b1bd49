"""The open orders of an old disk whose past the link has left, as both ends have since restarted.

The running peer's copy of each is right. If it has none, the order has expired or was never safe,
unless it has had pairs: then both ends had lost it, and this disk brings it back as a backup would.
"""

from collections.abc import Callable

from msgspec.structs import replace

from entlink.link.history.book import Book
from entlink.model.runs import count_between
from entlink.wire.records import BOTH_SIDES, Entry, Forgotten, Known, Outcomes, Record


def from_backups(record: Record) -> Record:
    """Both disks are known to be old, so it may have ended in any way."""
    if record.failure and record.verdict:
        return record
    return replace(record, doubted=True, notes=replace(record.notes, restored=BOTH_SIDES))


def is_worth_keeping(record: Record) -> bool:
    """A running end could not say what it had handed over of a grant."""
    return record.committed > 0 and record.grant is None


class LeftOrders:
    def __init__(self, book: Book, save: Callable[[Entry], object]) -> None:
        self.names: set[str] = set()
        """Those of which the peer has yet to send a copy."""
        self.forgone: set[str] = set()
        """Those that ended, after a loss of both disks, without outcomes that this disk had."""
        self._book = book
        self._save = save

    def give_way(self, theirs: Record) -> list[Outcomes]:
        """Drop this end's copy. Returns its outcomes, which the peer's copy may have a use for."""
        name = theirs.ticket.name
        if name not in self.names:
            return []
        self.names.remove(name)
        order = self._book.open[name]
        is_same, outcomes = order.record.opened == theirs.opened, list(order.outcomes.values())
        if outcomes and is_same and theirs.notes.restored == BOTH_SIDES:
            mine, lost = order.record.committed, theirs.cursors[order.side].lost
            if mine > theirs.committed or count_between(lost, order.cursor.through, mine):
                self.forgone.add(name)
        self._save(Forgotten(name))
        return outcomes if is_same else []

    def finish(self) -> None:
        """The peer has sent all that it has. It will say which of those that stay have expired."""
        for name, order in list(self._book.open.items()):
            if name in self.names:
                is_kept = is_worth_keeping(order.record)
                self._save(Known(from_backups(order.record)) if is_kept else Forgotten(name))
        self.names.clear()

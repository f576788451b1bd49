"""The open orders of a disk that is older than the last time that both ends restarted.

The running peer's copy of each is right. If the peer has none, both ends may have lost the order,
so this disk brings it back as a backup would, unless it has expired there.
"""

from collections.abc import Callable

from msgspec.structs import replace

from entlink.link.history import rules
from entlink.link.history.book import Book
from entlink.link.history.entries import Entry, SavedOutcomes
from entlink.link.stages import Trust, distrusted
from entlink.model.runs import count_between
from entlink.wire.records import BOTH_SIDES, Forgotten, OrderOpened, Record


def from_backups(record: Record) -> OrderOpened:
    return OrderOpened(distrusted(record, Trust.RESTORED))


class LeftOrders:
    def __init__(self, book: Book, save: Callable[[Entry], object]) -> None:
        self.names: set[str] = set()
        """The orders of which the peer has yet to send a copy."""
        self.forgone: set[str] = set()
        """The orders that, after a loss of both disks, gave up results that this disk had."""
        self._book = book
        self._save = save

    def give_way(self, theirs: Record) -> list[OrderOpened | SavedOutcomes]:
        """Drop this end's copy. Returns what it adds to the peer's, to be saved after that."""
        name = theirs.ticket.name
        if name not in self.names:
            return []
        self.names.remove(name)
        order = self._book.open[name]
        mine, outcomes = order.record, list(order.outcomes.values())
        self._save(Forgotten(name))
        if mine.opened != theirs.opened:
            return []
        merged = rules.with_later_pairs(theirs, mine)
        if outcomes and merged.notes.restored == BOTH_SIDES:
            lost = merged.cursors[order.side].lost
            is_reported_lost = count_between(lost, order.cursor.through, mine.committed) > 0
            if is_reported_lost or mine.committed > merged.committed:
                self.forgone.add(name)
        return [*outcomes] if merged is theirs else [OrderOpened(merged), *outcomes]

    def drop_cancels(self) -> None:
        """A running peer that has served without this disk has every cancel that was confirmed.

        Any other was lost with this disk, and its order may have been resumed since.
        """
        for name, order in list(self._book.open.items()):
            if (record := order.record).notes.cancelled:
                outcomes = list(order.outcomes.values())
                uncancelled = replace(record, notes=replace(record.notes, cancelled=False))
                self._save(Forgotten(name))
                self._save(OrderOpened(uncancelled))
                for saved in outcomes:
                    self._save(saved)

    def finish(self) -> None:
        """Keep the orders that the peer lacked. The peer will say which of them have expired."""
        for name, order in list(self._book.open.items()):
            if name in self.names:
                self._save(from_backups(order.record))
        self.names.clear()

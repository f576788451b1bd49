"""Keeps the measured pairs of ended orders, which nobody may read, from locking an application out.

Only the node sees all of an application's clients. Only a client knows whether it is still reading.
"""

from entlink.link.history.book import Book
from entlink.model.limits import MAX_LATE_ORDERS, MAX_LATE_PAIRS
from entlink.node.service.progress import Progress
from entlink.node.service.readers import Readers


def ask_for_room(book: Book, readers: Readers, progress: Progress, now: int) -> None:
    """Ask the readers of an application's oldest ended orders to give up their pairs."""
    late: dict[tuple[str, int], tuple[int, int]] = {}
    for order in list(reversed(book.open.values())):
        if order.stored or not order.record.ended:
            continue
        unsaved, who = order.record.committed - order.cursor.through, (order.app, order.side)
        if unsaved > 0:
            orders, pairs = late.get(who, (0, 0))
            orders, pairs = late[who] = orders + 1, pairs + unsaved
            if orders <= MAX_LATE_ORDERS and pairs <= MAX_LATE_PAIRS:
                continue
            if order in readers:
                readers.urge(order, crowded=True)
            else:
                progress.give_up(order, now)

"""Pairs that wait for an application's acknowledgement are charged to that application.

Every checkpoint and catch-up carries them, and their orders take the link's places. So one that
is too far behind gets no new orders until it has caught up, and nobody else is refused for it.
"""

from collections import defaultdict

from entlink.link.history.book import Book
from entlink.link.order import Order
from entlink.model.limits import HOUSEKEEPING_NS, MAX_UNSAVED_ORDERS, MAX_UNSAVED_PAIRS
from entlink.model.names import flow_of
from entlink.model.orders import Reason
from entlink.model.time import NEVER
from entlink.wire.records import RECEIVER, Ticket


class Backlogs:
    def __init__(self, book: Book) -> None:
        self._book = book
        self._charged: defaultdict[str, list[tuple[Order, int]]] = defaultdict(list)
        """By application, the orders that may have a backlog, each with its side."""
        self._listed_at = -NEVER

    def admitted(self, order: Order) -> None:
        for side, app in enumerate(self._applications(order.record.ticket)):
            self._charged[app].append((order, side))

    def objection(self, ticket: Ticket, now: int) -> Reason | None:
        if now - self._listed_at > HOUSEKEEPING_NS:
            self._list_afresh(now)
        if not self._charged:
            return None
        requester, receiver = self._applications(ticket)
        is_measured = ticket.terms.mode == "measure"
        pairs, orders = self._backlog(receiver)
        if orders >= MAX_UNSAVED_ORDERS or (is_measured and pairs >= MAX_UNSAVED_PAIRS):
            return Reason.OVER_RECEIVER_LIMIT
        if is_measured and self._backlog(requester)[0] >= MAX_UNSAVED_PAIRS:
            return Reason.TOO_MANY_ORDERS
        return None

    def _backlog(self, app: str) -> tuple[int, int]:
        """Its unsaved pairs, and the failed orders that stay open for it as their receiver."""
        pairs = orders = 0
        charged, is_open = self._charged.get(app, []), self._book.open.get
        charged[:] = [(order, side) for order, side in charged if is_open(order.name) is order]
        for order, side in charged:
            record = order.record
            if (unsaved := record.committed - record.cursors[side].through) > 0:
                pairs += unsaved
                orders += side == RECEIVER and _is_over(order)
        return pairs, orders

    def _list_afresh(self, now: int) -> None:
        self._charged.clear()
        self._listed_at = now
        for order in self._book.open.values():
            record = order.record
            is_unread = record.cursors[RECEIVER].through < record.committed
            if not order.stored or (is_unread and _is_over(order)):
                self.admitted(order)

    def _applications(self, ticket: Ticket) -> tuple[str, str]:
        """By side, each with its node."""
        flow = flow_of(ticket.name)
        one, other = self._book.link.split(":")
        return flow, f"{other if flow.startswith(f'{one}/') else one}/{ticket.receiver}"


def _is_over(order: Order) -> bool:
    return bool(order.record.failure or order.record.verdict)

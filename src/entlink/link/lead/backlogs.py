"""Pairs that wait for an application's acknowledgement are charged to that application.

Every checkpoint and catch-up carries them, and their orders take the link's places. So no more
is added to a large backlog until it has been saved, and nobody else is refused for it.
"""

from collections import defaultdict

from msgspec.structs import replace

from entlink.link.history.book import Book
from entlink.link.order import LinkOrder
from entlink.model.limits import (
    HOUSEKEEPING_NS,
    MAX_OPEN_PER_LINK,
    MAX_UNSAVED_ORDERS,
    MAX_UNSAVED_PAIRS,
    WINDOW,
)
from entlink.model.names import flow_of
from entlink.model.orders import Quote, Reason
from entlink.model.refusals import refusal
from entlink.model.time import NEVER
from entlink.wire.records import RECEIVER, REQUESTER, Ticket

_USUAL_LAG = WINDOW // 4
"""The lead may be so many pairs late in hearing of a prompt reader."""
_OF_THE_LAST_PLACES = 1 / 32
"""On a nearly full link, one sender's orders to one receiver may be this part of what is free."""


class Backlogs:
    def __init__(self, book: Book) -> None:
        self._book = book
        self._charged: defaultdict[tuple[str, int], list[LinkOrder]] = defaultdict(list)
        """By application and its side, the orders that may have a backlog."""
        self._listed_at = -NEVER

    def admitted(self, order: LinkOrder) -> None:
        for side, app in enumerate(self._applications(order.record.ticket)):
            self._charged[app, side].append(order)

    def objection(self, ticket: Ticket, now: int) -> Quote | None:
        """A receiver's backlog bars only the senders that have a part in it."""
        if now - self._listed_at > HOUSEKEEPING_NS:
            self._list_afresh(now)
        if not self._charged:
            return None
        requester, receiver = self._applications(ticket)
        is_measured = ticket.terms.mode == "measure"
        waiting = self._backlog(receiver, RECEIVER)
        has_part = (
            order.flow == requester and (_is_over(order) or pairs > _USUAL_LAG)
            for order, pairs in waiting
        )
        is_barred = _is_too_much(waiting, is_measured) and any(has_part)
        if is_barred or self._takes_last_places(requester, receiver):
            return replace(refusal(Reason.TOO_MANY_ORDERS), reason=Reason.OVER_RECEIVER_LIMIT)
        own = self._backlog(requester, REQUESTER) if is_measured else []
        if sum(pairs for _, pairs in own) >= MAX_UNSAVED_PAIRS:
            return refusal(Reason.TOO_MANY_ORDERS)
        return None

    def _takes_last_places(self, requester: str, receiver: str) -> bool:
        """Running orders count too, as the receiver may never acknowledge them."""
        if not 0 < (free := MAX_OPEN_PER_LINK - len(self._book.open)) <= MAX_OPEN_PER_LINK // 4:
            return False
        own = sum(order.flow == requester for order in self._charged.get((receiver, RECEIVER), ()))
        return own >= free * _OF_THE_LAST_PLACES

    def _backlog(self, app: str, side: int) -> list[tuple[LinkOrder, int]]:
        """The orders of which the application has unsaved pairs, each with their number."""
        charged, is_open = self._charged.get((app, side), []), self._book.open.get
        charged[:] = [order for order in charged if is_open(order.name) is order]
        return [
            (order, unsaved)
            for order in charged
            if (unsaved := order.record.committed - order.record.cursors[side].through) > 0
        ]

    def _list_afresh(self, now: int) -> None:
        self._charged.clear()
        self._listed_at = now
        for order in self._book.open.values():
            record = order.record
            is_unread = record.cursors[RECEIVER].through < record.committed
            if not order.stored or (is_unread and _is_over(order)):
                self.admitted(order)

    def _applications(self, ticket: Ticket) -> tuple[str, str]:
        """The requester and the receiver, each as `node/application`."""
        flow = flow_of(ticket.name)
        one, other = self._book.link.split(":")
        return flow, f"{other if flow.startswith(f'{one}/') else one}/{ticket.receiver}"


def _is_too_much(backlog: list[tuple[LinkOrder, int]], is_measured: bool) -> bool:
    if is_measured and sum(pairs for _, pairs in backlog) >= MAX_UNSAVED_PAIRS:
        return True
    return sum(_is_over(order) for order, _ in backlog) >= MAX_UNSAVED_ORDERS


def _is_over(order: LinkOrder) -> bool:
    return bool(order.record.failure or order.record.verdict)

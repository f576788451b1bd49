"""Requests about the orders of links that have been removed.

Each has its verdict, and nothing more can happen to it. So a client is told all at once.
"""

from collections.abc import Iterator
from functools import partial

from entlink.link.history.book import Book
from entlink.link.history.removal import RemovedLinks
from entlink.link.order import Order
from entlink.model.limits import MAX_PARKED
from entlink.model.names import link_name, order_name
from entlink.model.orders import Quote, Reason
from entlink.model.refusals import refusal
from entlink.node.clients import Clients
from entlink.node.connection import Connection
from entlink.node.links import Links
from entlink.node.service import statements
from entlink.node.service.handover import pairs_of
from entlink.node.service.status import described
from entlink.wire import client_messages as client
from entlink.wire.records import RECEIVER, REQUESTER, Acked, Cursor, Decided, Verdict

_Request = (
    client.Order | client.Ack | client.Resume | client.Verdict | client.Cancel | client.LookUp
)


class RemovedOrders:
    def __init__(self, links: Links, clients: Clients) -> None:
        self._node = clients.config.name
        self._links = links
        self._clients = clients
        self._removed: RemovedLinks = links.removed
        self._waiting = 0  # answers, for a sync

    def answer(self, connection: Connection, request: client.Request) -> bool:
        """Returns whether the request was about such an order, which the client may see."""
        if not isinstance(request, _Request):
            return False
        if isinstance(request, client.Order):
            name = order_name(self._node, connection.app, request.id)
        else:
            name = request.order
        if (book := self._book_of(name, request)) is None:
            return False
        if (order := book.find(name)) is None:
            return _answer_for_damaged(connection, name, request)
        may_see = isinstance(request, client.LookUp | client.Cancel)
        if order.app != connection.app and not (may_see and self._clients.is_operator(connection)):
            return False
        if events := list(self._events(book, order, connection, request)):
            self._send_once_synced(book, connection, events)
        return True

    def _book_of(self, name: str, request: _Request) -> Book | None:
        peer = None if isinstance(request, client.Ack) else request.peer
        book = self._removed.books.get(link_name(self._node, peer)) if peer else None
        if book and book.has(name):
            return book
        if isinstance(request, client.Resume | client.Verdict) or self._links.is_in_use(name):
            return None
        return self._removed.of_order(name)

    def _events(
        self, book: Book, order: Order, connection: Connection, request: _Request
    ) -> Iterator[client.Event]:
        record = order.record
        match request:
            case client.LookUp():
                yield self._status(book, order, request.ref)
            case client.Cancel():
                yield client.Ok(request.ref)
            case client.Order():
                found, ticket = self._status(book, order), record.ticket
                placed = found.peer, ticket.receiver, ticket.terms
                if placed != (request.peer, request.receiver, request.terms):
                    yield client.Refused(order.name, refusal(Reason.ID_IN_USE))
                else:
                    yield client.Refused(order.name, found.refusal) if found.refusal else found
            case client.Ack():
                self._acknowledge(book, order, request)
            case client.Verdict():
                if _is_holders(order, connection, request):
                    self._decide(book, order, request)
                yield client.Recorded(order.name)
            case client.Resume() if _is_about(order, connection, request):
                self._acknowledge(book, order, request)
                yield from self._rest(book, order, connection, request)
            case client.Resume():
                yield client.Status(order.name, "unknown", claim=request.claim)

    def _status(self, book: Book, order: Order, ref: int | None = None) -> client.Status:
        (peer,) = set(book.link.split(":")) - {self._node}
        record = order.record
        verdict = record.verdict or Verdict("failed", record.failure)  # if it was filed with none
        if verdict.refused:
            terms, quote = record.ticket.terms, Quote(0.0, verdict.reason)
            return client.Status(order.name, "unknown", ref, peer=peer, terms=terms, refusal=quote)
        return described(book.link, peer, order, verdict.state, verdict.reason, ref)

    def _rest(
        self, book: Book, order: Order, connection: Connection, request: client.Resume
    ) -> Iterator[client.Event]:
        found, record = self._status(book, order), order.record
        is_holder = _is_holders(order, connection, request)
        found.holding = is_holder or order.side == RECEIVER
        found.reading, found.claim = not found.holding, request.claim
        found.committed = min(found.committed, record.committed)
        yield found
        start = max(request.send_from, order.cursor.through)
        for commit in record.commits:
            if commit.end <= start:
                continue
            skip = max(start - commit.position, 0)
            pairs = pairs_of(book.link, order, commit, commit.position + skip, commit.end)
            is_safe = (
                commit.stamp <= book.removed.safe or commit.position < order.far_cursor.through
            )
            if is_safe and (kept := order.outcomes.get(commit.stamp)):
                readings = list(kept.bases[skip:]), list(kept.bits[skip:])
                bases = order.bases if order.side == RECEIVER else ()
                yield client.MeasuredPairs(
                    *pairs, *readings, record.ticket.terms.min_fidelity, bases
                )
            else:  # An earlier client may have had stored ones.
                yield client.LostPairs(*pairs, order.stored)
        if is_holder and found.state == "unconfirmed":  # Unless it has decided already.
            yield client.Ended(order.name, "failed", Reason.NO_SUCH_LINK, record.committed)

    def _acknowledge(self, book: Book, order: Order, ack: client.Ack | client.Resume) -> None:
        """Which erases saved outcomes."""
        through, lost = statements.progress(book.link, order, ack, book.removed.safe)
        if order.name in book.open and through > order.cursor.through:
            self._removed.save(book, Acked(order.name, order.side, Cursor(through, lost)))

    def _decide(self, book: Book, order: Order, stated: client.Verdict) -> None:
        record = order.record
        if record.verdict is None or record.verdict.state != "unconfirmed":
            return
        if stated.outcome == "fulfilled" and (record.doubted or not record.failure):
            verdict = Verdict("fulfilled")
        elif stated.reason in (Reason.CANCELLED, Reason.DEADLINE, Reason.HANDOVER_MISSED):
            verdict = Verdict("failed", stated.reason)
        else:
            verdict = Verdict("failed", record.failure or Reason.NO_SUCH_LINK)
        self._removed.save(book, Decided(order.name, verdict))

    def _send_once_synced(
        self, book: Book, connection: Connection, events: list[client.Event]
    ) -> None:
        if self._waiting >= MAX_PARKED:
            connection.reject(client.Error("busy", "too many answers are waiting for the disk"))
            return
        self._waiting += len(events)
        self._removed.log.once_synced(book.link, partial(self._send, connection, events))

    def _send(self, connection: Connection, events: list[client.Event]) -> None:
        self._waiting -= len(events)
        for event in events:
            connection.send(event)


def _answer_for_damaged(connection: Connection, name: str, request: _Request) -> bool:
    if isinstance(request, client.Order):
        connection.send(client.Refused(name, refusal(Reason.ID_IN_USE)))
    elif isinstance(request, client.LookUp):
        connection.send(client.Error("busy", "the record of this order is damaged", request.ref))
    return isinstance(request, client.Order | client.LookUp)


def _is_about(
    order: Order, connection: Connection, request: client.Resume | client.Verdict
) -> bool:
    """And not about another order of that name."""
    record, submitted = order.record, request.submitted
    is_placing = submitted is None or statements.is_placing(record, connection.client, submitted)
    return is_placing and request.opened in (0, record.opened)


def _is_holders(
    order: Order, connection: Connection, request: client.Resume | client.Verdict
) -> bool:
    is_holder = order.side == REQUESTER and order.record.holder == connection.client
    return is_holder and _is_about(order, connection, request)

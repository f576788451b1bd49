"""The lead's ticket books in one epoch: when it opens and closes them, and who gets a ticket."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from hashlib import shake_128

from msgspec.structs import replace

from entlink.link.history.replica import Replica
from entlink.link.tickets.notes import TicketNotes
from entlink.model.counts import count_down
from entlink.model.limits import MAX_BOOKS_PER_APPLICATION, MAX_BOOKS_PER_LINK, MAX_DOUBTS_PER_LINK
from entlink.model.names import ends_of, flow_of, origin_of
from entlink.model.tickets import (
    BOOK_TICKETS,
    MAX_NUMBER,
    TICKET_PAIRS,
    lanes_of_asker,
    may_use_ticket,
    split_ticket,
)
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import Request
from entlink.wire.records import BookAddressed, BooksClosed, Epoch, Ticket, TicketBook

LABELS = bytes(byte & 3 for byte in range(256))
"""Translates random bytes to Bell labels."""
_STARTS, _STRIDE = 65_521, 40_503
_TABLE = shake_128(b"labels").digest(_STARTS + TICKET_PAIRS).translate(LABELS)


def labels_of(book: TicketBook, number: int, count: int) -> bytes:
    """They follow from the pairs' IDs, so the book fixes them too."""
    start = (book.nonce + book.seq_of(number)) * _STRIDE % _STARTS
    return _TABLE[start : start + count]


@dataclass(slots=True)
class _Issued:
    book: TicketBook
    opened_at: int
    is_safe: bool = False
    used: set[int] = field(default_factory=set)


class Issuer:
    def __init__(
        self,
        replica: Replica,
        notes: TicketNotes,
        epoch: Epoch,
        set_aside: Callable[[int], int],
        qubits: int,
    ) -> None:
        """`set_aside` takes so many of the epoch's pair numbers, and returns the first."""
        self._replica = replica
        self._notes = notes
        self._epoch = epoch
        self._set_aside = set_aside
        self._qubits = qubits
        self._count = 0
        self._by_number: dict[int, _Issued] = {}
        self._by_lane: dict[str, list[_Issued]] = {}
        self._by_flow: Counter[str] = Counter()

    def covers(self, ticket: Ticket) -> bool:
        """A quote is for an order that its client would place, with an ID that it makes up."""
        if lanes := lanes_of_asker(ticket.name):
            books = (each.book for each in self._by_number.values() if each.is_safe)
            is_single = ticket.terms.round is None
            return is_single and any(
                b.lane.startswith(lanes) and b.fits(ticket.terms) for b in books
            )
        return self._book_for(ticket, *split_ticket(ticket.name)) is not None

    def use(self, request: Request, count: int, now: int) -> tuple[int, int, bytes] | None:
        """As `Tickets.use`. A lane's next book is opened while half of the last is left."""
        ticket = request.ticket
        lane, number = split_ticket(ticket.name)
        if not (number and may_use_ticket(ticket.terms)):
            return None
        books = self._by_lane.get(lane)
        if not books or books[-1].book.end - number <= BOOK_TICKETS // 2:
            self._renew(lane, number, request, now)
        if count != ticket.terms.pairs or (issued := self._book_for(ticket, lane, number)) is None:
            return None
        book = issued.book
        issued.used.add(number)
        self._notes.take(number - book.first + 1, book, True)
        return book.number, book.seq_of(number), labels_of(book, number, count)

    def is_safe(self, fact: TicketBook | BookAddressed) -> None:
        if (issued := self._by_number.get(fact.number)) and fact.receiver_id is not None:
            issued.book, issued.is_safe = replace(issued.book, receiver_id=fact.receiver_id), True

    def close(self, closing: BooksClosed) -> None:
        books = self._replica.book.shelf.closed_by(closing)
        closed = [issued for book in books if (issued := self._by_number.get(book.number))]
        for issued in closed:
            lane = issued.book.lane
            del self._by_number[issued.book.number]
            count_down(self._by_flow, flow_of(lane))
            self._by_lane[lane].remove(issued)
            if not self._by_lane[lane]:
                del self._by_lane[lane]
        if closed or closing.clears:
            self._replica.publish(closing, Pace.TWICE)

    def close_older(self, opened_by: int) -> None:
        books = self._by_number.values()
        if books and next(iter(books)).opened_at <= opened_by:
            last = max(each.book.number for each in books if each.opened_at <= opened_by)
            self.close(BooksClosed("", last))

    def _book_for(self, ticket: Ticket, lane: str, number: int) -> _Issued | None:
        """A group's legs get no tickets, whichever client places them."""
        for issued in self._by_lane.get(lane, ()):
            book, terms = issued.book, ticket.terms
            if book.first <= number < book.end and issued.is_safe and number not in issued.used:
                is_theirs = book.receiver == ticket.receiver and book.app_id == ticket.app_id
                return issued if is_theirs and book.fits(terms) and terms.round is None else None
        return None

    def _renew(self, lane: str, number: int, request: Request, now: int) -> None:
        books, flow = self._by_lane.get(lane, []), flow_of(lane)
        first = max([number + 1, *(each.book.end for each in books)])
        is_same = books and books[-1].book.receiver == request.ticket.receiver
        receiver_id = books[-1].book.receiver_id if is_same else None  # or the follower says it
        if spent := [each.book.number for each in books if each.book.end <= number]:
            self.close(BooksClosed(f"{lane}.", max(spent)))
        history, count = self._replica.book, len(self._by_number)
        most = min(MAX_BOOKS_PER_LINK, MAX_DOUBTS_PER_LINK - history.shelf.doubt_count)
        if count >= most or self._by_flow[flow] >= MAX_BOOKS_PER_APPLICATION:
            return
        if (end := first + BOOK_TICKETS) > MAX_NUMBER:
            return
        self._count += 1
        epoch, ticket = self._epoch, request.ticket
        pairs = epoch.number, epoch.nonce, self._set_aside(BOOK_TICKETS * TICKET_PAIRS)
        parties = ticket.app_id, request.lifeline, ticket.receiver
        if origin_of(lane) != ends_of(history.link)[0]:
            receiver_id = history.owners.id_of(ticket.receiver)
        book = TicketBook(
            self._count, lane, first, end, *parties, *pairs, receiver_id, self._qubits
        )
        issued = self._by_number[book.number] = _Issued(book, now)
        self._by_lane.setdefault(lane, []).append(issued)
        self._by_flow[flow] += 1
        self._notes.begin(book, True)
        self._replica.publish(book, Pace.LATER)  # It leaves with the order.

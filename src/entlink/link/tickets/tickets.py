"""One end's part in the life of its link's ticket books.

    opened -> safe -> closed, by the lead or with its epoch
                   -> in doubt, if both ends crashed first -> cleared by its client -> dropped

An end that leaves a session closes the epoch, as it has every order that the books have served.
"""

from collections.abc import Callable

from msgspec.structs import replace

from entlink.link.history.entries import EpochClosed
from entlink.link.history.replica import Replica
from entlink.link.tickets import doubts
from entlink.link.tickets.issuer import Issuer
from entlink.link.tickets.notes import TicketNotes
from entlink.link.tickets.shelf import joined
from entlink.model.limits import HOUSEKEEPING_NS, MAX_DOUBTS_PER_LINK
from entlink.model.names import ends_of, origin_of
from entlink.model.tickets import TICKET_PAIRS
from entlink.model.time import NEVER
from entlink.wire.channel import Channel, Pace
from entlink.wire.peer_messages import CloseBooks, Request, Shelved
from entlink.wire.records import (
    STAMP_BITS,
    BookAddressed,
    BooksClosed,
    Doubt,
    Doubts,
    Epoch,
    Record,
    Ticket,
    TicketBook,
    TicketFact,
)


class Tickets:
    def __init__(self, replica: Replica, peer: Channel, notes: Callable[[], TicketNotes]) -> None:
        self.restoring: set[str] = set()
        """The tickets that this end has asked the lead to restore, in this epoch."""
        self.misaddressed: set[int] = set()
        """The follower's books whose receivers are gone, as the lead may have yet to hear."""
        self._replica, self._book, self._shelf = replica, replica.book, replica.book.shelf
        self._peer = peer
        self._notes = notes
        self._issuer: Issuer | None = None
        self._may_issue = False
        self._served = 0  # the latest epoch of this session
        self._theirs: Shelved | None = None
        self._has_open_gap = False
        self._ran_ns = self._looked_at = 0  # for how long a holder could have restored an order
        self._doubted_at: dict[int, int] = {}  # by epoch: that time, when its doubts came

    # An order's steps

    def covers(self, ticket: Ticket) -> bool:
        """At the lead: whether the order would have a ticket, if one grant had all its pairs."""
        return self._issuer is not None and self._issuer.covers(ticket)

    def use(self, request: Request, count: int, now: int) -> tuple[int, int, bytes] | None:
        """The lead admits an order whose first grant has so many pairs.

        If it has a ticket, this returns its book, the number of its first pair and their labels.
        """
        return self._issuer.use(request, count, now) if self._issuer and self._may_issue else None

    def note(self, record: Record) -> None:
        """The follower takes an order on a ticket, and has yet to arm it or to answer."""
        assert record.grant is not None
        book = self._shelf.open[record.book]
        self._notes().take((record.grant.seq - book.seq) // TICKET_PAIRS + 1, book, False)

    def has_its_receiver(self, book: TicketBook) -> bool:
        """At the receiver's end: whether no other application has taken that one's name."""
        return self._book.owners.is_present(book.receiver, book.receiver_id)

    def follow_applications(self) -> None:
        """A book is for one application, and not for a later one of its name."""
        for book in [*self._shelf.open.values()] if self._served else ():
            self._close_if_misaddressed(book)

    def _close_if_misaddressed(self, book: TicketBook) -> None:
        is_right = book.receiver_id is not None and self.has_its_receiver(book)
        if is_right or not self._is_incoming(book):
            return
        if self._book.leads:
            self.close(BooksClosed(f"{book.lane}."))
        else:
            self.misaddressed.add(book.number)
            self._peer.send(CloseBooks(f"{book.lane}."))

    def _is_incoming(self, book: TicketBook) -> bool:
        return (origin_of(book.lane) == ends_of(self._book.link)[0]) != self._book.leads

    # Doubts

    def is_barred(self, name: str) -> bool:
        """Whether this ticket may have made an order that no disk has, and so can make no other."""
        return bool(self._shelf.doubts) and self._shelf.doubt_over(name) is not None

    def doubt_of(self, name: str) -> Doubt | None:
        """A record overrules a doubt."""
        doubt = self._shelf.doubt_over(name) if self._shelf.doubts else None
        return doubt if doubt and not (doubt.is_cleared or self._book.has(name)) else None

    def amend(self, doubt: Doubt) -> None:
        self._replica.publish(Doubts([doubt]), Pace.TWICE)

    def judge(self, *, is_cold: bool) -> None:
        """The lead calls this after a merge. An end that has kept running lacks no order.

        A doubt with which no epoch has begun is judged again, as one end may have found it alone.
        """
        assert self._theirs is not None
        mine, theirs = self._shelved(), self._theirs
        known, epoch = doubts.merged(mine.doubts + theirs.doubts), self._book.epoch
        found = {key: replace(d, is_over=d.epoch > epoch) for key, d in known.items()}
        standing = {key for key, doubt in found.items() if not doubt.is_over}
        books = [b for b in doubts.unclosed(mine, theirs) if is_cold and b.key not in standing]
        is_gap = self._has_open_gap or theirs.has_open_gap
        for doubt in doubts.in_doubt(books, self._book, self._used_end):
            found[doubt.book.key], is_gap = joined(doubt, known.get(doubt.book.key, doubt)), True
        if found:
            self._replica.publish(Doubts([*found.values()], is_gap), Pace.LATER)

    def judge_alone(self) -> None:
        """The link has been removed, and its other end may never be back to close the books."""
        known = doubts.merged(self._shelf.all_doubts())
        books = [book for book in self._shelf.open.values() if book.key not in known]
        if new := [*doubts.in_doubt(books, self._book, self._used_end)]:
            self._replica.save(Doubts(new))

    # Sessions and epochs

    @property
    def has_open_books(self) -> bool:
        """Whether either disk may have one."""
        return bool(self._shelf.open) or self._replica.has_unsafe(BooksClosed)

    def leave(self) -> None:
        """This end takes no more orders in this session."""
        if self._served:
            self._replica.save(EpochClosed(self._served))
        self._served, self._issuer = 0, None

    def new_session(self) -> None:
        """Call before the catch-up begins."""
        self.leave()
        self._theirs = None
        self._has_open_gap = bool(self._shelf.doubts) and self._book.covered.lost_ms == NEVER
        if self._peer.session and not self._book.leads:
            self._peer.send(self._shelved())

    def peer_has(self, shelved: Shelved, _: int) -> None:
        self._theirs = shelved

    def enter(
        self, epoch: Epoch, set_aside: Callable[[int], int] | None = None, qubits: int = 0
    ) -> None:
        """This end logs a new epoch. The lead says how it sets pair numbers aside."""
        self._served, self.misaddressed = epoch.number, set()
        self._issuer = set_aside and Issuer(self._replica, self._notes(), epoch, set_aside, qubits)

    def allow(self, may_issue: bool) -> None:
        if self._may_issue and not may_issue:
            self.close(BooksClosed())
        self._may_issue = may_issue

    def close(self, closing: BooksClosed) -> None:
        if self._issuer:
            self._issuer.close(closing)

    def keep_house(self, retention_ns: int, now: int) -> bool:
        """Returns whether the link may have something to send.

        A book is closed before any of its orders can expire. A doubt lasts as long as an order,
        in time during which both ends have run.
        """
        facts = self._replica.facts
        if self._issuer:
            self._issuer.close_older(now - retention_ns // 2)
        passed_ns, self._looked_at = min(now - self._looked_at, HOUSEKEEPING_NS), now
        if self._shelf.doubts and self._can_restore(now):
            self._ran_ns += passed_ns
            self._drop_old_doubts(retention_ns)
        return facts != self._replica.facts

    # Facts

    def receive(self, fact: TicketFact, _: int) -> None:
        owners = self._book.owners
        self._replica.receive(fact)
        if type(fact) is TicketBook:
            self._notes().begin(fact, False)
            if fact.receiver_id is not None:
                self._close_if_misaddressed(fact)
            elif self._is_incoming(fact) and (id := owners.id_of(fact.receiver)) is not None:
                self._replica.publish(BookAddressed(fact.number, id), Pace.TWICE)

    def is_safe(self, fact: TicketFact, closed: Callable[[BooksClosed], None]) -> None:
        if type(fact) is BooksClosed:
            self.misaddressed = {each for each in self.misaddressed if each in self._shelf.open}
            closed(fact)
        elif isinstance(fact, TicketBook | BookAddressed) and self._issuer:
            self._issuer.is_safe(fact)

    def _can_restore(self, now: int) -> bool:
        return self._replica.is_alone or bool(self._issuer and not self._peer.is_silent(now))

    def _drop_old_doubts(self, retention_ns: int) -> None:
        """An old one stays as its receiver's notice. Cleared ones make room for new books."""
        known, since = self._shelf.all_doubts(), self._doubted_at
        self._doubted_at = since = {d.epoch: since.get(d.epoch, self._ran_ns) for d in known}
        expired = self._book.marks.forgotten_through >> STAMP_BITS
        for doubt in known:
            is_old = doubt.epoch <= expired or self._ran_ns - since[doubt.epoch] >= retention_ns
            most = MAX_DOUBTS_PER_LINK * (2 if doubt.is_noted else 3) // 4
            is_spare = doubt.is_cleared and self._shelf.doubt_count > most
            if is_spare or (is_old and doubt.is_noted):
                self.amend(replace(doubt, is_over=True))
            elif is_old and not doubt.is_cleared:
                self.amend(replace(doubt, is_cleared=True))

    def _used_end(self, book: TicketBook) -> int:
        """Orders are logged as they are taken, so a disk that has the latest lacks none."""
        if (note := self._notes().read(book, self._book.leads)) is None:
            return book.end
        highest, latest = note
        order = self._book.find(f"{book.lane}.{book.first + latest - 1}")
        return book.first if order and order.record.book else min(book.end, book.first + highest)

    def _shelved(self) -> Shelved:
        shelf = self._shelf
        books = [*shelf.open.values()]
        books += [doubt.book for doubt in shelf.all_doubts() if doubt.epoch > self._book.epoch]
        books = [replace(book, end=self._used_end(book)) for book in books]
        past = shelf.closed_through, self._book.marks
        return Shelved(books, shelf.all_doubts(), *past, self._has_open_gap)

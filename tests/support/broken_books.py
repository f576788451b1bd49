"""A defect for each rule of ticket books, by its number in journal/tickets.md."""

from msgspec.structs import replace

from entlink.link.history.book import APPLIERS, Book
from entlink.link.history.entries import EpochClosed
from entlink.link.tickets import restoring
from entlink.link.tickets.issuer import Issuer
from entlink.link.tickets.notes import TicketNotes
from entlink.link.tickets.shelf import Shelf
from entlink.link.tickets.tickets import Tickets
from entlink.node.api import ordering
from entlink.node.service.doubts import DoubtedTickets
from entlink.wire.records import BooksClosed, Doubts, TicketBook
from tests.support.defects import wrap


def instead(owner, name, result=None):
    return lambda patch: patch.setattr(owner, name, lambda *_, **__: result)


def around(owner, name, replacement):
    return lambda patch: wrap(patch, owner, name, replacement)


def changing(owner, kind, **fields):
    def apply(usual, self, entry):
        return usual(self, replace(entry, **fields) if type(entry) is kind else entry)

    return around(owner, "apply", apply)


def use_at_once(usual, issuer, *arguments):
    for issued in issuer._by_number.values():
        issued.is_safe = True
    return usual(issuer, *arguments)


def close_after_a_restart(usual, tickets):
    tickets._replica.save(EpochClosed(tickets._book.epoch))
    usual(tickets)


def with_other_pairs(usual, wish, book: TicketBook, stamp):
    return usual(wish, replace(book, seq=book.seq + 1), stamp)


def without_gap(usual, book, entry):
    covered = book.covered
    order = usual(book, entry)
    book.covered = covered if type(entry) is Doubts else book.covered
    return order


def no_gap(patch):
    wrap(patch, Book, "_apply_rare", without_gap)
    patch.setitem(APPLIERS, Doubts, Book._apply_rare)


def give_up_at_once(usual, shelf, doubt):
    usual(shelf, replace(doubt, is_given_up=True))


DEFECTS = {
    "1: any link takes the ID": instead(ordering, "_may_make_up", True),
    "2: a book is used before it is safe": around(Issuer, "use", use_at_once),
    "2: a ticket does not fix its pairs": around(restoring, "_record", with_other_pairs),
    "6, 7: no end closes its epoch": instead(Tickets, "leave"),
    "6: a restarted process closes": around(Tickets, "new_session", close_after_a_restart),
    "7: a move leaves books open": lambda patch: (
        patch.setattr(Tickets, "has_open_books", False),
        wrap(patch, Tickets, "allow", lambda usual, tickets, _: usual(tickets, True)),
    ),
    "8: an open book counts as closed": instead(Tickets, "judge"),
    "8: a ticket in doubt is admitted": instead(Tickets, "is_barred", False),
    "9: nothing is restored": instead(DoubtedTickets, "restore", False),
    "10: nothing is cleared": changing(Shelf, BooksClosed, clears=False),
    "11: the receiver gets no notice": instead(DoubtedTickets, "tell_receivers"),
    "11: the holder is not waited for": around(Shelf, "_learn", give_up_at_once),
    "12: a doubt is no gap": no_gap,
    "13: no note is raised": instead(TicketNotes, "take"),
    "13: a missing note counts as 0": around(
        TicketNotes, "read", lambda usual, *a: usual(*a) or (0, 0)
    ),
}

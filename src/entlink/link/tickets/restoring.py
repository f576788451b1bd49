"""Makes a decided order of a ticket in doubt, on its holder's word."""

from entlink.link.end import End
from entlink.link.history import deadlines, rules
from entlink.link.order import LinkOrder
from entlink.link.tickets.issuer import labels_of
from entlink.model.tickets import parse_ticket
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import Restore, Restored
from entlink.wire.records import (
    Accepted,
    AckCursor,
    Commit,
    Decided,
    Notes,
    OrderOpened,
    Record,
    Seat,
    Ticket,
    TicketBook,
)
from entlink.wire.usage import HOUR_MS


def restore(end: End, wish: Restore, book: TicketBook, stamp: int, now: int) -> None:
    """The order is dated now, so that no client can change a time that is complete."""
    record = _record(wish, book, stamp)
    if end.clock.known:
        record.deadline, record.clock = end.clock.at_least(now), end.clock.name
    record.admitted_ms = end.time_ms(now)
    record.hour = record.admitted_ms // HOUR_MS
    end.book.counting.number(record)
    opened = OrderOpened(record)
    order = end.replica.publish(opened, Pace.LATER, Restored(opened))
    end.replica.publish(Decided(wish.name, wish.verdict), Pace.TWICE)
    welcome(end, order, now)


def welcome(end: End, order: LinkOrder | None, now: int) -> None:
    if order:
        deadlines.note(order, end.clock, now)
        end.applications.restored(order)
        end.changed(order, now)


def _record(wish: Restore, book: TicketBook, stamp: int) -> Record:
    """Its `submitted` shows a merge or a store that an old disk's copy is the same request."""
    id, pairs = parse_ticket(wish.name), wish.terms.pairs
    assert id is not None
    ticket = Ticket(wish.name, book.receiver, wish.terms, (), 1.0, book.app_id)
    record = Record(ticket, 0.0, stamp, stamp, 0, Seat(0, id.client, book.lifeline), pairs)
    record.ended = record.both_ends_restarted = record.is_restored = True
    record.submitted, record.failure = wish.submitted, wish.verdict.reason
    if record.failure:
        seqs = list(range(seq := book.seq_of(id.number), seq + pairs))
        bells = labels_of(book, id.number, pairs)
        record.commits = (Commit(stamp, 0, book.epoch, book.nonce, seqs, bells, [], in_doubt=True),)
        record.notes = Notes(voided_through=(pairs, pairs), in_doubt=((0, pairs), (0, pairs)))
    else:
        record.cursors = AckCursor(pairs), AckCursor(pairs)
    if book.receiver_id is not None:
        rules.apply(record, Accepted(wish.name, (), receiver_id=book.receiver_id))
    return record

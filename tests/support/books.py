"""Random histories of a link, as the entries that its lead would log."""

from msgspec import msgpack

from entlink.link.history import rules
from entlink.link.history.book import Book
from entlink.link.history.entries import Entry, SavedOutcomes
from entlink.model.orders import Lost, Reason, Terms
from entlink.model.physics import X, Z
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import MemoryDisk
from entlink.wire import records as r

LINK = "a:b"
RETENTION_S = 10
VERDICTS = (
    r.RecordedVerdict("unconfirmed"),
    r.RecordedVerdict("failed", Reason.DEADLINE),
    r.RecordedVerdict("failed", Reason.CANCELLED),
    r.RecordedVerdict("fulfilled"),
)


def copy(value, kind=r.Record):
    """As the wire or the disk would give it back."""
    return msgpack.decode(msgpack.encode(value), type=kind)


def open_book(disk=None, node="a"):
    """A book and its ledger, recovered from `disk`."""
    ledger = DiskLedger(disk or MemoryDisk(), RETENTION_S)
    book = Book(LINK, node, ledger, {})
    for entry in ledger.recover():
        book.apply(msgpack.decode(entry, type=Entry))
    return book, ledger


def new_record(rng, stamp):
    terms = Terms(rng.choice(("keep", "measure")), rng.randint(1, 12), 0.9, 1000)
    ticket = r.Ticket(f"{rng.choice('ab')}/app/{stamp}", "app", terms, (Z,), 1.0)
    record = r.Record(ticket, 0.99, stamp, stamp, deadline=1000, holder=r.Seat(client="first"))
    if terms.mode == "keep":
        record.grant = new_grant(rng, record, stamp)
    return record


def new_grant(rng, record, stamp):
    count = rng.randint(1, record.ticket.terms.pairs - record.committed)
    return r.Grant(stamp, record.committed, 1, 7, 16 * stamp, bytes(count))


def next_change(rng, record, stamp):
    """Something that could happen to the order next."""
    name, position = record.ticket.name, record.committed
    side = rng.randrange(2)
    start = record.cursors[side].through
    through = rng.randint(start, record.granted)
    lost = (Lost(start, through - start, "p", "q"),) * (through > start and rng.random() < 0.3)
    acked = r.Acked(name, side, r.AckCursor(through, lost))
    changes = [acked] * 6 + [r.Accepted(name, (X,)), r.Decided(name, rng.choice(VERDICTS))]
    if record.ended:
        return rng.choice(changes)
    changes += [
        r.TakenOver(name, stamp, r.Seat(stamp, f"client{stamp}")),
        r.Rebased(name, stamp, rng.randrange(2000)),
    ]
    if record.grant:
        ceiling = rng.randint(max(position, *(c.through for c in record.cursors)), record.granted)
        return rng.choice(changes + [r.GrantClosed(name, stamp, ceiling, rng.random() < 0.2)] * 3)
    changes.append(r.OrderStopped(name, stamp, rng.choice((None, Reason.DEADLINE))))
    if record.ticket.terms.mode == "keep":
        changes += [r.Granted(name, new_grant(rng, record, stamp))] * 6
    else:
        seqs = list(range(position, position + rng.randint(1, 4)))
        commit = r.Commit(stamp, position, 1, 7, seqs, bytes(len(seqs)), seqs)
        changes += [r.Committed(name, commit)] * 6
    return rng.choice(changes)


def order_history(rng):
    """A new record, and the changes that then befall it."""
    first = new_record(rng, 1)
    record, changes = copy(first), []
    for stamp in range(2, rng.randint(3, 40)):
        changes.append(next_change(rng, record, stamp))
        rules.apply(record, changes[-1])
    return first, changes


def link_history(rng, book, length):
    """Yields entries, each of which the caller must apply to `book` before asking for the next."""
    names = []
    for stamp in range(1, length + 1):
        order = book.find(rng.choice(names[-5:])) if names else None
        if order is None or rng.random() < 0.08:
            record = new_record(rng, stamp)
            names.append(record.ticket.name)
            yield r.OrderOpened(record)
        elif rng.random() < 0.02:
            yield r.Epoch(book.epoch + 1, stamp, cold=rng.random() < 0.5)
        elif order.record.ended and order.name in book.open and rng.random() < 0.4:
            yield r.OrderArchived(stamp, copy(order.record))
        else:
            yield (change := next_change(rng, order.record, stamp))
            if isinstance(change, r.Committed):
                count = len(change.commit.seqs)
                yield SavedOutcomes(order.name, stamp, bytes(count), rng.randbytes(count))


def contents(book):
    """Everything that a book holds, for comparison."""
    open_orders = {name: (order.record, order.outcomes) for name, order in book.open.items()}
    return book.marks, open_orders, dict(book.open_by_flow), book.filed_after(0, 1 << 20)

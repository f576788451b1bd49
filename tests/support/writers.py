"""Books that log what they apply, and catch up with each other."""

from random import Random

from msgspec import msgpack

from entlink.link.history.catch_up import CatchUp
from entlink.link.history.entries import Entry
from entlink.storage.memory import MemoryDisk
from entlink.wire.peer_messages import PeerMessage
from tests.support.books import contents, copy, link_history, open_book
from tests.support.ledgers import sync

LENGTH = 400


class Writer:
    """A book that logs what it applies."""

    def __init__(self, snapshot=None, disk=None):
        self.disk = disk or MemoryDisk()
        if snapshot:
            self.disk.restore(snapshot)
        self.book, self.ledger = open_book(self.disk)

    def save(self, entry):
        self.book.apply(copy(entry, Entry))
        self.ledger.append(msgpack.encode(entry))

    def checkpoint(self, now=0):
        self.ledger.checkpoint([msgpack.encode(entry) for entry in self.book.snapshot()], now)

    def restarted(self):
        sync(self.ledger)
        return Writer(self.disk.snapshot())


class Wire:
    """What `CatchUp` needs of a channel."""

    backlog = 0

    def __init__(self):
        self.messages = []

    def send(self, message):
        self.messages.append(copy(message, PeerMessage))


def catch_up(*writers):
    wires = [Wire(), Wire()]
    ends = [CatchUp(w.book, x, w.save, restarted=True) for w, x in zip(writers, wires, strict=True)]
    while any(wire.messages for wire in wires):
        for end, wire in zip(ends, reversed(wires), strict=True):
            while wire.messages:
                end.receive(wire.messages.pop(0))
                end.send_more()
                end.synced()
    assert all(end.done for end in ends)


def replicated(writer):
    """All but the outcomes, which never leave their node."""
    marks, open_orders, _, filed = contents(writer.book)
    return marks, {name: record for name, (record, _) in open_orders.items()}, filed


def current_and_old(seed):
    """A book, and the same book as it was at some earlier time."""
    rng, writer = Random(seed), Writer()
    copied_at, old = rng.randrange(LENGTH // 2), None
    for count, entry in enumerate(link_history(rng, writer.book, LENGTH)):
        writer.save(entry)
        if count == copied_at:
            old = writer.restarted()
    return writer, old

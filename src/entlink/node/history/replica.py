"""Replication of one link's facts. A fact is *safe* once it is on both ends' disks.

Stored pairs are decaying, so their commit is sent before it is synced, and both disks work at once.
Any other fact is synced first and travels with its `Synced`, which saves the peer a wake-up.
"""

from collections import deque

from entlink.node.history.book import Book
from entlink.node.history.catch_up import CatchUp
from entlink.node.history.log import Log
from entlink.node.history.order import Order
from entlink.wire.channel import Channel, Pace
from entlink.wire.peer_messages import Synced
from entlink.wire.records import (
    STAMP_BITS,
    Committed,
    Decided,
    Ended,
    Entry,
    Epoch,
    Fact,
    Held,
    Known,
    Retimed,
)

_AWAITED = (Known, Committed, Ended, Held, Retimed, Epoch)


def _is_awaited(fact: Fact) -> bool:
    return isinstance(fact, _AWAITED) or (isinstance(fact, Decided) and fact.hurry)


class _Facts:
    """One end's facts in this session, and how many of them each disk has."""

    __slots__ = ("awaited", "count", "here", "there", "unsafe")

    def __init__(self) -> None:
        self.awaited = self.count = self.here = self.there = 0
        self.unsafe: deque[Fact] = deque()

    def add(self, fact: Fact) -> None:
        self.count += 1
        self.unsafe.append(fact)
        if _is_awaited(fact):
            self.awaited = self.count

    def pop_safe(self) -> Fact | None:
        safe = self.count - len(self.unsafe) < min(self.here, self.there)
        return self.unsafe.popleft() if safe else None


class Replica:
    def __init__(self, book: Book, channel: Channel, log: Log) -> None:
        self.book = book
        self.touched: dict[Order, None] = {}
        """Orders that something has happened to. The link reviews them and clears this."""
        self.safe_stamp = 0
        """Every decision of the lead's up to this one is safe."""
        self.catch_up: CatchUp | None = None
        self.in_step = False
        """Whether an epoch has become safe in this session, and with it all older history."""
        self.leads_disk = False
        """Whether the peer should hear something before this end's next sync."""
        self._channel = channel
        self._log = log
        self._own, self._received = _Facts(), _Facts()
        self._awaited = False

    @property
    def caught_up(self) -> bool:
        """Whether this end can answer for the link. Once true, it stays true."""
        return self.safe_stamp > 0

    @property
    def unsynced(self) -> bool:
        return self._own.here != self._own.count or self._received.here != self._received.count

    @property
    def awaits_peer(self) -> bool:
        """Whether something that is being waited for lacks only the peer's sync."""
        return self._own.there < self._own.awaited or self._received.there < self._received.awaited

    def is_safe(self, order: Order) -> bool:
        """Whether all that the lead has decided about the order is on both disks."""
        return order.record.revision <= self.safe_stamp

    def restart(self) -> None:
        """The session has changed. Whatever was not safe is settled by catching up."""
        self._own, self._received = _Facts(), _Facts()
        self.in_step = False
        self.catch_up = None
        if self._channel.session:
            self.catch_up = CatchUp(
                self.book, self._channel, self.save, restarted=not self.caught_up
            )

    def save(self, entry: Entry, *, urgent: bool = False) -> Order | None:
        """Apply and log an entry at this end only."""
        order = self.book.apply(entry)
        self._log.append(self.book.link, entry, urgent=urgent)
        if order:
            self.touched[order] = None
        return order

    def publish(self, fact: Fact, pace: Pace = Pace.URGENT) -> Order | None:
        if self.catch_up and self.catch_up.sent_all:
            self._channel.send(fact, pace)
            self._own.add(fact)
            self.leads_disk |= isinstance(fact, Committed) and bool(fact.commit.limit)
        return self._take(fact)

    def receive(self, fact: Fact) -> Order | None:
        self._received.add(fact)
        return self._take(fact)

    def synced_here(self) -> None:
        own, received = self._own, self._received
        if self.unsynced:
            own.here, received.here = own.count, received.count
            pace = Pace.TWICE if self._awaited else Pace.LATER
            self._channel.send(Synced(own.here, received.here), pace)
        self._awaited = False

    def synced_there(self, synced: Synced) -> None:
        self._own.there, self._received.there = synced.received, synced.own

    def pop_safe(self) -> Fact | None:
        """The next fact to have become safe."""
        fact = self._own.pop_safe() or self._received.pop_safe()
        match fact:
            case Known(record):
                self.safe_stamp = record.opened
            case Committed(_, commit):
                self.safe_stamp = commit.stamp
            case Ended(_, stamp) | Held(_, stamp) | Retimed(_, stamp):
                self.safe_stamp = stamp
            case Epoch(number):
                self.safe_stamp = number << STAMP_BITS
        return fact

    def _take(self, fact: Fact) -> Order | None:
        awaited = _is_awaited(fact)
        self._awaited |= awaited
        return self.save(fact, urgent=awaited)

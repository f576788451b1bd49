"""Replication of one link's facts. A fact is *safe* once it is on both ends' disks.

An admission, and a commit of stored pairs, are sent before they are synced, so that both disks work
at once. Any other fact is synced first and travels with its `Synced`, which saves a datagram.
"""

from collections import deque
from collections.abc import Iterator

from entlink.model.time import NEVER
from entlink.node.express import Express
from entlink.node.history.book import Book
from entlink.node.history.catch_up import CatchUp
from entlink.node.history.log import Log
from entlink.node.history.order import Order
from entlink.wire.channel import Channel, Pace
from entlink.wire.peer_messages import Synced
from entlink.wire.records import (
    STAMP_BITS,
    Acked,
    Committed,
    Decided,
    Ended,
    Entry,
    Epoch,
    Fact,
    Filed,
    Held,
    Known,
    Marks,
    Retimed,
)

_Awaited = Known | Committed | Ended | Held | Retimed | Epoch
"""Someone is waiting for these to be safe, so they are synced at once."""
_Followed = _Awaited | Decided | Acked
"""Something happens when these become safe. Of acknowledgements, only settlements count."""


class _Facts:
    """One end's facts in this session, and how many of them each disk has."""

    __slots__ = ("awaited", "count", "here", "there", "unsafe")

    def __init__(self) -> None:
        self.count = self.here = self.there = 0
        self.awaited = 0
        """The count at the last fact that someone is waiting for."""
        self.unsafe: deque[tuple[int, _Followed]] = deque()
        """Each with the count at which it came."""


class Replica:
    def __init__(self, book: Book, channel: Channel, log: Log, express: Express) -> None:
        self.book = book
        self.touched: dict[Order, None] = {}
        """Orders that something has happened to. The link reviews them and clears this."""
        self.safe_stamp = 0
        """Every decision of the lead's up to this one is safe."""
        self.catch_up: CatchUp | None = None
        self.in_step = False
        """Whether an epoch has become safe in this session, and with it all older history."""
        self.caught_up = False
        """Whether this end can answer for the link. Once true, it stays true."""
        self.cold_at = -NEVER
        """When both ends last restarted together. Earlier orders may have left no trace."""
        self.unsynced = False
        """Whether this session has facts that this end's disk lacks."""
        self.awaits_peer = False
        """Whether the peer has yet to sync something that is being waited for."""
        self.send_before_sync = False
        """Whether the peer should hear something before this end's next sync."""
        self.unsafe_verdicts: set[str] = set()
        """The orders whose verdicts this end has sent, and the peer may not have."""
        self._channel = channel
        self._log = log
        self._express = express
        self._own, self._received = _Facts(), _Facts()

    def is_safe(self, order: Order) -> bool:
        """Whether all that the lead has decided about the order is on both disks."""
        return order.record.revision <= self.safe_stamp

    def is_safely_settled(self, order: Order) -> bool:
        """Whether a client may skip the order's settled runs, which it could never list again."""
        if not order.record.settled.position or order.name not in self.book.open:
            return True
        unsafe = (fact for facts in (self._own, self._received) for _, fact in facts.unsafe)
        return self.in_step and not any(type(f) is Acked and f.name == order.name for f in unsafe)

    def restart(self, now: int) -> None:
        """The session has changed. Whatever was not safe is settled by catching up."""
        self._own, self._received = _Facts(), _Facts()
        self.in_step = self.awaits_peer = False
        self.unsafe_verdicts.clear()
        self.catch_up = None
        if self._channel.session:
            self.catch_up = CatchUp(
                self.book,
                self._channel,
                self._merge,
                restarted=not self.caught_up,
                since_cold_ns=min(now - self.cold_at, NEVER),
            )

    def save(self, entry: Entry, *, urgent: bool = False) -> Order | None:
        """Apply and log an entry at this end only."""
        order = self.book.apply(entry)
        self._log.append(self.book.link, entry, urgent=urgent)
        if order:
            self.touched[order] = None
        return order

    def publish(self, fact: Fact, pace: Pace = Pace.URGENT) -> Order | None:
        """Save a fact here and send it, unless the backlog of a catch-up is yet to carry it."""
        if not (self.catch_up and self.catch_up.sent_all):
            return self.save(fact, urgent=isinstance(fact, _Awaited))
        self._channel.send(fact, pace)
        if isinstance(fact, Known):
            self.send_before_sync = True
        elif isinstance(fact, Decided):
            self.unsafe_verdicts.add(fact.name)
        return self._take(fact, self._own)

    def rush(self, fact: Committed, now: int) -> None:
        """Publish a commit of stored pairs, which leaves before this end has even applied it."""
        self._channel.send(fact)
        self._express.flush(self._channel, now)
        self._take(fact, self._own)

    def receive(self, fact: Fact) -> Order | None:
        return self._take(fact, self._received)

    def synced_here(self) -> None:
        own, received = self._own, self._received
        if own.here != own.count or received.here != received.count:
            awaited = own.awaited > own.here or received.awaited > received.here
            own.here, received.here = own.count, received.count
            pace = Pace.TWICE if awaited else Pace.LATER
            self._channel.send(Synced(own.here, received.here), pace)
        if self.catch_up and not self.in_step:
            self.catch_up.synced()
        self.unsynced = False

    def synced_there(self, synced: Synced) -> None:
        own, received = self._own, self._received
        own.there, received.there = synced.received, synced.own
        self.awaits_peer = own.there < own.awaited or received.there < received.awaited

    def newly_safe(self) -> Iterator[_Followed]:
        for facts in (self._own, self._received):
            unsafe = facts.unsafe
            while unsafe and unsafe[0][0] <= facts.here and unsafe[0][0] <= facts.there:
                _, fact = unsafe.popleft()
                if isinstance(fact, Committed):
                    self.safe_stamp = fact.commit.stamp
                elif isinstance(fact, Known):
                    self.safe_stamp = fact.record.opened
                elif isinstance(fact, Epoch):
                    self.safe_stamp, self.caught_up = fact.number << STAMP_BITS, True
                elif isinstance(fact, Decided):
                    self.unsafe_verdicts.discard(fact.name)
                elif not isinstance(fact, Acked):
                    self.safe_stamp = fact.stamp
                yield fact

    def _merge(self, entry: Entry) -> None:
        """The lead files only what is safe. The order's reader must hear that before it closes."""
        if isinstance(entry, Filed):
            self.safe_stamp = max(self.safe_stamp, entry.record.revision)
        elif isinstance(entry, Marks):  # they end a merge, which both disks sync at once
            self.unsynced = self.send_before_sync = True
        self.save(entry, urgent=isinstance(entry, Marks))

    def _take(self, fact: Fact, facts: _Facts) -> Order | None:
        facts.count += 1
        self.unsynced = True
        awaited = False
        if isinstance(fact, _Followed) and (not isinstance(fact, Acked) or fact.settled):
            facts.unsafe.append((facts.count, fact))
            awaited = not isinstance(fact, Decided) or fact.hurry
        if awaited:
            facts.awaited, self.awaits_peer = facts.count, True
        return self.save(fact, urgent=awaited)

"""Replication of one link's facts. A fact is *safe* once it is on both ends' disks.

    down -> catching up -> serving

An order is *shared* once its opening is safe, or it has a ticket and both memories have it. It is
*firm* if it is safe, or lacks only such an opening. Its own clients wait for no more than that.

The log does not get the usual facts of a stored order one by one. It gets the order's record, just
before the next sync or any other entry. So an order on a ticket is written once, with its verdict.

Each session between the ends starts by catching up, and serves once an epoch is safe in it.
The end of a removed link can also serve alone, and then needs only its own disk.
"""

from collections import deque
from collections.abc import Callable
from enum import Enum
from operator import attrgetter
from typing import Any, NamedTuple

from msgspec import Struct

from entlink.link.history import rules
from entlink.link.history.book import APPLIERS, Book
from entlink.link.history.catch_up import CatchUp
from entlink.link.history.deadlines import age_us
from entlink.link.history.entries import Entry, Removed
from entlink.link.history.log import SharedLog
from entlink.link.history.succession import Succession
from entlink.link.order import LinkOrder
from entlink.link.stages import Stage, stage_of
from entlink.model.delays import Samples
from entlink.model.time import MS, NEVER
from entlink.wire.channel import Channel, Pace
from entlink.wire.peer_messages import Synced, WantSync
from entlink.wire.records import (
    STAMP_BITS,
    Accepted,
    Acked,
    Change,
    Committed,
    Decided,
    Epoch,
    Fact,
    Found,
    Granted,
    Marks,
    Metered,
    Milestone,
    Noted,
    Notes,
    OrderArchived,
    OrderOpened,
    RecordedVerdict,
    TicketFact,
    WindowsChanged,
)


class ReplicaState(Enum):
    DOWN = "down"
    CATCHING_UP = "catching up"
    SERVING = "serving"


DOWN, CATCHING_UP, SERVING = ReplicaState
LATER, TWICE = Pace.LATER, Pace.TWICE

_UNWATCHED = frozenset((Accepted, OrderArchived, Found, Metered))
"""Nobody needs to know when facts of these kinds are safe."""
_FOLDED = frozenset((Accepted, Acked, Decided))
_BRISK_SYNC_NS = 2 * MS
_SYNCS_TO_SPARE = 32
_Watched = OrderOpened | Epoch | Change | Removed | TicketFact | WindowsChanged | Milestone
_OWN_STAMP = attrgetter("stamp")
_STAMP_OF: dict[type, Callable[[Any], int]] = {
    OrderOpened: attrgetter("record.opened"),
    Committed: attrgetter("commit.stamp"),
    Granted: attrgetter("grant.stamp"),
    Epoch: lambda epoch: epoch.number << STAMP_BITS,
}


class Leeway(NamedTuple):
    """A fact may wait so long for a sync that something else asks for, at each end."""

    ns: int
    until: int


class _Facts:
    """One end's facts in this session, and how many of them each disk has.

    An archiving is not counted. It holds only what is safe, so no end need hear of its sync.
    """

    __slots__ = ("awaited", "count", "here", "put_off", "syncing", "there", "unsafe")

    def __init__(self) -> None:
        self.count = self.syncing = self.here = self.there = 0
        self.awaited = 0
        """The count at the last fact that someone is waiting for."""
        self.put_off = 0
        """The same for the facts that have a `Leeway`, which `awaited` leaves out."""
        self.unsafe: deque[tuple[int, int, _Watched]] = deque()
        """The unsafe facts that something waits for, each with its count and its stamp or 0."""


class Replica:
    def __init__(
        self, book: Book, channel: Channel, log: SharedLog, succession: Succession, syncs: Samples
    ) -> None:
        """`syncs` has how long this node's syncs take."""
        self.book = book
        self.state = DOWN
        self.safe_stamp = 0
        """Every decision of the lead's up to this one is safe."""
        self.paired_stamp = 0
        """As `safe_stamp`, but without what only this end's disk has made safe."""
        self.catch_up: CatchUp | None = None
        self.caught_up = False
        """Whether this end can answer for the link."""
        self.has_merged = False
        """Whether this process has ever caught up with the peer. Going on alone does not count."""
        self.is_alone = False
        self.lent_through = 0
        """In this session, the peer serves without the archive up to this position."""
        self.cold_at = -NEVER
        """When both ends last restarted together. Earlier orders may have left no trace."""
        self.saw_founding = False
        """Whether the link had no order before then, as an end or all stores can tell."""
        self.was_emptied = False
        """Whether the node has started on an empty disk, although it had run here before."""
        self.awaits_peer = False
        """Whether the peer has yet to sync something that is being waited for."""
        self.peer_leeway_ns = 0
        """The shortest leeway of the facts that the peer has yet to sync, or 0 if none has any."""
        self.unsafe_verdicts: dict[str, RecordedVerdict | None] = {}
        """The orders whose verdicts may not be on both disks, each with the last one that was."""
        self._syncing_verdicts: dict[str, int] = {}  # this session's, by order
        self._channel = channel
        self._log = log
        self._syncs = syncs
        self._succession = succession
        self._own, self._received = _Facts(), _Facts()
        self._unwritten: dict[LinkOrder, None] = {}  # whose records the log has yet to get
        self._syncing_merge: CatchUp | None = None
        self._forgone: set[str] = set()  # in earlier sessions
        self._wanted: tuple[int, int] | None = None
        """The peer should hear at once when this disk has so many `facts`."""

    @property
    def forgone(self) -> set[str]:
        """Every order that has been in `LeftOrders.forgone` since this process started."""
        return self._forgone | self.catch_up.left.forgone if self.catch_up else self._forgone

    @property
    def has_had_history(self) -> bool:
        """Whether this process can vouch for the link's history to a peer that has moved."""
        is_current = self.has_merged or self._succession.has_missed_nothing
        return is_current and not self.book.lacks.uncopied

    @property
    def awaits_operator(self) -> bool:
        """Whether the ends have met after a move, and neither is sure to have the whole history."""
        return self.catch_up is not None and self.catch_up.awaits_operator

    @property
    def facts(self) -> tuple[int, int]:
        """How many this session has had from this end, and from the other."""
        return self._own.count, self._received.count

    def are_safe(self, own_count: int, received_count: int) -> bool:
        own, received = self._own, self._received
        is_own_safe = own.here >= own_count <= own.there
        return is_own_safe and received.here >= received_count <= received.there

    def is_safe(self, order: LinkOrder) -> bool:
        """Whether all that the lead has decided about the order is on both disks."""
        return order.record.revision <= self.safe_stamp

    def is_shared(self, order: LinkOrder) -> bool:
        return order.is_shared or order.record.opened <= self.safe_stamp

    def is_unpaired(self, order: LinkOrder) -> bool:
        """Whether this end goes on alone with an order that the other disk may never have had."""
        return self.is_alone and order.record.opened > self.paired_stamp

    def is_firm(self, order: LinkOrder) -> bool:
        revision = order.record.revision
        return revision <= self.safe_stamp or (order.is_shared and revision == order.record.opened)

    def stage(self, order: LinkOrder) -> Stage:
        safe_stamp = NEVER if order.is_shared else self.safe_stamp
        return stage_of(order.record, safe_stamp, is_open=order.name in self.book.open)

    def safe_verdict(self, order: LinkOrder) -> RecordedVerdict | None:
        """The verdict that applications may be told. An archived order's is always safe."""
        if order.name in self.unsafe_verdicts and order.name in self.book.open:
            return self.unsafe_verdicts[order.name]
        return order.record.verdict

    def is_safely_settled(self, order: LinkOrder) -> bool:
        """Whether a client may skip the order's settled runs, which it could never list again."""
        if not order.record.settled.position or order.name not in self.book.open:
            return True
        settling = any(type(fact) is Acked and fact.settled for fact in self.unsafe_news(order))
        return self.state is SERVING and not settling

    def unsafe_news(self, order: LinkOrder) -> list[Acked | Noted]:
        """The order's notes, settlements and last losses that one of the disks may lack."""
        unsafe = (fact for facts in (self._own, self._received) for *_, fact in facts.unsafe)
        return [f for f in unsafe if isinstance(f, Acked | Noted) and f.name == order.name]

    def has_unsafe(self, kind: type) -> bool:
        both = self._own, self._received
        return any(type(fact) is kind for facts in both for *_, fact in facts.unsafe)

    def restart(self, now: int) -> None:
        """The session has changed. Whatever was not safe is settled by catching up."""
        self._own, self._received, self._forgone = _Facts(), _Facts(), self.forgone
        self.state, self.catch_up, self.awaits_peer = DOWN, None, False
        self.is_alone, self.lent_through, self._wanted = False, 0, None
        self._syncing_verdicts, self.peer_leeway_ns = {}, 0
        for name, order in self.book.open.items():  # Catching up may bring a verdict for any.
            self.unsafe_verdicts.setdefault(name, order.record.verdict)
        if self._channel.session:
            self.state = CATCHING_UP
            self.catch_up = CatchUp(
                self.book,
                self._channel,
                self._merge,
                restarted=not self.has_merged,
                since_cold_ns=min(now - self.cold_at, NEVER),
                saw_founding=self.saw_founding,
                was_emptied=self.was_emptied,
                paired=self._succession.paired,
                are_first_ends=self._succession.config.parties.are_first_ends,
                may_serve=self._succession.may_serve(has_whole_history=self.has_had_history),
                is_current=self.has_had_history,
                follows_stop=self._succession.follows_stop,
            )

    def go_alone(self) -> None:
        """Serve alone until the next session. Like an epoch, the removal makes all before safe."""
        book, own = self.book, self._own
        stamps = (order.record.revision for order in book.open.values())
        self.is_alone, own.count, own.there = True, own.count + 1, NEVER
        own.unsafe.append((own.count, max([book.marks.filed_through, *stamps]), book.removed))
        self.save(book.removed, urgent=True)

    def save(
        self, entry: Entry, *, urgent: bool = False, leeway: Leeway | None = None
    ) -> LinkOrder | None:
        """Apply and log an entry at this end only."""
        order = self.book.apply(entry)
        self._write_records()
        self._log.append(self.book.link, entry, urgent)
        if leeway:
            self._log.sync_by(leeway.until)
        return order

    def with_sync(self, spare_ns: int = NEVER) -> Pace:
        """The pace for a fact that both ends must sync, when there is this much time to spare.

        A fact that waits for this end's `Synced` wakes the peer once, not twice. But the two disks
        then work in turn, so that is only for a disk that is quick enough.
        """
        sync_ns = self._syncs.delay.usual_ns
        is_brisk = sync_ns <= _BRISK_SYNC_NS and _SYNCS_TO_SPARE * sync_ns <= spare_ns
        return LATER if is_brisk else TWICE

    def publish(
        self, fact: Fact, pace: Pace, within: Struct | None = None, leeway: Leeway | None = None
    ) -> LinkOrder | None:
        """Save a fact here and send it, unless the backlog of a catch-up is yet to carry it.

        A fact that someone waits for is followed by `Synced`, and so need not be sent urgently.
        """
        if not ((self.catch_up and self.catch_up.sent_all) or self.is_alone):
            if type(fact) is Decided:
                self._keep_safe_verdict(fact.name)
            return self.save(fact, urgent=type(fact) is Decided)
        if self.lent_through and isinstance(fact, Change) and fact.name not in self.book.open:
            assert self.catch_up is not None
            self.catch_up.send_ahead(fact.name)
        self._channel.send(within or fact, pace)
        return self._take(fact, self._own, leeway)

    def publish_step(self, fact: Fact, leeway: Leeway | None) -> LinkOrder | None:
        """Publish a fact that both ends must sync. With a leeway, they always do so in turn."""
        return self.publish(fact, LATER if leeway else self.with_sync(), None, leeway)

    def admit(
        self, opened: OrderOpened, pace: Pace | None = None, within: Struct | None = None
    ) -> LinkOrder:
        """Publish a new order, or with no `pace` take the lead's.

        A ticket spares it the sync. The lead says when to sync a measured order.
        """
        facts, record = self._received if pace is None else self._own, opened.record
        if pace is not None:
            self.book.counting.number(record)
            self._channel.send(within or opened, pace)
        facts.count += 1
        facts.unsafe.append((facts.count, record.opened, opened))
        order = self.book.admit(record)
        if is_awaited := order.stored and not record.book:
            facts.awaited, self.awaits_peer = facts.count, True
        self._write_later(order, is_awaited)
        return order

    def fold(
        self,
        order: LinkOrder,
        fact: Accepted | Acked | Decided,
        pace: Pace | None = None,
        leeway: Leeway | None = None,
    ) -> None:
        """For a flat order, this is `publish`, or with no `pace` it is `receive`."""
        facts = self._received if pace is None else self._own
        if pace is not None:
            self._channel.send(fact, pace)
        facts.count += 1
        is_urgent = type(fact) is Decided and self._watch(fact, facts, leeway)
        if type(fact) is Acked:
            rules.apply_flat(order.record, fact)
        else:
            rules.apply(order.record, fact)
        if is_urgent or order not in self._unwritten:
            self._write_later(order, is_urgent)

    def note(self, order: LinkOrder, notes: Notes) -> None:
        self.publish(Noted(order.name, notes), Pace.URGENT)

    def decide(self, order: LinkOrder, verdict: RecordedVerdict, now: int) -> None:
        """Give a verdict in the holder's place."""
        assert stage_of(order.record) is not Stage.DECIDED, "a node overrules no verdict"
        self.publish(Decided(order.name, verdict, age_us(order, now)), Pace.URGENT)

    def flush(self) -> None:
        """Sync and send the facts that nobody is waiting for, as no others may follow them."""
        if self.book.link in self._log.links:
            self._log.hurry()
            self._channel.probe()

    def make_safe(self, *, is_urgent: bool) -> None:
        """Do this end's part in making the facts so far safe, though no order waits for them."""
        if self.facts != (self._own.here, self._received.here):
            self._wanted = self.facts
            if self.book.link in self._log.links:
                self._log.want_sync(is_urgent=is_urgent)

    def hasten(self, pace: Pace = Pace.URGENT) -> None:
        """Have both disks sync the openings that would wait for a later fact."""
        if self.await_all():
            self._channel.send(WantSync(), pace)

    def await_all(self) -> bool:
        """Do this end's part in that. Returns whether there were any."""
        has_any = False
        for facts in self._own, self._received:
            if facts.unsafe and facts.awaited < (count := facts.unsafe[-1][0]):
                facts.awaited, has_any = count, True
                self.awaits_peer |= facts.there < count
                self.make_safe(is_urgent=True)
        return has_any

    def receive(self, fact: Fact, leeway: Leeway | None = None) -> LinkOrder | None:
        return self._take(fact, self._received, leeway)

    def begin_sync(self) -> bool:
        """Returns whether the end of this sync will be news."""
        self._write_records()
        own, received = self._own, self._received
        own.syncing, received.syncing = own.count, received.count
        if self.catch_up and self.catch_up.awaits_sync:
            self._syncing_merge = self.catch_up
        return own.here != own.count or received.here != received.count or bool(self._syncing_merge)

    def end_sync(self) -> None:
        own, received = self._own, self._received
        if own.here != own.syncing or received.here != received.syncing:
            awaited = own.awaited > own.here or received.awaited > received.here
            awaited = awaited or own.put_off > own.here or received.put_off > received.here
            own.here, received.here = own.syncing, received.syncing
            if (wanted := self._wanted) and own.here >= wanted[0] and received.here >= wanted[1]:
                awaited, self._wanted = True, None
            self._channel.send(Synced(own.here, received.here), TWICE if awaited else LATER)
        if self._syncing_merge:
            if self._syncing_merge is self.catch_up:
                self._syncing_merge.synced()
            self._syncing_merge = None

    def synced_there(self, synced: Synced) -> None:
        own, received = self._own, self._received
        own.there, received.there = synced.received, synced.own
        self.awaits_peer = own.there < own.awaited or received.there < received.awaited
        if self.peer_leeway_ns and own.there >= own.put_off and received.there >= received.put_off:
            self.peer_leeway_ns = 0

    def on_own_disk(self) -> list[int]:
        """The stamps of this end's decisions that only the peer's disk may lack."""
        return [stamp for count, stamp, _ in self._own.unsafe if count <= self._own.here]

    def next_safe(self) -> tuple[int, _Watched] | None:
        """The next fact that has just become safe, with its stamp or 0."""
        for facts in (self._own, self._received):
            unsafe = facts.unsafe
            if unsafe and facts.here >= unsafe[0][0] <= facts.there:
                _, stamp, fact = unsafe.popleft()
                syncing = self._syncing_verdicts
                if stamp:
                    self.safe_stamp = stamp
                    if not self.is_alone:
                        self.paired_stamp = stamp
                if type(fact) is Decided:
                    if (others := syncing.pop(fact.name) - 1) > 0:
                        syncing[fact.name] = others
                    else:
                        del self.unsafe_verdicts[fact.name]
                elif type(fact) in (Epoch, Removed):  # All that came before is safe too.
                    self.unsafe_verdicts = {name: self.unsafe_verdicts[name] for name in syncing}
                return stamp, fact
        return None

    def _keep_safe_verdict(self, name: str) -> None:
        if name not in self.unsafe_verdicts:
            order = self.book.find(name)
            self.unsafe_verdicts[name] = order.record.verdict if order else None

    def _merge(self, entry: Entry) -> LinkOrder | None:
        """The lead files only what is safe. The order's reader must hear that before it closes."""
        if isinstance(entry, OrderArchived):
            self.safe_stamp = max(self.safe_stamp, entry.record.revision)
        return self.save(entry, urgent=isinstance(entry, Marks))  # which end a merge

    def _take(self, fact: Fact, facts: _Facts, leeway: Leeway | None) -> LinkOrder | None:
        kind, book = type(fact), self.book
        if kind is not OrderArchived:
            facts.count += 1
        if kind in _UNWATCHED or (type(fact) is Acked and not (fact.settled or fact.cursor.lost)):
            is_urgent = False
        else:
            is_urgent = self._watch(fact, facts, leeway)  # type: ignore[arg-type]
        order = APPLIERS[kind](book, fact)
        is_usual = kind in _FOLDED and order and order.stored
        if order and is_usual and order.record.revision == order.record.opened:
            self._write_later(order, is_urgent)
        else:
            if self._unwritten:
                self._write_records()
            self._log.append(book.link, fact, is_urgent)
        return order

    def _write_later(self, order: LinkOrder, is_urgent: bool) -> None:
        self._unwritten[order] = self._log.links[self.book.link] = None
        self._log.want_sync(is_urgent=is_urgent)

    def _write_records(self) -> None:
        for order in self._unwritten:
            self._log.append(self.book.link, OrderOpened(order.record), False)
        self._unwritten.clear()

    def _watch(self, fact: _Watched, facts: _Facts, leeway: Leeway | None = None) -> bool:
        """Have `next_safe` return the fact in time. Returns whether it must be synced at once."""
        stamp = 0
        if type(fact) is Decided:
            self._keep_safe_verdict(fact.name)
            self._syncing_verdicts[fact.name] = self._syncing_verdicts.get(fact.name, 0) + 1
        elif type(fact) is Acked:
            order = self.book.open.get(fact.name)
            is_running = order and order.terms.is_resumable and not order.record.ended
            if is_running and fact.settled is None:
                return False  # The fact that ends the order will make its losses safe too.
        elif type(fact) is Milestone and not fact.is_urgent:
            facts.unsafe.append((facts.count, 0, fact))
            return False
        elif not isinstance(fact, Noted | TicketFact | WindowsChanged | Milestone):
            stamp = _STAMP_OF.get(type(fact), _OWN_STAMP)(fact)
        facts.unsafe.append((facts.count, stamp, fact))
        if leeway:
            facts.put_off = facts.count
            self.peer_leeway_ns = min(leeway.ns, self.peer_leeway_ns or NEVER)
            self._log.sync_by(leeway.until)
            return False
        facts.awaited, self.awaits_peer = facts.count, not self.is_alone
        return True

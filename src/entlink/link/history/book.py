"""One link's orders at one end: the open ones in memory, the finished ones in the archive.

An order is its link, its name and its `opened`. A name can be used again once its order has
expired, and the two ends drop that at different times, so namesakes meet. They are never merged.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any, get_args

from msgspec import msgpack
from msgspec.structs import replace

from entlink.link.history import deadlines, rules, stray_verdicts
from entlink.link.history.entries import (
    Bequeathed,
    DroppedOutcomes,
    Entry,
    EpochClosed,
    Lacks,
    Owing,
    Paired,
    Removed,
    SavedOutcomes,
    Spooled,
    Untold,
)
from entlink.link.history.owners import Owners
from entlink.link.history.untold import UntoldOrders
from entlink.link.order import LinkOrder
from entlink.link.tickets.shelf import Shelf
from entlink.link.usage.counting import Counting
from entlink.model.config import NodeConfig
from entlink.model.counts import count_down
from entlink.model.milestones import Reach, joined
from entlink.model.names import ends_of, origin_of
from entlink.model.slotted import Slotted
from entlink.model.time import NEVER
from entlink.model.windows import Window, news_among
from entlink.storage import interface as storage
from entlink.wire.records import (
    STAMP_BITS,
    Acked,
    BookAddressed,
    BooksClosed,
    Change,
    Counts,
    Covered,
    Doubts,
    Drains,
    Epoch,
    Forgotten,
    Found,
    Marks,
    Metered,
    Milestone,
    Noted,
    OrderArchived,
    OrderOpened,
    Record,
    StrayVerdict,
    StrayVerdicts,
    TicketBook,
    WindowsChanged,
)

_MAX_ANCESTRY = 32
_NOTHING = Lacks()

_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(Record).decode


def link_of_filed(ledger: storage.Ledger, name: str) -> str:
    """The link whose archive has the latest order of this name, or "" if none has one."""
    found = ledger.namesakes(name)
    if len(found) < 2:
        return next(iter(found), "")
    times = {link: submitted(_decode(e.body)) if e else NEVER for link, e in found.items()}
    return max(times, key=times.__getitem__)


def submitted(record: Record) -> int:
    """When the order was submitted, on its link's clock, which was set from a wall clock."""
    return record.deadline - record.ticket.terms.deadline_ns


class Book(metaclass=Slotted):
    """Replaying a log's entries through `apply` gives back the book that wrote them."""

    def __init__(
        self,
        link: str,
        node: str,
        ledger: storage.Ledger,
        link_of_order: dict[str, str],
    ) -> None:
        self.link = link
        self.leads = node == ends_of(link)[0]
        self.open: dict[str, LinkOrder] = {}
        self.open_by_flow: Counter[str] = Counter()
        self.owners = Owners()
        self.epoch = 0
        self.noisy: Epoch | None = None
        """The latest epoch, if it has a fidelity loss."""
        self.found: Found | None = None
        self.meters: dict[str, Metered] = {}
        """By flow. Those that are paid go when another comes."""
        self.lacking, self.unread_links = ledger.lacking, ledger.unread_links
        self.lacks = Lacks()
        self.removed = Removed()
        self.paired = Paired()
        self.owes_archive = False
        self.covered = Covered()
        self.counting = Counting()
        self.bequeathed: Bequeathed | None = None
        """It matters only at a start, so no checkpoint keeps it."""
        self.drains = Drains()
        self.shelf = Shelf()
        self.windows: dict[str, Window] = {}
        self.reach: Reach = {}
        self.lineage = 0
        self.untold = UntoldOrders(node)
        self.untold_copies = UntoldOrders(node)
        """Those that were copied late are kept apart, or they would crowd out newer ones."""
        self.absent: dict[str, None] = {}
        """Recent names that, by the peer's word, the uncopied part of the archive lacks."""
        self.readmitted: set[int] = set()
        """The `opened` of orders that a record store has shown to have been admitted again."""
        self._strays: tuple[StrayVerdict, ...] = ()
        self._node = node
        self._ledger = ledger
        self._link_of_order = link_of_order  # for every open order on this node
        self.filed_through = 0
        self._forgotten_through = 0
        self._ancestry: tuple[int, ...] = ()
        self._origins: tuple[int, ...] = ()

    @property
    def marks(self) -> Marks:
        forgotten = max(self._forgotten_through, self._ledger.forgotten_through(self.link))
        forgotten = min(forgotten, self.lacks.opened_after)
        past = self.lineage, self._ancestry, self.noisy, self._origins
        known = self.found, self.reach, tuple(self.meters.values())
        return Marks(self.epoch, self.filed_through, forgotten, *past, *known)

    @property
    def strays(self) -> tuple[StrayVerdict, ...]:
        return self._strays and stray_verdicts.unexpired(self._strays, self.marks.forgotten_through)

    @property
    def is_whole(self) -> bool:
        """Whether this end knows of nothing still to come from its peer or its own disk."""
        return self.lacks == _NOTHING and self.link not in self.unread_links

    @property
    def has_gaps(self) -> bool:
        """Whether this end may lack orders that it cannot ask its peer for by name."""
        lacks = self.lacks
        return self.link in self.unread_links or (
            lacks != _NOTHING and lacks != Lacks(uncopied=lacks.uncopied)
        )

    @property
    def had_all_at_removal(self) -> bool:
        """Whether a removed link's end has every order, though it may have no peer left to ask."""
        removed = self.removed
        return removed.is_whole and not (removed.is_outwaited or self.lacks.is_restored)

    @property
    def last_stamp(self) -> int:
        marks, archived = self.marks, self._ledger.last_position(self.link)
        revisions = (order.record.revision for order in self.open.values())
        gone = marks.filed_through, marks.forgotten_through, self.removed.through
        return max(*gone, archived, *revisions)

    @property
    def archive_size(self) -> int:
        return self._ledger.size(self.link)

    @property
    def next_epoch(self) -> int:
        """An epoch past every stamp here, as a catch-up brings orders before their epoch."""
        return max(self.epoch, self.last_stamp >> STAMP_BITS) + 1

    def is_ahead_of(self, other: Marks) -> bool:
        """Whether this book has every order of the other's that ever reached both disks.

        Epochs' numbers alone do not tell, as they repeat once both ends have lost their disks.
        """
        if other.lineage in self._ancestry:
            return other.epoch < self.epoch
        # The other's lineage may have left the ancestry, whose entries each took an epoch.
        is_same_line = bool(other.origins) and set(other.origins) <= set(self._origins)
        has_dropped = is_same_line and len(self._ancestry) == _MAX_ANCESTRY
        return has_dropped and other.epoch <= self.epoch - _MAX_ANCESTRY

    def has(self, name: str) -> bool:
        """Whether this end has an order of this name, even a damaged one."""
        return name in self.open or self.link in self._ledger.namesakes(name)

    def may_lack(self, name: str) -> bool:
        """Whether the uncopied part of the archive may have an order of this name."""
        if (span := self.lacks.uncopied) is None or (span.is_lost and self.removed.is_in_force):
            return False
        return origin_of(name) in ends_of(self.link) and not (name in self.absent or self.has(name))

    def find(self, name: str) -> LinkOrder | None:
        """The open order of this name, or a copy of the archived one."""
        if order := self.open.get(name):
            return order
        filed = self.filed(name)
        return self.order_of(filed.record) if filed else None

    def order_of(self, record: Record) -> LinkOrder:
        return self.owners.label(LinkOrder.at(self._node, record))

    def follow_applications(self, config: NodeConfig) -> None:
        self.owners.configure(config)
        for order in self.open.values():
            self.owners.label(order)

    def filed(self, name: str) -> OrderArchived | None:
        """The archived order. A damaged one counts as none, so the peer's copy replaces it."""
        entry = self._ledger.namesakes(name).get(self.link)
        return entry and OrderArchived(entry.position, _decode(entry.body))

    def is_damaged(self, name: str) -> bool:
        """Whether the order cannot be read. No client may then be told that it does not exist."""
        return name not in self.open and self._ledger.namesakes(name).get(self.link, ()) is None

    def mended(self, position: int) -> None:
        self._ledger.mended(self.link, position)

    def filed_after(self, position: int, limit: int) -> list[OrderArchived]:
        entries = self._ledger.filed_after(self.link, position, limit)
        return [OrderArchived(entry.position, _decode(entry.body)) for entry in entries]

    def gap_after(self, position: int) -> int:
        return self._ledger.gap_after(self.link, position)

    def apply(self, entry: Entry) -> LinkOrder | None:
        """Returns the order that the entry concerns, if this end has it.

        A record replaces any namesake, so the caller must know that it is the later order.
        """
        return APPLIERS[type(entry)](self, entry)

    def _apply_rare(self, entry: Entry) -> LinkOrder | None:
        match entry:
            case SavedOutcomes(name):
                if order := self.open.get(name):
                    order.keep_outcomes(entry)
                return order
            case DroppedOutcomes(name, after):
                if order := self.open.get(name):
                    order.drop_outcomes_after(after)
                return order
            case Forgotten(name):
                return self._close(name)
            case Untold(record):
                self.untold.add(record)
            case Lacks():
                self.lacks = entry
            case Removed():
                self.removed = entry
            case Owing():
                self.owes_archive = entry.owes_archive
            case Paired():
                self.paired = entry
            case Covered():
                self.covered = entry
            case Counts():
                self.counting.merge(entry)
            case Spooled(body):
                self.counting.filed(_decode(body))
                self._ledger.file(storage.ArchivedOrder.note(self.link, body))
            case Bequeathed():
                self.bequeathed = entry
            case StrayVerdicts(verdicts):
                self._strays = stray_verdicts.joined(self.strays, verdicts)
            case WindowsChanged(windows, dropped):
                for name in dropped:
                    self.windows.pop(name, None)
                self.windows |= {each.name: each for each in news_among(windows, self.windows)}
            case Milestone(reach):
                self.reach = joined(self.reach, reach)
            case Drains():
                self.drains = entry
            case TicketBook() | BookAddressed() | BooksClosed() | Doubts() | EpochClosed():
                self.shelf.apply(entry)
                if type(entry) is Doubts and entry.is_gap:
                    self.covered = replace(self.covered, since_ms=NEVER, lost_ms=NEVER)
            case Found(number):
                if self.found is None or number >= self.found.number:
                    self.found = entry
            case Metered(number, reading):
                if (last := self.meters.get(reading.flow)) is None or number > last.number:
                    owing = (each for each in self.meters.values() if each.reading.paid_by > number)
                    self.meters = {each.reading.flow: each for each in (*owing, entry)}
            case Epoch(number, nonce, cold):
                self.epoch = max(self.epoch, number)
                self.shelf.close_through(number - 1)
                self.noisy = entry if entry.fidelity_loss else None
                if entry.after_loss:
                    self.lacks = replace(self.lacks, uncopied=None)
                if cold or entry.after_loss:
                    self._descend(nonce, self._ancestry)
                for record in (order.record for order in self.open.values()) if cold else ():
                    if not (record.failure and record.verdict):
                        is_planned = entry.is_planned and not rules.may_be_old(record)
                        record.both_ends_restarted, record.were_stops_planned = True, is_planned
            case Marks(epoch, filed_through, forgotten_through, lineage, ancestry, noisy):
                for known in filter(None, (entry.found, *entry.meters)):
                    self.apply(known)
                self.reach = joined(self.reach, entry.reach)
                self._origins = tuple(sorted({*self._origins, *entry.origins}))[:_MAX_ANCESTRY]
                mine = self._ancestry
                newest_first = ancestry + mine if epoch > self.epoch else mine + ancestry
                self._descend(lineage, newest_first)
                if epoch > self.epoch or (epoch == self.epoch and not self.noisy):
                    self.noisy = noisy
                self.epoch = max(self.epoch, epoch)
                self.filed_through = max(self.filed_through, filed_through)
                self._forgotten_through = max(self._forgotten_through, forgotten_through)
        return None

    def snapshot(self) -> Iterator[Entry]:
        yield self.marks
        if self.lacks != _NOTHING:
            yield self.lacks
        if self.removed != Removed():
            yield self.removed
        if self.owes_archive:
            yield Owing(True)
        if self.paired != Paired():
            yield self.paired
        if self.covered != Covered():
            yield self.covered
        if self.counting.counts != Counts():
            yield self.counting.counts
        if self.drains.count:
            yield self.drains
        if strays := self.strays:
            yield StrayVerdicts(strays)
        if self.windows:
            yield WindowsChanged(tuple(self.windows.values()))
        yield from self.shelf.snapshot()
        yield from self.untold_copies.entries() + self.untold.entries()
        for order in self.open.values():
            yield OrderOpened(order.record)
            yield from order.outcomes.values()

    def _descend(self, lineage: int, ancestry: tuple[int, ...]) -> None:
        known = dict.fromkeys(filter(None, (lineage, *ancestry)))
        self.lineage, self._ancestry = lineage or self.lineage, tuple(known)[:_MAX_ANCESTRY]
        self._origins = self._origins or self._ancestry[-1:]

    def _change(self, change: Change) -> LinkOrder | None:
        if order := self.open.get(change.name):
            rules.apply(order.record, change)
            if order.is_flat:
                order.inflate()
            if order.outcomes and isinstance(change, Acked | Noted):
                order.erase_acknowledged_outcomes()
            return order
        if filed := self.filed(change.name):
            rules.apply(filed.record, change)
            if order := self._learn(filed.record):
                deadlines.note_reopened(order)
            return order
        return None

    def admit(self, record: Record) -> LinkOrder:
        """A new order needs no look at the archive."""
        if record.ticket.name in self.open:
            self.open[record.ticket.name].inflate()
            self._close(record.ticket.name)
        return self._open(record)

    def _take_opened(self, opened: OrderOpened) -> LinkOrder | None:
        return self._learn(opened.record)

    def _learn(self, record: Record) -> LinkOrder | None:
        """Anything new about a filed order opens it again, and the lead files it again."""
        name = record.ticket.name
        if order := self.open.get(name):
            order.inflate()
            if order.record.opened == record.opened:
                order.record = rules.merge(order.record, record)
                order.erase_acknowledged_outcomes()
                return self.owners.label(order)
            self.counting.replace(order.record, by=record)
            self._close(name)
        elif (filed := self.filed(name)) and filed.record.opened == record.opened:
            record = rules.merge(filed.record, record)
            if record == filed.record:
                return None
            self.counting.reopened(filed.record)
        return self._open(record)

    def _open(self, record: Record) -> LinkOrder:
        name = record.ticket.name
        order = self.open[name] = self.order_of(replace(record))
        self.open_by_flow[order.flow] = self.open_by_flow.get(order.flow, 0) + 1
        self._link_of_order[name] = self.link
        return order

    def _file(self, archived: OrderArchived) -> LinkOrder | None:
        position, record = archived.position, archived.record
        name = record.ticket.name
        mine = self.open.get(name) or self.find(name)
        self._ledger.file(
            storage.ArchivedOrder(name, self.link, position, record.opened, _encode(record))
        )
        self.counting.filed(record)
        if position > self.filed_through:
            self.filed_through = position
            self.untold.add(record)
        else:
            is_copy = self.lacks.uncopied and position <= self.lacks.uncopied.through
            (self.untold_copies if is_copy else self.untold).add(record)
        if mine is None or mine.record.opened != record.opened:
            if mine and name in self.open:
                self.counting.replace(mine.record, by=record)
            return self._close(name)
        if mine.record != record:
            mine.inflate()
            mine.record = rules.merge(mine.record, record)
            if mine.record != record:
                return self._learn(mine.record)
        return self._close(name)

    def _close(self, name: str) -> LinkOrder | None:
        if order := self.open.pop(name, None):
            order.outcomes.clear()
            if self._link_of_order.get(name) == self.link:
                del self._link_of_order[name]
            count_down(self.open_by_flow, order.flow)
        return order


APPLIERS: dict[type, Callable[[Book, Any], LinkOrder | None]] = {
    **dict.fromkeys(get_args(Entry), Book._apply_rare),
    **dict.fromkeys(get_args(Change), Book._change),
    OrderOpened: Book._take_opened,
    OrderArchived: Book._file,
}
"""The method that applies each kind of entry."""

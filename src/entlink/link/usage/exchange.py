"""The part of a catch-up that makes both ends' usage equal.

Each end sends the sheets that its peer lacks or has in another form, and merges those that it gets.
So it does not matter which disk is old, by how much, or whether the orders have expired since.
"""

from collections import deque
from collections.abc import Callable

from msgspec.structs import replace

from entlink.link.history.book import Book
from entlink.link.history.entries import Entry
from entlink.link.usage.amounts import furthest, minus
from entlink.link.usage.gaps import fused, joined
from entlink.link.usage.meter import key_of
from entlink.model.time import NEVER
from entlink.wire.records import OrderOpened, Record
from entlink.wire.usage import (
    EVER,
    HOUR_S,
    NOTHING,
    UNCOUNTED,
    Amount,
    Counted,
    Gap,
    RowKey,
    SetAside,
    Sheet,
    UsageIndex,
    UsageRows,
    UsageSummary,
)

_BYTES_A_MESSAGE = 32 << 10


class UsageExchange:
    def __init__(
        self, book: Book, save: Callable[[Entry], object], *, is_current: bool, may_begin: bool
    ) -> None:
        self._may_begin = may_begin
        self._book = book
        self._save = save
        self._meter = meter = book.meter
        digests = meter.digests()
        unreadable = {day: label for day, label in meter.labels.items() if day not in digests}
        self.summary = UsageSummary(
            *(digests, meter.gaps, book.counted_through, book.wall_s, unreadable),
            restarts=meter.restarts,
            whole_before_s=_whole_before_s(book),
            dropped=meter.dropped,
            set_aside=[_as_it_stands(each, book) for each in meter.aside.values()],
            is_backup=book.lacks.is_restored,
            is_current=is_current,
        )
        self._theirs = UsageSummary()
        span = book.lacks.uncopied
        self._uncopied_through = span.through if span and book.epoch else 0
        """This end was given every order up to this stamp, either open or within its usage."""
        self._were_open = set(book.open)  # A catch-up may drop an order for the peer's copy.
        self.unsent_days: deque[int] = deque()
        self._disputed: dict[str, tuple[Record, Amount]] = {}
        """By name, an order's later copy, and how much of it any row that is later still holds."""
        self._unmerged: dict[str, Record] = {}
        """This end's open orders, as they were before the peer's archived copies came."""
        self._own_rows: dict[RowKey, Counted | None] = {}
        """This history's last rows, as they were before the peer's archive brought others."""

    def begin(self, theirs: UsageSummary, *, is_one_history: bool) -> None:
        self._theirs, mine = theirs, self.summary.digests
        if theirs.set_aside:
            self._settle(theirs.set_aside)
            mine = self._meter.digests()
        if not (is_one_history or self._meter.is_mixed):
            self._pin_open_orders()
        self.unsent_days += sorted(day for day in mine if mine[day] != theirs.digests.get(day))

    def next_sheets(self) -> list[Sheet]:
        """As many as fit in one message."""
        part, size = [], 0
        while self.unsent_days and size < _BYTES_A_MESSAGE:
            if sheet := self._meter.sheet(self.unsent_days.popleft()):
                part.append(sheet)
                size += len(sheet.rows) + len(sheet.totals)
        return part

    def counted_once(self, record: Record, *, may_be_lost: bool) -> Record:
        """An order that only the peer has open may be counted here, with no entry to show it."""
        book = self._book
        is_damaged = book.link in book.lacking or book.link in book.unread_links
        # An end that has archived nothing since the order was opened cannot have counted it.
        may_be_lost &= record.opened <= max(book.marks.filed_through, book.removed.through)
        may_be_filed = may_be_lost or is_damaged or book.is_damaged(record.ticket.name)
        is_counted = may_be_filed and self._meter.has_counted_since(record, self._theirs.stamp)
        is_uncopied = record.opened <= self._uncopied_through
        if is_counted or (is_uncopied and record.ticket.name not in self._were_open):
            return replace(record, hour=None)
        return record

    def pins_for(self, theirs: Record) -> list[OrderOpened]:
        """Call for each archived order, before `compare`. Both ends must save the result.

        If two histories have counted it differently, this end's copy opens again, with its row.
        """
        name, book = theirs.ticket.name, self._book
        if not self._meter.is_mixed or theirs.hour is None:
            return []
        key = key_of(theirs, theirs.hour, theirs.part)
        if key not in self._own_rows:
            self._own_rows[key] = self._meter.held(theirs)
        row, filed = self._own_rows[key], None if name in book.open else book.filed(name)
        if not (row and filed and filed.record.opened == theirs.opened):
            return []
        if (amount := _count_of(filed.record).amount) == _count_of(theirs).amount:
            return []
        return [OrderOpened(replace(filed.record, counted=replace(row, amount=amount)))]

    def compare(self, theirs: Record, *, is_open: bool) -> None:
        """Call before this end's copy of an order is merged with the peer's, or gives way to it."""
        name, book = theirs.ticket.name, self._book
        if not (self._meter.is_mixed and (is_open or name in book.open)):
            return
        if (order := book.find(name)) is None or order.record.opened != theirs.opened:
            return
        mine = order.record, name in book.open
        if not is_open:
            self._unmerged.setdefault(name, replace(order.record))
        elif (own := self._unmerged.pop(name, None)) and own.counted != theirs.counted:
            # The peer has opened the order again, so its archived copy no longer tells of its row.
            self._disputed.pop(name, None)
            mine = own, True
        copies = mine, (theirs, is_open)
        (earlier, _), (later, is_pinned) = sorted(copies, key=lambda copy: _count_of(copy[0]))
        if _count_of(earlier).amount != _count_of(later).amount:
            amount = _count_of(earlier if is_pinned else later).amount
            self._disputed.setdefault(name, (replace(later), amount))

    def corrections(self) -> list[OrderOpened]:
        """Call after each message that may have brought rows. Both ends must save the result.

        An order must say what its row holds of it. An open copy has its own history's last row, so
        any later row is the other history's.
        """
        due = []
        for name, (later, amount) in list(self._disputed.items()):
            order, right, row = self._book.find(name), _count_of(later), self._meter.held(later)
            if row and (row.version, row.total) > (right.version, right.total):
                right = replace(row, amount=amount)
                del self._disputed[name]
            if order is None or order.record.opened != later.opened:
                continue
            counted = _count_of(order.record)
            if counted < right and (name in self._book.open or counted.amount != right.amount):
                due.append(OrderOpened(replace(order.record, counted=right)))
        return due

    def row_for_forgotten(self, record: Record) -> UsageRows | None:
        """The peer has counted this open order and dropped it, but perhaps in a row that lost."""
        meter = self._meter
        is_own_row = meter.is_mixed and record.counted and meter.held(record) == record.counted
        if is_own_row and (use := meter.set_aside(record)):
            return UsageRows([(use.key, (1, minus(use.amount, use.held)))])
        return None

    def finish(self, *, have_both_restarted: bool, are_disks_old: bool) -> None:
        """Call once the peer's sheets and open orders are here."""
        if index := self._new_gaps(have_both_restarted, are_disks_old):
            self._save(index)
        if self._book.removed.count:
            self._leave_settled_orders()

    def _pin_open_orders(self) -> None:
        """Two histories meet, so note this one's rows where no broken-off catch-up loses them."""
        for record in [order.record for order in self._book.open.values()]:
            if (held := self._meter.held(record)) and held.version > _count_of(record).version:
                self._save(OrderOpened(replace(record, counted=held)))
        self._save(UsageIndex({}, (), is_mixed=True))

    def _settle(self, theirs: list[SetAside]) -> None:
        """Give each order that the peer has forgotten a row, before the ends' rows are merged."""
        meter = self._meter
        still_open = (meter.set_aside(order.record) for order in self._book.open.values())
        mine = meter.aside | {each.key: each for each in still_open if each}
        new = (each for each in theirs if not meter.version(each.key))
        self._save(UsageRows([(e.key, (1, self._lacking(e, mine.get(e.key)))) for e in new]))
        self._leave_settled_orders()

    def _lacking(self, theirs: SetAside, mine: SetAside | None) -> Amount:
        """How much of the order is not in the later of the ends' shared rows."""
        is_mine_later = self._meter.version(theirs.shared) > theirs.version
        if mine is None:
            return NOTHING if is_mine_later else minus(theirs.amount, theirs.held)
        return minus(furthest(mine.amount, theirs.amount), (mine if is_mine_later else theirs).held)

    def _leave_settled_orders(self) -> None:
        """An open order that has a row of its own is not counted again."""
        for record in [order.record for order in self._book.open.values()]:
            if (own := self._meter.set_aside(record)) and self._meter.version(own.key):
                self._save(OrderOpened(replace(record, hour=None)))

    def _new_gaps(self, have_both_restarted: bool, are_disks_old: bool) -> UsageIndex | None:
        """The records begin by the later wall clock, so one wrong clock claims no lost time."""
        meter, theirs = self._meter, self._theirs
        now_s = max(self.summary.wall_s, theirs.wall_s)
        gaps, restarts = joined(meter.gaps, theirs.gaps), joined(meter.restarts, theirs.restarts)
        may_have_served = any(each.stamp or each.is_backup for each in (self.summary, theirs))
        may_have_lost = are_disks_old and may_have_served
        if not (gaps or self._may_begin or meter.labels or meter.recent):
            return None
        if not gaps:  # Backups that have no usage do not show how old they are.
            gaps = ((EVER, now_s), (0, now_s)) if may_have_lost else ((EVER, now_s),)
        elif may_have_lost:
            gaps = joined(gaps, (self._unwitnessed(gaps[0][1]),))
        elif have_both_restarted and not (self.summary.is_current or theirs.is_current):
            restarts = joined(restarts, (self._unwitnessed(gaps[0][1]),))
        missing = {day: each for day, each in theirs.unreadable.items() if day not in meter.labels}
        times = gaps, restarts, fused(meter.dropped, theirs.dropped)
        is_news = missing or times != (meter.gaps, meter.restarts, meter.dropped)
        return UsageIndex(missing, *times) if is_news else None

    def _unwitnessed(self, began_s: int) -> Gap:
        """The time whose orders two old disks would lack, wholly or in part.

        Either end's clock may have named their hours, so the later ends it. If the disks show no
        earlier order, it spans the records' beginning and both clocks' times.
        """
        earlier_s, now_s = sorted((self.summary.wall_s, self._theirs.wall_s))
        times = (each.whole_before_s for each in (self.summary, self._theirs))
        if shown := [time for time in times if EVER < time <= now_s]:
            return max(shown), now_s
        return min(began_s, earlier_s), max(began_s, now_s)


def _count_of(record: Record) -> Counted:
    return record.counted or UNCOUNTED


def _as_it_stands(order: SetAside, book: Book) -> SetAside:
    """A catch-up that broke off may have brought a later row, which then counts as the peer's."""
    is_overtaken = book.meter.version(order.shared) > order.version
    return replace(order, version=-1) if is_overtaken else order


def _whole_before_s(book: Book) -> int:
    """An open order goes on adding to the hour of its admission."""
    if not book.meter.gaps or book.lacks.opened_after != NEVER:  # A catch-up has broken off.
        return EVER
    hours = (order.record.hour for order in book.open.values())
    starts_s = (hour * HOUR_S for hour in hours if hour is not None)
    return min([book.meter.last_known_s(book.wall_s), *starts_s])

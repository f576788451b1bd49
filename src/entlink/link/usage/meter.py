"""One end's copy of its link's usage: a row of totals for each hour, requester and receiver.

Only one end adds to a row. What it saves and sends is the new total with a higher version, never
the difference. So a row can arrive twice, late or from any old disk, and no order counts twice.

The lead counts an order as it archives it, and puts the row into the order's record. Whoever has
the archived order therefore has its row. The record also says how much of the order the row holds,
so an order that late news opens again adds only what has changed.

An end that is alone adds to no such row, as its disk may be old. It sets the orders that it forgets
aside, and its peer says in their next catch-up which of them the rows still lack.

Recent rows are in memory and in the log. The others are in one sheet a day, on the ledger's shelf.
"""

import logging
from collections.abc import Iterable, Iterator

from msgspec import msgpack
from msgspec.structs import replace

from entlink.link.order import LinkOrder
from entlink.link.usage import sheets
from entlink.link.usage.amounts import amount_of, minus, plus
from entlink.link.usage.gaps import fused, joined, span_of
from entlink.model.slotted import Slotted
from entlink.model.time import NEVER
from entlink.storage.interface import Ledger
from entlink.wire.records import STAMP_BITS, Record
from entlink.wire.usage import (
    ADMISSIONS,
    EVER,
    HOUR_S,
    HOURS_A_DAY,
    NOTHING,
    UNCOUNTED,
    Amount,
    Counted,
    Gap,
    Row,
    RowKey,
    RowValue,
    SetAside,
    Sheet,
    SheetLabel,
    UsageIndex,
    UsageRows,
)

KEPT_DAYS = 128
"""A link keeps the days on which it last admitted orders. No clock decides which those are."""
_EMPTY: RowValue = 0, NOTHING

_log = logging.getLogger("entlink.link")
_decode_sheet = msgpack.Decoder(Sheet).decode


class Meter(metaclass=Slotted):
    def __init__(self, link: str, ledger: Ledger) -> None:
        self.recent: dict[RowKey, RowValue] = {}
        self.labels: dict[int, SheetLabel] = {}  # by day
        self.gaps: tuple[Gap, ...] = ()
        self.restarts: tuple[Gap, ...] = ()
        self.dropped: tuple[Gap, ...] = ()
        self.aside: dict[RowKey, SetAside] = {}
        self.is_mixed = False
        """Whether a row may be from another history than the open orders that count in it."""
        self.is_untidy = False
        """Whether the meter has had a new row or sheet since the last `tidy`."""
        self._unreadable: set[int] = set()  # These days' sheets wait for the next catch-up.
        self._link = link
        self._ledger = ledger

    # Counting

    def count(self, record: Record, stamp: int) -> Counted | None:
        """What the order's record must say for its row to hold all that it has used so far."""
        if record.hour is None:
            return record.counted
        key = key_of(record, record.hour, record.part)
        if (value := self._value(key)) is None:  # This epoch counts in a row of its own.
            key = *key[:3], stamp >> STAMP_BITS << STAMP_BITS
            value = self.recent.get(key, _EMPTY)
        (version, total), amount = value, amount_of(record, False)
        if before := record.counted:
            version, total = max(version, before.version), minus(total, before.amount)
        elif amount is NOTHING:  # A refused order gets no row, as it can name any receiver.
            return None
        return Counted(max(stamp, version + 1), key[3], amount, plus(total, amount))

    def reaffirm(self, record: Record, stamp: int) -> Counted | None:
        """Say again, as an epoch opens, how much of an open order its row holds.

        A lost disk may have archived the order. If that disk returns, this count outranks its own.
        """
        if (record.counted or UNCOUNTED).version >= stamp or not (held := self.held(record)):
            return record.counted
        return replace(held, version=max(stamp, held.version))

    def held(self, record: Record) -> Counted | None:
        """The record's own amount, beside its row as that is now. None if that cannot be read."""
        if record.hour is None:
            return None
        value = self._value(key_of(record, record.hour, record.part))
        amount = (record.counted or UNCOUNTED).amount
        return value and Counted(value[0], record.part, amount, value[1])

    def note(self, record: Record) -> None:
        """Take the row that a record carries."""
        if (counted := record.counted) and record.hour is not None:
            key = key_of(record, record.hour, counted.part)
            self.put(key, (counted.version, counted.total))
            self.put((record.hour, "", "", ADMISSIONS), (record.opened, NOTHING))

    def set_aside(self, record: Record) -> SetAside | None:
        """What this end knows of an open order's use."""
        if record.hour is None:
            return None
        key, held = key_of(record, record.hour, -record.opened), record.counted or UNCOUNTED
        shared = key_of(record, record.hour, record.part)
        return SetAside(key, amount_of(record, True), shared, self.version(shared), held.amount)

    def version(self, key: RowKey) -> int:
        """It is 0 if this end lacks the row."""
        return (self._value(key) or self.recent.get(key, _EMPTY))[0]

    def put(self, key: RowKey, value: RowValue) -> None:
        if key not in self.recent:
            self.recent[key], self.is_untidy = value, True
        elif value > self.recent[key]:
            self.recent[key] = value

    def has_counted_since(self, record: Record, stamp: int) -> bool:
        """Whether the order's row has changed after this stamp."""
        if record.hour is None:
            return False
        return self.version(key_of(record, record.hour, record.part)) > stamp

    def increase(self, key: RowKey, amount: Amount, stamp: int) -> Row | None:
        """Add to one of this end's own rows. Returns it, or None if it cannot be read."""
        if (value := self._value(key)) is None:
            return None
        self.put(key, value := (max(stamp, value[0] + 1), plus(value[1], amount)))
        return key, value

    def _value(self, key: RowKey) -> RowValue | None:
        """None if the row may be in a sheet that cannot be read."""
        value, label = self.recent.get(key, _EMPTY), self.labels.get(day := key[0] // HOURS_A_DAY)
        if label is None or key[0] > label.last_hour or value[0] > label.version:
            return value
        sheet = self.sheet(day)
        return max(value, sheets.rows_of(sheet).get(key, _EMPTY)) if sheet else None

    # The log

    def apply(self, entry: UsageRows | UsageIndex | Sheet | SetAside) -> None:
        match entry:
            case UsageRows(rows):
                for row in rows:
                    self.put(*row)
            case UsageIndex(labels, gaps, restarts, dropped, is_mixed):
                self.labels |= labels
                self.is_mixed |= is_mixed
                self.gaps = joined(self.gaps, gaps)
                self.restarts = joined(self.restarts, restarts)
                self.dropped = fused(self.dropped, dropped)
            case Sheet():
                self._take(entry)
            case SetAside(key):
                if not self.version(key):
                    self.aside[key] = entry
                return
        self.aside = {key: each for key, each in self.aside.items() if not self.version(key)}

    def snapshot(self) -> Iterator[UsageRows | UsageIndex | SetAside]:
        if self.labels or self.gaps:
            yield UsageIndex(self.labels, self.gaps, self.restarts, self.dropped, self.is_mixed)
        yield from self.aside.values()
        if self.recent:
            yield UsageRows(list(self.recent.items()))

    # Sheets

    @property
    def is_empty(self) -> bool:
        return not (self.recent or self.labels or self.aside)

    @property
    def has_too_many_days(self) -> bool:
        return len(self.labels) > KEPT_DAYS

    def last_known_s(self, now_s: int) -> int:
        """The start of the last hour that has orders. A wrong clock's later hours are left out."""
        hours = [key[0] for key in self.recent] + [each.last_hour for each in self.labels.values()]
        return max((hour * HOUR_S for hour in hours if hour * HOUR_S <= now_s), default=EVER)

    def sheet(self, day: int) -> Sheet | None:
        """None if the day has none, or it cannot be read. A catch-up then brings the peer's."""
        if day not in self.labels or day in self._unreadable:
            return None
        if (sheet := self._read(day)) is None:
            _log.error("a day of %s's usage cannot be read. Asking the other end", self._link)
            self._unreadable.add(day)
            self._ledger.lacking.setdefault(self._link, NEVER)
        return sheet

    def digests(self) -> dict[int, bytes]:
        """Put all rows in their sheets, and name those that can be read, for a catch-up."""
        self._unreadable = {day for day in self.labels if self._read(day) is None}
        self._shelve(list(self.recent))
        readable = (day for day in self.labels if day not in self._unreadable)
        return {day: self.labels[day].digest for day in readable}

    def tidy(self, orders: Iterable[LinkOrder]) -> None:
        """Shelve all hours but the last and those of open orders, and drop the oldest sheets."""
        recent, labels, shelf = self.recent, self.labels, self._ledger.shelf
        busy = {order.record.hour for order in orders}
        busy.add(max(recent, key=recent.__getitem__)[0] if recent else None)
        self._shelve([key for key in recent if key[0] not in busy])
        self.is_untidy = False
        if self.has_too_many_days:
            idle = labels.keys() - {hour // HOURS_A_DAY for hour in busy if hour is not None}
            for day in sorted(idle, key=self._age)[: len(labels) - KEPT_DAYS]:
                del labels[day]
                self.dropped = fused(self.dropped, (span_of(day),))
            for link, day in shelf:
                if link == self._link and day not in labels:
                    shelf.drop((link, day))

    def _age(self, day: int) -> tuple[int, int]:
        return self.labels[day].rank, day

    def _read(self, day: int) -> Sheet | None:
        """After damage, the shelf can have an earlier sheet in place of the right one."""
        data = self._ledger.shelf.get((self._link, day))
        sheet = _decode_sheet(data) if data else None
        return sheet if sheet and sheet.label == self.labels[day] else None

    def _shelve(self, keys: list[RowKey]) -> None:
        by_day: dict[int, list[RowKey]] = {}
        for key in keys:
            by_day.setdefault(key[0] // HOURS_A_DAY, []).append(key)
        for day, of_day in by_day.items():
            sheet = self.sheet(day)
            if sheet or day not in self.labels:
                rows = sheets.rows_of(sheet) if sheet else {}
                sheets.merge(rows, [(key, self.recent.pop(key)) for key in of_day])
                self._store(sheets.pack(day, rows))

    def _take(self, theirs: Sheet) -> None:
        day = theirs.day
        if mine := self.sheet(day):
            rows = sheets.rows_of(mine)
            sheets.merge(rows, sheets.rows_of(theirs).items())
            theirs = sheets.pack(day, rows)
        elif day in self.labels and theirs.label.version < self.labels[day].version:
            self.gaps = joined(self.gaps, (span_of(day),))
        self._store(theirs)

    def _store(self, sheet: Sheet) -> None:
        self.labels[sheet.day], self.is_untidy = sheet.label, True
        self._ledger.shelf.put((self._link, sheet.day), msgpack.encode(sheet))
        self._unreadable.discard(sheet.day)


def key_of(record: Record, hour: int, part: int) -> RowKey:
    return hour, record.ticket.name.rpartition("/")[0], record.ticket.receiver, part

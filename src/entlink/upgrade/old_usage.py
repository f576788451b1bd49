"""Turns the usage counters of disk formats 4 and 5 into notes for the record stores.

A link's rows of totals were in its log, in its archived orders, and in one *sheet* a day. Sheets
were on a *shelf* of files. The types here are those of release 0.5.0, and never change.
"""

import logging
import re
import struct
import zlib
from collections import defaultdict
from collections.abc import Iterator
from typing import get_args

from msgspec import Raw, Struct, msgpack

from entlink.link.usage.amounts import minus
from entlink.model.names import flow_of
from entlink.storage.disk import SHELF_PREFIX, Disk, read_patiently
from entlink.storage.ledger import Head
from entlink.wire.recording import OldUsage
from entlink.wire.records import Covered, Forgotten, OrderArchived, OrderOpened, Record
from entlink.wire.usage import DAY_S, HOUR_S, HOURS_A_DAY, Amount, Gap, Row, RowKey, RowValue

KEPT_DAYS = 128
_EVER = -(1 << 62)
_MARK = b"\xe7USE"
_HEADER = struct.Struct("!4sII")
"""The mark, the payload's length, and its checksum."""
_FILE = re.compile(f"{SHELF_PREFIX}([0-9a-f]{{8}})")

_Shelved = tuple[tuple[str, int], bytes]
"""A link and a day, with that day's sheet."""

_log = logging.getLogger("entlink.storage")


class Stock(Struct, frozen=True, array_like=True):
    serial: int = 0
    """The number of the shelf's last file."""
    unwritten: tuple[_Shelved, ...] = ()


class OldHead(Head):
    stock: Stock = Stock()


class SheetLabel(Struct, frozen=True, array_like=True):
    version: int
    rank: int
    last_hour: int
    digest: bytes


class Sheet(Struct, frozen=True, array_like=True, tag=70):
    day: int
    label: SheetLabel
    totals: bytes
    rows: bytes


class UsageRows(Struct, frozen=True, array_like=True, tag=71):
    rows: list[Row]


class UsageIndex(Struct, frozen=True, array_like=True, tag=72):
    labels: dict[int, SheetLabel]
    gaps: tuple[Gap, ...]
    """The first ends when the link's records began."""
    restarts: tuple[Gap, ...] = ()
    dropped: tuple[Gap, ...] = ()
    is_mixed: bool = False


class SetAside(Struct, frozen=True, array_like=True, tag=73):
    """The use of an order that one end has forgotten alone, of which its row had `held`."""

    key: RowKey
    amount: Amount
    shared: RowKey
    version: int
    held: Amount


Entry = Sheet | UsageRows | UsageIndex | SetAside
_TAGS = range(70, 74)
_OfOrder = OrderOpened | OrderArchived | Forgotten
_ORDER_TAGS = [kind.__struct_config__.tag for kind in get_args(_OfOrder)]


class _Counters:
    """One link's."""

    def __init__(self) -> None:
        self.rows: dict[RowKey, RowValue] = {}
        self.labels: dict[int, SheetLabel] = {}
        self.read: set[SheetLabel] = set()
        self.gaps: set[Gap] = set()
        self.restarts: set[Gap] = set()
        self.dropped: set[Gap] = set()
        self.open: dict[str, Record] = {}

    def apply(self, entry: Entry | _OfOrder) -> None:
        if isinstance(entry, _OfOrder):
            self.open.pop(entry.name, None)
        match entry:
            case UsageIndex():
                self.labels |= entry.labels
                self.gaps.update(entry.gaps)
                self.restarts.update(entry.restarts)
                self.dropped.update(entry.dropped)
            case UsageRows(rows):
                self._merge(rows)
            case Sheet():
                self.read.add(entry.label)
                self._merge(msgpack.decode(zlib.decompress(entry.rows), type=list[Row]))
            case SetAside(key):  # The row that the peer may have given it has a higher version.
                self._merge([(key, (0, minus(entry.amount, entry.held)))])
            case OrderOpened(record) if record.hour is not None:
                self.open[entry.name] = record
            case OrderArchived(_, record) if (
                counted := record.counted
            ) and record.hour is not None:
                self._merge([(_key(record, counted.part), (counted.version, counted.total))])

    def _merge(self, rows: list[Row]) -> None:
        self.rows |= {key: max(value, self.rows.get(key, value)) for key, value in rows}

    def covered(self, now_s: int) -> Gap | None:
        """However old the disk is, it has all from before its last hour with orders."""
        if not self.gaps:
            return None
        since_s, days = min(self.gaps)[1], {key[0] // HOURS_A_DAY for key in self.rows}
        for start_s, end_s in sorted(self.dropped):
            if not any(since_s // DAY_S <= day < start_s // DAY_S for day in days):
                since_s = max(since_s, end_s)
        times_s = (key[0] * HOUR_S for key in self.rows)
        ends_s = (min(end_s, now_s) for start_s, end_s in self.unread if start_s <= now_s)
        return since_s, max([since_s, *ends_s, *(time_s for time_s in times_s if time_s <= now_s)])

    @property
    def unread(self) -> tuple[Gap, ...]:
        labels = (each for each in sorted(self.labels.items()) if each[1] not in self.read)
        return tuple((day * DAY_S, (label.last_hour + 1) * HOUR_S) for day, label in labels)

    def notes(self, link: str, now_s: int) -> Iterator[OldUsage]:
        by_day = defaultdict[int, list[Row]](list)
        for key, value in sorted(self.rows.items()):
            if key[1]:  # The others only dated their sheets.
                by_day[key[0] // HOURS_A_DAY].append((key, value))
        yield from (OldUsage(link, rows) for rows in by_day.values())
        keys = {record.opened: _key(record, record.part) for record in self.open.values()}
        if seen := tuple(
            (key, self.rows.get(key, (0,))[0], opened) for opened, key in keys.items()
        ):
            yield OldUsage(link, [], open=seen)
        if covered := self.covered(now_s):
            if unread := self.unread:
                _log.error("%d days of %s's usage cannot be read", len(unread), link)
            lost = [(covered[0] if a == _EVER else a, b) for a, b in sorted(self.gaps)[1:]]
            lost += [gap for gap in self.dropped if covered[0] < gap[1] and gap[0] < now_s]
            doubts = tuple(sorted(lost)), tuple(sorted(self.restarts)), unread
            yield OldUsage(link, [], covered, *doubts)


def _key(record: Record, part: int) -> RowKey:
    return record.hour or 0, flow_of(record.ticket.name), record.ticket.receiver, part


def split(
    disk: Disk, stock: Stock, records: list[bytes], now_s: int
) -> tuple[list[bytes], list[OldUsage]]:
    """The log's records without the counters, and the notes that take their place."""
    links, kept = defaultdict[str, _Counters](_Counters), []
    for record in records:
        link, (tag, *_) = msgpack.decode(record, type=tuple[str, list[Raw]])
        if (kind := msgpack.decode(tag)) in (*_TAGS, *_ORDER_TAGS):
            links[link].apply(msgpack.decode(record, type=tuple[str, Entry | _OfOrder])[1])
        if kind not in _TAGS:
            kept.append(record)
    for (link, day), sheet in (*_shelf(disk, stock.serial), *stock.unwritten):
        if day in links[link].labels:
            links[link].apply(msgpack.decode(sheet, type=Sheet))
    for link, counters in links.items():
        if covered := counters.covered(now_s):
            kept.append(msgpack.encode((link, Covered(covered[1] * 1000, covered[0] * 1000))))
    return kept, [note for link, each in links.items() for note in each.notes(link, now_s)]


def shelf_files(disk: Disk) -> list[str]:
    return sorted(filter(_FILE.fullmatch, disk.names()))


def _shelf(disk: Disk, last_serial: int) -> Iterator[_Shelved]:
    """The intact sheets. A file that cannot be read raises, as it could not be converted later."""
    for name in shelf_files(disk):
        if int(name.removeprefix(SHELF_PREFIX), 16) <= last_serial:
            data, at = read_patiently(disk, name), -1
            while 0 <= (at := data.find(_MARK, at + 1)) < len(data) - _HEADER.size:
                _, length, checksum = _HEADER.unpack_from(data, at)
                payload = data[at + _HEADER.size : at + _HEADER.size + length]
                if length and zlib.crc32(payload) == checksum:
                    yield msgpack.decode(payload, type=_Shelved)

"""Compares what a store holds of a link's hour with what the link's spans have counted."""

from collections.abc import Iterator
from typing import NamedTuple

from msgspec import msgpack

from entlink.records import frozen, sums, tables
from entlink.records.ahead import ReadAhead
from entlink.records.coverage import Known
from entlink.records.database import Database, marks
from entlink.records.rows import LAPSED
from entlink.records.tables import COUNTED, FROZEN, REFUSALS, Entries, NoteKey
from entlink.wire.records import Counts
from entlink.wire.usage import HOUR_MS

_SERIES, _REVISED, _REFUSED, _REPLACED = range(4)
SHORT = 0
"""In the table of sums, a row for so many hours has its hour's `Shortfall`, if there is any."""
_YES = bytes(1)


class Shortfall(NamedTuple):
    of_orders: bool
    of_refusals: bool
    unfinished: tuple[int, ...] = ()
    """The `opened` of the pruned orders that had not ended. The hour is short once one lapses."""


def notes_of(link: str, counts: Counts) -> Iterator[tuple[NoteKey, Entries]]:
    for first, (count, last, last_ms) in counts.series.items():
        yield (COUNTED, last_ms // HOUR_MS, link, ""), {(_SERIES, first): [count, last]}
    for opened, (hour, *progress) in counts.revised.items():
        yield (COUNTED, hour, link, ""), {(_REVISED, opened): progress}
    for (hour, run), count in counts.refused.items():
        yield (COUNTED, hour, link, ""), {(_REFUSED, run): [count]}
    for opened, (hour, *number) in counts.replaced.items():
        yield (COUNTED, hour, link, ""), {(_REPLACED, opened): number}


def shortfall(source: ReadAhead, hour: int, link: str) -> Shortfall:
    counted: tuple[Entries, ...] = {}, {}, {}, {}
    refused, is_pruned = dict[int, int](), False
    for kind, _, _, run, data, _ in sums.notes_of(source, hour, link, COUNTED, REFUSALS, FROZEN):
        if kind == COUNTED:
            for (what, key), value in tables.entries_of(data).items():
                counted[what][key] = value
        elif kind == REFUSALS:
            refused[int(run, 16)] = sum(tables.entries_of(data).values())
        else:
            is_pruned = True
    series, revised, refusals, replaced = counted
    held = sums.to_freeze(source.db, hour, link) if is_pruned else None
    unfinished: tuple[int, ...] = ()
    if held and held.has_frozen:
        has_orders = _are_frozen(held, series, revised, replaced)
        unfinished = _unfinished(held, series)
    else:
        has_orders = _are_rows(source.db, hour, link, series, revised, replaced)
    has_refusals = all(refused.get(run, 0) >= count for run, (count,) in refusals.items())
    return Shortfall(not has_orders, not has_refusals, unfinished)


def _are_rows(
    db: Database, hour: int, link: str, series: Entries, revised: Entries, replaced: Entries
) -> bool:
    """No series has more rows than its count, so the totals tell. A lapsed row lacks its end."""
    own = "FROM orders WHERE hour = ? AND link = ? AND"
    found = sum(ordinal <= series.get(first, [0])[0] for first, ordinal in replaced.values())
    is_final = f"(phase <> {LAPSED} OR superseded > 0)"
    others = f"AND opened NOT IN {marks(len(replaced))}" if replaced else ""
    for condition, values in frozen.among([(first, last) for first, (_, last) in series.items()]):
        sql = f"SELECT count(*) {own} {is_final} AND {condition} {others}"
        found += db.one(sql, hour, link, *values, *replaced)
    if revised:
        sql = f"SELECT opened, outcome, pairs {own} opened IN {marks(len(revised))}"
        for opened, outcome, pairs in db.run(sql, hour, link, *revised):
            if [int(outcome not in sums.UNDECIDED), pairs] < revised[opened]:
                return False
    return found >= sum(count for count, _ in series.values())


def _are_frozen(held: sums.Held, series: Entries, revised: Entries, replaced: Entries) -> bool:
    """Only an order that the sums have apart can have had news since."""
    spare = (frozen.Run(first, n, n, opened, opened) for opened, (first, n) in replaced.items())
    whole = {run.series: run.last for run in frozen.joined([*held.runs, *spare]) if run.first == 1}
    if not held.is_whole or any(whole.get(key, 0) < count for key, (count, _) in series.items()):
        return False
    for opened in held.apart:
        (_, _, decided, judged, lost, _), _ = held.parts[opened]
        if [decided, judged - lost] < revised.get(opened, []):
            return False
    return True


def _unfinished(held: sums.Held, series: Entries) -> tuple[int, ...]:
    awaited = (opened for opened in held.apart if not held.parts[opened][0][-1])
    return tuple(o for o in awaited if any(a <= o <= last for a, (_, last) in series.items()))


def _packed(found: Shortfall) -> tuple[bytes, bytes]:
    awaited = msgpack.encode(found.unfinished) if found.unfinished else b""
    return _YES if found.of_orders else awaited, _YES * found.of_refusals


def _unpacked(orders: bytes, refusals: bytes) -> Shortfall:
    unfinished = () if orders in (b"", _YES) else tuple(msgpack.decode(orders))
    return Shortfall(orders == _YES, bool(refusals), unfinished)


def refresh(db: Database, link: str, hours: list[int]) -> None:
    """Store with these hours' sums whether they are short."""
    of_hours = f"link = ? AND hours = {SHORT} AND hour IN {marks(len(hours))}"
    db.run(f"DELETE FROM sums WHERE {of_hours}", link, *hours)
    found = ((hour, shortfall(ReadAhead(db), hour, link)) for hour in hours)
    db.put(tables.SUMS, [(link, SHORT, h, *_packed(each)) for h, each in found if any(each)])


def short_hours(
    source: ReadAhead, link: str, known: Known, hours: range, stale: list[int]
) -> dict[int, Shortfall]:
    stored = sums.stored(source, link, SHORT, hours.start, hours.stop)
    found = {hour: _unpacked(orders, refusals) for hour, orders, refusals in stored}
    found |= {hour: shortfall(source, hour, link) for hour in stale}
    for hour, each in found.items():
        has_lapsed = any(known.has_lapsed(opened, hour * HOUR_MS) for opened in each.unfinished)
        found[hour] = Shortfall(each.of_orders or has_lapsed, each.of_refusals)
    return {hour: each for hour, each in found.items() if any(each)}

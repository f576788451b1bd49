"""A link's sums for an hour or a day. They are computed from the rows, and never added to."""

import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from operator import add
from typing import Any, Literal, NamedTuple

from msgspec import msgpack

from entlink.model.names import MADE_UP
from entlink.records import frozen, legs, tables
from entlink.records.ahead import ReadAhead
from entlink.records.coverage import Known
from entlink.records.database import Database, StoreError, marks
from entlink.records.rows import FINISHED, GROUPED, NO_HOUR, NOBODY, OUTCOMES, SUMMED, Row, seal_of
from entlink.records.tables import COUNTED, FROZEN, HOLDS, REFUSALS, SHEET, Entries
from entlink.wire.client_messages import WAIT_BUCKETS, WAIT_EDGES_MS
from entlink.wire.usage import HOUR_S, HOURS_A_DAY, NOTHING, Amount, Figures

Account = tuple[str, str, int, str, int]
"""A node, its application and that one's ID, and the receiver and its ID."""
Part = Literal["usage", "levels"]
LONGEST_WAIT = "longest_us"
"""Of the counts for service levels, only this one is not added up."""
Progress = list[int]
"""How far on some rows are. Their news only ever makes it greater.

It counts all, the ended and the decided, their pairs with the lost, those alone, and the finished.
"""
MAX_APART = 1000
"""A link's pruned hour keeps the sums of so many orders apart from those of the others."""

_OTHERS = -1
UNDECIDED = "running", "unconfirmed", "failed_or_refused"
_BUCKET = "CASE WHEN wait_us = 0 THEN '' {} ELSE '{}' END".format(
    " ".join(f"WHEN wait_us <= {edge * 1000} THEN '{edge}'" for edge in WAIT_EDGES_MS),
    WAIT_BUCKETS[-1],
)
_LEG = "CASE WHEN name LIKE ? THEN name ELSE '' END"
_LEG_NAMES = f"%{MADE_UP}g%.%-%"
"""As the library makes them up. Each leg is summed apart, so that its group can count once."""
_GROUPS = f"""
    SELECT {GROUPED}, {{}}, superseded = 0 AND outcome <> 'refused' {{}},
        CASE WHEN opened IN {{}} THEN opened ELSE {_OTHERS} END, {{}},
        count(*), sum(seal - {SUMMED.replace(",", " -")}), max(wait_us),
        sum(CASE WHEN phase = {FINISHED} THEN 1 ELSE 0 END),
        {", ".join(f"CAST(sum({column}) AS int8)" for column in SUMMED.split(", "))}, link
    FROM orders WHERE {{}} GROUP BY link, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13
"""


class Sums(NamedTuple):
    usage: list[tuple[Account, Amount]]
    levels: list[tuple[Account, dict[str, int]]]
    """Counts by outcome, `failed:REASON`, `refused:REASON:CAUSE`, `wait:BUCKET` and so on."""

    def packed(self) -> tuple[bytes, bytes]:
        return zlib.compress(tables.encode(self.usage)), zlib.compress(tables.encode(self.levels))


class Held(NamedTuple):
    """What the store has of the orders of a link's hour, in rows and frozen sums together."""

    parts: dict[int, tuple[Progress, Sums]]
    """For each stamp of `apart`, and for `_OTHERS`."""
    progress: Progress
    apart: list[int]
    has_frozen: bool = False
    runs: Sequence[frozen.Run] = ()
    is_whole: bool = True
    """It is false if the sums may lack something that no count would show."""


_decode_usage = msgpack.Decoder(list[tuple[Account, Amount]]).decode
_decode_levels = msgpack.Decoder(list[tuple[Account, dict[str, int]]]).decode


def _unpacked(usage: bytes, levels: bytes, only: Part | None = None) -> Sums:
    return Sums(
        _decode_usage(zlib.decompress(usage)) if only != "levels" else [],
        _decode_levels(zlib.decompress(levels)) if only != "usage" else [],
    )


def stored(source: ReadAhead, link: str, hours: int, first: int, end: int) -> list[Any]:
    """The first hour and the two parts of each period of this length."""

    def fetch(links: Sequence[str]) -> Iterator[tuple[str, Any]]:
        sql = f"link IN {marks(len(links))} AND hours = ? AND hour >= ? AND hour < ?"
        found = source.db.every(tables.SUMS, sql, *links, hours, first, end)
        return ((row[0], row[2:]) for row in found)

    return source.rows((hours, first, end), link, fetch)


def notes_of(source: ReadAhead, hour: int, link: str, *kinds: int) -> list[Any]:
    def fetch(links: Sequence[str]) -> Iterator[tuple[str, Any]]:
        every = FROZEN, HOLDS, REFUSALS, SHEET, COUNTED
        keys = [(kind, hour, each) for each in links for kind in every]
        return ((note[2], note) for note in source.db.find(tables.NOTES, keys))

    return [note for note in source.rows("notes", link, fetch, hour) if note[0] in kinds]


def added(amounts: list[Amount]) -> Amount:
    return tuple(map(sum, zip(*amounts, strict=True)))


def add_counts(total: Counter[str], counts: dict[str, int]) -> None:
    for label, count in counts.items():
        total[label] = max(total[label], count) if label == LONGEST_WAIT else total[label] + count


def together(parts: Iterable[Sums]) -> Sums:
    usage: dict[Account, list[Amount]] = defaultdict(list)
    levels: dict[Account, Counter[str]] = defaultdict(Counter)
    for sums in parts:
        for account, amount in sums.usage:
            usage[account].append(amount)
        for account, counts in sums.levels:
            add_counts(levels[account], counts)
    return Sums(
        [(account, added(usage[account])) for account in sorted(usage)],
        [(account, dict(sorted((+levels[account]).items()))) for account in sorted(levels)],
    )


def _of_rows(
    source: ReadAhead,
    hour: int,
    link: str,
    part: Part,
    apart: list[int],
    stamps: frozen.Stamps | None = None,
) -> dict[int, tuple[Progress, Sums]]:
    """The sums of each order with one of these stamps, and of `_OTHERS`. `usage` needs no waits."""
    db, found = source.db, {_OTHERS: _nothing()}
    only, values = "", list[object]()
    if finished := _finished_in_sheet(source, hour, link):
        only = (
            f"AND NOT (admitted_ms = 0 AND counted IN (?, ?) AND opened IN {marks(len(finished))})"
        )
        values = [b"", tables.encode(NOTHING), *finished]
    waits, leg = (_BUCKET, _LEG) if part == "levels" else 2 * ("CAST('' AS text)",)
    values += [*apart, _LEG_NAMES] if part == "levels" else apart

    def fetch(links: Sequence[str]) -> Iterator[tuple[str, Any]]:
        # Without the bounds, PostgreSQL may read the whole hour.
        where = f"hour = ? AND link BETWEEN ? AND ? AND link IN {marks(len(links))}"
        chosen = hour, min(links), max(links), *links
        groups = []
        for condition, ranges in [("true", [])] if stamps is None else frozen.among(stamps):
            sql = _GROUPS.format(waits, only, marks(len(apart)), leg, f"{where} AND {condition}")
            groups += db.run(sql, *values, *chosen, *ranges)
        db.check_whole(tables.ORDERS, where, *chosen)
        return ((group[-1], group[:-1]) for group in groups)

    is_special = finished or apart or stamps is not None
    groups = (ReadAhead(db) if is_special else source).rows(part, link, fetch, hour)
    spare = legs.spare((group[12], *group[5:7]) for group in groups if group[12] and group[10])
    for group in groups:
        account, (outcome, reason, counted, _, bucket, is_billed, stamp) = group[:5], group[5:12]
        name, count, seals, longest_us, filed = group[12:17]
        pairs, in_doubt, lost, booked_us, qubits, due, served, wait_us = group[17:]
        if seals != count * seal_of(group[:9]):
            raise StoreError(db.place, "some rows do not match their checksums", is_damage=True)
        progress, sums = found.setdefault(stamp, _nothing())
        ended, decided = count * (outcome != "running"), count * (outcome not in UNDECIDED)
        progress[:] = map(add, progress, (count, ended, decided, pairs + lost, lost, filed))
        if not is_billed or hour == NO_HOUR:
            continue
        orders = (count * (outcome == each) for each in OUTCOMES[:5])
        sums.usage.append((account, (*orders, pairs, in_doubt, lost, booked_us, 0, qubits)))
        if counted:  # The old sheet has this much, and names no IDs.
            amount = tuple(-count * each for each in msgpack.decode(counted))
            sums.usage.append(((account[0], account[1], NOBODY, account[3], NOBODY), amount))
        if name in spare:
            continue
        label = f"failed:{reason}" if outcome.startswith("failed") else outcome
        counts = {label: count, "periods_due": due, "periods_served": served}
        if bucket:
            counts |= {f"wait:{bucket}": count, "waited_us": wait_us, LONGEST_WAIT: longest_us}
        sums.levels.append((account, counts))
    return found


def _nothing() -> tuple[Progress, Sums]:
    return [0] * 6, Sums([], [])


def _progress(found: dict[int, tuple[Progress, Sums]]) -> Progress:
    return list(added([tuple(progress) for progress, _ in found.values()]))


def _frozen(source: ReadAhead, hour: int, link: str) -> Held | None:
    """What the hour's `FROZEN` note has. Format 1 had no runs, and took all rows for finished."""
    if not (notes := notes_of(source, hour, link, FROZEN)):
        return None
    entries = tables.entries_of(notes[0][4])
    apart, *rest = entries[_OTHERS][3:]
    runs, is_whole = rest or ([frozen.EVERY_ORDER], True)
    parts = {
        stamp: ([*progress, progress[0]][:6], _unpacked(usage, levels))
        for stamp in (_OTHERS, *apart)
        for progress, usage, levels, *_ in [entries[stamp]]
    }
    return Held(parts, parts[_OTHERS][0], apart, True, [*map(frozen.Run._make, runs)], is_whole)


def outdated(db: Database, new: Iterable[Row]) -> list[Row]:
    """Those that await news which their pruned hours' sums have had, as from an old backup."""
    awaiting = defaultdict(list)
    for row in new:
        if row.phase != FINISHED or row.outcome in UNDECIDED or row.pairs_in_doubt:
            awaiting[row.hour, row.link].append(row)
    found: list[Row] = []
    for _, hour, link, *_ in db.find(tables.NOTES, [(FROZEN, *key) for key in awaiting]):
        if held := _frozen(ReadAhead(db), hour, link):
            found += (row for row in awaiting[hour, link] if _is_further(held, row))
    return found


def _is_further(held: Held, row: Row) -> bool:
    if row.opened not in held.apart:
        return any(run.first_opened <= row.opened <= run.last_opened for run in held.runs)
    ended, decided = row.outcome != "running", row.outcome not in UNDECIDED
    progress = 1, ended, decided, row.pairs + row.pairs_lost, row.pairs_lost, row.phase == FINISHED
    return held.parts[row.opened][0] > [*progress]


def _held(source: ReadAhead, hour: int, link: str, part: Part, unsettled: list[int]) -> Held:
    """The frozen sums with the rows that they lack, or the rows alone if those are as far on."""
    earlier = _frozen(source, hour, link) or Held({}, [], [])
    apart = [*dict.fromkeys(earlier.apart + unsettled)][:MAX_APART]
    found = _of_rows(source, hour, link, part, apart)
    held = Held(found, _progress(found), [])
    if earlier.has_frozen:
        late = _of_rows(source, hour, link, part, apart, frozen.outside(earlier.runs))
        if (progress := [*map(add, earlier.progress, _progress(late))]) > held.progress:
            found = {stamp: found[stamp] for stamp in earlier.apart if stamp in found} | late
            found[_OTHERS] = progress, together([earlier.parts[_OTHERS][1], late[_OTHERS][1]])
            held = earlier._replace(parts=found, progress=progress)
    for stamp in earlier.apart:
        if stamp not in found or earlier.parts[stamp][0] > found[stamp][0]:
            found[stamp] = earlier.parts[stamp]
    return held._replace(apart=sorted(found.keys() - {_OTHERS}))


def to_freeze(db: Database, hour: int, link: str) -> Held:
    """It has the orders that await news apart, so that their news can count."""
    awaits = f"outcome IN {UNDECIDED} OR pairs_in_doubt > 0 OR {tables.UNFINISHED}"
    sql = f"SELECT opened FROM orders WHERE hour = ? AND link = ? AND superseded = 0 AND ({awaits})"
    unsettled = [opened for (opened,) in db.run(f"{sql} ORDER BY 1", hour, link)]
    held = _held(ReadAhead(db), hour, link, "levels", unsettled)
    is_whole = held.is_whole and (len(held.apart) < MAX_APART or {*unsettled} <= {*held.apart})
    return held._replace(runs=frozen.runs_of(db, hour, link, held.runs), is_whole=is_whole)


def frozen_note(held: Held) -> Entries:
    entries = {
        stamp: [far, *together([sums]).packed()] for stamp, (far, sums) in held.parts.items()
    }
    rest = held.apart, [list(run) for run in held.runs], held.is_whole
    return entries | {_OTHERS: [held.progress, *entries[_OTHERS][1:], *rest]}


def _finished_in_sheet(source: ReadAhead, hour: int, link: str) -> list[int]:
    """The `opened` of each order that old disks have open, and later ones had counted."""
    notes = notes_of(source, hour, link, SHEET)
    sheet = {key: value for note in notes for key, value in tables.entries_of(note[4]).items()}

    def is_counted(flow: str, receiver: str, part: int, opened: int) -> bool:
        version, _ = sheet.get((flow, receiver, part), (0, ()))
        _, set_aside = sheet.get((flow, receiver, -opened), (0, ()))
        return version > sheet[flow, receiver, part, opened][0] or any(set_aside)

    return [key[3] for key in sheet if len(key) > 3 and is_counted(*key)]


def of_hour(source: ReadAhead, hour: int, link: str, part: Part = "levels") -> tuple[int, Sums]:
    """How many orders were read, and the sums with all notes."""
    held, noted = _held(source, hour, link, part, []), Sums([], [])
    for kind, *_, data, _ in notes_of(source, hour, link, HOLDS, REFUSALS, SHEET):
        for key, value in tables.entries_of(data).items():
            if kind == HOLDS:
                noted.usage.append((key, Figures(held_us=value[1], qubits_untimed=-value[0])))
            elif kind == REFUSALS:
                node, app, app_id, label, *receiver = key
                account = node, app, app_id, "".join(receiver), NOBODY
                noted.levels.append((account, {label: value}))
            elif kind == SHEET and tuple(value[1]) != NOTHING:
                node, _, app = key[0].partition("/")
                noted.usage.append(((node, app, NOBODY, key[1], NOBODY), tuple(value[1])))
    for _, each in held.parts.values():
        noted.usage.extend(each.usage)
        noted.levels.extend(each.levels)
    return held.progress[0], noted


def noted_until(db: Database, kind: int, links: Iterable[Known], now_s: int) -> int:
    """The hour after the last that has such a note, unless a wrong clock has dated that ahead.

    The store's own clock may be behind, so the time that its links have reached counts too.
    """
    now_s = max([now_s, *(each.through_ms // 1000 for each in links)])
    last = "SELECT hour + 1 FROM notes WHERE kind = ? AND hour <= ? ORDER BY hour DESC LIMIT 1"
    until: int = db.one(last, kind, now_s // HOUR_S) or NO_HOUR
    db.check_whole(tables.NOTES, "kind = ? AND hour >= ?", kind, until - 1)
    return until


def first_hour(db: Database, link: str, hours: range, stale: list[int]) -> int:
    """The first of these for which the store has figures of the link, or their end."""
    sql = "SELECT hour FROM sums WHERE link = ? AND hours = 1 AND hour >= ? ORDER BY hour LIMIT 1"
    found = *(hour for (hour,) in db.run(sql, link, hours.start)), *stale
    return min((hour for hour in found if hour in hours), default=hours.stop)


def stale_hours(db: Database, hours: range) -> dict[str, list[int]]:
    """By link: those of which the stored sums may lack something."""
    stale = defaultdict(list)
    for hour, link, _ in db.every(tables.STALE, "hour >= ? AND hour < ?", hours.start, hours.stop):
        stale[link].append(hour)
    return stale


def read(
    source: ReadAhead, link: str, hours: range, part: Part, stale: list[int], *, is_hourly: bool
) -> Iterator[tuple[int, Sums]]:
    """The link's sums in the order of their first hours. A whole day may come as one."""
    kept = partial(stored, source, link)
    start = -(-hours.start // HOURS_A_DAY) * HOURS_A_DAY
    stop = hours.stop // HOURS_A_DAY * HOURS_A_DAY
    if is_hourly or start >= stop:
        found = kept(1, hours.start, hours.stop)
    else:
        days = {hour - hour % HOURS_A_DAY for hour in stale if start <= hour < stop}
        found = [day for day in kept(HOURS_A_DAY, start, stop) if day[0] not in days]
        edges = (hours.start, start), (stop, hours.stop)
        for first, end in *edges, *((day, day + HOURS_A_DAY) for day in days):
            found += kept(1, first, end) if first < end else []
    packed = {each[0]: each[1:] for each in found} | {h: None for h in stale if h in hours}
    for hour, data in sorted(packed.items()):
        sums = _unpacked(data[0], data[1], part) if data else of_hour(source, hour, link, part)[1]
        yield hour, sums


def refresh(db: Database, link: str, hours: list[int]) -> int:
    """Store the sums of these hours and of their days. Returns how many orders were read."""
    computed = {hour: of_hour(ReadAhead(db), hour, link) for hour in hours}
    hourly = [(link, 1, hour, *together([sums]).packed()) for hour, (_, sums) in computed.items()]
    db.put(tables.SUMS, hourly)
    for day in sorted({hour - hour % HOURS_A_DAY for hour in hours}):
        hours_kept = stored(ReadAhead(db), link, 1, day, day + HOURS_A_DAY)
        sums = together(_unpacked(*each[1:]) for each in hours_kept)
        db.put(tables.SUMS, [(link, HOURS_A_DAY, day, *sums.packed())])
    db.run(f"DELETE FROM stale WHERE link = ? AND hour IN {marks(len(hours))}", link, *hours)
    return sum(orders for orders, _ in computed.values())

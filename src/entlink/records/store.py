"""Opens a store, and joins news into it. A repeat of any news changes nothing."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Self

from msgspec import msgpack

from entlink.model.names import origin_of
from entlink.records import rows, tables
from entlink.records.coverage import HOUR_MS, Known, widened
from entlink.records.database import Database, StoreError, marks, without_password
from entlink.records.rows import LAPSED, NO_HOUR, OPEN, Row
from entlink.records.sqlite import Sqlite
from entlink.records.tables import KNOWN, NOTES, ORDERS, REFUSED, Entries, Note, NoteKey
from entlink.wire.usage import HOURS_A_DAY

_KEPT_RUNS = 1000
RECENT_REFUSALS = 8
"""So many of each kind are kept for each day."""

decode_known = msgpack.Decoder(Known).decode


class Store:
    """One connection, for one thread at a time. After a `StoreError`, open the store again."""

    def __init__(self, db: Database, run: int, max_bytes: int | None) -> None:
        self.db = db
        self.max_bytes = max_bytes or db.default_max_bytes
        self._run: int | None = run

    @classmethod
    def open(cls, place: str, *, run: int, max_bytes: int | None = None) -> Self:
        """`place` is a file, `:memory:` or a `postgresql://` URL. `run` must be random."""
        store = cls(_connect(place), run, max_bytes)
        try:
            store._prepare()
        except StoreError:
            store.close()
            raise
        return store

    def _prepare(self) -> None:
        db = self.db
        with db.transaction(writes=False):
            is_new = not db.has(tables.COUNTS)
        with db.transaction(writes=is_new):
            if not db.has(tables.COUNTS):
                for table in tables.TABLES:
                    db.create(table)
                for index in tables.INDEXES:
                    db.run(index)
                db.put(tables.COUNTS, [("version", tables.VERSION)])
            if (version := self.counts()["version"]) != tables.VERSION:
                known = f"this release knows only format {tables.VERSION}"
                raise StoreError(db.place, f"it has format {version}, and {known}")

    def close(self) -> None:
        self.db.close()

    def copy_to(self, path: str) -> None:
        """Back a file up, while others go on writing to it."""
        assert isinstance(self.db, Sqlite)
        self.db.copy_to(path)

    def check(self) -> None:
        """Read a whole file, and raise `StoreError` if it is damaged. Writers need not wait."""
        if isinstance(self.db, Sqlite):
            self.db.check()

    @contextmanager
    def writing(self, now_s: int) -> Iterator["Writer"]:
        """All of it is stored, or none."""
        with self.db.transaction(writes=True):
            writer = Writer(self, now_s)
            first_change = writer.counts["changes"] + 1
            yield writer
            writer.finish()
            if self._run is not None and writer.counts["changes"] >= first_change:
                self.db.put(tables.RUNS, [(first_change, (self._run + first_change) % (1 << 63))])
                kept = f"SELECT first_change FROM runs ORDER BY 1 DESC LIMIT {_KEPT_RUNS}"
                self.db.run(f"DELETE FROM runs WHERE first_change NOT IN ({kept})")
                self._run = None

    # These need a transaction.

    def counts(self) -> Counter[str]:
        return Counter(dict(self.db.run(f"SELECT * FROM {tables.COUNTS.name}")))

    def known(self) -> dict[str, Known]:
        """By link. The refusals that named no neighbour have the link `NODE:`."""
        found = self.db.run(f"SELECT link, data FROM notes WHERE kind = {KNOWN} ORDER BY link")
        return {link: decode_known(data) for link, data in found}

    def days(self) -> list[int]:
        return [day for (day,) in self.db.run("SELECT day FROM days ORDER BY day")]

    def named(self, name: str, links: Iterable[str], first_hour: int = NO_HOUR) -> list[Row]:
        """The newest first."""
        days = (range(day * HOURS_A_DAY, (day + 1) * HOURS_A_DAY) for day in self.days())
        hours = [hour for day in days for hour in day if hour >= first_hour or hour == NO_HOUR]
        keys = [(hour, link, name) for link in links if origin_of(name) in link for hour in hours]
        found = map(Row._make, self.db.find(ORDERS, keys))
        return sorted(found, key=lambda row: (row.hour, row.admitted_ms, row.opened), reverse=True)


class Writer:
    """One transaction's changes."""

    def __init__(self, store: Store, now_s: int) -> None:
        self.db = store.db
        self.counts = store.counts()
        self._counts_before = self.counts.copy()
        self._now_s = now_s
        self._known: dict[str, tuple[bytes, Known]] = {}
        self._stale: set[tuple[int, str]] = set()

    def known(self, links: Iterable[str]) -> dict[str, Known]:
        """What is done to these is saved."""
        wanted = dict.fromkeys(links)
        keys = [(KNOWN, 0, link) for link in wanted if link not in self._known]
        found = {note[2]: note[4] for note in self.db.find(NOTES, keys)}
        for _, _, link in keys:
            data = found.get(link, b"")
            self._known[link] = data, decode_known(data) if data else Known()
        return {link: self._known[link][1] for link in wanted}

    def add_rows(self, copies: list[Row]) -> None:
        known = self.known(row.link for row in copies)
        names = list(dict.fromkeys(row[:3] for row in copies))
        old = {found[:4]: Row._make(found) for found in self.db.find(ORDERS, names)}
        new: dict[tuple[object, ...], Row] = {}
        for row in copies:
            key, link = row[:4], known[row.link]
            if row.doubted and row.hour != NO_HOUR:
                hour = row.hour * HOUR_MS, (row.hour + 1) * HOUR_MS
                link.presumed = widened(link.presumed, (hour,))
            if 0 < row.admitted_ms < link.first_ms:
                link.first_ms = row.admitted_ms
            if before := new.get(key) or old.get(key):
                row = rows.joined(before, row)
            if row != before:
                new[key] = row
        self._save(old, new)

    def _save(self, old: dict[tuple[object, ...], Row], new: dict[tuple[object, ...], Row]) -> None:
        """`old` has all the stored rows with the hour, link and name of a new one."""
        moved = [r for key, r in new.items() if key not in old or old[key].progress != r.progress]
        near = {(hour, row.link, row.name): None for row in moved for hour in _hours_near(row)}
        old = old | {found[:4]: Row._make(found) for found in self.db.find(ORDERS, list(near))}
        namesakes: dict[tuple[str, str], list[Row]] = defaultdict(list)
        for row in (old | new).values():
            namesakes[row.link, row.name].append(row)
        for group in (namesakes[row.link, row.name] for row in moved):
            for row in group if len(group) > 1 or group[0].superseded else ():
                if row.superseded != (is_superseded := rows.is_superseded(row, group)):
                    new[row[:4]] = row._replace(superseded=int(is_superseded))
        for key, row in new.items():
            self._stale.add(row[:2])
            self.counts["orders"] += key not in old
            if row.two_outcomes and not (key in old and old[key].two_outcomes):
                self.counts["two_outcomes"] += 1
        self.db.put(ORDERS, self._numbered(new.values()))

    def add_notes(self, news: list[tuple[NoteKey, Entries]]) -> None:
        keys = list(dict.fromkeys(key for key, _ in news))
        self.known(key[2] for key in keys)
        old = {note[:4]: note[4] for note in self.db.find(NOTES, keys)}
        notes = {key: tables.entries_of(old[key]) if key in old else {} for key in keys}
        for key, more in news:
            entries = notes[key]
            for name, value in more.items():
                entries[name] = max(entries[name], value) if name in entries else value
            if key[0] == REFUSED:
                notes[key] = _newest(entries)
        packed = (Note(*key, tables.packed(entries)) for key, entries in notes.items())
        changed = [note for note in packed if note.data != old.get(note[:4])]
        self._stale.update((note.hour, note.link) for note in changed if note.kind != REFUSED)
        self.db.put(NOTES, self._numbered(changed))

    def finish(self) -> None:
        self._note_lapses()
        known = self._known.items()
        notes = ((data, Note(KNOWN, 0, link, "", tables.encode(k))) for link, (data, k) in known)
        self.db.put(NOTES, self._numbered(note for data, note in notes if note.data != data))
        days = sorted({hour // HOURS_A_DAY for hour, _ in self._stale})
        self.db.put(tables.DAYS, [(day, self._now_s) for day in days], replaces=False)
        self.db.put(tables.STALE, [(*each, 0) for each in sorted(self._stale)], replaces=False)
        if dict(self.counts) != dict(self._counts_before):
            self.db.put(tables.COUNTS, list(self.counts.items()))

    def _note_lapses(self) -> None:
        """An order that had lapsed is open again if a later span lists it."""
        links, phases = list(self._known), {}
        sql = f"SELECT {ORDERS.names(4)}, admitted_ms, phase FROM orders WHERE {tables.UNFINISHED}"
        found = self.db.run(f"{sql} AND link IN {marks(len(links))}", *links) if links else []
        for hour, link, name, opened, admitted_ms, phase in sorted(found):
            has_lapsed = self._known[link][1].has_lapsed(opened, admitted_ms)
            if has_lapsed != (phase == LAPSED):
                phases[hour, link, name, opened] = LAPSED if has_lapsed else OPEN
        names = list(dict.fromkeys(key[:3] for key in phases))
        old = {found[:4]: Row._make(found) for found in self.db.find(ORDERS, names)}
        self._save(old, {key: rows.in_phase(old[key], phase) for key, phase in phases.items()})

    def _numbered(self, changed: Iterable[Row | Note]) -> list[tuple[object, ...]]:
        first = self.counts["changes"] + 1
        numbered = [(*each[:-1], number) for number, each in enumerate(changed, first)]
        self.counts["changes"] += len(numbered)
        return numbered


def _connect(place: str) -> Database:
    if "://" not in place:
        return Sqlite(place)
    try:
        from entlink.records.postgres import Postgres
    except ImportError:
        raise StoreError(without_password(place), "install `entlink[postgres]` first") from None
    return Postgres(place)


def _hours_near(row: Row) -> list[int]:
    """The other hours that can have a row of the same request, which ends at its deadline."""
    reach = 1 + int(row.chance_and_terms[1].deadline_ms // HOUR_MS) if row.record else 1
    return [hour for hour in range(row.hour - reach, row.hour + reach + 1) if hour != row.hour]


def _newest(refused: Entries) -> Entries:
    seen: Counter[tuple[int, str]] = Counter()
    kept = {}
    for key in sorted(refused, reverse=True):
        seen[key[:2]] += 1
        if seen[key[:2]] <= RECENT_REFUSALS:
            kept[key] = refused[key]
    return kept

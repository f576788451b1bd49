"""Opens a store, and joins news into it. A repeat of any news changes nothing."""

from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from operator import attrgetter
from typing import Self

from entlink.model.names import MADE_UP, may_name_an_order, origin_of
from entlink.records import sums, tables, wholeness
from entlink.records.continuity import Continuity
from entlink.records.coverage import RECALLED_MS, Known
from entlink.records.database import Database, StoreError, Values, marks
from entlink.records.former import decode_known
from entlink.records.joining import Change, Draft, changes_from, changes_of_phase, named
from entlink.records.rows import LAPSED, OPEN, Row, number_in
from entlink.records.sqlite import Sqlite
from entlink.records.stretches import widened
from entlink.records.tables import KNOWN, NOTES, ORDERS, REFUSED, WINDOWS, Entries, Note, NoteKey
from entlink.records.urls import without_password
from entlink.wire.queries import Party
from entlink.wire.recording import RECENT_REFUSALS
from entlink.wire.records import STAMP_BITS
from entlink.wire.usage import HOUR_MS, HOURS_A_DAY

_KEPT_RUNS = 1000
_REMEMBERED_NOTES = 8000


class _Memory:
    """The notes that a writer has lately read. They hold until another writer changes something."""

    def __init__(self) -> None:
        self.as_of = 0
        self.known: dict[str, tuple[bytes, Known]] = {}
        self.notes: dict[NoteKey, Entries] = {}


class Store:
    """One connection, for one thread at a time. After a `StoreError`, open the store again."""

    def __init__(self, db: Database, run: int, max_bytes: int | None) -> None:
        self.db = db
        self.max_bytes = max_bytes or db.default_max_bytes
        self._run: int | None = run
        self._memory = _Memory()
        self._continuity = Continuity(db)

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
        db, every = self.db, tables.TABLES
        with db.transaction(writes=False):
            is_new = not db.has(tables.COUNTS)
        with db.transaction(writes=is_new):
            if not db.has(tables.COUNTS) and not db.layout(every):
                for table in every:
                    db.create(table)
                for index in tables.INDEXES:
                    db.create_index(*index)
                db.put(tables.COUNTS, [("version", tables.VERSION), ("layout", db.layout(every))])
            wholeness.check(db)
            counts = self.counts() if db.has(tables.COUNTS) else Counter()
            if counts["version"] > tables.VERSION:
                known = f"this release knows only format {tables.VERSION}"
                raise StoreError(db.place, f"it has format {counts['version']}, and {known}")
            if counts["layout"] != db.layout(every):
                raise StoreError(db.place, "its tables are not those of a store", is_damage=True)
            self._continuity.reached = self._continuity.point(counts["changes"])

    def close(self) -> None:
        self.db.close()

    def copy_to(self, path: str) -> None:
        """Back a file up, while others go on writing to it."""
        assert isinstance(self.db, Sqlite)
        self.db.copy_to(path)

    def check(self) -> None:
        """Read a whole file, and raise `StoreError` if it is damaged. Writers need not wait."""
        if isinstance(self.db, Sqlite):
            self.db.check(tables.TABLES)

    def draft(self, copies: list[Row]) -> Draft:
        with self.db.transaction(writes=False):
            return Draft(copies, changes_from(self.db, copies), self.counts()["changes"])

    @contextmanager
    def writing(self, now_s: int) -> Iterator["Writer"]:
        """All of it is stored, or none."""
        memory, self._memory = self._memory, _Memory()
        with self.db.transaction(writes=True):
            writer = Writer(self, memory, now_s)
            self._continuity.check(writer.counts["changes"])
            first_change = writer.counts["changes"] + 1
            yield writer
            writer.finish()
            if self._run is not None and writer.counts["changes"] >= first_change:
                self.db.put(tables.RUNS, [(first_change, (self._run + first_change) % (1 << 63))])
                kept = f"SELECT first_change FROM runs ORDER BY 1 DESC LIMIT {_KEPT_RUNS}"
                self.db.run(f"DELETE FROM runs WHERE first_change NOT IN ({kept})")
                self._run = None
            reached = self._continuity.point(writer.counts["changes"])
        self._continuity.reached = reached
        self._memory, memory.as_of = memory, writer.counts["changes"]

    # These need a transaction.

    def counts(self) -> Counter[str]:
        return Counter(dict(self.db.every(tables.COUNTS)))

    def known(self, party: Party | None = None) -> dict[str, Known]:
        """By link. The refusals that named no neighbour have the link `NODE:`.

        For a `party`, it leaves out most links of other nodes.
        """
        near = f"%{party.node}%" if party else "%"
        found = map(Note._make, self.db.every(NOTES, f"kind = {KNOWN} AND link LIKE ?", near))
        return {note.link: decode_known(note.data) for note in found}

    def days(self) -> list[int]:
        return [day for day, _ in self.db.every(tables.DAYS)]

    def named(self, name: str, links: Iterable[str]) -> list[Row]:
        """The newest first."""
        own = (link for link in links if origin_of(name) in link) if may_name_an_order(name) else ()
        found = named(self.db, ((link, name) for link in own)).values()
        return sorted(found, key=lambda row: (row.hour, row.admitted_ms, row.opened), reverse=True)


class Writer:
    """One transaction's changes."""

    def __init__(self, store: Store, memory: _Memory, now_s: int) -> None:
        self.db = store.db
        self.counts = store.counts()
        self._counts_before = self.counts.copy()
        self.counts["version"] = tables.VERSION
        self.now_s = now_s
        self._memory = memory
        if memory.as_of != self.counts["changes"] or len(memory.notes) > _REMEMBERED_NOTES:
            memory.known, memory.notes = {}, {}
        self._known: dict[str, Known] = {}
        self._stale: set[tuple[int, str]] = set()

    def known(self, links: Iterable[str]) -> dict[str, Known]:
        """What is done to these is saved."""
        wanted, remembered = dict.fromkeys(links), self._memory.known
        keys = [(KNOWN, 0, link) for link in wanted if link not in remembered]
        remembered |= {link: (b"", Known()) for _, _, link in keys}
        remembered |= {n[2]: (n[4], decode_known(n[4])) for n in self.db.find(NOTES, keys)}
        self._known |= (known := {link: remembered[link][1] for link in wanted})
        return known

    def add_rows(self, draft: Draft) -> None:
        known = self.known(row.link for row in draft.copies)
        for row in draft.copies:
            if self.now_s * 1000 - RECALLED_MS < row.admitted_ms < known[row.link].first_ms:
                known[row.link].first_ms = row.admitted_ms
        own = (row for row in draft.copies if MADE_UP not in row.name)
        named = {(r.link, r.opened >> STAMP_BITS): r for r in sorted(own, key=attrgetter("opened"))}
        for row in named.values():
            known[row.link].note_named(*number_in(row.request), row.admitted_ms)
        changes = draft.final(self.db, self.counts["changes"])
        if outdated := {*sums.outdated(self.db, (row for before, row in changes if not before))}:
            changes = [change for change in changes if change[1] not in outdated]
        self._save(changes)

    def _save(self, changes: list[Change]) -> None:
        self._stale.update(row[:2] for _, row in changes)
        self.counts["orders"] += sum(before is None for before, _ in changes)
        for before in (before for before, row in changes if row.two_outcomes):
            self.counts["two_outcomes"] += not (before and before.two_outcomes)
        for row in (row for _, row in changes if row.is_presumed):
            known, at_ms = self._known[row.link], row.admitted_ms
            times = (at_ms, at_ms + 1) if at_ms else (row.hour * HOUR_MS, (row.hour + 1) * HOUR_MS)
            known.presumed = widened(known.presumed, (times,))
        self.db.add(ORDERS, self._numbered(row for before, row in changes if not before))
        self.db.put(ORDERS, self._numbered(row for before, row in changes if before))

    def add_notes(self, news: list[tuple[NoteKey, Entries]]) -> None:
        self.known(key[2] for key, _ in news)
        notes, changed = self._memory.notes, {}
        unread: dict[NoteKey, Entries] = {key: {} for key, _ in news if key not in notes}
        notes |= unread | {n[:4]: tables.entries_of(n[4]) for n in self.db.find(NOTES, [*unread])}
        for key, more in news:
            entries = notes[key]
            newer = {
                name: v for name, v in more.items() if name not in entries or v > entries[name]
            }
            entries |= newer
            if key[0] == REFUSED:
                entries = notes[key] = _newest(entries)
            if not newer.keys().isdisjoint(entries):
                changed[key] = entries
        self._stale.update(key[1:3] for key in changed if key[0] not in (REFUSED, WINDOWS))
        encoded = ((*key, tables.encode(entries), 0) for key, entries in changed.items())
        self.db.put(NOTES, self._numbered(encoded))

    def finish(self) -> None:
        if self._known:
            self._note_lapses()
        remembered = self._memory.known
        now = {link: (tables.encode(known), known) for link, known in self._known.items()}
        changed = ((link, data) for link, (data, _) in now.items() if data != remembered[link][0])
        self.db.put(NOTES, self._numbered((KNOWN, 0, link, "", data, 0) for link, data in changed))
        remembered |= now
        days = sorted({hour // HOURS_A_DAY for hour, _ in self._stale})
        self.db.put(tables.DAYS, [(day, self.now_s) for day in days], replaces=False)
        self.db.put(tables.STALE, [(*each, 0) for each in sorted(self._stale)], replaces=False)
        wholeness.note_filled(self.db, self.counts)
        if dict(self.counts) != dict(self._counts_before):
            self.db.put(tables.COUNTS, list(self.counts.items()))

    def _note_lapses(self) -> None:
        """An order that had lapsed is open again if a later span lists it."""
        links = list(self._known)
        phases: dict[tuple[object, ...], int] = {}
        where = f"{tables.UNFINISHED} AND link IN {marks(len(links))}"
        sql = f"SELECT {ORDERS.names(4)}, admitted_ms, phase FROM orders WHERE {where}"
        self.db.check_whole(ORDERS, where, *links, by="phase")
        found = self.db.run(sql, *links)
        for hour, link, name, opened, admitted_ms, phase in sorted(found):
            has_lapsed = self._known[link].has_lapsed(opened, admitted_ms)
            if has_lapsed != (phase == LAPSED):
                phases[hour, link, name, opened] = LAPSED if has_lapsed else OPEN
        self._save(changes_of_phase(self.db, phases))

    def _numbered(self, changed: Iterable[Values]) -> list[Values]:
        """Each gets the next change's number as its last column."""
        numbered = [(*each[:-1], n) for n, each in enumerate(changed, self.counts["changes"] + 1)]
        self.counts["changes"] += len(numbered)
        return list(numbered)


def _connect(place: str) -> Database:
    if "://" not in place:
        return Sqlite(place)
    try:
        from entlink.records.postgres import Postgres
    except ImportError:
        raise StoreError(without_password(place), "install `entlink[postgres]` first") from None
    return Postgres(place)


def _newest(refused: Entries) -> Entries:
    seen: Counter[tuple[int, str]] = Counter()
    kept = {}
    for key in sorted(refused, reverse=True):
        seen[key[:2]] += 1
        if seen[key[:2]] <= RECENT_REFUSALS:
            kept[key] = refused[key]
    return kept

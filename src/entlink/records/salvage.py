"""Reads what is still sound in a damaged store's file. Each row's checksum vouches for it alone."""

import sqlite3
import zlib
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from itertools import islice
from pathlib import Path
from typing import Any

from entlink.records import tables
from entlink.records.database import Table, marks
from entlink.records.rows import Row
from entlink.records.sqlite import IN_MIRROR, trees
from entlink.records.store import Store
from entlink.records.tables import COUNTS, KNOWN, NOTES, ORDERS, Note

_AT_ONCE = 1000
_UNREADABLE = sqlite3.Error, UnicodeError, MemoryError


def salvage(path: Path, store: Store, owner: int, now_s: Callable[[], int]) -> None:
    """Add its orders and notes. Its spans stay out, as they would vouch for lost rows."""
    with closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)) as db:
        db.text_factory = lambda data: data.decode(errors="replace")
        with suppress(*_UNREADABLE):
            db.execute("PRAGMA writable_schema = ON")  # Or a file that is cut short shows nothing.
        if dict(_sound(db, COUNTS)).get("network", owner) != owner:
            return
        rows = map(Row._make, _sound(db, ORDERS))
        while some := list(islice(rows, _AT_ONCE)):
            draft = store.draft(some)
            with store.writing(now_s()) as writer:
                writer.add_rows(draft)
        notes = (note for note in map(Note._make, _sound(db, NOTES)) if note.kind != KNOWN)
        while news := [
            (note[:4], tables.entries_of(note.data)) for note in islice(notes, _AT_ONCE)
        ]:
            with store.writing(now_s()) as writer:
                writer.add_notes(news)


def _sound(db: sqlite3.Connection, table: Table) -> Iterator[Any]:
    """A row may come more than once."""
    for *row, checksum in _readable(db, table):
        if len(row) == len(table.columns) and zlib.crc32(tables.encode(row)) == checksum:
            yield tuple(row)


def _readable(db: sqlite3.Connection, table: Table) -> Iterator[Any]:
    """A scan ends at the first bad page. The mirror has the keys of the rows beyond that."""
    key, count = table.names(table.key_length), 0
    mirror = f"FROM {table.name} INDEXED BY {trees(table, '')[1]} WHERE {IN_MIRROR}"
    with suppress(*_UNREADABLE):
        for row in db.execute(f"SELECT * FROM {table.name} ORDER BY {key}"):
            count += 1
            yield row
        if (count,) == db.execute(f"SELECT count(*) {mirror}").fetchone():
            return
    backwards = ", ".join(f"{name} DESC" for name in [*table.columns][: table.key_length])
    with suppress(*_UNREADABLE):
        yield from db.execute(f"SELECT * FROM {table.name} ORDER BY {backwards}")
    one = f"SELECT * FROM {table.name} WHERE ({key}) = {marks(table.key_length)}"
    for order in key, backwards:
        with suppress(*_UNREADABLE):
            for values in db.execute(f"SELECT {key} {mirror} ORDER BY {order}"):
                with suppress(*_UNREADABLE):
                    yield from db.execute(one, values).fetchall()
            return

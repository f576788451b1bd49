"""Finished orders, in SQLite. SQLite does not checksum its pages, so every row carries its own."""

import sqlite3
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any
from zlib import crc32

from msgspec import msgpack

from entlink.storage.disk import FORMAT_VERSION, Corrupt, Head, NewerFormat
from entlink.storage.interface import DiskError, Filed
from entlink.storage.name_filter import MAX_NAMES_AT_START, NameFilter

MAX_EXTRA_FORGOTTEN = 256
"""A commit forgets at most this many more entries than it files, which bounds its duration."""

_WAL_PAGES = 128
_WAL_BYTES = 32 + _WAL_PAGES * (24 + 4096)

# The cache is small enough to be full from the start. A commit may exceed it, and not write twice.
# A commit may overshoot the WAL's pages too, and without a limit the file keeps its record size.
_SETTINGS = f"""
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA wal_autocheckpoint = {_WAL_PAGES};
    PRAGMA journal_size_limit = {_WAL_BYTES};
    PRAGMA cache_size = -64;
    PRAGMA cache_spill = OFF;
"""

# A new row gets the highest rowid, so rowid order is the order of filing.
_SCHEMA = f"""
    BEGIN;
    CREATE TABLE filed (
        name TEXT UNIQUE, link TEXT, position INTEGER, opened INTEGER, body BLOB,
        filed_ns INTEGER, checksum INTEGER
    );
    CREATE INDEX filed_by_position ON filed (link, position);
    CREATE TABLE head (state BLOB, checksum INTEGER);
    PRAGMA user_version = {FORMAT_VERSION};
    COMMIT;
"""

_Row = tuple[Any, ...]
_State = tuple[Head, dict[str, int]]
"""The head, and each link's `forgotten_through`."""

_DAMAGE_CODES = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,  # The statements are fixed, so the schema must have changed.
    sqlite3.SQLITE_CONSTRAINT,
)
_FAILURES = (sqlite3.DatabaseError, UnicodeDecodeError)


def _checksummed(*fields: object) -> _Row:
    return *fields, crc32(msgpack.encode(fields))


class SqliteArchive:
    """Implements `Archive`."""

    def __init__(self, path: Path, on_corruption: Callable[[str], None]) -> None:
        self._path = path
        self._on_corruption = on_corruption
        try:
            self._db = sqlite3.connect(path, isolation_level=None)
        except sqlite3.Error as error:
            raise self._explain(error) from error
        try:
            self._prepare()
            rows = self._select("SELECT * FROM head")
            self._names = self._read_names()
        except DiskError:
            self.close()
            raise
        self._head, self._forgotten = (
            msgpack.decode(rows[0][0], type=_State) if rows else (Head(), {})
        )

    def close(self) -> None:
        self._db.close()

    def head(self) -> Head:
        return self._head

    def commit(self, head: Head, entries: Sequence[Filed], forget_before_ns: int) -> None:
        db = self._db
        self._names.add(entry.name for entry in entries)
        try:
            db.execute("BEGIN IMMEDIATE")
            forgotten = self._forget(forget_before_ns, len(entries) + MAX_EXTRA_FORGOTTEN)
            db.executemany(
                "REPLACE INTO filed VALUES (?, ?, ?, ?, ?, ?, ?)",
                (_checksummed(*entry, head.running_ns) for entry in entries),
            )
            db.execute(
                "REPLACE INTO head (rowid, state, checksum) VALUES (1, ?, ?)",
                _checksummed(msgpack.encode((head, forgotten))),
            )
            first_row, last_row = self._row_range()
            self._forgotten = forgotten  # Even a commit that fails may have deleted them.
            db.execute("COMMIT")
        except _FAILURES as error:
            raise self._explain(error) from error
        finally:
            with suppress(sqlite3.Error):
                db.rollback()
        self._head = head
        self._names.follow(first_row, last_row)

    def find(self, name: str) -> Filed | None:
        if name not in self._names:
            return None
        rows = self._select("SELECT * FROM filed WHERE name = ?", name)
        return Filed(*rows[0][:-2]) if rows else None

    def filed_after(self, link: str, position: int, limit: int) -> list[Filed]:
        query = (
            "SELECT * FROM filed WHERE link = ? AND position > ? ORDER BY position, name LIMIT ?"
        )
        return [Filed(*row[:-2]) for row in self._select(query, link, position, limit)]

    def forgotten_through(self, link: str) -> int:
        return self._forgotten.get(link, 0)

    def _prepare(self) -> None:
        try:
            # Holding the lock for good spares each look-up its system calls.
            self._db.execute("PRAGMA locking_mode = EXCLUSIVE")
            (version,) = self._db.execute("PRAGMA user_version").fetchone()
            if version > FORMAT_VERSION:
                raise NewerFormat(self._path, version)
            self._db.executescript(_SETTINGS if version else _SETTINGS + _SCHEMA)
        except _FAILURES as error:
            raise self._explain(error) from error

    def _read_names(self) -> NameFilter:
        try:
            rows = self._db.execute("SELECT name FROM filed LIMIT ?", (MAX_NAMES_AT_START + 1,))
            return NameFilter([name for (name,) in rows], self._row_range()[1])
        except _FAILURES as error:
            raise self._explain(error) from error

    def _row_range(self) -> tuple[int, int]:
        query = "SELECT (SELECT min(rowid) FROM filed), (SELECT max(rowid) FROM filed)"
        first, last = self._db.execute(query).fetchone()
        return first or 1, last or 0

    def _forget(self, before_ns: int, limit: int) -> dict[str, int]:
        """Delete the oldest entries, and return what `forgotten_through` becomes."""
        forgotten = dict(self._forgotten)
        oldest = self._db.execute("SELECT * FROM filed ORDER BY rowid LIMIT ?", (limit,))
        expired = 0  # A count, or the heap would keep room for hundreds of rows.
        for _, link, _, opened, _, filed_ns, _ in map(self._verified, oldest):
            if filed_ns >= before_ns:
                break
            forgotten[link] = max(forgotten.get(link, 0), opened)
            expired += 1
        oldest.close()
        query = "DELETE FROM filed WHERE rowid IN (SELECT rowid FROM filed ORDER BY rowid LIMIT ?)"
        self._db.execute(query, (expired,))
        return forgotten

    def _select(self, query: str, *values: object) -> list[_Row]:
        try:
            return [self._verified(row) for row in self._db.execute(query, values).fetchall()]
        except _FAILURES as error:
            raise self._explain(error) from error

    def _verified(self, row: _Row) -> _Row:
        if row != _checksummed(*row[:-1]):
            raise self._corrupt("a row does not match its checksum")
        return row

    def _explain(self, error: Exception) -> DiskError:
        # An error without a code is Python's own, over text that is not UTF-8.
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
        if isinstance(error, sqlite3.ProgrammingError):
            return DiskError(f"cannot use {self._path}: {error}")
        if code in _DAMAGE_CODES:
            return self._corrupt(str(error))
        state = "full" if code == sqlite3.SQLITE_FULL else "unusable"
        return DiskError(f"the disk is {state}: cannot use {self._path}: {error}")

    def _corrupt(self, detail: str) -> Corrupt:
        cause = f"{self._path} is corrupt: {detail}"
        self._on_corruption(cause)
        return Corrupt(cause)

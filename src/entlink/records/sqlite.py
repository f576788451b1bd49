"""A store in one file, or in memory.

SQLite notices only damage to its own structures, so each row has a checksum as its last column.
Even that damage can hide rows from a query. So each index has a *mirror*, which is read as well.
"""

import os
import secrets
import shutil
import sqlite3
import zlib
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack, closing, suppress
from itertools import chain
from typing import Any

from msgspec import DecodeError, msgpack

from entlink.records.database import Database, StoreError, Table, Values, marks
from entlink.records.file_header import STAMPS, FileHeader, identity, is_between

IN_MEMORY = ":memory:"
_PAGE = 4096
_MAX_RESERVE = 2 << 30
"""A twentieth of the disk is left to the nodes, or this much if that is less."""
_LEAST_PAGES = 256
_KEYS_AT_ONCE = 64
_SETTINGS = (
    f"page_size = {_PAGE}",
    "journal_mode = WAL",
    "synchronous = FULL",
    "cache_size = -65536",
    "wal_autocheckpoint = 8000",
    f"journal_size_limit = {64 << 20}",
)
_DAMAGE = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB
_UNREADABLE = DecodeError, UnicodeDecodeError, zlib.error
_GARBLED = "Could not decode to UTF-8", "unsupported file format"
_CHECKED_AT_ONCE = 500
_CHECKED_WHOLE_BYTES = 1 << 30
"""The log of writes cannot be emptied during a read, so a larger file is only read in parts."""
IN_MIRROR = "checksum >= 0"
"""Every row meets this. No other query says so, and therefore none goes by a mirror."""
_MIXED = -1
"""In place of a stamp, it marks the file as damaged for good. Closing it hides every other sign."""

_encode = msgpack.Encoder().encode


class Sqlite(Database):
    def __init__(self, path: str) -> None:
        self.place = path
        self._header: FileHeader | None = None
        self._file_stamp: int | None = None
        """The last that this connection has seen in the file itself."""
        self._changes_before = 0
        with self.named_errors(), ExitStack() as undo:
            if path != IN_MEMORY:
                self._header = undo.enter_context(closing(FileHeader(path)))
            self._db = sqlite3.connect(
                path, timeout=30, isolation_level=None, check_same_thread=False
            )
            undo.callback(self._db.close)
            if self._header and self._header.file != identity(path):
                raise StoreError(path, "it has just been deleted or replaced")
            if self._header and self._header.is_unwritable:
                raise StoreError(path, "its header names an unknown format", is_damage=True)
            for setting in _SETTINGS:
                self.run(f"PRAGMA {setting}")
            self.default_max_bytes = self._disk()[0] // 10
            self.run("PRAGMA user_version")  # The first read opens the log.
            self._log_files = self._find_log()
            undo.pop_all()

    def run(self, sql: str, *values: object) -> list[Any]:
        return self._db.execute(sql, values).fetchall()

    def has(self, table: Table) -> bool:
        return bool(self.run("SELECT 1 FROM sqlite_master WHERE name = ?", table.name))

    def layout(self, tables: Sequence[Table]) -> int:
        sql = f"SELECT sql FROM sqlite_master WHERE tbl_name IN {marks(len(tables))} ORDER BY name"
        return zlib.crc32(b"".join(map(_encode, self.run(sql, *(each.name for each in tables)))))

    def create(self, table: Table) -> None:
        columns = ", ".join(f"{c} {t.replace('bytea', 'blob')}" for c, t in table.columns.items())
        key = f"({table.names(table.key_length)})"
        columns += f", checksum int8, PRIMARY KEY {key}"
        self.run(f"CREATE TABLE {table.name} ({columns}) WITHOUT ROWID")
        self._create_mirror(table, "", key)

    def create_index(self, table: Table, by: str, definition: str) -> None:
        super().create_index(table, by, definition)
        self._create_mirror(table, by, definition)

    def _create_mirror(self, table: Table, by: str, definition: str) -> None:
        columns, _, only = definition.partition(")")
        mirrored = f"{columns}, checksum) {only + ' AND' if only else 'WHERE'} {IN_MIRROR}"
        self.run(f"CREATE INDEX {trees(table, by)[1]} ON {table.name} {mirrored}")

    def find(self, table: Table, keys: Sequence[Values], start: int = 0) -> list[Any]:
        found = []
        for first in range(0, len(keys), _KEYS_AT_ONCE):
            some, length = keys[first : first + _KEYS_AT_ONCE], len(keys[0])
            wanted = f"(VALUES {', '.join([marks(length)] * len(some))})"
            columns = ", ".join(f"column{n + 1}" for n in range(length))
            same = f"({table.names(length, start)}) = ({columns})"
            source = f"FROM {wanted} CROSS JOIN {table.name} t INDEXED BY {{}} WHERE {same}"
            tree, mirror = trees(table, table.names(1, start + length - 1) if start else "")
            values = list(chain.from_iterable(some))
            rows = self.run(f"SELECT t.* {source.format(tree)}", *values)
            mirrored = self.run(f"SELECT checksum {source.format(mirror)} AND {IN_MIRROR}", *values)
            found += self._checked(rows)
            self._compare(Counter(row[-1:] for row in rows), Counter(mirrored))
        return found

    def select(self, table: Table, rest: str = "", *values: object) -> list[Any]:
        return self._checked(super().select(table, rest, *values))

    def check_whole(self, table: Table, where: str, *values: object, by: str = "") -> None:
        sql = f"SELECT count(*), sum(checksum) FROM {table.name} INDEXED BY {{}} WHERE {where}"
        tree, mirror = map(sql.format, trees(table, by))
        self._compare(*self.run(f"{tree} UNION ALL {mirror} AND {IN_MIRROR}", *values, *values))

    def _compare(self, found: object, mirrored: object) -> None:
        if found != mirrored:
            raise StoreError(self.place, "an index and its mirror have other rows", is_damage=True)

    def _checked(self, found: list[Any]) -> list[Any]:
        rows = [row[:-1] for row in found]
        if list(map(zlib.crc32, map(_encode, rows))) != [row[-1] for row in found]:
            raise StoreError(self.place, "a row does not match its checksum", is_damage=True)
        return rows

    def put(self, table: Table, rows: Sequence[Values], *, replaces: bool = True) -> None:
        checked = table._replace(columns=table.columns | {"checksum": "int8"})
        values, conflict = marks(len(checked.columns)), checked.on_conflict(replaces=replaces)
        summed = ((*row, zlib.crc32(_encode(row))) for row in rows)
        self._db.executemany(f"INSERT INTO {table.name} VALUES {values} {conflict}", summed)

    def space(self, orders: int) -> tuple[int, int]:
        """A file never shrinks, but it uses its free pages again."""
        pages, (total, free) = self.one("PRAGMA page_count"), self._disk()
        spare = max(0, free - min(total // 20, _MAX_RESERVE))
        used = pages - self.one("PRAGMA freelist_count")
        return used * _PAGE, max(pages * _PAGE + spare, _LEAST_PAGES * _PAGE)

    def copy_to(self, path: str) -> None:
        """Copy one moment of the store, while others go on writing to it."""
        with closing(Sqlite(path)) as copy, self.named_errors():
            self._db.backup(copy._db)

    def check(self, tables: Sequence[Table]) -> None:
        with self.transaction(writes=False):
            is_small = self.space(0)[0] < _CHECKED_WHOLE_BYTES
            if is_small and (problem := self.one("PRAGMA integrity_check(1)")) != "ok":
                raise StoreError(self.place, " ".join(problem.split()), is_damage=True)
        for table in tables:
            key, length = table.names(table.key_length), table.key_length
            page, later = f"ORDER BY {key} LIMIT {_CHECKED_AT_ONCE}", f"({key}) > {marks(length)}"
            with self.named_errors():
                rows = self.select(table, page)
                while len(rows) == _CHECKED_AT_ONCE:
                    last = rows[-1][:length]
                    if rows := self.select(table, f"WHERE {later} {page}", *last):
                        read = f"{later} AND ({key}) <= {marks(length)}"
                        self.check_whole(table, read, *last, *rows[-1][:length])

    def close(self) -> None:
        self._db.close()
        if self._header:
            self._header.close()

    def _disk(self) -> tuple[int, int]:
        """Its size, and its free bytes."""
        if self.place == IN_MEMORY:
            return 1 << 40, 1 << 40
        disk = shutil.disk_usage(self.place)
        return disk.total, disk.free

    def _begin(self, *, writes: bool) -> None:
        self.run("BEGIN IMMEDIATE" if writes else "BEGIN")
        self._changes_before = self._db.total_changes
        if self._header:
            self._check_stamps(self._header)
            self._check_log(self._header)
        if writes:
            self.run(f"PRAGMA max_page_count = {min(self.space(0)[1] // _PAGE, 1 << 30)}")

    def _check_stamps(self, header: FileHeader) -> None:
        noted, last = self.one("PRAGMA application_id"), self.one("PRAGMA user_version")
        firsts = {noted, noted if self._file_stamp is None else self._file_stamp}
        for _ in range(2):  # Another process may be writing the header.
            stamp = header.stamp
            if last != _MIXED and all(is_between(first, stamp, last) for first in firsts):
                self._file_stamp = stamp
                return
        with suppress(sqlite3.Error):
            self.run("ROLLBACK")
            self.run(f"PRAGMA user_version = {_MIXED}")
        raise StoreError(self.place, "its file is not the one that its log is for", is_damage=True)

    def _find_log(self) -> list[tuple[int, int]]:
        path = os.path.realpath(self.place)
        return [identity(path + ending) for ending in ("-wal", "-shm") if self._header]

    def _check_log(self, header: FileHeader) -> None:
        """Nobody else would see what goes to a log that has lost its name, or its file."""
        if header.is_missing or self._find_log() != self._log_files:
            self.run("ROLLBACK")
            self.run("PRAGMA wal_checkpoint(FULL)")
            raise StoreError(self.place, "one of its files has been deleted or emptied")

    def _commit(self) -> None:
        if not (header := self._header) or self._db.total_changes == self._changes_before:
            super()._commit()
            return
        if self.one("PRAGMA application_id") != self._file_stamp:
            header.sync()  # Or a power cut could take the file back before this stamp.
            self.run(f"PRAGMA application_id = {self._file_stamp}")
        last = self.one("PRAGMA user_version") or secrets.randbelow(STAMPS)
        self.run(f"PRAGMA user_version = {(last + 1) % STAMPS}")
        super()._commit()
        if header.stamp == (last + 1) % STAMPS:  # It has emptied the log into the file.
            self._file_stamp = header.stamp

    def _named(self, error: Exception) -> StoreError | None:
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if code == sqlite3.SQLITE_FULL:
            return StoreError(self.place, "its disk is full, but for what the nodes need")
        is_garbled = isinstance(error, sqlite3.Error) and str(error).startswith(_GARBLED)
        if code in _DAMAGE or is_garbled or isinstance(error, _UNREADABLE):
            return StoreError(self.place, error, is_damage=True)
        return StoreError(self.place, error) if isinstance(error, sqlite3.Error | OSError) else None


def trees(table: Table, by: str) -> tuple[str, str]:
    """The names of the primary key or of another index, and of its mirror."""
    tree = f"{table.name}_by_{by}" if by else f"sqlite_autoindex_{table.name}_1"
    return tree, f"{table.name}_{by or 'key'}_mirror"

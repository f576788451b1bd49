"""Reads the archive of disk format 1, which was an SQLite database."""

from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any, NamedTuple
from zlib import crc32

from msgspec import msgpack

from entlink.storage.disk import Corrupt
from entlink.storage.index import Row
from entlink.storage.interface import ArchivedOrder, DiskError


class SqliteArchive(NamedTuple):
    generation: int
    """That of the log which goes with this archive."""
    running_ns: int
    forgotten: dict[str, int]
    rows: Iterator[Row]
    """The oldest comes first."""


@contextmanager
def read_archive(path: Path) -> Iterator[SqliteArchive]:
    """Raises `Corrupt` if the database is missing or damaged."""
    import sqlite3  # Only a node that converts its disk pays for this import.

    try:
        with closing(sqlite3.connect(path)) as db:
            db.execute("PRAGMA locking_mode = EXCLUSIVE")
            # The database's indexes show whether rows are missing.
            (problem,) = db.execute("PRAGMA integrity_check(1)").fetchone()
            heads = [_verified(row) for row in db.execute("SELECT * FROM head")]
            if problem != "ok" or not heads:
                raise Corrupt(f"{path} is corrupt: {problem if heads else 'it has no head'}")
            (generation, running_ns), forgotten = msgpack.decode(heads[0][0])
            rows = map(_verified, db.execute("SELECT * FROM filed ORDER BY rowid"))
            filed = ((filed_ns, ArchivedOrder(*entry)) for *entry, filed_ns in rows)
            yield SqliteArchive(generation, running_ns, forgotten, filed)
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if code in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN):
            raise DiskError(f"the disk is unusable: cannot read {path}: {error}") from error
        raise Corrupt(f"{path} is corrupt: {error}") from error


def _verified(row: tuple[Any, ...]) -> tuple[Any, ...]:
    if row[-1] != crc32(msgpack.encode(row[:-1])):
        raise Corrupt("a row of the archive does not match its checksum")
    return row[:-1]

"""Format 1 kept its archive in SQLite. This reads it, and makes the stub that takes its place."""

import struct
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any
from zlib import crc32

from msgspec import msgpack

from entlink.storage.disk import FORMAT_VERSION, Corrupt, OldArchive
from entlink.storage.interface import ArchivedOrder, DiskError

_VERSIONS = struct.Struct("!60xI4xI")
"""SQLite's `user_version` and `application_id`."""

STUB = (
    struct.pack("!16sH6B", b"SQLite format 3", 512, 1, 1, 0, 64, 32, 32).ljust(60, b"\0")
    + struct.pack("!I4xI28x", FORMAT_VERSION, FORMAT_VERSION)
    + struct.pack("!B4xH", 13, 512)
).ljust(512, b"\0")
"""A database with no tables. Earlier releases refuse it for its version, and so spare the logs."""


def declared_version(database: bytes) -> int:
    """The stub says it twice, so that damage does not pass for a later release."""
    if not database.startswith(STUB[:16]) or len(database) < _VERSIONS.size:
        return 0
    versions: tuple[int, int] = _VERSIONS.unpack_from(database)
    return versions[1] if 1 < versions[1] <= FORMAT_VERSION else versions[0]


@contextmanager
def read_archive(path: Path) -> Iterator[OldArchive]:
    import sqlite3  # only a node that migrates pays for it

    try:
        with closing(sqlite3.connect(path)) as db:
            db.execute("PRAGMA locking_mode = EXCLUSIVE")
            # Its indexes show whether rows are missing.
            (problem,) = db.execute("PRAGMA integrity_check(1)").fetchone()
            heads = [_verified(row) for row in db.execute("SELECT * FROM head")]
            if problem != "ok" or not heads:
                raise Corrupt(f"{path} is corrupt: {problem if heads else 'it has no head'}")
            (generation, running_ns), forgotten = msgpack.decode(heads[0][0])
            rows = map(_verified, db.execute("SELECT * FROM filed ORDER BY rowid"))
            filed = ((filed_ns, ArchivedOrder(*entry)) for *entry, filed_ns in rows)
            yield OldArchive(generation, running_ns, forgotten, filed)
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if code in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN):
            raise DiskError(f"the disk is unusable: cannot read {path}: {error}") from error
        raise Corrupt(f"{path} is corrupt: {error}") from error


def _verified(row: tuple[Any, ...]) -> tuple[Any, ...]:
    if row[-1] != crc32(msgpack.encode(row[:-1])):
        raise Corrupt("a row of the archive does not match its checksum")
    return row[:-1]

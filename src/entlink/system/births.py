"""The names of the clients that have started on this machine, which an earlier clone of it lacks.

Each user has a table of a fixed size, so nothing needs locking or cleaning up. A name goes to the
front of its bucket, and so outlasts 15 more there, or hundreds of thousands in all.
"""

import os
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress

FOLDERS = ("/dev/shm", "/var/tmp")
"""Services that have a private /tmp share the first, and the second outlasts a logout."""
NAME_BYTES = 8
_OLD_PLACES = 1 << 18
"""The table begins with these, in two of which a client of 0.6.0 writes its name."""
_BUCKETS, _BUCKET_BYTES = 1 << 16, 16 * NAME_BYTES


def note(name: bytes) -> None:
    """A machine that has no room for the name will just not know it."""
    for folder in FOLDERS:
        with suppress(OSError), _table(folder, os.geteuid(), os.O_RDWR | os.O_CREAT) as table:
            os.fchmod(table, 0o644)
            at = _bucket_of(name)
            os.pwrite(table, name + os.pread(table, _BUCKET_BYTES - NAME_BYTES, at), at)


def is_noted(name: bytes, user: int) -> bool:
    for folder in FOLDERS:
        with suppress(OSError), _table(folder, user, os.O_RDONLY) as table:
            old = (os.pread(table, NAME_BYTES, offset) for offset in _old_offsets(name))
            if name in os.pread(table, _BUCKET_BYTES, _bucket_of(name)) or name in old:
                return True
    return False


def _bucket_of(name: bytes) -> int:
    return _OLD_PLACES * NAME_BYTES + int.from_bytes(name) % _BUCKETS * _BUCKET_BYTES


def _old_offsets(name: bytes) -> list[int]:
    return [int.from_bytes(half) % _OLD_PLACES * NAME_BYTES for half in (name[:4], name[4:])]


@contextmanager
def _table(folder: str, user: int, flags: int) -> Iterator[int]:
    """Anyone can make files in these folders, so this raises OSError for one that is planted."""
    path = f"{folder}/entlink-clients-{user}"
    table = os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o644)
    try:
        found = os.fstat(table)
        if not stat.S_ISREG(found.st_mode) or (found.st_uid, found.st_nlink) != (user, 1):
            raise PermissionError(f"{path} is not a plain file of user {user}")
        yield table
    finally:
        os.close(table)

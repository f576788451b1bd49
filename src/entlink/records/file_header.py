"""Reads the header of an SQLite file as the file itself has it, whatever its log says.

SQLite applies a log to any file that has its name, so one that is copied into place becomes a mix
of two stores, with sound checksums. Each write therefore takes the next *stamp*, and notes the one
that the file had then. The file's own must always lie between those two.
"""

import os
from collections import Counter
from threading import Lock

STAMPS = 1 << 31
"""They count round."""
_STAMP_AT, _WRITE_VERSION_AT = 60, 18

_lock = Lock()
_users = Counter[tuple[int, int]]()
_descriptors: dict[tuple[int, int], list[int]] = {}
"""By device and inode. Closing one drops all of this process's locks on its file, so that waits."""


class FileHeader:
    def __init__(self, path: str) -> None:
        """It creates the file if need be. Close it only after SQLite's connection."""
        with _lock:
            if (file := identity(path)) not in _descriptors:
                descriptor = os.open(path, os.O_CREAT, 0o600)
                _descriptors.setdefault(file := identity(descriptor), []).append(descriptor)
            _users[file] += 1
            self.file, self._descriptor, self._is_open = file, _descriptors[file][0], True

    @property
    def stamp(self) -> int:
        return int.from_bytes(os.pread(self._descriptor, 4, _STAMP_AT))

    @property
    def is_missing(self) -> bool:
        return not os.pread(self._descriptor, 1, 0)

    @property
    def is_unwritable(self) -> bool:
        """Whether it names a format that SQLite would only read."""
        return os.pread(self._descriptor, 1, _WRITE_VERSION_AT) > b"\2"

    def sync(self) -> None:
        os.fdatasync(self._descriptor)

    def close(self) -> None:
        with _lock:
            _users[self.file] -= self._is_open
            self._is_open = False
            if not _users[self.file]:
                del _users[self.file]
                for descriptor in _descriptors.pop(self.file, ()):
                    os.close(descriptor)


def identity(file: str | int) -> tuple[int, int]:
    try:
        found = os.stat(file)
    except FileNotFoundError:
        return 0, 0
    return found.st_dev, found.st_ino


def is_between(first: int, stamp: int, last: int) -> bool:
    return (stamp - first) % STAMPS <= (last - first) % STAMPS

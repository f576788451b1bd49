"""What the ledger needs from a disk, real or simulated. Every call may raise `DiskError`."""

from contextlib import suppress
from typing import Protocol

from msgspec import Struct

from entlink.storage.interface import DiskError

FORMAT_VERSION = 7
LOGS = ("log.0", "log.1")
SYNCED = "synced"
SEGMENT_PREFIX = "archive-"
SHELF_PREFIX = "usage-"
"""Only formats 4 and 5 have such files."""
READ_ATTEMPTS = 3


class Corrupt(DiskError):
    """The files are too damaged to start from."""


class NewerFormat(DiskError):
    """A later release wrote these files. They are left untouched."""

    def __init__(self, what: object, version: int) -> None:
        super().__init__(
            f"{what} has format {version}, and this release reads only up to {FORMAT_VERSION}: "
            "upgrade entlink, or use another data directory"
        )


class ForeignDisk(DiskError):
    """The files are another node's, or another network's. They are left untouched."""


class File(Protocol):
    def put(self, offset: int, data: bytes | memoryview) -> None:
        """Write and flush. Until it returns, a crash may keep any part of the data.

        If it raises, reads may return the data, although no later flush writes it to the disk.
        It also raises if the file is no longer in place.
        """

    def is_in_place(self) -> bool:
        """Whether nobody else has deleted, replaced or shortened it."""

    def truncate(self, size: int) -> None: ...

    def close(self) -> None: ...


class Disk(Protocol):
    @property
    def complaint(self) -> str | None:
        """It names a read that has not ended, if there is one."""

    def names(self) -> list[str]: ...

    def open(self, name: str) -> File:
        """For writing. A missing file is created, durably."""

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        """The result is short only if the file is, or is missing."""

    def size(self, name: str) -> int: ...

    def reserve(self, name: str, size: int) -> None:
        """Lengthen an open file with zeros, for which the space is set aside."""

    def cache(self, name: str, data: bytes) -> None:
        """Write a whole file without flushing it, so that a crash may keep any part."""

    def remove(self, name: str) -> None: ...

    def hold(self) -> None:
        """Make the folder and its lock again, if somebody has deleted them."""

    def new_secret(self) -> int:
        """56 bits that no client can guess."""

    def check_format(self) -> bool:
        """Whether any release has declared the disk its own. A later one raises `NewerFormat`."""

    def declare_format(self) -> None:
        """Have earlier releases refuse the disk. This replaces the archive of format 1."""

    def set_aside(self) -> None:
        """Put everything out of the way, which leaves an empty disk."""

    def close(self) -> None:
        """Close its files too."""


class Put(Struct):
    """The job of a usual sync. It is plain data, so that a host can do it without Python."""

    disk: Disk
    file: File
    offset: int
    data: bytes
    reach: bytes = b""
    """What to cache as `SYNCED` afterwards, if anything."""

    def __call__(self) -> None:
        self.file.put(self.offset, self.data)
        if self.reach:
            with suppress(DiskError):
                self.disk.cache(SYNCED, self.reach)


def read_patiently(disk: Disk, name: str, offset: int = 0, size: int | None = None) -> bytes:
    """Raises `DiskError` only if every attempt fails."""
    for _ in range(READ_ATTEMPTS - 1):
        with suppress(DiskError):
            return disk.read(name, offset, size)
    return disk.read(name, offset, size)

"""What the ledger needs from a disk, real or simulated. Every call may raise `DiskError`."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

from entlink.storage.interface import DiskError, Filed

FORMAT_VERSION = 1


class Corrupt(DiskError):
    """What was read is not what was written."""


class NewerFormat(DiskError):
    """A later release wrote these files. They are left untouched."""

    def __init__(self, what: object, version: int) -> None:
        super().__init__(
            f"{what} has format {version}, and this release reads only up to {FORMAT_VERSION}: "
            "upgrade entlink, or use another data directory"
        )


class LogFile(Protocol):
    def read(self) -> bytes: ...

    def write(self, offset: int, data: bytes | memoryview) -> None:
        """Until `flush` returns, a crash may keep any part of it."""

    def hasten(self, offset: int) -> None:
        """Set the device to work on what was written here, without waiting. Only a hint."""

    def flush(self) -> None: ...

    def truncate(self, size: int) -> None: ...


class Head(NamedTuple):
    """What the last checkpoint left in the archive."""

    generation: int = 0
    """Which log goes with this archive. 0 on a new disk."""
    running_ns: int = 0
    """How long the node had run on this disk."""


class Archive(Protocol):
    def head(self) -> Head: ...

    def commit(self, head: Head, entries: Sequence[Filed], forget_before_ns: int) -> None:
        """In one durable step: forget old entries, file these at `head.running_ns`, set the head.

        If this raises, the step may or may not have been taken.
        """

    def find(self, name: str) -> Filed | None: ...

    def filed_after(self, link: str, position: int, limit: int) -> list[Filed]: ...

    def forgotten_through(self, link: str) -> int: ...


class Disk(Protocol):
    def open(self) -> tuple[Archive, tuple[LogFile, LogFile]]:
        """The archive and both log files, created empty if they are missing."""

    def set_aside(self) -> None:
        """Put everything out of the way, so that the next `open` finds an empty disk."""

    def close(self) -> None: ...

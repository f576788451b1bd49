"""What a node asks of its disk: a log of recent records, and an archive of finished orders."""

from collections.abc import Callable, Iterable
from typing import NamedTuple, Protocol


class DiskError(Exception):
    """The disk is full, failing or corrupt. The message says which, for the operator."""


class Filed(NamedTuple):
    """A finished order."""

    name: str
    link: str
    position: int
    """Its place in the link's archive. Filing the same name again replaces the entry."""
    opened: int
    body: bytes


class Ledger(Protocol):
    def recover(self) -> list[bytes]:
        """The last checkpoint's records and a prefix of those since, with all that were synced."""

    def append(self, record: bytes) -> None:
        """Buffer a record. This does no I/O."""

    def begin_sync(self) -> Callable[[], None]: ...

    def end_sync(self, succeeded: bool) -> None: ...

    @property
    def wants_checkpoint(self) -> bool:
        """Whether the log has grown enough to be replaced."""

    def checkpoint(self, records: Iterable[bytes], now: int) -> None:
        """Atomically replace the log with `records`, and erase the old one, or raise `DiskError`.

        Everything filed so far becomes durable first. Entries filed more than the retention time
        ago, counting only time that the node has run, are forgotten.
        """

    def file(self, entry: Filed) -> None:
        """Add to the archive. It is visible at once, and durable at the next checkpoint."""

    def find(self, name: str) -> Filed | None: ...

    def filed_after(self, link: str, position: int, limit: int) -> list[Filed]:
        """The link's next entries, by position."""

    def forgotten_through(self, link: str) -> int:
        """The highest `opened` among the link's forgotten entries, or 0."""

"""What a node asks of its disk: a log of recent records, and an archive of finished orders."""

from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from hashlib import blake2b
from typing import NamedTuple, Protocol

NOTE = "#"
"""No order's name begins so."""
PINNED = f"{NOTE}!"
"""No bound drops a note whose name begins so, before every record store has it."""


class DiskError(Exception):
    """The disk is full, failing or corrupt. The message says which, for the operator."""


class Damaged(DiskError):
    """An order is in the archive, and cannot be read. Filing it again mends that."""

    def __init__(self, link: str) -> None:
        super().__init__(f"this node's record of the order, on link {link}, is damaged")
        self.link = link


class ArchivedOrder(NamedTuple):
    """A finished order."""

    name: str
    link: str
    position: int
    """Its place in the link's archive. Filing the name again on that link replaces the entry."""
    opened: int
    body: bytes

    @classmethod
    def note(cls, link: str, body: bytes, *, is_pinned: bool = False) -> "ArchivedOrder":
        """An entry that is only for the record stores. No index has it."""
        name = (PINNED if is_pinned else NOTE) + blake2b(body, digest_size=12).hexdigest()
        return cls(name, link, 0, 0, body)

    @property
    def is_note(self) -> bool:
        return self.name[0] == NOTE


class Spool(Protocol):
    """All that a ledger has filed and still keeps, even if it has expired, for one record store."""

    place: int
    """How far the archive's files have been read."""
    is_at_end: bool
    """Whether the last `read` left nothing that had been filed by then."""
    failures: int
    """So many times the next file could not be read. It is skipped in the end."""

    @property
    def cursor(self) -> bytes:
        """With this a later spool goes on from `place`, even after a restart or on an old disk."""

    @property
    def missed_ns(self) -> int:
        """No entry that was filed after this running time has been skipped. It may be `-NEVER`."""

    @property
    def whole_for_ns(self) -> int:
        """How long ago that was, or `NEVER`."""

    def read(self, size: int) -> list[ArchivedOrder]:
        """The next entries, of about so many bytes. It raises no error."""


class Ledger(Protocol):
    @property
    def lacking(self) -> dict[str, int]:
        """For each link with damaged entries, the position after which its peer must resend.

        It is always the same object. Of damage that was found at the start, `find` knows no names.
        """

    @property
    def unread_links(self) -> dict[str, int]:
        """Up to which position each link may have entries in a file that has yet to be read.

        It is always the same object. Take out a link whose peer has sent all of those.
        """

    @property
    def links(self) -> Iterable[str]:
        """Those that have ever had an entry in the archive's files."""

    def recover(self) -> list[bytes]:
        """The last checkpoint's records and a prefix of those since, with all that were synced."""

    def append(self, record: bytes) -> None:
        """Buffer a record. This does no I/O."""

    def begin_sync(self) -> Callable[[], None]:
        """The blocking work that makes the records so far durable, or raises `DiskError`.

        It may run on another thread. Until `end_sync`, begin no other sync, and no checkpoint.
        """

    def end_sync(self, succeeded: bool) -> None:
        """The work has returned or raised. If it failed, its records go with the next sync."""

    @property
    def wants_checkpoint(self) -> bool:
        """Whether the log is damaged or has grown enough, or enough entries wait."""

    @property
    def has_expired_entries(self) -> bool:
        """Whether a checkpoint would forget any."""

    @property
    def has_unreadable_entries(self) -> bool:
        """Whether a catch-up is waiting for any that `keep_house` may yet read."""

    @property
    def complaint(self) -> str | None:
        """It names a read that has not ended, if there is one."""

    def check_log(self) -> bool:
        """Read the log again, but not during a checkpoint. Returns whether it is intact."""

    def keep_house(self, now: int) -> None:
        """Count the time, look for files that are gone, and try again what could not be read."""

    def checkpoint_jobs(
        self, snapshot: Callable[[], Iterable[bytes]], now: int
    ) -> Generator[Callable[[], None], None, None]:
        """Atomically replace the log with a `snapshot`, and erase the old one.

        `storage/jobs.py` says how to run this. Syncs can run beside a `Chore`, but must end
        before the next job is asked for. Any other job is itself a sync: if it succeeds, every
        record from before it was asked for is durable, as the snapshot stands for those.

        Everything filed so far becomes durable first. Entries filed more than the retention time
        ago, counting only time that the node has run, are forgotten. If it fails, it still frees
        what space it can.
        """

    def file(self, entry: ArchivedOrder) -> None:
        """Add to the archive. It is visible at once, and durable at the next checkpoint."""

    def namesakes(self, name: str) -> Mapping[str, ArchivedOrder | None]:
        """The entry of each link that has one, last filed first. None is a damaged one."""

    def find(self, name: str, link: str | None = None) -> ArchivedOrder | None:
        """That link's, or else the last filed. Raises `Damaged`, and no other error."""

    def filed_after(self, link: str, position: int, limit: int) -> list[ArchivedOrder]:
        """The link's next entries, by position, without damaged ones."""

    def gap_after(self, link: str, position: int) -> int:
        """The position after which `filed_after` has left out unreadable entries, or `NEVER`."""

    def last_position(self, link: str) -> int:
        """The highest that the link has in the archive's files, or 0."""

    def size(self, link: str) -> int:
        """Roughly how many entries the link has."""

    def mended(self, link: str, position: int) -> None:
        """All that the peer has after this position has been filed again."""

    def forgotten_through(self, link: str) -> int:
        """The highest `opened` among the link's forgotten entries, or 0."""

    def name_writer(self, run: int) -> None:
        """Give this process a random number, before its first spool."""

    def spool(self, cursors: Iterable[bytes]) -> Spool:
        """It goes on from the furthest of these cursors that is about this ledger."""

    @property
    def is_pinned(self) -> bool:
        """Whether it keeps the usage of an earlier release, which a record store lacks."""

    def pinned_notes(self) -> Iterator[list[bytes]]:
        """The bodies of the notes that it keeps for that reason. Each step reads only a little."""

    @property
    def kept_from(self) -> int:
        """The files before this place have been dropped."""

    def keep_from(self, place: int) -> None:
        """Keep the files from this place on, even once their entries are forgotten.

        There is a bound on that, and a checkpoint that fails deletes them all the same.
        """

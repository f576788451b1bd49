"""The ledger: two log files that take turns, and an archive.

A checkpoint adds to the archive, writes the idle log, and erases the other. The new log says how
far the archive reaches, and writing it is the one atomic step, so the two always agree.
"""

import logging
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from itertools import chain, islice
from pathlib import Path

from msgspec import msgpack

from entlink.model.time import SECOND
from entlink.storage.archive import Archive, Extent
from entlink.storage.directory import Directory
from entlink.storage.disk import FORMAT_VERSION, LOGS, SEGMENT_PREFIX, Corrupt, Disk
from entlink.storage.interface import DiskError, Filed
from entlink.storage.log import LENGTH, Log

CHECKPOINT_BYTES = 256 << 10
"""The log is replaced once it has grown by this much, and by the size of its checkpoint."""
CHECKPOINT_ENTRIES = 128
"""Or once this many entries wait to be archived, which keeps each checkpoint short."""
MAX_EXTRA_FORGOTTEN = 256
"""A checkpoint spends only so many more steps on forgetting than on filing, for the same reason."""
_MIGRATED_AT_ONCE = 4096

_Head = tuple[int, Extent]
"""A checkpoint's first record: how long the node has run on this disk, and the archive."""

_log = logging.getLogger("entlink.storage")


def open_ledger(directory: Path | str, retention_s: float) -> "DiskLedger":
    """The ledger in `directory`, which is created if need be. Raises `DiskError`."""
    return DiskLedger(Directory(Path(directory)), retention_s)


class DiskLedger:
    """Implements `Ledger`. It owns `disk` until `close`."""

    _current_log: Log
    _idle_log: Log

    def __init__(
        self, disk: Disk, retention_s: float, *, checkpoint_bytes: int = CHECKPOINT_BYTES
    ) -> None:
        self._disk = disk
        self._retention_ns = int(retention_s * SECOND)
        self._checkpoint_bytes = checkpoint_bytes
        self._unsynced = bytearray()
        self._syncing: int | None = None  # how many of those bytes
        self._unarchived: dict[str, Filed] = {}
        self._running_ns = 0
        self._counted_until: int | None = None
        self._idle_in_doubt = False
        try:
            self._recovered = self._open_or_start_empty()
        except BaseException:
            disk.close()
            raise
        self.lacking = self._archive.lacking

    def close(self) -> None:
        """Release the disk. What was not synced is lost, as in a crash."""
        self._disk.close()

    def recover(self) -> list[bytes]:
        """The records found at start. They are handed over once, and not kept."""
        records, self._recovered = self._recovered, []
        return records

    def append(self, record: bytes) -> None:
        self._unsynced += LENGTH.pack(len(record)) + record

    def begin_sync(self) -> Callable[[], None]:
        assert self._syncing is None
        self._syncing = len(self._unsynced)
        if not self._syncing:
            return _nothing
        work = self._current_log.begin_append(self._unsynced)
        return partial(self._settle_before, work) if self._idle_in_doubt else work

    def end_sync(self, succeeded: bool) -> None:
        if succeeded and self._syncing:
            del self._unsynced[: self._syncing]
            self._current_log.written()
        self._syncing = None

    @property
    def wants_checkpoint(self) -> bool:
        log = self._current_log
        return (
            log.end - log.checkpoint_end > max(self._checkpoint_bytes, log.checkpoint_end)
            or len(self._unarchived) >= CHECKPOINT_ENTRIES
        )

    def checkpoint(self, records: Iterable[bytes], now: int) -> None:
        assert self._syncing is None
        if self._counted_until is not None:
            self._running_ns += now - self._counted_until
        self._counted_until = now
        archive, entries = self._archive, self._unarchived
        archive.forget(self._running_ns - self._retention_ns, len(entries) + MAX_EXTRA_FORGOTTEN)
        if entries:
            archive.add([(self._running_ns, entry) for entry in entries.values()])
            entries.clear()
        self._advance(records)
        self._idle_log.erase()
        archive.free_space()

    def file(self, entry: Filed) -> None:
        self._unarchived[entry.name] = entry

    def find(self, name: str) -> Filed | None:
        return self._unarchived.get(name) or self._archive.find(name)

    def filed_after(self, link: str, position: int, limit: int) -> list[Filed]:
        recent = self._unarchived
        archived = (e for e in self._archive.filed_after(link, position) if e.name not in recent)
        entries = [e for e in recent.values() if e.link == link and e.position > position]
        entries += islice(archived, limit)
        return sorted(entries, key=lambda entry: (entry.position, entry.name))[:limit]

    def mended(self, link: str, position: int) -> None:
        if link in self.lacking and self.lacking[link] >= position:
            del self.lacking[link]

    def forgotten_through(self, link: str) -> int:
        return self._archive.forgotten_through(link)

    def _advance(self, records: Iterable[bytes]) -> None:
        """Move to the next generation, which starts with `records`."""
        head = msgpack.encode((self._running_ns, self._archive.extent))
        self._idle_in_doubt = True
        self._idle_log.begin(self._current_log.generation + 1, chain([head], records))
        self._idle_in_doubt = False
        self._current_log, self._idle_log = self._idle_log, self._current_log
        self._unsynced.clear()

    def _settle_before(self, work: Callable[[], None]) -> None:
        """A checkpoint that failed may yet have reached the disk, and would hide later records."""
        self._idle_log.spoil()
        self._idle_in_doubt = False
        work()

    def _open_or_start_empty(self) -> list[bytes]:
        try:
            return self._open()
        except Corrupt as cause:
            _log.error(
                "%s: %s. Setting the files aside, and starting empty to catch up from peers",
                self._disk,
                cause,
            )
            self._disk.set_aside()
            self._running_ns = 0
            return self._open()

    def _open(self) -> list[bytes]:
        logs = [Log(self._disk, name) for name in reversed(LOGS)]
        logs.sort(key=lambda log: (log.version, log.generation))
        self._idle_log, self._current_log = logs
        version = self._current_log.version
        if version > 1:
            head, *records = self._replay()
            self._running_ns, extent = msgpack.decode(head, type=_Head)
            self._archive = Archive(self._disk, extent)
        else:
            records = self._migrate() if version else self._start_empty()
        if version < FORMAT_VERSION:  # earlier releases must refuse the records that follow
            self._advance(records)
        self._idle_log.erase()
        with suppress(DiskError):  # a node can start on a full disk
            self._disk.declare_format()
        return records

    def _replay(self) -> list[bytes]:
        records, damaged_at = self._current_log.recover()
        if damaged_at is not None:
            _log.error(
                "%s: the log is damaged at byte %d. Dropping what follows, to catch up from peers",
                self._disk,
                damaged_at,
            )
        return records

    def _start_empty(self) -> list[bytes]:
        self._disk.check_format()
        has_archive = any(name.startswith(SEGMENT_PREFIX) for name in self._disk.names())
        if has_archive or not (self._current_log.is_blank and self._idle_log.is_blank):
            raise Corrupt("the log's checkpoint is damaged or missing")
        self._archive = Archive(self._disk, Extent(self._disk.new_secret()))
        return []

    def _migrate(self) -> list[bytes]:
        """From format 1, in which the archive said whose turn it was."""
        with self._disk.old_archive() as old:
            if self._idle_log.version and self._idle_log.generation == old.generation:
                self._current_log, self._idle_log = self._idle_log, self._current_log
            if self._current_log.generation != old.generation:
                raise Corrupt(f"the log of generation {old.generation} is damaged or missing")
            self._running_ns = old.running_ns
            extent = Extent(self._disk.new_secret(), forgotten=old.forgotten)
            self._archive = Archive(self._disk, extent)
            while rows := list(islice(old.rows, _MIGRATED_AT_ONCE)):
                self._archive.add(rows)
        return self._replay()


def _nothing() -> None:
    pass

"""The ledger: two log files that take turns, and an archive that says whose turn it is.

A checkpoint writes the idle file, commits the archive with the new generation number, and erases
the other file. The commit is the one atomic step, so the log and the archive always agree.
"""

import logging
from collections.abc import Callable, Iterable
from pathlib import Path

from entlink.model.time import SECOND
from entlink.storage.directory import Directory
from entlink.storage.disk import Corrupt, Disk, Head
from entlink.storage.interface import Filed
from entlink.storage.log import Log, packed

CHECKPOINT_BYTES = 256 << 10
"""The log is replaced once it has grown by this much, and by the size of its checkpoint."""
CHECKPOINT_ENTRIES = 32
"""Or once this many entries wait to be archived, which keeps each checkpoint short."""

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
        self._unsynced: list[bytes] = []
        self._unarchived: dict[str, Filed] = {}
        self._counted_until: int | None = None
        self._head = Head()
        self._head_in_doubt = False
        try:
            self._recovered = self._open_or_start_empty()
        except BaseException:
            disk.close()
            raise

    def close(self) -> None:
        """Release the disk. What was not synced is lost, as in a crash."""
        self._disk.close()

    def recover(self) -> list[bytes]:
        """The records found at start. They are handed over once, and not kept."""
        records, self._recovered = self._recovered, []
        return records

    def append(self, record: bytes) -> None:
        self._unsynced.append(packed(record))

    def begin_sync(self) -> Callable[[], None]:
        self._taken = len(self._unsynced)
        data = b"".join(self._unsynced)

        def sync() -> None:
            if data:
                if self._head_in_doubt:
                    self._settle_head()
                self._current_log.append(data)

        return sync

    def end_sync(self, succeeded: bool) -> None:
        if succeeded:
            del self._unsynced[: self._taken]

    @property
    def wants_checkpoint(self) -> bool:
        log = self._current_log
        return (
            log.end - log.checkpoint_end > max(self._checkpoint_bytes, log.checkpoint_end)
            or len(self._unarchived) >= CHECKPOINT_ENTRIES
        )

    def checkpoint(self, records: Iterable[bytes], now: int) -> None:
        ran_ns = 0 if self._counted_until is None else now - self._counted_until
        self._advance(records, self._head.running_ns + ran_ns)
        self._counted_until = now
        self._idle_log.erase()

    def file(self, entry: Filed) -> None:
        self._unarchived[entry.name] = entry

    def find(self, name: str) -> Filed | None:
        return self._unarchived.get(name) or self._archive.find(name)

    def filed_after(self, link: str, position: int, limit: int) -> list[Filed]:
        recent = self._unarchived
        archived = self._archive.filed_after(link, position, limit + len(recent))
        entries = [entry for entry in archived if entry.name not in recent]
        entries += [e for e in recent.values() if e.link == link and e.position > position]
        return sorted(entries, key=lambda entry: (entry.position, entry.name))[:limit]

    def forgotten_through(self, link: str) -> int:
        return self._archive.forgotten_through(link)

    def _advance(self, records: Iterable[bytes], running_ns: int) -> None:
        """Move to the next generation, which starts with `records`."""
        if self._head_in_doubt:
            self._settle_head()
        head = Head(self._head.generation + 1, running_ns)
        self._idle_log.begin(head.generation, records)
        self._head_in_doubt = True
        self._archive.commit(head, list(self._unarchived.values()), running_ns - self._retention_ns)
        self._head, self._head_in_doubt = head, False
        self._current_log, self._idle_log = self._idle_log, self._current_log
        self._unsynced.clear()
        self._unarchived.clear()

    def _settle_head(self) -> None:
        """A commit that failed may yet have reached the disk. Undo that before writing a log."""
        self._archive.commit(self._head, [], forget_before_ns=0)
        self._head_in_doubt = False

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
            return self._open()

    def _open(self) -> list[bytes]:
        self._archive, files = self._disk.open()
        self._head = self._archive.head()
        turn = self._head.generation % 2
        self._current_log, self._idle_log = Log(files[turn]), Log(files[1 - turn])
        records: list[bytes] = []
        if self._head.generation:
            records, damaged_at = self._current_log.recover(self._head.generation)
            if damaged_at is not None:
                _log.error(
                    "%s: the log is damaged at byte %d. Dropping what follows, to catch up from "
                    "peers",
                    self._disk,
                    damaged_at,
                )
        elif self._current_log.is_blank and self._idle_log.is_blank:
            self._advance([], running_ns=0)
        else:
            raise Corrupt("there is a log, but its archive is missing or empty")
        self._current_log.erase_tail()
        self._idle_log.erase()
        return records

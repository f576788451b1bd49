"""Two log files that take turns. A checkpoint writes the idle one, and then erases the other.

The idle log is kept as long as the other, so that a checkpoint can free a disk that the log fills.
"""

import logging
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

from entlink.storage.disk import LOGS, Disk
from entlink.storage.interface import DiskError
from entlink.storage.log import MAX_IDLE_BYTES, LogFile

_log = logging.getLogger("entlink.storage")


class LogPair:
    """Opening and reading the logs changes neither. Call `recover` before any write."""

    def __init__(self, disk: Disk) -> None:
        logs = [LogFile(disk, name) for name in reversed(LOGS)]
        self._idle, self.current = sorted(logs, key=lambda log: (log.version, log.generation))
        self._disk = disk
        self._is_rewritten = self._idle_in_doubt = False
        self._reserved_for = 0

    @property
    def is_blank(self) -> bool:
        return self.current.was_blank and self._idle.was_blank

    def choose(self, generation: int) -> bool:
        """Make the log of this generation the current one. Returns whether there is such a log."""
        if self._idle.version and self._idle.generation == generation:
            self.current, self._idle = self._idle, self.current
        return self.current.generation == generation

    def recover(self) -> list[bytes]:
        """The current log's intact records."""
        records, damaged_at = self.current.recover()
        if damaged_at is not None:
            _log.error(
                "%s: the log is damaged at byte %d. Dropping what follows, to catch up from peers",
                self._disk,
                damaged_at,
            )
        return records

    def write(self) -> bool:
        """Write the unsynced frames with no flush. Returns whether that was possible."""
        if not self._is_rewritten or self._idle_in_doubt:
            return False  # A frame could revive a torn tail, or be hidden by a failed checkpoint.
        try:
            self.current.write()
        except DiskError:
            return False
        return True

    def begin_sync(self) -> Callable[[], None]:
        """The work that makes the unsynced frames durable. After it, call `current.end_sync`."""
        work = self.current.begin_sync()
        is_ready = self._is_rewritten and not self._idle_in_doubt
        if is_ready and self.current.reach <= self._reserved_for:
            return work
        return partial(self._prepare_for, work)

    def advance(self, records: Iterable[bytes]) -> None:
        """Atomically move to the next generation, which starts with `records`."""
        self._rewrite_once()
        self._idle_in_doubt = True
        self._idle.begin(self.current.generation + 1, records)
        self._idle_in_doubt = False
        self.current, self._idle = self._idle, self.current

    def erase_idle(self, spare_bytes: int = MAX_IDLE_BYTES) -> None:
        """Each file keeps up to `spare_bytes` of its space, or what it needs if that is more."""
        self._rewrite_once()
        self._idle.erase()
        self.current.shrink(spare_bytes)
        self._reserved_for = self.current.reach
        self._idle.shrink(max(spare_bytes, self._reserved_for))
        with suppress(DiskError):
            self._idle.reserve(self._reserved_for)

    def _rewrite_once(self) -> None:
        """Make the disk hold what the start read, before anything builds on that.

        After a failed sync, Linux keeps the new pages readable but never writes them. The current
        log goes first, because the idle one may hold the only checkpoint that the disk really has.
        """
        if not self._is_rewritten:
            self.current.rewrite()
            self._idle.erase()
            self._is_rewritten = True

    def _prepare_for(self, work: Callable[[], None]) -> None:
        self._rewrite_once()
        if self._idle_in_doubt:  # A failed checkpoint may be whole, and would hide later records.
            self._idle.spoil()
            self._idle_in_doubt = False
        if (reach := self.current.reach) > self._reserved_for:
            self._idle.reserve(reach)
            self._reserved_for = reach
        work()

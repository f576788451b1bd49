"""Two log files that take turns. A checkpoint writes the idle one, and then erases the other.

The idle log is kept as long as the other, so that a checkpoint can free a disk that the log fills.
"""

import logging
import struct
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from zlib import crc32

from entlink.storage.disk import LOGS, SYNCED, Disk
from entlink.storage.interface import DiskError
from entlink.storage.jobs import Job
from entlink.storage.log import MAX_IDLE_BYTES, LogFile

_REACH = struct.Struct("!QQ")
"""A generation, and how far its log has been synced."""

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

    @property
    def are_in_place(self) -> bool:
        return self.current.is_in_place and self._idle.is_in_place

    def choose(self, generation: int) -> bool:
        """Make the log of this generation the current one. Returns whether there is such a log."""
        if self._idle.version and self._idle.generation == generation:
            self.current, self._idle = self._idle, self.current
        return self.current.generation == generation

    def recover(self) -> list[bytes]:
        """The current log's intact records."""
        records, damaged_at = self.current.recover()
        if damaged_at is None and self._read_reach() > (self.current.generation, self.current.end):
            damaged_at = self.current.end
        if damaged_at is not None:
            _log.error(
                "%s: the log is damaged at byte %d. Dropping what follows, to catch up from peers",
                self._disk,
                damaged_at,
            )
        return records

    def note_reach(self) -> None:
        """Let a start tell synced frames that are gone from a torn one. This flushes nothing."""
        if self._is_rewritten:
            with suppress(DiskError):
                self._disk.cache(SYNCED, self._reach_note(self.current.end))

    def prepare_frame(self, records: bytearray, *, notes_reach: bool) -> Job:
        """The work that makes these records durable. If it succeeds, call `current.advance`."""
        work = self.current.prepare_frame(records)
        if notes_reach:
            work.reach = self._reach_note(self.current.next_end)
        is_ready = self._is_rewritten and not self._idle_in_doubt
        if is_ready and work.offset + len(work.data) <= self._reserved_for:
            return work
        return partial(self._prepare_for, work)

    def advance(self, records: Iterable[bytes]) -> None:
        """Atomically move to the next generation, which starts with `records`."""
        self._idle.reopen_if_lost()
        self._rewrite_once()
        self._idle_in_doubt = True
        self._idle.begin(self.current.generation + 1, records)
        self._idle_in_doubt = False
        self.current, self._idle = self._idle, self.current

    def fit_current(self, spare_bytes: int = MAX_IDLE_BYTES) -> None:
        """It keeps up to `spare_bytes` of its space, or what it needs if that is more."""
        self.current.shrink(spare_bytes)
        self._reserved_for = self.current.reach

    def erase_idle(self, spare_bytes: int = MAX_IDLE_BYTES) -> None:
        """After an `advance`, this leaves the current log alone."""
        self._idle.reopen_if_lost()
        self._rewrite_once()
        self._idle.erase()
        self._idle.shrink(max(spare_bytes, self._reserved_for))
        with suppress(DiskError):
            self._idle.reserve(self._reserved_for)

    def tidy(self, spare_bytes: int = MAX_IDLE_BYTES) -> None:
        """Both of those, when no sync runs."""
        self._idle.reopen_if_lost()
        self._rewrite_once()
        self.fit_current(spare_bytes)
        self.erase_idle(spare_bytes)

    def _reach_note(self, end: int) -> bytes:
        data = _REACH.pack(self.current.generation, end)
        return data + crc32(data).to_bytes(4)

    def _read_reach(self) -> tuple[int, ...]:
        with suppress(DiskError):
            data = self._disk.read(SYNCED)
            if data[_REACH.size :] == crc32(data[: _REACH.size]).to_bytes(4):
                return _REACH.unpack_from(data)
        return 0, 0

    def _rewrite_once(self) -> None:
        """Make the disk hold what the start read, before anything builds on that.

        After a failed sync, Linux keeps the new pages readable but never writes them. The current
        log goes first, because the idle one may hold the only checkpoint that the disk really has.
        """
        if not self._is_rewritten:
            self.current.rewrite()
            self._idle.erase()
            self._is_rewritten = True

    def _prepare_for(self, work: Job) -> None:
        self._idle.reopen_if_lost()
        self._rewrite_once()
        if self._idle_in_doubt:  # A failed checkpoint may be whole, and would hide later records.
            self._idle.spoil()
            self._idle_in_doubt = False
        if (reach := self.current.reach) > self._reserved_for:
            self._idle.reserve(reach)
            self._reserved_for = reach
        work()

"""The ledger: two log files that take turns, and an archive.

A checkpoint adds to the archive, writes the idle log, and erases the other. The new log says how
far the archive reaches, and writing it is the one atomic step, so the two always agree.
"""

import logging
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from itertools import islice
from operator import methodcaller
from pathlib import Path
from typing import TypeVar

from msgspec import Struct, msgpack

from entlink.model.slotted import Slotted
from entlink.model.time import NEVER, SECOND
from entlink.storage.archive import Archive, Extent
from entlink.storage.directory import Directory
from entlink.storage.disk import (
    FORMAT_VERSION,
    SEGMENT_PREFIX,
    Corrupt,
    Disk,
    ForeignDisk,
    NewerFormat,
)
from entlink.storage.index import NameIndex
from entlink.storage.interface import PINNED, ArchivedOrder, Damaged, DiskError
from entlink.storage.jobs import Chore, Job, Jobs, run
from entlink.storage.log import LENGTH
from entlink.storage.log_pair import LogPair
from entlink.storage.spool import ArchiveSpool

CHECKPOINT_BYTES = 256 << 10
"""The log is replaced once it has grown by this much, and by the size of its checkpoint."""
CHECKPOINT_ENTRIES = 128
"""Or once this many entries wait to be archived, which keeps each checkpoint short."""
MAX_EXTRA_FORGOTTEN = 256
"""A checkpoint spends only so many more steps on forgetting than on filing, for the same reason."""
_PINNED_STEP_BYTES = 64 << 10
_is_pinned = methodcaller("startswith", PINNED)
_CHECK_FILES_NS = 60 * SECOND

Snapshot = Callable[[], Iterable[bytes]]

_log = logging.getLogger("entlink.storage")


class Head(Struct, array_like=True):
    """A checkpoint's first record."""

    running_ns: int
    """How long the node has run on this disk."""
    extent: Extent
    owner: str = ""
    unarchived: list[ArchivedOrder] = []
    """Those for which the archive had no room."""


_Head = TypeVar("_Head", bound=Head)


def open_ledger(directory: Path | str, retention_s: float, *, owner: str = "") -> "DiskLedger":
    """The ledger in `directory`, which is created if need be. Raises `DiskError`."""
    return DiskLedger(Directory(Path(directory)), retention_s, owner=owner)


def read_checkpoint(
    disk: Disk, logs: LogPair, owner: str, kind: type[_Head]
) -> tuple[_Head, list[bytes]]:
    """The current log's head and records. A disk that names another `owner` is refused."""
    try:
        disk.check_format()
    except NewerFormat:
        raise
    except DiskError as error:  # The log says the format too.
        _log.error("%s", error)
    first, *records = logs.recover()
    head = msgpack.decode(first, type=kind)
    if owner and head.owner not in ("", owner):
        raise ForeignDisk(f"{disk} is the disk of {head.owner}, and not of {owner}")
    return head, records


def set_aside(disk: Disk, cause: Corrupt) -> None:
    _log.error(
        "%s: %s. Setting the files aside, and starting empty to catch up from peers", disk, cause
    )
    disk.set_aside()


class DiskLedger(metaclass=Slotted):
    """Implements `Ledger`. It owns `disk` until `close`."""

    def __init__(
        self,
        disk: Disk,
        retention_s: float,
        *,
        checkpoint_bytes: int = CHECKPOINT_BYTES,
        owner: str = "",
    ) -> None:
        """A disk that names another `owner` raises `ForeignDisk`. With none, any will do."""
        self.owner = owner
        self._disk = disk
        self._retention_ns = int(retention_s * SECOND)
        self._checkpoint_bytes = checkpoint_bytes
        self._unframed = bytearray()
        self._syncing = 0  # how many of those bytes
        self._is_syncing = self._is_checkpointing = self._is_log_damaged = self._has_synced = False
        self._notes_reach = True
        self._unarchived: dict[str, dict[str, ArchivedOrder]] = {}  # by name and link
        self._carried: dict[ArchivedOrder, int] = {}  # since when each has found no room
        self._recent: list[ArchivedOrder] = []  # the unarchived ones, and any that they replace
        self._running_ns = 0
        self._counted_until: int | None = None
        self._has_more_to_forget = False
        try:
            self._recovered = self._open_or_start_empty()
            self._file_names = set(disk.names())
        except BaseException:
            disk.close()
            raise
        self._check_files_at = self._running_ns + _CHECK_FILES_NS
        self.lacking, self.unread_links = self._archive.lacking, self._archive.unread_links

    def close(self) -> None:
        """Release the disk. What was not written is lost, as in a kill."""
        if self._has_synced and not (self._is_syncing or self._is_checkpointing):
            self._logs.note_reach()
        self._disk.close()

    @property
    def links(self) -> Iterable[str]:
        return self._archive.extent.forgotten

    @property
    def name_index(self) -> NameIndex:
        return self._archive.names

    @property
    def unarchived_names(self) -> Iterable[str]:
        """Those that are filed, and are not yet in the index."""
        return self._unarchived

    def recover(self) -> list[bytes]:
        """The records found at start. They are handed over once, and not kept."""
        records, self._recovered = self._recovered, []
        return records

    def append(self, record: bytes) -> None:
        self._unframed += LENGTH.pack(len(record)) + record

    def begin_sync(self) -> Job:
        assert not self._is_syncing
        self._is_syncing, self._syncing = True, len(self._unframed)
        if not self._syncing:
            return _nothing
        work = self._logs.prepare_frame(self._unframed, notes_reach=self._notes_reach)
        self._has_synced, self._notes_reach = True, False
        return work

    def end_sync(self, succeeded: bool) -> None:
        self._is_syncing = False
        if succeeded and self._syncing:
            self._logs.current.advance()
            del self._unframed[: self._syncing]

    @property
    def wants_checkpoint(self) -> bool:
        log = self._logs.current
        return (
            log.end - log.checkpoint_end > max(self._checkpoint_bytes, log.checkpoint_end)
            or len(self._unarchived) >= CHECKPOINT_ENTRIES
            or self._has_more_to_forget
            or self._is_log_damaged
        )

    @property
    def has_expired_entries(self) -> bool:
        archive, expiry_ns = self._archive, self._running_ns - self._retention_ns
        return archive.has_entries_before(expiry_ns) or archive.keeps_too_much

    @property
    def has_unreadable_entries(self) -> bool:
        return self._archive.has_unreadable_entries

    @property
    def complaint(self) -> str | None:
        return self._disk.complaint

    def check_log(self) -> bool:
        try:
            if not (self._logs.current.is_in_place and self._logs.current.is_intact()):
                self._note_log_damage("the log is damaged")
        except DiskError as error:
            self._note_log_damage(str(error))
        return not self._is_log_damaged

    def keep_house(self, now: int) -> None:
        self._count_time(now)
        self._archive.recheck()
        self._notes_reach = True
        if not (self._is_syncing or self._is_checkpointing):
            self._check_files()

    def checkpoint(self, records: Iterable[bytes], now: int) -> None:
        """Do all of a checkpoint on this thread, or raise `DiskError`."""
        run(self.checkpoint_jobs(list(records).copy, now))

    def checkpoint_jobs(self, snapshot: Snapshot, now: int) -> Jobs:
        assert not (self._is_syncing or self._is_checkpointing)
        self._count_time(now)
        self._check_files()
        self._is_checkpointing = True
        try:
            yield from self._checkpoint(snapshot)
        finally:
            self._is_checkpointing = False

    def file(self, entry: ArchivedOrder) -> None:
        self._unarchived.setdefault(entry.name, {})[entry.link] = entry
        self._recent.append(entry)

    def namesakes(self, name: str) -> Mapping[str, ArchivedOrder | None]:
        archived = self._archive.namesakes(name)
        if recent := self._unarchived.get(name):
            return {**recent, **archived, **recent}
        return archived

    def find(self, name: str, link: str | None = None) -> ArchivedOrder | None:
        for on_link, entry in self.namesakes(name).items():
            if link in (None, on_link):
                if entry is None:
                    raise Damaged(on_link)
                return entry
        return None

    def filed_after(self, link: str, position: int, limit: int) -> list[ArchivedOrder]:
        recent, archived = self._unarchived, self._archive.filed_after(link, position)
        later = (e for e in self._waiting() if e.link == link and e.position > position)
        entries = [entry for entry in later if not entry.is_note]
        entries += islice((e for e in archived if link not in recent.get(e.name, ())), limit)
        return sorted(entries, key=lambda entry: (entry.position, entry.name))[:limit]

    def gap_after(self, link: str, position: int) -> int:
        return self._archive.gap_after(link, position)

    def last_position(self, link: str) -> int:
        return self._archive.last_position(link)

    def size(self, link: str) -> int:
        return self._archive.size(link) + sum(link in each for each in self._unarchived.values())

    def mended(self, link: str, position: int) -> None:
        if link in self.lacking and self.lacking[link] >= position:
            del self.lacking[link]

    def forgotten_through(self, link: str) -> int:
        return self._archive.forgotten_through(link)

    def name_writer(self, run: int) -> None:
        self._archive.name_writer(run)

    def spool(self, cursors: Iterable[bytes]) -> ArchiveSpool:
        return ArchiveSpool(self._archive, lambda: self._recent, lambda: self._running_ns, cursors)

    @property
    def kept_from(self) -> int:
        return self._archive.kept

    def keep_from(self, place: int) -> None:
        self._archive.wanted = place

    @property
    def is_pinned(self) -> bool:
        return self._archive.is_pinned or any(map(_is_pinned, self._unarchived))

    def pinned_notes(self) -> Iterator[list[bytes]]:
        """The conversion of an old disk has pinned their places, and not the notes themselves."""
        waiting = [each.body for each in self._waiting() if _is_pinned(each.name)]
        spool = self.spool(())
        while spool.place < self._archive.pinned_until:
            yield [each.body for each in spool.read(_PINNED_STEP_BYTES) if not each.link]
        if waiting:
            yield waiting

    def pin(self) -> None:
        """As `Archive.pin`, for all that has been filed. It counts from the next checkpoint."""
        self.checkpoint([], now=0)
        self._archive.pin()

    def note_missed(self, whole_for_ns: int) -> None:
        """Its entries are from another ledger, whose spool was whole for only so long."""
        missed_ns = self._running_ns - whole_for_ns
        self._archive.unwritten_ns = max(self._archive.unwritten_ns, missed_ns)

    def _check_files(self) -> None:
        names_before = self._file_names
        with suppress(DiskError):
            self._disk.hold()
            self._file_names = set(self._disk.names())
        if not self._logs.are_in_place:
            self._note_log_damage("a log file was deleted, replaced or shortened")
        has_lost_files = self._is_log_damaged or not names_before <= self._file_names
        if has_lost_files or self._archive.is_tail_lost or self._running_ns >= self._check_files_at:
            self._check_files_at = self._running_ns + _CHECK_FILES_NS
            self._archive.check_files()

    def _note_log_damage(self, damage: str) -> None:
        if not self._is_log_damaged:
            _log.error("%s: %s. Writing a new log", self._disk, damage)
        self._is_log_damaged = True

    def _checkpoint(self, snapshot: Snapshot) -> Jobs:
        expiry_ns = self._running_ns - self._retention_ns
        self._forget_carried(expiry_ns)
        archive, entries, self._recent = self._archive, self._waiting(), self._waiting()
        archive.forget(expiry_ns, len(entries) + MAX_EXTRA_FORGOTTEN)
        self._has_more_to_forget = self.has_expired_entries
        try:
            if entries:
                has_pinned = any(map(_is_pinned, self._unarchived))
                yield from archive.add([(self._running_ns, entry) for entry in entries])
                if has_pinned:
                    archive.pin()
                self._carried = {}
                while entries:
                    self._stop_waiting(entries.pop())
                self._recent = self._waiting()
            yield from self._replace_log(snapshot)
        except DiskError as error:
            archive.forget(expiry_ns, NEVER)
            archive.keep_nothing()
            self._carried = {e: self._carried.get(e, self._running_ns) for e in entries}
            if entries:  # The idle log has space of its own, and the other may be large.
                with suppress(DiskError):
                    yield from self._replace_log(snapshot)
            archive.drop_forgotten()
            yield partial(self._free_space, error)

    def _free_space(self, error: DiskError) -> None:
        """It is no chore, as it shrinks the log. So it must fail, or it would count as a sync."""
        self._archive.tidy()
        with suppress(DiskError):
            self._logs.tidy(spare_bytes=0)
        raise error

    def _stop_waiting(self, entry: ArchivedOrder) -> bool:
        """Returns whether the entry was waiting. A later one may have replaced it."""
        if (by_link := self._unarchived.get(entry.name, {})).get(entry.link) != entry:
            return False
        del by_link[entry.link]
        if not by_link:
            del self._unarchived[entry.name]
        return True

    def _count_time(self, now: int) -> None:
        if self._counted_until is not None:
            self._running_ns += now - self._counted_until
        self._counted_until = now

    def _waiting(self) -> list[ArchivedOrder]:
        return [entry for by_link in self._unarchived.values() for entry in by_link.values()]

    def _forget_carried(self, before_ns: int) -> None:
        for entry in [entry for entry, since in self._carried.items() if since < before_ns]:
            since = self._carried.pop(entry)
            if self._stop_waiting(entry):
                self._archive.forget_unarchived(entry, since)

    def _replace_log(self, snapshot: Snapshot) -> Jobs:
        """Move to the next generation, which starts with the snapshot."""
        assert not self._is_syncing
        logs, archive = self._logs, self._archive
        head = Head(self._running_ns, archive.extent, self.owner, self._waiting())
        records, covered = [msgpack.encode(head), *snapshot()], len(self._unframed)
        old_log = logs.current
        archive.drop_forgotten()

        def write() -> None:
            logs.advance(records)
            logs.fit_current()

        def tidy() -> None:
            logs.erase_idle()
            archive.tidy()
            with suppress(DiskError):
                self._disk.declare_format()

        try:
            yield write
        finally:
            if logs.current is not old_log:
                self._is_log_damaged = False
                del self._unframed[:covered]
        yield Chore(tidy)

    def _open_or_start_empty(self) -> list[bytes]:
        try:
            return self._open()
        except Corrupt as cause:
            set_aside(self._disk, cause)
            return self._open()

    def _open(self) -> list[bytes]:
        self._logs = LogPair(self._disk)
        if not (version := self._logs.current.version):
            records = self._start_empty()
        elif version == FORMAT_VERSION:
            records = self._resume()
        else:
            raise DiskError(f"{self._disk} has format {version}, and must be converted first")
        with suppress(DiskError):
            self._disk.declare_format()
        return records

    def _resume(self) -> list[bytes]:
        head, records = read_checkpoint(self._disk, self._logs, self.owner, Head)
        self.owner, self._running_ns = self.owner or head.owner, head.running_ns
        with suppress(DiskError):  # A node can start on a full disk. Its syncs try this again.
            self._logs.tidy()
        self._archive = Archive(self._disk, head.extent, head.running_ns)
        for entry in head.unarchived:
            self.file(entry)
        if self.owner != head.owner:
            with suppress(DiskError):
                run(self._replace_log(records.copy))
        return records

    def _start_empty(self) -> list[bytes]:
        was_used = self._disk.check_format()
        has_archive = any(name.startswith(SEGMENT_PREFIX) for name in self._disk.names())
        if was_used or has_archive or not self._logs.is_blank:
            raise Corrupt("the log's checkpoint is damaged or missing")
        self._archive = Archive(self._disk, Extent(self._disk.new_secret()))
        run(self._replace_log(list))
        return []


def _nothing() -> None:
    pass

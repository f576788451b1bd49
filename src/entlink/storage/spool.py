"""Reads the archive in the order in which it was written, for one record store.

The store keeps a *cursor*, which says how far it has got. A restored disk writes other entries at
the same places, so a cursor also names the last few processes that wrote up to its place.
"""

import logging
from collections.abc import Callable, Iterable
from contextlib import suppress

from msgspec import DecodeError, Struct, msgpack

from entlink.model.time import NEVER
from entlink.storage.archive import Archive
from entlink.storage.interface import ArchivedOrder, DiskError

_NAMED_WRITERS = 4
_ATTEMPTS = 30

_log = logging.getLogger("entlink.storage")


class _Cursor(Struct, array_like=True):
    reached: dict[int, int]
    """By writer, the place before which the store has what that process knew of the archive."""
    missed_ns: int
    """It may lack entries that were filed by this running time."""


class ArchiveSpool:
    """Implements `Spool`."""

    def __init__(
        self,
        archive: Archive,
        recent: Callable[[], list[ArchivedOrder]],
        running_ns: Callable[[], int],
        cursors: Iterable[bytes],
    ) -> None:
        """`recent` gives a list that only grows, until a checkpoint replaces it."""
        self.place, self._missed_ns = 0, -NEVER
        self.is_at_end = False
        self._archive = archive
        self._get_recent = recent
        self._running_ns = running_ns
        self._read_early: set[ArchivedOrder] = set()  # before a checkpoint wrote them
        self._recent: list[ArchivedOrder] = []
        self._recent_read = 0
        self._hole_ns = -NEVER
        """The entries that were skipped just before `place` had been filed by this time."""
        self.failures = 0
        ends = archive.ends_of_writers()
        for data in cursors:
            with suppress(DecodeError):
                cursor = msgpack.decode(data, type=_Cursor)
                known = (min(at, ends[run]) for run, at in cursor.reached.items() if run in ends)
                if (place := max(known, default=0)) > self.place:
                    self.place, self._missed_ns = place, min(cursor.missed_ns, running_ns())

    @property
    def cursor(self) -> bytes:
        reached = {}
        for run, end in self._archive.ends_of_writers().items():
            reached[run] = min(end, self.place)
            if end > self.place:
                break
        last = dict(list(reached.items())[-_NAMED_WRITERS:])
        return msgpack.encode(_Cursor(last, max(self._missed_ns, self._hole_ns)))

    @property
    def missed_ns(self) -> int:
        return max(self._missed_ns, self._hole_ns, self._archive.unwritten_ns)

    @property
    def whole_for_ns(self) -> int:
        return NEVER if self.missed_ns == -NEVER else self._running_ns() - self.missed_ns

    def read(self, size: int) -> list[ArchivedOrder]:
        archive = self._archive
        if self.place < (first := archive.first_kept(self.place)):
            self.place, self._hole_ns = first, max(self._hole_ns, archive.dropped_ns)
        entries = self._read_files(size) if self.place < archive.end else []
        self.is_at_end = self.place == archive.end
        if self.is_at_end:
            self._missed_ns, self._hole_ns = max(self._missed_ns, self._hole_ns), -NEVER
            entries += self._read_recent()
        return entries

    def _read_recent(self) -> list[ArchivedOrder]:
        if (recent := self._get_recent()) is not self._recent:
            self._recent, self._recent_read = recent, 0
            self._read_early.intersection_update(recent)
        entries = [entry for entry in recent[self._recent_read :] if entry not in self._read_early]
        self._recent_read = len(recent)
        self._read_early.update(entries)
        return entries

    def _read_files(self, size: int) -> list[ArchivedOrder]:
        try:
            rows, reached = self._archive.rows_from(self.place, size)
        except DiskError as error:
            self.failures += 1
            if self.failures < _ATTEMPTS:
                return []
            _log.error("%s. A record store may miss some orders", error)
            rows, reached = [], self._archive.end_of_file(self.place)
        self.failures, entries = 0, []
        for place, following, (filed_ns, entry) in rows:
            hole_ns = NEVER if place > self.place else self._hole_ns
            self._missed_ns = max(self._missed_ns, min(hole_ns, filed_ns))
            self.place, self._hole_ns = following, -NEVER
            if entry not in self._read_early:
                entries.append(entry)
        if self.place < reached:
            self.place, self._hole_ns = reached, self._running_ns()
        return entries

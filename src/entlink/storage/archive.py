"""Finished orders: a stream of entries on the disk, indexes in memory, and what they have lost.

A start checks every entry, and each later read checks it again. Damage costs only the entries that
it touches, and their links are `lacking` until their peers have sent them again.
"""

import logging
from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from contextlib import suppress
from zlib import crc32

from msgspec import Struct

from entlink.storage.disk import Disk
from entlink.storage.index import Batch, LinkIndex, Listed, Listing, NameIndex, Row
from entlink.storage.interface import Damaged, DiskError, Filed
from entlink.storage.segments import Segments, scan

_USUAL_ENTRY_BYTES = 200

_log = logging.getLogger("entlink.storage")


class Extent(Struct, array_like=True):
    """What a checkpoint says of the archive."""

    secret: int
    floor: int = 0
    """The place of the oldest entry that is not forgotten."""
    end: int = 0
    forgotten: dict[str, int] = {}
    """`forgotten_through`, for every link that has ever had an entry."""
    lacking: dict[str, int] = {}
    holes: list[tuple[int, int]] = []
    """Damaged spans of unknown entries, which a start has already made up for in `lacking`."""


class Archive:
    def __init__(self, disk: Disk, extent: Extent) -> None:
        self.lacking = extent.lacking
        self._disk = disk
        self._secret, self._floor, self._forgotten = extent.secret, extent.floor, extent.forgotten
        self._segments = Segments(disk, extent.end)
        self._names = NameIndex((extent.end - extent.floor) // _USUAL_ENTRY_BYTES, extent.secret)
        self._links: defaultdict[str, LinkIndex] = defaultdict(LinkIndex)
        self._batches: deque[Batch] = deque()
        self._damaged: dict[int, str] = {}  # the link of each place that has failed since the start
        self._holes: list[tuple[int, int]] = []
        self._tail = Listing()  # of the file that is being written
        self._check_and_index(extent.holes)

    @property
    def extent(self) -> Extent:
        forgotten = dict.fromkeys(self._links, 0) | self._forgotten
        span = self._floor, self._segments.end
        return Extent(self._secret, *span, forgotten, self.lacking, self._holes)

    def find(self, name: str) -> Filed | None:
        for place in self._names.places(self._names.key(name)):
            if place < self._floor:
                break
            entry = None
            with suppress(DiskError):
                entry = self._segments.entry_at(place)
            if entry is None:
                if place not in self._damaged:
                    self._note_damage(*self._owner_of(place), place)
                raise Damaged(self._damaged[place])
            if entry.name == name:
                return entry
        return None

    def filed_after(self, link: str, position: int) -> Iterator[Filed]:
        for at, place in self._links[link].after(position):
            if place < self._floor:
                continue
            if (entry := self._segments.entry_at(place)) is None:
                self._note_damage(link, at, place)
            elif not self._is_replaced(entry.name, place):
                yield entry

    def forgotten_through(self, link: str) -> int:
        return self._forgotten.get(link, 0)

    def add(self, rows: Sequence[Row]) -> None:
        """They are durable at once, but a start finds them only if given the new `extent`."""
        placed = zip(self._segments.append(rows), rows, strict=True)
        listing = Listing.of(placed, self._names.key)
        self._index(listing)
        self._tail.extend(listing)
        if self._segments.is_file_full:
            self._end_file()

    def forget(self, before_ns: int, limit: int) -> None:
        """Forget entries that were filed before this time, in about `limit` steps at most."""
        batches, forgotten, links = self._batches, self._forgotten, list[str]()
        while batches and batches[0].filed_ns < before_ns and len(links) < limit:
            for link, opened in batches.popleft().highest_opened.items():
                forgotten[link] = max(opened, forgotten.get(link, 0))
                links.append(link)
            self._floor = batches[0].place if batches else self._segments.end
        self._names.sweep(self._floor)
        for link in set(links):
            self._links[link].forget(self._floor)
        self._holes = [hole for hole in self._holes if hole[1] > self._floor]
        self._damaged = {at: link for at, link in self._damaged.items() if at >= self._floor}

    def free_space(self) -> None:
        """Only once no start could be given an earlier `extent`."""
        self._segments.drop_before(self._floor)

    def _check_and_index(self, known_holes: list[tuple[int, int]]) -> None:
        spans = self._segments.spans(self._floor)
        for key, link, position, place in [each for span in spans for each in self._load(*span)]:
            if place >= self._floor and self._names.places(key)[0] == place:  # not filed again
                self._note_damage(link, position, place)
        new = [hole for hole in self._holes if hole[1] > self._floor and hole not in known_holes]
        if lost := sum(end - start for start, end in new):
            self._report(f"{lost} bytes of the archive are damaged")
            self.lacking.update(dict.fromkeys(self._forgotten, 0))

    def _load(self, start: int, end: int) -> list[Listed]:
        """Index one file. Returns those of its listed entries that are damaged."""
        data = self._segments.read(start, end - start)
        if (saved := self._segments.listing(start, end)) is None:
            self._index(self._list_afresh(data, start, end))
            return []
        listing, checksum = saved
        self._index(listing)
        if crc32(data) == checksum:
            return []
        intact = {place for place, _, _ in scan(data, start)}
        return [listed for listed in listing.entries() if listed.place not in intact]

    def _list_afresh(self, data: bytes, start: int, end: int) -> Listing:
        found = list(scan(data, start))
        listing = Listing.of(((place, row) for place, _, row in found), self._names.key)
        ends = [start, *(following for _, following, _ in found)]
        starts = [*(place for place, _, _ in found), end]
        if holes := [gap for gap in zip(ends, starts, strict=True) if gap[0] != gap[1]]:
            self._holes += holes
        else:
            self._segments.save_listing(start, end, listing, crc32(data))
        return listing

    def _index(self, listing: Listing) -> None:
        self._names.extend(listing.names)
        for link, index in listing.links.items():
            self._links[link].extend(index)
        self._batches += [batch for batch in listing.batches if batch.place >= self._floor]

    def _end_file(self) -> None:
        self._segments.end_file(self._tail)
        self._tail = Listing()

    def _is_replaced(self, name: str, place: int) -> bool:
        places = self._names.places(self._names.key(name))
        later = (self._segments.entry_at(at) for at in places if at > place)
        return any(entry and entry.name == name for entry in later)

    def _owner_of(self, place: int) -> tuple[str, int]:
        """The link and position of the entry that should be there. It searches every link."""
        positions = ((link, index.position_of(place)) for link, index in self._links.items())
        return next((link, position) for link, position in positions if position is not None)

    def _note_damage(self, link: str, position: int, place: int) -> None:
        if place not in self._damaged:
            if link not in self.lacking:
                self._report(f"archived orders of link {link} are damaged")
            self._damaged[place] = link
            self.lacking[link] = min(position - 1, self.lacking.get(link, position))
            self._end_file()  # it may be gone

    def _report(self, damage: str) -> None:
        _log.error("%s: %s. Asking for them again, from the other end", self._disk, damage)

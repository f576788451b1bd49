"""Finished orders: a stream of entries on the disk, indexes in memory, and what they have lost.

A start checks the newest entries, the running node the rest, and each read its own. Damage costs
only the entries that it touches, and their links are `lacking` until their peers have sent them
again. An entry that cannot be read is treated so too, but may yet be whole, and is tried again. So
is a file that a start can neither read nor list, which may hold entries of any link.
"""

import logging
from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import islice
from operator import attrgetter
from zlib import crc32

from msgspec import Struct

from entlink.model.time import NEVER
from entlink.storage.disk import Disk
from entlink.storage.index import IndexBatch, LinkIndex, Listed, Listing, NameIndex, Row
from entlink.storage.interface import ArchivedOrder, DiskError
from entlink.storage.jobs import Jobs
from entlink.storage.segments import Segments, scan

CHECKED_AT_START_BYTES = 8 << 20
_RECHECKED_AT_ONCE = 1024
MAX_KEPT_BYTES = 256 << 20
"""So much is kept for an absent record store after it has expired, which is a million orders."""
_MAX_WRITERS = 32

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
    highest: dict[str, int] = {}
    """Each link's highest position, for a start that cannot read every file."""
    kept_bytes: int = 0
    """So much before `floor` is kept for the record stores."""
    forgotten_ns: int = -NEVER
    """The entries before `floor` had been filed by this running time."""
    dropped_ns: int = -NEVER
    """The same for those that are no longer kept."""
    unwritten_ns: int = -NEVER
    """The same for those that were forgotten before any file had them."""
    writers: list[tuple[int, int]] = []
    """The random numbers of the last processes that wrote, each with the place where it began."""
    pinned: tuple[int, int] = (0, 0)
    """No bound or full disk drops these places before every record store has them."""


class Archive:
    def __init__(self, disk: Disk, extent: Extent, running_ns: int = 0) -> None:
        self.lacking = extent.lacking
        self.unread_links: dict[str, int] = {}
        """Up to which position each may have its only copy of an entry in `_unread`."""
        self._unread: list[tuple[int, int]] = []  # the spans of such files
        self._unchecked: list[tuple[int, int]] = []  # those of files that a start has only listed
        self._disk = disk
        self._secret, self._floor, self._forgotten = extent.secret, extent.floor, extent.forgotten
        self._highest = extent.highest
        self.kept = extent.floor - extent.kept_bytes
        """The place of the oldest entry that a record store can still get."""
        self.wanted = NEVER
        """A record store lacks the entries from this place on."""
        self._forgotten_ns, self.dropped_ns = extent.forgotten_ns, extent.dropped_ns
        self.unwritten_ns, self._writers = extent.unwritten_ns, extent.writers
        self._pinned = extent.pinned
        self._segments = Segments(disk, extent.end)
        self.rows_from, self.end_of_file = self._segments.rows_from, self._segments.end_of_file
        self.names = NameIndex(extent.secret)
        self._links: defaultdict[str, LinkIndex] = defaultdict(LinkIndex)
        self._batches: deque[IndexBatch] = deque()
        self._damaged: dict[int, str] = {}  # the link of each place that has failed since the start
        self._left_out: defaultdict[str, dict[int, int]] = defaultdict(dict)
        """By link and place, the position of each entry that `filed_after` could not read."""
        self._last_found: tuple[str, dict[str, ArchivedOrder | None]] | None = None
        self._holes: list[tuple[int, int]] = []
        self._tail = Listing()  # of the file that is being written
        self._is_tail_suspect = False
        self._lost_spans: list[tuple[int, int]] = []
        self.tidy = self._segments.tidy
        self._check_and_index(extent.holes, running_ns)
        self.tidy()

    @property
    def extent(self) -> Extent:
        forgotten = dict.fromkeys(self._links, 0) | self._forgotten
        span = self._floor, self._segments.end
        highest = {link: self.last_position(link) for link in forgotten}
        for link in self._highest if self._unread else ():
            highest[link] = max(highest[link], self._highest[link])
        extent = Extent(self._secret, *span, forgotten, self.lacking, self._holes, highest)
        extent.kept_bytes, extent.writers = self._floor - self.kept, self._writers
        extent.forgotten_ns, extent.dropped_ns = self._forgotten_ns, self.dropped_ns
        extent.unwritten_ns, extent.pinned = self.unwritten_ns, self._pinned
        return extent

    @property
    def end(self) -> int:
        return self._segments.end

    @property
    def keeps_too_much(self) -> bool:
        return self.kept < self._first_needed() or 0 < self._pinned[1] <= self.wanted < NEVER

    @property
    def is_pinned(self) -> bool:
        return self._pinned != (0, 0)

    def pin(self) -> None:
        """The archive now has the only copy of an earlier release's usage."""
        self._pinned = self._pinned[0] if self.is_pinned else self.kept, self.end

    @property
    def pinned_until(self) -> int:
        return self._pinned[1]

    def first_kept(self, place: int) -> int:
        """The first place from this one on that a record store can still get."""
        start, end = self._pinned
        return max(place, start if place < end else self.kept)

    def name_writer(self, run: int) -> None:
        earlier = [writer for writer in self._writers if writer[1] < self.end]
        self._writers = [*earlier, (run, self.end if earlier else 0)][-_MAX_WRITERS:]

    def ends_of_writers(self) -> dict[int, int]:
        """By writer, oldest first, the place up to which it wrote."""
        ends = [*(place for _, place in self._writers[1:]), self.end]
        return {run: end for (run, _), end in zip(self._writers, ends, strict=False)}

    @property
    def has_unreadable_entries(self) -> bool:
        return bool(self.unread_links) or any(self._left_out.values())

    @property
    def is_tail_lost(self) -> bool:
        return not self._is_tail_suspect and self._segments.is_tail_lost

    def check_files(self) -> None:
        """Find the entries of files that have been deleted or shortened."""
        self._is_tail_suspect |= self._segments.is_tail_lost
        known = self._lost_spans
        with suppress(DiskError):
            self._lost_spans = self._segments.lost_spans(self._floor)
        new = [span for span in self._lost_spans if span not in known]
        for link, index in self._links.items() if new else ():
            for position, place in index.after(-1):
                is_lost = any(max(start, self._floor) <= place < end for start, end in new)
                if is_lost and not index.is_filed_again(position, place):
                    self._note_damage(link, position, place)
                    break  # The peer sends all later ones too.

    def namesakes(self, name: str) -> dict[str, ArchivedOrder | None]:
        """Asking again at once reads nothing, so all that one request is told agrees."""
        if self._last_found and self._last_found[0] == name:
            return self._last_found[1]
        found: dict[str, ArchivedOrder | None] = {}
        for place in self.names.places(self.names.key(name)):
            if place < self._floor:
                break
            if (entry := self._entry_at(place)) is None:
                link, position = self._owner_of(place)
                if found.setdefault(link, None) is None:
                    self._note_damage(link, position, place)
            elif entry.name == name:
                found.setdefault(entry.link, entry)
        self._last_found = name, found
        return found

    def filed_after(self, link: str, position: int) -> Iterator[ArchivedOrder]:
        index, left_out = self._links[link], self._left_out[link]
        for at, place in index.after(position):
            left_out.pop(place, None)
            if place < self._floor:
                continue
            try:
                entry, is_unreadable = self._segments.entry_at(place), False
            except DiskError:
                entry, is_unreadable = None, True
            if entry is None and not index.is_filed_again(at, place):
                self._note_damage(link, at, place)
                if is_unreadable:
                    left_out[place] = at
            elif entry and not self._is_replaced(entry, place):
                yield entry

    def gap_after(self, link: str, position: int) -> int:
        if position < self.unread_links.get(link, 0):
            return position
        later = (at - 1 for at in self._left_out[link].values() if at > position)
        return min(later, default=NEVER)

    def recheck(self) -> None:
        """Once a link has nothing left out, it is `lacking`, so that its ends catch up again."""
        self._last_found = None
        if self.unread_links:
            self._read_again()
        elif self._unchecked:  # One file at a time, as it blocks the node.
            start, end = self._unchecked.pop()
            if end > self._floor and (saved := self._segments.listing(start, end)):
                self._note_damaged(self._damaged_in(*saved, start, end))
        for link, left_out in self._left_out.items():
            for place, position in list(islice(left_out.items(), _RECHECKED_AT_ONCE)):
                if self._is_still_unreadable(link, position, place):
                    break
                del left_out[place]
                if not left_out:
                    self.lacking.setdefault(link, NEVER)

    def last_position(self, link: str) -> int:
        return self._links[link].highest if link in self._links else 0

    def size(self, link: str) -> int:
        return self._links[link].size if link in self._links else 0

    def has_entries_before(self, filed_ns: int) -> bool:
        return bool(self._batches) and self._batches[0].filed_ns < filed_ns

    def forgotten_through(self, link: str) -> int:
        return self._forgotten.get(link, 0)

    def add(self, rows: Sequence[Row]) -> Jobs:
        """They are durable at once, but a start finds them only if given the new `extent`."""
        if self._is_tail_suspect:
            self._end_file()
        placed = zip((yield from self._segments.append(rows)), rows, strict=True)
        listing = Listing.of(placed, self.names.key)
        self._last_found = None
        self._index(listing)
        self._tail.extend(listing)
        if self._segments.is_file_full:
            self._end_file()

    def forget(self, before_ns: int, limit: int) -> None:
        """Forget entries that were filed before this time, in about `limit` steps at most."""
        batches, forgotten, links = self._batches, self._forgotten, list[str]()
        while batches and batches[0].filed_ns < before_ns and len(links) < limit:
            self._forgotten_ns = max(self._forgotten_ns, batches[0].filed_ns)
            for link, opened in batches.popleft().highest_opened.items():
                forgotten[link] = max(opened, forgotten.get(link, 0))
                links.append(link)
            self._floor = batches[0].place if batches else self._segments.end
        self._last_found = None
        self._keep_only(self._first_needed())
        if self._pinned[1] <= self.wanted < NEVER:
            self._pinned = 0, 0
        self.names.sweep(self._floor)
        for link in set(links):
            self._links[link].forget(self._floor)
        self._holes = [hole for hole in self._holes if hole[1] > self._floor]
        self._keep_unread([span for span in self._unread if span[1] > self._floor])
        self._damaged = {at: link for at, link in self._damaged.items() if at >= self._floor}

    def forget_unarchived(self, entry: ArchivedOrder, filed_ns: int) -> None:
        self.unwritten_ns = max(self.unwritten_ns, filed_ns)
        if not entry.is_note:
            self._forgotten[entry.link] = max(entry.opened, self.forgotten_through(entry.link))

    def keep_nothing(self) -> None:
        self._keep_only(self._floor)

    def drop_forgotten(self) -> None:
        """`tidy` then removes their files. A start with an earlier `extent` calls that damage."""
        if self.kept == self._segments.end:
            self._end_file()
        self._segments.drop_before(self.kept, self._pinned)

    def _first_needed(self) -> int:
        """The bound goes by whole files, as a place within one may be within an entry."""
        if self.wanted >= (bound := self._floor - MAX_KEPT_BYTES):
            return min(self.wanted, self._floor)
        return min(self.end_of_file(bound - 1), self._floor)

    def _keep_only(self, place: int) -> None:
        if place > self.kept:
            self.kept, self.dropped_ns = place, max(self.dropped_ns, self._forgotten_ns)

    def _check_and_index(self, known_holes: list[tuple[int, int]], running_ns: int) -> None:
        names, damaged = bytearray(), list[Listed]()
        for start, end in self._segments.spans(self._floor):
            if (saved := self._segments.listing(start, end)) is None:
                listing = self._list_or_leave_unread(start, end)
            elif end <= self.end - CHECKED_AT_START_BYTES:
                listing = saved[0]
                self._unchecked.append((start, end))
            else:
                listing = saved[0]
                damaged += self._damaged_in(*saved, start, end)
            names += listing.names
            self._index_positions(listing)
        self.names.fill(names)
        self._note_damaged(damaged)
        if self._unchecked:
            self.check_files()
        self._note_holes(known_holes)
        if self._unread:
            self._report("a file of the archive cannot be read")
            self.lacking.update(dict.fromkeys(self._forgotten, NEVER) | self.lacking)
            self.unread_links |= self._highest
        for start, _ in self._unread:  # so that it expires, but no sooner than its entries
            later_ns = (batch.filed_ns for batch in self._batches if batch.place > start)
            self._batches.append(
                IndexBatch.empty(next(later_ns, running_ns), max(start, self._floor))
            )
            self._sort_batches()

    def _note_holes(self, known_holes: list[tuple[int, int]]) -> None:
        new = [hole for hole in self._holes if hole[1] > self._floor and hole not in known_holes]
        if lost := sum(end - start for start, end in new):
            self._report(f"{lost} bytes of the archive are damaged")
            self.lacking.update(dict.fromkeys(self._forgotten, 0))

    def _read(self, start: int, end: int) -> bytes | None:
        try:
            return self._segments.read(start, end - start)
        except DiskError as error:
            _log.error("%s", error)
            return None

    def _list_or_leave_unread(self, start: int, end: int) -> Listing:
        if (data := self._read(start, end)) is None:
            self._unread.append((start, end))
            return Listing()
        return self._list_afresh(data, start, end)

    def _damaged_in(self, listing: Listing, checksum: int, start: int, end: int) -> list[Listed]:
        if crc32(data := self._read(start, end) or b"") == checksum:
            return []
        intact = {place for place, _, _ in scan(data, start)}
        return [listed for listed in listing.entries() if listed.place not in intact]

    def _note_damaged(self, entries: list[Listed]) -> None:
        for key, link, position, place in entries:
            later = [at for at in self.names.places(key) if at > place]
            if place >= self._floor and all(self._owner_of(at)[0] != link for at in later):
                self._note_damage(link, position, place)  # as it has not been filed again

    def _read_again(self) -> None:
        """One file at a time, as it blocks the node."""
        (start, end), *rest = self._unread
        try:
            data = self._segments.read(start, end - start)
        except DiskError:
            self._unread = [*rest, (start, end)]
            return
        known_holes = list(self._holes)
        self._index(self._list_afresh(data, start, end))
        self._sort_batches()
        self._note_holes(known_holes)
        self._keep_unread(rest)

    def _keep_unread(self, spans: list[tuple[int, int]]) -> None:
        """Once there are none, the links' ends catch up again."""
        self._unread = spans
        while self.unread_links and not spans:
            self.lacking.setdefault(self.unread_links.popitem()[0], NEVER)

    def _sort_batches(self) -> None:
        self._batches = deque(sorted(self._batches, key=attrgetter("place")))

    def _list_afresh(self, data: bytes, start: int, end: int) -> Listing:
        found = list(scan(data, start))
        listing = Listing.of(((place, row) for place, _, row in found), self.names.key)
        ends = [start, *(following for _, following, _ in found)]
        starts = [*(place for place, _, _ in found), end]
        if holes := [gap for gap in zip(ends, starts, strict=True) if gap[0] != gap[1]]:
            self._holes += holes
        else:
            self._segments.save_listing(start, end, listing, crc32(data))
        return listing

    def _index(self, listing: Listing) -> None:
        self.names.extend(listing.names)
        self._index_positions(listing)

    def _index_positions(self, listing: Listing) -> None:
        for link, index in listing.links.items():
            self._links[link].extend(index)
        self._batches += [batch for batch in listing.batches if batch.place >= self._floor]

    def _end_file(self) -> None:
        self._segments.end_file(self._tail)
        self._tail, self._is_tail_suspect = Listing(), False

    def _entry_at(self, place: int) -> ArchivedOrder | None:
        """None if it is damaged, or cannot be read."""
        try:
            return self._segments.entry_at(place)
        except DiskError:
            return None

    def _is_replaced(self, entry: ArchivedOrder, place: int) -> bool:
        places = self.names.places(self.names.key(entry.name))
        later = (self._entry_at(at) for at in places if at > place)
        return any(each and (each.name, each.link) == (entry.name, entry.link) for each in later)

    def _is_still_unreadable(self, link: str, position: int, place: int) -> bool:
        if place >= self._floor and not self._links[link].is_filed_again(position, place):
            try:
                self._segments.entry_at(place)
            except DiskError:
                return True
        return False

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
            self._is_tail_suspect = True  # It may be gone.

    def _report(self, damage: str) -> None:
        _log.error("%s: %s. Asking for them again, from the other end", self._disk, damage)

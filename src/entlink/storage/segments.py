"""A stream of checksummed entries that grows at one end and is dropped at the other.

Each of its files is named after the place in the stream at which it begins. Beside one that is
complete lies its listing, which only speeds up a start, and is made again if it is lost.
"""

import re
import struct
from bisect import bisect_right
from collections.abc import Generator, Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import pairwise
from zlib import crc32

from msgspec import msgpack

from entlink.model.time import NEVER
from entlink.storage.disk import SEGMENT_PREFIX, Disk, File, read_patiently
from entlink.storage.index import Listing, Row
from entlink.storage.interface import ArchivedOrder, DiskError
from entlink.storage.jobs import Chore, Job

_MIN_FILE_BYTES = 64 << 10
_MAX_FILE_BYTES = 2 << 20
"""Removing a larger file would stall the node."""
_FILES = 16
"""A file is at most this part of the stream, as its space is freed only once all of it is old."""
_USUAL_ROW_BYTES = 1024

_MARK = b"\xe7ARC"
_HEADER = struct.Struct("!4sII")
"""The mark, the payload's length, and its checksum, which starts from its place."""
_LISTING = ".index"
_NAME = re.compile(f"{SEGMENT_PREFIX}([0-9a-f]{{16}})({re.escape(_LISTING)})?")
_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(Row).decode
_decode_listing = msgpack.Decoder(tuple[int, int, Listing, int]).decode


class Segments:
    def __init__(self, disk: Disk, end: int) -> None:
        """What the files have from `end` on was never committed."""
        self.end = end
        self._disk = disk
        self._tail: File | None = None
        self._checksum = 0  # of all that is in the tail
        self._chores: dict[str, bytes | None] = {}
        """What `tidy` has yet to write to each file, or None if it is to remove it."""
        self._starts = sorted({int(m[1], 16) for m in map(_NAME.fullmatch, disk.names()) if m})
        while self._starts and self._starts[-1] >= end:
            self._remove(-1)
        self.tidy()

    @property
    def is_file_full(self) -> bool:
        share = (self.end - self._starts[0]) // _FILES
        return self.end - self._starts[-1] >= min(max(share, _MIN_FILE_BYTES), _MAX_FILE_BYTES)

    @property
    def is_tail_lost(self) -> bool:
        return self._tail is not None and not self._tail.is_in_place()

    def lost_spans(self, floor: int) -> list[tuple[int, int]]:
        """The parts of the stream that their files are too short to have."""
        sizes = ((start, self._disk.size(_name(start)), end) for start, end in self.spans(floor))
        return [(start + size, end) for start, size, end in sizes if start + size < end]

    def spans(self, floor: int) -> Iterator[tuple[int, int]]:
        """The stream from the file that has `floor` on, in parts that are each in one file."""
        first = max((start for start in self._starts if start <= floor), default=floor)
        return pairwise(sorted({first, self.end, *(s for s in self._starts if s > first)}))

    def read(self, place: int, size: int) -> bytes:
        following = bisect_right(self._starts, place)
        if not following:
            return b""
        start, size = self._starts[following - 1], min(size, self.end_of_file(place) - place)
        return read_patiently(self._disk, _name(start), place - start, size)

    def end_of_file(self, place: int) -> int:
        following = bisect_right(self._starts, place)
        return self._starts[following] if following < len(self._starts) else self.end

    def rows_from(self, place: int, size: int) -> tuple[list[tuple[int, int, Row]], int]:
        """As `scan`, with the place that it has reached. Raises `DiskError`."""
        if rows := list(scan(self.read(place, size), place)):
            return rows, rows[-1][1]
        if place + size >= (end := self.end_of_file(place)):
            return [], end
        return self.rows_from(place, 2 * size)  # The entry is large, or damaged.

    def entry_at(self, place: int) -> ArchivedOrder | None:
        """None if it is damaged. Raises `DiskError` if it cannot be read."""
        data = self.read(place, _USUAL_ROW_BYTES)
        size = _HEADER.size + int.from_bytes(data[4:8])
        data = data[:size] if size <= len(data) else self.read(place, size)
        return next((entry for at, _, (_, entry) in scan(data, place) if at == place), None)

    def append(self, rows: Iterable[Row]) -> Generator[Job, None, list[int]]:
        """Durably. Returns their places."""
        data, places = bytearray(), []
        for payload in map(_encode, rows):
            places.append(place := self.end + len(data))
            data += _HEADER.pack(_MARK, len(payload), crc32(payload, place)) + payload
        if self._tail is None:
            self._checksum = 0
            self._chores.pop(_name(self.end), None)
            if self.end not in self._starts[-1:]:
                self._starts.append(self.end)
        yield Chore(partial(self._put, self._starts[-1], data))
        self.end += len(data)
        self._checksum = crc32(data, self._checksum)
        return places

    def end_file(self, listing: Listing) -> None:
        """What is appended next goes to a new one."""
        if self._tail:
            self._tail.close()
            self._tail = None
            self.save_listing(self._starts[-1], self.end, listing, self._checksum)

    def save_listing(self, start: int, end: int, listing: Listing, checksum: int) -> None:
        """`checksum` is that of the file's contents."""
        payload = _encode((start, end, listing, checksum))
        self._chores[_name(start) + _LISTING] = crc32(payload).to_bytes(4) + payload

    def listing(self, start: int, end: int) -> tuple[Listing, int] | None:
        """As it was saved."""
        try:
            data = read_patiently(self._disk, _name(start) + _LISTING)
        except DiskError:
            return None
        if len(data) <= 4 or crc32(data[4:]).to_bytes(4) != data[:4]:
            return None
        *span, listing, checksum = _decode_listing(data[4:])
        return (listing, checksum) if span == [start, end] else None

    def drop_before(self, floor: int, spared: tuple[int, int]) -> None:
        """The last file goes too, once it has been ended. Files with `spared` places stay."""
        ends = [*self._starts[1:], self.end if self._tail is None else NEVER]
        for number in reversed(range(bisect_right(ends, floor) if self._starts else 0)):
            if ends[number] <= spared[0] or self._starts[number] >= spared[1]:
                self._remove(number)

    def tidy(self) -> None:
        """Remove the dropped files, and write the saved listings. Any thread may do this."""
        for name, data in self._chores.copy().items():
            if data is None:
                self._disk.remove(name)
            else:
                with suppress(DiskError):
                    self._disk.cache(name, data)
            del self._chores[name]

    def _put(self, start: int, data: bytearray) -> None:
        if self._tail is None:
            self._tail = self._disk.open(_name(start))
        self._tail.put(self.end - start, memoryview(data))

    def _remove(self, number: int) -> None:
        name = _name(self._starts[number])
        self._chores |= dict.fromkeys((name + _LISTING, name))
        del self._starts[number]


def scan(data: bytes, place: int) -> Iterator[tuple[int, int, Row]]:
    """The intact rows in `data`, which is from this place, each with where it begins and ends."""
    at, last = 0, len(data) - _HEADER.size
    while 0 <= at < last:
        mark, length, checksum = _HEADER.unpack_from(data, at)
        end = at + _HEADER.size + length
        payload = data[at + _HEADER.size : end]
        if mark == _MARK and end <= len(data) and crc32(payload, place + at) == checksum:
            yield place + at, place + end, _decode(payload)
            at = end
        else:
            at = data.find(_MARK, at + 1)


def _name(start: int) -> str:
    return f"{SEGMENT_PREFIX}{start:016x}"

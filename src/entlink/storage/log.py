"""One generation of the log: checksummed frames in a file that is zeroed ahead of them.

The first frame names the format, the second holds the checkpoint, and each sync adds one more.
Overwriting zeros changes no file metadata, which makes a flush a third cheaper than appending.
"""

import struct
from collections.abc import Iterable, Iterator
from typing import NamedTuple
from zlib import crc32

from entlink.model.slotted import Slotted
from entlink.storage.disk import FORMAT_VERSION, Disk, NewerFormat, Put, read_patiently

GROWTH_BYTES = 64 << 10
MAX_IDLE_BYTES = 512 << 10
"""A checkpoint leaves each file this much of its space, if the disk has room."""
LENGTH = struct.Struct("!I")
"""It comes before each record."""

_ZEROS = memoryview(bytes(MAX_IDLE_BYTES))
_MAGIC = b"entlink log"
_FORMAT = struct.Struct(f"!{len(_MAGIC)}sI")
_USUAL, _SEQUEL = b"\xe7LOG", b"\xe7SEQ"
"""Only format 4 wrote the second mark."""
_MARK = struct.Struct("!4sQ")
_FRAME = struct.Struct(f"!{_MARK.size}sII")
"""Mark, the payload's length, and its checksum, which also covers the mark and the position."""
_PLACE = struct.Struct(f"!{_MARK.size}sQI")


class Recovered(NamedTuple):
    records: list[bytes]
    damaged_at: int | None
    """Where synced records were lost to corruption. A torn last frame is not damage."""


def declared_version(disk: Disk, name: str) -> int:
    """The format that a log's first frame names, or 0. The rest of the log may be damaged."""
    header = read_patiently(disk, name, _FRAME.size, _FORMAT.size)
    is_header = header.startswith(_MAGIC) and len(header) == _FORMAT.size
    return _FORMAT.unpack(header)[1] if is_header else 0


class LogFile(metaclass=Slotted):
    def __init__(self, disk: Disk, name: str) -> None:
        self._disk, self._name = disk, name
        self._found = read_patiently(disk, name)
        self._size = self._dirty_end = len(self._found)
        """From `_dirty_end` on, the file is known to be all zeros on the disk itself."""
        self.was_blank = not self._found.rstrip(b"\0")
        self._mark = self._found[: _MARK.size]
        self._put_ends = (0, 0)
        """Where the last write's data ended, and where its zeros did."""
        self.end = self.checkpoint_end = 0
        self.version = self.generation = 0
        """Both are 0 unless it has an intact checkpoint."""
        frames = self._frames(self._found)
        if header := next(frames, None):
            _, version = _FORMAT.unpack_from(header)
            if version > FORMAT_VERSION:
                raise NewerFormat("the log", version)
            if next(frames, None) is not None:
                self.version, (_, self.generation) = version, _MARK.unpack(self._mark)
        self._file = disk.open(name)

    @property
    def reach(self) -> int:
        """The length of the file once the write that has been begun is done."""
        return max(self._size, self._put_ends[1])

    @property
    def next_end(self) -> int:
        """The `end` once that write is done."""
        return self._put_ends[0]

    @property
    def is_in_place(self) -> bool:
        return self._file.is_in_place()

    def reopen_if_lost(self) -> None:
        """Use whatever file now has this log's name. Only the idle log may do that."""
        if not self.is_in_place:
            self._disk.hold()
            size = self._disk.size(self._name)
            lost, self._file = self._file, self._disk.open(self._name)
            self._size, self._dirty_end, self._put_ends = size, size, (0, 0)
            lost.close()

    def recover(self) -> Recovered:
        """Read the intact prefix. Call `rewrite` before adding to it."""
        payloads = list(self._frames(self._found))
        self.checkpoint_end = sum(_FRAME.size + len(payload) for payload in payloads[:2])
        self.end = sum(_FRAME.size + len(payload) for payload in payloads)
        records = [record for payload in payloads[1:] for record in _split(payload)]
        damaged_at = self.end if self._has_frame_after(self.end) else None
        return Recovered(records, damaged_at)

    def rewrite(self) -> None:
        """Durably write what was recovered over itself, and zeros over the rest, once."""
        if self._found and self.is_in_place:
            self._file.put(0, self._found[: self.end].ljust(self._size, b"\0"))
            self._found, self._dirty_end = b"", max(self.end, self._put_ends[0])

    def is_intact(self) -> bool:
        """Whether a start would find all that has been written."""
        found = read_patiently(self._disk, self._name, 0, self.end)
        return sum(_FRAME.size + len(payload) for payload in self._frames(found)) == self.end

    def begin(self, generation: int, records: Iterable[bytes]) -> None:
        """Durably replace the contents with a checkpoint."""
        self.generation, self._mark = generation, _MARK.pack(_USUAL, generation)
        data = _frame(self._mark, 0, _FORMAT.pack(_MAGIC, FORMAT_VERSION))
        data += _frame(self._mark, len(data), b"".join([LENGTH.pack(len(r)) + r for r in records]))
        self._found, self.end = b"", 0
        self._prepare(data)()
        self.advance()
        self.checkpoint_end = self.end

    def prepare_frame(self, records: bytearray) -> Put:
        """The work that adds these records, all or none. If that succeeds, call `advance`."""
        return self._prepare(_frame(self._mark, self.end, records))

    def advance(self) -> None:
        self.end, padded_end = self._put_ends
        self._size, self._dirty_end = max(self._size, padded_end), self.end

    def spoil(self) -> None:
        """Have no start accept this log. It needs less of a full disk than `erase` does."""
        self._file.put(0, _ZEROS[: _FRAME.size])

    def reserve(self, size: int) -> None:
        if size > self._size:
            self._disk.reserve(self._name, size)
            self._size = size

    def shrink(self, size: int) -> None:
        """To this size, or to what is in use."""
        size = max(size, self._dirty_end + -self._dirty_end % GROWTH_BYTES)
        if self._size > size:
            self._size, self._put_ends = size, (0, 0)
            self._file.truncate(size)

    def erase(self) -> None:
        """Durably zero the file, so that no frame can revive. This needs no new space."""
        self._found, self.end, self._put_ends = b"", 0, (0, 0)
        self._size = self._disk.size(self._name)  # which a failed write may have changed
        size = self._dirty_end = min(self._dirty_end, self._size)
        if size:
            # Every checkpoint erases a log, which would otherwise be a node's largest allocation.
            self._file.put(0, _ZEROS[:size] if size <= len(_ZEROS) else bytes(size))
            self._dirty_end = 0

    def _prepare(self, data: bytes) -> Put:
        """A write at the end, which zeroes what a failed one left, and grows the file if due."""
        end = self.end + len(data)
        if end > self._dirty_end:
            self._dirty_end = end
        padded_end = self._dirty_end
        if end > self._size:
            padded_end += -padded_end % GROWTH_BYTES
        self._put_ends = end, padded_end
        return Put(self._disk, self._file, self.end, data.ljust(padded_end - self.end, b"\0"))

    def _frames(self, found: bytes) -> Iterator[bytes]:
        offset = 0
        while (payload := self._payload_at(found, offset)) is not None:
            yield payload
            offset += _FRAME.size + len(payload)

    def _payload_at(self, found: bytes, offset: int) -> bytes | None:
        start = offset + _FRAME.size
        if start > len(found):
            return None
        mark, length, _ = _FRAME.unpack_from(found, offset)
        if mark != self._mark and mark != self._sequel_mark:
            return None
        payload = found[start : start + length]
        return payload if found.startswith(_frame(mark, offset, payload), offset) else None

    @property
    def _sequel_mark(self) -> bytes:
        return _SEQUEL + self._mark[len(_SEQUEL) :]

    def _has_frame_after(self, end: int) -> bool:
        for mark in self._mark, self._sequel_mark:
            offset = end
            while (offset := self._found.find(mark, offset + 1)) >= 0:
                if self._payload_at(self._found, offset) is not None:
                    return True
        return False


def _frame(mark: bytes, offset: int, payload: bytes | bytearray) -> bytes:
    length = len(payload)
    checksum = crc32(payload, crc32(_PLACE.pack(mark, offset, length)))
    return _FRAME.pack(mark, length, checksum) + payload


def _split(payload: bytes) -> Iterator[bytes]:
    end = 0
    while end < len(payload):
        start = end + LENGTH.size
        end = start + LENGTH.unpack_from(payload, end)[0]
        yield payload[start:end]

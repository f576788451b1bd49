"""One generation of the log: checksummed frames in a file that is zeroed ahead of them.

The first frame names the format, the second holds the checkpoint, and each sync adds one more.
Overwriting zeros changes no file metadata, which makes a flush a third cheaper than appending.
"""

import struct
from collections.abc import Iterable, Iterator
from typing import NamedTuple
from zlib import crc32

from entlink.storage.disk import FORMAT_VERSION, Corrupt, LogFile, NewerFormat

GROWTH_BYTES = 64 << 10
MAX_IDLE_BYTES = 512 << 10
"""An erased file keeps this much of its space for the next generation."""

_ZEROS = memoryview(bytes(MAX_IDLE_BYTES))
_MAGIC = b"entlink log"
_FORMAT = struct.Struct(f"!{len(_MAGIC)}sI")
_MARK = struct.Struct("!4sQ")
_FRAME = struct.Struct(f"!{_MARK.size}sII")
"""Mark, the payload's length, and its checksum, which also covers the mark and the position."""
_PLACE = struct.Struct(f"!{_MARK.size}sQI")
_LENGTH = struct.Struct("!I")


class Recovered(NamedTuple):
    records: list[bytes]
    damaged_at: int | None
    """Where synced records were lost to corruption. A torn last frame is not damage."""


class Log:
    def __init__(self, file: LogFile) -> None:
        self._file = file
        self._found = file.read()
        self._size = len(self._found)
        self._dirty_end = len(self._found.rstrip(b"\0"))
        """The file is all zeros from here on."""
        self._mark = b""
        self._draft: bytes | None = None
        """The records of a frame that is written, and not yet flushed."""
        self._put_ends = (0, 0)
        """Where the last write's data ended, and where its zeros did."""
        self.end = 0
        self.checkpoint_end = 0

    @property
    def is_blank(self) -> bool:
        return self._dirty_end == 0

    def recover(self, generation: int) -> Recovered:
        """Read the intact prefix. Call `erase_tail` before appending to it."""
        self._mark = _mark(generation)
        payloads: list[bytes] = []
        while (payload := self._payload_at(self.end)) is not None:
            if not payloads:
                _check_format(payload)
            payloads.append(payload)
            self.end += _FRAME.size + len(payload)
            if len(payloads) == 2:
                self.checkpoint_end = self.end
        if len(payloads) < 2:
            raise Corrupt(f"the log's checkpoint (generation {generation}) is damaged or missing")
        records = [record for payload in payloads[1:] for record in _split(payload)]
        return Recovered(records, self.end if self._has_frame_after(self.end) else None)

    def begin(self, generation: int, records: Iterable[bytes]) -> None:
        """Durably replace the contents with a checkpoint."""
        self._mark = _mark(generation)
        data = self._frame(0, _FORMAT.pack(_MAGIC, FORMAT_VERSION))
        data += self._frame(len(data), b"".join(map(packed, records)))
        self.end = 0
        self._write(data)
        self.checkpoint_end = self.end

    def append(self, records: bytes) -> None:
        """Durably add `packed` records, all or none."""
        if records != self._draft:
            self._put(self._frame(self.end, records))
        self._flush()

    def draft(self, records: bytes) -> None:
        """Have the device start on what `append` will probably be given. Once for each frame."""
        if self._draft is None:
            self._put(self._frame(self.end, records))
            self._draft = records
            self._file.hasten(self.end)

    def erase(self) -> None:
        self.end = 0
        self.erase_tail()
        if self._size > MAX_IDLE_BYTES:
            self._size = MAX_IDLE_BYTES
            self._file.truncate(MAX_IDLE_BYTES)

    def erase_tail(self) -> None:
        """Zero all that follows the last frame, so that none of it can revive, and flush.

        After a kill, the flush also secures frames that had reached only the kernel's cache.
        """
        self._found = b""
        if self._dirty_end > self.end:
            self._write(b"")
        else:
            self._file.flush()

    def _write(self, data: bytes) -> None:
        self._put(data)
        self._flush()

    def _put(self, data: bytes) -> None:
        """Write at the end. Zero what a draft or a failed attempt left, and grow if need be."""
        self._draft = None
        end = self.end + len(data)
        if end > self._dirty_end:
            self._dirty_end = end
        padded_end = self._dirty_end
        if end > self._size:
            padded_end += -padded_end % GROWTH_BYTES
        self._file.write(self.end, _padded(data, padded_end - self.end))
        self._put_ends = end, padded_end

    def _flush(self) -> None:
        self._draft = None  # what a failed flush had must be written again
        self._file.flush()
        end, padded_end = self._put_ends
        if padded_end > self._size:
            self._size = padded_end
        self.end = self._dirty_end = end

    def _frame(self, offset: int, payload: bytes) -> bytes:
        mark, length = self._mark, len(payload)
        checksum = crc32(payload, crc32(_PLACE.pack(mark, offset, length)))
        return _FRAME.pack(mark, length, checksum) + payload

    def _payload_at(self, offset: int) -> bytes | None:
        start = offset + _FRAME.size
        if start > len(self._found):
            return None
        _, length, _ = _FRAME.unpack_from(self._found, offset)
        payload = self._found[start : start + length]
        return payload if self._found.startswith(self._frame(offset, payload), offset) else None

    def _has_frame_after(self, offset: int) -> bool:
        while (offset := self._found.find(self._mark, offset + 1)) >= 0:
            if self._payload_at(offset) is not None:
                return True
        return False


def _padded(data: bytes, size: int) -> bytes | memoryview:
    """Every checkpoint erases a log, which would otherwise be a node's largest allocation."""
    return _ZEROS[:size] if not data and size <= len(_ZEROS) else data.ljust(size, b"\0")


def _mark(generation: int) -> bytes:
    return _MARK.pack(b"\xe7LOG", generation)


def _check_format(payload: bytes) -> None:
    _, version = _FORMAT.unpack_from(payload)
    if version > FORMAT_VERSION:
        raise NewerFormat("the log", version)


def packed(record: bytes) -> bytes:
    return _LENGTH.pack(len(record)) + record


def _split(payload: bytes) -> Iterator[bytes]:
    end = 0
    while end < len(payload):
        start = end + _LENGTH.size
        end = start + _LENGTH.unpack_from(payload, end)[0]
        yield payload[start:end]

"""The version of the network file that a host's processes share in memory.

With take-over, a part must never start from a file that someone has put back meanwhile.
"""

import mmap
import struct
from zlib import crc32

from entlink.runtime.errors import NetworkError

MAX_BYTES = 32 << 20
"""Pages that are never written cost nothing."""
_HEADER = struct.Struct("II")
_HALF_BYTES = _HEADER.size + MAX_BYTES


class VersionMemory:
    """One process writes it, and all that were forked after its creation read it.

    The first byte names the half that is in use. The writer fills the other half first, so it can
    die at any point.
    """

    def __init__(self) -> None:
        self._map = mmap.mmap(-1, 1 + 2 * _HALF_BYTES)

    @property
    def is_empty(self) -> bool:
        return not self._map[0]

    def read(self) -> bytes:
        assert not self.is_empty
        while True:  # Two writes can overtake a slow reader.
            start = _start_of(self._map[0])
            size, checksum = _HEADER.unpack_from(self._map, start)
            data = self._map[start + _HEADER.size : start + _HEADER.size + size]
            if crc32(data) == checksum:
                return data

    def write(self, data: bytes) -> None:
        check_fits(data)
        half, record = self._map[0] % 2 + 1, _HEADER.pack(len(data), crc32(data)) + data
        self._map[_start_of(half) : _start_of(half) + len(record)] = record
        self._map[0] = half


def check_fits(data: bytes) -> None:
    if len(data) > MAX_BYTES:
        raise NetworkError(f"the network file is larger than {MAX_BYTES >> 20} MiB")


def _start_of(half: int) -> int:
    return 1 + (half - 1) * _HALF_BYTES

"""Forms of the network file that a host's processes share in memory.

With take-over, a part must never start from a file that someone has put back meanwhile. And no
part should have to read more than its own excerpt.
"""

import mmap
import struct
from collections.abc import Mapping
from zlib import crc32

from msgspec import msgpack

from entlink.runtime.errors import NetworkError

MAX_BYTES = 32 << 20
"""Pages that are never written cost nothing."""
_HEADER = struct.Struct("II")
"""The size and the checksum of the index, which has the same for each entry, after its offset."""
_HALF_BYTES = 2 * MAX_BYTES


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

    def read(self, name: str = "") -> bytes | None:
        while half := self._map[0]:  # Two writes can overtake a slow reader.
            size, checksum = _HEADER.unpack_from(self._map, _start_of(half))
            start = _start_of(half) + _HEADER.size
            if not size or crc32(index := self._map[start : start + size]) != checksum:
                continue
            if (entry := msgpack.decode(index).get(name)) is None:
                break
            start += size + entry[0]
            if crc32(data := self._map[start : start + entry[1]]) == entry[2]:
                return data
        return None

    def write(self, entries: Mapping[str, bytes]) -> None:
        places, offset = {}, 0
        for name, data in entries.items():
            places[name], offset = (offset, len(data), crc32(data)), offset + len(data)
        half, index = self._map[0] % 2 + 1, msgpack.encode(places)
        record = b"".join([_HEADER.pack(len(index), crc32(index)), index, *entries.values()])
        if len(record) > _HALF_BYTES:
            raise NetworkError("the network is too large for one host's shared memory")
        self._map[_start_of(half) : _start_of(half) + len(record)] = record
        self._map[0] = half


def check_fits(data: bytes) -> None:
    if len(data) > MAX_BYTES:
        raise NetworkError(f"the network file is larger than {MAX_BYTES >> 20} MiB")


def _start_of(half: int) -> int:
    return 1 + (half - 1) * _HALF_BYTES

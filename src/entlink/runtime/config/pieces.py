"""Keeps network files in etcd as pieces, since etcd limits the size of each request.

A file is cut after the entries whose names hash to zero. An edit therefore leaves all pieces as
they are but those with its entries, and only those are written or read again.

A piece is named by the number of the version that brought it, and by its hash. A version takes
pieces only from its parent, so those that it lacks can be deleted while others write or read.
"""

import hashlib
import zlib
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress

from entlink.runtime.config.etcd import Etcd, Put

_ENTRIES_A_PIECE = 256
_MAX_PIECE_BYTES = 256 << 10


class Pieces:
    def __init__(self, etcd: Etcd, prefix: str) -> None:
        self._etcd, self._prefix = etcd, prefix
        self._last: dict[str, bytes] = {}
        """Those of the file that was read last, by name."""

    def stored(self) -> Collection[str]:
        return self._etcd.keys(self._prefix).keys()

    def write(
        self, data: bytes, number: int, stored: Collection[str], parents: Iterable[str] = ()
    ) -> list[str]:
        """Add what etcd lacks of that version's file. Returns the names of all its pieces."""
        inherited = {name.partition("-")[2]: name for name in parents if name in stored}
        names, puts = [], {}
        for piece in _cut(data):
            names.append(name := inherited.get(digest := _digest(piece), f"{number}-{digest}"))
            if name not in stored:
                puts[name] = Put(self._prefix + name, zlib.compress(piece))
        self._etcd.put_in_batches(puts.values())
        return names

    def read(self, names: Sequence[str]) -> bytes | None:
        """None if etcd lacks one of them, or has something else in its place."""
        pieces = {name: self._last[name] for name in names if name in self._last}
        wanted = [name for name in names if name not in pieces]
        values = self._etcd.get_each([self._prefix + name for name in wanted])
        for name, value in zip(wanted, values, strict=True):
            with suppress(zlib.error):
                piece = zlib.decompressobj().decompress(value or b"", _MAX_PIECE_BYTES)
                if name.endswith(_digest(piece)):
                    pieces[name] = piece
        self._last = pieces
        return b"".join(map(pieces.__getitem__, names)) if pieces.keys() >= {*names} else None

    def delete_unused(self, stored: Iterable[str], used: Collection[str], number: int) -> None:
        """Call once that version is the latest. Later ones may be on their way."""
        numbers = {name: name.partition("-")[0] for name in {*stored}.difference(used)}
        unused = (name for name, n in numbers.items() if n.isdecimal() and int(n) <= number)
        self._etcd.put_in_batches(Put(self._prefix + name, None) for name in unused)


def _cut(data: bytes) -> Iterator[bytes]:
    start = end = 0
    for line in data.splitlines(keepends=True):
        end += len(line)
        if end == len(data) or not zlib.crc32(line.partition(b'": ')[0]) % _ENTRIES_A_PIECE:
            for at in range(start, end, _MAX_PIECE_BYTES):
                yield data[at : min(at + _MAX_PIECE_BYTES, end)]
            start = end


def _digest(piece: bytes) -> str:
    return hashlib.sha256(piece).hexdigest()[:32]

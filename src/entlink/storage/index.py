"""Where the archive's entries are, by name and by position.

Both indexes are in memory, so no damage to a file can hide an entry from them. They are packed, as
there may be millions of entries: 12 and 16 bytes for each. An entry's *place* is its offset in all
that the archive has ever written, so the oldest entries have the lowest.
"""

import struct
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import NamedTuple

from msgspec import Struct, msgpack

from entlink._native import partition
from entlink.storage.interface import NOTE, ArchivedOrder

Row = tuple[int, ArchivedOrder]
"""An entry, after the node's running time at its filing."""

_KEY = struct.Struct("<I")
_NAMED = struct.Struct("<IQ")
_KEY_OF_NAMED = struct.Struct("<I8x")
_WHOLE_NAMED = struct.Struct(f"{_NAMED.size}s")
_POSITIONED = struct.Struct("<qQ")
_PLACE = struct.Struct("<Q")
_NAMES_A_BUCKET = 64
_SWEPT_AT_ONCE = 32
"""With a sweep for every checkpoint, under a tenth of the names in the table are forgotten ones."""
_BATCH_BYTES = 64 << 10


class NameIndex:
    """A hash table that grows by splitting one bucket at a time, so that it never stalls."""

    def __init__(self, secret: int) -> None:
        self.fill(bytearray())
        self.modulus = secret % (1 << 29) | 1 << 29 | 1  # one digit of a Python integer, for speed
        self._swept = 0
        self.watcher: Callable[[int], None] | None = None
        """It is given each key that is looked up."""

    def fill(self, names: bytearray) -> None:
        """Start afresh with those of many listings, which is far quicker than to `extend`."""
        self._count = len(names) // _NAMED.size
        self._distinct = 1 << (self._count // _NAMES_A_BUCKET).bit_length()
        self._mask = self._distinct - 1
        self._buckets = partition(names, _NAMED.size, self._distinct)
        """Those in the upper half that are not yet split off are the same as in the lower."""

    def key(self, name: str, modulus: int = 0) -> int:
        """The same at every start. Without the secret, no client can choose names that collide."""
        return (int.from_bytes(name.encode()) << 32) % (modulus or self.modulus)

    def keys_by_bucket(self) -> Iterator[list[int]]:
        """The table may grow meanwhile, as a split moves keys only to a later bucket."""
        index = 0
        while index < self._distinct:
            yield [key for (key,) in _KEY_OF_NAMED.iter_unpack(self._buckets[index])]
            index += 1

    def places(self, key: int) -> list[int]:
        """Newest first. Rarely, one is of another name."""
        if self.watcher:
            self.watcher(key)
        bucket, packed = self._buckets[key & self._mask], _KEY.pack(key)
        if packed not in bucket:
            return []
        found = _aligned(bucket, packed, _NAMED.size, 0)
        return sorted([_NAMED.unpack_from(bucket, at)[1] for at in found], reverse=True)

    def extend(self, names: bytearray) -> None:
        """Add those of a `Listing`."""
        buckets, mask = self._buckets, self._mask
        items = zip(_KEY_OF_NAMED.iter_unpack(names), _WHOLE_NAMED.iter_unpack(names), strict=True)
        for (key,), (item,) in items:
            buckets[key & mask] += item
        self._count += len(names) // _NAMED.size
        while self._count > _NAMES_A_BUCKET * self._distinct:
            self._split()

    def sweep(self, floor: int) -> None:
        """Drop the places before `floor` from the next few buckets."""
        for _ in range(_SWEPT_AT_ONCE):
            self._swept = (self._swept + 1) % self._distinct
            self._count -= _trim(self._buckets[self._swept], _NAMED, floor)

    def _split(self) -> None:
        buckets = self._buckets
        if self._distinct == len(buckets):
            buckets *= 2
            self._mask = len(buckets) - 1
        half, lower, upper = len(buckets) // 2, bytearray(), bytearray()
        for key, place in _NAMED.iter_unpack(buckets[self._distinct]):
            (upper if key & half else lower).extend(_NAMED.pack(key, place))
        buckets[self._distinct - half], buckets[self._distinct] = lower, upper
        self._distinct += 1


class LinkIndex(Struct, array_like=True):
    """One link's places, in order of position."""

    items: bytearray = bytearray()
    highest: int = 0

    @property
    def size(self) -> int:
        return len(self.items) // _POSITIONED.size

    def add(self, position: int, place: int) -> None:
        if position >= self.highest:
            self.highest = position
            self.items += _POSITIONED.pack(position, place)
        else:
            at = self._offset_after(position)
            self.items[at:at] = _POSITIONED.pack(position, place)

    def extend(self, other: "LinkIndex") -> None:
        """Insert run by run, as each file of a copied archive has both old and new positions."""
        own, new, read, start = self.items, other.items, _POSITIONED.unpack_from, 0
        while start < len(new):
            at = _offset_past(own, read(new, start))
            stop = _offset_past(new, read(own, at)) if at < len(own) else len(new)
            own[at:at], start = new[start:stop], stop
        self.highest = max(self.highest, other.highest)

    def after(self, position: int) -> Iterator[tuple[int, int]]:
        """Each later position, with its place."""
        for at in range(self._offset_after(position), len(self.items), _POSITIONED.size):
            yield _POSITIONED.unpack_from(self.items, at)

    def position_of(self, place: int) -> int | None:
        size = _POSITIONED.size
        found = _aligned(self.items, _PLACE.pack(place), size, size - _PLACE.size)
        return next((_POSITIONED.unpack_from(self.items, at)[0] for at in found), None)

    def is_filed_again(self, position: int, place: int) -> bool:
        """Whether a later place has the entry of this position."""
        last = self._offset_after(position) - _POSITIONED.size
        return _POSITIONED.unpack_from(self.items, last) != (position, place)

    def forget(self, floor: int) -> None:
        """Places before `floor` that are behind a later one stay until that goes."""
        _trim(self.items, _POSITIONED, floor)

    def _offset_after(self, position: int) -> int:
        return _offset_past(self.items, (position + 1,))


def _offset_past(items: bytearray, item: tuple[int, ...]) -> int:
    offsets, read = range(0, len(items), _POSITIONED.size), partial(_POSITIONED.unpack_from, items)
    return bisect_right(offsets, item, key=read) * _POSITIONED.size


class IndexBatch(NamedTuple):
    """Entries that were filed together, and are forgotten together."""

    filed_ns: int
    place: int
    packed: bytes

    @classmethod
    def empty(cls, filed_ns: int, place: int) -> "IndexBatch":
        return cls(filed_ns, place, msgpack.encode({}))

    @property
    def highest_opened(self) -> dict[str, int]:
        return msgpack.decode(self.packed, type=dict[str, int])


class Listed(NamedTuple):
    key: int
    link: str
    position: int
    place: int


class Listing(Struct, array_like=True):
    """What the indexes need of a span of the archive, in a form that is quick to add to them."""

    names: bytearray = bytearray()
    links: dict[str, LinkIndex] = {}
    batches: list[IndexBatch] = []

    @classmethod
    def of(cls, rows: Iterable[tuple[int, Row]], key: Callable[[str], int]) -> "Listing":
        """Each row comes after its place."""
        names, links = bytearray(), defaultdict[str, LinkIndex](LinkIndex)
        batches: list[tuple[int, int, dict[str, int]]] = []
        batch_ns = batch_end = -1
        for place, (filed_ns, (name, link, position, opened, _)) in rows:
            if filed_ns != batch_ns or place >= batch_end:
                batch_ns, batch_end, highest = filed_ns, place + _BATCH_BYTES, dict[str, int]()
                batches.append((filed_ns, place, highest))
            if name[0] == NOTE:
                continue
            names += _NAMED.pack(key(name), place)
            links[link].add(position, place)
            if opened >= highest.get(link, 0):
                highest[link] = opened
        return cls(
            names, dict(links), [IndexBatch(ns, at, msgpack.encode(h)) for ns, at, h in batches]
        )

    def extend(self, later: "Listing") -> None:
        self.names += later.names
        for link, index in later.links.items():
            self.links.setdefault(link, LinkIndex()).extend(index)
        self.batches += later.batches

    def entries(self) -> Iterator[Listed]:
        keys = {place: key for key, place in _NAMED.iter_unpack(self.names)}
        for link, index in self.links.items():
            for position, place in _POSITIONED.iter_unpack(index.items):
                yield Listed(keys[place], link, position, place)


def _aligned(items: bytearray, field: bytes, size: int, offset: int) -> Iterator[int]:
    """Where each item begins that has `field` at this offset, last first."""
    end = len(items)
    while (at := items.rfind(field, 0, end)) >= 0:
        if at % size == offset:
            yield at - offset
        end = at + len(field) - 1


def _trim(items: bytearray, layout: struct.Struct, floor: int) -> int:
    """Drop the first items while their places are before `floor`. Returns how many."""
    count = 0
    for _, place in layout.iter_unpack(items):
        if place >= floor:
            break
        count += 1
    del items[: count * layout.size]
    return count

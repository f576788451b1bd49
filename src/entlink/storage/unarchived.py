"""Finished orders that wait for the next checkpoint."""

from collections.abc import Collection, Iterator

from msgspec import msgpack

from entlink.storage.interface import Filed

_encode_into = msgpack.Encoder().encode_into
_decode = msgpack.Decoder(Filed).decode


class Unarchived(Collection[Filed]):
    """The latest entry of each name, packed into one buffer.

    As objects, each batch would dirty another of CPython's pools, and those are not given back.
    """

    def __init__(self) -> None:
        self._packed = bytearray()
        self._places: dict[str, slice] = {}

    def __len__(self) -> int:
        return len(self._places)

    def __iter__(self) -> Iterator[Filed]:
        return (_decode(self._packed[place]) for place in self._places.values())

    def __contains__(self, entry: object) -> bool:
        return isinstance(entry, Filed) and self.find(entry.name) == entry

    def add(self, entry: Filed) -> None:
        start = len(self._packed)
        _encode_into(entry, self._packed, start)
        self._places[entry.name] = slice(start, len(self._packed))

    def find(self, name: str) -> Filed | None:
        place = self._places.get(name)
        return _decode(self._packed[place]) if place else None

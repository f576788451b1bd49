"""Small values that outlast the archive, each under a link's name and a number.

New values go with the log's checkpoints until they are worth a file. A file is written once, counts
only from the checkpoint that names its serial number, and is removed when none of its values does.
"""

import logging
import re
import struct
from collections.abc import Iterator
from contextlib import closing, suppress
from functools import partial
from typing import NamedTuple
from zlib import crc32

from msgspec import Struct, msgpack

from entlink.storage.disk import SHELF_PREFIX, Disk, read_patiently
from entlink.storage.interface import DiskError
from entlink.storage.jobs import Jobs

MAX_UNWRITTEN_BYTES = 16 << 10

Key = tuple[str, int]

_MARK = b"\xe7USE"
_HEADER = struct.Struct("!4sII")
"""The mark, the payload's length, and its checksum."""
_NAME = re.compile(f"{SHELF_PREFIX}([0-9a-f]{{8}})")
_decode = msgpack.Decoder(tuple[Key, bytes]).decode
_log = logging.getLogger("entlink.storage")


class Stock(Struct, frozen=True, array_like=True):
    """What a checkpoint says of the shelf."""

    serial: int = 0
    """The number of the last file."""
    unwritten: tuple[tuple[Key, bytes], ...] = ()


class _Place(NamedTuple):
    serial: int
    offset: int
    size: int


class FileShelf:
    """Implements `Shelf`."""

    def __init__(self, disk: Disk, stock: Stock) -> None:
        self._disk = disk
        self._serial = stock.serial
        self._unwritten = dict(stock.unwritten)
        self._places: dict[Key, _Place] = {}
        self._files: set[int] = set()  # A file that could not be read is never removed.
        self._has_changed = True
        self.has_unread_files = False
        for serial in sorted(int(m[1], 16) for m in map(_NAME.fullmatch, disk.names()) if m):
            try:
                self._load(serial)
            except DiskError as error:
                _log.error("%s", error)
                self.has_unread_files = True

    @property
    def stock(self) -> Stock:
        return Stock(self._serial, tuple(self._unwritten.items()))

    def __iter__(self) -> Iterator[Key]:
        return iter({**self._places, **self._unwritten})

    def get(self, key: Key) -> bytes | None:
        if key in self._unwritten:
            return self._unwritten[key]
        if place := self._places.get(key):
            with suppress(DiskError):
                data = read_patiently(self._disk, _name(place.serial), place.offset, place.size)
                return next((value for _, _, (at, value) in _scan(data) if at == key), None)
        return None

    def put(self, key: Key, value: bytes) -> None:
        self._unwritten[key] = value

    def drop(self, key: Key) -> None:
        self._unwritten.pop(key, None)
        self._places.pop(key, None)
        self._has_changed = True

    def check_files(self) -> set[str]:
        """Forget the values whose files were deleted or shortened, and return their links."""
        places, sizes = self._places, {each: self._disk.size(_name(each)) for each in self._files}
        lost = {key: at for key, at in places.items() if at.offset + at.size > sizes[at.serial]}
        for serial in sorted({at.serial for at in lost.values()}):
            _log.error("%s: %s was deleted or shortened", self._disk, _name(serial))
        for key in lost:
            del places[key]
        return {key[0] for key in lost if key not in self._unwritten}

    def write_if_due(self) -> Jobs:
        """Call before a checkpoint takes the `stock`. What the disk refuses stays in that."""
        if sum(map(len, self._unwritten.values())) <= MAX_UNWRITTEN_BYTES:
            return
        data, places, serial = bytearray(), {}, self._serial + 1
        for key, value in (values := dict(self._unwritten)).items():
            payload = msgpack.encode((key, value))
            places[key] = _Place(serial, len(data), _HEADER.size + len(payload))
            data += _HEADER.pack(_MARK, len(payload), crc32(payload)) + payload
        try:
            yield partial(self._write, _name(serial), data)
        except DiskError:
            return
        for key, value in values.items():
            if self._unwritten.get(key) is value:  # It may have changed during the write.
                del self._unwritten[key]
                self._places[key] = places[key]
        self._files.add(serial)
        self._serial, self._has_changed = serial, True

    def unused_files(self) -> list[int]:
        """Those that may be removed once a checkpoint with the present `stock` has succeeded."""
        if not self._has_changed:
            return []
        unused = sorted(self._files - {place.serial for place in self._places.values()})
        self._has_changed = bool(unused)
        return unused

    def remove_files(self, serials: list[int]) -> None:
        for serial in serials:
            self._disk.remove(_name(serial))
            self._files.remove(serial)

    def _write(self, name: str, data: bytearray) -> None:
        try:
            with closing(self._disk.open(name)) as file:
                file.truncate(0)
                file.put(0, memoryview(data))
        except DiskError:
            self._disk.remove(name)
            raise

    def _load(self, serial: int) -> None:
        if serial > self._serial:
            self._disk.remove(_name(serial))
            return
        data, intact = read_patiently(self._disk, _name(serial)), 0
        for offset, size, (key, _) in _scan(data):
            self._places[key] = _Place(serial, offset, size)
            intact += size
        if intact < len(data):
            _log.error("%s: %s is damaged", self._disk, _name(serial))
        self._files.add(serial)


def _scan(data: bytes) -> Iterator[tuple[int, int, tuple[Key, bytes]]]:
    """The intact values in `data`, each with its offset and size."""
    at = 0
    while 0 <= at < len(data) - _HEADER.size:
        mark, length, checksum = _HEADER.unpack_from(data, at)
        end = at + _HEADER.size + length
        payload = data[at + _HEADER.size : end]
        if mark == _MARK and length and crc32(payload) == checksum:
            yield at, end - at, _decode(payload)
            at = end
        else:
            at = data.find(_MARK, at + 1)


def _name(serial: int) -> str:
    return f"{SHELF_PREFIX}{serial:08x}"

"""The part of nature that outlives the simulator's process.

The file is a header and two slots. Each snapshot overwrites the older slot and carries a checksum,
so a kill at any instant leaves either it or the one before. The file is not mapped into memory, as
a write that the disk refuses would then end the process with SIGBUS.
"""

import fcntl
import os
import struct
import zlib
from functools import partial
from io import BytesIO
from pathlib import Path
from typing import BinaryIO, Self

import msgspec
from msgspec import Struct

from entlink.hardware.device import REMEMBERED_ACTIONS
from entlink.model.config import StationConfig
from entlink.model.physics import Calibration
from entlink.simulator.clock import LinkClock
from entlink.simulator.memory import Pair, Timers
from entlink.station.trust import FirstStart

MAX_OPERATIONS = 256
"""How many of its latest operations each device can answer again."""

MAX_RESULTS = REMEMBERED_ACTIONS
"""How many actions those operations may have in all."""

Operations = dict[tuple[int, int], list[int | None]]
"""Results, oldest first, by operation number and first half."""

_HEADER = b"entlink nature 1"
_CHECKSUM = struct.Struct("<I")
_PREFIX = struct.Struct("<QI")  # generation, length
# Upper bounds on the encoded sizes.
_FIXED_BYTES = 512
_PAIR_BYTES = 352
_OPERATION_BYTES = 24


class StoreError(Exception):
    """A link's nature file cannot be used."""


class NatureSnapshot(Struct, array_like=True):
    clock: LinkClock
    saved_at: int
    """On the link's clock."""
    starts: int
    running: bool
    """False after a clean stop."""
    pairs: dict[int, Pair]
    operations: tuple[Operations, Operations]
    timers: Timers = msgspec.field(default_factory=lambda: ({}, {}))
    first_start: FirstStart | None = None
    incarnation: int = 0
    calibrated: tuple[float, float] | None = None
    """The `fidelity` and `decay_ms` of the pairs that do not state their own."""

    def calibrate(self, link: Calibration) -> None:
        """A calibration describes the pairs to come. Stored ones keep what they were made with."""
        former, self.calibrated = self.calibrated, (link.fidelity, link.decay_ms)
        if former and former != self.calibrated:
            fidelity, decay_ms = former
            for pair in self.pairs.values():
                pair.fidelity, pair.decay_ms = pair.fidelity or fidelity, pair.decay_ms or decay_ms


_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(NatureSnapshot)


class NatureStore:
    def __init__(self, file: BinaryIO, path: Path | None = None) -> None:
        self._file = file
        self._path = path
        self._write_at = partial(os.pwrite, file.fileno()) if path else self._write_in_memory
        self._slots = _slots(file.seek(0, os.SEEK_END))
        self._generation = 0
        self._older = 0

    @classmethod
    def in_memory(cls, config: StationConfig) -> Self:
        """A store that lasts as long as the object does, even if it is closed."""
        return cls(BytesIO(bytes(_size(config))))

    @classmethod
    def open(cls, directory: Path, config: StationConfig) -> Self:
        """Take the link's file in `directory`, making either if need be. Holds one descriptor."""
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        path = directory / f"{config.link}.nature"
        fd = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            try:
                fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise StoreError(f"{path} is in use: is the link's station running?") from None
            header = os.pread(fd, len(_HEADER), 0)
            # Any other header is damage, which the snapshots' checksums deal with.
            if header[:-1] == _HEADER[:-1] and header[-1:].isdigit() and header != _HEADER:
                raise StoreError(f"{path} is not a nature file of this version; move it away")
            _grow(fd, _size(config))
            os.pwrite(fd, _HEADER, 0)
        except BaseException:
            os.close(fd)
            raise
        return cls(os.fdopen(fd, "r+b", buffering=0), path)

    def load(self) -> NatureSnapshot | None:
        """The newest whole snapshot. Call this before the first `save`."""
        self._file.seek(0)
        self._generation, newer, frame = _newest(self._file.read())
        self._older = 1 - newer
        return _DECODER.decode(frame[_CHECKSUM.size + _PREFIX.size :]) if frame else None

    def save(self, snapshot: NatureSnapshot) -> None:
        body = _ENCODER.encode(snapshot)
        checked = _PREFIX.pack(self._generation + 1, len(body)) + body
        frame = _CHECKSUM.pack(zlib.crc32(checked)) + checked
        slot = self._slots[self._older]
        at = slot.start
        if len(frame) > len(slot):
            raise StoreError(f"a snapshot of {len(frame)} bytes exceeds its slot of {len(slot)}")
        try:
            while frame:
                written = self._write_at(frame, at)
                frame, at = frame[written:], at + written
        except OSError as error:
            error.filename = str(self._path)
            raise
        self._generation += 1
        self._older = 1 - self._older

    def close(self) -> None:
        if self._path:
            self._file.close()

    def _write_in_memory(self, data: bytes, at: int) -> int:
        self._file.seek(at)
        return self._file.write(data)


def _size(config: StationConfig) -> int:
    # Each end's qubits may all hold halves whose partners are gone.
    per_end = config.calibration.qubits * _PAIR_BYTES
    per_end += MAX_OPERATIONS * _OPERATION_BYTES + MAX_RESULTS
    return len(_HEADER) + 2 * (_FIXED_BYTES + 2 * per_end)


def _slots(size: int) -> tuple[range, range]:
    middle = (len(_HEADER) + size) // 2
    return range(len(_HEADER), middle), range(middle, size)


def _newest(data: bytes) -> tuple[int, int, bytes]:
    """The generation, slot and frame of the newest whole snapshot. The frame is empty if none."""
    newest = (0, 1, b"")
    for index, slot in enumerate(_slots(len(data))):
        if len(slot) < _CHECKSUM.size + _PREFIX.size:
            continue
        generation, length = _PREFIX.unpack_from(data, slot.start + _CHECKSUM.size)
        frame = data[slot.start : slot.start + _CHECKSUM.size + _PREFIX.size + length]
        if _CHECKSUM.unpack_from(frame)[0] == zlib.crc32(frame[_CHECKSUM.size :]):
            newest = max(newest, (generation, index, frame))
    return newest


def _grow(fd: int, size: int) -> None:
    """Reserve the blocks now: a disk that fills later would otherwise stop the station."""
    old_size = os.fstat(fd).st_size
    if old_size < size:
        # Growing moves the second slot, so the newest snapshot goes to the first.
        os.pwrite(fd, _newest(os.pread(fd, old_size, 0))[2], len(_HEADER))
        os.posix_fallocate(fd, 0, size)

"""What the station and the devices have in common: a clock, and a way to the table."""

import fcntl
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from zlib import crc32

from msgspec import msgpack

from entlink.hardware.driver import DriverError, Site
from entlink.model.time import MS
from entlink.system.clock import clock_name, now_ns
from tabletop.table import Table

_DECODER = msgpack.Decoder(Table)
_HEADER = struct.Struct("!II")
"""Where in the file the latest table is, and its size."""


class Instrument:
    """The table is a file, so a link's three parts run on one machine, and share its clock."""

    def __init__(self, site: Site) -> None:
        if site.calibration.best_fidelity is not None:
            raise DriverError("the table is not tunable: leave out best_fidelity")
        if unknown := site.options.keys() - {"poll_ms"}:
            raise DriverError(f"it has no option {min(unknown)!r}")
        poll_ms = site.options.get("poll_ms", 1)
        if not isinstance(poll_ms, int | float) or not 0 < poll_ms <= 10:
            raise DriverError(f"poll_ms is above 0 and at most 10, not {poll_ms!r}")
        self.clock_name = crc32(clock_name().encode()) + 1
        self._link = site.calibration
        self._poll_ns = int(poll_ms * MS)
        site.folder.mkdir(parents=True, exist_ok=True)
        self._file = os.open(site.folder / f"{site.link}.tables", os.O_RDWR | os.O_CREAT, 0o600)

    def now(self) -> int:
        return now_ns()

    def close(self) -> None:
        os.close(self._file)

    @contextmanager
    def _table(self, now: int) -> Iterator[Table]:
        """As it is now, and for this process alone."""
        fcntl.flock(self._file, fcntl.LOCK_EX)
        try:
            header = os.pread(self._file, _HEADER.size, 0)
            start, size = _HEADER.unpack(header.ljust(_HEADER.size, b"\0"))
            table = _DECODER.decode(os.pread(self._file, size, start)) if size else None
            if not table or table.clock_name != self.clock_name:
                table = Table(self._link, self.clock_name, now)
            table.link = self._link  # The stored halves outlive a new calibration.
            table.run(now)
            yield table
            self._save(msgpack.encode(table), start, start + size)
        finally:
            fcntl.flock(self._file, fcntl.LOCK_UN)

    def _save(self, data: bytes, old_start: int, old_end: int) -> None:
        """Beside the old table, which so stays whole if a kill cuts the write short."""
        fits_before = _HEADER.size + len(data) <= old_start
        start = _HEADER.size if fits_before else max(old_end, _HEADER.size)
        if os.pwrite(self._file, data, start) < len(data):
            raise DriverError("the disk has no room for the table")
        os.pwrite(self._file, _HEADER.pack(start, len(data)), 0)

"""What the station and the devices have in common: a clock, and a way to the table."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from zlib import crc32

from msgspec import msgpack

from entlink.clock import clock_name, now_ns
from entlink.hardware.driver import DriverError, Site
from entlink.model.time import MS
from tabletop.table import Table

_DECODER = msgpack.Decoder(Table)
_SIZE_BYTES = 4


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
        self._file = os.open(site.folder / f"{site.link}.table", os.O_RDWR | os.O_CREAT, 0o600)

    def now(self) -> int:
        return now_ns()

    def close(self) -> None:
        os.close(self._file)

    @contextmanager
    def _table(self, now: int) -> Iterator[Table]:
        """As it is now, and for this process alone."""
        fcntl.flock(self._file, fcntl.LOCK_EX)
        try:
            size = int.from_bytes(os.pread(self._file, _SIZE_BYTES, 0))
            table = _DECODER.decode(os.pread(self._file, size, _SIZE_BYTES)) if size else None
            if not table or table.clock_name != self.clock_name:
                table = Table(self._link, self.clock_name, now)
            table.link = self._link  # The stored halves outlive a new calibration.
            table.run(now)
            yield table
            data = msgpack.encode(table)
            os.pwrite(self._file, len(data).to_bytes(_SIZE_BYTES) + data, 0)
        finally:
            fcntl.flock(self._file, fcntl.LOCK_UN)

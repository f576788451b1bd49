"""The link's clock, which runs on while the process is down and never goes back."""

import time
from hashlib import sha256
from pathlib import Path
from typing import Self

from msgspec import Struct

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_BILLION = 1_000_000_000


class Host(Struct, frozen=True):
    """The machine's clocks, as a simulator finds them when it starts."""

    boot_id: str
    """Changes whenever the machine's monotonic clock starts afresh."""
    wall_ns: int
    drift_ppm: float = 0.0
    """How much faster the link's clock runs than the machine's."""

    @classmethod
    def this_machine(cls) -> Self:
        return cls(_BOOT_ID.read_text().strip(), time.time_ns())


class LinkClock(Struct, frozen=True, array_like=True):
    """A fixed map from one boot's monotonic clock."""

    boot_id: str
    drift_ppb: int
    offset_ns: int

    @classmethod
    def start(cls, host: Host, now: int, previous: Self | None, not_before: int) -> Self:
        """Carry on with `previous` if it still applies; otherwise start from the wall clock."""
        unset = cls(host.boot_id, round(host.drift_ppm * 1000), 0)
        if previous and (previous.boot_id, previous.drift_ppb) == (unset.boot_id, unset.drift_ppb):
            return previous
        return cls(unset.boot_id, unset.drift_ppb, max(host.wall_ns, not_before) - unset.read(now))

    @property
    def name(self) -> int:
        """Differs after every fresh start, which may have jumped. It is never 0."""
        identity = f"{self.boot_id}/{self.drift_ppb}/{self.offset_ns}"
        return int.from_bytes(sha256(identity.encode()).digest()[:7]) + 1

    def read(self, host_time: int) -> int:
        if not self.drift_ppb:
            return self.offset_ns + host_time
        return self.offset_ns + host_time + host_time * self.drift_ppb // _BILLION

    def host_time(self, reading: int) -> int:
        """The first time on the host's clock at which this one shows at least `reading`."""
        if not self.drift_ppb:
            return reading - self.offset_ns
        return -((self.offset_ns - reading) * _BILLION // (_BILLION + self.drift_ppb))

"""The link's clock, which runs on while the process is down and never goes back."""

import time
from collections.abc import Callable
from functools import cache, partial
from hashlib import sha256
from operator import add
from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from entlink.model.time import NEVER
from entlink.system.clock import clock_name, former_clock_ahead_ns

_BILLION = 1_000_000_000
LATEST_START_NS = NEVER * 9 // 10
"""The year 2101, which leaves a clock 14 years to run. A later date is a wrong one."""
_own_clock_name = cache(clock_name)


class MachineClocks(Struct, frozen=True):
    """The machine's clocks, as a simulator finds them when it starts."""

    boot_id: str
    """Changes whenever the machine's monotonic clock starts afresh."""
    wall_ns: int
    drift_ppm: float = 0.0
    """How much faster the link's clock runs than the machine's."""

    @classmethod
    def this_machine(cls) -> Self:
        return cls(_own_clock_name(), time.time_ns())


class LinkClock(Struct, frozen=True, array_like=True):
    """A fixed map from one boot's monotonic clock."""

    boot_id: str
    drift_ppb: int
    offset_ns: int
    kept_name: int = 0
    """Its name on the host's former clock, from which it was carried over."""

    @classmethod
    def start(cls, host: MachineClocks, now: int, previous: Self | None, not_before: int) -> Self:
        """Carry on with `previous` if it still applies; otherwise start from the wall clock."""
        unset = cls(host.boot_id, round(host.drift_ppm * 1000), 0)
        if previous and (previous.boot_id, previous.drift_ppb) == (unset.boot_id, unset.drift_ppb):
            return previous
        if previous and (ahead_ns := former_clock_ahead_ns(previous.boot_id)) is not None:
            offset_ns = previous.read(now + ahead_ns) - unset.read(now)
            return replace(unset, offset_ns=offset_ns, kept_name=previous.name)
        wall_ns = host.wall_ns if host.wall_ns < LATEST_START_NS else 0
        return cls(unset.boot_id, unset.drift_ppb, max(wall_ns, not_before) - unset.read(now))

    @property
    def name(self) -> int:
        """Differs after every fresh start, which may have jumped. It is never 0."""
        identity = f"{self.boot_id}/{self.drift_ppb}/{self.offset_ns}"
        return self.kept_name or int.from_bytes(sha256(identity.encode()).digest()[:7]) + 1

    def converters(self) -> tuple[Callable[[int], int], Callable[[int], int]]:
        """`read` and `host_time`. Without drift they are built-ins, which cost far less."""
        if self.drift_ppb:
            return self.read, self.host_time
        return partial(add, self.offset_ns), partial(add, -self.offset_ns)

    def read(self, host_time: int) -> int:
        return self.offset_ns + host_time + host_time * self.drift_ppb // _BILLION

    def host_time(self, reading: int) -> int:
        """The first time on the host's clock at which this one shows at least `reading`."""
        return -((self.offset_ns - reading) * _BILLION // (_BILLION + self.drift_ppb))

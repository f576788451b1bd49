"""CPU, memory and leftovers, as each machine of a replay measures its own."""

from msgspec import Struct

from entlink.lab.bench.footprint import Footprint
from entlink.lab.bench.host_faults import HostOutage
from entlink.lab.bench.leftovers import Leftovers
from entlink.lab.bench.load.generator import LoadProgress
from entlink.lab.bench.time_use import TimeUse

SHORTEST_WINDOW_S = 1.0
"""CPU is measured up to the last order, but for no less than this."""


class UsageSample(Struct, frozen=True):
    cores: float
    """Since the sample before."""
    footprint: Footprint


class Usage(Struct):
    """What one machine measured itself. Cores and memory are up to the last order."""

    startup_s: float | None = None
    node_cores: float = 0.0
    station_cores: float = 0.0
    recorder_cores: float = 0.0
    generator_cores: float = 0.0
    time_use: TimeUse | None = None
    memory_mb: float = 0.0
    processes: int = 0
    samples: dict[int, UsageSample] = {}
    """By the minute at whose end each was taken."""
    generators: list[LoadProgress] = []
    crashes: list[str] = []
    host_outages: list[HostOutage] = []
    mistaken_moves: int = 0
    leftovers: Leftovers = Leftovers()
    ended_ns: int = 0

"""How long things take in a virtual cluster. Computing takes none, unless it is confined."""

import math
from random import Random
from typing import NamedTuple

from msgspec import Struct

from entlink.lab.bench.host_faults import Hosting
from entlink.model.time import MS, US


class Span(NamedTuple):
    """A duration, drawn evenly from a range."""

    shortest_ns: int
    longest_ns: int
    tail: float = 0.0
    """Above 0, it is then stretched by a log-normal factor with this deviation."""

    def draw(self, rng: Random) -> int:
        ns = self.shortest_ns + int(rng.random() * (self.longest_ns - self.shortest_ns))
        return int(ns * rng.lognormvariate(0, self.tail)) if self.tail else ns


class Timing(Struct, frozen=True):
    """The defaults are those of a fast and idle server."""

    datagram: Span = Span(100 * US, 200 * US)
    """From one process to the next, besides the fibre."""
    fibre_ns_per_km: int = 5 * US
    stream: Span = Span(60 * US, 140 * US)
    """Between an application and its node."""
    sync: Span = Span(300 * US, 600 * US)
    """A checkpoint takes as long, and the node does nothing else during one."""
    timer_lateness: Span = Span(20 * US, 100 * US)
    process_start: Span = Span(20 * MS, 60 * MS)
    redial: Span = Span(20 * MS, 100 * MS)
    max_drift_ppm: float = 0
    """Above 0, each clock gets a drift up to this and an arbitrary origin, anew at each reboot."""
    local_devices: bool = False
    """Whether commands reach the devices at once, as on one machine, and not as datagrams do."""
    steady_clients: bool = True
    """If not, applications read their machine's system clock, which the fault `slew` bends."""
    lifelines: bool = False
    """Whether a node can tell if a client lives, as on one machine."""
    hosting: Hosting = Hosting()
    """It matters only to faults that strike a whole host."""
    late_wardens: bool = False
    """Whether a lost host's parts move only once its lease has lapsed, and are slow to start."""
    workers: int = 1
    """How many processes each node has."""
    names_clocks: bool = False
    """Whether an application and its node can tell if they read one clock, as on one machine."""

    @property
    def shared_clock(self) -> str:
        is_one = self.steady_clients and not self.max_drift_ppm
        return "true time" if self.names_clocks and is_one else ""


def as_measured(
    handover_p50_ms: float, handover_p90_ms: float, acknowledged_p25_ms: float
) -> Timing:
    """The timing with which a virtual run shows about these figures of a real one.

    A hand-over is a late timer, a datagram and a stream's hop, at the slower of two ends. An
    acknowledgement is 4.5 hops and a sync. journal/planning.md has the fit.
    """
    tail = math.log(max(handover_p90_ms / handover_p50_ms, 1)) / 0.77
    hops_ns = max(handover_p50_ms * MS - sum(Timing().timer_lateness) / 2, 20 * US)
    hop_ns = hops_ns / 2 / math.exp(tail**2 / 4 + 0.4 * tail)
    sync_ns = max(acknowledged_p25_ms * MS - 4.5 * hop_ns * math.exp(tail**2 / 2), 300 * US)
    hop, sync = (Span(int(ns), int(ns), tail) for ns in (hop_ns, sync_ns))
    return Timing(datagram=hop, stream=hop, sync=sync, local_devices=True)


USUAL = as_measured(1.2, 1.6, 3.3)
"""Of real processes on a server that has other work."""
IDEAL = Timing(local_devices=True)
"""About three times as quick, which no real run has been."""

"""How long things take in a virtual cluster. Computing takes none, unless it is confined."""

from random import Random
from typing import NamedTuple

from msgspec import Struct

from entlink.model.time import MS, US


class Span(NamedTuple):
    """A duration, drawn evenly from a range."""

    shortest_ns: int
    longest_ns: int

    def draw(self, rng: Random) -> int:
        return self.shortest_ns + int(rng.random() * (self.longest_ns - self.shortest_ns))


class Timing(Struct, frozen=True):
    """The defaults are those of Python processes on a lightly loaded Linux server."""

    datagram: Span = Span(100 * US, 200 * US)
    """From one process to the next, besides the fibre."""
    fibre_ns_per_km: int = 5 * US
    stream: Span = Span(60 * US, 140 * US)
    """Between an application and its node."""
    sync: Span = Span(300 * US, 600 * US)
    """The node does nothing else meanwhile."""
    timer_lateness: Span = Span(20 * US, 100 * US)
    process_start: Span = Span(20 * MS, 60 * MS)
    redial: Span = Span(20 * MS, 100 * MS)
    max_drift_ppm: float = 0
    """Above 0, each clock gets a drift up to this and an arbitrary origin, anew at each reboot."""
    steady_clients: bool = True
    """If not, applications read their machine's system clock, which the fault `slew` bends."""

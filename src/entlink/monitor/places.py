"""Where a network's parts are: what each host has, and which parts have moved."""

from collections import Counter
from collections.abc import Collection, Iterable

from msgspec import Struct

from entlink.model.names import ends_of
from entlink.runtime.config.network import Arrival, Network


class HostSummary(Struct, frozen=True):
    name: str
    nodes: int
    silent: int
    """The host's nodes that were asked, and do not answer."""
    stations: int
    exposed: int
    """The links whose history the loss of this host would destroy."""


class Move(Struct, frozen=True):
    part: str
    host: str
    moves: int
    taken_from: str | None
    """The host that was lost, if the part's last move was a take-over."""


def host_summaries(
    network: Network, silent: Iterable[str], exposed: Collection[str]
) -> list[HostSummary]:
    counts = [
        Counter(node.host for node in network.nodes.values()),
        Counter(network.nodes[node].host for node in silent),
        Counter(station.host for station in network.stations.values()),
        Counter(network.nodes[ends_of(link)[0]].host for link in exposed),
    ]
    hosts = sorted({*network.hosts, *(part.host for part in network.parts.values())})
    return [HostSummary(host, *(count[host] for count in counts)) for host in hosts]


def moves(network: Network) -> list[Move]:
    parts = network.parts
    return [
        Move(
            part, parts[part].host, count, network.arrivals.get(part, Arrival()).taken_from or None
        )
        for part, count in sorted(network.incarnations.items())
        if count and part in parts
    ]

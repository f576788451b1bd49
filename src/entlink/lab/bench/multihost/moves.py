"""The take-overs during a replay, as each host learns of them."""

from collections.abc import Mapping

from msgspec import Struct

from entlink.runtime.config import versions
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.linux import now_ns


class Move(Struct, frozen=True):
    target: str
    """A node, or a link, which stands for its station."""
    origin: str
    destination: str
    clock: str
    """That of the host that learnt of the move."""
    learnt_ns: int
    unknown_ns: int = 0
    """When that host last had no news of it."""


def node_hosts(network: Network) -> dict[str, str]:
    return {name: node.host for name, node in network.nodes.items()}


def station_hosts(network: Network) -> dict[str, str]:
    return {name: network.stations[link.station].host for name, link in network.links.items()}


class MoveWatch:
    """Follows the versions of the network file that reach one host."""

    def __init__(self, layout: Layout, clock: str, hosts: Mapping[str, str]) -> None:
        self._layout, self._clock, self._hosts = layout, clock, hosts
        self._seen, self._looked_at = [layout.network_file], 0

    def news(self) -> list[Move]:
        looked_at, self._looked_at = self._looked_at, now_ns()
        if (latest := self._layout.versions()[-1:]) in ([], self._seen):
            return []
        now, network, before = now_ns(), versions.newest(self._layout).network, self._hosts
        self._seen, self._hosts = latest, node_hosts(network) | station_hosts(network)
        return [
            Move(target, before[target], host, self._clock, now, looked_at)
            for target, host in self._hosts.items()
            if host != before[target]
        ]

"""Edits to a network's files. Running parts take them on when they reload.

Each edit returns the parts whose secrets changed. Secrets are written before the network file, and
a part ignores those that it has no use for, so it may reload between the two.
"""

import contextlib
import fcntl
import itertools
import os
import statistics
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping

from entlink.model.names import ends_of, link_name
from entlink.model.physics import Calibration
from entlink.runtime import setup
from entlink.runtime.config import addresses, files
from entlink.runtime.config.addresses import Endpoint
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import (
    OPERATOR,
    STATION_PREFIX,
    LinkEntry,
    Network,
    check_network,
)
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.config.vault import (
    issue_secrets,
    load_keyrings,
    save_credentials,
    save_keyrings,
)
from entlink.runtime.errors import NetworkError


def add_links(
    layout: Layout, links: Mapping[tuple[str, str], Calibration], host: str | None = None
) -> list[str]:
    """A node that is new goes on `host`, or else on that of the link's other end."""
    with editing(layout) as network:
        for ends, calibration in links.items():
            name = link_name(*ends)
            if name in network.links:
                raise NetworkError(f"the network already has the link {name}")
            known = [network.nodes[end] for end in ends if end in network.nodes]
            neighbour = known[0] if known else next(iter(network.nodes.values()))
            for end in ends:
                if end not in network.nodes:
                    at = _new_endpoint(network, host or neighbour.host)
                    network.nodes[end] = setup.new_node(at.host, at.port, neighbour.tls)
            station = _station_with_room(network, network.nodes[ends_of(name)[0]].host)
            network.links[name] = LinkEntry(station, calibration)
        return _save(layout, network)


def remove_link(layout: Layout, link: str) -> list[str]:
    """Its nodes stay, and so does its station if that has other links."""
    with editing(layout) as network:
        removed = network.links.pop(link_name(*ends_of(link)), None)
        if removed is None:
            raise NetworkError(f"the network has no link {link!r}")
        if all(entry.station != removed.station for entry in network.links.values()):
            del network.stations[removed.station]
        return _save(layout, network)


def add_application(
    layout: Layout, app: str, nodes: Iterable[str] = (), weight: float | None = None
) -> list[str]:
    """At `nodes`, or at every node. Without a `weight` it keeps its own, at new nodes too."""
    with editing(layout) as network:
        weights = {
            name: node.applications[app].weight
            for name, node in network.nodes.items()
            if app in node.applications
        }
        usual = statistics.mode(weights.values() or [1.0])
        for node in nodes or network.nodes:
            chosen = weights.get(node, usual) if weight is None else weight
            setup.add_application(network, node, app, chosen)
        return _save(layout, network)


def remove_application(layout: Layout, app: str, nodes: Iterable[str] = ()) -> list[str]:
    if app == OPERATOR:
        raise NetworkError(f"every node needs its {OPERATOR!r}")
    with editing(layout) as network:
        nodes = nodes or [name for name, node in network.nodes.items() if app in node.applications]
        if not nodes:
            raise NetworkError(f"no node has the application {app!r}")
        for node in nodes:
            if network.node(node).applications.pop(app, None) is None:
                raise NetworkError(f"{node} has no application {app!r}")
        return _save(layout, network)


@contextlib.contextmanager
def editing(layout: Layout) -> Iterator[Network]:
    """The network, with other edits held off. What is written meanwhile is then made durable."""
    fd = os.open(layout.directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(fd, fcntl.LOCK_EX)
        yield load_network(layout)
        files.flush(layout.settings())
    finally:
        os.close(fd)


def _save(layout: Layout, network: Network) -> list[str]:
    check_network(network)
    before = load_network(layout)
    old = load_keyrings(layout, before)
    vault = issue_secrets(network, os.urandom, old)
    save_credentials(layout, network, vault)
    changed = save_keyrings(layout, vault.keyrings, old)
    save_network(layout, network)
    for station in before.stations.keys() - network.stations.keys():
        layout.secrets(station).unlink()
    for name, node in before.nodes.items():
        for app in node.applications.keys() - network.nodes[name].applications.keys():
            layout.credential(name, app).unlink(missing_ok=True)
    return changed


def _station_with_room(network: Network, host: str) -> str:
    load = Counter(link.station for link in network.links.values())
    here = [name for name, station in network.stations.items() if station.host == host]
    emptiest = min(here, key=load.__getitem__, default=None)
    if emptiest and load[emptiest] < setup.default_links_per_station(len(network.links) + 1):
        return emptiest
    names = (f"{STATION_PREFIX}{number}" for number in itertools.count())
    name = next(name for name in names if name not in network.stations)
    network.stations[name] = _new_endpoint(network, host)
    return name


def _new_endpoint(network: Network, host: str) -> Endpoint:
    endpoints = network.parts.values()
    taken = {endpoint.port for endpoint in endpoints if endpoint.host == host}
    ports: Iterable[int] = range(min(endpoint.port for endpoint in endpoints), 65536)
    if addresses.is_loopback(host):
        ports = addresses.free_ports(host)
    for port in ports:
        if port not in taken:
            return Endpoint(host, port)
    raise NetworkError(f"no port is left on {host}")

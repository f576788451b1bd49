"""Changes to a network in memory, which `changes.py` then saves."""

import itertools
import statistics
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any

from entlink.model.config import is_drained
from entlink.model.names import ends_of, link_name
from entlink.model.physics import Calibration
from entlink.runtime import setup
from entlink.runtime.config import addresses, placement, standbys
from entlink.runtime.config.addresses import Endpoint
from entlink.runtime.config.network import (
    DEFAULT_DRIVER,
    DEVICE_PREFIX,
    PROCESSOR_PREFIX,
    STATION_PREFIX,
    HardwareEntry,
    LinkEntry,
    Network,
    check_unmistakable,
)
from entlink.runtime.errors import NetworkError

Links = Mapping[tuple[str, str], Calibration]


def add_links(network: Network, links: Links, host: str | None) -> None:
    fixed = {name: node.host for name, node in network.nodes.items()}
    hosts = [host] if host else list(fixed.values())
    growing = [link_name(*ends) for ends in links if not fixed.keys() >= {*ends}]
    placed = placement.place(growing, hosts, fixed) if growing else {}
    for ends, calibration in links.items():
        _add_link(network, ends, calibration, placed)


def _add_link(
    network: Network, ends: tuple[str, str], calibration: Calibration, placed: Mapping[str, str]
) -> None:
    name = link_name(*ends)
    if name in network.links:
        raise NetworkError(f"the network already has the link {name}")
    known = [network.nodes[end] for end in ends if end in network.nodes]
    neighbour = known[0] if known else next(iter(network.nodes.values()))
    for end in ends:
        if end not in network.nodes:
            check_unmistakable("node", end, network.nodes)
            at = _new_endpoint(network, placed[end])
            network.nodes[end] = setup.new_node(at.host, at.port, neighbour.tls)
            network.nodes[end].processor = neighbour.processor
    station = _station_with_room(network, network.nodes[ends_of(name)[0]].host)
    network.links[name] = LinkEntry(station, calibration)


def move(network: Network, part: str, host: str) -> None:
    """The part keeps its port, unless another part has it there."""
    entry, machine = network.parts[part], addresses.machine(host)
    others = (other for name, other in network.parts.items() if name != part)
    if any((addresses.machine(at.host), at.port) == (machine, entry.port) for at in others):
        entry.port = _new_endpoint(network, host).port
    entry.host = host
    if recorder := network.recorders.get(part):
        recorder.note_arrival()
    if part in network.nodes and not addresses.is_loopback(host):
        network.nodes[part].tls = True


def remove_link(network: Network, link: str) -> None:
    remove_unused(network, network.links.pop(link))
    network.removals[link] = network.removals.get(link, 0) + 1
    count_drain(network, link, False)  # If it is added again, it serves.


def count_drain(network: Network, link: str, draining: bool, at_least: int = 0) -> int:
    count = max(network.drains.get(link, 0), at_least)
    if count := count + (is_drained(count) != draining):
        network.drains[link] = count
    return count


def remove_unused(network: Network, former: LinkEntry) -> None:
    if all(entry.station != former.station for entry in network.links.values()):
        del network.stations[former.station]
    for device in former.devices.values():
        if all(device not in entry.devices.values() for entry in network.links.values()):
            del network.devices[device]


def add_processors(network: Network) -> None:
    if not network.simulated_processors:
        host = next(iter(network.nodes.values())).host
        new_hardware(network, PROCESSOR_PREFIX, host, DEFAULT_DRIVER, {})


def new_port(network: Network, host: str) -> int:
    """It follows the network's other ports, even on loopback."""
    return next(standbys.spare_ports(network, [host]))


def add_application(network: Network, app: str, nodes: Iterable[str], weight: float | None) -> None:
    weights = {
        name: node.applications[app].weight
        for name, node in network.nodes.items()
        if app in node.applications
    }
    usual = statistics.mode(weights.values() or [1.0])
    for node in nodes:
        chosen = weights.get(node, usual) if weight is None else weight
        setup.add_application(network, node, app, chosen)


def _station_with_room(network: Network, host: str) -> str:
    load = Counter(link.station for link in network.links.values())
    here = [
        name
        for name, station in network.stations.items()
        if (station.host, station.driver) == (host, DEFAULT_DRIVER)
    ]
    emptiest = min(here, key=load.__getitem__, default=None)
    if emptiest and load[emptiest] < setup.default_links_per_station(len(network.links) + 1):
        return emptiest
    return new_hardware(network, STATION_PREFIX, host, DEFAULT_DRIVER, {})


def new_hardware(
    network: Network, prefix: str, host: str, driver: str, options: dict[str, Any]
) -> str:
    others = network.devices if prefix == DEVICE_PREFIX else network.processors
    entries = network.stations if prefix == STATION_PREFIX else others
    names = (f"{prefix}{number}" for number in itertools.count())
    name = next(name for name in names if name not in entries)
    entries[name] = HardwareEntry(host, _new_endpoint(network, host).port, driver, options)
    return name


def _new_endpoint(network: Network, host: str) -> Endpoint:
    if network.takeover:
        return Endpoint(host, next(standbys.spare_ports(network, [host])))
    endpoints, machine = network.parts.values(), addresses.machine(host)
    taken = {endpoint.port for endpoint in endpoints if addresses.machine(endpoint.host) == machine}
    ports: Iterable[int] = range(min(endpoint.port for endpoint in endpoints), 65536)
    if addresses.is_loopback(host):
        ports = addresses.free_ports(host)
    for port in ports:
        if port not in taken:
            return Endpoint(host, port)
    raise NetworkError(f"no port is left on {host}")

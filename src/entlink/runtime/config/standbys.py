"""Gives each part that can move a standby host, and keeps the network's table of hosts.

A part has the same port on both of its hosts, so no two parts of such a network share a port.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import combinations

from entlink.model.names import ends_of
from entlink.runtime.config import addresses
from entlink.runtime.config.network import HostEntry, Network
from entlink.runtime.errors import NetworkError


def assign_all(network: Network, spares: Sequence[str]) -> None:
    """Choose every standby afresh: among the `spares`, or without any among the other hosts."""
    working = [part.host for part in network.parts.values()]
    if len({*map(addresses.machine, [*working, *spares])}) < 2:
        raise NetworkError("take-over needs a second host: add one with --hosts or --standby")
    ports, seen = spare_ports(network, spares), set[int]()
    for part in network.parts.values():
        part.port, part.standby = next(ports) if part.port in seen else part.port, ""
        seen.add(part.port)
    _add_hosts(network, [*working, *spares])
    network.hosts = {host: network.hosts[host] for host in (*working, *spares)}
    for host, entry in network.hosts.items():
        entry.is_spare = host in spares
    settle(network)


def settle(network: Network) -> None:
    """Make the standbys and the table of hosts follow an edit."""
    parts, fixed = network.parts, network.wired_parts | network.devices.keys()
    for name, part in parts.items():
        if name in fixed or addresses.machine(part.standby) == addresses.machine(part.host):
            part.standby = ""
    used = dict.fromkeys(host for part in parts.values() for host in part.hosts)
    _add_hosts(network, used)
    _choose(network, [name for name, part in parts.items() if not (part.standby or name in fixed)])
    used |= dict.fromkeys(part.standby for part in parts.values())
    network.hosts = {host: at for host, at in network.hosts.items() if host in used or at.is_spare}
    _check_ports(network)


def spare_ports(network: Network, more_hosts: Iterable[str] = ()) -> Iterator[int]:
    """Ports that nothing in the network has on any host."""
    parts = network.parts.values()
    taken = {part.port for part in parts} | {entry.port for entry in network.hosts.values()}
    hosts = {*network.hosts, *more_hosts, *(part.host for part in parts)}
    ports = (port for port in range(min(taken), 65536) if port not in taken)
    if all(map(addresses.is_loopback, hosts)):
        if min(taken) in (free := addresses.FREE_PORTS):
            ports = (p for p in (*range(min(taken), free.stop), *free) if p not in taken)
        yield from addresses.free_ports(*hosts, among=ports)
    yield from ports
    raise NetworkError("no port is left: give a lower base port")


def _add_hosts(network: Network, hosts: Iterable[str]) -> None:
    new = [host for host in dict.fromkeys(hosts) if host not in network.hosts]
    ports = spare_ports(network, new)
    network.hosts |= {host: HostEntry(next(ports)) for host in new}


def _choose(network: Network, names: list[str]) -> None:
    """A part first avoids the hosts of its neighbours or its twin. Then the parts spread evenly."""
    parts, neighbours = network.parts, defaultdict[str, list[str]](list)
    for lead, follower in (*map(ends_of, network.links), *combinations(network.recorders, 2)):
        neighbours[lead].append(follower)
        neighbours[follower].append(lead)
    wards = Counter((name in network.nodes, at.host, at.standby) for name, at in parts.items())
    totals = Counter(at.standby for at in parts.values())
    for name in names:
        part, is_node = parts[name], name in network.nodes
        others = [host for host in network.hosts if host != part.host]
        hosts = [host for host in others if network.hosts[host].is_spare] or others
        beside = Counter(parts[other].host for other in neighbours[name])
        ranked = ((beside[at], wards[is_node, part.host, at], totals[at], at) for at in hosts)
        *_, part.standby = min(ranked, default=(0, 0, ""))
        wards[is_node, part.host, part.standby] += 1
        totals[part.standby] += 1


def _check_ports(network: Network) -> None:
    users = {(host, entry.port): f"the warden of {host}" for host, entry in network.hosts.items()}
    for name, part in network.parts.items():
        for host in part.hosts:
            if (other := users.setdefault((host, part.port), name)) != name:
                raise NetworkError(f"{name} and {other} both need port {part.port} on {host}")

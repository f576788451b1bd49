"""Gives each part that can move its standby hosts, and keeps the network's table of hosts.

A part has the same port on all of its hosts, so no two parts of such a network share a port.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cache, partial
from itertools import combinations

from entlink.model.names import ends_of
from entlink.runtime.config import addresses
from entlink.runtime.config.network import HostEntry, Network
from entlink.runtime.errors import NetworkError

DEFAULT_COUNT = 2
"""With so many standbys, a part outlives any two hosts. Each one more holds its secrets too."""


def assign_all(network: Network, spares: Sequence[str], count: int | None = None) -> None:
    """Choose every standby afresh: first among the `spares`, and then among the other hosts."""
    working = [part.host for part in network.parts.values()]
    if len({*map(addresses.machine, [*working, *spares])}) < 2:
        raise NetworkError("take-over needs a second host: add one with --hosts or --standby")
    ports, seen = spare_ports(network, spares), set[int]()
    count = count or network.survive or _usual_count(network)
    for part in network.parts.values():
        part.port, part.standby = next(ports) if part.port in seen else part.port, ""
        seen.add(part.port)
    _add_hosts(network, [*working, *spares])
    network.hosts = {host: network.hosts[host] for host in (*working, *spares)}
    for host, entry in network.hosts.items():
        entry.is_spare = host in spares
    settle(network, count)


def settle(network: Network, count: int | None = None) -> None:
    """Make the standbys and the table of hosts follow an edit, or a new `count` for each part."""
    parts, fixed = network.parts, network.wired_parts | network.devices.keys()
    network.survive = count or network.survive
    wanted, machine = count or _usual_count(network), cache(addresses.machine)
    for name, part in parts.items():
        hosts = part.hosts
        if count or name in fixed or len({*map(machine, hosts)}) < len(hosts):
            others = (at for at in dict.fromkeys(hosts) if machine(at) != machine(part.host))
            part.set_standbys([*others][: 0 if name in fixed else count])
    used = dict.fromkeys(host for part in parts.values() for host in part.hosts)
    _add_hosts(network, used)
    for rank in range(min(wanted, len(network.hosts) // 2)):  # A greater loss moves nothing.
        lacking = (name for name, part in parts.items() if len(part.standbys) == rank)
        used |= dict.fromkeys(_choose(network, [n for n in lacking if n not in fixed], rank))
    network.hosts = {host: at for host, at in network.hosts.items() if host in used or at.is_spare}
    _check_ports(network)


def shortfall(network: Network) -> str | None:
    """Why the parts have fewer standbys than the operator has asked for."""
    if (count := _usual_count(network)) >= network.survive:
        return None
    return (
        f"Each part has only {count} of {network.survive} standbys. With {2 * network.survive} "
        f"hosts, `entlink takeover setup --survive {network.survive}` gives it the rest."
    )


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


def _usual_count(network: Network) -> int:
    """A new part gets as many as the others, so no edit spreads their secrets further."""
    counts = (1 + len(at.further_standbys) for at in network.parts.values() if at.standby)
    return min(counts, default=DEFAULT_COUNT)


def _choose(network: Network, names: list[str], rank: int) -> list[str]:
    """Add to these parts' `rank` standbys, and name the new ones.

    A part first avoids the hosts of its neighbours or its twin. Then the parts spread evenly.
    """
    if not names:
        return []
    parts, neighbours = network.parts, defaultdict[str, list[str]](list)
    for lead, follower in (*map(ends_of, network.links), *combinations(network.recorders, 2)):
        neighbours[lead].append(follower)
        neighbours[follower].append(lead)
    places = ((n, at.host, host) for n, at in parts.items() for host in at.standbys[rank:][:1])
    wards = Counter((name in network.nodes, host, standby) for name, host, standby in places)
    totals = Counter(standby for *_, standby in wards.elements())
    spares = [host for host, entry in network.hosts.items() if entry.is_spare]
    far_from = cache(partial(_far_hosts, sorted(network.hosts)))
    for name in names:
        part, is_node = parts[name], name in network.nodes
        holders, beside = part.hosts, Counter(parts[other].host for other in neighbours[name])
        choices = spares, far_from(part.host) if rank == 1 else (), network.hosts
        hosts = next(filter(None, ([at for at in some if at not in holders] for some in choices)))
        ranked = ((beside[at], wards[is_node, part.host, at], totals[at], at) for at in hosts)
        *_, standby = min(ranked)
        part.set_standbys([*part.standbys, standby])
        wards[is_node, part.host, standby] += 1
        totals[standby] += 1
    return [parts[name].standbys[rank] for name in names]


def _far_hosts(hosts: list[str], host: str) -> list[str]:
    """Those that no run of a third of the sorted `hosts`, such as a subnet, shares with it."""
    at, third = hosts.index(host), len(hosts) // 3
    return (hosts * 2)[at + third : at + len(hosts) - third + 1]


def _check_ports(network: Network) -> None:
    users = {(host, entry.port): f"the warden of {host}" for host, entry in network.hosts.items()}
    for name, part in network.parts.items():
        for host in part.hosts:
            if (other := users.setdefault((host, part.port), name)) != name:
                raise NetworkError(f"{name} and {other} both need port {part.port} on {host}")

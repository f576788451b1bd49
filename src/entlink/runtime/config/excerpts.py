"""Each part's own view of the network, whose size does not depend on the network's.

A supervisor parses the network file once, and shares these with its parts. A part is concerned by
an edit just if its excerpt changes.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import TypeVar

from msgspec.structs import replace

from entlink.model.names import ends_of
from entlink.runtime.config.network import HardwareEntry, Network
from entlink.runtime.config.processors import processor_of

T = TypeVar("T")


def excerpts(network: Network, parts: Collection[str]) -> dict[str, Network]:
    """A recorder has none, as it needs the whole network."""
    links, removed, served = (defaultdict[str, list[str]](list) for _ in range(3))
    wanted, simulator = {*parts} - network.recorders.keys(), network.simulated_processors
    for name, link in network.links.items():
        for part in wanted & {*ends_of(name), link.station, *link.devices.values(), simulator}:
            links[part].append(name)
    for name in network.removals:
        for end in ends_of(name):
            removed[end].append(name)
    for node in network.nodes:
        served[processor_of(network, node) or ""].append(node)
    return {at: _excerpt(network, at, links[at], removed[at], served[at]) for at in wanted}


def _excerpt(
    network: Network, part: str, links: list[str], removed: list[str], served: list[str]
) -> Network:
    ends = (end for name in (*links, *removed) for end in ends_of(name))
    nodes = {
        name: node if name == part else replace(node, applications={})
        for name, node in _only(network.nodes, [part, *ends, *served]).items()
    }
    own = _only(network.links, links)
    near = {part, *nodes}
    near |= {at for link in own.values() for at in (link.station, *link.devices.values())}
    simulator = network.simulated_processors or ""
    if part in nodes:
        near |= {simulator, *network.recorders, *(at.processor_part for at in nodes.values())}
    tables = {table: _only(getattr(network, table), sorted(near)) for table in _BY_PART}
    tables |= {table: _only(getattr(network, table), [*links, *removed]) for table in _BY_LINK}
    if simulator and simulator not in near:  # A station only shares secrets with it.
        tables["processors"][simulator] = HardwareEntry(network.hardware[part].host, 1)
    tables["limits"] = _only(network.limits, nodes[part].applications if part in nodes else ())
    tables |= {"secret_marks": _only(network.secret_marks, [part]), "sealed_secrets": {}}
    return replace(network, nodes=nodes, links=own, hosts={}, retired_keys=(), **tables)


_BY_PART = "stations", "devices", "processors", "recorders", "incarnations", "arrivals"
_BY_LINK = "removals", "drains"


def _only(table: Mapping[str, T], names: Iterable[str]) -> dict[str, T]:
    return {name: table[name] for name in names if name in table}

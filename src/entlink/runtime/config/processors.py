"""Which part is each node's processor, and the secrets and configuration that follow from that."""

from collections.abc import Callable, Container, Mapping

from entlink.model.config import Address, ProcessorEnd, ServedNode
from entlink.model.incarnations import Parties
from entlink.model.names import ends_of, links_at
from entlink.runtime.config.addresses import Endpoint
from entlink.runtime.config.network import DEFAULT_DRIVER, Network

Shared = Mapping[str, tuple[bytes, ...]]


def processor_key(node: str) -> str:
    """Names the secret that a node shares with its processor."""
    return f"processor/{node}"


def parcel_key(link: str) -> str:
    """Names the secret that a link's simulator shares with that of the processors."""
    return f"{link}/.parcels"


def processor_of(network: Network, node: str) -> str | None:
    return network.nodes[node].processor_part or network.simulated_processors


def can_move(network: Network, link: str, node: str) -> bool:
    """Returns whether one driver has both this end's device and its processor.

    A simulated half is measured where its partner is, so both ends need the simulated processor.
    """
    entry, part = network.links[link], processor_of(network, node)
    if part is None:
        return False
    driver = network.processors[part].driver
    if entry.devices:
        return network.devices[entry.devices[node]].driver == driver
    is_simulated = network.stations[entry.station].driver == driver == DEFAULT_DRIVER
    return is_simulated and all(processor_of(network, end) == part for end in ends_of(link))


def processor_keys(network: Network, wanted: Container[str]) -> list[tuple[str, str, str]]:
    """Returns each secret's key, with the two parts that have it, if one of them is `wanted`."""
    simulator = network.simulated_processors
    keys = [
        (processor_key(node), node, part)
        for node, entry in network.nodes.items()
        if (part := entry.processor_part or simulator) and (node in wanted or part in wanted)
    ]
    if simulator:
        keys += [
            (parcel_key(link), entry.station, simulator)
            for link, entry in network.links.items()
            if not entry.devices and (entry.station in wanted or simulator in wanted)
        ]
    return keys


def processor_end(
    network: Network, node: str, shared: Shared, locate: Callable[[Endpoint], Address]
) -> ProcessorEnd | None:
    """A node whose secrets are older than its processor has none, and serves orders as before."""
    part, secrets = processor_of(network, node), shared.get(processor_key(node))
    if not (part and secrets):
        return None
    links = frozenset(
        each for each in links_at(node, network.links) if can_move(network, each, node)
    )
    address = locate(network.processors[part])
    parties = Parties(network.incarnation(node), network.incarnation(part))
    return ProcessorEnd(address, secrets, network.nodes[node].processor, links, parties)


def served_by(
    network: Network, part: str, shared: Shared, locate: Callable[[Endpoint], Address]
) -> dict[str, ServedNode]:
    return {
        node: ServedNode(
            locate(entry),
            shared.get(processor_key(node), ()),
            Parties(network.incarnation(part), network.incarnation(node)),
        )
        for node, entry in network.nodes.items()
        if processor_of(network, node) == part
    }


def parcel_secrets(network: Network, shared: Shared) -> dict[str, tuple[bytes, ...]]:
    return {link: shared.get(parcel_key(link), ()) for link in network.links}

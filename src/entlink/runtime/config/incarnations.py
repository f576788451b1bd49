"""Gives a part a new incarnation whenever it changes hosts, and keeps a replaced one from running.

The first folder numbers the incarnations. It records where each part was when it was last
exported, so it sees a `host` that has been edited, by `entlink move` or by hand. An exported folder
only obeys its network file. With take-over, a number is given out with a version in etcd instead.
"""

from collections.abc import Iterable, Mapping
from contextlib import suppress

from msgspec import Struct

from entlink.client.credential import Credential
from entlink.client.errors import CredentialError
from entlink.model.incarnations import Replaced
from entlink.runtime.config import application_ids, files
from entlink.runtime.config.addresses import machine, may_be_local
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import OPERATOR, RECORDER_PREFIX, Network
from entlink.runtime.config.network_file import save_network
from entlink.runtime.errors import NetworkError
from entlink.system.paths import exists


class Stay(Struct, frozen=True, forbid_unknown_fields=True):
    host: str
    incarnation: int


class Whereabouts(files.Versioned):
    """A folder without this file is from an earlier release, so any of its parts may have run."""

    stays: dict[str, Stay] = {}  # noqa: RUF012 (msgspec copies defaults)
    """The latest of each part that has been exported or moved."""
    former_hosts: list[str] = []  # noqa: RUF012
    """The hosts that parts have left or were removed from, which may still need the news."""


class Successor(files.Versioned):
    incarnation: int


# In the first folder. The caller holds its lock.


def begin(layout: Layout) -> None:
    """No part of a new network has run, so its hosts can be edited freely until one does."""
    files.write_private({layout.whereabouts: Whereabouts()})
    files.remove(layout.successors())


def renumber(layout: Layout, network: Network, earlier: dict[str, Stay]) -> None:
    """Save `network` with a new incarnation for each part that has changed hosts.

    `earlier` has the stays of parts that may have run without being exported. A file that was put
    back never lowers a number. The network file is written first, so a repeat changes nothing more.
    """
    if layout.is_exported or network.takeover:
        return
    known, parts = _load(layout, network), network.parts
    stays = {part: stay for part, stay in known.stays.items() if part in parts}
    for part, stay in earlier.items():
        is_recorded = part in stays and exists(layout.whereabouts)
        if not is_recorded and machine(stay.host) != machine(parts[part].host):
            stays[part] = stay
    stays = present_stays(network, network.incarnations.keys() & parts.keys()) | stays
    moved = [part for part in stays if machine(stays[part].host) != machine(parts[part].host)]
    application_ids.close_unheard(layout, moved)
    removed = (stay.host for part, stay in known.stays.items() if part not in parts)
    former_hosts = sorted({*known.former_hosts, *removed, *(stays[part].host for part in moved)})
    numbers = dict(network.incarnations)
    for part, stay in stays.items():
        if number := max(numbers.get(part, 0), stay.incarnation + (part in moved)):
            numbers[part] = number
        stays[part] = Stay(parts[part].host, number)
    for part in known.stays.keys() - parts.keys():
        if part.startswith(RECORDER_PREFIX):  # Its name may return by itself, on another host.
            stays[part] = known.stays[part]
    if numbers != network.incarnations:
        network.incarnations = numbers
        save_network(layout, network)
    if moved or (stays, former_hosts) != (known.stays, known.former_hosts):
        files.write_private({layout.whereabouts: Whereabouts(stays, former_hosts)})


def check_unmoved(network: Network, numbers: Mapping[str, int]) -> None:
    parts = network.parts if numbers else {}
    for part, was in numbers.items():
        if part not in parts or network.incarnation(part).number != was:
            what = "moved" if part in parts else "been removed"
            raise NetworkError(f"nothing was changed, as {part} has just {what}: run this again")


def note_founders(network: Network, before: Network) -> None:
    """Record the incarnations with which each new link, or a link's new station, begins."""
    for name, link in network.links.items():
        if name not in before.links:
            link.founders = network.incarnations_of_ends(name)
            link.first_ends = (0, 0) if name in network.removals else link.founders
        if name not in before.links or before.links[name].station != link.station:
            link.station_since = network.incarnation(link.station).number


def note_export(layout: Layout, network: Network, parts: list[str]) -> None:
    """From now on these parts may run where this folder cannot see them."""
    if not layout.is_exported:
        known = _load(layout, network)
        stays = known.stays | present_stays(network, parts)
        if stays != known.stays or not exists(layout.whereabouts):
            files.write_private({layout.whereabouts: Whereabouts(stays, known.former_hosts)})


def stays_by_credentials(layout: Layout, network: Network, nodes: list[str]) -> dict[str, Stay]:
    """Where the nodes that may have run were, when their credentials were last written.

    Each counts as a first stay, so a move that another folder has numbered is not counted twice.
    """
    is_of_earlier_release = not exists(layout.whereabouts)
    if is_of_earlier_release and not layout.parts_with_secrets() >= network.parts.keys():
        return {}  # It was exported by a release that did not mark such folders.
    stays = {}
    for node in nodes:
        if is_of_earlier_release or _has_run_here(layout, node):
            with suppress(CredentialError):
                stays[node] = Stay(Credential.load(layout.credential(node, OPERATOR)).host, 0)
    return stays


def _has_run_here(layout: Layout, part: str) -> bool:
    return exists(layout.node_disk(part)) or exists(layout.lock(part))


def runs_elsewhere(layout: Layout, network: Network, part: str) -> bool:
    """Whether this is the first folder, and the part has left it by an export or a move."""
    if layout.is_exported or not exists(layout.whereabouts):
        return False
    host = network.parts[part].host
    serves_host = any(_has_run_here(layout, each) for each in network.parts_on(host))
    return part in _load(layout, network).stays and not (serves_host and may_be_local(host))


def parts_that_may_have_run(
    layout: Layout, network: Network, among: Iterable[str] | None = None
) -> set[str]:
    stays, parts = _load(layout, network).stays, network.parts if among is None else among
    return {part for part in parts if part in stays or _has_run_here(layout, part)}


def former_hosts(layout: Layout, network: Network) -> list[str]:
    return _load(layout, network).former_hosts


def removed_parts(layout: Layout, network: Network) -> dict[str, str]:
    """With take-over, the host that each had when it was last exported."""
    stays, parts = _load(layout, network).stays, network.parts
    return {part: stay.host for part, stay in stays.items() if part not in parts}


def _load(layout: Layout, network: Network) -> Whereabouts:
    if exists(layout.whereabouts):
        return files.read(layout.whereabouts, Whereabouts)
    return Whereabouts(present_stays(network, network.parts))


def present_stays(network: Network, parts: Iterable[str]) -> dict[str, Stay]:
    endpoints = network.parts
    return {
        part: Stay(endpoints[part].host, network.incarnation(part).number) for part in sorted(parts)
    }


# On a part's own machine


def check_is_current(layout: Layout, network: Network, part: str, old: Network | None) -> None:
    """Raise unless a process may serve as `part` with these files.

    `old` is what the process runs with already. A new incarnation needs a new process.
    """
    number = network.incarnation(part).number
    running = (old or network).incarnation(part).number
    if network.takeover and layout.memory is None:
        raise NetworkError(
            f"with take-over, {part} needs a fresh `entlink up --host {network.parts[part].host}`"
        )
    if number > running:
        raise Replaced(part, number)
    if number < running:
        raise NetworkError(f"{layout.network_file} is from before the last move of {part}")
    if why := why_replaced(layout, network, part):
        raise NetworkError(why)


def why_replaced(layout: Layout, network: Network, part: str) -> str | None:
    """What keeps a part that has moved away from running from this folder, and what to do."""
    number, host = network.incarnation(part).number, network.parts[part].host
    if number and not layout.is_for(host):
        return f"{part} has moved to {host}, and no longer runs from this folder"
    if number < _successor(layout, part):
        return (
            f"{part} has been replaced on another host, as a neighbour told it: "
            "export this host's files again, and reload"
        )
    return None


def note_successor(layout: Layout, part: str, incarnation: int) -> None:
    """The part then stays stopped across restarts, until its files are as new as that."""
    if incarnation > _successor(layout, part):
        files.write_private({layout.successor(part): Successor(incarnation)})


def _successor(layout: Layout, part: str) -> int:
    path = layout.successor(part)
    return files.read(path, Successor).incarnation if exists(path) else 0

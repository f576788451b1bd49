"""Makes the secrets and credentials in a folder follow its network file.

Each step looks only at the folder as it is now, and so finishes whatever was interrupted. The
caller holds the folder's lock. A step that is given some `parts` reads only their files.
"""

from collections import defaultdict
from collections.abc import Mapping, Set
from contextlib import suppress
from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from entlink.model.names import ends_of, links_at
from entlink.runtime.config import application_ids, departures, files, incarnations
from entlink.runtime.config.certificates import names_host, names_only, self_signed
from entlink.runtime.config.keyring import (
    Identity,
    Keyring,
    derived_for_removal,
    load_keyring,
    removed_key,
    shared_keys,
)
from entlink.runtime.config.layout import HOLDS, Hold, Layout
from entlink.runtime.config.network import OPERATOR, Network, NodeEntry, is_node
from entlink.runtime.config.vault import (
    Vault,
    among,
    load_credentials,
    load_keyrings,
    load_rotation,
    readable_keyrings,
    save_credentials,
    save_keyrings,
)
from entlink.runtime.errors import NetworkError


class Purged(NamedTuple):
    changed: list[str]
    """The parts that have lost secrets."""
    links: set[str]
    parts: set[str]
    applications: set[tuple[str, str]]
    """Each with its node first."""


def concerned(before: Network, after: Network) -> set[str]:
    """The parts whose entries, links or secrets an edit changes."""
    parts = set(differing(before.parts, after.parts))
    for link in differing(before.links, after.links):
        stations = (each.links[link].station for each in (before, after) if link in each.links)
        parts.update(ends_of(link), stations)
    keys = {*shared_keys(before, parts)}.symmetric_difference(shared_keys(after, parts))
    return parts.union(part for _, *pair in keys for part in pair)


def differing(before: Mapping[str, object], after: Mapping[str, object]) -> list[str]:
    changed = [name for name, entry in after.items() if before.get(name) != entry]
    return changed + [name for name in before if name not in after]


def purge(
    layout: Layout,
    network: Network,
    renewed: Set[tuple[str, str]] = frozenset(),
    parts: Set[str] | None = None,
) -> Purged:
    """Remove every copy of each secret that `network` has no use for.

    The `renewed` applications leave a rotation, which would bring a revoked token back.
    """
    keys: defaultdict[str, set[str]] = defaultdict(set)
    for key, end, other in shared_keys(network, parts):
        keys[end].add(key)
        keys[other].add(key)
    nodes = among(network.nodes, parts)
    apps = {(name, app) for name in nodes for app in network.nodes[name].applications}
    old = load_keyrings(layout, among(network.parts, parts))
    kept = {
        part: replace(
            keyring,
            shared={key: each for key, each in keyring.shared.items() if key in keys[part]},
            token_digests={a: d for a, d in keyring.token_digests.items() if (part, a) in apps},
            application_ids={a: n for a, n in keyring.application_ids.items() if (part, a) in apps},
        )
        for part, keyring in old.items()
    }
    dropped = (key for part, keyring in old.items() for key in keyring.shared.keys() - keys[part])
    links = {key.partition("/")[0] for key in dropped}
    gone = (layout.parts_with_secrets() if parts is None else parts) - network.parts.keys()
    holders = layout.nodes_with_credentials() if parts is None else parts
    credentials = {(each.node, each.app) for each in load_credentials(layout, holders)} - apps
    digests = {(part, app) for part, keyring in old.items() for app in keyring.token_digests}

    _purge_rotation(layout, network, keys, apps - renewed, parts)
    changed = save_keyrings(layout, kept, old)
    files.remove(layout.credential(*each) for each in credentials)
    files.remove(layout.hold(part, state) for part in gone for state in HOLDS)
    departures.note_ids(layout, readable_keyrings(layout, gone).values())
    # A node's go last, as by them a removal that is run again knows that it had begun.
    files.remove(map(layout.secrets, sorted(gone, key=is_node)))
    files.remove(filter(files.is_abandoned, layout.drafts() if parts is None else ()))
    return Purged(
        changed,
        {link for link in links if link not in network.links},
        {*gone},
        (credentials | digests) - apps,
    )


def _purge_rotation(
    layout: Layout,
    network: Network,
    keys: Mapping[str, set[str]],
    apps: set[tuple[str, str]],
    parts: Set[str] | None,
) -> None:
    """With take-over, a removed link's secret stems from its former one, and rotates on."""
    if (rotation := load_rotation(layout)) is None:
        return
    fresh, present = rotation.fresh, network.parts
    kept = Vault(dict(fresh.keyrings), dict(fresh.tokens))
    for part in among(fresh.keyrings, parts):
        keyring, tokens, used = kept.keyrings.pop(part), kept.tokens.pop(part, None), keys[part]
        links = links_at(part, network.removals) if network.takeover else ()
        shared = {removed_key(link): derived_for_removal(keyring, link) for link in links}
        if part in present:
            kept.keyrings[part] = Keyring(
                {key: at for key, at in (shared | keyring.shared).items() if at and key in used},
                {app: each for app, each in keyring.token_digests.items() if (part, app) in apps},
                keyring.identities,
            )
        if part in present and tokens is not None:
            kept.tokens[part] = {app: token for app, token in tokens.items() if (part, app) in apps}
    if kept != fresh:
        files.write_private({layout.rotation_file: replace(rotation, fresh=kept)})


def life_of(layout: Layout, network: Network, node: str) -> bytes:
    """It changes when the node moves, and when a new node gets its name. A hold has it."""
    if network.takeover:
        apps = network.nodes[node].applications if node in network.nodes else {}
        birth = apps[OPERATOR].since if OPERATOR in apps else 0
    else:
        ids = application_ids.load(layout, node, load_keyring(layout, node)).by_name
        birth = ids[OPERATOR].last if OPERATOR in ids else 0
    return f"{network.incarnation(node).number} {birth}".encode()


def keep_hold(layout: Layout, node: str, state: Hold, life: bytes) -> None:
    files.write(hold := layout.hold(node, state), b"", files.PRIVATE)
    with suppress(OSError):  # A full disk has room only for the empty file.
        files.write(hold, life, files.PRIVATE)


def tidy_up(layout: Layout, network: Network) -> None:
    """Drop what earlier stays and crashed writers have left. Call at each start and reload."""
    with suppress(NetworkError, OSError):  # A node says itself if it cannot read its files.
        files.remove(filter(files.is_abandoned, layout.drafts()))
    if network.takeover:  # The warden sees to the holds, for each version.
        return
    with suppress(NetworkError, OSError):
        drop_stale_holds(layout, network)
        for hold in layout.holds() if layout.is_exported else ():
            if hold.read_bytes() not in (b"", life_of(layout, network, hold.stem)):
                files.remove([hold])


def drop_stale_holds(layout: Layout, network: Network) -> None:
    """Those of a node that has left this folder would hold it, or a namesake, on its return."""
    nodes = {hold: network.nodes.get(hold.stem) for hold in layout.holds()}
    files.remove(hold for hold, node in nodes.items() if not (node and layout.is_for(node.host)))


def follow_addresses(layout: Layout, network: Network, parts: Set[str] | None = None) -> list[str]:
    """Renumber the parts that have moved, and rewrite their certificates and credentials.

    Returns the nodes whose credentials were rewritten.
    """
    nodes = among(network.nodes, parts)
    if not network.takeover:
        earlier = incarnations.stays_by_credentials(layout, network, nodes)
        incarnations.renumber(layout, network, earlier)
    is_for = cache(layout.is_for)
    own = (node for node in nodes if any(map(is_for, network.nodes[node].hosts)))
    vault = Vault(readable_keyrings(layout, own), {})
    here = vault.keyrings.keys()
    renamed = {node for node in here if _rename_host(layout, network, node, vault.keyrings[node])}
    for each in load_credentials(layout, here):
        entry = network.nodes[each.node]
        if each.node in renamed or (each.hosts, each.port) != (entry.hosts, entry.port):
            vault.tokens.setdefault(each.node, {})[each.app] = each.token
    save_credentials(layout, network, vault)
    return sorted(vault.tokens)


def _rename_host(layout: Layout, network: Network, node: str, keyring: Keyring) -> bool:
    """The new certificates name the former host too, where the node stays until its restart."""
    entry = network.nodes[node]
    successors = {
        each: _successor(node, entry, each)
        for each in keyring.identities
        if not all(names_host(each.certificate, host) for host in entry.hosts)
    }
    if not successors or (network.takeover and layout.is_exported):  # All hosts need the same.
        return False
    if (rotation := load_rotation(layout)) and (fresh := rotation.fresh.keyrings.get(node)):
        fresh.identities = tuple(successors.get(each, each) for each in fresh.identities)
        files.write_private({layout.rotation_file: rotation})
    keyring.identities = tuple(successors.get(each, each) for each in keyring.identities)
    save_keyrings(layout, {node: keyring}, old={})
    return True


def _successor(node: str, entry: NodeEntry, former: Identity) -> Identity:
    """A host that the node has lost keeps no key that still counts."""
    earlier = *former.narrower, Identity(former.certificate, former.key)
    kept = tuple(each for each in earlier if names_only(each.certificate, entry.hosts))
    return Identity(*self_signed(node, entry.host, former.certificate, entry.standbys), kept)

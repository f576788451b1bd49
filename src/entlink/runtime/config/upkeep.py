"""Makes the secrets and credentials in a folder follow its network file.

Each step looks only at the folder as it is now, and so finishes whatever was interrupted. The
caller holds the folder's lock.
"""

from collections.abc import Set
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from entlink.runtime.config import application_ids, files, incarnations
from entlink.runtime.config.certificates import names_host, self_signed
from entlink.runtime.config.keyring import (
    Identity,
    Keyring,
    derived_for_removal,
    load_keyring,
    removed_key,
    shared_keys,
)
from entlink.runtime.config.layout import HOLDS, Hold, Layout
from entlink.runtime.config.network import OPERATOR, Network, is_node
from entlink.runtime.config.vault import (
    Vault,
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


def purge(layout: Layout, network: Network, renewed: Set[tuple[str, str]] = frozenset()) -> Purged:
    """Remove every copy of each secret that `network` has no use for.

    The `renewed` applications leave a rotation, which would bring a revoked token back.
    """
    keys = {(part, key) for key, *parts in shared_keys(network) for part in parts}
    apps = {(name, app) for name, node in network.nodes.items() for app in node.applications}
    old = load_keyrings(layout, network)
    kept = {
        part: replace(
            keyring,
            shared={key: each for key, each in keyring.shared.items() if (part, key) in keys},
            token_digests={a: d for a, d in keyring.token_digests.items() if (part, a) in apps},
            application_ids={a: n for a, n in keyring.application_ids.items() if (part, a) in apps},
        )
        for part, keyring in old.items()
    }
    links = {key.partition("/")[0] for keyring in old.values() for key in keyring.shared}
    parts = layout.parts_with_secrets() - network.parts.keys()
    credentials = {(each.node, each.app) for each in load_credentials(layout)} - apps
    digests = {(part, app) for part, keyring in old.items() for app in keyring.token_digests}

    _purge_rotation(layout, network, {key for _, key in keys}, apps - renewed)
    changed = save_keyrings(layout, kept, old)
    files.remove(layout.credential(*each) for each in credentials)
    files.remove(layout.hold(part, state) for part in parts for state in HOLDS)
    # A node's go last, as by them a removal that is run again knows that it had begun.
    files.remove(map(layout.secrets, sorted(parts, key=is_node)))
    files.remove(filter(files.is_abandoned, layout.drafts()))
    return Purged(changed, links - network.links.keys(), parts, (credentials | digests) - apps)


def _purge_rotation(
    layout: Layout, network: Network, keys: set[str], apps: set[tuple[str, str]]
) -> None:
    if (rotation := load_rotation(layout)) is None:
        return
    fresh, parts = rotation.fresh, network.parts
    kept = Vault(
        {
            part: Keyring(
                {k: each for k, each in _with_removed(network, keyring).items() if k in keys},
                {app: each for app, each in keyring.token_digests.items() if (part, app) in apps},
                keyring.identities,
            )
            for part, keyring in fresh.keyrings.items()
            if part in parts
        },
        {
            node: {app: token for app, token in tokens.items() if (node, app) in apps}
            for node, tokens in fresh.tokens.items()
            if node in parts
        },
    )
    if kept != fresh:
        files.write_private({layout.rotation_file: replace(rotation, fresh=kept)})


def _with_removed(network: Network, fresh: Keyring) -> dict[str, tuple[bytes, ...]]:
    """With take-over, a removed link's secret stems from its former one, and rotates on."""
    links = network.removed_links if network.takeover else ()
    derived = {removed_key(link): derived_for_removal(fresh, link) for link in links}
    return {key: each for key, each in derived.items() if each} | fresh.shared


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
    here = {name for name, node in network.nodes.items() if layout.is_for(node.host)}
    files.remove(hold for hold in layout.holds() if hold.stem not in here)


def follow_addresses(layout: Layout, network: Network) -> list[str]:
    """Renumber the parts that have moved, and rewrite their certificates and credentials.

    Returns the nodes whose credentials were rewritten.
    """
    incarnations.renumber(layout, network, incarnations.stays_by_credentials(layout, network))
    own = (node for node, entry in network.nodes.items() if any(map(layout.is_for, entry.hosts)))
    vault = Vault(readable_keyrings(layout, own), {})
    here = vault.keyrings.keys()
    renamed = {node for node in here if _rename_host(layout, network, node, vault.keyrings[node])}
    for each in load_credentials(layout):
        if each.node in here:
            entry = network.nodes[each.node]
            place = entry.host, entry.port, entry.standby or None
            if each.node in renamed or (each.host, each.port, each.standby) != place:
                vault.tokens.setdefault(each.node, {})[each.app] = each.token
    save_credentials(layout, network, vault)
    return sorted(vault.tokens)


def _rename_host(layout: Layout, network: Network, node: str, keyring: Keyring) -> bool:
    """The new certificates name the former host too, where the node stays until its restart."""
    entry = network.nodes[node]
    successors = {
        each: Identity(*self_signed(node, entry.host, each.certificate, entry.standby))
        for each in keyring.identities
        if not all(names_host(each.certificate, host) for host in entry.hosts)
    }
    if not successors or (network.takeover and layout.is_exported):  # Both hosts need the same.
        return False
    if (rotation := load_rotation(layout)) and (fresh := rotation.fresh.keyrings.get(node)):
        fresh.identities = tuple(successors.get(each, each) for each in fresh.identities)
        files.write_private({layout.rotation_file: rotation})
    keyring.identities = tuple(successors.get(each, each) for each in keyring.identities)
    save_keyrings(layout, {node: keyring}, old={})
    return True

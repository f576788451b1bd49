"""The versions of the network file that a folder has had from etcd, and the secrets of each."""

import hashlib
from collections.abc import Mapping

import msgspec

from entlink.runtime.config import files
from entlink.runtime.config.board import Version
from entlink.runtime.config.keyring import Keyring, removed_key, secrets_after_removal
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, Revision
from entlink.runtime.config.vault import shared_keys
from entlink.system.paths import exists

_KEPT = 16


def keep(layout: Layout, version: Version, network_file: bytes) -> None:
    """Save a version, and the network file that stems from it."""
    contents = {layout.version(version.revision.number): version.data}
    files.write_all(contents | {layout.network_file: network_file}, files.PUBLIC)
    files.remove(layout.versions()[:-_KEPT])


def kept(layout: Layout, revision: Revision) -> Version | None:
    if exists(path := layout.version(revision.number)):
        version = Version.parse(files.read_bytes(path), path)
        return version if version.revision == revision else None
    return None


def newest(layout: Layout) -> Version:
    """An export can be older than what its host has had since, or newer."""
    paths = [*layout.versions()[-1:], layout.network_file]
    found = (Version.parse(files.read_bytes(path), path) for path in paths)
    return max(found, key=lambda version: version.revision.number)


def fingerprint(network: Network, host: str, keyrings: Mapping[str, Keyring]) -> str:
    """It shows whether a host has the secrets that it needs, and gives none of them away."""
    held = {part: keyrings.get(part, Keyring()) for part in network.parts_held_by(host)}
    removed = {removed_key(link): link for link in network.removed_links}
    needed: dict[str, object] = {}
    for key, *parts in shared_keys(network):
        for part in held.keys() & parts:
            needed[f"{part} {key}"] = (
                secrets_after_removal(network, held[part], removed[key])
                if key in removed
                else held[part].shared.get(key)
            )
    for node in held.keys() & network.nodes:
        tokens = {
            app: held[node].token_digests.get(app) for app in network.nodes[node].applications
        }
        needed[node] = tokens, held[node].identities
    return hashlib.sha256(msgspec.json.encode(needed, order="sorted")).hexdigest()[:16]

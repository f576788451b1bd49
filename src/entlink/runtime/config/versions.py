"""The versions of the network file that a folder has had from etcd, and the secrets of each."""

import hashlib
from collections.abc import Mapping
from pathlib import Path

import msgspec

from entlink.runtime.config import files, secret_marks
from entlink.runtime.config.board import Version
from entlink.runtime.config.keyring import Keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, Revision
from entlink.system.paths import exists

_KEPT = 16


def keep(layout: Layout, version: Version, network_file: bytes) -> None:
    """Save a version, and the network file that stems from it."""
    contents = {layout.version(version.revision.number): version.data}
    files.write_all(contents | {layout.network_file: network_file}, files.PUBLIC)
    files.remove(layout.versions()[:-_KEPT])


def kept(layout: Layout, revision: Revision) -> Version | None:
    if exists(path := layout.version(revision.number)):
        version = _read(path)
        return version if version.revision == revision else None
    return None


def newest(layout: Layout) -> Version:
    """An export can be older than what its host has had since, or newer."""
    found = last_taken_on(layout), _read(layout.network_file)
    return max(found, key=lambda version: version.revision.number)


def last_taken_on(layout: Layout) -> Version:
    """A host that has yet to take one on has only its export."""
    return _read(max(layout.versions(), default=layout.network_file))


def _read(path: Path) -> Version:
    return Version.parse(files.read_bytes(path), path)


def fingerprint(
    network: Network, host: str, keyrings: Mapping[str, Keyring], hosts_keys: list[bytes]
) -> str:
    """It shows whether a host has the secrets that it needs, and gives none of them away."""
    held = {part: keyrings.get(part, Keyring()) for part in network.parts_held_by(host)}
    needed: dict[str, object] = {".rotated keys": hosts_keys} if hosts_keys[1:] else {}
    for part, keyring in secret_marks.needed(network, held).items():
        needed |= {f"{part} {key}": secrets for key, secrets in keyring.shared.items()}
        if part in network.nodes:
            needed[part] = keyring.token_digests, keyring.identities
    return hashlib.sha256(msgspec.json.encode(needed, order="sorted")).hexdigest()[:16]

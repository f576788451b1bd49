"""Replaces every secret of a running network, in three phases.

Two parts must be able to talk when only one has reloaded, so each phase is compatible with the one
before it:

    phase    links use  nodes accept   credentials hold  nodes show
    prepare  old        old and new    old token         old certificate
    switch   new        new and old    new token         new certificate
    retire   new        new            new token         new certificate

A phase is a pure function of the secrets that `prepare` stored, so it is safe to run again.
"""

import os
from typing import TypeVar

from msgspec.structs import replace

from entlink.client.credential import Credential
from entlink.client.errors import CredentialError
from entlink.runtime.config import files, hosts_keys
from entlink.runtime.config.changes import editing
from entlink.runtime.config.keyring import Keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.secret_marks import mark
from entlink.runtime.config.vault import (
    SECRET_BYTES,
    SecretRotation,
    Vault,
    issue_secrets,
    load_keyrings,
    load_rotation,
    save_credentials,
    save_keyrings,
)
from entlink.runtime.config.vault import Phase as Phase
from entlink.runtime.errors import NetworkError
from entlink.runtime.progress import counted
from entlink.system.paths import exists

T = TypeVar("T")


class NoRotation(NetworkError):
    """None is under way."""


def rotate(layout: Layout, phase: Phase) -> list[str]:
    """Returns the parts whose secrets changed."""
    with editing(layout) as network:
        old = load_keyrings(layout, network.parts)
        fresh = _begin(layout, network, phase, old)
        # By key, as a link may have changed its station since.
        shared = {key: new for each in fresh.keyrings.values() for key, new in each.shared.items()}
        keyrings = {
            part: _merged(each, replace(fresh.keyrings.get(part, Keyring()), shared=shared), phase)
            for part, each in old.items()
        }
        tokens = _current_tokens(layout, network)
        if phase != Phase.PREPARE:
            for name, node in network.nodes.items():
                issued = fresh.tokens.get(name, {})
                tokens[name] |= {app: issued[app] for app in issued.keys() & node.applications}
        changed = save_keyrings(layout, keyrings, old)
        save_credentials(layout, network, Vault(keyrings, tokens))
        if phase == Phase.RETIRE:
            files.remove([layout.rotation_file])
        return changed


def _begin(layout: Layout, network: Network, phase: Phase, held: dict[str, Keyring]) -> Vault:
    if not ((rotation := load_rotation(layout)) and _is_under_way(rotation, held)):
        if phase != Phase.PREPARE:
            raise NoRotation(f"no rotation is under way: {Phase.PREPARE} comes first")
        key = rotation.hosts_key if rotation and _has_unused_key(layout, network, rotation) else ""
        rotation = SecretRotation(issue_secrets(network, os.urandom), phase, key)
    phases = list(Phase)
    if phases.index(phase) - phases.index(rotation.phase) not in (0, 1):
        raise NetworkError(
            f"{phase} cannot follow {rotation.phase}: run {', '.join(Phase)} in turn"
        )
    if network.takeover and not rotation.hosts_key:
        if phase == Phase.RETIRE:
            raise NetworkError(
                "nothing was retired, as this rotation has yet to replace the hosts' key. "
                f"Run {Phase.SWITCH} again, and export to every host"
            )
        rotation.hosts_key = os.urandom(SECRET_BYTES).hex()
    files.write_private({layout.rotation_file: replace(rotation, phase=phase)})
    if rotation.hosts_key:
        hosts_keys.add_key(layout, rotation.hosts_key.encode())
    return rotation.fresh


def _is_under_way(rotation: SecretRotation, held: dict[str, Keyring]) -> bool:
    """A backup can have the file of one that has ended, whose secrets are no longer fresh."""
    return rotation.phase == Phase.RETIRE or any(
        len(values) > 1 and not {*values}.isdisjoint(new.get(key, ()))
        for part, fresh in rotation.fresh.keyrings.items()
        if (own := held.get(part))
        for table, new in ((own.shared, fresh.shared), (own.token_digests, fresh.token_digests))
        for key, values in table.items()
    )


def _has_unused_key(layout: Layout, network: Network, rotation: SecretRotation) -> bool:
    """An interrupted `prepare` leaves one. More of them would crowd out the key that is in use."""
    if not (network.takeover and rotation.hosts_key):
        return False
    newest, *others = hosts_keys.read_keys(layout)
    is_newest = bool(others) and newest == rotation.hosts_key.encode()
    return is_newest and mark(others[0]) not in network.retired_keys


def _merged(keyring: Keyring, fresh: Keyring, phase: Phase) -> Keyring:
    def merge(current: tuple[T, ...], new: tuple[T, ...]) -> tuple[T, ...]:
        if not new:
            return current  # Added since the rotation began.
        old = tuple(value for value in current if value not in new)
        return {Phase.PREPARE: old + new, Phase.SWITCH: new + old, Phase.RETIRE: new}[phase]

    def merge_all(
        current: dict[str, tuple[T, ...]], new: dict[str, tuple[T, ...]]
    ) -> dict[str, tuple[T, ...]]:
        return {key: merge(values, new.get(key, ())) for key, values in current.items()}

    return replace(
        keyring,
        shared=merge_all(keyring.shared, fresh.shared),
        token_digests=merge_all(keyring.token_digests, fresh.token_digests),
        identities=merge(keyring.identities, fresh.identities),
    )


def _current_tokens(layout: Layout, network: Network) -> dict[str, dict[str, str]]:
    """Of the credential files that are still in the network's folder."""
    try:
        return {
            name: {
                app: Credential.load(path).token
                for app in node.applications
                if exists(path := layout.credential(name, app))
            }
            for name, node in counted("Reading credentials", network.nodes.items())
        }
    except CredentialError as error:
        raise NetworkError(str(error)) from error

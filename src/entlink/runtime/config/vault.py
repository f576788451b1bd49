"""All the secrets of a network, as the machine that sets it up sees them."""

import base64
import hashlib
from collections import defaultdict
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping
from contextlib import suppress
from enum import StrEnum

from msgspec import Struct
from msgspec.structs import replace

from entlink.client.credential import Credential
from entlink.client.errors import CredentialError
from entlink.model.names import ends_of
from entlink.runtime.config import application_ids, files
from entlink.runtime.config.certificates import self_signed
from entlink.runtime.config.keyring import (
    Identity,
    Keyring,
    derived_for_removal,
    load_keyring,
    removed_key,
    shared_keys,
)
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.errors import NetworkError, first_of
from entlink.runtime.progress import counted
from entlink.system.paths import exists, matching

SECRET_BYTES = 32
_MAX_NAMED = 20


class Vault(Struct):
    keyrings: dict[str, Keyring]
    """By part."""
    tokens: dict[str, dict[str, str]]
    """Newly issued tokens, by node and application. Only credential files keep them."""


class Phase(StrEnum):
    PREPARE = "prepare"
    SWITCH = "switch"
    RETIRE = "retire"


class SecretRotation(files.Versioned):
    fresh: Vault
    phase: Phase
    """The last that was begun."""
    hosts_key: str = ""
    """The new one, with take-over."""


class OutdatedPart(Struct, frozen=True):
    version: int
    """That of the network file to which the folder's secrets of this part belong."""
    host: str


class Outdated(files.Versioned):
    """See outdated.py."""

    parts: dict[str, OutdatedPart]


def load_outdated(layout: Layout) -> dict[str, OutdatedPart]:
    return files.read(layout.outdated, Outdated).parts if exists(layout.outdated) else {}


def check_up_to_date(layout: Layout, parts: Container[str]) -> None:
    outdated = load_outdated(layout)
    if found := [f"{name} on {at.host}" for name, at in outdated.items() if name in parts]:
        raise NetworkError(
            f"nothing was changed, as this folder is from before the last change to the secrets "
            f"of {first_of(found, _MAX_NAMED)}. Copy secrets/PART.json and credentials/PART/ here "
            "from the folder of each one's host. If no host has them, "
            "`entlink takeover restore` issues new ones"
        )


def load_rotation(layout: Layout) -> SecretRotation | None:
    path = layout.rotation_file
    return files.read(path, SecretRotation, private=True) if exists(path) else None


def issue_secrets(
    network: Network,
    random_bytes: Callable[[int], bytes],
    old: dict[str, Keyring] | None = None,
    renewed: Container[tuple[str, str]] = (),
    given: Mapping[str, bytes] | None = None,
    parts: Container[str] | None = None,
    ids_above: int = 0,
) -> Vault:
    """Exactly the secrets that these parts, or all, need: those of `old`, and new ones.

    The `renewed` applications, each with its node first, get new tokens and keep their IDs.
    A new shared secret is the `given` one of its key, if there is any.
    This does no I/O, and without TLS it draws only on `random_bytes`.
    """
    had = defaultdict(Keyring, old or {})
    keyrings = {part: Keyring() for part in among(network.parts, parts)}
    vault = Vault(keyrings, {node: {} for node in among(network.nodes, parts)})

    derived = {
        removed_key(link): derived_for_removal(had[ends_of(link)[0]], link)
        for link in network.removed_links
        if network.takeover
    }
    derived |= {key: (secret,) for key, secret in (given or {}).items()}
    for key, end, other in shared_keys(network, parts):
        if end in keyrings and other in keyrings:
            kept = had[end].shared.get(key) if other in (old or ()) else ()  # not a former part's
            secrets = kept or derived.get(key) or (random_bytes(SECRET_BYTES),)
            keyrings[end].shared[key] = keyrings[other].shared[key] = secrets
        elif kept := had[part := end if end in keyrings else other].shared.get(key):
            keyrings[part].shared[key] = kept

    new_id = application_ids.new_id(old.values(), random_bytes, ids_above) if old else 0
    for name in counted("Issuing secrets", vault.tokens):
        node, keyring, ids = network.nodes[name], keyrings[name], had[name].application_ids
        for app in node.applications:
            digests = had[name].token_digests.get(app)
            if not digests or app in ids:
                keyring.application_ids[app] = ids[app] if digests else new_id
            if not digests or (name, app) in renewed:
                token = base64.urlsafe_b64encode(random_bytes(SECRET_BYTES)).rstrip(b"=")
                vault.tokens[name][app] = token.decode()
                digests = (hashlib.sha256(token).digest(),)
            keyring.token_digests[app] = digests
        last = had[name].last_application_id
        keyring.last_application_id = max([last, *keyring.application_ids.values()])
        if node.tls:
            keyring.identities = had[name].identities or (
                Identity(*self_signed(name, node.host, standbys=node.standbys)),
            )
    return vault


def among(names: Iterable[str], parts: Container[str] | None) -> list[str]:
    """None stands for all parts."""
    return [name for name in names if parts is None or name in parts]


def load_keyrings(layout: Layout, parts: Collection[str]) -> dict[str, Keyring]:
    """For an edit."""
    check_up_to_date(layout, parts)
    return {part: load_keyring(layout, part) for part in counted("Reading secrets", parts)}


def readable_keyrings(layout: Layout, parts: Iterable[str]) -> dict[str, Keyring]:
    """A part whose own cannot be read is another machine's, or will complain itself."""
    keyrings = {}
    for part in parts:
        with suppress(NetworkError):
            keyrings[part] = load_keyring(layout, part)
    return keyrings


def save_keyrings(
    layout: Layout, keyrings: dict[str, Keyring], old: dict[str, Keyring]
) -> list[str]:
    """Write those that differ from `old`, and name them. A token that leaves one is revoked."""
    keyrings = {part: _succeeding(old.get(part), each) for part, each in keyrings.items()}
    changed = [part for part, keyring in keyrings.items() if keyring != old.get(part)]
    files.write_private({layout.secrets(part): keyrings[part] for part in changed})
    return changed


def _succeeding(old: Keyring | None, new: Keyring) -> Keyring:
    if old is None or (old.token_digests, old.revoked) == (new.token_digests, new.revoked):
        return new
    kept = {*new.tokens}
    dropped = (each for each in old.tokens if each not in kept)
    return replace(new, revoked=old.revoked).with_revoked([*(new.revoked or ()), *dropped])


def save_credentials(layout: Layout, network: Network, vault: Vault) -> None:
    credentials = {}
    for node, tokens in vault.tokens.items():
        entry = network.nodes[node]
        identities = vault.keyrings[node].identities
        trusted = "".join(each.certificate for at in identities for each in (at, *at.narrower))
        for app, token in tokens.items():
            credential = Credential(
                app,
                node,
                entry.host,
                entry.port,
                token,
                trusted or None,
                standby=entry.standby or None,
                further_standbys=entry.further_standbys,
            )
            credentials[layout.credential(node, app)] = credential
    files.write_private(credentials)


def load_credentials(layout: Layout, nodes: Collection[str]) -> Iterator[Credential]:
    """The files of these nodes that are credentials, and lie where they were issued."""
    for node in counted("Reading credentials", nodes):
        for path in matching(layout.credential(node, "").parent, "*.json"):
            with suppress(CredentialError):
                credential = Credential.load(path)
                if (credential.node, credential.app) == (node, path.stem):
                    yield credential

"""All the secrets of a network, as the machine that sets it up sees them."""

import base64
import hashlib
from collections import defaultdict
from collections.abc import Callable

from msgspec import Struct

from entlink.runtime import files
from entlink.runtime.certificates import self_signed
from entlink.runtime.keyring import Identity, Keyring, load_keyring, peer_key, station_key
from entlink.runtime.layout import Layout
from entlink.runtime.network import Network, ends_of

SECRET_BYTES = 32


class CredentialFile(files.Versioned, kw_only=True):
    """All that an application needs to reach its node."""

    node: str
    app: str
    token: str
    host: str
    port: int
    ca: str | None
    """The certificates to trust, as PEM; None for a node without TLS."""


class Vault(Struct):
    keyrings: dict[str, Keyring]
    """By part."""
    tokens: dict[str, dict[str, str]]
    """Newly issued tokens, by node and application. Only credential files keep them."""


def issue_secrets(
    network: Network, random_bytes: Callable[[int], bytes], old: dict[str, Keyring] | None = None
) -> Vault:
    """Exactly the secrets that `network` needs: those of `old`, and new ones for the rest.

    This does no I/O, and without TLS it draws only on `random_bytes`.
    """
    had = defaultdict(Keyring, old or {})
    vault = Vault({part: Keyring() for part in network.parts}, {node: {} for node in network.nodes})

    def share(key: str, node: str, other: str) -> None:
        secrets = had[node].shared.get(key) or (random_bytes(SECRET_BYTES),)
        vault.keyrings[node].shared[key] = vault.keyrings[other].shared[key] = secrets

    for link, entry in network.links.items():
        share(peer_key(link), *ends_of(link))
        for end in ends_of(link):
            share(station_key(link, end), end, entry.station)

    for name, node in network.nodes.items():
        keyring = vault.keyrings[name]
        for app in node.applications:
            digests = had[name].token_digests.get(app)
            if not digests:
                token = base64.urlsafe_b64encode(random_bytes(SECRET_BYTES)).rstrip(b"=")
                vault.tokens[name][app] = token.decode()
                digests = (hashlib.sha256(token).digest(),)
            keyring.token_digests[app] = digests
        if node.tls:
            keyring.identities = had[name].identities or (Identity(*self_signed(name, node.host)),)
    return vault


def load_keyrings(layout: Layout, network: Network) -> dict[str, Keyring]:
    return {part: load_keyring(layout, part) for part in network.parts}


def save_vault(
    layout: Layout, network: Network, vault: Vault, old: dict[str, Keyring]
) -> list[str]:
    """Write the new credentials, then the keyrings that differ from `old`, and name the latter."""
    for node, tokens in vault.tokens.items():
        for app, token in tokens.items():
            entry = network.nodes[node]
            trusted = "".join(identity.certificate for identity in vault.keyrings[node].identities)
            credential = CredentialFile(
                node=node,
                app=app,
                token=token,
                host=entry.host,
                port=entry.port,
                ca=trusted or None,
            )
            files.write_private(layout.credential(node, app), credential)
    changed = [part for part, keyring in vault.keyrings.items() if keyring != old.get(part)]
    for part in changed:
        files.write_private(layout.secrets(part), vault.keyrings[part])
    return changed

"""Gives a network from before 0.6.0 the secrets of its first recorders, with no export.

A node's follow from a secret that only its own hosts have. A recorder is put on the hosts of one
node, its *sponsor*, and the version has its secrets sealed with that node's. So no other host
learns any. Whatever a host cannot derive, or derives wrongly, it awaits from an export as usual.
"""

import copy
import hmac
import os
from collections.abc import Iterable, Mapping
from hashlib import shake_256

from entlink.runtime.config.keyring import Keyring
from entlink.runtime.config.network import OPERATOR, Network
from entlink.runtime.config.recorders import recorder_key, recorder_keys
from entlink.runtime.config.secret_marks import mark, named_for
from entlink.runtime.config.vault import SECRET_BYTES

_SALT_BYTES = 16


def issue(network: Network, keyrings: Mapping[str, Keyring]) -> dict[str, bytes]:
    """Returns them by key. It gives the recorders their standbys, and `network` what is sealed."""
    secrets = {
        key: _derived(keyrings[part], key) if part in network.nodes else os.urandom(SECRET_BYTES)
        for key, part, _ in recorder_keys(network, network.recorders)
    }
    taken = {recorder.host for recorder in network.recorders.values()}
    for name, recorder in network.recorders.items():
        here = {n: at for n, at in network.nodes.items() if at.host == recorder.host}
        if here:  # A standby on its twin's host is the last choice.
            sponsor = min(here, key=lambda n: (not here[n].standby, here[n].standby in taken))
            recorder.set_standbys(here[sponsor].standbys)
            plain = b"".join(secrets[key] for key in _keys_of(network, name))
            salt = os.urandom(_SALT_BYTES)
            network.sealed_secrets[name] = sponsor, salt + _masked(plain, keyrings[sponsor], salt)
    return secrets


def gained(
    network: Network, parts: Iterable[str], keyrings: Mapping[str, Keyring]
) -> dict[str, Keyring]:
    """The keyrings of those parts that gain secrets which this version names."""
    found = {}
    for part in parts:
        had = keyrings.get(part, Keyring(exported_with=network.revision.number))
        named, derivable = named_for(network, part), _derivable(network, part, keyrings)
        new = {k: (s,) for k, s in derivable.items() if k not in had.shared and mark(s) in named}
        if new:
            found[part] = copy.copy(had)
            found[part].shared = had.shared | new
    return found


def _derivable(network: Network, part: str, keyrings: Mapping[str, Keyring]) -> dict[str, bytes]:
    if part in network.nodes and part in keyrings:
        return {key: _derived(keyrings[part], key) for key in _keys_of(network, part)}
    sponsor, sealed = network.sealed_secrets.get(part, ("", b""))
    if sponsor not in keyrings:
        return {}
    plain = _masked(sealed[_SALT_BYTES:], keyrings[sponsor], sealed[:_SALT_BYTES])
    pieces = (plain[at : at + SECRET_BYTES] for at in range(0, len(plain), SECRET_BYTES))
    return dict(zip(_keys_of(network, part), pieces, strict=False))


def _keys_of(network: Network, part: str) -> list[str]:
    if part in network.nodes:
        return [recorder_key(part, recorder) for recorder in network.recorders]
    return sorted(key for key, *_ in recorder_keys(network, [part]))


def _derived(node: Keyring, purpose: str) -> bytes:
    """Only on loopback can a node lack a key for TLS. In a rotation, any host has the same ones."""
    keys = [each.key.encode() for each in node.identities] or node.token_digests.get(OPERATOR, ())
    return hmac.digest(b"".join(sorted(keys)), f"first {purpose}".encode(), "sha256")


def _masked(data: bytes, sponsor: Keyring, salt: bytes) -> bytes:
    """It is its own inverse. The version's marks show whether the result is right."""
    mask = shake_256(_derived(sponsor, salt.hex())).digest(len(data))
    return (int.from_bytes(data) ^ int.from_bytes(mask)).to_bytes(len(data))

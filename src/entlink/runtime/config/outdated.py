"""The parts whose secrets have changed since the backup from which the first folder has come.

etcd's version shows which they are. The folder neither edits, publishes nor exports their secrets,
as that would bring withdrawn ones back. The caller holds the folder's lock.
"""

import os
from collections.abc import Iterable
from hashlib import sha256

from msgspec.structs import replace

from entlink.runtime.config import files, secret_marks
from entlink.runtime.config.keyring import Keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.vault import (
    SECRET_BYTES,
    Outdated,
    OutdatedPart,
    load_credentials,
    load_outdated,
    load_rotation,
    readable_keyrings,
    save_keyrings,
)


def review(layout: Layout, draft: Network, latest: Network) -> None:
    """Note what `latest` has and the folder lacks, and forget what has been copied back."""
    known, marks = load_outdated(layout), latest.secret_marks
    if not known and marks == draft.secret_marks:
        return
    changed = (part for part in marks if marks[part] != draft.secret_marks.get(part))
    parts, found = latest.parts, {}
    for part in _unlike(layout, latest, parts.keys() & {*known, *changed}):
        number = known[part].version if part in known else draft.revision.number
        found[part] = OutdatedPart(number, parts[part].host)
    if found != known:
        files.remove([layout.settled_mark])
        _sift_rotation(layout, latest, found)
        _save(layout, found)


def give_up(layout: Layout, network: Network) -> set[tuple[str, str]]:
    """Keep only what the version names. Returns the nodes' applications that need new tokens."""
    parts, renewed = load_outdated(layout), set[tuple[str, str]]()
    old, kept = readable_keyrings(layout, parts), {}
    for part, outdated in parts.items():
        had = old.get(part, Keyring())
        kept[part] = keyring = _sifted(network, part, had)
        if node := network.nodes.get(part):
            credentials = load_credentials(layout, [part])
            digests = {each.app: sha256(each.token.encode()).digest() for each in credentials}
            has_identity = bool(keyring.identities) or not node.tls
            for app, entry in node.applications.items():
                if not (has_identity and digests.get(app) in keyring.token_digests.get(app, ())):
                    renewed.add((part, app))
                if entry.since <= outdated.version and app in had.token_digests:  # It keeps its ID.
                    keyring.token_digests.setdefault(app, (os.urandom(SECRET_BYTES),))
    files.remove([layout.settled_mark])
    save_keyrings(layout, kept, old)
    _save(layout, {})
    return renewed


def _unlike(layout: Layout, network: Network, parts: set[str]) -> list[str]:
    keyrings = readable_keyrings(layout, parts)
    marks = secret_marks.of(secret_marks.needed(network, keyrings))
    unlike = {part for part in parts if marks.get(part) != network.secret_marks.get(part)}
    for each in load_credentials(layout, network.nodes.keys() & parts - unlike):
        digests = keyrings[each.node].token_digests.get(each.app, ())
        is_current = sha256(each.token.encode()).digest() in digests
        if each.app in network.nodes[each.node].applications and not is_current:
            unlike.add(each.node)
    return sorted(unlike)


def _sift_rotation(layout: Layout, network: Network, parts: Iterable[str]) -> None:
    """Its next phase would bring back a secret that has been withdrawn since it began."""
    if rotation := load_rotation(layout):
        fresh = rotation.fresh
        for part in fresh.keyrings.keys() & parts:
            fresh.keyrings[part] = keyring = _sifted(network, part, fresh.keyrings[part])
            for app in fresh.tokens.get(part, {}).keys() - keyring.token_digests.keys():
                del fresh.tokens[part][app]
        files.write_private({layout.rotation_file: rotation})


def _sifted(network: Network, part: str, keyring: Keyring) -> Keyring:
    named = secret_marks.named_for(network, part)

    def sift(table: dict[str, tuple[bytes, ...]]) -> dict[str, tuple[bytes, ...]]:
        kept = {k: tuple(s for s in at if secret_marks.mark(s) in named) for k, at in table.items()}
        return {key: secrets for key, secrets in kept.items() if secrets}

    identities = tuple(
        each for each in keyring.identities if secret_marks.mark(each.certificate.encode()) in named
    )
    tokens = sift(keyring.token_digests)
    return replace(
        keyring, shared=sift(keyring.shared), token_digests=tokens, identities=identities
    )


def _save(layout: Layout, parts: dict[str, OutdatedPart]) -> None:
    if parts:
        files.write_private({layout.outdated: Outdated(parts)})
    else:
        files.remove([layout.outdated])

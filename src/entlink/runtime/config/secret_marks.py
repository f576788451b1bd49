"""A version in etcd names the secrets that each part should have, and gives none of them away.

It reaches a host at once, and the secrets only with an export. So a host can tell which ones it
still lacks, and which of its own have been withdrawn.
"""

import hashlib
import hmac
import os
from collections.abc import Iterable, Mapping
from itertools import chain

from msgspec import json, msgpack

from entlink.model.names import link_of
from entlink.runtime.config.keyring import (
    Keyring,
    load_keyring,
    removed_key,
    secrets_after_removal,
    shared_keys,
)
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import OPERATOR, Network
from entlink.runtime.config.processors import processor_key
from entlink.runtime.config.recorders import recorder_key

FORMER_DIGITS = 16
_MARK_BYTES = 4
_NOBODYS = os.urandom(32)


def mark(secret: bytes) -> bytes:
    return hashlib.sha256(b"mark\0" + secret).digest()[:_MARK_BYTES]


def needed(network: Network, keyrings: Mapping[str, Keyring]) -> dict[str, Keyring]:
    """Just the entries that `network` has a use for. One that is missing is empty."""
    found = {
        part: Keyring(identities=each.identities, exported_with=each.exported_with)
        for part, each in keyrings.items()
    }
    removed = {removed_key(link): link for link in network.removed_links}
    for key, *parts in shared_keys(network, found):
        for part in filter(found.__contains__, parts):
            found[part].shared[key] = (
                secrets_after_removal(network, keyrings[part], removed[key])
                if key in removed
                else keyrings[part].shared.get(key, ())
            )
    for node in found.keys() & network.nodes:
        for app in network.nodes[node].applications:
            found[node].token_digests[app] = keyrings[node].token_digests.get(app, ())
    return found


def of(needs: Mapping[str, Keyring]) -> dict[str, bytes]:
    """By part, the marks of what `needed` has returned. Their order shows a rotation's phase."""
    found = {}
    for part, keyring in needs.items():
        tuples = [at[key] for at in (keyring.shared, keyring.token_digests) for key in sorted(at)]
        tuples.append(tuple(each.certificate.encode() for each in keyring.identities))
        found[part] = b"".join(map(mark, chain.from_iterable(tuples)))
    return found


def fingerprint(marks: Mapping[str, bytes], held: Iterable[str], hosts_keys: list[bytes]) -> str:
    """It shows whether a host has just the secrets that it needs."""
    facts = sorted((part, marks[part]) for part in held), hosts_keys
    return hashlib.sha256(msgpack.encode(facts)).hexdigest()[:20]


def former_fingerprint(network: Network, needs: Mapping[str, Keyring], keys: list[bytes]) -> str:
    """A version of 0.5.0 or earlier has this one, of 16 digits, for which no marks are needed."""
    facts: dict[str, object] = {".rotated keys": keys} if keys[1:] else {}
    for part, keyring in needs.items():
        facts |= {f"{part} {key}": secrets for key, secrets in keyring.shared.items()}
        if part in network.nodes:
            facts[part] = keyring.token_digests, keyring.identities
    return hashlib.sha256(json.encode(facts, order="sorted")).hexdigest()[:FORMER_DIGITS]


def lacking(network: Network, marks: Mapping[str, bytes]) -> dict[str, int]:
    """The parts that are not shown to have all that the version names, and how much they lack."""
    named = network.secret_marks
    others = (part for part in marks if marks[part] != named.get(part))
    counts = {part: len(named_for(network, part) - _split(marks[part])) for part in others}
    return {part: count for part, count in counts.items() if count or not named.get(part)}


def first_awaited(
    network: Network, needs: Mapping[str, Keyring], lacks: Mapping[str, int]
) -> dict[str, int]:
    """The parts that lack only the secrets of links and applications added since their export.

    Each comes with the version that added the first of those. A secret that the file does not date,
    such as a removed link's, counts from the first version after the export.
    """
    found, nodes = {}, {processor_key(name): node for name, node in network.nodes.items()}
    nodes |= {recorder_key(n, r): at for n, at in network.nodes.items() for r in network.recorders}

    def date(key: str) -> int:
        operator = nodes[key].applications.get(OPERATOR) if key in nodes else None
        return _since(network, key) or (operator.since if operator else 0)

    for part, count in lacks.items():
        exported = (keyring := needs[part]).exported_at
        dates = [max(date(key), 0 if has else exported + 1) for key, has in keyring.shared.items()]
        dates += [network.nodes[part].applications[app].since for app in keyring.token_digests]
        later = [since for since in dates if since > exported]
        if later and len(later) == count:
            found[part] = min(later)
    return found


def withdrawn_tokens(network: Network, node: str, keyring: Keyring) -> list[bytes]:
    """The digests of those that have been revoked since the version of these secrets' export.

    A new network's secrets, which were copied over this one's, have none.
    """
    named = named_for(network, node)
    is_ours = any(mark(each) in named for some in keyring.shared.values() for each in some)
    is_later = is_ours and 0 < keyring.exported_at < network.revision.number
    return [digest for _, digest in keyring.tokens if is_later and mark(digest) not in named]


def load_usable_keyring(layout: Layout, network: Network, part: str) -> Keyring:
    return usable_keyring(network, part, load_keyring(layout, part))


def usable_keyring(network: Network, part: str, keyring: Keyring) -> Keyring:
    """The secrets that a part may run with.

    One that is withdrawn, or not here yet, gives way to one that nobody has. Its link or its
    application is then out of reach until the export comes, but does not count as removed.
    """
    if not network.takeover:
        return keyring
    usable, exported = needed(network, {part: keyring})[part], keyring.exported_at
    named = named_for(network, part) if exported < network.revision.number else None

    def sift(key: str, secrets: tuple[bytes, ...], since: int) -> tuple[bytes, ...]:
        kept = tuple(s for s in secrets if (mark(s) in named if named else since <= exported))
        return kept or (hmac.digest(_NOBODYS, f"{part} {key}".encode(), "sha256"),)

    for key, secrets in usable.shared.items():
        usable.shared[key] = sift(key, secrets, _since(network, key))
    for app, digests in usable.token_digests.items():
        usable.token_digests[app] = sift(app, digests, network.nodes[part].applications[app].since)
    current = (i for i in usable.identities if named and mark(i.certificate.encode()) in named)
    usable.identities = tuple(current) or usable.identities
    return usable


def _since(network: Network, key: str) -> int:
    return link.since if (link := network.links.get(link_of(key))) else 0


def named_for(network: Network, part: str) -> set[bytes]:
    return _split(network.secret_marks.get(part, b""))


def _split(marks: bytes) -> set[bytes]:
    return {marks[at : at + _MARK_BYTES] for at in range(0, len(marks), _MARK_BYTES)}

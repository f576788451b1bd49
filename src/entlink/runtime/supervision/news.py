"""Tells a host's parts of a new version of the network file, without holding up their orders.

A reload costs a node a few milliseconds. If all of a host's parts spent that at once, they would
take the machine for overloaded.
"""

import hashlib
from collections.abc import Collection
from contextlib import suppress

from msgspec import UNSET, msgpack
from msgspec.structs import replace

from entlink.model.time import MS, NEVER
from entlink.runtime.config import revocations
from entlink.runtime.config.concerns import ENTRY, Concerns
from entlink.runtime.config.excerpts import excerpts
from entlink.runtime.config.keyring import load_keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, Revision
from entlink.runtime.errors import NetworkError

_GAP_ON_ONE_CPU_NS = 50 * MS
_ALL_WITHIN_NS, _OF_A_MOVE_WITHIN_NS = 500 * MS, 80 * MS
"""The parts that have moved take about as long to start."""


class News:
    def __init__(self, layout: Layout, cpus: float) -> None:
        self.due_at = NEVER
        self._layout = layout
        self._longest_gap_ns = self._gap_ns = int(_GAP_ON_ONE_CPU_NS / cpus)
        self._untold: list[str] = []
        self._facts: dict[str, tuple[Network, bytes]] = {}
        self._concerned: set[str] = set()
        self._parts: set[str] = set()
        self._since: dict[str, int] = {}

    def share(self, network: Network, parts: Collection[str], stamp: bytes) -> None:
        """Give the parts their excerpts, and note whose excerpt or secrets have changed."""
        assert self._layout.excerpts is not None
        found = excerpts(network, parts)
        shared = {part: b"%b\n%b" % (stamp, msgpack.encode(each)) for part, each in found.items()}
        had, self._facts = self._facts, {at: self._facts_of(at, found[at]) for at in found}
        self._concerned |= {at for at in parts if at not in found or had.get(at) != self._facts[at]}
        stayers = self._parts.intersection(parts)
        edited = (at for at in stayers if at not in found or had[at][0] != self._facts[at][0])
        self._since = {at: self._since[at] for at in stayers & self._since.keys()}
        self._since |= dict.fromkeys(edited, network.revision.number)
        self._parts = {*parts}
        concerns = Concerns(network.revision.number, self._since)
        self._layout.excerpts.write(shared | {ENTRY: msgpack.encode(concerns)})

    def _facts_of(self, part: str, excerpt: Network) -> tuple[Network, bytes]:
        secrets = None
        with suppress(NetworkError, OSError):
            keyring = replace(load_keyring(self._layout, part), exported_with=UNSET)
            revoked = revocations.load(self._layout, part) if keyring.token_digests else ()
            secrets = keyring, [digest for _, digest in keyring.tokens if digest in revoked]
        digest = hashlib.sha256(msgpack.encode(secrets)).digest()
        return replace(excerpt, revision=Revision()), digest

    def tell(self, running: Collection[str], now: int, *, is_move: bool) -> None:
        """Begin to reload those that are concerned."""
        parts, self._concerned = [*filter(self._concerned.__contains__, running)], set()
        self._untold = list(dict.fromkeys([*self._untold, *parts]))
        if self._untold:
            within_ns = _OF_A_MOVE_WITHIN_NS if is_move else _ALL_WITHIN_NS
            self._gap_ns = min(self._longest_gap_ns, within_ns // len(self._untold))
            self.due_at = now

    def take_due(self, now: int) -> list[str]:
        """The parts whose turn to reload has come."""
        due = []
        while self.due_at <= now:
            due.append(self._untold.pop(0))
            self.due_at = self.due_at + self._gap_ns if self._untold else NEVER
        return due

"""Finds the links of a lost host whose whole history a running node of this host has.

Among many hosts, some are nearly always silent for a moment. So an inquiry must cost little: it
asks only the nodes that have links to a newly missing host, and on connections that stay open.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from threading import Thread
from typing import NamedTuple

from entlink.client.aio import AsyncClient
from entlink.client.errors import EntlinkError
from entlink.model.names import ends_of, link_name
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, Revision
from entlink.runtime.departure import credential
from entlink.runtime.takeover.local_nodes import ANSWER_WITHIN_S

ASK_EVERY_S = 2.0
HANG_UP_AFTER_S = 120


class _Word(NamedTuple):
    asked_at_s: float
    whole: set[str]


class Witnesses:
    """A node's word counts for a host only if it was asked after that host had gone missing."""

    def __init__(self, layout: Layout, host: str, on_all: Callable[[], object]) -> None:
        self._layout, self._host, self._on_all = layout, host, on_all
        self._revision = Revision()
        self._at_stake: dict[str, dict[str, list[str]]] = {}
        """By host, and by node of this host, the links that have a part there."""
        self._since_s: dict[str, float] = {}
        self._asked_at_s: dict[str, float] = {}
        self._words: dict[str, _Word] = {}
        self._wanted: dict[str, asyncio.Event] = {}
        self._loop: asyncio.AbstractEventLoop | None = None
        self._tasks: set[asyncio.Task[None]] = set()

    @property
    def missing(self) -> set[str]:
        return {*self._since_s}

    def answered(self) -> list[str]:
        """The missing hosts about which all nodes concerned have answered."""
        return sorted(
            host
            for host, since_s in self._since_s.items()
            if all(self._word_since(node, since_s) for node in self._at_stake.get(host, ()))
        )

    def whole(self) -> dict[str, list[str]]:
        found = defaultdict[str, set[str]](set)
        for host, since_s in self._since_s.items():
            for node, links in self._at_stake.get(host, {}).items():
                if word := self._word_since(node, since_s):
                    found[node] |= word.whole.intersection(links)
        return {node: sorted(links) for node, links in sorted(found.items())}

    def ask_about(self, network: Network, missing: set[str]) -> None:
        now_s, known = time.monotonic(), self._since_s
        if missing and network.revision != self._revision:
            self._revision, known = network.revision, {}
            self._at_stake = _links_at_stake(network, self._host)
        self._since_s = {host: known.get(host, now_s) for host in missing}
        for host, since_s in self._since_s.items():
            for node in self._at_stake.get(host, ()):
                if self._asked_at_s.get(node, -math.inf) < max(since_s, now_s - ASK_EVERY_S):
                    self._asked_at_s[node] = now_s
                    self._running_loop().call_soon_threadsafe(self._ask, network, node)

    def _word_since(self, node: str, since_s: float) -> _Word | None:
        word = self._words.get(node)
        return word if word and word.asked_at_s >= since_s else None

    def _running_loop(self) -> asyncio.AbstractEventLoop:
        if self._loop is None:
            loop = asyncio.new_event_loop()
            Thread(target=loop.run_forever, name="witnesses", daemon=True).start()
            self._loop = loop
        return self._loop

    def _ask(self, network: Network, node: str) -> None:
        if node not in self._wanted:
            self._wanted[node] = asyncio.Event()
            self._tasks.add(task := asyncio.create_task(self._converse(network, node)))
            task.add_done_callback(self._tasks.discard)
        self._wanted[node].set()

    async def _converse(self, network: Network, node: str) -> None:
        wanted = self._wanted[node]
        try:
            with suppress(EntlinkError, TimeoutError):
                here = credential(self._layout, node, network.nodes[node])
                async with AsyncClient(here, timeout_s=ANSWER_WITHIN_S) as client:
                    while await asyncio.wait_for(wanted.wait(), HANG_UP_AFTER_S):
                        wanted.clear()
                        asked_at_s, ends = time.monotonic(), (await client.inspect()).links
                        whole = {link_name(node, e.peer) for e in ends if e.has_whole_history}
                        self._hear(node, _Word(asked_at_s, whole))
        finally:
            del self._wanted[node]

    def _hear(self, node: str, word: _Word) -> None:
        before, self._words[node] = self.answered(), word
        if self.answered() != before:
            self._on_all()


def _links_at_stake(network: Network, here: str) -> dict[str, dict[str, list[str]]]:
    found: dict[str, dict[str, list[str]]] = {}
    own = {name for name, node in network.nodes.items() if node.host == here}
    for name, link in network.links.items():
        if own.isdisjoint(ends := ends_of(name)):
            continue
        hosts = {network.stations[link.station].host, *(network.nodes[end].host for end in ends)}
        for host in hosts:
            for node in own.intersection(ends):
                found.setdefault(host, {}).setdefault(node, []).append(name)
    return found

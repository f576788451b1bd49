"""Fetches each link's usage from one of its ends."""

import asyncio
import time
from contextlib import aclosing

from msgspec import DecodeError

from entlink.client.aio import AsyncClient
from entlink.client.calls.waiting import ask
from entlink.model.names import ends_of
from entlink.monitor.probe import NoAnswer, NodeProbe, credential_trouble, watched_nodes
from entlink.monitor.usage import LinkUsage, Question
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.wire.client_messages import GetUsage, Usage
from entlink.wire.usage import (
    UsagePage,
    decode_page,
)

_ASKED_AT_ONCE = 128
"""With more nodes than this, answers would time out while this process reads the others."""
_TURNS, _TURN_S = 4, 0.06
"""So many nodes work on an answer at once, as more would starve the orders on their machine.
A node that takes longer than a turn no longer counts."""


class UsageSurvey:
    """Asks each link's lead, and its follower too if the lead cannot vouch for its figures."""

    def __init__(self, layout: Layout, network: Network, question: Question, timeout_s: float):
        self._layout = layout
        self._network = network
        self._question = question
        self._timeout_s = timeout_s
        self._watched = set(watched_nodes(layout, network))
        self._silent: dict[str, str] = {}  # why, by node
        self._room = asyncio.Semaphore(_ASKED_AT_ONCE)
        self._turns = asyncio.Semaphore(_TURNS)

    async def of(self, links: list[str], only_at: str | None = None) -> list[LinkUsage]:
        found = {link: LinkUsage(link, self._question.hours) for link in links}
        for end in range(2):
            by_node: dict[str, list[LinkUsage]] = {}
            for link, usage in found.items():
                if not usage.is_verified and only_at in (None, node := ends_of(link)[end]):
                    by_node.setdefault(node, []).append(usage)
            await asyncio.gather(*(self._ask_in_turn(*each) for each in by_node.items()))
        return list(found.values())

    async def _ask_in_turn(self, node: str, usages: list[LinkUsage]) -> None:
        async with self._room:
            async with self._turns:
                asking = asyncio.create_task(self._ask(node, usages))
                await asyncio.wait([asking], timeout=_TURN_S)
            await asking

    async def _ask(self, node: str, usages: list[LinkUsage]) -> None:
        if node not in self._network.nodes:
            self._silent[node] = "it has left the network"
        elif node not in self._watched:
            self._silent[node] = str(credential_trouble(self._layout, self._network, node))
        async with aclosing(NodeProbe(self._layout, node, self._timeout_s)) as probe:
            for usage in usages:
                if why := self._silent.get(node) or await self._fill(usage, node, probe):
                    usage.why = "; ".join(filter(None, (usage.why, f"{node}: {why}")))
                else:
                    usage.why = None

    async def _fill(self, usage: LinkUsage, node: str, probe: NodeProbe) -> str | None:
        """Returns why the node has no verified figures."""
        (peer,) = {*ends_of(usage.link)} - {node}
        pages = await probe.ask(lambda client: self._pages(client, peer))
        if isinstance(pages, NoAnswer):
            return self._silent.setdefault(node, pages.why)
        if self._network.takeover and probe.incarnation < self._network.incarnation(node).number:
            return self._silent.setdefault(node, "only a process that has been replaced answers")
        if not (pages and pages[-1].gaps):
            return "it has no record of the link"
        if not usage.pages or all(page.is_verified for page in pages):
            usage.node, usage.pages = node, pages
            usage.clock_error_s = pages[-1].wall_s - int(time.time())
        return None if usage.is_verified else "it has not caught up, so its disk may be old"

    async def _pages(self, client: AsyncClient, peer: str) -> list[UsagePage] | NoAnswer:
        days, pages = self._question.days, list[UsagePage]()
        fields = {"peer": peer, "last_day": days[-1], "hourly": self._question.needs_hours}
        first: int | None = days[0]
        while first is not None:
            asking = ask(client, GetUsage, Usage, first_day=first, **fields)
            if not (data := (await client._run(asking)).page):
                return []
            try:
                pages.append(decode_page(data))
            except DecodeError:
                return NoAnswer("its figures cannot be read, so it may run another release")
            first = pages[-1].next_day
        return pages

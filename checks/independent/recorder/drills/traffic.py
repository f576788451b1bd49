"""A steady flow of like orders through the Python client, for the drills."""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass
from random import Random

import entlink

from ...checker import odds
from ..application import SECOND
from ..network import Layout
from ..record import now


@dataclass
class Fate:
    state: str  # the outcome, or the reason for a refusal
    chance: float = 0  # if it was admitted


@dataclass
class Flow:
    app: str
    node: str
    peer: str
    terms: dict
    per_s: float
    even: bool = False  # otherwise the gaps are random
    dawdle_s: float = 0  # before the requester reads
    window: str | None = None

    async def run(self, layout: Layout, seconds: float, skip_s: float = 0) -> list[Fate]:
        """Those of the orders placed after `skip_s`."""
        here, there = (str(layout.credential(node, self.app)) for node in (self.node, self.peer))
        async with (
            entlink.AsyncClient(here) as client,
            entlink.AsyncClient(there) as receiver,
            asyncio.TaskGroup() as group,
        ):
            await receiver.accept(f"*/{self.app}")
            receiving, started, orders = group.create_task(_receive(receiver, group)), now(), {}
            for at_s in self._times(seconds):
                await asyncio.sleep((started - now()) / SECOND + at_s)
                orders[at_s] = group.create_task(self._place(client, started + seconds * SECOND))
            await asyncio.gather(*orders.values())
            receiving.cancel()
        return [order.result() for at_s, order in orders.items() if at_s >= skip_s]

    def _times(self, seconds: float) -> Iterable[float]:
        count, rng = round(seconds * self.per_s), Random(self.app)
        if self.even:
            return (n / self.per_s for n in range(count))
        return sorted(rng.random() * seconds for _ in range(count))

    async def _place(self, client, until: float) -> Fate:
        """An order of over a minute is cancelled when the flow ends."""
        try:
            terms = entlink.Terms(**self.terms)
            order = await client.create(self.peer, self.app, terms, window=self.window)
        except (entlink.Refused, entlink.Unanswered) as error:
            return Fate(str(error.reason))
        if self.terms["deadline_ms"] > 60_000:
            asyncio.get_running_loop().call_later((until - now()) / SECOND, order.cancel)
        await asyncio.sleep(self.dawdle_s)
        return Fate(await _read(client, order), order.chance)


def side_by_side(layout: Layout, flows: list[Flow], seconds: float, skip_s: float = 2):
    async def gather():
        return await asyncio.gather(*(flow.run(layout, seconds, skip_s) for flow in flows))

    return asyncio.run(gather())


def chances_hold(fates: list[Fate]) -> tuple[bool, str]:
    risks = [1 - fate.chance for fate in fates if fate.chance]
    failed = sum(fate.state == "failed" for fate in fates)
    summary = f"{failed} of {len(risks)} admitted orders failed, {sum(risks):.1f} allowed for"
    return bool(risks) and odds.at_least(failed, risks) >= odds.SIGNIFICANCE, summary


async def _receive(client, group: asyncio.TaskGroup) -> None:
    while True:
        group.create_task(_read(client, await client.receive()))


async def _read(client, order) -> str:
    async def release(block) -> None:
        await asyncio.sleep(order.terms.hold_ms / 1000)
        client.release(block)

    async with asyncio.TaskGroup() as group:
        async for block in order:
            if order.terms.mode == "keep" and not block.lost:
                group.create_task(release(block))
        return str((await order.outcome()).state)

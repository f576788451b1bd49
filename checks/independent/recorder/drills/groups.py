"""Drills on groups, which the hub b orders with a and c.

A set counts as delivered only where a call returns it. That is no sooner than the call began, or
than its client's latest event, whatever the block itself says.
"""

import asyncio
import time
from contextlib import AsyncExitStack, suppress
from typing import NamedTuple

import entlink

from ...checker import files
from ...checker.fidelity import ROUNDING
from ...checker.truth import Truth, link_of
from ..record import now
from .stage import Stage

NO_GROUP = entlink.GroupFailed, entlink.Refused, entlink.Unanswered
SHORT = {"pairs": 8, "min_fidelity": 0.9, "deadline_ms": 600, "confidence": 0}
LONG = {"pairs": 12, "min_fidelity": 0.8, "deadline_ms": 8000, "confidence": 0}


class Returned(NamedTuple):
    node: str
    group: entlink.Group
    at: int


class Array:
    def __init__(self, stage: Stage, terms: dict):
        self.stage, self.terms, self.peers = stage, terms, stage.layout.peers(stage.b)
        (self.fast,) = set(self.peers) - {stage.a}
        self.clients: dict[str, entlink.AsyncClient] = {}
        self.returned: list[Returned] = []
        self._heard: dict[str, int] = {}

    def perform(self, scene) -> None:
        asyncio.run(self._connected(scene))
        time.sleep(2)  # for the simulator's record
        self._judge(Truth(files.read([self.stage.layout.folder]).truth))

    async def order(self, *beside, impatient_s: float | None = None) -> None:
        """One group. With `impatient_s`, the fast link's sensor waits only so long at a time."""
        timeouts = {self.stage.a: None, self.fast: impatient_s}
        sensing = [asyncio.create_task(self._sense(*each)) for each in timeouts.items()]
        await asyncio.gather(self._create(), *beside)
        await asyncio.sleep(0.05)
        for task in sensing:
            task.cancel()

    async def _connected(self, scene) -> None:
        async with AsyncExitStack() as stack:
            for node in (self.stage.b, *self.peers):
                client = self.clients[node] = entlink.AsyncClient(
                    str(self.stage.layout.credential(node, "probe")),
                    on_event=lambda event, node=node: self._heard.update({node: event.at_ns}),
                )
                await (await stack.enter_async_context(client)).accept("*/probe")
            await scene(self)

    async def _create(self) -> None:
        hub, receivers = self.stage.b, [(peer, "probe") for peer in self.peers]
        with suppress(*NO_GROUP):
            await self._use(hub, self.clients[hub].create_group(receivers, **self.terms))

    async def _sense(self, node: str, timeout_s: float | None) -> None:
        while True:
            try:
                await self._use(node, self.clients[node].receive_group(timeout_s=timeout_s))
            except entlink.NoOrder:
                await asyncio.sleep(20 * timeout_s)

    async def _use(self, node: str, call) -> None:
        asked, group = now(), await call
        at = max(asked, self._heard[node], *(block.at_ns for block in group.blocks))
        self.returned.append(Returned(node, group, at))
        for block in group.blocks:
            self.clients[node].release(block)

    def _judge(self, truth: Truth) -> None:
        stage, observe = self.stage, self.stage.record.observe
        had = {
            (node, pair): at
            for node, group, at in self.returned
            for block in group.blocks
            for pair in block.ids
        }
        observe("0.1 the run did some work", bool(had), "no group succeeded")
        for node, group, at in self.returned:
            for pair in (pair for block in group.blocks for pair in block.ids):
                true, ends = truth.pairs[pair], link_of(pair).split(":")
                endings = filter(None, (truth.ending(pair, end) for end in ends))
                ruined = any(t <= at and not by_application for t, by_application in endings)
                calibration = stage.layout.links[link_of(pair)]["calibration"]
                actual = 0.25 if ruined else true.fidelity_at(at - true.born, calibration)
                holds = actual + ROUNDING >= self.terms["min_fidelity"]
                observe("2.15 a group is good when it is returned", holds, (node, pair, actual))
                if node == stage.b:
                    holds = all(had.get((end, pair), at + 1) <= at for end in ends)
                    observe("3.30 a hub's group is at every end", holds, (group.name, pair))


def short_rounds(stage: Stage) -> None:
    """The sets are often whole only just before they decay."""

    async def scene(array: Array) -> None:
        for number in range(150):
            await array.order(impatient_s=None if number % 5 else 0.015)

    Array(stage, SHORT).perform(scene)


def long_rounds(stage: Stage) -> None:
    """The fast link's set waits for seconds, in which its sensor, its leg or its node goes."""

    async def cancel(array: Array) -> None:
        await asyncio.sleep(0.3)
        sensor = array.clients[array.fast]
        for leg in await sensor.open_orders(stage.b):
            await sensor.cancel(leg.order)
            await asyncio.sleep(0.3)
            state = (await sensor.look_up(leg.order)).state
            stage.record.observe("3.31 a cancelled leg fails", state == "failed", leg.order)

    async def restart(node: str) -> None:
        await asyncio.sleep(0.3)
        stage.parts[node].kill()
        stage.parts[node].start()

    async def scene(array: Array) -> None:
        await array.order()
        await array.order(impatient_s=0.5)
        await array.order(cancel(array))
        for node in array.fast, stage.b:
            await array.order(restart(node))
            await asyncio.sleep(2)

    with stage.layout.editing() as described:
        for link in described["links"].values():
            link["calibration"]["decay_ms"] = 60_000
        described["links"][f"{stage.a}:{stage.b}"]["calibration"]["success_prob"] = 2.5e-6
    stage.layout.links = described["links"]
    stage.change()
    time.sleep(2)
    Array(stage, LONG).perform(scene)


DRILLS = {"groups-short": short_rounds, "groups-long": long_rounds}

"""Drills on orders that ask to wait. The applications at b order from a, and groups from c too."""

import asyncio
import itertools
from collections import Counter
from contextlib import AsyncExitStack
from dataclasses import dataclass

import entlink

from .. import network
from ..record import now
from .stage import MS, Stage

SET = {"pairs": 8, "min_fidelity": 0.8, "together": True, "hold_ms": 50}
GROUP = {"pairs": 8, "min_fidelity": 0.9, "hold_ms": 10}
SPARE_MS = 120_000
LATE_MS = 250
"""The drill's own process may have to wait so long for a CPU."""
MOST_REFUSALS_PER_S = 110
PASSING = {"overloaded", "too_many_orders", "draining", "link_down", "catching_up", "not_accepting"}


@dataclass
class Call:
    called: int
    deadline_ms: float
    ended: int = 0
    order: str = ""
    state: str = "given_up"


class Caller:
    def __init__(self, stage: Stage):
        self.stage, self.observe = stage, stage.record.observe
        self.acknowledged: list[str] = []
        self.refusals = 0
        self.served: set[str] = set()
        """The orders that a receiver saw fulfilled."""
        self._tasks: list[asyncio.Task] = []

    def perform(self, scene) -> None:
        asyncio.run(self._connected(scene))

    def start(self, deadline_ms: float, **more) -> tuple[Call, asyncio.Task]:
        call = Call(now(), deadline_ms)
        return call, asyncio.create_task(self._order(call, more))

    async def group(self) -> str:
        receivers = [(peer, "probe") for peer in self.stage.layout.peers(self.stage.b)]
        try:
            group = await self.hub.create_group(receivers, **GROUP, deadline_ms=SPARE_MS, wait=True)
        except (entlink.Refused, entlink.GroupFailed, entlink.Unanswered) as error:
            return str(error)
        for block in group.blocks:
            self.hub.release(block)
        return "fulfilled"

    async def command(self, *words: str) -> None:
        done = await asyncio.to_thread(network.command, self.stage.layout.folder, *words)
        done.check_returncode()

    def judge(self, calls: list[Call]) -> None:
        """These are like orders, as they came, and all that the hub has placed."""
        made = [call.order for call in calls if call.order]
        summary = f"{len(made)} calls got in, with {len(self.acknowledged)} orders"
        holds = sorted(made) == sorted(self.acknowledged)
        self.observe("12.2 a wait makes one order at most", holds, summary)
        in_turn = [name for name in self.acknowledged if name in made]
        self.observe("12.3 like orders get in as they came", in_turn == made, in_turn[:5])
        strays = self.served - {*made}
        self.observe("12.4 no order after its wait was given up", not strays, strays)
        seconds = (max(call.ended for call in calls) - calls[0].called) / (1000 * MS)
        holds = self.refusals <= len(calls) + MOST_REFUSALS_PER_S * seconds
        self.observe("12.6 waiting is cheap", holds, f"{self.refusals} refusals in {seconds:.1f} s")
        for call in calls:
            left_ms = call.deadline_ms - (call.ended - call.called) / MS
            self.observe("12.5 the deadline runs from the call", left_ms > -LATE_MS, call)
            if call.state in PASSING:
                self.observe("12.1 no passing refusal while there is time", left_ms < 500, call)

    async def _connected(self, scene) -> None:
        stage = self.stage
        async with AsyncExitStack() as stack:

            async def connect(node: str, **options) -> entlink.AsyncClient:
                credential = str(stage.layout.credential(node, "probe"))
                return await stack.enter_async_context(entlink.AsyncClient(credential, **options))

            self.hub = await connect(stage.b, on_event=self._hear)
            for peer in stage.layout.peers(stage.b):
                await (receiver := await connect(peer)).accept("*/probe")
                self._tasks += map(
                    asyncio.create_task, (self._sense(receiver), self._take(receiver))
                )
            await scene(self)
            for task in self._tasks:
                task.cancel()

    def _hear(self, event) -> None:
        if type(event).__name__ == "OrderRefused":
            self.refusals += 1
        elif type(event).__name__ == "OrderAcknowledged":
            self.acknowledged.append(event.order.name)

    async def _order(self, call: Call, more: dict) -> None:
        terms = SET | more | {"deadline_ms": call.deadline_ms, "wait": True}
        try:
            order = await self.hub.create_keep(self.stage.a, "probe", **terms)
            call.order = order.name
            call.state = await _read(self.hub, order)
        except (entlink.Refused, entlink.Unanswered) as error:
            call.state = str(error.reason)
        finally:
            call.ended = now()

    async def _sense(self, client) -> None:
        while True:
            client.release((await client.receive_group(provisional=True)).blocks[0])

    async def _take(self, client) -> None:
        async def read(order) -> None:
            if await _read(client, order) == "fulfilled":
                self.served.add(order.name)

        while True:
            self._tasks.append(asyncio.create_task(read(await client.receive())))


async def _read(client, order) -> str:
    async for block in order:
        client.release(block)
    return str((await order.outcome()).state)


def burst(stage: Stage) -> None:
    """200 sets and 20 groups come at once, with time to spare."""

    async def scene(caller: Caller) -> None:
        began = now()
        calls, tasks = zip(*(caller.start(SPARE_MS) for _ in range(200)), strict=True)
        groups = await asyncio.gather(*(caller.group() for _ in range(20)))
        await asyncio.gather(*tasks)
        for states in Counter(groups), Counter(call.state for call in calls):
            summary = f"{states} after {(now() - began) / MS:.0f} ms"
            caller.observe("12.7 a burst that waits is served", {*states} == {"fulfilled"}, summary)

    Caller(stage).perform(scene)


def outage(stage: Stage) -> None:
    """Orders wait through a drain and both nodes' restarts. Every third is given up meanwhile."""

    async def scene(caller: Caller) -> None:
        await caller.command("drain", stage.a)
        ids = itertools.cycle((None, "own"))
        started = [caller.start(SPARE_MS, id=(id := next(ids)) and f"{id}{n}") for n in range(60)]
        calls, tasks = zip(*started, strict=True)
        await asyncio.sleep(1)
        for task in tasks[::3]:
            task.cancel()
        await asyncio.sleep(0.3)  # A try with its own ID cannot be repeated if both nodes lose it.
        await asyncio.to_thread(stage.replace_disks, {}, stage.a, stage.b)
        await caller.command("drain", stage.a, "--undo")
        await asyncio.gather(*tasks, return_exceptions=True)
        await asyncio.sleep(0.5)
        states = Counter(call.state for call in calls)
        holds = states == {"fulfilled": 40, "given_up": 20}
        caller.observe("12.7 a burst that waits is served", holds, states)
        caller.judge(list(calls))

    Caller(stage).perform(scene)


def in_vain(stage: Stage) -> None:
    """The link is back only after the orders' deadlines."""

    async def scene(caller: Caller) -> None:
        stage.parts[stage.a].kill()
        await asyncio.sleep(2)
        calls, tasks = zip(*(caller.start(3000) for _ in range(100)), strict=True)
        await asyncio.gather(*tasks)
        await asyncio.to_thread(stage.start, stage.a)
        await asyncio.sleep(1)
        states = Counter(call.state for call in calls)
        caller.observe("12.1 no passing refusal while there is time", {*states} <= PASSING, states)
        caller.judge(list(calls))

    Caller(stage).perform(scene)


DRILLS = {"patience-burst": burst, "patience-outage": outage, "patience-in-vain": in_vain}

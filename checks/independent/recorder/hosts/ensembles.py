"""Applications that have a client at every node: one orders groups, and one runs programs."""

import asyncio
import itertools
import math
import signal
import sys
from collections.abc import Coroutine
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path
from random import Random

import msgspec

import entlink
from entlink import GroupFailed, NodeBusy, NodeUnreachable, QubitGone, Refused, Unanswered
from entlink.client import events

from ..record import Record, now
from ..waits import skip_full_collections, watch_own_loop
from .site import NODES, peers

NOT_PLACED, NOT_DONE = (Refused, Unanswered), (NodeBusy, NodeUnreachable)
LINGER_S = 5
SWAPPED = {"pairs": 1, "min_fidelity": 0.9, "deadline_ms": 1000, "together": True, "hold_ms": 1500}


class Application:
    def __init__(self, out: Path, app: str, seed: int):
        self.out, self.app, self.rng = out, app, Random(f"{seed}{app}")
        self.record = Record(out / "records", app, role="ensemble")
        self.clients: dict[str, entlink.AsyncClient] = {}
        self.heard: dict[str, int] = {}  # No call returns before its client's latest event.
        self.tasks: set[asyncio.Task] = set()
        self.legs: dict[str, dict[str, str | None]] = {}  # by name, each end's outcome
        self.is_over = asyncio.Event()

    async def run(self) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, self.is_over.set)
        async with AsyncExitStack() as stack:
            for node in NODES:
                credential = self.out / "credentials" / node / f"{self.app}.json"
                client = entlink.AsyncClient(credential, on_event=partial(self.note, node))
                self.clients[node] = await stack.enter_async_context(client)
                await client.accept(f"*/{self.app}", bases=[entlink.Z])
                if self.app == "group":
                    self.spawn(self.receive(node))
            self.spawn(watch_own_loop(self.record))
            skip_full_collections()
            await asyncio.gather(*map(self.repeat, self.jobs()))
            await asyncio.sleep(LINGER_S)
            await self.look_up_legs()
            for task in self.tasks:
                task.cancel()

    def jobs(self) -> list[partial]:
        return {
            "group": [partial(self.group, node) for node in "bm"],
            "gates": [partial(self.swap), *(partial(self.turn, node) for node in NODES)],
        }[self.app]

    async def repeat(self, job: partial) -> None:
        while not self.is_over.is_set():
            with suppress(*NOT_PLACED):
                await job()
            await asyncio.sleep(self.rng.uniform(0, 0.4))

    def spawn(self, steps: Coroutine) -> None:
        self.tasks.add(task := asyncio.create_task(steps))
        task.add_done_callback(self.tasks.discard)

    def note(self, node: str, event: events.Event) -> None:
        self.heard[node] = event.at_ns
        if not (order := getattr(event, "order", None)):
            return
        write = partial(self.record.write, node=node, peer=order.peer, order=order.name)
        match event:
            case events.OrderAcknowledged():
                self.legs.setdefault(order.name, {node: None, order.peer: None})
                write("acknowledged", terms=msgspec.to_builtins(order.terms))
            case events.OrderRefused():
                write("refused")
            case events.OrderUnanswered():
                write("unanswered")
            case events.OrderEnded(outcome=outcome):
                chosen = getattr(order, "is_chosen", False)
                write("outcome", state=outcome.state, reason=outcome.reason, chosen=chosen)
                self.legs.get(order.name, {})[node] = outcome.state
            case events.PairsVoided():
                write("void", positions=[*event.positions], in_doubt=event.in_doubt)
            case events.PairsReported(block=block):
                pairs = {"ids": [*block.ids], "bells": [*block.bells], "at": block.at_ns}
                write("pairs", position=block.position, lost=block.lost, **pairs)

    def note_return(self, node: str, blocks) -> None:
        for block in (block for block in blocks if not block.lost):
            pairs = {"ids": [*block.ids], "bells": [*block.bells]}
            self.record.write("returned", node=node, at=max(block.at_ns, self.heard[node]), **pairs)

    async def look_up_legs(self) -> None:
        for name, heard in list(self.legs.items()):
            own, *_ = heard.values()
            said = {(await self.clients[node].look_up(name)).state for node in heard}
            holds = said == {own} and {*heard.values()} <= {own, None if own == "failed" else own}
            self.record.observe("G9 all give a leg's outcome", holds, (name, heard, said))

    async def receive(self, node: str) -> None:
        while True:
            group = await self.clients[node].receive_group(provisional=True)
            self.note_return(node, group.blocks)
            self.spawn(self.use_group(node, group))

    async def read(self, node: str, order) -> None:
        async for block in order:
            await self.measure(node, block)

    async def measure(self, node: str, block) -> None:
        with suppress(*NOT_DONE):
            if not block.lost:
                await self.clients[node].measure(block)

    async def group(self, node: str) -> None:
        terms = {"pairs": self.rng.choice([2, 8]), "min_fidelity": self.rng.choice([0.9, 0.96])}
        terms["deadline_ms"] = self.rng.choice([300, 1000, 6000])
        receivers, asked, group = [(peer, self.app) for peer in peers(node)], now(), None
        try:
            group = await self.clients[node].create_group(receivers, confidence=0.3, **terms)
            self.note_return(node, group.blocks)
            name, result = group.name, "Group"
        except (GroupFailed, *NOT_PLACED) as error:
            name, result = getattr(error, "group", None) or error.order, type(error).__name__
        terms |= {"asked": asked, "peers": peers(node)}
        self.record.write("call", node=node, name=name, result=result, **terms)
        if group:
            await self.use_group(node, group)

    async def use_group(self, node: str, group: entlink.Group) -> None:
        sets = {block.order: [*block.ids] for block in group.blocks}
        fields = {"name": group.name, "round": group.round, "until": group.good_until_ns}
        self.record.write("group", node=node, sets=sets, **fields)
        await asyncio.gather(*(self.measure(node, block) for block in group.blocks))

    async def turn(self, node: str) -> None:
        """A qubit's state must show each rotation once, unless the client was told otherwise."""
        client, angles, errors = self.clients[node], [], []

        async def rotate(angle: float) -> None:
            try:
                async with client.program() as program:
                    program.rotate(qubit, "y", angle)
                angles.append(angle)
            except NodeBusy:
                pass
            except (QubitGone, NodeUnreachable) as error:
                errors.append(error)

        try:
            async with client.program() as program:
                qubit = program.new()
            for _ in range(20):
                if not errors:
                    await asyncio.gather(*(rotate(self.rng.uniform(0.1, 3)) for _ in range(3)))
                    await asyncio.sleep(0.02)
            async with client.program() as program:
                rows = program.state(qubit)
                program.release(qubit)
        except (QubitGone, entlink.OverLimit, *NOT_DONE) as error:
            return self.record.write("gone", error=type(error).__name__)
        z, x = (rows[0][0] - rows[1][1]).real, 2 * rows[0][1].real
        miss = math.hypot(z - math.cos(sum(angles)), x - math.sin(sum(angles)))
        self.record.observe("P1 each rotation is done once", miss < 1e-4, (node, miss, errors))
        return self.record.observe("P2 a gone qubit stays gone", not errors, (node, errors))

    async def pair_with(self, peer: str) -> list:
        """Both halves of a pair between the hub and the peer, or fewer."""
        order = await self.clients["m"].create_keep(peer, self.app, **SWAPPED)
        halves = [half async for block in self.first(order) for half in block]
        with suppress(entlink.NoOrder):
            while (theirs := await self.clients[peer].receive(timeout_s=1)).name != order.name:
                self.spawn(self.read(peer, theirs))
            halves += [half async for block in self.first(theirs) for half in block]
        return halves

    async def first(self, order):
        if (block := await anext(order, None)) and not block.lost:
            yield block

    async def swap(self) -> None:
        """After a swap of two perfect pairs, the outer nodes' bits must agree along Z and X."""
        halves = [*await self.pair_with("a"), *await self.pair_with("z")]
        if len(halves) < 4:
            return
        (left, at_a, right, at_z), basis = halves, self.rng.choice([entlink.Z, entlink.X])
        try:
            await asyncio.sleep(self.rng.uniform(0, 0.1))
            async with self.clients["m"].program() as program:
                first, second = (program.move(half, phi_plus=True) for half in (left, right))
                program.cnot(first, second)
                program.h(first)
                bits = program.measure(first, second)
            await asyncio.sleep(self.rng.uniform(0, 0.1))
            async with self.clients["z"].program() as program:
                qubit = program.move(at_z)
                for gate in itertools.compress((program.z, program.x), bits):
                    gate(qubit)
                found = program.measure(qubit, basis=basis)
            await asyncio.sleep(self.rng.uniform(0, 0.1))
            (bit,) = await self.clients["a"].measure(at_a, basis)
        except (QubitGone, entlink.OverLimit, *NOT_DONE) as error:
            self.record.write("gone", error=type(error).__name__)
        else:
            if bit is None:
                self.record.write("gone", error="no bit")
            else:
                self.record.observe("P3 a swap is right or gone", [bit] == found, (at_a, at_z))


if __name__ == "__main__":
    asyncio.run(Application(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])).run())

"""How often groups succeed on real processes, judged by the simulator's truth.

python -m benchmarks.groups [--groups 300] [--rows 1 2]

Each link has 20 qubits and makes 200 pairs a second, which stay above 0.9 for 60 ms. A busy link
also has a key order and 5 sensing orders a second. A group counts only if it returned by its
deadline, every receiver learnt the same round, and all its pairs were truly good until the time
that it stated. A refused group counts as a failure.
"""

import argparse
import asyncio
import math
import random
import statistics
import tempfile
from collections import Counter
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import entlink
from entlink.lab.audit.evidence.files import read_truth
from entlink.lab.audit.groups import StoredTruth
from entlink.lab.audit.script import links_of
from entlink.lab.scenario import Link, Scenario
from entlink.runtime.config.layout import Layout
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor

HUB, FIDELITY = "h", 0.9
APPS = "array", "sensing", "key"
PAUSE_S = 0.1, 0.3
"""The hub waits for a time in this range between two groups."""
SETTLE_S = 5


class Row(NamedTuple):
    links: int
    pairs: int
    deadline_ms: int
    is_busy: bool
    target: float


ROWS = (
    Row(3, 8, 200, False, 0.60),
    Row(3, 8, 600, False, 0.97),
    Row(5, 8, 200, False, 0.35),
    Row(5, 4, 200, True, 0.90),
    Row(5, 1, 200, True, 0.98),
)


@dataclass
class Record:
    returned: list[tuple[entlink.Group, int, int]] = field(default_factory=list)
    """Each group that succeeded, with when it was ordered and when it came."""
    received: set[tuple[str, int, str]] = field(default_factory=set)
    """The group, the round and the first pair of each set that a sensor was told had counted."""
    void: set[tuple[str, int]] = field(default_factory=set)
    """The rounds that failed after a sensor had its set."""
    chances: list[float] = field(default_factory=list)
    refusals: Counter[str] = field(default_factory=Counter)
    others: list[tuple[float | None, bool]] = field(default_factory=list)
    """Each sensing order's chance if it was admitted, and whether it was fulfilled."""


async def sense(client: entlink.AsyncClient, record: Record) -> None:
    async def note(group: entlink.Group) -> None:
        if (await client.group_outcome(group, timeout_s=math.inf)).fulfilled:
            record.received.add((group.name, group.round, group.blocks[0].ids[0]))
        else:
            record.void.add((group.name, group.round))
        client.release(group.blocks[0])

    async with asyncio.TaskGroup() as tasks:
        while True:
            tasks.create_task(note(await client.receive_group(provisional=True)))


async def read(client: entlink.AsyncClient, order: entlink.AsyncOrder[Any]) -> None:
    async for block in order:
        if isinstance(block, entlink.StoredBlock):
            asyncio.get_running_loop().call_later(0.004, client.release, block)


async def serve(client: entlink.AsyncClient) -> None:
    async with asyncio.TaskGroup() as tasks:
        while True:
            tasks.create_task(read(client, await client.receive()))


async def order_key(hub: entlink.AsyncClient, peer: str) -> None:
    while True:
        with suppress(entlink.Refused):
            terms = entlink.Terms("measure", 100_000, FIDELITY, 10_000_000)
            await read(hub, await hub.create(peer, "key", terms))
        await asyncio.sleep(0.5)


async def order_sets(hub: entlink.AsyncClient, peer: str, record: Record) -> None:
    terms = entlink.Terms("keep", 8, FIDELITY, 200, together=True, hold_ms=5)

    async def one() -> None:
        try:
            await read(hub, order := await hub.create(peer, "sensing", terms))
            record.others.append((order.chance, (await order.outcome()).fulfilled))
        except (entlink.Refused, entlink.Unanswered):
            record.others.append((None, False))

    async with asyncio.TaskGroup() as tasks:
        while True:
            await asyncio.sleep(random.expovariate(5))
            tasks.create_task(one())


async def order_group(hub: entlink.AsyncClient, peers: list[str], row: Row, record: Record) -> None:
    receivers, began = [(peer, "array") for peer in peers], entlink.now_ns()
    try:
        group = await hub.create_group(
            receivers,
            pairs=row.pairs,
            min_fidelity=FIDELITY,
            deadline_ms=row.deadline_ms,
            confidence=0,
        )
        record.returned.append((group, began, entlink.now_ns()))
        record.chances.append(group.chance or 0)
        for block in group.blocks:
            hub.release(block)
    except entlink.GroupFailed as failure:
        record.chances.append(failure.chance)
    except (entlink.Refused, entlink.Unanswered) as refusal:
        record.refusals[f"{refusal.reason} ({getattr(refusal, 'cause', None)})"] += 1


async def play(layout: Layout, peers: list[str], row: Row, groups: int) -> Record:
    record = Record()
    async with AsyncExitStack() as stack:

        async def connect(node: str, app: str) -> entlink.AsyncClient:
            client = entlink.AsyncClient(layout.credential(node, app))
            await (await stack.enter_async_context(client)).accept(f"{HUB}/{app}")
            return client

        array, sensing, key = [await connect(HUB, app) for app in APPS]
        work = [sense(await connect(peer, "array"), record) for peer in peers]
        for peer in peers if row.is_busy else ():
            work += [serve(await connect(peer, app)) for app in APPS[1:]]
            work += [order_key(key, peer), order_sets(sensing, peer, record)]
        async with asyncio.TaskGroup() as running:
            tasks = [running.create_task(each) for each in work]
            await asyncio.sleep(SETTLE_S)
            record.others.clear()
            for _ in range(groups):
                await order_group(array, peers, row, record)
                await asyncio.sleep(random.uniform(*PAUSE_S))
            for task in tasks:
                task.cancel()
    return record


def measure(row: Row, groups: int) -> str:
    peers = [f"{'as'[number % 2]}{number}" for number in range(row.links)]  # The hub leads some.
    links = [Link(min(HUB, p), max(HUB, p), 20, 20, 10, 100_000, 1e-4, 0.98, 517) for p in peers]
    with tempfile.TemporaryDirectory() as folder:
        calibrations = {(link.a, link.b): link.calibration for link in links}
        layout = create_network(
            Path(folder, "net"), calibrations, dict.fromkeys([HUB, *peers], APPS)
        )
        with Supervisor(layout, seed=random.getrandbits(32)) as supervisor:
            supervisor.wait_ready()
            record = asyncio.run(play(layout, peers, row, groups))
        lines = (line for path in layout.truth_files() for line in read_truth(path))
        truth = StoredTruth(lines, links_of(Scenario(links)))
    good, untrue = [], 0
    for group, began, came in record.returned:
        pairs = [(block.prefix, seq) for block in group.blocks for seq in block.seqs]
        delivered = max(block.at_ns for block in group.blocks)
        is_told = all((group.name, group.round, b.ids[0]) in record.received for b in group.blocks)
        if truth.least_fidelity(pairs, delivered, group.good_until_ns) < FIDELITY or not is_told:
            untrue += 1
        elif came <= min(group.good_until_ns, began + row.deadline_ms * 1e6):
            good.append((group.good_until_ns - came) / 1e6)
    untrue += len(record.received) > row.links * len(record.returned)
    report = (
        f"{row.links} x {row.pairs}, {'busy' if row.is_busy else 'idle'}, {row.deadline_ms} ms: "
        f"{len(good) / groups:.1%} of {groups} (target {row.target:.0%}, "
        f"stated {sum(record.chances) / groups:.1%}), {untrue} untrue, "
        f"{len(record.returned) - len(good) - untrue} late, {len(record.void)} void rounds, "
        f"good for a median {statistics.median(good or [0]):.0f} ms"
    )
    if record.refusals:
        report += f"\n    refused: {dict(record.refusals)}"
    if admitted := [(chance, is_kept) for chance, is_kept in record.others if chance]:
        report += (
            f"\n    sensing orders: {len(admitted)} of {len(record.others)} admitted, "
            f"{sum(not is_kept for _, is_kept in admitted)} failed, "
            f"where their chances allow {sum(1 - chance for chance, _ in admitted):.1f}"
        )
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description="Measure how often groups succeed.")
    parser.add_argument("--groups", type=int, default=300)
    numbers = range(1, len(ROWS) + 1)
    parser.add_argument("--rows", type=int, nargs="+", choices=numbers, default=numbers)
    args = parser.parse_args()
    for number in args.rows:
        print(measure(ROWS[number - 1], args.groups), flush=True)


if __name__ == "__main__":
    main()

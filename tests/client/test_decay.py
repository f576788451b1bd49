"""Stored pairs that decay, on real processes, from a link's first order on.

A slow machine may rightly refuse or fail any of these orders, so each is held only to what is true
at any speed.
"""

import asyncio
import math
from contextlib import asynccontextmanager
from itertools import count

import pytest
from msgspec.structs import asdict, replace

import entlink
from checks.independent.checker import files
from checks.independent.checker.truth import Truth
from entlink import AsyncClient, Terms
from tests.support.cluster import FAST, PATIENCE_S

PAIR = Terms("keep", 1, 0.9, 2000, hold_ms=5, confidence=0.05)
SET = replace(PAIR, pairs=8, together=True)
STREAM = replace(PAIR, pairs=30)
TOLERANT = replace(PAIR, min_fidelity=0.2501)
"""Its pair lasts for seconds on any of these links, so even a slow machine can serve it."""
LATE = "late"
SLOWNESS = ("delay", "cpu", "cold", "disk")
ROUNDING = 1e-9


class Ends:
    """Alice at a orders from bob at b, and both keep all that they are told."""

    def __init__(self, alice, bob, link):
        self.alice, self.bob, self.link = alice, bob, link
        self.placed, self.received = {}, {}

    async def read(self, order, after_s=0):
        await asyncio.sleep(after_s)
        return [block async for block in order], await order.outcome()

    async def receive(self):
        life_s = self.link.decay_ms / 1000 * math.log((self.link.fidelity - 0.25) / (0.9 - 0.25))
        while True:
            order = await self.bob.receive()
            reading = self.read(order, after_s=1.5 * life_s * order.name.endswith(LATE))
            self.received[order.name] = asyncio.create_task(reading)

    async def order(self, terms, **options):
        """Returns whether it was fulfilled."""
        order = await self.alice.create("b", "bob", terms, **options)
        self.placed[order.name] = terms, *await self.read(order)
        return (await order.outcome()).fulfilled

    async def try_order(self, terms, **options):
        try:
            return await self.order(terms, **options)
        except (entlink.Refused, entlink.Unanswered):
            await asyncio.sleep(0.01)
            return False

    async def order_until_served(self):
        async with asyncio.timeout(PATIENCE_S):
            while not await self.try_order(TOLERANT):
                pass

    async def order_each_kind(self, tag):
        for terms in (SET, STREAM, PAIR) * 3:
            await self.try_order(terms)
        await self.try_order(SET, id=f"{tag}-{LATE}")

    async def deliveries(self):
        """Each order's terms with each block that an end got. The ends of each order agree."""
        found = []
        for name, (terms, ours, outcome) in self.placed.items():
            theirs, heard = await self.received[name] if name in self.received else ([], outcome)
            assert heard.state == outcome.state
            if outcome.fulfilled:
                assert labels(ours) == labels(theirs) and len(labels(ours)) == terms.pairs
            found += [(terms, block) for block in ours + theirs if not block.lost]
        return found


def labels(blocks):
    return [(pair.id, pair.bell) for block in blocks if not block.lost for pair in block]


@asynccontextmanager
async def checked_ends(cluster, link):
    """In the end, the simulator's truth must show that every pair was as good as stated."""
    async with (
        AsyncClient(cluster.credential("a", "alice"), timeout_s=PATIENCE_S) as alice,
        AsyncClient(cluster.credential("b", "bob"), timeout_s=PATIENCE_S) as bob,
    ):
        await bob.accept("*/alice")
        ends = Ends(alice, bob, link)
        receiving = asyncio.create_task(ends.receive())
        yield ends
        await ends.order_until_served()
        deliveries = await ends.deliveries()
        receiving.cancel()
    cluster.supervisor.stop("a:b")  # The station writes the rest of its truth.
    truth = Truth(files.read([cluster.layout.directory]).truth)
    for terms, block in deliveries:
        for pair in block:
            true = truth.pairs[pair.id]
            fidelity = true.fidelity_at(block.at_ns - true.born, asdict(link))
            assert terms.min_fidelity <= pair.fidelity <= fidelity + ROUNDING


@pytest.mark.parametrize("decay_ms", [260, 5000, FAST.decay_ms])
def test_only_slowness_keeps_a_links_first_order_from_its_pair(make_cluster, decay_ms):
    link = replace(FAST, decay_ms=decay_ms)
    cluster = make_cluster({("a", "b"): link})

    async def main():
        async with checked_ends(cluster, link) as ends:
            try:
                await ends.order(Terms("keep", 1, 0.9, 20_000), id="first")
            except entlink.Refused as refusal:
                assert refusal.cause in (("cpu",) if link == FAST else SLOWNESS)
            else:
                *_, outcome = ends.placed["a/alice/first"]
                assert outcome.fulfilled or (outcome.reason == "handover_missed" and link != FAST)

    asyncio.run(main())


@pytest.mark.parametrize("decay_ms", [260, 5000], ids=["30 ms", "580 ms"])
def test_no_pair_is_worse_than_stated_while_each_part_is_paused_and_killed(make_cluster, decay_ms):
    link = replace(FAST, decay_ms=decay_ms)
    cluster, tags = make_cluster({("a", "b"): link}), count()

    async def pause(part):
        await asyncio.to_thread(cluster.supervisor.pause, part)
        await asyncio.sleep(decay_ms / 8000)  # A pair falls just below 0.9 in that time.
        await asyncio.to_thread(cluster.supervisor.resume, part)

    async def kill(part):
        await asyncio.to_thread(cluster.kill_and_restart, part)

    async def main():
        async with checked_ends(cluster, link) as ends:
            await ends.order_each_kind(next(tags))
            for part in "a", "b", "a:b":
                for fault in pause, kill:
                    await asyncio.gather(ends.order_each_kind(next(tags)), fault(part))
                    await ends.order_until_served()

    asyncio.run(main())

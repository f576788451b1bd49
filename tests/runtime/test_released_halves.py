"""A program releases a half while the hub's worker that has it stands still."""

import asyncio
import os
import signal
from contextlib import AsyncExitStack

from msgspec.structs import replace

import entlink
from tests.runtime.test_workers import HUB, PEERS, set_workers, workers
from tests.support.cluster import FAST
from tests.support.commands import await_link
from tests.support.processors import PERFECT

TERMS = {"pairs": 1, "min_fidelity": 0.7, "deadline_ms": 9000, "hold_ms": 9000, "confidence": 0.1}


async def release(client, half):
    async with client.program() as program:
        program.release(entlink.Qubit(half.id))


async def half_from(client, peer):
    while True:
        try:
            return next(iter(await anext(await client.create_keep(peer, "bob", **TERMS))))
        except entlink.Refused as refusal:  # A busy machine can refuse any order for a while.
            assert refusal.reason == "overloaded"
            await asyncio.sleep(0.2)


async def bits_after_release(client, half, pid):
    """There are none if the release needs the paused worker."""
    os.kill(pid, signal.SIGSTOP)
    try:
        await asyncio.wait([released := asyncio.create_task(release(client, half))], timeout=0.07)
        measured = released.done() and asyncio.create_task(client.measure(half))
        await asyncio.sleep(0.02)
    finally:
        os.kill(pid, signal.SIGCONT)
    await released
    return await measured if measured else []


async def play(cluster):
    async with AsyncExitStack() as stack:

        def connect(*who):
            return stack.enter_async_context(entlink.AsyncClient(cluster.credential(*who)))

        for peer in PEERS:
            await (far := await connect(peer, "bob")).accept(f"{HUB}/alice")
            for pid in [*workers(cluster)] * 4:
                half = await half_from(client := await connect(HUB, "alice"), peer)
                await far.measure(await anext(await far.receive_keep()))
                assert await bits_after_release(client, half, pid) in ([], [None])


def test_a_half_whose_release_was_confirmed_cannot_be_measured(make_cluster):
    links = {(HUB, peer): replace(FAST, decay_ms=1e12) for peer in PEERS}
    cluster = make_cluster(links, processor=PERFECT)
    set_workers(cluster, 3)
    for peer in PEERS:
        await_link(cluster.layout, HUB, peer)
    asyncio.run(play(cluster))

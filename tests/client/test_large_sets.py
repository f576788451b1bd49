"""A set of a thousand qubits can be worked on as a whole, on real processes."""

import asyncio

from msgspec.structs import replace

from entlink import AsyncClient
from entlink.runtime.config import changes
from entlink.runtime.config.network_file import save_network
from tests.support.cluster import FAST


def test_a_whole_memory_is_corrected_and_measured_in_one_call_each(make_cluster):
    here, there = "a" * 64, "b" * 64  # which make the longest pair IDs
    perfect = replace(FAST, qubits=1024, emitters=100, fidelity=1, decay_ms=1e12)
    cluster = make_cluster({(here, there): perfect})
    with changes.editing(cluster.layout) as network:
        network.reserve = 0  # or a quarter of the qubits could not be held for so long
        save_network(cluster.layout, network)
    cluster.kill_and_restart(here)
    wanted = {"pairs": 1024, "min_fidelity": 0.9, "deadline_ms": 20_000, "hold_ms": 10_000}

    async def work(client, order):
        block = await anext(order)
        if block.lost:
            return None
        assert await client.correct(block)
        return await client.measure(block), (await order.outcome()).fulfilled

    async def main():
        async with (
            AsyncClient(cluster.credential(here, "alice")) as alice,
            AsyncClient(cluster.credential(there, "bob")) as bob,
        ):
            await bob.accept("*/alice")
            for _ in range(3):  # A machine that stalls for the time of a hand-over loses the set.
                order = await alice.create_keep(there, "bob", together=True, **wanted)
                ends = await asyncio.gather(work(alice, order), work(bob, await bob.receive()))
                if None not in ends:
                    break
                await asyncio.sleep(1)  # for the lost halves to be reset
            return ends

    (bits, fulfilled), other = asyncio.run(main())
    assert other == (bits, fulfilled) and fulfilled
    assert len(bits) == 1024 and set(bits) == {0, 1}

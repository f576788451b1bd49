"""Sensing orders at 1.5 times capacity, through `AsyncClient` and `Client` as a user writes them.

python benchmarks/main_job.py [--links 4] [--seconds 20] [--seed 1]

Each application has a process of its own, with Python's default garbage collection. No loss is
injected. The blocking client gets a thread for each order in flight.
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from entlink import AsyncClient, Calibration, Client, Refused, Terms
from entlink.lab.scenario.blocks import arrivals
from entlink.lab.scenario.capacity import physical_limit
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor

LINK = Calibration(20, 20, km=10, attempt_hz=1e5, success_prob=1e-4, fidelity=0.98, decay_ms=689.2)
SENSING = Terms("keep", 8, 0.9, 200, together=True, hold_ms=5)
CAPACITY = physical_limit(LINK, SENSING).sets_per_s
USE_S = 0.004
"""An application keeps a set for this long, and its release arrives within the hold."""


def blocking(credential, peer, times):
    """With no `times`, it receives until it is ended."""

    def read(order):
        for block in order:
            time.sleep(USE_S)
            client.release(block)
        return order.outcome().state

    def place():
        try:
            return read(client.create(peer, "app", SENSING))
        except Refused:
            return "refused"

    with Client(credential) as client, ThreadPoolExecutor(16) as threads:
        client.accept("*/app")
        while not times:
            threads.submit(read, client.receive())
        start_s, orders = time.monotonic(), []
        for at_s in times:
            time.sleep(max(start_s + at_s - time.monotonic(), 0))
            orders.append(threads.submit(place))
        return Counter(order.result() for order in orders)


async def _asynchronous(credential, peer, times):
    async def read(order):
        async for block in order:
            await asyncio.sleep(USE_S)
            client.release(block)
        return (await order.outcome()).state

    async def place():
        try:
            return await read(await client.create(peer, "app", SENSING))
        except Refused:
            return "refused"

    async with AsyncClient(credential) as client, asyncio.TaskGroup() as tasks:
        await client.accept("*/app")
        while not times:
            tasks.create_task(read(await client.receive()))
        start_s, orders = time.monotonic(), []
        for at_s in times:
            await asyncio.sleep(start_s + at_s - time.monotonic())
            orders.append(tasks.create_task(place()))
        return Counter(await asyncio.gather(*orders))


def asynchronous(*arguments):
    return asyncio.run(_asynchronous(*arguments))


def timed(way, *arguments):
    started_s = time.process_time()
    return way(*arguments), time.process_time() - started_s


def play(way, links, seconds, seed):
    nodes = {node: ["app"] for ends in links for node in ends}
    with tempfile.TemporaryDirectory() as folder:
        layout = create_network(Path(folder), dict.fromkeys(links, LINK), nodes)
        with (
            Supervisor(layout) as supervisor,
            multiprocessing.get_context("spawn").Pool(len(nodes)) as pool,
        ):
            supervisor.wait_ready()
            for a, b in links:
                pool.apply_async(way, (layout.credential(b, "app"), a, []))
            time.sleep(2)  # for them to start accepting
            rng = Random(seed)
            requesters = [
                (way, layout.credential(a, "app"), b, [*arrivals(rng, seconds, 1.5 * CAPACITY)])
                for a, b in links
            ]
            results = pool.starmap(timed, requesters, chunksize=1)
    ends, cpu_s = sum((r[0] for r in results), Counter()), sum(r[1] for r in results)
    print(
        f"{way.__name__:12} {ends['fulfilled'] / seconds / len(links) / CAPACITY:.3f} of capacity, "
        f"{ends['fulfilled'] / (ends['fulfilled'] + ends['failed']):.1%} kept, "
        f"{cpu_s / ends.total() * 1e3:.2f} ms of the requester's CPU an order"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    for name, default in ("links", 4), ("seconds", 20), ("seed", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    links = [(f"a{n}", f"b{n}") for n in range(args.links)]
    for way in asynchronous, blocking:
        play(way, links, args.seconds, args.seed)


if __name__ == "__main__":
    main()

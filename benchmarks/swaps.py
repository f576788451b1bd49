"""The time that a swap takes, and how many a network does in a second, on real processes.

python benchmarks/swaps.py [--chains 2] [--seconds 5]

Each chain has two perfect links, simulated in different processes. A swap is one request at the
middle node, which moves two delivered halves and makes a Bell measurement. Both far ends then
measure in their links, and every parity is checked. The rate includes making the pairs, and that
check.
"""

import argparse
import asyncio
import statistics
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path

import entlink
from entlink.model.processor import ProcessorSettings
from entlink.runtime.config.layout import Layout
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor

APP = "app"
SET = 32
LINK = entlink.Calibration(128, 128, 2, 100_000, 1e-3, fidelity=1.0, decay_ms=1e12)


async def one_set(middle: entlink.AsyncClient, far: entlink.AsyncClient) -> list[list]:
    """Returns the halves at the middle, and those at the far end."""

    async def read(order: entlink.AsyncOrder) -> list[entlink.StoredPair]:
        return [pair async for block in order for pair in block]

    terms = {"min_fidelity": 0.9, "deadline_ms": 5000, "together": True, "hold_ms": 5000}
    while True:
        with suppress(entlink.Refused):
            order = await middle.create_keep(far.credential.node, APP, pairs=SET, **terms)
            near, there = await asyncio.gather(read(order), read(await far.receive_keep()))
            if len(near) == len(there) == SET and not any(pair.lost for pair in near + there):
                return [near, there]
            middle.release(near)
            far.release(there)
        await asyncio.sleep(0.01)


async def swap(middle: entlink.AsyncClient, *halves: entlink.StoredPair) -> tuple[int, int]:
    """Returns its nanoseconds, and whether the far ends' outcomes in Z must now differ."""
    started = entlink.now_ns()
    async with middle.program() as program:
        first, second = (program.move(half, phi_plus=True) for half in halves)
        program.cnot(first, second)
        program.h(first)
        bits = program.measure(first, second)
    return entlink.now_ns() - started, bits[1]


async def swap_for(layout: Layout, chain: int, seconds: float, at_once: bool) -> list[int]:
    """Returns each swap's nanoseconds."""
    a, b, c = (entlink.AsyncClient(layout.credential(f"{name}{chain}", APP)) for name in "abc")
    times = []
    async with a, b, c:
        await asyncio.gather(a.accept("*"), c.accept("*"))
        until = entlink.now_ns() + seconds * 1e9
        while entlink.now_ns() < until:
            (left, at_a), (right, at_c) = await asyncio.gather(one_set(b, a), one_set(b, c))
            swaps = [swap(b, *halves) for halves in zip(left, right, strict=True)]
            done = await asyncio.gather(*swaps) if at_once else [await each for each in swaps]
            ends = await asyncio.gather(a.measure(at_a), c.measure(at_c))
            for x, y, (ns, differ) in zip(*ends, done, strict=True):
                assert x ^ y == differ, "a swapped pair has the wrong parity"
                times.append(ns)
    return times


def run_chain(*arguments: object) -> list[int]:
    return asyncio.run(swap_for(*arguments))


def main(chains: int, seconds: float) -> None:
    links = {(f"{x}{n}", f"{y}{n}"): LINK for n in range(chains) for x, y in ("ab", "bc")}
    applications = {node: [APP] for ends in links for node in ends}
    with tempfile.TemporaryDirectory(prefix="entlink-") as folder:
        settings = {"links_per_station": 1, "processor": ProcessorSettings(decay_ms=None)}
        layout = create_network(Path(folder), links, applications, **settings)
        with Supervisor(layout, record_truth=False) as supervisor:
            supervisor.wait_ready()
            with ProcessPoolExecutor(chains) as pool:
                alone = pool.submit(run_chain, layout, 0, seconds, False).result()
                jobs = [pool.submit(run_chain, layout, n, seconds, True) for n in range(chains)]
                count = sum(len(job.result()) for job in jobs)
    median_ms, slow_ms = (
        statistics.median(alone) / 1e6,
        statistics.quantiles(alone, n=100)[-1] / 1e6,
    )
    print(f"one at a time: median {median_ms:.2f} ms, and 99% within {slow_ms:.2f} ms")
    print(f"a set at a time on {chains} chains: {count / seconds:.0f} swaps a second")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Time entanglement swaps on real processes.")
    parser.add_argument("--chains", type=int, default=2)
    parser.add_argument("--seconds", type=float, default=5)
    args = parser.parse_args()
    main(args.chains, args.seconds)

"""The time that a swap takes, and how many a network does in a second, on real processes.

python benchmarks/swaps.py [--chains 2] [--seconds 5]

Each chain has two perfect links, simulated in different processes. A swap is one request at the
middle node, which moves two delivered halves and makes a Bell measurement. Both far ends then
measure in their links, and every parity is checked. Swaps are made one at a time in each chain.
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

    terms = {"min_fidelity": 0.9, "deadline_ms": 5000, "together": True, "hold_ms": 1000}
    order = await middle.create_keep(far.credential.node, APP, pairs=SET, **terms)
    return await asyncio.gather(read(order), read(await far.receive_keep()))


async def swap_for(layout: Layout, chain: int, seconds: float) -> tuple[list[int], int]:
    """Returns each swap's nanoseconds, and how many had the wrong parity."""
    a, b, c = (entlink.AsyncClient(layout.credential(f"{name}{chain}", APP)) for name in "abc")
    times, wrong = [], 0
    async with a, b, c:
        await asyncio.gather(a.accept("*"), c.accept("*"))
        until = entlink.now_ns() + seconds * 1e9
        while entlink.now_ns() < until:
            with suppress(entlink.Refused):
                (left, at_a), (right, at_c) = await asyncio.gather(one_set(b, a), one_set(b, c))
                flips = []
                for first, second in zip(left, right, strict=True):
                    started = entlink.now_ns()
                    async with b.program() as program:
                        qubits = [program.move(pair, phi_plus=True) for pair in (first, second)]
                        program.cnot(*qubits)
                        program.h(qubits[0])
                        bits = program.measure(*qubits)
                    times.append(entlink.now_ns() - started)
                    flips.append(bits[1])
                ends = await asyncio.gather(a.measure(at_a), c.measure(at_c))
                wrong += sum(x ^ y ^ flip for x, y, flip in zip(*ends, flips, strict=True))
    return times, wrong


def run_chain(layout: Layout, chain: int, seconds: float) -> tuple[list[int], int]:
    return asyncio.run(swap_for(layout, chain, seconds))


def main(chains: int, seconds: float) -> None:
    links = {(f"{x}{n}", f"{y}{n}"): LINK for n in range(chains) for x, y in ("ab", "bc")}
    applications = {node: [APP] for ends in links for node in ends}
    with tempfile.TemporaryDirectory(prefix="entlink-") as folder:
        settings = {"links_per_station": 1, "processor": ProcessorSettings(decay_ms=None)}
        layout = create_network(Path(folder), links, applications, **settings)
        with Supervisor(layout, record_truth=False) as supervisor:
            supervisor.wait_ready()
            with ProcessPoolExecutor(chains) as pool:
                jobs = [pool.submit(run_chain, layout, n, seconds) for n in range(chains)]
                results = [job.result() for job in jobs]
    times_ms = [ns / 1e6 for times, _ in results for ns in times]
    median, slow = statistics.median(times_ms), statistics.quantiles(times_ms, n=100)[-1]
    wrong = sum(wrong for _, wrong in results)
    print(f"{len(times_ms)} swaps, {wrong} wrong: median {median:.2f} ms, 99% within {slow:.2f} ms")
    print(
        f"{len(times_ms) / seconds:.0f} swaps a second, with the time to make and check the pairs"
    )
    raise SystemExit(wrong > 0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Time entanglement swaps on real processes.")
    parser.add_argument("--chains", type=int, default=2)
    parser.add_argument("--seconds", type=float, default=5)
    args = parser.parse_args()
    main(args.chains, args.seconds)

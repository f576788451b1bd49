"""How long orders of one pair take while another application floods their node with programs.

python benchmarks/busy_processor.py [--operations 200] [--seconds 20]

The flood is on in every other second, so both figures meet the same machine.
"""

import argparse
import asyncio
import multiprocessing
import random
import statistics
import tempfile
from contextlib import suppress
from pathlib import Path

import entlink
from entlink.model.time import MS, SECOND
from entlink.runtime.config.layout import Layout
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor

LINK = entlink.Calibration(128, 128, 2, 100_000, 1e-3, fidelity=0.98, decay_ms=500)
SPELL_NS = SECOND
LOOPS = 4


def is_flooding() -> bool:
    return entlink.now_ns() // SPELL_NS % 2 == 0


async def keep_busy(credential: Path, operations: int) -> None:
    async def repeat() -> None:
        while True:
            if not is_flooding():
                await asyncio.sleep((-entlink.now_ns() % SPELL_NS) / SECOND)
            async with client.program() as program:
                qubits = program.new(), program.new()
                for _ in range(operations // 2 - 2):
                    program.h(qubits[0])
                    program.cnot(*qubits)
                program.measure(*qubits)

    async with entlink.AsyncClient(credential) as client:
        await asyncio.gather(*(repeat() for _ in range(LOOPS)))


def flood(credential: Path, operations: int) -> None:
    asyncio.run(keep_busy(credential, operations))


async def time_orders(layout: Layout, seconds: float) -> dict[bool, list[float]]:
    """Returns the milliseconds, by whether the flood was on. A spell's first part is left out."""
    times_ms: dict[bool, list[float]] = {False: [], True: []}
    alice, bob = (entlink.AsyncClient(layout.credential(node, "app")) for node in "ab")

    async def receive() -> None:
        while True:
            bob.release(await anext(await bob.receive_keep(), ()))

    async with alice, bob:
        await bob.accept("*")
        receiving, until = asyncio.create_task(receive()), entlink.now_ns() + seconds * SECOND
        while (started := entlink.now_ns()) < until:
            was_flooding = is_flooding()
            with suppress(entlink.Refused):
                order = await alice.create("b", "app", entlink.Terms("keep", 1, 0.9, 200))
                async for block in order:
                    if started % SPELL_NS > SPELL_NS // 4:
                        times_ms[was_flooding].append((block.at_ns - started) / MS)
                    alice.release(block)
            await asyncio.sleep(random.uniform(0.002, 0.01))
        receiving.cancel()
    return times_ms


def main(operations: int, seconds: float) -> None:
    with tempfile.TemporaryDirectory(prefix="entlink-") as folder:
        applications = {"a": ["app", "rogue"], "b": ["app"]}
        layout = create_network(Path(folder), {("a", "b"): LINK}, applications)
        with Supervisor(layout, record_truth=False) as supervisor:
            supervisor.wait_ready()
            arguments = layout.credential("a", "rogue"), operations
            rogue = multiprocessing.get_context("spawn").Process(target=flood, args=arguments)
            rogue.start()
            try:
                times_ms = asyncio.run(time_orders(layout, seconds))
            finally:
                rogue.terminate()
    for was_flooding, each in times_ms.items():
        cuts = statistics.quantiles(each, n=20)
        figures = f"median {cuts[9]:.2f} ms, and 95% within {cuts[18]:.2f} ms"
        print(f"{'flood' if was_flooding else 'none':5} {len(each)} orders: {figures}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Time orders beside a flood of programs.")
    parser.add_argument("--operations", type=int, default=200)
    parser.add_argument("--seconds", type=float, default=20)
    args = parser.parse_args()
    main(args.operations, args.seconds)

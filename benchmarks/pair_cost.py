"""CPU time for a pair on one fast link, through the Python client, with every process counted:
both nodes, the station with its simulator, and an application at each end.

python benchmarks/pair_cost.py [--seconds S] [--only TEXT] [--simulaqron PYTHON]

simulaqron_pairs.py explains the last. Refused and failed orders are charged to the fulfilled ones.
"""

import argparse
import asyncio
import multiprocessing
import os
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from entlink import AsyncClient, Refused, Terms
from entlink.model.physics import Calibration
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor

FAST = Calibration(
    qubits=20, emitters=20, km=1, attempt_hz=100_000, success_prob=0.005, fidelity=0.98,
    decay_ms=700,
)  # fmt: skip
"""10,000 pairs a second."""
SHAPES = {
    "measured, 50,000": (Terms("measure", 50_000, 0.9, 10_000), [1]),
    "measured, 1,000": (Terms("measure", 1000, 0.9, 1000), [1]),
    "measured, 100": (Terms("measure", 100, 0.9, 1000), [1, 32]),
    "measured, 8": (Terms("measure", 8, 0.9, 1000), [1, 32]),
    "stored, 1,000 one by one": (Terms("keep", 1000, 0.9, 5000, hold_ms=5), [1]),
    "stored, 8 together": (Terms("keep", 8, 0.9, 200, together=True, hold_ms=5), [1, 8]),
    "stored, 1": (Terms("keep", 1, 0.9, 200, hold_ms=5), [1, 32]),
}
"""Each with the numbers of orders to keep open at once."""
WARM_UP_S = 1


async def use(client: AsyncClient, order) -> bool:
    async for block in order:
        if order.terms.mode == "keep":
            client.release(block)
        else:
            assert block.lost or len(block.outcomes) == len(block)
    return (await order.outcome()).fulfilled


async def receive(credential: Path, pipe) -> None:
    """Takes every order, and tells its CPU time whenever asked."""
    async with AsyncClient(credential) as client, asyncio.TaskGroup() as tasks:
        await client.accept("*")
        pipe.send("accepting")
        asyncio.get_running_loop().add_reader(
            pipe, lambda: pipe.recv() or pipe.send(time.process_time())
        )
        while True:
            tasks.create_task(use(client, await client.receive()))


def receiver(credential: Path, pipe) -> None:
    asyncio.run(receive(credential, pipe))


async def order_for(client: AsyncClient, terms: Terms, at_once: int, seconds: float) -> Counter:
    """Keep that many orders open, and count how they end."""
    ends: Counter[str] = Counter()
    until_s = time.monotonic() + seconds

    async def back_to_back() -> None:
        while time.monotonic() < until_s:
            try:
                order = await client.create("b", "app", terms)
            except Refused as refusal:
                ends["refused"] += 1
                await asyncio.sleep(min(refusal.quote.retry_after_ms or 100, 100) / 1000)
            else:
                ends["fulfilled" if await use(client, order) else "failed"] += 1

    await asyncio.gather(*(back_to_back() for _ in range(at_once)))
    return ends


async def measure(supervisor: Supervisor, pipe, seconds: float, only: str) -> None:
    def cpu_s() -> list[float]:
        pipe.send(None)
        parts = supervisor.cpu_by_part()
        nodes = parts.pop("a") + parts.pop("b")
        return [nodes, sum(parts.values()), time.process_time() + pipe.recv()]

    def used_since(before: list[float]) -> list[float]:
        return [now - then for then, now in zip(before, cpu_s(), strict=True)]

    async with AsyncClient(supervisor.layout.credential("a", "app")) as client:
        await order_for(client, SHAPES["stored, 1"][0], 1, WARM_UP_S)
        before = cpu_s()
        await asyncio.sleep(WARM_UP_S)
        print(f"idle: {sum(used_since(before)) / WARM_UP_S:.4f} cores, which the rows include")
        print(f"{'orders':26} at once  µs a pair    nodes  station  clients  pairs/s")
        for shape, (terms, counts) in SHAPES.items():
            for at_once in counts if only in shape else ():
                before, started_s = cpu_s(), time.monotonic()
                ends = await order_for(client, terms, at_once, seconds)
                pairs = ends["fulfilled"] * terms.pairs or float("nan")
                costs = [used_s / pairs * 1e6 for used_s in used_since(before)]
                print(
                    f"{shape:26} {at_once:7} {sum(costs):10.1f}",
                    *(f"{cost:8.1f}" for cost in costs),
                    f"{pairs / (time.monotonic() - started_s):8,.0f} ",
                    ", ".join(f"{count} {end}" for end, count in ends.items()),
                    flush=True,
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=5, help="for each row")
    parser.add_argument("--only", default="", metavar="TEXT", help="the shapes with this in them")
    parser.add_argument("--simulaqron", type=Path, metavar="PYTHON")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        apps = {"a": ["app"], "b": ["app"]}
        layout = create_network(Path(folder, "network"), {("a", "b"): FAST}, apps)
        ours, theirs = multiprocessing.Pipe()
        with Supervisor(layout, seed=1) as supervisor:
            supervisor.wait_ready()
            bob = multiprocessing.Process(
                target=receiver, args=(layout.credential("b", "app"), theirs)
            )
            bob.start()
            try:
                ours.recv()
                asyncio.run(measure(supervisor, ours, args.seconds, args.only))
            finally:
                bob.terminate()
        if args.simulaqron:
            script = Path(__file__).with_name("simulaqron_pairs.py").resolve()
            settings = os.environ | {"HOME": folder, "OMP_NUM_THREADS": "1"}
            subprocess.run(
                [args.simulaqron.absolute(), script], cwd=folder, env=settings, check=True
            )


if __name__ == "__main__":
    main()

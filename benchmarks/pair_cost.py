"""CPU time for a pair on one fast link, through the Python client, with every process counted:
both nodes, the station with its simulator, and an application at each end.

python benchmarks/pair_cost.py [--seconds S] [--simulaqron PYTHON]   (see simulaqron_pairs.py)
"""

import argparse
import asyncio
import multiprocessing
import os
import subprocess
import tempfile
import time
from contextlib import suppress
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
    "measured, 50,000": Terms("measure", 50_000, 0.9, 10_000),
    "measured, 1,000": Terms("measure", 1000, 0.9, 1000),
    "measured, 100": Terms("measure", 100, 0.9, 1000),
    "measured, 8": Terms("measure", 8, 0.9, 1000),
    "stored, 1,000 one by one": Terms("keep", 1000, 0.9, 5000, hold_ms=5),
    "stored, 8 together": Terms("keep", 8, 0.9, 200, together=True, hold_ms=5),
    "stored, 1": Terms("keep", 1, 0.9, 200, hold_ms=5),
}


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
        asyncio.get_running_loop().add_reader(
            pipe, lambda: pipe.recv() or pipe.send(time.process_time())
        )
        while True:
            tasks.create_task(use(client, await client.receive()))


def receiver(credential: Path, pipe) -> None:
    asyncio.run(receive(credential, pipe))


async def measure(supervisor: Supervisor, pipe, seconds: float) -> None:
    def cpu_s() -> tuple[float, float]:
        pipe.send(None)
        return supervisor.cpu_s(), time.process_time() + pipe.recv()

    print(f"{'orders, one at a time':26} µs a pair  service  clients   pairs/s  fulfilled")
    async with AsyncClient(supervisor.layout.credential("a", "app")) as client:
        for shape, terms in SHAPES.items():
            before, started_s = cpu_s(), time.monotonic()
            placed = fulfilled = 0
            while (took_s := time.monotonic() - started_s) < seconds:
                placed += 1
                with suppress(Refused):
                    fulfilled += await use(client, await client.create("b", "app", terms))
            pairs = fulfilled * terms.pairs or float("nan")
            service, clients = ((b - a) / pairs * 1e6 for a, b in zip(before, cpu_s(), strict=True))
            print(
                f"{shape:26} {service + clients:9.1f} {service:8.1f} {clients:8.1f} "
                f"{pairs / took_s:9,.0f}  {fulfilled} of {placed}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=5, help="for each shape")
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
                asyncio.run(measure(supervisor, ours, args.seconds))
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

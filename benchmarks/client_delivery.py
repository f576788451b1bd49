"""How long after a delivery's time stamp the application has its pairs, and the CPU for an order.

python benchmarks/client_delivery.py

It compares both clients with the usual way to make a blocking client: an async one in a thread.
"""

import asyncio
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from entlink import AsyncClient, Calibration, Client, Refused, now_ns
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor

LINK = Calibration(20, 20, km=2, attempt_hz=1e5, success_prob=1e-2, fidelity=0.98, decay_ms=5000)
TERMS = {"pairs": 8, "min_fidelity": 0.9, "deadline_ms": 2000, "together": True}
ORDERS = 1000


@contextmanager
def unless_refused():
    """A machine that is short of CPU refuses some of these orders, which then give no sample."""
    try:
        yield
    except Refused as refusal:
        time.sleep((refusal.quote.retry_after_ms or 0) / 1000)


def blocking(credential: Path, gaps: list[int]) -> None:
    with Client(credential) as client:
        for _ in range(ORDERS):
            with unless_refused():
                for block in client.create_keep("b", "app", **TERMS):
                    gaps.append(now_ns() - block.at_ns)
                    client.release(block)


def asynchronous(credential: Path, gaps: list[int]) -> None:
    async def main() -> None:
        async with AsyncClient(credential) as client:
            for _ in range(ORDERS):
                with unless_refused():
                    async for block in await client.create_keep("b", "app", **TERMS):
                        gaps.append(now_ns() - block.at_ns)
                        client.release(block)

    asyncio.run(main())


def async_in_a_thread(credential: Path, gaps: list[int]) -> None:
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()

    async def wait_for(awaitable):
        return await awaitable

    def call(awaitable):
        return asyncio.run_coroutine_threadsafe(wait_for(awaitable), loop).result()

    client = call(AsyncClient(credential).connect())
    for _ in range(ORDERS):
        with unless_refused():
            order = call(client.create_keep("b", "app", **TERMS))
            while block := call(anext(order, None)):
                gaps.append(now_ns() - block.at_ns)
                loop.call_soon_threadsafe(client.release, block)
    call(client.close())


def compare(credential: Path) -> None:
    for way in (asynchronous, blocking, async_in_a_thread) * 2:
        gaps: list[int] = []
        started = time.process_time()
        way(credential, gaps)
        cpu_us = (time.process_time() - started) / len(gaps) * 1e6
        p50, p99 = (statistics.quantiles(gaps, n=100)[i] / 1000 for i in (49, 98))
        print(f"{way.__name__:18} gap p50 {p50:4.0f} µs, p99 {p99:4.0f} µs; CPU {cpu_us:4.0f} µs")


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        layout = create_network(Path(folder), {("a", "b"): LINK}, {"a": ["app"], "b": ["app"]})
        receive = [sys.executable, "-m", "entlink", "receive", "-d", folder, "--as", "b/app"]
        with Supervisor(layout) as supervisor:
            supervisor.wait_ready()
            with subprocess.Popen(receive, stdout=subprocess.DEVNULL) as receiver:
                try:
                    time.sleep(2)  # for it to start accepting
                    compare(layout.credential("a", "app"))
                finally:
                    receiver.terminate()


if __name__ == "__main__":
    main()

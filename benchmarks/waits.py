"""What users wait for, at the usual size and at ten times it. Times are wall-clock milliseconds.

python benchmarks/waits.py

The network's files describe a whole metro, of which one fast link runs, in real processes. A
Tidewater node files 9,000 orders an hour; here they are all on that link. For the audit of a long
run, see audit_speed.py.
"""

import asyncio
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from msgspec.structs import replace
from pair_cost import FAST, use

from entlink import AsyncClient, Client, Refused, Terms
from entlink.client.errors import EntlinkError
from entlink.link.history.book import Book
from entlink.link.history.log import SharedLog
from entlink.model.delays import Samples
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.setup import create_network
from entlink.storage.ledger import open_ledger
from entlink.wire import records

ORDERS_AN_HOUR = 9000
SENSING = Terms("keep", 8, 0.9, 200, together=True, hold_ms=5)
HOPELESS = replace(SENSING, pairs=20, deadline_ms=6)
KEY = Terms("measure", 1_000_000, 0.9, 86_400_000)
KEY_ORDERS = 9
"""Ten times as many still fit in one application's places in the queue."""


class Metro(ExitStack):
    """The link a:b of a network of `nodes` nodes, with a receiver at b."""

    def __init__(self, nodes: int) -> None:
        super().__init__()
        ring = [f"n{number:04}" for number in range(nodes - 2)]
        links = {(name, ring[n - hop]): FAST for n, name in enumerate(ring) for hop in (1, 2, 3)}
        folder = Path(self.enter_context(tempfile.TemporaryDirectory()))
        apps = dict.fromkeys([*ring, "a", "b"], ("app",))
        self.layout = create_network(folder, links | {("a", "b"): FAST}, apps, own_station=["a:b"])
        self._running: dict[str, subprocess.Popen] = {}
        self.callback(lambda: self.kill(*self._running))
        self.start("station", load_network(self.layout).links["a:b"].station)

    def command(self, name: str, *arguments: str) -> list[str]:
        return [sys.executable, "-m", "entlink", name, "-d", str(self.layout.directory), *arguments]

    def start(self, kind: str, part: str, *options: str) -> None:
        command = self.command(kind, *options) if options else self.command(kind, part)
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self._running[part] = subprocess.Popen(command, **quiet)

    def kill(self, *parts: str) -> None:
        for process in [self._running.pop(part) for part in parts]:
            process.kill()
            process.wait()

    def client(self, node: str = "a") -> Client:
        """As soon as the node listens."""
        while True:
            with suppress(EntlinkError):
                return Client(self.layout.credential(node, "app"), timeout_s=0.02).connect()

    def serve(self, node: str) -> None:
        """Start the node, and wait until it would admit an order."""
        self.start("node", node)
        client = self.client(node)
        client.timeout_s = 60
        while client.quote("b" if node == "a" else "a", SENSING).reason:
            time.sleep(0.005)
        client.close()


def report(what: str, times_s: list[float]) -> None:
    worst = f"p99 {statistics.quantiles(times_s, n=100)[-1] * 1e3:.2f}" if times_s[99:] else ""
    median_ms, worst = statistics.median(times_s) * 1e3, worst or f"worst {max(times_s) * 1e3:.0f}"
    print(f"  {what:48} {median_ms:9.2f}  {worst}", flush=True)


def clock(what: str, action, repeats: int, *, before=lambda: None) -> None:
    times_s = []
    for _ in range(repeats):
        before()
        started_s = time.perf_counter()
        action()
        times_s.append(time.perf_counter() - started_s)
    report(what, times_s)


def fill_archives(layout: Layout, count: int) -> None:
    done = records.AckCursor(SENSING.pairs)
    for node in "ab":
        shutil.rmtree(layout.node_disk(node), ignore_errors=True)
        ledger = open_ledger(layout.node_disk(node), retention_s=3600)
        book = Book("a:b", node, ledger, {})
        book.apply(records.Epoch(1, 1, cold=False))
        for number in range(count):
            stamp = (1 << records.STAMP_BITS) + 3 * number + 1
            ticket = records.Ticket(f"a/app/old-{number:012}", "app", SENSING, (), 1.0)
            record = records.Record(
                ticket, 0.99, stamp, stamp + 1, 1 << 60, records.Seat(client="0" * 16), 8, (), True
            )
            record.cursors, record.verdict = (done, done), records.RecordedVerdict("fulfilled")
            book.apply(records.OrderArchived(stamp + 2, record))
        SharedLog(ledger, Samples(), 0).checkpoint([("a:b", entry) for entry in book.snapshot()], 0)
        ledger.close()


def time_history(metro: Metro, count: int) -> None:
    def wipe() -> None:
        metro.kill("a")
        shutil.rmtree(metro.layout.node_disk("a"))

    fill_archives(metro.layout, count)
    metro.start("node", "b")
    metro.serve("a")
    among = f"{count:,} filed orders"
    clock(f"restart, {among}", lambda: metro.serve("a"), 5, before=lambda: metro.kill("a"))
    clock(f"restart on an empty disk, {among}", lambda: metro.serve("a"), 3, before=wipe)
    with Client(metro.layout.credential("a", "app")) as client:
        ids = (f"old-{number * 7919 % max(count, 1):012}" for number in range(1001))
        assert client.look_up(next(ids)).state == ("fulfilled" if count else "unknown")
        clock(f"look-up, {among}", lambda: client.look_up(next(ids)), 1000)
    metro.kill("a", "b")


def time_commands(metro: Metro) -> None:
    for arguments in ("order --as a/app b --id first", "explain a/app/first", "status a"):
        command = metro.command(*arguments.split())
        run = lambda c=command: subprocess.run(c, stdout=subprocess.DEVNULL)  # noqa: E731
        if arguments.startswith("order"):
            assert run().returncode == 0
            del command[-2:]
        clock(f"entlink {arguments.split()[0]}", run, 5)


def retry_after_s(refusal: Refused) -> float:
    if refusal.quote.retry_after_ms is None:
        raise refusal
    return min(refusal.quote.retry_after_ms / 1000, 0.1)


def place(client: Client, terms: Terms):
    """None if it is refused, and then only once another is worth trying."""
    try:
        return client.create("b", "app", terms)
    except Refused as refusal:
        time.sleep(retry_after_s(refusal))
        return None


def time_blocking(client: Client, at_once: int) -> None:
    def orders() -> None:
        for _ in range(300 // at_once):
            started_s = time.perf_counter()
            if order := place(client, SENSING):
                for block in order:
                    client.release(block)
                if order.outcome().fulfilled:
                    times_s.append(time.perf_counter() - started_s)

    times_s: list[float] = []
    threads = [threading.Thread(target=orders) for _ in range(at_once)]
    for step in (threading.Thread.start, threading.Thread.join):
        list(map(step, threads))
    report(f"blocking order, {at_once} at once ({len(times_s)} of 300)", times_s)


async def time_async(credential: Path, at_once: int) -> None:
    async def orders() -> None:
        for _ in range(300 // at_once):
            started_s = time.perf_counter()
            try:
                if await use(client, await client.create("b", "app", SENSING)):
                    times_s.append(time.perf_counter() - started_s)
            except Refused as refusal:
                await asyncio.sleep(retry_after_s(refusal))

    times_s: list[float] = []
    async with AsyncClient(credential) as client:
        await asyncio.gather(*(orders() for _ in range(at_once)))
    report(f"async order, {at_once} at once ({len(times_s)} of 300)", times_s)


def time_requests(metro: Metro, scale: int) -> None:
    credential = metro.layout.credential("a", "app")
    asyncio.run(time_async(credential, scale))
    with Client(credential) as client:
        time_blocking(client, scale)
        for _ in range(KEY_ORDERS * scale):
            while not place(client, KEY):
                pass
        for name, terms in (("admitted", SENSING), ("refused", HOPELESS)):
            what = f"quote, {name}, {KEY_ORDERS * scale} key orders running"
            ask = lambda terms=terms: client.quote("b", terms)  # noqa: E731
            clock(what, ask, 100, before=lambda: time.sleep(0.02))


def main() -> None:
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)  # an installed package has its bytecode
    for scale in (1, 10):
        print(f"{400 * scale:,} nodes{'median':>51}")
        with Metro(400 * scale) as metro:
            for hours in (0, 1, 24) if scale == 1 else (10,):
                time_history(metro, hours * ORDERS_AN_HOUR)
            metro.start("node", "b")
            metro.serve("a")
            metro.start("receive", "receiver", "--as", "b/app")
            time.sleep(2)
            time_commands(metro)
            time_requests(metro, scale)


if __name__ == "__main__":
    main()

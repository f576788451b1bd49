"""What the ledger costs as its archive grows: python -m benchmarks.archive_cost DIR [ORDERS...]"""

import statistics
import sys
import tempfile
import time
from contextlib import closing
from itertools import count
from pathlib import Path

from entlink.model.time import SECOND
from entlink.storage.interface import ArchivedOrder
from entlink.storage.ledger import CHECKPOINT_ENTRIES, open_ledger
from tests.support.ledgers import sync

BODY = bytes(170)
LOG_BYTES_AN_ORDER = 900
LINKS = [f"n0000:n{number:04}" for number in range(1, 9)]
MEASURED_ORDERS = 100_000
LOOK_UPS = 20_000


def name(number: int) -> str:
    return f"n0000/sense/{number * 0x9E3779B97F4A7C15 % (1 << 64):016x}-{number % 1000}"


def timed(action, *arguments) -> tuple[float, float]:
    """The CPU that it took and the time, in seconds."""
    cpu, wall = time.thread_time(), time.perf_counter()
    action(*arguments)
    return time.thread_time() - cpu, time.perf_counter() - wall


def each_us(action, arguments: list) -> float:
    return timed(lambda: list(map(action, arguments)))[0] / len(arguments) * 1e6


def resident_mb() -> float:
    return int(Path("/proc/self/statm").read_text().split()[1]) * 4096 / 1e6


def measure(directory: str, size: int) -> None:
    """The ledger's clock counts one second for each order, so the archive stays at `size`."""
    numbers = count(1)

    def archive(orders: int) -> tuple[float, float]:
        for _, number in zip(range(orders), numbers, strict=False):
            ledger.file(
                ArchivedOrder(name(number), LINKS[number % len(LINKS)], number, number, BODY)
            )
        return timed(ledger.checkpoint, [bytes(5000)], number * SECOND)

    with closing(open_ledger(directory, retention_s=size)) as ledger:
        for _ in range(size // 200):
            archive(200)
    before_mb, started = resident_mb(), time.perf_counter()
    with closing(open_ledger(directory, retention_s=size)) as ledger:
        start_s, index_mb = time.perf_counter() - started, resident_mb() - before_mb
        miss_us = each_us(ledger.find, [name(-number) for number in range(LOOK_UPS)])
        hit_us = each_us(ledger.find, [name(1 + n * 7919 % size) for n in range(LOOK_UPS)])
        costs = []
        for _ in range(MEASURED_ORDERS // CHECKPOINT_ENTRIES):
            ledger.append(b"r" * LOG_BYTES_AN_ORDER * CHECKPOINT_ENTRIES)
            sync(ledger)
            costs.append(archive(CHECKPOINT_ENTRIES))
    cpu_s, stalls = zip(*costs, strict=True)
    print(
        f"{size:>9,} orders: {statistics.fmean(cpu_s) / CHECKPOINT_ENTRIES * 1e6:4.1f} µs each; "
        f"checkpoint of {CHECKPOINT_ENTRIES} p50 {statistics.median(stalls) * 1e3:.1f} ms, "
        f"p99 {statistics.quantiles(stalls, n=100)[-1] * 1e3:.1f}, worst {max(stalls) * 1e3:.1f}; "
        f"new ID {miss_us:.2f} µs, old {hit_us:.1f}; start {start_s:.3f} s, {index_mb:+.0f} MB"
    )


if __name__ == "__main__":
    for orders in map(int, sys.argv[2:] or (7_200, 72_000, 720_000)):
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as scratch:
            measure(scratch, orders)

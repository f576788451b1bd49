"""Records when processes waited for a CPU, by the kernel's count. Their own work is no wait."""

import asyncio
import gc
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from .network import Layout
from .processes import Process, family
from .record import Record, now

TICK_NS = 2_000_000
SERVICE_TICK_S = 0.05
NOTABLE_NS = 250_000
CROWDED = 0.2  # the share of the CPUs that other work must take, to be blamed for a wait
NEVER = 1 << 30


def skip_full_collections() -> None:
    """One would outlast a client's margin."""
    gc.set_threshold(*gc.get_threshold()[:2], NEVER)


async def watch_own_loop(record: Record) -> None:
    """Notes this thread's waits, and as a `stall` any long gap between the event loop's turns."""
    with Path("/proc/thread-self/schedstat").open("rb") as file:

        def read() -> tuple[int, int, int]:
            return int(os.pread(file.fileno(), 100, 0).split()[1]), time.thread_time_ns(), now()

        last = read()  # One reading ends a span and begins the next, so that no pause is missed.
        while True:
            await asyncio.sleep(TICK_NS / 1e9)
            first, last = last, read()
            waited, ran, passed = (b - a for a, b in zip(first, last, strict=True))
            if passed > 2 * TICK_NS:
                record.write("stall", since=first[-1], ran=ran)
            if waited > NOTABLE_NS:
                record.write("waited", since=last[-1] - max(passed, waited), ns=waited)


def longest_wait(before: dict[Path, int], after: dict[Path, int]) -> int:
    return max((after[thread] - before[thread] for thread in before.keys() & after), default=0)


def _others_cpu_s() -> float:
    """A counter of the time for which this run's CPUs were neither idle nor working for it."""
    cpus, ticks = {f"cpu{number}" for number in os.sched_getaffinity(0)}, 0
    for name, *counts in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in cpus:
            ticks += int(counts[3]) + int(counts[4])
    for pid in family(os.getpid()):
        with suppress(OSError):  # It has just ended. A parent's count has its ended children's.
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            ticks += sum(map(int, fields[11:15]))
    return len(cpus) * now() / 1e9 - ticks / os.sysconf("SC_CLK_TCK")


class ServiceWaits:
    """Notes the waits of the thread that waited longest in each part, and who caused them."""

    def __init__(self, service: dict[str, Process], layout: Layout, record: Record):
        self._service, self._record = service, record
        self._links = {part: layout.links_of(part) for part in service}
        self._is_over = threading.Event()
        self._thread = threading.Thread(target=self._watch)
        self._thread.start()

    def stop(self) -> None:
        self._is_over.set()
        self._thread.join()

    def counts(self, part: str) -> dict[Path, int]:
        """How long each thread of the part and of its workers has waited so far."""
        waits = {}
        for pid in self._service[part].pids():
            with suppress(OSError):  # It has just ended.
                for thread in Path(f"/proc/{pid}/task").iterdir():
                    waits[thread] = int((thread / "schedstat").read_bytes().split()[1])
        return waits

    def _watch(self) -> None:
        last, counts, others = now(), {}, (now(), _others_cpu_s())
        while not self._is_over.wait(SERVICE_TICK_S):
            since, last = last, now()
            if (span_s := (last - others[0]) / 1e9) >= 1:
                earlier, others = others, (last, _others_cpu_s())
                if others[1] - earlier[1] > CROWDED * span_s * len(os.sched_getaffinity(0)):
                    self._record.write("crowded", since=earlier[0])
            for part, links in self._links.items():
                before, counts[part] = counts.get(part, {}), self.counts(part)
                # The kernel counts a wait only as it ends, so it can have begun earlier.
                if (ns := longest_wait(before, counts[part])) > NOTABLE_NS:
                    self._record.write("waited", since=since - ns, ns=ns, part=part, links=links)

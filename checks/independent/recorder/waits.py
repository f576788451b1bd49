"""Records when processes waited for a CPU, by the kernel's count. Their own work is no wait."""

import asyncio
import gc
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from .network import Layout
from .processes import Process
from .record import Record, now

TICK_NS = 2_000_000
SERVICE_TICK_S = 0.05
NOTABLE_NS = 250_000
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


class ServiceWaits:
    """Notes, until it is stopped, the waits of the thread that waited longest in each part."""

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
        last, counts = now(), {}
        while not self._is_over.wait(SERVICE_TICK_S):
            since, last = last, now()
            for part, links in self._links.items():
                before, counts[part] = counts.get(part, {}), self.counts(part)
                # The kernel counts a wait only as it ends, so it can have begun earlier.
                if (ns := longest_wait(before, counts[part])) > NOTABLE_NS:
                    self._record.write("waited", since=since - ns, ns=ns, part=part, links=links)

"""Deals a machine's applications out to generator processes, and steers those."""

import heapq
import math
import multiprocessing
import os
import time
from collections import Counter
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, field
from multiprocessing.connection import Connection as Pipe
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Self

from entlink.lab.bench.errors import BenchError
from entlink.lab.bench.load.generator import (
    Assignment,
    BeginLoad,
    Command,
    LoadProgress,
    run_generator,
)
from entlink.lab.bench.load.succession import Seat
from entlink.lab.bench.recording import next_part, parts_in
from entlink.lab.scenario import Order, Scenario
from entlink.runtime import linux
from entlink.runtime.config.layout import Layout
from entlink.runtime.linux import now_ns

HANDOVERS_PER_PROCESS_S = 1500
"""Keeps a process mostly idle. An idler one runs cold, which is both slower and dearer."""
ORDERS_PER_PROCESS_S = 250
"""On a full machine a process gets only a small part of a core."""
MOST_HANDOVERS = {"keep": 100, "measure": 4}
"""Counted for one order. Measured pairs come in batches."""
CPUS_PER_PROCESS = 3
"""A node that wakes on a generator's CPU waits for it, so most CPUs must have none."""
CPUS_PER_PINNED_PROCESS = 8
"""With this many CPUs each, unpinned processes keep waking on other CPUs, whose caches are cold."""
SEATS_PER_PROCESS = 2000
BURST_PER_PROCESS = 16
"""Orders that are due in one millisecond."""
STOP_TIMEOUT_S = 10


def deal(scenario: Scenario, nodes: Collection[str], processes: int | None) -> list[list[Seat]]:
    """Even shares of the work. The two ends of an application tend to land apart."""
    work: Counter[Seat] = Counter()
    due_by_ms: Counter[int] = Counter()
    for order in scenario.orders:
        due_by_ms[int(order.at_s * 1000)] += order.node in nodes
        handovers = 1 if order.together else min(order.pairs, MOST_HANDOVERS[order.mode])
        for node in (order.node, order.peer):
            if node in nodes:
                work[node, order.app] += handovers
    if processes is None:
        rate = work.total() / max(scenario.last_order_s, 1)
        here = len(nodes) / len(scenario.nodes)
        wanted = max(
            rate / HANDOVERS_PER_PROCESS_S,
            len(scenario.orders) / max(scenario.last_order_s, 1) / ORDERS_PER_PROCESS_S * here,
            len(work) / SEATS_PER_PROCESS,
            max(due_by_ms.values(), default=0) / BURST_PER_PROCESS,
        )
        processes = max(2, min(math.ceil(wanted), len(os.sched_getaffinity(0)) // CPUS_PER_PROCESS))
    shares: list[list[Seat]] = [[] for _ in range(min(processes, len(work)))]
    loads = [(0, index) for index in range(len(shares))]
    for seat, handovers in work.most_common():
        load, index = loads[0]
        shares[index].append(seat)
        heapq.heapreplace(loads, (load + handovers, index))
    return shares


def cpus_for(processes: int, cpus: list[int]) -> list[list[int]]:
    """The CPUs of each process. Two replays on one machine are unlikely to pin to the same."""
    if len(cpus) < CPUS_PER_PINNED_PROCESS * processes:
        return [cpus] * processes
    # Neighbouring numbers can be two threads of one core.
    return [[cpus[(os.getpid() + 2 * index) % len(cpus)]] for index in range(processes)]


@dataclass
class _Worker:
    process: BaseProcess
    pipe: Pipe
    seats: list[Seat]
    orders: list[tuple[int, Order]]
    progress: LoadProgress = field(default_factory=LoadProgress)
    cpu_s: float = 0.0


class Pool:
    """A process that something kills is replaced, and its applications carry on."""

    def __init__(
        self, scenario: Scenario, shares: list[list[Seat]], layout: Layout, parts: Path, clock: str
    ) -> None:
        self._layout, self._parts, self._clock = layout, parts, clock
        self._start_ns: int | None = None
        self._dead_cpu_s = 0.0
        self._workers: list[_Worker] = []
        share_of = {seat: index for index, seats in enumerate(shares) for seat in seats}
        orders: list[list[tuple[int, Order]]] = [[] for _ in shares]
        for row, order in sorted(enumerate(scenario.orders), key=lambda each: each[1].at_s):
            if (index := share_of.get((order.node, order.app))) is not None:
                orders[index].append((row, order))
        earlier_parts = parts_in(parts)
        for seats, own_orders in zip(shares, orders, strict=True):
            self._workers.append(self._spawn(seats, own_orders, earlier_parts))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for worker in self._workers:
            worker.process.kill()
        for worker in self._workers:
            worker.process.join()
            worker.pipe.close()

    def run_on(self, cpus: list[int]) -> None:
        workers = self._workers
        for worker, own in zip(workers, cpus_for(len(workers), cpus), strict=True):
            with suppress(OSError):  # It has just been killed.
                if worker.process.pid:
                    os.sched_setaffinity(worker.process.pid, own)

    def cpu_s(self) -> float:
        self.poll()
        return sum(worker.cpu_s for worker in self._workers) + self._dead_cpu_s

    def poll(self) -> list[LoadProgress]:
        """Each process's latest word."""
        for index, worker in enumerate(self._workers):
            try:
                while worker.pipe.poll():
                    worker.progress = worker.pipe.recv()
                worker.cpu_s = linux.cpu_s(worker.process.pid or 0)
            except (EOFError, OSError):
                self._workers[index] = self._replace(worker)
        return [worker.progress for worker in self._workers]

    def begin(self, start_ns: int) -> None:
        self._start_ns = start_ns
        self._tell_all(BeginLoad(start_ns, now_ns()))

    def cancel_open(self) -> None:
        self._tell_all("cancel")

    def stop(self) -> list[LoadProgress]:
        """Ends the processes, and returns their last reports."""
        self._tell_all("stop")
        deadline_s = time.monotonic() + STOP_TIMEOUT_S
        for worker in self._workers:
            with suppress(EOFError, OSError):
                while worker.pipe.poll(max(deadline_s - time.monotonic(), 0)):
                    worker.progress = worker.pipe.recv()
        return [worker.progress for worker in self._workers]

    def _tell_all(self, command: Command) -> None:
        for worker in self._workers:
            with suppress(OSError):  # `poll` notices a death
                worker.pipe.send(command)

    def _replace(self, dead: _Worker) -> _Worker:
        dead.process.join()
        dead.pipe.close()
        self._dead_cpu_s += dead.cpu_s
        if (status := dead.process.exitcode or 0) >= 0:
            raise BenchError(f"a load generator process failed with status {status}")
        worker = self._spawn(dead.seats, dead.orders, parts_in(self._parts))
        if self._start_ns is not None:
            worker.pipe.send(BeginLoad(self._start_ns, now_ns()))
        return worker

    def _spawn(
        self, seats: list[Seat], orders: list[tuple[int, Order]], earlier_parts: list[Path]
    ) -> _Worker:
        history = next_part(self._parts)
        assignment = Assignment(self._layout, seats, orders, history, self._clock, earlier_parts)
        context = multiprocessing.get_context("spawn")
        ours, theirs = context.Pipe()
        with theirs:
            arguments = assignment, theirs, os.getpid()
            process = context.Process(target=run_generator, args=arguments, daemon=True)
            process.start()
        return _Worker(process, ours, seats, orders)

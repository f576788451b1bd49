"""Measures a machine's disk and CPUs during a replay, without asking the service."""

import os
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryFile
from typing import NamedTuple

from entlink.lab.audit import records
from entlink.lab.audit.evidence.spells import Spells
from entlink.lab.audit.records import HistoryRecord
from entlink.lab.bench.hosts import Site
from entlink.model.time import SECOND, US
from entlink.runtime import linux
from entlink.runtime.config.network import is_hardware, is_node
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import Fault
from entlink.runtime.linux import now_ns

EVERY_S = 1.0
BLOCK = bytes(4096)
CHORES, CHORE_STEPS = 6, 333
MOST_OWN_LOAD = 0.8
"""One busy part may just be slow, so it leaves a refusal unverified, and excuses none."""
LONG_WAIT_NS = 300 * US
"""A process that waits less for each of its turns may only be waking an idle CPU."""
STARVED = 0.9
"""A process that other work keeps from a CPU for this part of the time counts as paused."""


class Times(NamedTuple):
    """What the kernel has counted for one process."""

    part: str
    ran_ns: int
    waited_ns: int
    turns: int
    state: str = ""
    """The kernel's letter, if it has not run since the last sample."""


class Sample(NamedTuple):
    at: int
    idle_ns: int
    """Of the CPUs that the replay may use."""
    processes: dict[int, Times]
    own_cpu_s: Mapping[int, float] = {}
    """Of every process of the replay, with all its threads. The applications are among them."""


class Gauge:
    """`run` takes a thread of its own. `stations` names the part that is each link's station."""

    def __init__(
        self,
        supervisor: Site,
        stations: Mapping[str, str],
        faults: Sequence[Fault],
        record: Callable[[HistoryRecord], None],
        *,
        has_all_nodes: bool,
    ) -> None:
        self._supervisor, self._stations, self._record = supervisor, stations, record
        self._has_all_nodes = has_all_nodes
        self._pauses = [fault for fault in faults if fault.action.startswith("pause")]
        self._cpus, self._quota = os.sched_getaffinity(0), linux.cpu_quota()
        self._called_off = threading.Event()

    def run(self, start_ns: int) -> None:
        scheduled = Spells(
            (start_ns + round(each.at_s * SECOND), start_ns + round(each.until_s * SECOND))
            for each in self._pauses
        )
        before, is_over = self._sample({}), False
        with TemporaryFile(dir=self._supervisor.layout.directory) as file:
            while not is_over:
                is_over = self._called_off.wait(EVERY_S)
                after = self._sample(before.processes)
                for record in self.between(before, after, _time_sync(file.fileno()), _time_chore()):
                    is_pause = isinstance(record, records.Fault)
                    if not (is_pause and scheduled.touch(before.at, after.at)):
                        self._record(record)
                before = after

    def call_off(self) -> None:
        self._called_off.set()

    def between(
        self, before: Sample, after: Sample, sync_ns: int, chore_ns: int
    ) -> Iterator[HistoryRecord]:
        """A busy station counts for all nodes, as it may hold up any of their links."""
        spell, span_ns = (before.at, after.at), after.at - before.at
        loads: dict[str, float] = {}
        all_waits_ns = all_turns = 0
        starved = set()
        for pid, now in after.processes.items():
            then = before.processes.get(pid, Times(now.part, 0, 0, 0))
            waited_ns, turns = now.waited_ns - then.waited_ns, now.turns - then.turns
            wanted_ns = now.ran_ns - then.ran_ns + waited_ns
            crowding = waited_ns / wanted_ns if waited_ns > LONG_WAIT_NS * turns > 0 else 0
            load = min(max(wanted_ns / span_ns, crowding), MOST_OWN_LOAD)
            loads[now.part] = max(loads.get(now.part, 0), load)
            all_waits_ns, all_turns = all_waits_ns + waited_ns, all_turns + turns
            if now.state in ("T", "t"):
                yield from self._pauses_of(now.part, *spell)
            elif now.state == "R" or waited_ns >= STARVED * span_ns:
                starved.add(now.part)
        nodes = () if self._has_all_nodes else tuple(filter(is_node, loads))
        if not (nodes or (self._has_all_nodes and loads)):
            return
        cores = len(self._cpus) - (after.idle_ns - before.idle_ns) / span_ns
        own_s = sum(s - before.own_cpu_s.get(pid, 0) for pid, s in after.own_cpu_s.items())
        is_foreign = own_s * SECOND / span_ns < cores / 2
        if is_foreign:  # Otherwise the service may have starved itself.
            for part in starved:
                yield from self._pauses_of(part, *spell)
        of_stations = (load for part, load in loads.items() if is_hardware(part))
        share = max(cores / min(len(self._cpus), self._quota), 0.0, *of_stations)
        yield records.Timed(after.at, sync_ns, all_waits_ns // max(all_turns, 1), nodes, chore_ns)
        yield records.CpuLoad(*spell, round(share, 2), nodes, is_foreign)
        for node, load in loads.items():
            if load > share:
                yield records.CpuLoad(*spell, round(load, 2), (node,))

    def _pauses_of(self, part: str, since: int, until: int) -> Iterator[records.Fault]:
        if is_node(part):
            yield records.Fault(since, until, "pause", part)
        for link, station in self._stations.items():
            if station == part:
                yield records.Fault(since, until, "pause_station", link)

    def _sample(self, earlier: Mapping[int, Times]) -> Sample:
        idle_ns = linux.idle_ns_by_cpu()
        sample = Sample(now_ns(), sum(idle_ns.get(cpu, 0) for cpu in self._cpus), {}, _own_cpu_s())
        try:
            parts = self._supervisor.pids()
        except NetworkError:  # A host is being killed.
            return sample
        for part, first in parts.items():
            for pid in linux.family_of(first):
                with suppress(OSError, ValueError):  # The process has ended.
                    ran_ns, waited_ns, turns = linux.cpu_turns(pid)
                    has_run = pid not in earlier or earlier[pid].ran_ns != ran_ns
                    state = "" if has_run else _state_of(pid)
                    sample.processes[pid] = Times(part, ran_ns, waited_ns, turns, state)
        return sample


def _own_cpu_s() -> dict[int, float]:
    used = {}
    for pid in linux.family_of(os.getpid()):
        with suppress(OSError):  # The process has ended.
            used[pid] = linux.cpu_s(pid)
    return used


def _state_of(pid: int) -> str:
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]


def _time_chore() -> int:
    began = time.thread_time_ns()
    sorted({str(number): number for number in range(CHORES * CHORE_STEPS)})
    return (time.thread_time_ns() - began) // CHORES


def _time_sync(fd: int) -> int:
    began = now_ns()
    os.pwrite(fd, BLOCK, 0)
    os.fdatasync(fd)
    return now_ns() - began

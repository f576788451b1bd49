"""Keeps a machine's processes on CPUs of their own, if it has plenty or would crowd them.

Some kernels pack light processes onto a few CPUs, though others are idle. Each step of a hand-over
then waits for the last step's process to finish its turn. Other kernels, and any on a busy machine,
do better by themselves, unless each process can have a CPU that no other has.

A busy machine's processes may use every CPU. But if its disk is busy too, the nodes' writers keep
to a few, as their many brief runs upset the kernel's choice of CPUs for all others.
journal/cpu-affinity.md and journal/writers-apart.md have the measurements.
"""

import math
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from statistics import fmean

from entlink.model.time import MS, SECOND, US
from entlink.runtime import linux
from entlink.runtime.config.network import is_hardware

REVIEW_EVERY_NS = 250 * MS
_CALM = 0.3
_FULL_MACHINE = 0.4
_FULL_CPU = 0.6
"""Busy shares: parts are pinned below the first, and unpinned above either of the others."""
_RETRY_AFTER_NS = 5 * SECOND
"""A CPU that was full may be calm only because its processes have left."""
_CROWDED_WAIT_NS = 40 * US
"""A mean wait for a CPU that a calm machine has no excuse for."""
_ROOMY = 0.75
"""A machine with at most so many parts for each CPU can leave the other CPUs to applications."""
_RUNS_A_SAMPLE = 200
_SAMPLES_IN_A_ROW = 3
_WATCHED = 12
_LEAST_ROOMY_CPUS = 8
_BUSY_DISK, _CALM_DISK = 200, 50
"""Writes a second for each CPU. Writers that something starves fall below the second."""
_CPUS_PER_WRITERS_CPU = 16
_WRITERS_A_REVIEW = 8


class Crowding:
    """Finds out whether processes wait for a CPU even while the machine is calm."""

    def __init__(self, waits: Callable[[int], tuple[int, int]]) -> None:
        self._waits = waits
        self._totals: dict[int, tuple[int, int]] = {}
        self._waited_ns = self._runs = self._long_samples = 0

    @property
    def found(self) -> bool:
        return self._long_samples >= _SAMPLES_IN_A_ROW

    def watch(self, pids: list[int], *, calm: bool) -> None:
        earlier, self._totals = self._totals, {pid: self._waits(pid) for pid in pids}
        for pid in self._totals.keys() & earlier.keys() if calm else ():
            self._waited_ns += max(self._totals[pid][0] - earlier[pid][0], 0)
            self._runs += max(self._totals[pid][1] - earlier[pid][1], 0)
        if self._runs >= _RUNS_A_SAMPLE:
            long = self._waited_ns > _CROWDED_WAIT_NS * self._runs
            self._long_samples = self._long_samples + 1 if long else 0
            self._waited_ns = self._runs = 0


class BusyDisk:
    """Finds out whether a busy machine's disk is busy too, and which CPUs suit its writers.

    `writes` counts all disks' writes so far, and `interrupts` the answers that each CPU has had.
    """

    def __init__(
        self,
        cpus: list[int],
        writes: Callable[[], int],
        interrupts: Callable[[], Mapping[int, int]],
    ) -> None:
        self._cpus, self._writes, self._interrupts = cpus, writes, interrupts
        self._last, self._chosen = (writes(), interrupts()), list[int]()

    def writers_cpus(self, machine: float, span_ns: int) -> list[int]:
        """The one that the disk interrupts most, if any, and then its neighbours. Or none."""
        earlier_writes, earlier = self._last
        self._last = writes, interrupts = self._writes(), self._interrupts()
        rate = (writes - earlier_writes) * SECOND / span_ns / len(self._cpus)
        if machine < _CALM or rate < _CALM_DISK:
            self._chosen = []
        elif machine > _FULL_MACHINE and rate > _BUSY_DISK and not self._chosen:
            first = max(self._cpus, key=lambda cpu: interrupts.get(cpu, 0) - earlier.get(cpu, 0))
            nearest = sorted(self._cpus, key=lambda cpu: abs(cpu - first))
            self._chosen = nearest[: math.ceil(len(nearest) / _CPUS_PER_WRITERS_CPU)]
        return self._chosen


class CpuAffinity:
    """Each part is assigned a CPU, in the order of `cpus`, and pinned to it while that helps.

    `idle_ns` gives each CPU's idle time so far, and `waits` a process's time spent waiting for a
    CPU and its number of runs.
    """

    def __init__(
        self,
        cpus: list[int],
        idle_ns: Callable[[], Mapping[int, int]],
        waits: Callable[[int], tuple[int, int]],
        set_affinity: Callable[[int, Iterable[int]], None] = linux.set_affinity,
        disk: BusyDisk | None = None,
        set_writers_affinity: Callable[[int, Iterable[int]], None] = linux.set_writers_affinity,
    ) -> None:
        self.review_at = 0
        self._cpus = cpus
        self._idle_ns = idle_ns
        self._crowding = Crowding(waits)
        self._set_affinity, self._set_writers_affinity = set_affinity, set_writers_affinity
        self._writers_to_revisit: list[str] = []
        self._numbers: dict[str, int] = {}  # in the order in which the parts first started
        self._pids: dict[str, int] = {}
        self._pinned: set[int] = set()
        self._disk = disk or BusyDisk(cpus, int, dict)
        self._writers_cpus: list[int] = []
        self._retry_at = dict.fromkeys(cpus, 0)
        self._last: tuple[int, Mapping[int, int]] | None = None

    @property
    def cpus_beside_nodes(self) -> list[int]:
        """The CPUs on which busy applications should run."""
        if self._pinned and self._is_roomy:
            return self._cpus[len(self._numbers) :]
        return self._cpus

    @property
    def _is_roomy(self) -> bool:
        cpus = len(self._cpus)
        return cpus >= _LEAST_ROOMY_CPUS and len(self._numbers) <= _ROOMY * cpus

    def assign(self, part: str, pid: int) -> None:
        """A part has the same CPU after a restart."""
        self._pids[part] = pid
        self._numbers.setdefault(part, len(self._numbers))
        self._apply([part], self._pinned)

    def forget(self, part: str) -> None:
        """Its process is gone, and its ID may pass to a stranger."""
        self._pids.pop(part, None)

    def review(self, now: int) -> None:
        self.review_at = now + REVIEW_EVERY_NS
        last, idle_ns = self._last, self._idle_ns()
        self._last = now, idle_ns
        if last is None or not idle_ns:
            return
        then, earlier = last
        idled_ns = {cpu: idle_ns.get(cpu, 0) - earlier.get(cpu, 0) for cpu in self._cpus}
        busy = {cpu: 1 - ns / (now - then) for cpu, ns in idled_ns.items()}
        machine, before = fmean(busy.values()), self._pinned.copy()
        if not self._crowding.found:
            # The stations, which wake most often, come first.
            parts = sorted(self._pids, key=is_hardware, reverse=True)[:_WATCHED]
            self._crowding.watch([self._pids[part] for part in parts], calm=machine < _CALM)
        may_pin = machine <= _FULL_MACHINE and (self._is_roomy or self._crowding.found)
        for cpu, share in busy.items():
            if not may_pin:
                self._pinned.discard(cpu)
            elif cpu in before and share > _FULL_CPU:
                self._pinned.remove(cpu)
                self._retry_at[cpu] = now + _RETRY_AFTER_NS
            elif max(machine, share) < _CALM and now >= self._retry_at[cpu]:
                self._pinned.add(cpu)
        if changed := before ^ self._pinned:
            self._apply(self._pids, changed)
        self._place_writers(self._disk.writers_cpus(machine, now - then))

    def _place_writers(self, cpus: list[int]) -> None:
        parts: Iterable[str] = ()
        if cpus != self._writers_cpus:
            self._writers_cpus, parts = cpus, self._pids
        elif cpus:  # A writer that starts later has its node's CPUs.
            due = self._writers_to_revisit or list(self._pids)
            parts, self._writers_to_revisit = due[:_WRITERS_A_REVIEW], due[_WRITERS_A_REVIEW:]
        for part in self._pids.keys() & parts:
            self._set_writers_affinity(self._pids[part], cpus or self._cpus)

    def _apply(self, parts: Iterable[str], cpus: set[int]) -> None:
        for part in parts:
            if (cpu := self._cpus[self._numbers[part] % len(self._cpus)]) in cpus:
                allowed = [cpu] if cpu in self._pinned else self._cpus
                with suppress(OSError):  # it has just ended, or the CPU has been taken away
                    self._set_affinity(self._pids[part], allowed)

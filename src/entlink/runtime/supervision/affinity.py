"""Keeps a machine's processes on CPUs of their own, if it has plenty or would crowd them.

Some kernels pack light processes onto a few CPUs, though others are idle. Each step of a hand-over
then waits for the last step's process to finish its turn. Other kernels, and any on a busy machine,
do better by themselves, unless each process can have a CPU that no other has.

A busy machine's processes may use every CPU, unless the disk keeps interrupting one. The kernel
draws a thread towards the CPU that wakes it, if it may run there. So that CPU would draw the nodes'
writers, they their nodes, and those the applications. The writers then get CPUs there, which the
nodes keep off. journal/cpu-affinity.md and journal/writers-apart.md have the measurements.
"""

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
_MANY_INTERRUPTS_PER_S, _LEAST_CPUS_TO_SPARE_ONE = 2000, 16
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
        disk_interrupts: Callable[[], Mapping[int, int]] = dict,
        set_writers_affinity: Callable[[int, Iterable[int]], None] = linux.set_writers_affinity,
    ) -> None:
        self.review_at = 0
        self.expects_busy_disk = False
        """A flood does most harm as it begins, so a large machine expects one until it is full."""
        self._cpus = cpus
        self._idle_ns = idle_ns
        self._crowding = Crowding(waits)
        self._set_affinity, self._set_writers_affinity = set_affinity, set_writers_affinity
        self._writers_to_revisit: list[str] = []
        self._numbers: dict[str, int] = {}  # in the order in which the parts first started
        self._pids: dict[str, int] = {}
        self._pinned: set[int] = set()
        self._disk_interrupts, self._interrupts = disk_interrupts, disk_interrupts()
        self._disks_cpu: int | None = None  # which the parts leave alone while the machine is busy
        self._retry_at = dict.fromkeys(cpus, 0)
        self._last: tuple[int, Mapping[int, int]] | None = None

    @property
    def cpus_beside_nodes(self) -> list[int]:
        """The CPUs on which busy applications should run."""
        if self._pinned and self._is_roomy:
            return self._cpus[len(self._numbers) :]
        return self._usable

    @property
    def _usable(self) -> list[int]:
        return [cpu for cpu in self._cpus if cpu != self._disks_cpu]

    @property
    def _writers_cpus(self) -> list[int]:
        """The disk's CPU, and those next to it. It is empty unless the disk is busy."""
        if (disks_cpu := self._disks_cpu) is None:
            return []
        nearest = sorted(self._cpus, key=lambda cpu: abs(cpu - disks_cpu))
        return nearest[: round(len(nearest) / _CPUS_PER_WRITERS_CPU)]

    @property
    def _is_roomy(self) -> bool:
        cpus = len(self._cpus)
        return cpus >= _LEAST_ROOMY_CPUS and len(self._numbers) <= _ROOMY * cpus

    def assign(self, part: str, pid: int) -> None:
        """A part has the same CPU after a restart."""
        self._pids[part] = pid
        self._numbers.setdefault(part, len(self._numbers))
        self._apply([part], self._pinned if self._disks_cpu is None else set(self._cpus))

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
        disks_cpu = self._find_disks_cpu(machine, now - then)
        if disks_cpu is None:
            self._follow_disk(None)  # Only a part that is not pinned takes its threads along.
        is_unknown = machine <= _FULL_MACHINE and len(self._cpus) >= _LEAST_CPUS_TO_SPARE_ONE
        self.expects_busy_disk = is_unknown or disks_cpu is not None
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
        self._follow_disk(disks_cpu)

    def _follow_disk(self, disks_cpu: int | None) -> None:
        if disks_cpu != self._disks_cpu:
            self._disks_cpu = disks_cpu
            self._apply(self._pids, set(self._cpus))
            self._place_writers(self._pids)
        elif disks_cpu is not None:  # A writer that starts later has its node's CPUs.
            parts = self._writers_to_revisit or list(self._pids)
            self._place_writers(parts[-_WRITERS_A_REVIEW:])
            self._writers_to_revisit = parts[:-_WRITERS_A_REVIEW]

    def _place_writers(self, parts: Iterable[str]) -> None:
        cpus = self._writers_cpus or self._cpus
        for part in self._pids.keys() & parts:
            self._set_writers_affinity(self._pids[part], cpus)

    def _find_disks_cpu(self, machine: float, span_ns: int) -> int | None:
        """The kernel wakes every process that has synced on the CPU that the disk interrupts."""
        earlier, self._interrupts = self._interrupts, self._disk_interrupts()
        count, cpu = max((self._interrupts.get(c, 0) - earlier.get(c, 0), c) for c in self._cpus)
        if machine < _CALM or len(self._cpus) < _LEAST_CPUS_TO_SPARE_ONE:
            return None
        is_swamped = count * SECOND > _MANY_INTERRUPTS_PER_S * span_ns
        return cpu if is_swamped and machine > _FULL_MACHINE else self._disks_cpu

    def _apply(self, parts: Iterable[str], cpus: set[int]) -> None:
        usable, writers = self._usable, self._writers_cpus
        for_nodes = [cpu for cpu in usable if cpu not in writers]
        for part in parts:
            if (cpu := self._cpus[self._numbers[part] % len(self._cpus)]) in cpus:
                shared = usable if is_hardware(part) else for_nodes
                allowed = [cpu] if cpu in self._pinned else shared
                with suppress(OSError):  # it has just ended, or the CPU has been taken away
                    self._set_affinity(self._pids[part], allowed)

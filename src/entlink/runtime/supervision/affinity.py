"""Keeps a machine's processes on CPUs of their own, if it has plenty or would crowd them.

Some kernels pack light processes onto a few CPUs, though others are idle. Each step of a hand-over
then waits for the last step's process to finish its turn. Other kernels, and any on a busy machine,
do better by themselves, unless each process can have a CPU that no other has.

A busy machine's many nodes leave a few CPUs to its stations and applications, which may also use
all the others, as their waits are not measured. All keep off a CPU that the disk keeps
interrupting. Among many CPUs each node keeps to a few, whose caches then still have some of its
memory. journal/cpu-affinity.md has the measurements.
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
LEAST_CPUS_TO_DIVIDE = 8
_DIVIDED_FROM = 0.45
_MANY_INTERRUPTS_PER_S, _LEAST_CPUS_TO_SPARE_ONE = 2000, 16
_CPUS_PER_NODE, _MOST_CPUS_TO_ROAM = 4, 12
_GOLDEN_RATIO = (1 + 5**0.5) / 2
"""The fractions of its first multiples are evenly spread, however many there are."""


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
    ) -> None:
        self.review_at = 0
        self._cpus = cpus
        self._idle_ns = idle_ns
        self._crowding = Crowding(waits)
        self._set_affinity = set_affinity
        self._numbers: dict[str, int] = {}  # in the order in which the parts first started
        self._pids: dict[str, int] = {}
        self._pinned: set[int] = set()
        self._apart = 0  # how many of the CPUs the nodes leave to the stations
        self._disk_interrupts, self._interrupts = disk_interrupts, disk_interrupts()
        self._disks_cpu: int | None = None  # which the nodes leave too, while they are apart
        self._retry_at = dict.fromkeys(cpus, 0)
        self._last: tuple[int, Mapping[int, int]] | None = None

    @property
    def cpus_beside_nodes(self) -> list[int]:
        """The CPUs on which busy applications should run."""
        if self._pinned and self._is_roomy:
            return self._cpus[len(self._numbers) :]
        return self._usable(self._cpus)

    @property
    def _is_roomy(self) -> bool:
        cpus = len(self._cpus)
        return cpus >= LEAST_CPUS_TO_DIVIDE and len(self._numbers) <= _ROOMY * cpus

    def assign(self, part: str, pid: int) -> None:
        """A part has the same CPU after a restart."""
        self._pids[part] = pid
        self._numbers.setdefault(part, len(self._numbers))
        self._apply([part], set(self._cpus) if self._apart else self._pinned)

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
        apart, disks_cpu = self._cpus_to_leave(machine), self._find_disks_cpu(now - then)
        if (division := (apart, disks_cpu if apart else None)) != (self._apart, self._disks_cpu):
            self._apart, self._disks_cpu = division
            self._apply(self._pids, set(self._cpus))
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

    def _find_disks_cpu(self, span_ns: int) -> int | None:
        """The kernel wakes every process that has synced on the CPU that the disk interrupts."""
        earlier, self._interrupts = self._interrupts, self._disk_interrupts()
        count, cpu = max((self._interrupts.get(c, 0) - earlier.get(c, 0), c) for c in self._cpus)
        is_swamped = count * SECOND > _MANY_INTERRUPTS_PER_S * span_ns
        return (
            cpu if is_swamped and len(self._cpus) >= _LEAST_CPUS_TO_SPARE_ONE else self._disks_cpu
        )

    def _usable(self, cpus: list[int]) -> list[int]:
        return [cpu for cpu in cpus if cpu != self._disks_cpu]

    def _cpus_of_node(self, node: str) -> list[int]:
        """The nodes' CPUs overlap, so that the kernel can still even out the load."""
        cpus = self._usable(self._cpus[self._apart :])
        if not self._apart or len(cpus) <= _MOST_CPUS_TO_ROAM:
            return cpus
        first = int(self._numbers[node] * _GOLDEN_RATIO % 1 * len(cpus))
        return (2 * sorted(cpus))[first : first + _CPUS_PER_NODE]

    def _cpus_to_leave(self, machine: float) -> int:
        """How many CPUs the nodes should leave to the stations."""
        cpus, least = len(self._cpus), _CALM if self._apart else _DIVIDED_FROM
        is_crowded = machine >= least and len(self._pids) >= 3 * cpus
        return cpus // LEAST_CPUS_TO_DIVIDE if is_crowded else 0

    def _apply(self, parts: Iterable[str], cpus: set[int]) -> None:
        for part in parts:
            if (cpu := self._cpus[self._numbers[part] % len(self._cpus)]) in cpus:
                if cpu in self._pinned:
                    allowed = [cpu]
                elif is_hardware(part):
                    allowed = self._usable(self._cpus)
                else:
                    allowed = self._cpus_of_node(part)
                with suppress(OSError):  # it has just ended, or the CPU has been taken away
                    self._set_affinity(self._pids[part], allowed)

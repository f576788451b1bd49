"""Keeps a machine's processes on CPUs of their own, while it has CPUs to spare.

A kernel may wake a process on its waker's CPU, or pack several onto one, though others are idle.
Each step of a hand-over then waits for the last step's process to finish its turn. On a busy CPU
the kernel's balancing does better, and is left to it. journal/seating.md has the measurements.
"""

import os
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from itertools import cycle
from statistics import fmean

from entlink.model.time import MS, SECOND

REVIEW_EVERY_NS = 250 * MS
_CALM = 0.3
_FULL_MACHINE = 0.4
_FULL_CPU = 0.6
"""Busy shares: seats are taken below the first, and given up above either of the others."""
_RETRY_AFTER_NS = 5 * SECOND
"""A CPU that was full may be calm only because its processes have left."""

Seat = tuple[str, int]
"""A part, and which of its processes."""


class Seating:
    """`idle_ns` gives each CPU's idle time so far. Seats are dealt out in the order of `cpus`."""

    def __init__(
        self,
        cpus: list[int],
        idle_ns: Callable[[], Mapping[int, int]],
        confine: Callable[[int, Iterable[int]], None] = os.sched_setaffinity,
    ) -> None:
        self.review_at = 0
        self._cpus = cpus
        self._idle_ns = idle_ns
        self._confine = confine
        self._next_cpu = cycle(cpus)
        self._seats: dict[Seat, int] = {}
        self._pids: dict[str, list[int]] = {}
        self._taken: set[int] = set()
        self._retry_at = dict.fromkeys(cpus, 0)
        self._last: tuple[int, Mapping[int, int]] | None = None

    def seat(self, part: str, pids: list[int]) -> None:
        """These are the part's processes now. It has the same seats after a restart."""
        self._pids[part] = pids
        for index in range(len(pids)):
            if (part, index) not in self._seats:
                self._seats[part, index] = next(self._next_cpu)
        self._apply([part], self._taken)

    def forget(self, part: str) -> None:
        """Its processes are gone, and their IDs may pass to strangers."""
        self._pids.pop(part, None)

    def review(self, now: int) -> None:
        self.review_at = now + REVIEW_EVERY_NS
        last, idle_ns = self._last, self._idle_ns()
        self._last = now, idle_ns
        if last is None:
            return
        then, earlier = last
        idled_ns = {cpu: idle_ns.get(cpu, 0) - earlier.get(cpu, 0) for cpu in self._cpus}
        busy = {cpu: 1 - ns / (now - then) for cpu, ns in idled_ns.items()}
        machine, before = fmean(busy.values()), self._taken.copy()
        for cpu, share in busy.items():
            if machine > _FULL_MACHINE:
                self._taken.discard(cpu)
            elif cpu in before and share > _FULL_CPU:
                self._taken.remove(cpu)
                self._retry_at[cpu] = now + _RETRY_AFTER_NS
            elif max(machine, share) < _CALM and now >= self._retry_at[cpu]:
                self._taken.add(cpu)
        if changed := before ^ self._taken:
            self._apply(self._pids, changed)

    def _apply(self, parts: Iterable[str], cpus: set[int]) -> None:
        for part in parts:
            for index, pid in enumerate(self._pids[part]):
                if (cpu := self._seats[part, index]) in cpus:
                    with suppress(OSError):  # it has just ended, or the CPU has been taken away
                        self._confine(pid, [cpu] if cpu in self._taken else self._cpus)

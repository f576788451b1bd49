"""How much of the time a machine's processes stand still, and for how long at a stretch.

Such waits are too rare to show in one link's delays, yet each can cost a hand-over. Every timer is
a sample of them, and a machine's nodes pool theirs. journal/withheld-time.md has the measurements.
"""

import math

from entlink.model.delays import STALL_NS, Stalls
from entlink.model.machine import STALL_CELLS, Machine
from entlink.model.time import MS, SECOND

ENDED_AT, _MET_AT, _SEEN_SINCE, _COUNT, _SPAN, _SEEN, _SUM, _SQUARES = range(-STALL_CELLS, 0)
_MEMORY_NS, _MEMORY_STALLS, _PAUSES = 15 * SECOND, 256, 3
"""The figures rest on so long a time or so many stalls. The first few may be single pauses."""
_FIRST_MOST_NS = 15 * MS
"""One stall counts for at most this and four times the mean, so a single pause changes little."""
_OUTAGE_NS, _OVERDUE = 200 * MS, 8
"""So long a wait is no stall, and ends a spell. So do this many stalls that are overdue."""
_SAMPLE_NS, _AWAITED_NS = 7 * MS, MS
"""Timers that are the first time apart are separate samples. An order's end awaits answers for
about the second, with a timer that runs only if it stalls."""
_USUAL = 0.5
"""Waits that take more of the time, or are barely long enough, are a part of the usual delays."""
_PROCESSES = 4
"""A hand-over needs two nodes and two applications. Few CPUs stop them and the station at once."""


class StallMeter:
    __slots__ = ("_is_one_of_many", "_met_at", "_processes", "cells", "stalls")

    def __init__(self, machine: Machine) -> None:
        self.cells, self.stalls = machine.cells, Stalls()
        self._met_at = -1.0
        self._is_one_of_many = machine.nodes > 2
        cpus = machine.cores * machine.nodes if machine.cores < 1 else math.inf
        self._processes = min(cpus / 2, _PROCESSES)

    def timer_ran(self, late_ns: int, since_last_ns: int, now: int) -> None:
        """The stalls of one node alone are not its machine's."""
        cells, over_ns = self.cells, late_ns - STALL_NS
        cells[_SEEN_SINCE] += min(since_last_ns, _SAMPLE_NS)
        if over_ns > _OUTAGE_NS:
            self._forget()
        is_own_again = self._is_one_of_many and cells[_MET_AT] == self._met_at
        if is_own_again or not 0 < over_ns <= _OUTAGE_NS:
            return
        over_ns = min(over_ns, _FIRST_MOST_NS + int(2 * cells[_SQUARES] / (cells[_SUM] + 1)))
        gap_ns = min(now - cells[ENDED_AT], _MEMORY_NS) if cells[ENDED_AT] else 0
        is_new = gap_ns > late_ns or not cells[ENDED_AT]  # Several nodes may meet one stall.
        fading = math.exp(-gap_ns / _MEMORY_NS - 1 / _MEMORY_STALLS) if is_new else 1
        news = is_new, gap_ns * is_new, cells[_SEEN_SINCE], over_ns, over_ns**2
        for cell, more in enumerate(news, _COUNT):
            cells[cell] = cells[cell] * fading + more
        cells[_SEEN_SINCE] = 0
        cells[_MET_AT] = self._met_at = float(now)
        cells[ENDED_AT] = now if is_new else cells[ENDED_AT]

    def review(self, now: int) -> bool:
        """Call for each order. Returns whether `stalls` has changed by more than a wobble."""
        self.cells[_SEEN_SINCE] += _AWAITED_NS
        ended_at, _, since_ns, count, span_ns, seen_ns, sum_ns, squares = self.cells[-STALL_CELLS:]
        old, self.stalls, quiet_ns, count = self.stalls, Stalls(), now - ended_at, count - _PAUSES
        is_overdue = quiet_ns * count > _OVERDUE * span_ns or since_ns * count > _OVERDUE * seen_ns
        if quiet_ns > _MEMORY_NS or (is_overdue and count > 0):
            self._forget()
        elif count > 0 and sum_ns * seen_ns:  # Another node may be clearing the cells.
            mean_ns = max(squares / sum_ns / 2, 1)  # Long stalls matter most.
            samples = (seen_ns + since_ns) / _SAMPLE_NS
            part = sum_ns / mean_ns / samples * count / (count + _PAUSES)
            if part > _USUAL or mean_ns < STALL_NS / 2:
                return self.stalls != old
            part = 1 - (1 - part) ** self._processes
            is_near = abs(part - old.part) < part / 4 and abs(mean_ns - old.mean_ns) < mean_ns / 8
            self.stalls = old if is_near else Stalls(part, int(mean_ns))
        return self.stalls != old

    def _forget(self) -> None:
        for cell in range(-STALL_CELLS, 0):
            self.cells[cell] = 0

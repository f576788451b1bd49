"""When attempts succeed: a Poisson process whose rate follows the number of free qubits.

Gaps are drawn at unit rate, one for each success, and stretched to the rate of their time. So the
simulator can work ahead to know how long it may sleep, and that changes nothing.
"""

import math
from bisect import bisect_right
from collections.abc import Sequence
from heapq import heappop, heappush
from random import Random

from entlink.model.time import NEVER

MIN_GAP_NS = 2
"""Keeps attempt times distinct, even when read on a clock that runs a little slower."""
FORGOTTEN = 6
"""A memory has settled once the trace of its start has faded by this many factors of e."""
MAX_TURNOVERS = 256
"""It is also taken to have after this many cut-offs, which bounds the work for one question."""


class Successes:
    def __init__(self, random: Random) -> None:
        self.times: list[int] = []
        """Those that have been worked out, and not yet taken."""
        self.taken = 0
        self._random = random.random
        self._gaps: list[float] = []  # one for each of `times`, and perhaps more
        self._rates: Sequence[float] = ()
        self._busy: list[int] = []  # a heap of when each qubit that holds a half is free again
        self._cutoff_ns = 0
        self._last = 0  # the last success that was taken, or the last change
        self._known_until = NEVER
        self._spent = 0.0

    def restart(self, now: int, rates: Sequence[float], busy: list[int], cutoff_ns: int) -> None:
        """Everything up to `now` has been taken. `busy` is sorted, and is kept.

        `rates` are successes a nanosecond by the number of busy qubits, or empty for no attempts.
        Each success keeps a qubit busy for `cutoff_ns`.
        """
        if self._rates and now > self._last:
            self._spent = self.expected(now)
            del self._gaps[:1]  # The process has no memory, so a fresh gap can take its place.
        self._rates, self._busy, self._cutoff_ns = rates, busy, cutoff_ns
        self._last, self._known_until = now, now if rates else NEVER
        self.times = []

    def take(self, until: int, limit: int = NEVER) -> list[int]:
        if self._known_until <= until:
            self.work_out(limit, until)
        times = self.times
        count = min(bisect_right(times, until), limit)
        taken = times[:count]
        if taken:
            self._spent += sum(self._gaps[:count])
            self._last = taken[-1]
            self.taken += count
            del times[:count], self._gaps[:count]
        return taken

    def expected(self, now: int) -> float:
        """How many successes the attempts up to `now` give on average. Those have been taken."""
        if not self.times:
            return self._spent
        return self._spent + self._gaps[0] * (now - self._last) / (self.times[0] - self._last)

    def work_out(self, count: int, until: int) -> bool:
        """Know `count` successes, or else one after `until`. Returns whether there are so many."""
        times, gaps, busy, rates = self.times, self._gaps, self._busy, self._rates
        at, cutoff_ns, known = self._known_until, self._cutoff_ns, len(times)
        while known < count and at <= until:
            if known == len(gaps):
                gaps.append(-math.log(1.0 - self._random()))
            gap = gaps[known]
            while busy and (busy[0] - at) * rates[len(busy)] <= gap:
                gap -= (busy[0] - at) * rates[len(busy)] if busy[0] > at else 0
                at = max(at, heappop(busy))
            at += int(gap / rates[len(busy)]) or MIN_GAP_NS
            times.append(at)
            known += 1
            if cutoff_ns:
                heappush(busy, at + cutoff_ns)
        self._known_until = at
        return known >= count


def settling_ns(rates: Sequence[float], cutoff_ns: int) -> float:
    """How long a memory that is left alone takes to forget how it started.

    Each qubit goes round in a cut-off and one wait, whose spread puts the qubits out of step.
    """
    wait_ns = 1 / rates[-2]
    round_ns = cutoff_ns + wait_ns
    fading = math.log1p((math.tau * wait_ns / round_ns) ** 2) / 2
    return min(FORGOTTEN * round_ns / max(fading, 1e-9), MAX_TURNOVERS * cutoff_ns)


def settled(rates: Sequence[float], cutoff_ns: int, random: Random, now: int) -> list[int]:
    """The attempt times in such a memory: a draw from the stationary state of Engset's system.

    The count is a birth-death chain's, whatever the law of the lifetimes. Ages are uniform.
    """
    fullest = [1.0]  # the chance of so many halves, given at most that
    for alive, rate in enumerate(rates[:-1], 1):
        weight = fullest[-1] * rate * cutoff_ns / alive
        fullest.append(weight / (1 + weight))
    count, draw = len(fullest) - 1, random.random
    while draw() >= fullest[count]:
        count -= 1
    return sorted({now - MIN_GAP_NS * int(draw() * cutoff_ns / MIN_GAP_NS) for _ in range(count)})

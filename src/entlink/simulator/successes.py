"""When attempts succeed: a Poisson process whose rate follows the number of free qubits.

Gaps are drawn at unit rate, one for each success, and stretched to the rate of their time. So the
simulator can work ahead to know how long it may sleep, and that changes nothing.
"""

import math
from bisect import bisect_right
from collections.abc import Sequence
from heapq import heappop, heappush
from itertools import islice
from operator import neg
from random import Random

from entlink.model.time import NEVER

MIN_GAP_NS = 2
"""Keeps attempt times distinct, even when read on a clock that runs a little slower."""
FORGOTTEN = 6
"""A memory has settled once the trace of its start has faded by this many factors of e."""
MAX_PLAYED = 4096
"""It is also taken to have after about this many successes, which bounds the work for a look."""
_GAPS_A_DRAW = 32


class Successes:
    def __init__(self, random: Random) -> None:
        self.times: list[int] = []
        """Those that have been worked out, and not yet taken."""
        self.taken = 0
        self.spent = 0.0
        """The successes to be expected of the attempts up to the last one taken, or the restart."""
        self._draws = map(neg, map(math.log, filter(None, iter(random.random, None))))
        self._gaps: list[float] = []  # one for each of `times`, and perhaps more
        self._rates: Sequence[float] = ()
        self._cutoff_ns = 0
        # A time, and when each qubit that then holds a half is free again:
        self._last = 0  # the last success that was taken, or the restart
        self._busy: list[int] = []  # sorted
        self._known_until = NEVER  # the last success that was worked out
        self._busy_then: list[int] = []  # a heap

    def restart(self, now: int, rates: Sequence[float], busy: list[int], cutoff_ns: int) -> None:
        """Everything up to `now` has been taken. `busy` is sorted, and later than `now`.

        `rates` are successes a nanosecond by the number of busy qubits, or empty for no attempts.
        Each success keeps a qubit busy for `cutoff_ns`.
        """
        if self._rates and now > self._last:
            self.spent = self.expected(now)
            del self._gaps[:1]  # The process has no memory, so a fresh gap can take its place.
        self._rates, self._cutoff_ns, self.times = rates, cutoff_ns, []
        self._last, self._busy = now, busy
        self._known_until, self._busy_then = now if rates else NEVER, busy.copy()

    def amend(self, now: int, busy: list[int]) -> None:
        """The qubits that were busy at `now` are free again at other times than was thought.

        The gaps stay, so the successes do not depend on how late this is called.
        """
        count, past = len(self._busy), self._busy[: bisect_right(self._busy, now)]
        self._busy = [*past, *[now] * (count - len(past) - len(busy)), *busy][-count:]
        if self._rates:
            self.times, self._known_until, self._busy_then = [], self._last, self._busy.copy()

    def take(self, until: int, limit: int = NEVER) -> list[int]:
        if self._known_until <= until:
            self.work_out(limit, until)
        times = self.times
        count = min(bisect_right(times, until), limit)
        taken = times[:count]
        if taken:
            self.spent += sum(self._gaps[:count])
            self.taken += count
            del times[:count], self._gaps[:count]
            busy, self._last = self._busy, taken[-1]
            if self._cutoff_ns:
                busy += map(self._cutoff_ns.__add__, taken)
                busy.sort()
            del busy[: bisect_right(busy, self._last)]
        return taken

    def expected(self, now: int) -> float:
        """How many successes the attempts up to `now` give on average. Those have been taken."""
        spent, at, rates, count = self.spent, self._last, self._rates, len(self._busy)
        if not rates:
            return spent
        for free_at in self._busy:
            if free_at >= now:
                break
            spent += (free_at - at) * rates[count]
            at, count = free_at, count - 1
        return spent + (now - at) * rates[count]

    def work_out(self, count: int, until: int) -> bool:
        """Know `count` successes, or else one after `until`. Returns whether there are so many."""
        times, gaps, busy, rates = self.times, self._gaps, self._busy_then, self._rates
        at, cutoff_ns = self._known_until, self._cutoff_ns
        while len(times) < count and at <= until:
            if len(gaps) == len(times):
                gaps += islice(self._draws, _GAPS_A_DRAW)
            for gap in gaps[len(times) : count]:
                rate = rates[len(busy)]
                while busy and (spent := (busy[0] - at) * rate) <= gap:
                    if (free_at := heappop(busy)) > at:
                        at, gap = free_at, gap - spent
                    rate = rates[len(busy)]
                at += int(gap / rate) + MIN_GAP_NS
                times.append(at)
                if cutoff_ns:
                    heappush(busy, at + cutoff_ns)
                if at > until:
                    break
        self._known_until = at
        return len(times) >= count


def settling_ns(rates: Sequence[float], cutoff_ns: int) -> float:
    """How long a memory that is left alone takes to forget how it started.

    Each qubit goes round in a cut-off and one wait, whose spread puts the qubits out of step.
    """
    wait_ns = 1 / rates[-2]
    round_ns = cutoff_ns + wait_ns
    fading = math.log1p((math.tau * wait_ns / round_ns) ** 2) / 2
    return min(FORGOTTEN * round_ns / max(fading, 1e-9), MAX_PLAYED / len(rates) * cutoff_ns)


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

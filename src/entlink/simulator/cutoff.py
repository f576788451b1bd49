"""Halves under a cut-off timer: qubits fill by themselves, and are reset at a fixed age.

Nothing is worked out until somebody asks, and looking ahead changes nothing: the successes after
each change come from a generator of their own.
"""

import math
from bisect import bisect_right
from collections.abc import Sequence
from random import Random

from entlink.model.time import NEVER, SECOND
from entlink.simulator.arrivals import MIN_GAP_NS

FORGOTTEN = 10
"""A memory has settled once the trace of its start has faded by this many factors of e."""
MAX_TURNOVERS = 256
"""It is also taken to have after this many cut-offs, which bounds the work for one question."""


class TimedHalves:
    def __init__(self, rates: Sequence[float], seed: int) -> None:
        """`rates` are successes a second, by the number of free qubits."""
        self.cutoff_ns = 0
        """0 while no qubit attempts in this way."""
        self._rates = rates
        self._seed = seed
        self._random: Random | None = None
        self._qubits = 0  # those that hold no heralded half
        self._changed_at = 0
        self._times: list[int] = []  # of the successes up to `_known_until`, but for the long gone
        self._known_until = 0

    def change(self, cutoff_ns: int, qubits: int, now: int) -> None:
        """From `now`, this many qubits attempt or hold a half for up to `cutoff_ns`."""
        alive = self._alive(now) if cutoff_ns and self.cutoff_ns else []
        self.cutoff_ns, self._qubits = cutoff_ns, qubits
        self._restart(alive[bisect_right(alive, now - cutoff_ns) :], now)

    def take(self, count: int, now: int) -> list[int]:
        """Stop the timers of the youngest `count` halves, at most, and reset the others."""
        taken = self._alive(now)[-count:] if count else []
        self._qubits -= len(taken)
        self._restart([], now)
        return taken

    def time_of(self, count: int, since: int, until: int) -> int:
        """When `count` halves are first alive at once; NEVER if after `until`.

        It is known that they were not before `since`.
        """
        times, cutoff_ns = self._times, self.cutoff_ns
        del times[: bisect_right(times, since - cutoff_ns)]
        last = count - 1
        while last < len(times) or self._draw(until, last + 1 - len(times)):
            if times[last] - times[last + 1 - count] < cutoff_ns:
                at = max(times[last], self._changed_at)
                return at if at <= until else NEVER
            last += 1
        return NEVER

    def _restart(self, alive: list[int], now: int) -> None:
        self._times, self._random = alive, None
        self._changed_at = self._known_until = now

    def _alive(self, now: int) -> list[int]:
        if now > self._known_until:
            if now - self._known_until > self._settling_ns():
                return self._settled(now)
            self._draw(now, NEVER)
        times = self._times
        return times[bisect_right(times, now - self.cutoff_ns) : bisect_right(times, now)]

    def _generator(self) -> Random:
        if self._random is None:
            self._random = Random(self._seed + self._changed_at)
        return self._random

    def _draw(self, until: int, count: int) -> bool:
        """Know `count` more successes, if they come by `until`. Returns whether they do."""
        times, cutoff_ns, rates, qubits = self._times, self.cutoff_ns, self._rates, self._qubits
        at, random = self._known_until, self._generator().random
        oldest = bisect_right(times, at - cutoff_ns)
        while count and at < until:
            alive = len(times) - oldest
            expiry = times[oldest] + cutoff_ns if alive else NEVER
            success = NEVER
            if rate := rates[qubits - alive]:
                success = at + max(int(-math.log(1 - random()) * SECOND / rate), MIN_GAP_NS)
            if success < expiry:
                times.append(at := success)
                count -= 1
            else:  # Attempts have no memory, so the gap that was under way gives way to a new one.
                at, oldest = expiry, oldest + 1
        self._known_until = at
        return not count

    def _settling_ns(self) -> float:
        """Each qubit goes round in a cut-off and one wait, whose spread puts them out of step."""
        wait_ns = SECOND / self._rates[1]
        round_ns = self.cutoff_ns + wait_ns
        fading = math.log1p((math.tau * wait_ns / round_ns) ** 2) / 2
        return min(FORGOTTEN * round_ns / fading, MAX_TURNOVERS * self.cutoff_ns)

    def _settled(self, now: int) -> list[int]:
        """A draw from the stationary state, which is that of Engset's loss system.

        The count is a birth-death chain's, whatever the law of the lifetimes. Ages are uniform.
        """
        random, cutoff_ns = self._generator(), self.cutoff_ns
        fullest = [1.0]  # the chance of so many halves, given at most that
        for alive in range(self._qubits):
            rate = self._rates[self._qubits - alive] / SECOND
            weight = fullest[-1] * rate * cutoff_ns / (alive + 1)
            fullest.append(weight / (1 + weight))
        count = self._qubits
        while random.random() >= fullest[count]:
            count -= 1
        moments = range(now, now - cutoff_ns, -MIN_GAP_NS)
        return sorted(random.sample(moments, min(count, len(moments))))

"""How long a memory takes until a set of halves is alive at once. Times are in nanoseconds.

For one life nothing expires, so the time is a sum of exponential stages. A memory that is still
short of a set by then has nearly forgotten its start, and completes one at a steady hazard: that of
Engset's loss system, as a birth-death chain, for the first passage from its stationary state.
Real lives are fixed and not exponential, and `_steady_knots` corrects for that with constants
fitted to a simulation (benchmarks/policy/gathering.py, journal/gathering-times.md).
"""

import math
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import islice

from entlink.policy.duration import FOREVER, Cumulants, Wait, gamma_at, stages

Knots = list[tuple[float, float]]

_OUT_OF_REACH = 40.0
"""A summed hazard that no wait outlasts."""


def _normal_hazard(score: float) -> float:
    """The normal law's summed hazard, lowered so that chords between scores err both ways."""
    low, at, high = (-math.log(math.erfc((score + s) / math.sqrt(2)) / 2) for s in (-0.5, 0, 0.5))
    return at - (low - 2 * at + high) / 12


_SCORES = [(-3.5, 0.0), *((half / 2, _normal_hazard(half / 2)) for half in range(-6, 9))]


class Gathering:
    """The time until `len(rates)` halves that are younger than `usable_ns` are stored at once.

    `rates[n]` is the successes a nanosecond with n qubits taken, and `spare_rates` goes on from
    there to the last free qubit. A half keeps its qubit until `cutoff_ns`.

    `idle_ns` is how long the memory had been filling, from empty, when the order came. The set may
    have been ready then, unless the order has waited since: `elapsed` is above 0.
    """

    def __init__(
        self,
        rates: Sequence[float],
        usable_ns: float,
        cutoff_ns: float,
        spare_rates: Sequence[float],
    ) -> None:
        self._pairs, self._rates = len(rates), [*rates, *spare_rates]
        self._life, self._dead = float(usable_ns), float(cutoff_ns - usable_ns)
        if usable_ns < 1 or min(rates) < 1 / FOREVER:
            self._life, self._cold = math.inf, Wait([(0.0, 0.0)], 0.0)
            return
        knots, hazard = _filling_knots(rates, self._life)
        summed = knots[-1][1] + hazard * (self._life - knots[-1][0])
        if self._pairs > 1 and summed < _OUT_OF_REACH:
            steady, hazard = self._steady_knots(after_first_life=True)
            knots += [(self._life + time, summed + more) for time, more in steady]
        self._cold = Wait(knots, hazard)

    def risk(self, limit: float, elapsed: float = 0.0, idle_ns: float = 0.0) -> float:
        """The chance of needing over `limit` more, after `elapsed` without a set."""
        if limit < 0:
            return 1.0
        wait, time, chance = self._state(elapsed, idle_ns)
        return chance * wait.risk(limit, time)

    def left(self, elapsed: float = 0.0, idle_ns: float = 0.0) -> Cumulants:
        """The time still needed after `elapsed` without a set."""
        wait, time, chance = self._state(elapsed, idle_ns)
        return wait.left(time, chance)

    def _state(self, elapsed: float, idle_ns: float) -> tuple[Wait, float, float]:
        """Which wait this is, how far along, and the chance that it is not over."""
        if idle_ns <= self._life:  # Nothing has expired, so the head start is exact.
            if elapsed > 0 or idle_ns <= 0:
                return self._cold, max(idle_ns, 0) + max(elapsed, 0), 1.0
            return self._cold, idle_ns, self._cold.risk(idle_ns, 0)
        wait, unready = self._warm
        return (wait, elapsed, 1.0) if elapsed > 0 else (wait, 0.0, unready)

    @cached_property
    def _warm(self) -> tuple[Wait, float]:
        """The wait in a stationary memory that is short of a set, and the chance that it is."""
        fullest, unready = 1.0, 1.0
        for alive, rate in enumerate(_rates_beside_dead(self._rates, self._dead), 1):
            weight = fullest * rate * self._life / alive
            fullest = weight / (1 + weight)
            if alive >= self._pairs:
                unready /= 1 + weight
                if min(fullest, unready) < 1e-9:
                    break
        return Wait(*self._steady_knots(after_first_life=False)), unready

    def _steady_knots(self, *, after_first_life: bool) -> tuple[Knots, float]:
        life, pairs = self._life, self._pairs
        first, *others = islice(_rates_beside_dead(self._rates, self._dead), pairs)
        # `fullest` is the chance of `alive` halves given at most that many, by Engset's recursion.
        rate, fullest, passage = first, 1.0, 1 / first
        for alive, following in enumerate(others, 1):
            weight = fullest * rate * life / alive
            rate, fullest = following, weight / (1 + weight)
            passage = passage / (1 + weight) + 1 / (fullest * rate)
            if passage > FOREVER:
                return [(0.0, 0.0)], 0.0
        # Sets come in clumps, of which only the first ends a wait.
        clump = max(passage * fullest * rate, 1.0)
        often = life / passage
        brief = often / (4 + often)
        dead = 1 - rate / self._rates[pairs - 1]
        per_life = often * math.exp(
            (1 - 1 / clump) * (0.245 + 0.42 / pairs - 1.28 * brief * often / (1 + often))
            + 1.32 * dead * (1 - dead) * often / (0.1 + often)
        )
        # Memories that are nearly there finish early. After the first life there is also a lull
        # if free qubits set the pace: halves that were made close together expire together.
        early, bonus = 1 / (5 + often), 0.55 * brief * math.log(clump)
        lull = 0.48 * (1 - rate / first) ** 2 if after_first_life else 0.0
        lives = (early, early), (0.55, max(0.55 - lull, early)), (1.0, 1.0)
        knots = [(time * life, bonus + per_life * worth) for time, worth in lives]
        return [(0.0, 0.0), *knots], per_life / life


def _filling_knots(rates: Sequence[float], until: float) -> tuple[Knots, float]:
    """The knots before `until` of a sum of exponential stages, and the hazard that follows."""
    knots, slowest = [(0.0, 0.0)], min(rates)
    if len(rates) == 1:
        return knots, slowest
    mean, variance, third = stages(rates)
    spread = math.sqrt(variance)
    skew, hazard = third / variance / spread, 0.0
    for score, summed in _SCORES:
        before, so_far = knots[-1]
        if (time := mean + spread * gamma_at(score, skew)) > before:
            hazard = min((summed - so_far) / (time - before), slowest)
            if time >= until:
                break
            knots.append((time, so_far + hazard * (time - before)))
    return knots, hazard


def _rates_beside_dead(rates: Sequence[float], dead_ns: float) -> Iterator[float]:
    """The mean rate by usable halves, where each then keeps its qubit for `dead_ns` more."""

    def mean_rate(usable: int) -> float:
        mean = rate = rates[usable] if usable < len(rates) else 0.0
        fullest = 1.0
        for taken in range(usable + 1, len(rates) + 1):
            weight = fullest * rate * dead_ns / (taken - usable)
            if weight < 1e-4:
                break
            rate, fullest = rates[taken] if taken < len(rates) else 0.0, weight / (1 + weight)
            mean = mean / (1 + weight) + rate * fullest
        return mean

    if rates[0] >= (len(rates) - 0.5) * rates[-1]:  # Every qubit has an emitter, and acts alone.
        yield from map((1 / (1 + rates[-1] * dead_ns)).__mul__, rates)
        return
    usable, high = 0, mean_rate(0)
    while usable < len(rates):
        # Many dead halves make each mean costly, and the curve smooth enough to interpolate.
        steps = min(1 + int(high * dead_ns / 8), len(rates) - usable)
        usable += steps
        low, high = mean_rate(usable), high
        for step in range(steps):
            yield high + (low - high) * step / steps
        high = low

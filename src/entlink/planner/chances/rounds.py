"""The time to make pairs one by one, when each takes its qubit away for a fixed time.

Every qubit goes round: it waits for an emitter, attempts, and is held. With an emitter each the
qubits are independent, and the order ends when their successes add up. Qubits that share emitters
are treated alike, but staggered, and with a delay that is common to them all. The constants for
that are fitted to a simulation (benchmarks/planner/empty_link.py).

The unit of time here is the mean wait of one emitter for a success.
"""

import math
from itertools import pairwise

from entlink.planner.chances.duration import Duration, fitted, from_scores, stages

_SETTLED = 0.2
"""Rounds are ignored once the pauses between them are this many standard deviations."""
_CAUTION = 0.3
"""The fit for shared emitters is good to about this much of the common delay's spread."""
_RARE = 3e-4
_FAR = 8.0
"""A normal score that stands for certainty."""


class Rounds:
    """`cycle` is a qubit's mean time round in the steady state. `felt` is how much of a longer
    `hold` would be added to that: none, while qubits queue for emitters anyway.
    """

    def __init__(self, qubits: int, emitters: int, hold: float, cycle: float, felt: float) -> None:
        self.felt = felt
        self._qubits = qubits
        self._emitters = min(emitters, qubits)
        self._cycle = cycle
        self._chancy = chancy = max(cycle - felt * hold, 1.0)  # the part that attempts decide
        self._waiting = 1 - self._emitters / qubits  # the share that finds no emitter at first
        self._stagger = qubits / self._emitters - 1  # and over how long those start
        self._pause = max(cycle - 1 - self._stagger, 1e-9)  # until the second round begins
        # The variance that sharing adds to a round: in the steady state, and more in the first.
        self._steady = max(chancy**2 - 1, 0) / qubits
        self._crowded = max(((1 + self._stagger) ** 2 - 1) / qubits - self._steady, 0)

    def time_for(self, pairs: int, *, rough: bool) -> Duration:
        """A `rough` answer is far cheaper, and takes the order to end just after a pause."""
        if not (distinct := self.distinct(pairs)):
            return self._flowing(pairs)
        if rough:
            return self._flowing(pairs).plus(distinct * self._pause / 2)
        return self._in_rounds(pairs, distinct)

    def distinct(self, pairs: int) -> float:
        """How much is left of the pause between rounds, after that many pairs."""
        qubits = self._qubits
        pause = self._pause - self._widening((pairs - 1) // qubits)
        pause *= math.exp(-2 * math.pi**2 * pairs / qubits / self._cycle**2)  # by diffusion
        settled = pause < _SETTLED * math.sqrt(pairs) * self._chancy / qubits
        return 0.0 if settled else pause / self._pause

    def _widening(self, rounds: int) -> float:
        """How much more staggered the qubits are after queueing that often, up to the pause."""
        growth = 1.15 * math.sqrt(self._stagger) * rounds**0.68 / self._emitters
        return -self._pause * math.expm1(-growth / self._pause)

    @property
    def _saturation(self) -> float:
        """From 0 if emitters are soon to spare, to 1 if they never are."""
        return self._steady / max(self._steady + self._crowded, 1e-9)

    def _flowing(self, pairs: int) -> Duration:
        """By the asymptotes of renewal theory."""
        qubits, cycle, chancy = self._qubits, self._cycle, self._chancy
        staggered = self._waiting * self._stagger + self._widening((pairs - 1) // qubits)
        head_start = (cycle + 1 / cycle - staggered) / 2 - 1
        part, saturation = chancy / cycle, self._saturation
        mean = (pairs - (1 - part**2) / 2) * cycle / qubits - head_start
        variance = pairs * (chancy / qubits) ** 2 * (1 + saturation * (1 - saturation))
        phases = 1 / 12 + part**2 / 2 - 4 / 3 * part**3 + 3 / 4 * part**4
        variance += (qubits - 1) * phases * (cycle / qubits) ** 2 + 0.38 * self._crowded
        return Duration(mean, variance, 2 * variance * chancy / qubits)

    def _in_rounds(self, pairs: int, distinct: float) -> Duration:
        """By counting successes."""
        qubits, emitters = self._qubits, self._emitters
        rounds, last = (pairs - 1) // qubits, ((pairs - 1) % qubits + 1) / qubits
        widening = self._widening(rounds)
        guess = rounds * (self._cycle - 1) + (self._stagger + widening) * last
        reach = math.sqrt(rounds + 1) + (self._stagger + widening) / math.sqrt(qubits)
        times = from_scores(lambda time: self._score(pairs, time), guess + rounds + last, reach)
        if not self._waiting:
            return fitted(times)
        variance = (
            self._steady * (rounds * (0.33 + 0.85 * self._saturation) + last**2)
            + self._crowded * (distinct * last**2 + 0.09 * (1 - distinct))
            + 0.34 * widening / emitters
        )
        spread = math.sqrt(variance)
        delay = 0.6 * self._waiting / emitters + _CAUTION * spread
        return fitted(times, Duration(delay, variance, 2 * variance * min(1 / emitters, spread)))

    def _score(self, pairs: int, time: float) -> float:
        """The chance of having that many pairs by then, as a normal score."""
        fewest = (pairs - 1) // self._qubits
        more = [self._succeeded(fewest, time)]  # a qubit's chances of more than `fewest`, and so on
        while more[-1] > _RARE / self._qubits:
            more.append(self._succeeded(fewest + len(more), time))
        while fewest and more[0] < 1 - _RARE / self._qubits:
            fewest -= 1
            more.insert(0, self._succeeded(fewest, time))
        exactly = [max(this - that, 1e-12) for this, that in pairwise([1.0, *more, 0.0])]
        return _sum_score(exactly, self._qubits, pairs - fewest * self._qubits)

    def _succeeded(self, rounds: int, time: float) -> float:
        """The chance that a qubit has had its success of the round after that many."""
        widening, attempts = self._widening(rounds), stages(rounds + 1, 1)
        time -= rounds * (self._cycle - 1)
        late, overrun = attempts.overrun(time)
        if self._waiting:
            width = self._stagger + widening
            late += self._waiting * ((attempts.overrun(time - width)[1] - overrun) / width - late)
        return 1 - late


def _sum_score(chances: list[float], draws: int, least: int) -> float:
    """The normal score of `draws` counts, each distributed so, adding up to at least `least`.

    By the saddle point of Lugannani and Rice, in its form for whole numbers.
    """
    target, tilt = (least - 0.5) / draws, 0.0
    for _ in range(24):
        total = first = second = 0.0
        weight, factor, offset = 1.0, math.exp(tilt), -target
        for chance in chances:
            tilted = chance * weight
            total += tilted
            first += tilted * offset
            second += tilted * offset * offset
            weight, offset = weight * factor, offset + 1
        miss = first / total
        variance = max(second / total - miss**2, 1e-12)
        step = max(min(-miss / variance, 2.0), -2.0)
        if abs(step) < 0.01:
            break
        tilt += step
    squared = draws * (2 * (tilt * target - math.log(total)) + miss**2 / variance)
    tilt += step
    root = math.copysign(math.sqrt(max(squared, 0)), tilt)
    if 0.05 < abs(root) < _FAR and tilt:
        root += math.log(2 * math.sinh(tilt / 2) * math.sqrt(draws * variance) / root) / root
    return max(min(-root, _FAR), -_FAR)

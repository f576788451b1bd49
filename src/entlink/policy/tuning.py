"""Settings for links that trade rate against fidelity. Times are in nanoseconds.

A set is only as good as its oldest pair, so a later pair needs no longer life than that one has
left. The memory therefore works in rounds: a first half opens one, the setting rises while it runs,
and all its halves expire together at its end. Nothing expires within a round and none remembers
the last, which gives a closed form (benchmarks/policy/tuning.py, journal/tunable-links.md).
"""

import math
from collections.abc import Sequence
from functools import lru_cache

from entlink.model.physics import Calibration
from entlink.model.slot import Ramp
from entlink.model.time import SECOND
from entlink.policy import duration
from entlink.policy.duration import FOREVER, Cumulants, Wait
from entlink.policy.gathering import Gathering

_ROUNDS_TRACED = 8
_PROBES = 12
_GOLDEN = (math.sqrt(5) - 1) / 2


def work_by(ramp: Ramp, time: float) -> float:
    """How long the setting 1 would need for what a round has done after `time`."""
    return time * (ramp.first + (ramp.last - ramp.first) * time / (2 * ramp.rise_ns))


def time_for(ramp: Ramp, work: float) -> float:
    rise = 2 * (ramp.last - ramp.first) * work / ramp.rise_ns
    return 2 * work / (ramp.first + math.sqrt(ramp.first**2 + rise))


class Rounds:
    """A `Gathering` for a rising `Ramp`, given the rates at the setting 1.

    Its halves are reset `dead_ns` after a round. A memory that has been idle for longer than a
    round is at an unknown point of one, and counts as at the worst: just expired.
    """

    def __init__(self, rates: Sequence[float], ramp: Ramp, dead_ns: float) -> None:
        self._ramp, self._dead = ramp, dead_ns
        opening, cycle = rates[0] * ramp.first, ramp.rise_ns + dead_ns
        steps = 12 + int(3 * math.sqrt(len(rates)))
        step, filling = cycle / steps, duration.stages(rates[1:])
        summed = duration.stages_hazard(rates[1:], work_by(ramp, ramp.rise_ns))
        # The chance that a round has no set yet: a gamma's shape, scaled to end at the true value.
        works = (work_by(ramp, min(step * (i + 1), ramp.rise_ns)) for i in range(steps))
        shape = [-math.log(max(duration.risk(*filling, work), 1e-300)) for work in works]
        opened = [1.0, *(math.exp(-summed * (h / shape[-1] if shape[-1] else 1)) for h in shape)]
        # The same from an empty memory follows it with an exponential lag, and a failed round
        # leads back to an empty memory.
        stays, lag = math.exp(-opening * step), -math.expm1(-opening * step) / (opening * step)
        knots, empty, fails = [(0.0, 0.0)], 1.0, math.exp(-summed)
        for i in range(1, steps * _ROUNDS_TRACED + 1):
            empty = stays * empty + (lag - stays) * opened[i - 1] + (1 - lag) * opened[i]
            opened.append(fails * empty)
            knots.append((i * step, max(-math.log(max(empty, 1e-300)), knots[-1][1])))
            if empty < 1e-6:
                break
        # In the long run, a hazard h makes up for each failure: fails × E[exp(h × round)] = 1.
        y = 0.0  # −ln(1 − h / opening), by Newton's method
        for _ in range(8):
            short = summed - y + opening * cycle * math.expm1(-y)
            y += short / (1 + opening * cycle * math.exp(-y))
        self._wait = Wait(knots, -opening * math.expm1(-y))

    def risk(self, limit: float, elapsed: float = 0.0, idle_ns: float = 0.0) -> float:
        delay, time, chance = self._state(elapsed, idle_ns)
        return chance * self._wait.risk(limit - delay, time) if limit >= delay else 1.0

    def left(self, elapsed: float = 0.0, idle_ns: float = 0.0) -> Cumulants:
        delay, time, chance = self._state(elapsed, idle_ns)
        mean, variance, third = self._wait.left(time, chance)
        return delay + mean, variance, third

    def _state(self, elapsed: float, idle_ns: float) -> tuple[float, float, float]:
        """A delay before the wait, how far along that is, and the chance that it is not over."""
        if idle_ns > self._ramp.rise_ns:
            return self._dead, 0.0, 1.0
        idle_ns = max(idle_ns, 0)
        if elapsed > 0:
            return 0.0, idle_ns + elapsed, 1.0
        return 0.0, idle_ns, self._wait.risk(idle_ns, 0)


def tune(
    link: Calibration,
    pairs: int,
    min_fidelity: float,
    margin_ns: float,
    dead_ns: float = 0,
    rate: float = 1,
) -> tuple[Ramp, Gathering | Rounds] | None:
    """The ramp with the least mean time to a set, and that time. None if no setting will do.

    Each pair stays above `min_fidelity` for `margin_ns` after it expires, and keeps its qubit
    for `dead_ns`. The ramp is safe throughout, as the highest setting is concave in the life.
    """
    free, last = link.qubits, link.highest_setting(min_fidelity, margin_ns + 1)
    if pairs > free or last <= 0:
        return None
    emitter_rate = link.emitter_rate * rate / SECOND
    every = [min(link.emitters, free - taken) * emitter_rate for taken in range(free)]
    rates, fastest = every[:pairs], [each * last for each in every]
    usable_ns = max(int(link.at(last).life_ns(min_fidelity) - margin_ns), 1)
    constant = Gathering(fastest[:pairs], usable_ns, usable_ns + dead_ns, fastest[pairs:])
    mean, variance, _ = duration.stages(rates[1:])
    spread = math.sqrt(variance)
    longest = min(link.at(0).life_ns(min_fidelity) - margin_ns, 2 * (mean + 15 * spread) / last)
    if longest <= usable_ns:
        return Ramp(last, last, usable_ns), constant

    def probe(log_ns: float) -> tuple[float, Ramp]:
        length = int(math.exp(log_ns))
        ramp = Ramp(link.highest_setting(min_fidelity, margin_ns + length), last, length, pairs)
        if not 0 < ramp.first < last:
            return math.inf, ramp
        work = work_by(ramp, length)
        wins = max(-math.expm1(-duration.stages_hazard(rates[1:], work)), 1e-300)
        # A round ends with its set or its time. Near enough, the work that a set takes is normal.
        z = (work - mean) / spread
        cut = math.exp(-z * z / 2) / math.sqrt(2 * math.pi) - z * math.erfc(z / math.sqrt(2)) / 2
        busy = time_for(ramp, max(mean - spread * cut, 0)) + (1 - wins) * dead_ns
        return (1 / (rates[0] * ramp.first) + busy) / wins, ramp

    low, high = math.log(max(usable_ns, min(mean / last, longest / 8))), math.log(longest)
    inner = low + _GOLDEN * (high - low)
    best = probe(inner)
    for _ in range(_PROBES):  # A golden-section search. It prefers longer hopeless rounds.
        other = low + high - inner
        if ((found := probe(other))[0], -other) < (best[0], -inner):
            inner, other, best = other, inner, found
        low, high = (other, high) if other < inner else (low, other)
    if best[0] >= min(constant.left()[0], FOREVER):
        return Ramp(last, last, usable_ns), constant
    return best[1], Rounds(rates, best[1], dead_ns)


@lru_cache(maxsize=256)
def fastest(
    link: Calibration,
    pairs: int,
    min_fidelity: float,
    margin_ns: float,
    dead_ns: float,
    rate: float,
) -> tuple[float, float]:
    """The first setting for sets of this size, and `Emitters.rise`, given about what margin.

    The line runs on to the highest setting at the end of the first pair's life, so that it is safe
    wherever the true margin ends the round.
    """
    margin_ns = min(margin_ns, link.at(0).life_ns(min_fidelity) / 4)
    tuned = tune(link, pairs, min_fidelity, margin_ns, dead_ns, rate) if pairs > 1 else None
    if tuned and tuned[0].first < tuned[0].last:
        first = tuned[0].first
        life_ns = link.at(first).life_ns(min_fidelity)
        return first, (link.highest_setting(min_fidelity) / first - 1) / life_ns
    # A margin takes half of a life at most.
    setting = link.highest_setting(min_fidelity, 2 * margin_ns)
    return setting or link.highest_setting(min_fidelity) / 2, 0.0

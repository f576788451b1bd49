"""How long the hardware takes to serve one order that has the link to itself."""

import math
from collections.abc import Sequence

from entlink.model.physics import Calibration
from entlink.model.time import SECOND
from entlink.planner.chances.duration import (
    FOREVER,
    INSTANT,
    NEGLIGIBLE,
    Duration,
    mixture,
    sooner,
    stages,
    uneven_mixture,
)
from entlink.planner.chances.rounds import Rounds

MAX_EXPIRY_STEPS = 8
"""Beyond this many stored halves, neighbours are taken to expire with the oldest among them."""
_UNLIKELY = 1e-4
_UNEVEN = 2
"""A steady wait of this many standard deviations of a first try is a case of its own."""


class Source:
    """A link's emitters. `qubits` is always how many are left to the order in question."""

    def __init__(self, calibration: Calibration) -> None:
        self.qubits = calibration.qubits
        self.emitters = calibration.emitters
        self.emitter_rate = calibration.emitter_rate / SECOND
        self.full_rate = self.rate(self.qubits)

    def rate(self, qubits: float) -> float:
        """Successes a nanosecond with this many qubits free."""
        return self.emitter_rate * (qubits if qubits < self.emitters else self.emitters)

    def fill(self, pairs: int, qubits: int) -> Duration:
        """The time to store `pairs` if none decays or leaves: exponential stages."""
        at_full_rate = min(max(qubits - self.emitters + 1, 0), pairs)
        mean, variance, third, _ = stages(at_full_rate, self.emitters)
        for free in range(qubits - pairs + 1, qubits - at_full_rate + 1):
            mean += 1 / free
            variance += 1 / (free * free)
            third += 2 / (free * free * free)
        unit = 1 / self.emitter_rate
        return Duration(mean * unit, variance * unit**2, third * unit**3)

    def together(
        self,
        pairs: int,
        qubits: int,
        life_ns: float,
        expiries: Sequence[float] = (),
        drop_ns: float = 0,
    ) -> Duration:
        """The time until `pairs` are alive at once, given when those now stored will expire.

        For one lifetime only the stored halves can expire, and each that does adds a stage. An
        order still waiting after that has forgotten its start, and completes at a steady rate.
        An expired half keeps its qubit for `drop_ns` more.
        """
        if pairs > qubits or life_ns <= 0:
            return FOREVER
        if len(expiries) >= pairs:
            return INSTANT
        finish = self.fill(pairs - len(expiries), qubits - len(expiries))
        if pairs == 1:
            return finish
        # `waiting` is the chance that the order is still open, and `finish` its end if so.
        waiting, cases = 1.0, [(1.0, finish)]
        stride = len(expiries) // MAX_EXPIRY_STEPS + 1
        last_rate = self.rate(qubits - pairs + 1)
        for index in range(0, len(expiries), stride):
            expiry = max(expiries[index], 0.0)
            chance, late = finish.past(expiry)
            if waiting * chance < _UNLIKELY:
                break
            waiting *= chance
            lost = min(stride, len(expiries) - index)
            missing = min((late.mean - expiry) * last_rate + (lost - 1) / 2, pairs - 1)
            finish = late.then(stages(lost, self.rate(qubits - pairs + 1 + missing)))
            cases += (-waiting, late), (waiting, finish)
        chance, late = finish.past(life_ns)
        finish = mixture(cases)
        if not (waiting := waiting * chance):
            return finish
        wait_ns = self.steady_wait(pairs, qubits, life_ns, drop_ns)
        steady = stages(1, 1 / wait_ns).plus(life_ns)
        mix = uneven_mixture if wait_ns**2 > _UNEVEN**2 * finish.variance else mixture
        return mix(((1.0, finish), (-waiting, late), (waiting, steady)))

    def one_by_one(
        self,
        pairs: int,
        qubits: int,
        occupied_ns: float,
        doubt_ns: float = 0,
        *,
        rough: bool = False,
    ) -> Duration:
        """The time to make `pairs` that each take a qubit away for `occupied_ns`.

        That time may be off by about `doubt_ns`, for all of them alike.
        """
        if qubits < 1:
            return FOREVER
        # At worst each round of the qubits waits until all of the last one are back.
        rounds, rest = divmod(pairs - 1, qubits)
        at_worst = self.fill(rest + 1, qubits)
        if rounds:
            mean, variance, third, _ = self.fill(qubits, qubits).plus(occupied_ns)
            variance += rounds * doubt_ns**2
            at_worst = at_worst.then(Duration(rounds * mean, rounds * variance, rounds * third))
        elif rest <= max(qubits - self.emitters, 0) or at_worst.exceeds(occupied_ns) < _UNLIKELY:
            return at_worst
        cycling = self.rounds(qubits, occupied_ns)
        work = cycling.time_for(pairs, rough=rough).scaled(1 / self.emitter_rate)
        work = work.then(Duration(0, (rounds * cycling.felt * doubt_ns) ** 2))
        return sooner(work, at_worst)

    def rounds(self, qubits: int, occupied_ns: float) -> Rounds:
        cycle_ns = qubits / self.throughput(qubits, occupied_ns)
        step_ns = cycle_ns / 1000
        felt = (qubits / self.throughput(qubits, occupied_ns + step_ns) - cycle_ns) / step_ns
        rate = self.emitter_rate
        return Rounds(qubits, self.emitters, occupied_ns * rate, cycle_ns * rate, felt)

    def throughput(self, qubits: int, occupied_ns: float) -> float:
        """Pairs a nanosecond in the steady state of `one_by_one`."""
        if qubits <= self.emitters:
            return qubits / (occupied_ns + 1 / self.emitter_rate)
        away = self.rate(qubits) * occupied_ns  # if the emitters never lack a qubit
        if away + 6 * math.sqrt(away) + 6 < qubits - self.emitters:
            return self.rate(qubits)
        # Engset's recursion, from the state with every qubit taken down to that with none.
        flow, fullest = 0.0, 1.0
        for free in range(1, qubits + 1):
            rate = self.rate(free)
            weight = fullest * (qubits - free + 1) / (rate * max(occupied_ns, 1))
            fullest = weight / (1 + weight)
            flow += (rate - flow) * fullest
            if fullest < NEGLIGIBLE:
                break
        return flow

    def steady_wait(self, pairs: int, qubits: int, life_ns: float, drop_ns: float) -> float:
        """The mean wait for a set in a memory whose halves are of all ages.

        The count of live halves is taken as a birth-death chain, whose passage time from its
        stationary state has a closed form. Real lifetimes are fixed and not exponential; the fitted
        factors correct for that, to about 3% (benchmarks/planner/steady_wait.py).
        """
        wait, fullest = 0.0, 1.0  # `fullest`: the chance of `stored` halves, given at most that
        for stored in range(pairs):
            rate = self._rate_beside_expired(qubits - stored, drop_ns)
            wait += 1 / (fullest * rate)
            if wait > FOREVER.mean:
                return FOREVER.mean
            if stored < pairs - 1:
                weight = fullest * rate * life_ns / (stored + 1)
                fullest = weight / (1 + weight)
                wait /= 1 + weight
        last_rate = self.rate(qubits - pairs + 1)
        last = last_rate * life_ns
        wait = max(wait, 1 / self.full_rate)
        wait *= (1 + life_ns / wait) ** 0.132 * math.exp(-0.229 * last / (1 + last))
        # A short wait mostly starts near a set, and ends before many halves have expired.
        return float(wait * (rate / last_rate) ** (1.6 * life_ns / (life_ns + wait)))

    def _rate_beside_expired(self, qubits: int, drop_ns: float) -> float:
        """Some of the qubits that have no live half still have an expired one."""
        free = qubits / (1 + self.emitter_rate * drop_ns)
        borderline = abs(qubits - self.emitters * (1 + self.emitter_rate * drop_ns)) < 2
        return self.throughput(qubits, drop_ns) if borderline else self.rate(free)

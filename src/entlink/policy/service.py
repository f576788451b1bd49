"""How long a link takes over one order, by itself and beside qubits that others hold."""

import math
from bisect import insort
from collections.abc import Callable
from functools import lru_cache, partial
from typing import NamedTuple

from entlink.model.slot import Ramp
from entlink.policy.duration import FOREVER, Cumulants, risk, stages
from entlink.policy.gathering import Gathering
from entlink.policy.tuning import Rounds

Holds = list[tuple[float, int]]
"""When qubits are free again, and how many: soonest first."""

_EXACT_UP_TO = 20
"""So many qubits are reckoned with one by one. A larger memory takes little longer, in lots."""


class Emitters(NamedTuple):
    """A link's source of pairs, as it is seen to work."""

    qubits: int
    emitters: int
    rate: float
    """Successes a nanosecond from one emitter."""
    rise: float = 0.0
    """If the link works in rounds, the part by which `rate` grows in each nanosecond of a round."""

    def faster(self, factor: float) -> "Emitters":
        return self._replace(rate=self.rate * factor)

    def rate_beside(self, held: float) -> float:
        return max(min(self.emitters, self.qubits - held), 0) * self.rate


class Work(NamedTuple):
    """The link time that an order takes."""

    time: Cumulants
    leaves: Holds
    """The qubits that the order holds afterwards, timed from its end."""
    gathering: Gathering | Rounds | None = None
    """For a set, the exact law of that time, before it is put off by `shift` and stretched."""
    shift: float = 0.0
    stretch: float = 1.0

    def risk(self, limit: float) -> float:
        """The chance of taking longer, on an idle link with an empty memory."""
        return self.gathering.risk(limit) if self.gathering else risk(*self.time, limit)


@lru_cache(maxsize=64)
def _rates(source: Emitters) -> list[float]:
    """The link's rate beside each number of taken qubits."""
    few = min(source.emitters, source.qubits)
    most = [few * source.rate] * (source.qubits - few)
    return most + [free * source.rate for free in range(few, 0, -1)]


def _interpolated(function: Callable[[int], float], free: int, most: int) -> float:
    """A dear function of the free qubits, worked out at only four counts for each doubling."""
    if free <= _EXACT_UP_TO or free == most:
        return function(free)
    step = 1 << free.bit_length() - 3
    low = free - free % step
    high, at_low = min(low + step, most), function(low)
    return at_low + (function(high) - at_low) * (free - low) / (high - low)


@lru_cache(maxsize=256)
def gathering(
    source: Emitters, held: int, pairs: int, usable_ns: int, cutoff_ns: int
) -> Gathering | Rounds:
    rates = _rates(source)[held:]
    if source.rise and usable_ns > 0:
        ramp = Ramp(1, 1 + source.rise * usable_ns, usable_ns, pairs)
        return Rounds(rates[:pairs], ramp, cutoff_ns - usable_ns)
    return Gathering(rates[:pairs], usable_ns, cutoff_ns, rates[pairs:])


def set_work(
    source: Emitters, pairs: int, usable_ns: int, cutoff_ns: int, kept_ns: float, holds: Holds
) -> Work:
    """Held qubits slow the set down until they are free, which puts its end off."""
    alone = gathering(source, 0, pairs, usable_ns, cutoff_ns)
    mean, variance, third = alone.left()
    held, at, left, speed = sum([count for _, count in holds]), 0.0, mean, 1.0
    most = source.qubits - pairs

    def speed_with(spare: int) -> float:
        return mean / gathering(source, most - spare, pairs, usable_ns, cutoff_ns).left()[0]

    for free_at, count in holds:
        if 2 * free_at < min(mean, usable_ns):  # The set has just begun, and needs few qubits.
            made = min(source.rate_beside(0) * free_at, pairs) / 2
            speed = source.rate_beside(held + made) / source.rate_beside(made)
        elif held <= most:
            speed = _interpolated(speed_with, most - held, most)
        else:
            speed = 0.0
        if speed * (free_at - at) > left:
            break
        held, at, left, speed = held - count, free_at, left - speed * (free_at - at), 1.0
    end, stretch = at + left / speed, 1 / speed
    time = end, variance * stretch**2, third * stretch**3
    return Work(time, [(kept_ns, pairs)], alone, end - mean * stretch, stretch)


def given_up(work: Work, source: Emitters, pairs: int, holds: Holds, deadline_ns: int) -> Work:
    """A set that comes at the first try or hardly ever takes no longer than its deadline."""
    assert work.gathering is not None
    late = work.gathering.risk(deadline_ns)
    mean, variance, third = stages([source.rate_beside(taken) for taken in range(pairs)])
    mean = min(mean + max([at for at, _ in holds], default=0), deadline_ns)
    more = deadline_ns - mean
    time = mean + late * more, variance + late * (1 - late) * more**2, third + late * more**3
    return work._replace(time=time)


def one_by_one_work(source: Emitters, pairs: int, kept_ns: float, holds: Holds) -> Work:
    """Each pair keeps a qubit for `kept_ns`."""
    work = _following(source, pairs, kept_ns, holds)
    if pairs <= source.qubits:
        return work
    in_lots = pairs + -pairs % source.qubits % _lot(source.qubits)
    (mean, variance, third), part = work.time, _left_to_chance(source, in_lots, kept_ns)
    # A pair that waits both for a qubit and for luck comes later than either would on average.
    # With few emitters that is most so where the two waits are alike. The factors are fitted.
    load, shared = (
        source.rate_beside(0) * kept_ns / source.qubits,
        1 - source.emitters / source.qubits,
    )
    alike = (load if load < 1 else 1 / load) ** 3
    later = 0.2 * (1 - part) ** 3 + shared * (0.4 * (1 - part) + 0.5 * alike)
    mean += math.sqrt(variance * part) * later
    return Work((mean, variance * part, third * part**1.5), work.leaves)


@lru_cache(maxsize=256)
def _left_to_chance(source: Emitters, pairs: int, kept_ns: float) -> float:
    """The part of the variance that is luck. A wait for a held qubit has none."""
    mean, variance, _ = _following(source, pairs, kept_ns, []).time
    attempting_ns = (_following(source.faster(0.8), pairs, kept_ns, []).time[0] - mean) * 4
    return min(1.2 * attempting_ns / source.rate_beside(0) / variance, 1)


def _lot(count: int) -> int:
    """How many of so many pairs or qubits are reckoned with at once."""
    return 1 if count <= _EXACT_UP_TO else 2 * count // _EXACT_UP_TO


def _following(source: Emitters, pairs: int, kept_ns: float, holds: Holds) -> Work:
    """The first pairs are followed lot by lot. Later rounds of the whole memory are alike."""
    qubits, emitters, rate, _ = source
    busy, held = [(free_at, count, False) for free_at, count in holds], sum([c for _, c in holds])
    followed = to_go = min(pairs, qubits + (pairs - 1) % qubits + 1)
    largest, lot, room = _lot(min(pairs, qubits)), 1, float(qubits)
    at = variance = third = 0.0
    while to_go:
        while held >= qubits:
            at, held = max(busy[0][0], at), held - busy.pop(0)[1]
        if largest > 1:  # Lots shrink where the rate falls steeply, and towards the order's end.
            free = qubits - held
            lot = min(largest, max(free - emitters, free // 2, 1), (to_go + 1) // 2)
            # The lot's own first pairs keep some qubits from the rest of it.
            room = qubits - min((lot - 1) / 2, source.rate_beside(held) * kept_ns)
        left = float(lot)
        while busy and (made := min(emitters, room - held) * rate * (busy[0][0] - at)) <= left:
            at, left, held = max(busy[0][0], at), left - max(made, 0), held - busy.pop(0)[1]
        wait = 1 / (min(emitters, room - held) * rate)
        at, variance, third = at + left * wait, variance + lot * wait**2, third + 2 * lot * wait**3
        insort(busy, (at + kept_ns - (lot - 1) / 2 * wait, lot, True))
        held, to_go = held + lot, to_go - lot
    leaves = [(free_at - at, count) for free_at, count, own in busy if own]
    if rest := pairs - followed:
        others = [(free_at - at, count) for free_at, count, own in busy if not own]
        steady_rate = partial(_steady_rate, source, kept_ns)
        wait, free, since = 1 / steady_rate(qubits), qubits - sum([c for _, c in others]), 0.0
        left = rest * wait
        for free_at, count in others:  # A hold slows the order only until either of them ends.
            speed = wait * _interpolated(steady_rate, free, qubits)
            slowed_ns = min(free_at - since, left / speed)
            at, left = at + (1 - speed) * slowed_ns, left - speed * slowed_ns
            free, since = free + count, free_at
        at += rest * wait
        variance, third = variance + rest * wait**2, third + 2 * rest * wait**3
    return Work((at, variance, third), leaves)


def speed_beside(holds: Holds, qubits: int, emitters: int, for_ns: float) -> float:
    """The part of a link's rate that held qubits leave, on average over that time."""
    held, at, lost_ns = sum([count for _, count in holds]), 0.0, 0.0
    for free_at, count in holds:
        until, idle = min(free_at, for_ns), 1 - max(qubits - held, 0) / emitters
        held, at, lost_ns = held - count, until, lost_ns + (until - at) * max(idle, 0)
    return max(1 - lost_ns / for_ns, 1e-3)


def measured_work(source: Emitters, pairs: float, holds: Holds) -> Work:
    held, at, left = sum([count for _, count in holds]), 0.0, pairs
    for free_at, count in holds:
        if (made := source.rate_beside(held) * (free_at - at)) > left:
            break
        held, at, left = held - count, free_at, left - made
    wait = 1 / source.rate_beside(held)
    return Work((at + left * wait, pairs * wait**2, 2 * pairs * wait**3), [])


@lru_cache(maxsize=256)
def _steady_rate(source: Emitters, kept_ns: float, free: int) -> float:
    """The rate of `free` qubits once as many come back as are taken: Engset's system.

    Only the numbers of taken qubits that are near the likeliest need to be visited.
    """
    held, load = source.qubits - free, source.rate * kept_ns
    if source.emitters >= free:
        return max(free * source.rate / (1 + load), 1 / FOREVER)
    likeliest = min(source.emitters * load, free * load / (1 + load))
    reach = _EXACT_UP_TO + 3 * math.sqrt(likeliest)
    fewest = max(int(likeliest - reach), 0)
    rate, fullest = source.rate_beside(held + fewest), 1.0
    mean_rate = rate
    for taken in range(fewest + 1, min(int(likeliest + reach), free) + 1):
        weight = fullest * rate * kept_ns / taken
        rate, fullest = source.rate_beside(held + taken), weight / (1 + weight)
        mean_rate += (rate - mean_rate) * fullest
    return max(mean_rate, 1 / FOREVER)


def power_of_two(ns: float) -> int:
    return 1 << math.ceil(math.log2(max(ns, 1)))

"""How many `together` orders a link's photons allow, whatever software runs it."""

import math
import random
from collections import deque
from functools import lru_cache

from msgspec import Struct

from entlink.model.orders import Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS, SECOND
from entlink.policy.tuning import tune

SETS = 4000
MAX_STEPS = 2_000_000
"""Ends the estimate early where sets almost never complete."""


class Limit(Struct, frozen=True):
    sets_per_s: float
    chance: float
    """Of one set within the deadline, starting from an empty memory."""


def physical_limit(link: Calibration, terms: Terms) -> Limit:
    """What a controller with no delay achieves when another order is always waiting."""
    if link.best_fidelity is not None:
        return _tuned_limit(link, terms)
    life_ms = round(link.life_ns(terms.min_fidelity) / MS, 1)
    if life_ms <= 0 or terms.pairs > link.qubits:
        return Limit(0, 0)
    return _estimate(
        link.qubits,
        link.emitters,
        link.emitter_rate,
        life_ms / 1000,
        terms.pairs,
        terms.hold_ms / 1000,
        terms.deadline_ms / 1000,
    )


@lru_cache(maxsize=1024)
def _estimate(
    qubits: int,
    emitters: int,
    emitter_rate: float,
    life_s: float,
    pairs: int,
    hold_s: float,
    deadline_s: float,
) -> Limit:
    rng = random.Random(0)
    total_s, sets, in_time, steps = 0.0, 0, 0, 0
    while sets < SETS:
        now = 0.0
        expiries: deque[float] = deque()
        while len(expiries) < pairs:
            if (steps := steps + 1) > MAX_STEPS:
                return Limit(sets / (total_s + now), in_time / max(sets, 1))
            held = pairs if now < hold_s else 0
            attempting = min(emitters, qubits - held - len(expiries))
            herald = now + rng.expovariate(emitter_rate * attempting) if attempting else math.inf
            change = hold_s if held else expiries[0] if expiries else math.inf
            now = max(now, min(herald, change))
            if herald < change:
                expiries.append(now + life_s)
            elif not held:
                expiries.popleft()
        total_s += now
        sets += 1
        in_time += now <= deadline_s
    return Limit(sets / max(total_s, sets * _least_s(qubits, pairs, hold_s)), in_time / sets)


def _least_s(qubits: int, pairs: int, hold_s: float) -> float:
    """Only the last set's hold is simulated, but one that outlasts the next set fills memory."""
    return hold_s / (qubits // pairs)


@lru_cache(maxsize=1024)
def _tuned_limit(link: Calibration, terms: Terms) -> Limit:
    """By the best rule that we know: each pair is made to last just as long as the first one.

    The last pair needs no life at all. Successes at the highest setting are thinned to that.
    """
    pairs, least, hold_s = terms.pairs, terms.min_fidelity, terms.hold_ms / 1000
    if (tuned := tune(link, pairs, least, 0)) is None:
        return Limit(0, 0)
    ramp, top = tuned[0], link.highest_setting(least)
    if ramp.first == ramp.last:
        return physical_limit(link.at(link.highest_setting(least, MS / 10) or top), terms)
    rng, fastest = random.Random(0), link.emitters * link.emitter_rate * top
    total_s, sets, in_time, now, alive, expires = 0.0, 0, 0, 0.0, 0, 0.0
    for _ in range(MAX_STEPS):
        now += rng.expovariate(fastest)
        if not alive or now > expires:
            alive, expires = 0, now + ramp.rise_ns / SECOND
        setting = link.highest_setting(least, (expires - now) * SECOND * (alive < pairs - 1))
        attempting = min(link.emitters, link.qubits - alive - pairs * (now < hold_s))
        alive += rng.random() * link.emitters * top < attempting * setting
        if alive == pairs:
            in_time += now <= terms.deadline_ms / 1000
            total_s, sets, now, alive = total_s + now, sets + 1, 0.0, 0
            if sets == SETS:
                break
    total_s = max(total_s + now, sets * _least_s(link.qubits, pairs, hold_s))
    return Limit(sets / total_s, in_time / max(sets, 1))

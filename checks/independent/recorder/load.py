"""Who orders what, and how often. Everything is drawn from the caller's seeded generator."""

import math
import zlib
from random import Random

from msgspec import to_builtins

from entlink import Terms

from .network import SPOKE

Z, X, Y, TILTED = [0.0, 0.0], [math.pi / 2, 0.0], [math.pi / 2, math.pi / 2], [1.0, 0.6]
SENSING = {"mode": "keep", "pairs": 8, "min_fidelity": 0.9, "deadline_ms": 200, "together": True}

# `flood` offers the network's first link twice what it can make, and `modest` shares that link.
ORDERS_PER_S = {"sensor": 12, "key": 0.7, "raw": 4, "flood": 50, "modest": 2}
HEIR, OPERATOR, HEIR_ORDERS_PER_S = "heir", "operator", 6
HEIR_BASES = [[*Z, 1.0], [*X, 1.0]]
CONTESTANTS = ("flood", "modest")
AT_SPOKES = ("sensor", "key", "sensor", "raw", "sensor")  # one each, in turn


def apps_at(node: str, first_link: str) -> list[str]:
    if (number := node.partition(SPOKE)[2]).isdigit():
        return [AT_SPOKES[int(number) % len(AT_SPOKES)]]
    return [app for app in ORDERS_PER_S if app not in CONTESTANTS or node in first_link.split(":")]


def rate(app: str, node: str, first_link: str, rng: Random) -> float:
    if app in (HEIR, OPERATOR):
        return HEIR_ORDERS_PER_S * (app == HEIR)
    if app in CONTESTANTS:
        return ORDERS_PER_S[app] * (node == first_link.split(":")[CONTESTANTS.index(app)])
    return ORDERS_PER_S[app] * rng.choice([0.3, 1, 2])


def terms(app: str, calibration: dict, rng: Random) -> dict:
    usual = {"together": False, "hold_ms": 0, "confidence": 0.95}
    if app in CONTESTANTS:
        return usual | SENSING | {"hold_ms": 5}
    if app == HEIR:
        return _easy(calibration, rng)
    if app == "key" or (app == "raw" and rng.random() < 0.15):
        return usual | _stream(calibration, rng)
    return usual | _stored(calibration, rng)


def with_time_to_use(terms: dict, rng: Random) -> dict:
    """Half of the orders that hold their qubits also want them good for a part of that time."""
    if terms["hold_ms"] and rng.random() < 0.5:
        return terms | {"use_within_ms": terms["hold_ms"] * rng.choice([0.1, 0.5, 1])}
    return terms


def _stored(calibration: dict, rng: Random) -> dict:
    """From easy to hopeless, with many close to what the link can do."""
    return {
        "mode": "keep",
        "pairs": rng.choice([1, 1, 2, 3, 4, 8, 8, 24]),
        "min_fidelity": round(calibration["fidelity"] - rng.choice([0.02, 0.07, 0.07, 0.3]), 3),
        "deadline_ms": rng.choice([30, 200, 200, 500, 1500, 3000]),
        "together": rng.random() < 0.5,
        "hold_ms": rng.choice([0, 10, 30, 100]),
        "confidence": rng.choice([0.5, 0.9, 0.95, 0.95]),
    }


def _easy(calibration: dict, rng: Random) -> dict:
    """An order of any kind that is likely to get in, and to last through a fault."""
    kind = rng.choices(["set", "one by one", "measure", "standing"], [8, 3, 3, 1])[0]
    if kind == "standing":
        terms = Terms.standing(rng.choice([1, 2]), 0.7, *rng.choice([(100, 5), (100, 30)]))
    elif kind == "measure":
        terms = Terms(**_stream(calibration, rng) | {"deadline_ms": rng.choice([2000, 15_000])})
    elif kind == "set":
        terms = Terms("keep", rng.choice([1, 4]), 0.8, rng.choice([300, 1500]), True, 20)
    else:
        terms = Terms("keep", rng.choice([5, 20]), 0.8, 4000, False, 20)
    return to_builtins(terms)


def _stream(calibration: dict, rng: Random) -> dict:
    per_s = calibration["emitters"] * calibration["attempt_hz"] * calibration["success_prob"]
    return {
        "mode": "measure",
        "pairs": max(1, round(per_s * rng.choice([0.01, 0.1, 0.5, 1.5]))),
        "min_fidelity": 0.9,
        "deadline_ms": rng.choice([2000, 15_000, 40_000]),
    }


def bases(rng: Random) -> list[list[float]]:
    """Rows of theta, phi and weight."""
    return [[*axis, rng.choice([1.0, 3.0])] for axis in rng.sample([Z, X, Y, TILTED], 3)]


def shared_basis(pair_id: str) -> list[float]:
    """Both ends draw the same basis from the pair's ID, with no message."""
    return [Z, X, Y, TILTED][zlib.crc32(pair_id.encode()) % 4]

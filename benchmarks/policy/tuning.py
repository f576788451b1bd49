"""What each rule for a tunable link gives, and how true the chosen rule's stated times are.

python -m benchmarks.policy.tuning [--links 150] [--runs 100000]

The sensing order is 8 pairs of 0.9 within 195 ms. Ratios are as in benchmarks/policy/gathering.py.
"""

import argparse
import math
import timeit
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random

import numpy as np
from msgspec.structs import replace

from benchmarks.policy.gathering import WORKERS, compare, report
from entlink.model.physics import Calibration
from entlink.model.time import MS, SECOND
from entlink.policy.tuning import Rounds, tune

PAIRS, MIN_FIDELITY, LIMIT_NS, HOLD_NS = 8, 0.9, 195 * MS, 5 * MS
CONSTANTS = {"good": {1: 4.1, 3: 4.0}, "weak": {1: 2.9, 3: 2.7}}
TABLES = {
    "good": {
        1: (3.9, 4.0, 4.1, 4.2, 4.3, 4.5, 4.6, 5),
        3: (3.8, 3.9, 4.0, 4.1, 4.2, 4.4, 4.5, 5),
    },
    "weak": {
        1: (1.2, 1.9, 2.2, 2.6, 3.1, 3.6, 4.1, 5),
        3: (1.2, 1.6, 1.9, 2.2, 2.8, 3.2, 3.8, 5),
    },
}
"""The best that a search found, by link and margin in ms. Settings are capped at the highest."""


def hardware(qubits, life_ms):
    return Calibration(qubits, qubits, 10, 100_000, 1e-4, 0.98, life_ms / math.log(0.73 / 0.65), 1)


def by_count(link, table, margin_ns):
    """A rule gives the setting and expiry of a success, from the halves alive and the oldest."""
    settings = np.minimum(table, link.highest_setting(MIN_FIDELITY, margin_ns))
    lives = np.array([link.at(m).life_ns(MIN_FIDELITY) - margin_ns for m in settings])
    return lambda now, alive, _: (settings[alive], now + np.maximum(lives[alive], 1))


def by_ramp(ramp):
    def rule(now, alive, oldest):
        expiry = np.where(alive > 0, oldest, now + ramp.rise_ns)
        left = (expiry - now) / ramp.rise_ns
        return np.where(left > 0, ramp.last - (ramp.last - ramp.first) * left, 0), expiry

    return rule


def simulate(link, free, pairs, rule, top, runs, rng, idle_ns=0.0, *, hold_ns=0, dead_ns=0):
    """The waits for a set, by thinning successes at the setting `top`."""
    fastest = min(link.emitters, free) * link.attempt_hz * link.success_prob * top / SECOND
    expiries, waits = np.full((runs, free), np.inf), np.zeros(runs)
    run, now = np.arange(runs), np.zeros(runs)
    while len(run):
        success = now + rng.standard_exponential(len(run)) / fastest
        now = np.minimum(success, np.where(now < idle_ns, idle_ns, np.inf))
        expiries[expiries + dead_ns <= now[:, None]] = np.inf
        alive = np.isfinite(expiries).sum(axis=1)
        setting, expiry = rule(now, alive, expiries.min(axis=1))
        emitting = np.minimum(link.emitters, free - alive - pairs * (now < hold_ns))
        chance = setting / top * emitting / min(link.emitters, free)
        new = np.flatnonzero((success == now) & (rng.random(len(run)) < chance))
        expiries[new, expiries[new].argmax(axis=1)] = expiry[new]
        usable = (np.isfinite(expiries) & (expiries > now[:, None])).sum(axis=1)
        done = (now >= idle_ns) & (usable >= pairs)
        waits[run[done]] = now[done] - idle_ns
        run, now, expiries = run[~done], now[~done], expiries[~done]
    return waits


def rules(runs, case):
    name, free, life_ms, margin_ms = case
    link, margin_ns, rng = hardware(free, life_ms), margin_ms * MS, np.random.default_rng(1)
    tried = [
        ("constant", by_count(link, [CONSTANTS[name][margin_ms]] * PAIRS, margin_ns), 0, ""),
        ("by count", by_count(link, TABLES[name][margin_ms], margin_ns), 0, ""),
    ]
    for label, dead_ns in ("ramp", 0), ("ramp, reset a margin late", margin_ns):
        ramp, model = tune(link, PAIRS, MIN_FIDELITY, margin_ns, dead_ns)
        note = f"{ramp.first:.2f} to {ramp.last:.2f} in {ramp.rise_ns / MS:.1f} ms"
        tried.append((label, by_ramp(ramp), dead_ns, f"{note}, {1 - model.risk(LIMIT_NS):.4f}"))
    lines = []
    for label, rule, dead_ns, note in tried:
        waits = partial(simulate, link, free, PAIRS, rule, 5, runs, rng, dead_ns=dead_ns)
        sets, chance = SECOND / waits(hold_ns=HOLD_NS).mean(), np.mean(waits() <= LIMIT_NS)
        lines.append(f"{name}, {margin_ms} ms, {label:26} {sets:5.1f} sets/s {chance:.4f}  {note}")
    return "\n".join(lines)


def accuracy(runs, seed):
    rng = Random(seed)
    while True:
        pairs = rng.randint(2, rng.choice((4, 10, 20, 40)))
        free = pairs + rng.choice((0, 1, rng.randint(0, pairs), rng.randint(0, 2 * pairs)))
        emitters = rng.choice((1, rng.randint(1, free), free, free))
        link = hardware(free, rng.uniform(5, 90))
        link = replace(link, emitters=emitters, success_prob=10 ** rng.uniform(-4.5, -2.5))
        min_fidelity, margin_ns = rng.choice((0.7, 0.8, 0.9, 0.9, 0.95)), rng.uniform(1, 3) * MS
        dead_ns = rng.choice((0, margin_ns))
        ramp, model = tune(link, pairs, min_fidelity, margin_ns, dead_ns)
        draws = model.left()[0] / SECOND * link.emitters * link.attempt_hz * link.success_prob
        if isinstance(model, Rounds) and draws * ramp.last * free < 3000:
            break
    rng = np.random.default_rng(seed)
    waits = partial(simulate, link, free, pairs, by_ramp(ramp), ramp.last, runs, rng)
    return compare(model, partial(waits, dead_ns=dead_ns), ramp.rise_ns, rng)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--links", type=int, default=150)
    parser.add_argument("--runs", type=int, default=100_000)
    args = parser.parse_args()
    for free, life_ms, pairs in (20, 80, 8), (12, 40, 8), (1024, 80, 500):
        choose = partial(tune, hardware(free, life_ms), pairs, MIN_FIDELITY, 3 * MS)
        print(f"{pairs} of {free}: chosen in {min(timeit.repeat(choose, number=10)) * 100:.2f} ms")
    for margin_ms in 1, 3:
        kinds = [(free, life_ms) for free in range(4, 21) for life_ms in range(30, 91, 10)]
        tuned = [tune(hardware(n, life), PAIRS, 0.9, margin_ms * MS) for n, life in kinds]
        able = sum(bool(found) and found[1].risk(LIMIT_NS) <= 0.05 for found in tuned)
        print(f"{margin_ms} ms: {able} of the metro's {len(kinds)} kinds of link can sense")
    cases = [(*kind, margin) for kind in (("good", 20, 80), ("weak", 12, 40)) for margin in (1, 3)]
    with ProcessPoolExecutor(WORKERS) as pool:
        print(*pool.map(partial(rules, args.runs), cases), sep="\n")
        report("Random links", list(pool.map(partial(accuracy, args.runs), range(args.links))))


if __name__ == "__main__":
    main()

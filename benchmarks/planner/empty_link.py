"""Quotes on an empty link against a direct simulation, over random hardware and order shapes.

python -m benchmarks.planner.empty_link [--cases 600] [--runs 10000] [--worst 3]

Hand-overs take no time here, so that only the planner's physics is judged.
"""

import argparse
import math
from bisect import bisect_right
from collections import deque
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from typing import NamedTuple

from benchmarks.planner.calibration import hardware
from benchmarks.planner.replay import WORKERS
from entlink.model.orders import Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS
from entlink.planner.chances.physics import Source
from entlink.planner.interface import Job, View
from entlink.planner.planner import Planner

KINDS = ("one by one", "together")
MAX_SUCCESSES = 5000
"""A set that takes more is counted as never complete."""


class Case(NamedTuple):
    link: Calibration
    pairs: int
    stays_ms: float
    """A half's life in a set, or its hold."""
    risk_at_threshold: float
    """The true risk with the nearest deadline that is quoted 0.95."""
    excess: float
    """By what fraction that deadline is later than the one whose true chance is 0.97."""
    chance_at_median: float
    """The quote where the true chance is a half."""


def simulate(
    rng: Random,
    link: Calibration,
    pairs: int,
    stays_ms: float,
    together: bool,
    expiries_ms: Iterable[float] = (),
) -> float:
    """The nanoseconds that one order takes."""
    now, made, leaving, rate = 0.0, 0, deque(expiries_ms), link.emitter_rate / 1000
    while (len(leaving) if together else made) < pairs:
        free = min(link.emitters, link.qubits - len(leaving))
        success = now + rng.expovariate(free * rate) if free else math.inf
        if leaving and leaving[0] < success:
            now = leaving.popleft()
        elif made < MAX_SUCCESSES:
            now, made = success, made + 1
            leaving.append(now + stays_ms)
        else:
            return math.inf
    return now * MS


def _between(rng: Random, low: float, high: float) -> float:
    return math.exp(rng.uniform(math.log(low), math.log(high)))


def _draw(rng: Random, together: bool) -> tuple[Calibration, int, float]:
    qubits = int(_between(rng, 2, 65))
    emitters = rng.choice((1, qubits // 2, qubits, qubits, int(_between(rng, 1, qubits + 1))))
    link = hardware(qubits, emitters, 1000, _between(rng, 10, 500))
    source = Source(link)
    if not together:
        pairs = min(round(qubits * _between(rng, 0.5, 10)), 150)
        return link, pairs, _between(rng, 0.05, 9) * qubits / source.full_rate / MS
    pairs = rng.randint(2, qubits)
    life_ns = source.fill(pairs, qubits).mean * _between(rng, 0.2, 3)
    quick = source.together(pairs, qubits, life_ns).quantile(0.04) * source.full_rate < 8 * qubits
    if not quick:
        return _draw(rng, together)
    return hardware(qubits, emitters, life_ns / MS, link.emitter_rate), pairs, life_ns / MS


def compare(seed: int, kind: str, runs: int) -> Case:
    rng, together = Random(seed), kind == "together"
    link, pairs, stays_ms = _draw(rng, together)
    times = sorted(simulate(rng, link, pairs, stays_ms, together) for _ in range(runs))
    policy = Planner(link)

    def quote(deadline_ns: float) -> float:
        terms = Terms("keep", pairs, 0.9, deadline_ns / MS, together, stays_ms * (not together), 0)
        job = Job("", "a/app", 1.0, terms, int(deadline_ns), pairs, pairs)
        return policy.quote(job, View(0, [], 0, [], 0, 0)).chance

    median_ns = times[runs // 2]
    early_ns, late_ns = median_ns / 2, median_ns * 100
    for _ in range(20):
        middle_ns = math.sqrt(early_ns * late_ns)
        enough = quote(middle_ns) >= 0.95
        early_ns, late_ns = (early_ns, middle_ns) if enough else (middle_ns, late_ns)
    risk = 1 - bisect_right(times, late_ns) / runs
    excess = late_ns / times[runs * 97 // 100] - 1
    return Case(link, pairs, stays_ms, risk, excess, quote(median_ns))


def _summarise(name: str, cases: list[Case], worst: int) -> None:
    def spread(values: Iterable[float]) -> str:
        ranked = sorted(values)
        picks = (ranked[(len(ranked) - 1) * percent // 100] for percent in (0, 5, 50, 95, 100))
        return " ".join(f"{value:.3f}" for value in picks)

    refused = [case.excess for case in cases if case.excess > 0]
    print(f"{name}, {len(cases)} cases (least, 5%, median, 95%, most)")
    print("  true risk where 0.95 is quoted:", spread(case.risk_at_threshold for case in cases))
    print("  quote where 0.5 is true:       ", spread(case.chance_at_median for case in cases))
    print(f"  {len(refused)} refused at a true 0.97, by up to {max(refused, default=0):.1%} of it")
    overstated = sorted(cases, key=lambda case: -case.risk_at_threshold)
    for case in overstated[:worst] + sorted(cases, key=lambda case: -case.excess)[:worst]:
        link = case.link
        print(
            f"    {link.qubits}q/{link.emitters}e {link.emitter_rate:.0f}/s, {case.pairs} for "
            f"{case.stays_ms:.1f} ms: risk {case.risk_at_threshold:.3f}, excess {case.excess:+.1%}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", type=int, default=600, help="of each kind")
    parser.add_argument("--runs", type=int, default=10_000)
    parser.add_argument("--worst", type=int, default=3)
    args = parser.parse_args()
    for kind in KINDS:
        with ProcessPoolExecutor(WORKERS) as pool:
            cases = list(pool.map(partial(compare, kind=kind, runs=args.runs), range(args.cases)))
        for name, shared in ("an emitter each", False), ("shared emitters", True):
            alike = [case for case in cases if (case.link.emitters < case.link.qubits) == shared]
            _summarise(f"{kind}, {name}", alike, args.worst)


if __name__ == "__main__":
    main()

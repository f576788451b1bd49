"""Stated chances against achieved ones, over random hardware, order shapes and loads.

python -m benchmarks.planner.calibration [--links 600] [--orders 2000] [--worst 10]
"""

import argparse
import math
from bisect import bisect_right
from collections import defaultdict
from random import Random

from benchmarks.planner.link_model import Request
from benchmarks.planner.replay import Trial, play_all
from entlink.model.orders import Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS, SECOND
from entlink.planner.chances.physics import Source

BANDS = (0.0, 0.7, 0.9, 0.95, 0.97, 0.99, 0.997)


def hardware(qubits: int, emitters: int, life_ms: float, emitter_rate: float = 10) -> Calibration:
    decay_ms = life_ms / math.log(0.73 / 0.65)
    return Calibration(qubits, emitters, 10, 100_000, emitter_rate / 100_000, 0.98, decay_ms)


KINDS = {
    "4 qubits": lambda rng: hardware(4, 4, rng.uniform(30, 90)),
    "one emitter": lambda rng: hardware(rng.randint(4, 20), 1, rng.uniform(30, 90)),
    "8 to 20 qubits": lambda rng: hardware(*[rng.randint(8, 20)] * 2, rng.uniform(30, 90)),
    "4 to 9 ms memory": lambda rng: hardware(*[rng.randint(4, 20)] * 2, rng.uniform(4, 9), 40),
    "fast": lambda rng: hardware(20, rng.choice((1, 5, 20)), rng.uniform(10, 90), 500),
    "64 qubits, 1 s memory": lambda rng: hardware(64, rng.choice((8, 64)), 1000),
}


def random_terms(rng: Random, link: Calibration) -> tuple[Terms, float]:
    """Terms whose deadline is tight enough to matter, and the link time that they take."""
    source = Source(link)
    while True:
        fidelity, hold_ms = rng.choice((0.85, 0.9, 0.9)), rng.choice((0, 5, 5, 20, 100))
        kind = rng.choice(("together", "together", "one by one", "one by one", "measure"))
        if kind == "together":
            pairs = rng.randint(2, link.qubits)
            work = source.together(pairs, link.qubits, link.life_ns(fidelity) - 3 * MS)
        else:
            pairs = rng.choice((1, 3, 8, 20, 50))
            hold_ms *= kind != "measure"
            work = source.one_by_one(
                pairs, link.qubits, (hold_ms + 2 * (kind != "measure")) * MS + 1
            )
        if work.mean < 6 * pairs / source.full_rate + 2 * hold_ms * MS * pairs / link.qubits:
            break
    deadline_ms = 6 + work.usual_limit / MS * rng.choice((1, 1.5, 2, 3, 6))
    mode, confidence = "measure" if kind == "measure" else "keep", rng.choice((0.5, 0.95, 0.95))
    terms = Terms(mode, pairs, fidelity, deadline_ms, kind == "together", hold_ms, confidence)
    return terms, work.mean + (hold_ms + 2) * MS * min(pairs / link.qubits, 1)


def poisson(rng: Random, flow: str, terms: Terms, rate: float, seconds: float) -> list[Request]:
    requests, at_s = [], rng.expovariate(rate)
    while at_s < seconds:
        requests.append(Request(int(at_s * SECOND), flow, terms))
        at_s += rng.expovariate(rate)
    return requests


def random_trial(kind: str, seed: int, orders: int) -> Trial:
    rng = Random(seed)
    link = KINDS[kind](rng)
    shapes = [random_terms(rng, link) for _ in range(rng.choice((1, 1, 2, 4)))]
    load = rng.choice((0.3, 0.8, 1.5, 3)) / len(shapes)
    rates = [load * SECOND / work_ns for _, work_ns in shapes]
    seconds = orders / sum(rates)
    requests = [
        request
        for i, ((terms, _), rate) in enumerate(zip(shapes, rates, strict=True))
        for request in poisson(rng, f"a/app{i}", terms, rate, seconds)
    ]
    return Trial(link, requests, seconds, seed)


def surprise(requests: list[Request]) -> tuple[float, float, int]:
    """Standard deviations by which failures exceed the stated risks; those risks; the failures."""
    expected = sum(1 - r.quote.chance for r in requests)
    failed = sum(not r.fulfilled for r in requests)
    return 2 * (math.sqrt(failed + 0.25) - math.sqrt(expected)), expected, failed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--links", type=int, default=600)
    parser.add_argument("--orders", type=int, default=2000, help="on each link")
    parser.add_argument("--worst", type=int, default=3, help="list the least calibrated flows")
    args = parser.parse_args()
    kinds = [list(KINDS)[seed % len(KINDS)] for seed in range(args.links)]
    trials = play_all([random_trial(kind, seed, args.orders) for seed, kind in enumerate(kinds)])
    cells, flows = defaultdict(list), defaultdict(list)
    for kind, trial in zip(kinds, trials, strict=True):
        for request in trial.requests:
            if request.admitted and request.ended:
                cells[kind, bisect_right(BANDS, request.quote.chance) - 1].append(request)
                flows[trial.seed, request.flow].append(request)
    print("| Stated / achieved |", " | ".join(f"from {band:g}" for band in BANDS), "| Orders |")
    print("|---" * (len(BANDS) + 2) + "|")
    for kind in KINDS:
        row = [cells[kind, band] for band in range(len(BANDS))]
        texts = [
            f"{sum(r.quote.chance for r in cell) / len(cell):.3f} / "
            f"{sum(r.fulfilled for r in cell) / len(cell):.3f}"
            if cell
            else "none"
            for cell in row
        ]
        print(f"| {kind} |", " | ".join(texts), f"| {sum(map(len, row)):,} |")
    ranked = sorted((surprise(requests), key) for key, requests in flows.items())
    print(f"\n{len(ranked)} flows; the most pessimistic and the most optimistic:")
    for (sigmas, expected, failed), (seed, flow) in ranked[: args.worst] + ranked[-args.worst :]:
        link, requests = trials[seed].link, flows[seed, flow]
        terms, others = requests[0].terms, len({r.flow for r in trials[seed].requests}) - 1
        print(
            f"{sigmas:+.1f} sd: {failed} of {len(requests)} failed, {expected:.0f} expected; link "
            f"{seed} {link.qubits}q/{link.emitters}e {link.emitter_rate:g}/s "
            f"life {link.life_ns(terms.min_fidelity) / MS:.0f} ms; {terms.mode} {terms.pairs}"
            f"{' together' * terms.together} in {terms.deadline_ms:.0f} ms, hold {terms.hold_ms}, "
            f"confidence {terms.confidence}; {others} other flows"
        )


if __name__ == "__main__":
    main()

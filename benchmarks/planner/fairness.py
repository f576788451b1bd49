"""How a modest application fares beside each kind of rival, on a 20-qubit link.

python -m benchmarks.planner.fairness [--seconds 300]
"""

import argparse
from random import Random

from benchmarks.planner.calibration import hardware, poisson
from benchmarks.planner.link_model import Request
from benchmarks.planner.replay import Trial, play_all
from entlink.model.orders import Terms

SENSING = Terms("keep", 8, 0.9, 200, together=True, hold_ms=5)
MODEST_PER_S = 2
RIVALS: dict[str, list[tuple[Terms, float]]] = {
    "none": [],
    "a flood of the same orders": [(SENSING, 58)],
    "a flood with 5 s deadlines": [(Terms("keep", 8, 0.9, 5000, True, 5), 58)],
    "a flood of large one-by-one orders": [(Terms("keep", 100, 0.9, 3000, False, 5), 6)],
    "a flood of short measured orders": [(Terms("measure", 100, 0.9, 10_000), 6)],
    "tiny urgent orders": [(Terms("keep", 1, 0.9, 40, False, 5), 500)],
    "holding 8 qubits for 100 ms": [(Terms("keep", 8, 0.9, 1000, True, 100), 30)],
    "holding 8 qubits for 1 s": [(Terms("keep", 8, 0.9, 1000, True, 1000), 5)],
    "holding single qubits for 10 s": [(Terms("keep", 1, 0.9, 1000, False, 10_000), 5)],
    "booking 15% for 3 hours, again and again": [(Terms("measure", 324_000, 0.9, 10.8e6), 1)],
    "a flood, and two that hold for 100 ms": [
        (SENSING, 50),
        (Terms("keep", 4, 0.9, 500, False, 100), 2),
        (Terms("keep", 2, 0.9, 120, True, 100), 2),
    ],
}


def motley(rng: Random, seconds: float) -> list[Request]:
    """A flood, and six applications whose every order has a shape of its own."""
    requests = poisson(rng, "rival", SENSING, 50, seconds)
    for i, rate in enumerate((8, 4, 2, 2, 0.5, 0.5)):
        for request in poisson(rng, f"rival{i}", SENSING, rate, seconds):
            if rate < 1 or (rate < 4 and rng.random() < 0.15):
                pairs, deadline_ms = rng.choice((2, 20, 100, 300)), rng.choice((2e3, 15e3, 40e3))
                request.terms = Terms("measure", pairs, 0.9, deadline_ms)
            else:
                request.terms = Terms(
                    "keep",
                    rng.choice((1, 1, 2, 3, 4, 8, 8, 24)),
                    rng.choice((0.96, 0.91, 0.91, 0.68)),
                    rng.choice((30, 200, 200, 500, 1500, 3000)),
                    rng.random() < 0.5,
                    rng.choice((0, 10, 30, 100)),
                    rng.choice((0.5, 0.9, 0.95, 0.95)),
                )
            requests.append(request)
    return requests


def served(requests: list[Request], flow: str) -> float:
    own = [request for request in requests if request.flow.startswith(flow)]
    return sum(request.fulfilled for request in own) / max(len(own), 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=300)
    seconds, link, trials = parser.parse_args().seconds, hardware(20, 20, 80), []
    for rivals in RIVALS.values():
        rng = Random(1)
        requests = poisson(rng, "modest", SENSING, MODEST_PER_S, seconds)
        for i, (terms, rate) in enumerate(rivals):
            requests += poisson(rng, f"rival{i}", terms, rate, seconds)
        trials.append(Trial(link, requests, seconds))
    rng = Random(2)
    modest = poisson(rng, "modest", SENSING, MODEST_PER_S, seconds)
    trials.append(Trial(link, modest + motley(rng, seconds), seconds))
    weighted = [poisson(rng, flow, SENSING, 30, seconds) for flow in ("heavy", "light")]
    for request in weighted[0]:
        request.weight = 3
    *trials, floods = play_all([*trials, Trial(link, [*weighted[0], *weighted[1]], seconds)])
    print("| Rival | Modest orders fulfilled | Rival's pairs a second | Kept, in all |")
    print("|---|---|---|---|")
    for name, trial in zip([*RIVALS, "a flood, and six of every shape"], trials, strict=True):
        pairs = sum(r.pairs for r in trial.requests if r.flow != "modest") / seconds
        ended = [r for r in trial.requests if r.admitted and r.ended]
        kept = sum(r.fulfilled for r in ended) / len(ended)
        print(f"| {name} | {served(trial.requests, 'modest'):.1%} | {pairs:.0f} | {kept:.1%} |")
    ratio = served(floods.requests, "heavy") / served(floods.requests, "light")
    total = sum(r.fulfilled for r in floods.requests) / seconds
    print(f"\nTwo floods with weights 3 and 1 are served {ratio:.2f} to 1, {total:.1f} a second.")
    print("Slowest admit:", max(max(t.costs.admit_ns) for t in trials) // 1000, "us")


if __name__ == "__main__":
    main()

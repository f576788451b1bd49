"""Stated chances against achieved ones, on random links, order shapes and loads.

python -m benchmarks.policy.calibration [--trials 600] [--first 0] [--orders 1000] [--jobs N]
python -m benchmarks.policy.calibration --show SEED [--orders 1000]

It lists the trials that stray by 3 standard deviations: more orders failed than their chances
allow, or a shape that was called hopeless does better than its confidence on the idle link. Nothing
is drawn by the policy's own model, so a seed is the same trial at every commit.
"""

import argparse
import math
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from benchmarks.policy.replay import hardware
from entlink.lab.scenario import Link
from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Reason, Terms
from entlink.model.time import MS

LIMIT = 3
"""Standard deviations."""
PROBES = 150

KINDS = {
    "4 qubits": lambda rng: hardware(4, 4, rng.uniform(30, 90)),
    "one emitter": lambda rng: hardware(rng.randint(4, 20), 1, rng.uniform(30, 90)),
    "8 to 20 qubits": lambda rng: hardware(*[rng.randint(8, 20)] * 2, rng.uniform(30, 90)),
    "4 to 9 ms memory": lambda rng: hardware(*[rng.randint(4, 20)] * 2, rng.uniform(4, 9), 4e-4),
    "fast": lambda rng: hardware(20, rng.choice((1, 5, 20)), rng.uniform(10, 90), 5e-3),
    "64 qubits, 1 s memory": lambda rng: hardware(64, rng.choice((8, 64)), 1000),
}


class Flow(NamedTuple):
    app: str
    ends: list[str]
    terms: Terms
    arrivals_s: list[float]


class Trial(NamedTuple):
    seed: int
    link: Link
    flows: list[Flow]


def draw_terms(rng, link):
    """Terms whose deadline is tight enough to matter, and roughly the link's ms that they take."""
    qubits, per_emitter_ms = link.qubits, 1000 / link.calibration.emitter_rate
    while True:
        fidelity, hold_ms = rng.choice((0.85, 0.9, 0.9)), rng.choice((0, 5, 5, 20, 100))
        mode, together = rng.choice([("keep", True), ("keep", False)] * 2 + [("measure", False)])
        pairs = rng.randint(2, qubits) if together else rng.choice((1, 3, 8, 20, 50))
        hold_ms *= mode == "keep"
        waits_ms = [
            per_emitter_ms / min(link.emitters, qubits - n * together) for n in range(pairs)
        ]
        if not together or sum(waits_ms) < link.calibration.life_ns(fidelity) / MS:
            break
    reuses = (pairs - 1) // qubits * (mode == "keep")
    held_ms = reuses * (hold_ms + 2 + per_emitter_ms) + sum(waits_ms[reuses * qubits :])
    mean_ms = max(sum(waits_ms), held_ms)
    deadline_ms = 6 + (mean_ms + 2 * math.hypot(*waits_ms)) * rng.choice((1, 1.5, 2, 3, 6))
    confidence = rng.choice((0.5, 0.95, 0.95))
    terms = Terms(mode, pairs, fidelity, round(deadline_ms, 1), together, hold_ms, confidence)
    return terms, mean_ms + (hold_ms + 2) * min(pairs / qubits, 1)


def draw(seed, orders):
    rng = Random(seed)
    link = list(KINDS.values())[seed % len(KINDS)](rng)
    shapes = [draw_terms(rng, link) for _ in range(rng.choice((1, 1, 2, 4)))]
    load = rng.choice((0.3, 0.8, 1.5, 3)) / len(shapes)
    rates = [load * 1000 / work_ms for _, work_ms in shapes]
    ends = [rng.sample("ab", 2) for _ in shapes]
    flows = [
        Flow(f"app{n}", ends[n], terms, list(arrivals(rng, orders / sum(rates), rates[n])))
        for n, (terms, _) in enumerate(shapes)
    ]
    return Trial(seed, link, flows)


def play(trial):
    """Each flow's orders, all of them over."""
    cluster = Cluster([trial.link], [flow.app for flow in trial.flows], seed=trial.seed)
    placed = [[] for _ in trial.flows]

    def place(flow, orders):
        orders.append(cluster.app(flow.ends[0], flow.app).order(flow.ends[1], flow.terms))

    for flow, orders in zip(trial.flows, placed, strict=True):
        for at_s in flow.arrivals_s:
            cluster.at(at_s, place, flow, orders)
    last_s = (max(f.arrivals_s, default=0) + f.terms.deadline_ms / 1000 for f in trial.flows)
    cluster.run(max(last_s) + 0.1)
    return placed


def admitted(orders):
    return [order for order in orders if order.chance is not None]


def failures(orders):
    """Of the admitted ones: how many failed, and how many their chances predict."""
    orders = admitted(orders)
    return sum(not o.outcome.fulfilled for o in orders), sum(1 - o.chance for o in orders)


def surprise(failed, expected):
    """The standard deviations by which a count of rare events exceeds its mean."""
    return 2 * (math.sqrt(failed + 0.25) - math.sqrt(expected))


def is_called_hopeless(orders):
    return any(order.declined and order.declined.reason is Reason.HOPELESS for order in orders)


def failures_when_idle(trial, flow, count):
    """Of so many orders, one at a time, that insist on being admitted."""
    terms = flow.terms
    apart_s = (terms.deadline_ms + terms.hold_ms + 20) / 1000
    arrivals_s = [n * apart_s for n in range(count)]
    alone = flow._replace(terms=replace(terms, confidence=0), arrivals_s=arrivals_s)
    (orders,) = play(trial._replace(flows=[alone]))
    return count - sum(order.outcome.fulfilled for order in admitted(orders))


def overstated(trial, placed):
    """The flows that failed more often than they were told, and all of them together."""
    everything = [order for orders in placed for order in orders]
    named = {flow.app: orders for flow, orders in zip(trial.flows, placed, strict=True)}
    for name, orders in (named | {"all": everything} if len(named) > 1 else named).items():
        failed, expected = failures(orders)
        if (sigmas := surprise(failed, expected)) >= LIMIT:
            count = len(admitted(orders))
            yield f"{name}: {failed} of {count} failed, {expected:.1f} stated ({sigmas:+.1f} sd)"


def wrongly_hopeless(trial, placed):
    for flow, orders in zip(trial.flows, placed, strict=True):
        if not is_called_hopeless(orders):
            continue
        allowed = PROBES * (1 - flow.terms.confidence)
        for count in PROBES // 10, PROBES:  # The first few can settle it.
            if surprise(failed := failures_when_idle(trial, flow, count), allowed) > -LIMIT:
                break
        else:
            yield f"{flow.app}: called hopeless, but {failed} of {PROBES} failed when idle"


def complaints(trial, placed):
    return [*overstated(trial, placed), *wrongly_hopeless(trial, placed)]


def run(seed, orders):
    trial = draw(seed, orders)
    placed = play(trial)
    everything = [order for orders in placed for order in orders]
    counts = len(admitted(everything)), *failures(everything), sum(map(is_called_hopeless, placed))
    return counts, complaints(trial, placed)


def show(trial):
    placed = play(trial)
    print(trial.link)
    for flow, orders in zip(trial.flows, placed, strict=True):
        terms = flow.terms
        print(f"{flow.app} at {flow.ends[0]}: {terms}, hold {terms.hold_ms} ms, {terms.confidence}")
        fates = Counter(
            f"refused: {o.declined.cause or o.declined.reason}" if o.declined else str(o.outcome)
            for o in orders
        )
        print(f"  {dict(fates)}; {failures(orders)[1]:.1f} failures stated")
    print(*complaints(trial, placed), sep="\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=600)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--orders", type=int, default=1000, help="in each trial")
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--show", type=int, metavar="SEED")
    args = parser.parse_args()
    if args.show is not None:
        show(draw(args.show, args.orders))
        return
    seeds, by_kind = range(args.first, args.first + args.trials), {kind: [] for kind in KINDS}
    with ProcessPoolExecutor(args.jobs) as pool:
        results = pool.map(partial(run, orders=args.orders), seeds)
        for seed, (counts, found) in zip(seeds, results, strict=True):
            by_kind[list(KINDS)[seed % len(KINDS)]].append(counts)
            for complaint in found:
                print(f"seed {seed}, {complaint}", flush=True)
    print("| Link | Admitted | Failed | Stated | Hopeless shapes |\n|---|---|---|---|---|")
    for kind, rows in by_kind.items():
        print(f"| {kind} |", *(f"{sum(column):,.0f} |" for column in zip(*rows, strict=True)))


if __name__ == "__main__":
    main()

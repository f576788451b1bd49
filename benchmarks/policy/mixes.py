"""Random mixes of hardware, orders, applications and delays, against the ideal and a rival.

python -m benchmarks.policy.mixes [--mixes 300] [--first 0] [--show SEED]

Goodput is the pairs of fulfilled orders, over those of `replay.ideal`. Every order's shape has a
chance of 99% or more on the idle link, with no delays. An application is modest if it asks for
under half of an equal share.
"""

import argparse
import statistics
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from random import Random

from benchmarks.policy.replay import hardware, ideal, play, poisson
from entlink.lab.scenario import Fault, Scenario
from entlink.lab.virtual.timing import as_measured
from entlink.model.delays import Delays
from entlink.model.orders import Terms
from entlink.policy.explanations import alone
from entlink.policy.margins import BARE
from entlink.policy.plans import plan_for

ORDERS = 1500
POLICIES = "entlink", "short-queue"


def draw_shape(rng, link):
    """A shape, and the link's seconds that one such order takes."""
    while True:
        mode, together = rng.choice([("keep", True)] * 3 + [("keep", False), ("measure", False)])
        pairs = rng.randint(1, min(link.qubits, 10) if together else 30)
        hold_ms = rng.choice((0, 2, 5, 5, 20)) * (mode == "keep")
        shape = mode, pairs, 0.9, rng.choice((100, 200, 200, 500, 2000)), together, hold_ms
        terms = Terms(*shape)
        plan = plan_for(link.calibration, 1.0, terms, Delays(), BARE)
        if alone(plan, terms, is_warm=False) >= 0.99:
            return shape, plan.work(pairs, plan.alone.leaves).time[0] / 1e9


def draw(seed):
    rng = Random(seed)
    qubits = rng.choice((4, 6, 8, 12, 16, 20, 32))
    emitters = rng.choice((qubits, qubits, qubits, 1, 2))
    pairs_per_s = rng.choice((100, 200, 400, 800))
    life_ms = rng.choice((15, 30, 50, 80, 300))
    link = hardware(qubits, emitters, life_ms, pairs_per_s / emitters / 1e5, rng.randint(2, 40))
    shapes = [draw_shape(rng, link) for _ in range(rng.choice((1, 1, 2, 3)))]
    weights = [1 / rank ** rng.choice((0, 1, 2)) for rank in range(1, rng.choice((2, 3, 5, 9)))]
    load = rng.choice((0.5, 0.8, 1.2, 1.5, 2, 4))
    apps = [(load * weight / sum(weights), *rng.choice(shapes)) for weight in weights]
    seconds = min(ORDERS / sum(part / cost_s for part, _, cost_s in apps), 60)
    orders, modest = [], set()
    for number, (part, shape, cost_s) in enumerate(apps):
        app = f"app{number}"
        orders += poisson(rng, app, shape, part / cost_s, seconds, rng.choice((1, 1, 1, 2)))
        modest |= {app} if part < 0.5 / len(apps) else set()
    hand_over_ms = rng.choice((0.5, 0.8, 1.3))
    timing = as_measured(hand_over_ms, 1.5 * hand_over_ms, rng.choice((3, 3, 8)) * hand_over_ms)
    scenario = Scenario([link], orders, [Fault(0, "loss", "*", seconds, 0.01)])
    return scenario, timing, modest, f"load {load}, hand-over {hand_over_ms} ms"


def compare(seed, show=False):
    """By policy: goodput, kept, the modest applications' share, and violations."""
    scenario, timing, modest, about = draw(seed)
    most, figures = sum(order.pairs for order in ideal(scenario)), {}
    for policy in POLICIES:
        report = play(scenario, policy, timing)
        orders = [(scenario.orders[order.row], order) for order in report.orders]
        ends = Counter(order.outcome for _, order in orders)
        served = [order.outcome == "fulfilled" for row, order in orders if row.app in modest]
        figures[policy] = (
            sum(row.pairs for row, order in orders if order.outcome == "fulfilled") / most,
            ends["fulfilled"] / max(ends["fulfilled"] + ends["failed"], 1),
            statistics.fmean(served) if len(served) >= 20 else None,
            len(report.violations) * (policy == "entlink"),
        )
        if show and policy == "entlink":
            print(about, scenario.links[0], *report.violations, sep="\n")
            for app in sorted({row.app for row, _ in orders}):
                own = [(row, order) for row, order in orders if row.app == app]
                ends = Counter(order.cause or order.reason or order.outcome for _, order in own)
                print(app, own[0][1].terms, dict(ends))
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mixes", type=int, default=300)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--show", type=int, metavar="SEED")
    args = parser.parse_args()
    if args.show is not None:
        print(compare(args.show, show=True))
        return
    seeds = range(args.first, args.first + args.mixes)
    with ProcessPoolExecutor() as pool:
        results = dict(zip(seeds, pool.map(compare, seeds), strict=True))
    for policy in POLICIES:
        for column, name in enumerate(("goodput", "kept", "modest served")):
            values = {seed: figures[policy][column] for seed, figures in results.items()}
            ranked = sorted((value, seed) for seed, value in values.items() if value is not None)
            low, middle = (ranked[len(ranked) // part][0] for part in (10, 2))
            mean = statistics.fmean(value for value, _ in ranked)
            worst = " ".join(f"{value:.2f} (#{seed})" for value, seed in ranked[:6])
            print(
                f"{policy:12}{name:14} mean {mean:.3f} median {middle:.3f} p10 {low:.3f}  {worst}"
            )
    print("violations:", [seed for seed, figures in results.items() if figures["entlink"][3]])


if __name__ == "__main__":
    main()

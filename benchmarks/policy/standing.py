"""Standing orders beside other traffic, on the virtual cluster.

python -m benchmarks.policy.standing [--seconds 120]    the sensing loop, beside one thing at a time
python -m benchmarks.policy.standing --mixes 300        random mixes, each with standing orders
"""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random

from msgspec.structs import replace

from benchmarks.policy import mixes
from benchmarks.policy.replay import hardware, play, poisson
from entlink.lab.scenario import Fault, Order, Scenario
from entlink.lab.virtual.timing import as_measured
from entlink.model.orders import Terms

LINK = hardware(20, 20, 90)
SENSING = "keep", 8, 0.9, 200, True, 5
PATIENT = "keep", 8, 0.9, 300, True, 5
NEIGHBOURS = {  # each application's shape, and orders a second
    "nothing": {},
    "sensing flood": {"flood": (SENSING, 60)},
    "modest sensing": {"modest": (SENSING, 1)},
    "300 ms sensing": {"modest": (PATIENT, 1)},
    "400 ms flood": {"flood": (("keep", 8, 0.9, 400, True, 5), 60)},
    "flood and modest": {"flood": (PATIENT, 60), "modest": (PATIENT, 1)},
    "other fidelity": {"modest": (("keep", 8, 0.85, 1000, True, 5), 1)},
    "50 ms holds": {"modest": (("keep", 8, 0.9, 500, True, 50), 1)},
    "single pairs": {"flood": (("keep", 1, 0.9, 200, False, 5), 300)},
    "one by one": {"flood": (("keep", 20, 0.9, 1000, False, 5), 20)},
    "hoarder": {"flood": (("keep", 4, 0.9, 1000, True, 2000), 5)},
    "short keys": {"flood": (("measure", 50, 0.9, 2000, False, 0), 5)},
    "key order": {},
}


def row(at_s, app, terms):
    asked = terms.pairs, terms.min_fidelity, terms.deadline_ms, True, terms.hold_ms
    periods = terms.use_within_ms, terms.period_ms, terms.periods
    return Order(at_s, app, "a", "b", "keep", *asked, *periods)


def beside(name, seconds):
    rng, periods = Random(name), round(seconds * 10)
    orders = [row(1, "loop", Terms.standing(8, 0.9, 100, periods, use_within_ms=10))]
    for app, (shape, rate) in NEIGHBOURS[name].items():
        theirs = poisson(rng, app, shape, rate, seconds + 1)
        orders += (order for order in theirs if name != "hoarder" or order.at_s > 1.1)
    if name == "key order":
        orders.append(Order(0, "key", "a", "b", "measure", 20 * seconds, 0.9, seconds * 1e3, 0, 0))
    orders.append(Order(seconds + 2, "last", "a", "b", "keep", 1, 0.9, 200, False, 0))
    scenario = Scenario([LINK], orders, [Fault(0, "loss", "*", seconds, 0.01)])
    report = play(scenario, "entlink", as_measured(0.9, 2.6, 3.0))
    (loop,) = [order for order in report.orders if order.app == "loop"]
    line = f"{name:18}{loop.outcome} at {loop.chance:.3f}"
    if periods := loop.periods:
        line += f", {periods.served / periods.reported:.3f} served"
        line += f", gap {periods.longest_gap_ns / 1e6:.0f} ms"
    for app in sorted({order.app for order in report.orders} - {"loop", "last"}):
        ends = Counter(o.cause or o.outcome for o in report.orders if o.app == app)
        line += f"; {app}: {dict(ends.most_common())}"
    return "\n".join([f"{line}; {report.chances.tested}", *map(str, report.violations)])


def mix(seed):
    """The periods missed and the others' failures, each with the number stated, and violations."""
    scenario, timing, _, _ = mixes.draw(seed)
    (link,), rng, orders = scenario.links, Random(f"standing/{seed}"), list(scenario.orders)
    seconds, pair_ms = scenario.last_order_s, 1000 / link.emitters / link.calibration.emitter_rate
    for number in range(rng.choice((1, 1, 2, 4))):
        pairs, at_s = rng.randint(1, min(link.qubits // 2, 8)), rng.uniform(0, seconds / 4)
        period_ms = max(round(pairs * pair_ms * rng.choice((2.5, 4, 8, 30))), 10)
        periods, use_ms = max(int((seconds - at_s) * 1000 / period_ms), 1), rng.choice((None, 2))
        terms = Terms.standing(pairs, rng.choice((0.9, 0.9, 0.8)), period_ms, periods)
        terms = replace(terms, use_within_ms=use_ms, hold_ms=min(rng.choice((2, 5, 20)), period_ms))
        orders.append(row(at_s, f"loop{number}", terms))
    report = play(replace(scenario, orders=orders), "entlink", timing)
    loops = [order for order in report.orders if order.periods]
    missed = sum(order.periods.reported - order.periods.served for order in loops)
    stated = sum(order.periods.reported * (1 - order.chance) for order in loops)
    others = report.chances.tested
    return len(loops), missed, stated, others.failed, others.stated, report.violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--mixes", type=int)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--jobs", type=int)
    args = parser.parse_args()
    with ProcessPoolExecutor(args.jobs) as pool:
        if not args.mixes:
            print(*pool.map(partial(beside, seconds=args.seconds), NEIGHBOURS), sep="\n")
            return
        seeds = range(args.first, args.first + args.mixes)
        results = {s: r for s, r in zip(seeds, pool.map(mix, seeds), strict=True) if r[0]}
    loops, missed, stated, failed, foretold = map(
        sum, zip(*(r[:5] for r in results.values()), strict=True)
    )
    print(f"{loops} standing orders in {len(results)} mixes missed {missed}, {stated:.0f} stated")
    print(f"{failed} other orders failed, {foretold:.0f} stated")
    for seed, (_, missed, stated, failed, foretold, violations) in results.items():
        is_high = missed > stated + 3 * stated**0.5 or failed > foretold + 3 * foretold**0.5 + 1
        if violations or is_high:
            print(f"#{seed}: {missed} of {stated:.1f}, {failed} of {foretold:.1f}", *violations)


if __name__ == "__main__":
    main()

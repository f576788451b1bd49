"""Random mixes of bookings, standing orders, floods, hoarders and absent readers, under the audit.

python -m benchmarks.policy.lines [--mixes 300] [--first 0] [--show SEED] [--unruly]

With `--unruly`, a third of the applications take their pairs late, lose them all, or keep qubits
that they had said they would release.
"""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random

from benchmarks.policy.replay import hardware
from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from entlink.model.time import MS

SECONDS = 30
APPS = [f"app{number}" for number in range(6)]
UNRULY = (
    Habits(dawdle=0.1, dawdle_ns=190 * MS),
    Habits(dawdle=1, dawdle_ns=20 * MS),
    Habits(dawdle=1, dawdle_ns=60_000 * MS),
    Habits(hoard=1),
)


def draw_flow(rng, link, rate):
    """Terms, and orders a second."""
    kind, part = rng.randrange(7), rng.choice((0.02, 0.1, 0.3, 0.6))
    hold_ms = rng.choice((0, 5, 5, 50, 200, 900))
    if kind < 2:
        seconds = rng.choice((6, 10, 20, 28, 600))
        return Terms("measure", int(part * rate * seconds) + 1, 0.8, seconds * 1000), 0.1
    if kind == 2:
        seconds = rng.choice((3, 10, 25))
        pairs = int(part * rate * seconds / (1 + hold_ms / 100)) + 1
        return Terms("keep", pairs, 0.8, seconds * 1000, False, hold_ms), 0.1
    pairs = rng.randint(1, max(link.qubits // 2, 1))
    if kind == 3:
        return Terms.standing(pairs, 0.8, max(1000 * pairs / rate / part, 20), 40), 0.05
    mode, together = rng.choice([("keep", True), ("keep", False), ("measure", False)])
    deadline_ms = rng.choice((4, 10, 40)) * 1000 * (pairs + 2) / rate + 20
    terms = Terms(mode, pairs, 0.8, deadline_ms, together, hold_ms * (mode == "keep"))
    return terms, min(rng.choice((part, part, 1.5)) * rate / pairs, 30)


def play(seed, unruly=False, life=0):
    """The violations, and each application's orders. Each `life` of a mix has other luck."""
    rng = Random(seed)
    qubits, rate = rng.choice((4, 8, 20)), rng.choice((20, 200, 200, 800))
    emitters = rng.choice((qubits, qubits, 1))
    link = hardware(qubits, emitters, rng.choice((50, 300, 3000)), rate / emitters / 1e5)
    cluster, orders = Cluster([link], APPS, seed=seed + life), {app: [] for app in APPS}

    def place(app, node, peer, terms):
        if (process := cluster.app(node, app)).running:
            orders[app].append(process.order(peer, terms))

    for app in APPS[: rng.randint(2, len(APPS))]:
        (terms, per_s), (node, peer) = draw_flow(rng, link, rate), rng.sample("ab", 2)
        for at_s in (rng.uniform(0, 3), *arrivals(rng, SECONDS - 5, per_s)):
            cluster.at(at_s, place, app, node, peer, terms)
        if rng.random() < 0.1:
            cluster.at(rng.uniform(3, 10), cluster.applications[f"{peer}/{app}"].kill)
            cluster.at(rng.uniform(12, 20), cluster.applications[f"{peer}/{app}"].revive)
    for app in APPS * unruly:
        if rng.random() < 1 / 3:
            cluster.app(rng.choice("ab"), app).habits = rng.choice(UNRULY)
    cluster.run(SECONDS)
    cluster.finish()
    violations = [str(violation) for violation in cluster.audit().violations]
    return violations, link, orders


def violations_of(seed, unruly=False, life=0):
    return play(seed, unruly, life)[0]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mixes", type=int, default=300)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--show", type=int, metavar="SEED")
    parser.add_argument("--unruly", action="store_true")
    args = parser.parse_args()
    if args.show is not None:
        violations, link, orders = play(args.show, args.unruly)
        print(link, *violations, sep="\n")
        for app, own in orders.items():
            ends = Counter(
                str(o.outcome or o.declined.cause or o.declined.reason) for o in own if o.is_over
            )
            if own:
                print(app, own[0].terms, f"held {own[0].terms.hold_ms} ms:", dict(ends))
        return
    seeds = range(args.first, args.first + args.mixes)
    with ProcessPoolExecutor() as pool:
        found, broken = pool.map(partial(violations_of, unruly=args.unruly), seeds), 0
        for seed, violations in zip(seeds, found, strict=True):
            broken += bool(violations)
            for violation in violations[:2]:
                print(seed, violation, flush=True)
    print(f"{broken} of {len(seeds)} mixes break a promise")


if __name__ == "__main__":
    main()

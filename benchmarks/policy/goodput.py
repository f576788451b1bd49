"""The goodput of built-in scenarios in virtual time, with the photons' luck taken out.

python -m benchmarks.policy.goodput SCENARIO [--load 1] [--seconds 40] [--hand-over-ms 0.7]

Each link is played by itself. A run that got 1% more pairs than its attempts yield on average makes
about 1.1% more sets. Correcting for that lets a short run show a difference of 0.002.
"""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from entlink.lab.audit import records
from entlink.lab.scenario.builtin import build
from entlink.lab.scenario.capacity import physical_limit
from entlink.lab.virtual.replay import play
from entlink.lab.virtual.timing import as_measured
from entlink.model.orders import Terms


def tally(scenario, hand_over_ms, link):
    """Counts of the link's stored orders, in all and by kind, and the `capacity` for them."""
    timing = as_measured(hand_over_ms, 1.45 * hand_over_ms, 3 * hand_over_ms)
    cluster = play(scenario, scenario.links.index(link), 1, "entlink", None, [link], timing)
    counts = Counter()
    for record in cluster.history:
        if isinstance(record, records.Submitted | records.Outcome):
            state = getattr(record, "state", "placed")
            if record.order.startswith(record.node):
                counts.update([state, (state, record.app.split("-")[0].rstrip("0123456789"))])
    last = [order for order in scenario.orders if order.link == link.name][-1]
    terms = Terms("keep", last.pairs, last.min_fidelity, last.deadline_ms, True, last.hold_ms)
    first, *_, final = [r.so_far for r in cluster.truth if getattr(r, "so_far", None)]
    luck = ((final[1] - first[1]) / (final[0] - first[0])) ** 1.1
    sets_per_s = physical_limit(link.calibration, terms).sets_per_s
    counts["capacity"] = sets_per_s * scenario.last_order_s * luck
    return counts


def figures(tallies):
    """Goodput over capacity, the kept share, and the share of each kind's orders fulfilled."""
    counts = sum(tallies, Counter())
    fulfilled, kinds = counts["fulfilled"], {key[1] for key in counts if isinstance(key, tuple)}
    return {
        "goodput": fulfilled / counts["capacity"],
        "kept": fulfilled / (fulfilled + counts["failed"]),
        **{kind: counts["fulfilled", kind] / counts["placed", kind] for kind in sorted(kinds)},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--load", type=float, default=1)
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--hand-over-ms", type=float, default=0.7)
    args = parser.parse_args()
    scenario = build(args.scenario, args.seed, args.seconds, args.load)
    with ProcessPoolExecutor() as pool:
        found = figures(pool.map(partial(tally, scenario, args.hand_over_ms), scenario.links))
    print(*(f"{name} {value:.4f}" for name, value in found.items()), sep=", ")


if __name__ == "__main__":
    main()

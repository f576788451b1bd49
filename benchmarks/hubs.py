"""Measures one hub on real processes: steady, in bursts, under faults, and with key traffic.

python -m benchmarks.hubs [RUN ...] [--workers N ...] [--seed 1] [--scale 1]

It needs an idle machine of 32 cores. A number of workers of 0 lets the hub choose.
"""

import argparse
import csv
import tempfile
from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from random import Random

from msgspec.structs import replace

from benchmarks.replays import THIS_CHECKOUT, replay
from entlink.lab.scenario import Fault, Order, Scenario, blocks, write_scenario
from entlink.lab.scenario.builtin import build
from entlink.model.orders import Terms

SECONDS = 8
WINDOW_S = 0.1
"""A hub serves again from the first such time in which it fulfils 95% of the orders."""
SHOWN_WINDOWS = 20
KEY_PAIRS_PER_S = 25_000

Results = list[tuple[Order, dict[str, str]]]


def faults(seed: int, scale: float) -> Scenario:
    plain = build("exchange", seed, 20, scale=scale)
    ((hub, _),) = Counter(end for link in plain.links for end in (link.a, link.b)).most_common(1)
    blows = [
        Fault(2, "kill", hub, 0.5),
        Fault(7, "wipe", hub, 0.5),
        Fault(12, "pause", hub, 0.5),
        Fault(16, "disk_slow", hub, 2, 10),
    ]
    return replace(plain, faults=[*plain.faults, *blows])


def jump(seed: int, scale: float) -> Scenario:
    """The load doubles halfway, to that of `exchange`."""
    plain = build("exchange", seed, SECONDS, scale=scale)
    kept = [o for row, o in enumerate(plain.orders) if row % 2 or o.at_s >= SECONDS / 2]
    return replace(plain, orders=kept)


def keys(seed: int, scale: float) -> Scenario:
    """Each of 48 fast links has an endless key order, and five short measured orders a second."""
    rng, count = Random(seed), round(48 * scale)
    chance = KEY_PAIRS_PER_S / (100 * 100_000)
    ends = blocks.star(count, centre=(count + 1) // 2)
    links = [blocks.make_link(a, b, 100, 100, 40, 2, chance) for a, b in ends]
    endless = "measure", 10**7, 0.9, 3_600_000, False, 0
    orders = [Order(0, f"key-{k.a}-{k.b}", *rng.sample((k.a, k.b), 2), *endless) for k in links]
    short = Terms("measure", 500, 0.9, 300)
    orders += blocks.traffic(rng, SECONDS, 5 * count, "short", links, short, skew=0.3)
    orders.sort(key=lambda order: order.at_s)
    return Scenario(links, orders, [Fault(0, "loss", "*", SECONDS, 0.01)])


RUNS: dict[str, Callable[[int, float], Scenario]] = {
    "pulse": lambda seed, scale: build("pulse", seed, SECONDS, scale=scale),
    "exchange": lambda seed, scale: build("exchange", seed, SECONDS, scale=scale),
    "exchange-x3": lambda seed, scale: build("exchange", seed, SECONDS, 3, scale),
    "faults": faults,
    "jump": jump,
    "keys": keys,
}


def share(results: Results, since_s: float = 0, until_s: float = float("inf")) -> float:
    rows = [row for order, row in results if since_s <= order.at_s < until_s]
    return sum(row["outcome"] == "fulfilled" for row in rows) / max(len(rows), 1)


def commonest_losses(results: Results) -> str:
    rows = (row for _, row in results if row["reason"])
    reasons = Counter(f"{row['outcome']} {row['cause'] or row['reason']}" for row in rows)
    return ", ".join(f"{count} {reason}" for reason, count in reasons.most_common(5))


def print_windows(results: Results, since_s: float) -> None:
    starts = [since_s + WINDOW_S * step for step in range(SHOWN_WINDOWS + 1)]
    print("    % by window:", *(f"{100 * share(results, *each):.0f}" for each in pairwise(starts)))
    print("   ", commonest_losses([r for r in results if since_s <= r[0].at_s < starts[-1]]))


def print_recoveries(scenario: Scenario, results: Results) -> None:
    """A slow disk is no outage. An order that is open as an outage begins counts as inside it."""
    outages = [fault for fault in scenario.faults if fault.action in ("kill", "wipe", "pause")]
    for fault in outages:
        starts = (fault.until_s + WINDOW_S * step for step in range(round(4 / WINDOW_S)))
        served = (at_s for at_s in starts if share(results, at_s, at_s + WINDOW_S) >= 0.95)
        after_s = next(served, float("inf")) - fault.until_s
        print(f"  serves {after_s:.1f} s after its {fault.action}")
        print_windows(results, fault.until_s)
    outside = [
        (order, row)
        for order, row in results
        if not any(f.at_s - order.deadline_ms / 1000 < order.at_s < f.until_s for f in outages)
    ]
    if outages:
        print(f"  {share(outside):.1%} of the orders outside its outages")


def measure(name: str, workers: int, seed: int, scale: float) -> None:
    scenario = RUNS[name](seed, scale)
    with tempfile.TemporaryDirectory() as work:
        folder, out = Path(work, "scenario"), Path(work, "out")
        write_scenario(scenario, folder)
        report = replay(THIS_CHECKOUT, folder, out, *[f"--workers={workers}"] * bool(workers))
        with (out / "results.csv").open() as file:
            rows = zip(scenario.orders, csv.DictReader(file), strict=True)
            results = [(order, row) for order, row in rows if order.kind != "key"]
    seconds = round(scenario.last_order_s)
    print(
        f"{name}, {workers or 'its own number of'} workers: {share(results):.1%} of orders, "
        f"{share(results) * len(results) / seconds:,.0f} a second, "
        f"{report['orders']['kept_share']:.2%} kept, {report['violations']} violations",
        *report["violation_kinds"],
    )
    print(
        f"  hand-over p99 {report['handover_p99_ms'] or 0:.1f} ms, "
        f"{report['service_cores']:.1f} cores, ready in {report['startup_s']:.1f} s, "
        f"{report['heralds_per_s']:,.0f} pairs a second"
    )
    print("  % by second:", *(f"{100 * share(results, s, s + 1):.0f}" for s in range(seconds)))
    print(" ", commonest_losses(results))
    print_recoveries(scenario, results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="*", metavar="RUN", help=f"any of {', '.join(RUNS)}")
    parser.add_argument("--workers", type=int, nargs="+", default=[0])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1)
    args = parser.parse_args()
    if unknown := set(args.runs) - set(RUNS):
        parser.error(f"no run is named {', '.join(sorted(unknown))}")
    for name in args.runs or RUNS:
        for workers in args.workers:
            measure(name, workers, args.seed, args.scale)


if __name__ == "__main__":
    main()

"""Goodput and kept share of every policy against load, on a 20-qubit link with sensing orders.

python -m benchmarks.policy.overload [--seconds 200] [--plot docs/images/overload.svg]

It runs on the virtual cluster, with 1% loss and hand-overs of 0.9 ms. The plot needs matplotlib.
"""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from benchmarks.policy.replay import USUAL, hardware, ideal, play, poisson
from entlink.lab.scenario import Fault, Scenario
from entlink.lab.scenario.capacity import physical_limit
from entlink.model.orders import Terms

LINK, SENSING = hardware(20, 20, 80), ("keep", 8, 0.9, 200, True, 5)
LOADS = (0.5, 1, 1.5, 2, 3, 5)
LINES = {  # colour and style
    "ideal": ("#000000", ":"),
    "entlink": ("#0072B2", "-"),
    "short-queue": ("#CC79A7", "-"),
    "admit-all": ("#009E73", "-"),
    "fcfs": ("#D55E00", "-"),
    "wfq": ("#E69F00", "--"),
}


def point(policy, load, seconds):
    capacity = physical_limit(LINK.calibration, Terms(*SENSING)).sets_per_s
    orders = list(poisson(Random(1), "sense", SENSING, load * capacity, seconds))
    scenario = Scenario([LINK], orders, [Fault(0, "loss", "*", seconds, 0.01)])
    if policy == "ideal":
        ends = Counter(fulfilled=(count := len(ideal(scenario))), failed=len(orders) - count)
    else:
        ends = Counter(order.outcome for order in play(scenario, policy, USUAL).orders)
    fulfilled = ends["fulfilled"]
    return fulfilled / seconds / capacity, fulfilled / (fulfilled + ends["failed"])


def plot(curves, path):
    from matplotlib import pyplot

    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "entlink"})
    figure, panels = pyplot.subplots(1, 2, figsize=(10, 4.2), layout="constrained")
    titles = ("Orders fulfilled, as a share of capacity", "Admitted orders that are fulfilled")
    for column, (panel, title) in enumerate(zip(panels, titles, strict=True)):
        for name, points in curves.items():
            (colour, style), width = LINES[name], 2.5 if name == "entlink" else 1.5
            values = [point[column] for point in points]
            panel.plot(LOADS, values, style, color=colour, linewidth=width, label=name)
        panel.set(title=title, xlabel="Offered load, in capacities", xlim=(0.5, 5), ylim=(0, 1.03))
        panel.spines[["top", "right"]].set_visible(False)
        panel.grid(alpha=0.25)
    labels = panels[0].get_legend_handles_labels()
    figure.legend(*labels, loc="outside lower center", ncols=len(LINES), frameon=False)
    figure.savefig(path, metadata={"Date": None})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=200)
    parser.add_argument("--plot", type=Path)
    args = parser.parse_args()
    with ProcessPoolExecutor() as pool:
        coming = {n: pool.map(partial(point, n, seconds=args.seconds), LOADS) for n in LINES}
        curves = {name: list(points) for name, points in coming.items()}
    print("| Goodput / kept |", " | ".join(f"{load:g}×" for load in LOADS), "|")
    print("|---" * (len(LOADS) + 1) + "|")
    for name, points in curves.items():
        print(f"| {name} |", " | ".join(f"{good:.3f} / {kept:.1%}" for good, kept in points), "|")
    if args.plot:
        plot(curves, args.plot)


if __name__ == "__main__":
    main()

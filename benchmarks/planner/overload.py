"""Goodput and kept share of every policy against load, on a 20-qubit link with sensing orders.

python -m benchmarks.planner.overload [--seconds 600] [--plot docs/images/overload.svg]

The plot needs the `plots` extra.
"""

import argparse
from pathlib import Path
from random import Random

from benchmarks.planner.calibration import hardware, poisson
from benchmarks.planner.fairness import SENSING
from benchmarks.planner.link_model import NO_DELAYS, Delays
from benchmarks.planner.replay import Trial, play_all
from entlink.scenario.capacity import physical_limit

LOADS = (0.5, 0.75, 1, 1.25, 1.5, 2, 3, 4, 5)
LINES = {  # policy, delays, colour, line style
    "entlink": ("entlink", Delays(), "#0072B2", "-"),
    "entlink, no delay": ("entlink", NO_DELAYS, "#0072B2", ":"),
    "admit-all": ("admit-all", Delays(), "#009E73", "-"),
    "fcfs": ("fcfs", Delays(), "#D55E00", "-"),
    "wfq": ("wfq", Delays(), "#E69F00", "--"),
    "share": ("share", Delays(), "#CC79A7", "-"),
}

Curves = dict[str, list[tuple[float, float]]]


def measure(seconds: float) -> Curves:
    link = hardware(20, 20, 80)
    capacity, curves = physical_limit(link, SENSING).sets_per_s, {}
    for name, (policy, delays, _, _) in LINES.items():
        trials = []
        for load in LOADS:
            rng, rate = Random(1), load * capacity / 2
            requests = [r for end in "ab" for r in poisson(rng, end, SENSING, rate, seconds)]
            trials.append(Trial(link, requests, seconds, 1, policy, delays))
        curves[name] = []
        for trial in play_all(trials):
            fulfilled = sum(request.fulfilled for request in trial.requests)
            admitted = sum(request.admitted for request in trial.requests)
            curves[name].append((fulfilled / seconds / capacity, fulfilled / admitted))
    return curves


def plot(curves: Curves, path: Path) -> None:
    from matplotlib import pyplot

    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "entlink"})
    figure, panels = pyplot.subplots(1, 2, figsize=(10, 4.2), layout="constrained")
    limit = [min(load, 1) for load in LOADS]
    panels[0].plot(LOADS, limit, color="black", linewidth=1, label="physical limit")
    titles = ("Orders fulfilled, as a share of capacity", "Admitted orders that are fulfilled")
    for column, (panel, title) in enumerate(zip(panels, titles, strict=True)):
        for name, points in curves.items():
            _, _, colour, style = LINES[name]
            values, width = [point[column] for point in points], 2.5 if name == "entlink" else 1.5
            panel.plot(LOADS, values, style, color=colour, linewidth=width, label=name)
        panel.set(title=title, xlabel="Offered load, in capacities", xlim=(0.5, 5), ylim=(0, 1.03))
        panel.spines[["top", "right"]].set_visible(False)
        panel.grid(alpha=0.25)
    labels = panels[0].get_legend_handles_labels()
    figure.legend(*labels, loc="outside lower center", ncols=7, frameon=False)
    figure.savefig(path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--plot", type=Path)
    args = parser.parse_args()
    curves = measure(args.seconds)
    print("| Goodput / kept |", " | ".join(f"{load:g}×" for load in LOADS), "|")
    print("|---" * (len(LOADS) + 1) + "|")
    for name, points in curves.items():
        print(f"| {name} |", " | ".join(f"{good:.3f} / {kept:.1%}" for good, kept in points), "|")
    if args.plot:
        plot(curves, args.plot)


if __name__ == "__main__":
    main()

"""Measures every reference scenario on real processes, and prints each figure beside its target.

python -m benchmarks.targets [RUN ...] [--seeds 1 2 3] [--seconds S] [--reference CHECKOUT]

The targets are for an idle machine of 32 cores, and for the median of the seeds. Those for CPU and
latency are ratios to release 0.3.0, so they need a built checkout of it, which runs in turn with
this one. Each run has its own length, unless --seconds gives one for all.
The exit status is 1 if a target is missed.
"""

import argparse
import math
import statistics
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from benchmarks.replays import THIS_CHECKOUT, Report, replay
from benchmarks.storms import keys_going_on, untouched_share
from entlink.lab.audit.evidence.files import read_history
from entlink.lab.audit.records import HISTORY
from entlink.lab.scenario import write_scenario
from entlink.lab.scenario.builtin import build

REFERENCE = "the reference"
TUNABLE_GOOD_LINKS = 6


class Target(NamedTuple):
    figure: str
    read: Callable[[Report], float | None]
    least: float = -math.inf
    most: float = math.inf
    relative_to: str = ""
    """If this names another run, or `REFERENCE`, the bound is a ratio to that one's figure."""
    over_seeds: Callable[[Sequence[float]], float] = statistics.median


class Run(NamedTuple):
    scenario: str
    seconds: float
    targets: Sequence[Target]
    load: float = 1
    scale: float = 1
    calm: str = ""
    """This scenario has the same orders without the faults, and runs too."""

    @property
    def name(self) -> str:
        load = f"-x{self.load:g}" * (self.load != 1)
        return self.scenario + f"-scale{self.scale:g}" * (self.scale != 1) + load


def capacity(least: float) -> Target:
    return Target("share of capacity", lambda r: r["capacity"]["fulfilled_share"], least)


def kept(least: float) -> Target:
    return Target("kept", lambda r: r["orders"]["kept_share"], least)


def stored(least: float) -> Target:
    return Target("stored orders", lambda r: r["possible_stored_orders"]["fulfilled_share"], least)


def stored_rate(least: float = -math.inf, relative_to: str = "") -> Target:
    figure = "stored orders a second"
    return Target(figure, lambda r: r["stored_fulfilled_per_s"], least, relative_to=relative_to)


def share_of(kind: str, least: float, count: str = "fulfilled") -> Target:
    def read(report: Report) -> float | None:
        kinds = [shares for name, shares in report["kinds"].items() if name.startswith(kind)]
        return sum(k[count] for k in kinds) / sum(k["orders"] for k in kinds) if kinds else None

    return Target(f"{kind} orders {count.replace('_', ' ')}", read, least)


def at_most(key: str, most: float, relative_to: str = "") -> Target:
    return Target(key, lambda r: r[key], most=most, relative_to=relative_to)


def slowest_recovery_ms(report: Report) -> float:
    return max((fault["last_unserved_ms"] or 0 for fault in report["faults"]), default=0)


def sets_a_good_link(report: Report) -> float:
    return report["kinds"]["sense"]["fulfilled"] / report["seconds"] / TUNABLE_GOOD_LINKS


NO_VIOLATION = Target("violations", lambda r: r["violations"], most=0, over_seeds=max)
KEYS_ON_PACE = Target("key orders on pace", lambda r: r["key_orders"]["on_pace_share"], 0.99)
CORES = at_most("service_cores", 0.4, REFERENCE)
METRO = (
    stored(0.97),
    kept(0.995),
    KEYS_ON_PACE,
    CORES,
    Target(
        "applications' cores", lambda r: r["cores"]["generator"], most=0.5, relative_to=REFERENCE
    ),
    at_most("handover_p50_ms", 0.6, REFERENCE),
    at_most("handover_p99_ms", 0.6, REFERENCE),
    at_most("service_memory_mb", 4000),
    at_most("startup_s", 15),
    Target("one-sided pairs", lambda r: r["pairs_one_sided"] / r["pairs_delivered"], most=1e-4),
)
COUNTER_OFFERS = share_of("hopeless", 1, "refused_with_counter_offer")
GOOD_LINKS = Target("sets a second on a good link", sets_a_good_link, 63)
STORM = (
    Target("slowest recovery, ms", slowest_recovery_ms, most=300),
    Target("qubits left held", lambda r: r["leftovers"]["held_qubits"], most=0, over_seeds=max),
    Target("untouched links, against no faults", lambda r: r["untouched_share"], 0.95),
    Target("key orders that go on", lambda r: r["keys_going_on"], 1, over_seeds=min),
)
BRIGHT_KINDS = [share_of(kind, 0.98) for kind in ("sense", "block", "stream", "rekey")]
RUNS = (
    Run("overload", 30, [capacity(0.96), kept(0.985)]),
    Run("overload", 30, [capacity(0.98), kept(0.975)], load=2),
    Run("rough", 12, [capacity(0.94), kept(0.985)]),
    Run("uneven", 30, [capacity(0.93), kept(0.985)]),
    Run("fleeting", 8, [stored(0.85), kept(0.98)]),
    Run("crowded", 30, [share_of("key", 1), share_of("modest", 0.95), capacity(0.8), kept(0.985)]),
    Run("tunable", 12, [GOOD_LINKS, share_of("weak", 0.85), kept(0.985)]),
    Run("bright", 8, [*BRIGHT_KINDS, kept(0.995)]),
    Run("pulse", 10, [stored(0.98), kept(0.99)]),
    Run("exchange", 10, [stored(0.98), stored_rate(), kept(0.995)]),
    Run("exchange", 8, [stored_rate(1, "exchange"), kept(0.985)], load=3),
    Run("tidewater", 8, METRO),
    Run("tidewater-serial", 20, [stored(0.99), kept(0.995), KEYS_ON_PACE, COUNTER_OFFERS, CORES]),
    Run("storm", 12, STORM, calm="tidewater"),
    Run("tidewater", 8, [stored_rate(3400), kept(0.99), at_most("handover_p99_ms", 10)], load=10),
    Run("tidewater", 8, [stored_rate(5000), kept(0.985)], load=20),
    Run("tidewater", 8, [stored_rate(0.8, "tidewater-x20"), kept(-math.inf)], load=40),
    Run("tidewater", 8, [stored(-math.inf), stored_rate(), kept(-math.inf)], load=4, scale=2.5),
)


def judge(target: Target, reports: Sequence[Report], others: Sequence[Report]) -> tuple[str, str]:
    """Returns the verdict, and a line of figures. `others` are of the run that a ratio is to."""

    def values(of: Sequence[Report]) -> list[float]:
        return [value for report in of if (value := target.read(report)) is not None]

    if not (measured := values(reports)):
        return "unknown", target.figure
    value = target.over_seeds(measured)
    line = f"{target.figure}: {value:.4g} ({min(measured):.4g} to {max(measured):.4g})"
    if target.relative_to:
        if not (base := values(others)):
            return "unknown", f"{line}; {target.relative_to} was not run"
        value /= target.over_seeds(base)
        line += f", or {value:.2f} of {target.relative_to}"
    if math.isinf(target.least) and math.isinf(target.most):
        return "", line
    bound = f"at most {target.most:g}" if math.isinf(target.least) else f"{target.least:g}"
    return "met" if target.least <= value <= target.most else "MISSED", f"{line}; target {bound}"


def measure(run: Run, checkout: Path, seed: int, seconds: float) -> Report:
    with tempfile.TemporaryDirectory() as work:
        folder, out = Path(work, "scenario"), Path(work, "out")
        write_scenario(build(run.scenario, seed, seconds, run.load, run.scale), folder)
        report = replay(checkout, folder, out)
        if run.calm:
            calm = measure(run._replace(scenario=run.calm, calm=""), checkout, seed, seconds)
            report["keys_going_on"] = keys_going_on(read_history(out / HISTORY))
            report["untouched_share"] = untouched_share(report, calm)
            report["violations"] += calm["violations"]
            report["violation_details"] += [f"{run.calm}: {v}" for v in calm["violation_details"]]
    return report


def main() -> int:
    runs = {run.name: run for run in RUNS}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="*", metavar="RUN", help=f"any of {', '.join(runs)}")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--seconds", type=float)
    parser.add_argument("--reference", type=Path, metavar="CHECKOUT")
    args = parser.parse_args()
    if unknown := set(args.runs) - set(runs):
        parser.error(f"no run is named {', '.join(sorted(unknown))}")
    reports: dict[str, list[Report]] = {}
    verdicts = []
    for run in (runs[name] for name in args.runs or runs):
        reports[run.name], reports[REFERENCE] = [], []
        seconds = args.seconds or run.seconds
        for seed in args.seeds:
            if args.reference and any(t.relative_to == REFERENCE for t in run.targets):
                reports[REFERENCE].append(measure(run, args.reference, seed, seconds))
            reports[run.name].append(measure(run, THIS_CHECKOUT, seed, seconds))
        broken = (text for report in reports[run.name] for text in report["violation_details"][:1])
        print(run.name, *broken, sep="\n  ")
        for target in (*run.targets, NO_VIOLATION):
            verdict, line = judge(target, reports[run.name], reports.get(target.relative_to, []))
            verdicts.append(verdict)
            print(f"  {verdict:8}{line}", flush=True)
    return int("MISSED" in verdicts)


if __name__ == "__main__":
    raise SystemExit(main())

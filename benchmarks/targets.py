"""Measures every reference scenario on real processes, and prints each figure beside its target.

python -m benchmarks.targets [RUN ...] [--seeds 1 2 3] [--seconds S] [--scale K] [--reference DIR]

The targets are for an idle machine of 32 cores, and for the median of the seeds. Those for CPU and
goodput are ratios to release 0.6.0, so they need a built checkout of it, which runs in turn with
this one. Each run has its own length, unless --seconds gives one for all.
The exit status is 1 if a target is missed.
"""

import argparse
import csv
import math
import statistics
import tempfile
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from benchmarks.conditions import under
from benchmarks.replays import THIS_CHECKOUT, Report, replay
from benchmarks.storms import keys_going_on, untouched_share
from entlink.lab.audit.evidence.files import read_history
from entlink.lab.audit.records import HISTORY
from entlink.lab.bench.report.spread import spread
from entlink.lab.scenario import Scenario, write_scenario
from entlink.lab.scenario.builtin import build

REFERENCE = "the reference"
TUNABLE_GOOD_LINKS = 6
MEMORY = "/dev/shm"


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
    calm: str = ""
    """This scenario has the same orders without the faults, and runs too."""
    condition: str = ""
    from_s: float = 0
    """The `settled` figures leave out this time at the start, or a quarter of a shorter run."""
    in_memory: bool = False
    """Whether the disks are in memory, so that only the scenario slows the syncs."""
    options: Sequence[str] = ()
    suffix: str = ""
    """This tells the run from another of the same scenario and load."""

    @property
    def name(self) -> str:
        load = f"-x{self.load:g}" * (self.load != 1)
        return self.scenario + load + f"-{self.condition}" * bool(self.condition) + self.suffix


def capacity(least: float) -> Target:
    return Target("share of capacity", lambda r: r["capacity"]["fulfilled_share"], least)


def kept(least: float) -> Target:
    return Target("kept", lambda r: r["orders"]["kept_share"], least)


def stored(least: float) -> Target:
    return Target("stored orders", lambda r: r["possible_stored_orders"]["fulfilled_share"], least)


def share_of(kind: str, least: float, count: str = "fulfilled") -> Target:
    def read(report: Report) -> float | None:
        kinds = [shares for name, shares in report["kinds"].items() if name.startswith(kind)]
        return sum(k[count] for k in kinds) / sum(k["orders"] for k in kinds) if kinds else None

    return Target(f"{kind} orders {count.replace('_', ' ')}", read, least)


def settled_share(kind: str, least: float) -> Target:
    """Over the seeds this is a mean, which stands for the pooled share."""

    def read(report: Report) -> float | None:
        return report["settled"].get(kind, {}).get("share")

    return Target(f"{kind} orders fulfilled", read, least, over_seeds=statistics.fmean)


def prompt_wait(percentile: str, most: float, relative_to: str = "") -> Target:
    def read(report: Report) -> float | None:
        return report["settled"].get("prompt", {}).get(percentile)

    return Target(f"prompt orders' wait, {percentile}", read, most=most, relative_to=relative_to)


def at_most(key: str, most: float, relative_to: str = "") -> Target:
    return Target(key, lambda r: r[key], most=most, relative_to=relative_to)


def slowest_recovery_ms(report: Report) -> float:
    return max((fault["last_unserved_ms"] or 0 for fault in report["faults"]), default=0)


def served_again_ms(report: Report) -> float | None:
    """After the median kill."""
    kills = (fault for fault in report["faults"] if fault["action"] == "kill")
    return spread(fault["last_unserved_ms"] or 0 for fault in kills).p50


def taken_over_s(report: Report) -> float | None:
    times = (outage["serving_after_s"] or math.inf for outage in report["host_outages"])
    return max(times, default=None)


def orders_a_second(report: Report) -> float:
    return report["orders"]["fulfilled"] / report["seconds"]


def goodput(least: float = -math.inf, relative_to: str = "") -> Target:
    return Target("orders a second", orders_a_second, least, relative_to=relative_to)


def fulfilled(least: float) -> Target:
    return Target("orders fulfilled", lambda r: r["orders"]["fulfilled_share"], least)


def failed_over_stated(report: Report) -> float | None:
    chances = report["chances"]["all"]
    return chances["failed"] / chances["stated"] if chances["stated"] else None


def sets_a_good_link(report: Report) -> float:
    return report["kinds"]["sense"]["fulfilled"] / report["seconds"] / TUNABLE_GOOD_LINKS


NO_VIOLATION = Target("violations", lambda r: r["violations"], most=0, over_seeds=max)
KEYS_ON_PACE = Target("key orders on pace", lambda r: r["key_orders"]["on_pace_share"], 0.99)
TRUE_CHANCES = Target("failures, over those stated", failed_over_stated, most=1.25)
CORES = at_most("service_cores", 0.8, REFERENCE)
METRO = stored(0.97), kept(0.995), KEYS_ON_PACE, CORES, at_most("service_memory_mb", 1, REFERENCE)
EVERY_KIND = [settled_share(kind, 0.999) for kind in ("prompt", "sense", "stream", "rekey")]
TOWN = (*EVERY_KIND, prompt_wait("p50", 1, REFERENCE), prompt_wait("p99", 1, REFERENCE))
QUICK = (
    *map(settled_share, ("one", "two", "four", "ten"), (0.95, 0.99, 0.999, 0.999)),
    kept(0.995),
)
ROLLING = (
    fulfilled(0.978),
    kept(0.995),
    Target("a killed node's links are back, ms", served_again_ms, most=100),
    Target("a lost host's links are back, s", taken_over_s, most=1.2),
)
COUNTER_OFFERS = share_of("hopeless", 1, "refused_with_counter_offer")
GOOD_LINKS = Target("sets a second on a good link", sets_a_good_link, 68)
STORM = (
    Target("slowest recovery, ms", slowest_recovery_ms, most=300),
    Target("qubits left held", lambda r: r["leftovers"]["held_qubits"], most=0, over_seeds=max),
    Target("untouched links, against no faults", lambda r: r["untouched_share"], 0.95),
    Target("key orders that go on", lambda r: r["keys_going_on"], 1, over_seeds=min),
)
BRIGHT_KINDS = [share_of(kind, 0.99) for kind in ("sense", "block", "stream", "rekey")]
IDEAL = "--virtual", "--ideal"


def on_field_equipment(scenario: str, targets: Sequence[Target]) -> Run:
    return Run(scenario, 40, targets, from_s=10, in_memory=True)


def on_slow_equipment(scenario: str, condition: str, *targets: Target) -> Run:
    return Run(scenario, 20, targets, condition=condition, in_memory=True)


def at_the_limit(scenario: str, load: float, *targets: Target, on_disk: bool = False) -> Run:
    run = Run(scenario, 8, (*targets, TRUE_CHANCES), load, in_memory=not on_disk)
    return run._replace(suffix="-on-disk" * on_disk)


RUNS = (
    at_the_limit("tidewater", 10, goodput(1.5, REFERENCE), kept(0.993), on_disk=True),
    at_the_limit("tidewater", 10, goodput(1.25, REFERENCE), kept(0.993)),
    at_the_limit("tidewater", 20, goodput(1.25, REFERENCE), kept(0.985)),
    at_the_limit(
        "tidewater", 40, goodput(1.25, REFERENCE), goodput(0.9, "tidewater-x20"), kept(0.985)
    ),
    at_the_limit("swarm", 1, goodput(1.25, REFERENCE), kept(0.993)),
    at_the_limit("quick", 4, fulfilled(0.9), goodput()),
    at_the_limit("quick", 8, goodput(0.9, "quick-x4")),
    on_field_equipment("town", TOWN),
    on_field_equipment("field", [*EVERY_KIND, prompt_wait("p99", 20)]),
    on_field_equipment("quick", QUICK),
    Run("rolling", 24, ROLLING, in_memory=True),
    on_slow_equipment("overload", "sync8+delay2.5+loss5", capacity(0.93), kept(0.985)),
    on_slow_equipment("overload", "stall200", capacity(0.95)),
    on_slow_equipment("overload", "sync40", capacity(0.9), kept(0.98)),
    on_slow_equipment("crowded", "sync40", share_of("modest", 0.9)),
    Run("fleeting", 8, [stored(0.85), kept(0.98)], condition="delay1", options=IDEAL),
    Run("fleeting", 8, [stored(0.35), kept(0.98)], condition="delay2.5", options=IDEAL),
    Run("tidewater", 8, METRO),
    Run("exchange", 8, [goodput(), kept(0.995)], load=3),
    Run("overload", 30, [capacity(0.96), kept(0.985)]),
    Run("overload", 30, [capacity(0.98), kept(0.975)], load=2),
    Run("rough", 12, [capacity(0.945), kept(0.985)]),
    Run("uneven", 30, [capacity(0.93), kept(0.985)]),
    Run("fleeting", 8, [stored(0.89), kept(0.98)]),
    Run("crowded", 30, [share_of("key", 1), share_of("modest", 0.95), capacity(0.79), kept(0.985)]),
    Run("pulse", 10, [share_of("array", 0.99), share_of("sense", 0.99), kept(0.99)]),
    Run("bright", 8, [*BRIGHT_KINDS, kept(0.995)]),
    Run("exchange", 10, [stored(0.98), kept(0.995)]),
    Run("tunable", 12, [GOOD_LINKS, share_of("weak", 0.85), kept(0.985)]),
    Run("tidewater-serial", 20, [stored(0.99), kept(0.995), KEYS_ON_PACE, COUNTER_OFFERS]),
    Run("storm", 12, STORM, calm="tidewater"),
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


def settled(scenario: Scenario, results: Path, from_s: float) -> dict[str, dict[str, float | None]]:
    """For each kind of order from `from_s` on: the share that was fulfilled, and those waits."""
    waits: dict[str, list[float | None]] = defaultdict(list)
    with results.open(newline="") as file:
        for order, row in zip(scenario.orders, csv.DictReader(file), strict=True):
            if order.at_s >= from_s:
                is_fulfilled = row["outcome"] == "fulfilled"
                waits[order.kind].append(float(row["outcome_ms"]) if is_fulfilled else None)
    return {
        kind: {"share": 1 - ms.count(None) / len(ms), "p50": spread(ms).p50, "p99": spread(ms).p99}
        for kind, ms in waits.items()
    }


def measure(run: Run, checkout: Path, seed: int, seconds: float, scale: float = 1) -> Report:
    scenario = under(run.condition, build(run.scenario, seed, seconds, run.load, scale), seed)
    with tempfile.TemporaryDirectory(dir=MEMORY if run.in_memory else None) as work:
        folder, out = Path(work, "scenario"), Path(work, "out")
        write_scenario(scenario, folder)
        report = replay(checkout, folder, out, f"--seed={seed}", *run.options)
        report["settled"] = settled(scenario, out / "results.csv", min(run.from_s, seconds / 4))
        if run.calm:
            calm = measure(run._replace(scenario=run.calm, calm=""), checkout, seed, seconds, scale)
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
    parser.add_argument("--scale", type=float, default=1, help="for a smaller machine")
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
                reports[REFERENCE].append(measure(run, args.reference, seed, seconds, args.scale))
            reports[run.name].append(measure(run, THIS_CHECKOUT, seed, seconds, args.scale))
        broken = (text for report in reports[run.name] for text in report["violation_details"][:1])
        print(run.name, *broken, sep="\n  ")
        for target in (*run.targets, NO_VIOLATION):
            verdict, line = judge(target, reports[run.name], reports.get(target.relative_to, []))
            verdicts.append(verdict)
            print(f"  {verdict:8}{line}", flush=True)
    return int("MISSED" in verdicts)


if __name__ == "__main__":
    raise SystemExit(main())

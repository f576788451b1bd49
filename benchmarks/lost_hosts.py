"""The metro, as eight hosts and a standby on one machine, loses a host under its load.

python -m benchmarks.lost_hosts                    ten runs for each way of losing one
python -m benchmarks.lost_hosts --scale 0.15       small enough for three cores
python -m benchmarks.lost_hosts --ways --runs 1 --seconds 1800 --load 10
                                                   no fault, so nothing may move

It needs etcd. Each seed also runs without the fault, and "others" compares the stored orders that
the untouched links fulfil from the fault on. "Refused" is the last time that a client found one of
the host's links out of service. Times are seconds from the fault. It exits with 1 unless all runs
are sound, nine in ten serve again within 5 s, and the others stay within 5% on the whole.
"""

import argparse
import csv
import json
import subprocess
import sys
from collections import Counter
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from entlink.lab.bench.host_faults import HOST_ACTIONS, Hosting
from entlink.lab.bench.report.recovery import OUT_OF_SERVICE
from entlink.lab.scenario import read_scenario
from entlink.runtime.config.placement import place

FAULT_AT_S, FAULT_FOR_S = 3, 7
WITHIN_S = 5


def entlink(*words):
    ran = subprocess.run(
        [sys.executable, "-m", "entlink", *map(str, words)], capture_output=True, text=True
    )
    if ran.returncode > 1:
        sys.exit(ran.stderr[-2000:])


def replay(folder, seed, args):
    """Returns the report, and the rows of the results."""
    options = "--hosts", args.hosts, "--standbys", args.standbys, "--seed", seed, "--drain", 1
    entlink("bench", folder, "--out", out := folder / "out", *options)
    with (out / "results.csv").open() as file:
        return json.loads((out / "report.json").read_text()), list(csv.DictReader(file))


def flaws(report):
    counts = {
        **report["violation_kinds"],
        "history_lost": report["failure_reasons"].get("history_lost", 0),
        "moved by mistake": report["mistaken_moves"],
        "crashes": len(report["crashes"]),
        "silent nodes": report["leftovers"]["silent_nodes"],
    }
    return [f"{count} {what}" for what, count in counts.items() if count]


def trials(folder, seed, args):
    """Yields each run's flaws, its time until all served, and the others' orders in both runs."""
    size = "--seconds", args.seconds, "--scale", args.scale, "--load", args.load
    entlink("scenario", "tidewater", folder, "--seed", seed, *size)
    scenario, faults = read_scenario(folder), (folder / "faults.csv").read_text()
    host_of = place((link.name for link in scenario.links), Hosting(args.hosts).addresses)
    victim = Random(seed).choice(scenario.nodes)
    is_hit = [host_of[victim] in (host_of[o.node], host_of[o.peer]) for o in scenario.orders]

    def fulfilled_elsewhere(rows):
        return sum(
            row["outcome"] == "fulfilled" and order.at_s >= FAULT_AT_S and not hit
            for order, row, hit in zip(scenario.orders, rows, is_hit, strict=True)
        )

    def setbacks_elsewhere(rows):
        return Counter(
            f"{row['cause'] or row['reason']} at {int(order.at_s) - FAULT_AT_S} s"
            for order, row, hit in zip(scenario.orders, rows, is_hit, strict=True)
            if row["outcome"] != "fulfilled" and not hit
        )

    report, calm = replay(folder, seed, args)
    cores, found = report["service_cores"], flaws(report)
    print(f"{seed:>5}  no fault    {cores:.1f} cores  {', '.join(found) or 'sound'}", flush=True)
    yield found, None, 0, 0
    for way in args.ways:
        (folder / "faults.csv").write_text(f"{faults}{FAULT_AT_S},{way},{victim},{FAULT_FOR_S},0\n")
        report, rows = replay(folder, seed, args)
        (outage,), found = report["host_outages"], flaws(report)
        orders = list(zip(scenario.orders, rows, is_hit, strict=True))
        ended = (row for order, row, _ in orders if order.mode == "measure")
        if stopped := sum(r["outcome"] == "failed" and r["reason"] != "cancelled" for r in ended):
            found.append(f"{stopped} key orders failed")
        refused_s = max(
            (
                order.at_s - FAULT_AT_S
                for order, row, hit in orders
                if hit and (row["outcome"] == "unanswered" or row["reason"] in OUT_OF_SERVICE)
            ),
            default=0,
        )
        moved_s, serving_s = (outage[f"{n}_after_s"] or float("inf") for n in ("moved", "serving"))
        others = fulfilled_elsewhere(rows), fulfilled_elsewhere(calm)
        print(
            f"{seed:>5}  {way:<10}  moved {moved_s:.2f}  serving {serving_s:.2f}  refused "
            f"{refused_s:.2f}  others {others[0] / others[1]:.3f}  {', '.join(found) or 'sound'}",
            flush=True,
        )
        if others[0] < 0.95 * others[1]:
            extra = setbacks_elsewhere(rows) - setbacks_elsewhere(calm)
            print("       " + ", ".join(f"{count} {what}" for what, count in extra.most_common(8)))
        yield found, max(serving_s, refused_s), *others


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    ways = ["lose_host", "pause_host", "cut_host"]
    parser.add_argument("--ways", nargs="*", choices=sorted(HOST_ACTIONS), default=ways)
    defaults = {"runs": 10, "seed": 1, "hosts": 8, "standbys": 1, "seconds": 14}
    for name, default in (defaults | {"scale": 1.0, "load": 1.0}).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    args, runs = parser.parse_args(), []
    for seed in range(args.seed, args.seed + args.runs):
        with TemporaryDirectory() as folder:
            runs += trials(Path(folder, "scenario"), seed, args)
    unsound = sum(bool(found) for found, *_ in runs)
    times = [time for _, time, *_ in runs if time is not None]
    quick = sum(time <= WITHIN_S for time in times)
    others = sum(run[2] for run in runs) / sum(run[3] for run in runs) if times else 1
    print(f"{unsound} unsound; {quick} of {len(times)} within {WITHIN_S} s; others {others:.3f}")
    return int(unsound > 0 or quick < 0.9 * len(times) or others < 0.95)


if __name__ == "__main__":
    sys.exit(main())

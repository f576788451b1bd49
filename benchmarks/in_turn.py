"""Replays scenarios on several checkouts in turn, and prints one line for each run.

python -m benchmarks.in_turn CHECKOUT[,NAME=VALUE...] ... [--runs tidewater:10:disk swarm:1:memory]

A run is a scenario, its load, and where its folders are. Each checkout must have been built, as by
`make check`, and may name variables for its environment. The checkouts play in random order.
"""

import argparse
import os
import random
import tempfile
from pathlib import Path
from unittest.mock import patch

from benchmarks.replays import Report, replay
from entlink.lab.scenario import write_scenario
from entlink.lab.scenario.builtin import build

PLACES = {"disk": "/var/tmp", "memory": "/dev/shm"}


def describe(report: Report) -> str:
    orders, chances = report["orders"], report["chances"]["all"]
    return (
        f"{orders['fulfilled'] / report['seconds']:.0f}/s"
        f" ({report['stored_fulfilled_per_s']:.0f} stored, {orders['fulfilled_share']:.1%})"
        f" kept {orders['kept_share']:.2%} failed {chances['failed']}/{chances['stated']:.0f}"
        f" cores {report['service_cores']:.2f} MB {report['service_memory_mb']:.0f}"
        f" late {report['generator_late_ms']['p99']:.0f} violations {report['violations']}"
    )


def withheld_s() -> float:
    """The CPU time that the host has withheld from this machine so far."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkouts", nargs="+")
    parser.add_argument("--runs", nargs="+", default=["tidewater:10:disk"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[random.randrange(10**5)])
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--scale", type=float, default=1, help="for a smaller machine")
    args = parser.parse_args()
    for seed in args.seeds:
        for run in args.runs:
            name, load, place = run.split(":")
            scenario = build(name, seed, args.seconds, float(load), args.scale)
            for variant in random.sample(args.checkouts, len(args.checkouts)):
                checkout, *settings = variant.split(",")
                variables = dict(setting.split("=", 1) for setting in settings)
                with (
                    tempfile.TemporaryDirectory(dir=PLACES[place]) as work,
                    patch.dict(os.environ, variables),
                ):
                    folder, out = Path(work, "scenario"), Path(work, "out")
                    write_scenario(scenario, folder)
                    os.sync()
                    before_s = withheld_s()
                    report = replay(Path(checkout), folder, out, f"--seed={seed}", "--drain=1")
                label = ",".join([Path(checkout).resolve().name, *settings])
                withheld = f"withheld {withheld_s() - before_s:.0f} s"
                print(run, seed, label, describe(report), withheld, flush=True)


if __name__ == "__main__":
    main()

"""Run a small metro with message loss and a node kill, tell what happened, and audit it."""

import argparse
from pathlib import Path
from tempfile import TemporaryDirectory

from entlink.cli.bench import expected_failures, say
from entlink.lab.bench.ending import DEFAULT_DRAIN_S
from entlink.lab.bench.local import replay
from entlink.lab.bench.outputs import Outputs
from entlink.lab.bench.report.demo import tell
from entlink.lab.bench.report.summary import summary
from entlink.lab.bench.settings import Settings
from entlink.lab.scenario.builtin import LOSS, build
from entlink.runtime.setup import DEFAULT_POLICY

SECONDS = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--out", type=Path, metavar="DIR", help="keep the records and report here")
    parser.add_argument("--seed", type=int, default=1, metavar="N", help="default: 1")


def run(args: argparse.Namespace) -> int:
    scenario = build("demo", args.seed, SECONDS)
    settings = Settings(args.seed, DEFAULT_DRAIN_S, DEFAULT_POLICY)
    say(
        f"{SECONDS} seconds of a small metro. Each node is a process, {LOSS:.0%} of their messages "
        "are lost,\nand one node is killed in the middle of a key stream.\n"
    )
    with expected_failures(), TemporaryDirectory(prefix="entlink-demo-") as scratch:
        outputs = Outputs(args.out or Path(scratch))
        outputs.begin(scenario)
        usage = replay(scenario, outputs, settings, say)
        figures, report = outputs.conclude("demo", scenario, settings, [usage])
    print("", "\n\n".join([*tell(report), summary(figures)]), sep="\n")
    if args.out:
        print(f"Report: {outputs.page}")
    return 1 if figures.violations else 0

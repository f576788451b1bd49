"""Search seeds of the virtual cluster for a broken promise.

Each seed stands for a small network, its orders and its faults. The shipped code runs them on a
virtual clock, and is audited. It exits 1 if any seed fails; --replay then tells that seed's story.
"""

import argparse
import os
import sys
import time
from collections import Counter
from concurrent.futures import BrokenExecutor

from entlink.cli import numbers
from entlink.cli.errors import CommandError
from entlink.lab.virtual.search.sweep import ALL_DRAWS, case_of, shrink, sweep
from entlink.lab.virtual.search.trial import run_case
from entlink.lab.virtual.trace import Tracer

SEEDS_SHOWN = 8
PROGRESS_EVERY_S = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    cores = len(os.sched_getaffinity(0))
    add = parser.add_argument
    add("--seeds", type=numbers.count, default=1000, help="how many to run (default 1000)")
    add("--first", type=int, default=0, help="the first seed (default 0)")
    add("--jobs", type=numbers.count, default=cores, help="processes (default: one a core)")
    add(
        "--draw",
        choices=ALL_DRAWS,
        default="mixed",
        help="the subject at which the seeds aim; see docs/testing.md (default: any faults)",
    )
    add("--split", action="store_true", help="give every node several workers")
    add("--replay", type=int, metavar="SEED", help="trace one seed")
    add(
        "--shrink",
        nargs="?",
        const="",
        metavar="KIND",
        help="with --replay: first remove all that its failure (of this kind) does not need",
    )


def run(args: argparse.Namespace) -> int:
    if args.replay is not None:
        return _replay(args.replay, args.draw, args.split, args.shrink)
    if args.shrink is not None:
        raise CommandError("--shrink needs --replay SEED")
    try:
        return _search(range(args.first, args.first + args.seeds), args.draw, args.split, args.jobs)
    except BrokenExecutor:
        raise CommandError("a worker was killed, so the search is incomplete") from None


def _search(seeds: range, draw: str, split: bool, jobs: int) -> int:
    tally: Counter[str] = Counter()
    failing: dict[str, list[int]] = {}
    failed = 0
    started = reported = time.monotonic()
    for done, result in enumerate(sweep(seeds, jobs, draw, split), 1):
        tally.update(result.tally)
        failed += bool(result.failures)
        for kind in dict.fromkeys(failure.kind for failure in result.failures):
            if kind not in failing:
                print(f"seed {result.seed}: {kind}", file=sys.stderr)
            failing.setdefault(kind, []).append(result.seed)
        if time.monotonic() - reported > PROGRESS_EVERY_S:
            reported = time.monotonic()
            print(f"{done:,} of {len(seeds):,} seeds, {failed:,} failed", file=sys.stderr)
    for what, count in sorted(tally.items()):
        print(f"{count:>12,}  {what}")
    print(f"{len(seeds):,} seeds in {time.monotonic() - started:.0f} s: {failed:,} failed")
    for kind, culprits in failing.items():
        print(f"{len(culprits):>12,}  {kind}: {' '.join(map(str, culprits[:SEEDS_SHOWN]))}")
    if failed:
        print(
            f"To see why: entlink search --draw {draw}{' --split' * split} --replay SEED --shrink"
        )
    return int(failed > 0)


def _replay(seed: int, draw: str, split: bool, shrink_to: str | None) -> int:
    case = case_of(seed, draw, split)
    if shrink_to is not None:
        kinds = [f.kind for f in run_case(case).failures if f.kind.startswith(shrink_to)]
        if not kinds:
            raise CommandError(f"seed {seed} has no such failure to shrink")
        case = shrink(case, kinds[0])
    tracer = Tracer()
    with tracer.listening():
        result = run_case(case, tracer)
    print("", *case.describe(), "", sep="\n")
    for failure in result.failures:
        print(f"FAILED {failure.kind}: {failure.detail}")
    if not result.failures:
        print("passed")
    return int(bool(result.failures))

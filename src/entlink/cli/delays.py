"""The options that say how slow the software is on a virtual clock."""

import argparse
import csv
import statistics
import sys
from pathlib import Path

from entlink.cli.errors import CommandError
from entlink.lab.bench.outputs import Outputs
from entlink.lab.virtual.timing import IDEAL, USUAL, Timing, as_measured
from entlink.model.orders import Cause

FEWEST_ORDERS = 30
_SLOW = Cause.DELAY, Cause.DISK, Cause.CPU
_RARELY = 0.2
_WIDEST_SPREAD = 4
"""Beyond this ratio of p90 to p50, the fitted tail has delays of whole seconds."""


def add_delays(parser: argparse.ArgumentParser) -> None:
    group = parser.add_mutually_exclusive_group()
    group.add_argument(
        "--delays",
        type=Path,
        metavar="DIR",
        help="take the software's delays from the results of this real `entlink bench`",
    )
    group.add_argument(
        "--ideal",
        action="store_true",
        help="take a third of the usual delays, to show what the photons allow",
    )


def timing_of(args: argparse.Namespace) -> Timing:
    if args.delays is None:
        return IDEAL if args.ideal else USUAL
    path = Outputs(args.delays).results
    try:
        with path.open(newline="", encoding="utf-8") as file:
            everything = list(csv.DictReader(file))
        rows = [row for row in everything if row["handover_ms"]]
        handovers = [max(float(row["handover_ms"]), 1e-3) for row in rows]
        answers = [float(row["answer_ms"]) - float(row["submit_ms"] or 0) for row in rows]
    except (KeyError, TypeError, ValueError, csv.Error) as error:
        raise CommandError(f"{path} is not as `entlink bench` writes it: {error!r}") from error
    if len(rows) < FEWEST_ORDERS:
        raise CommandError(
            f"{path} has {len(rows)} fulfilled stored orders, and delays need {FEWEST_ORDERS}"
        )
    if (slow := sum(row.get("cause") in _SLOW for row in everything) / len(everything)) > _RARELY:
        print(
            f"{args.delays} refused {slow:.0%} of its orders for being slow, so its delays are "
            "those of its best moments. Measure them on a link with time to spare.",
            file=sys.stderr,
        )
    deciles = statistics.quantiles(handovers, n=10)
    if (spread := deciles[8] / deciles[4]) > _WIDEST_SPREAD:
        print(
            f"In {args.delays} a tenth of the hand-overs took {spread:.0f} times the median. A "
            "virtual link exaggerates such delays, and may not serve at all. Measure them on a "
            "machine with time to spare.",
            file=sys.stderr,
        )
    return as_measured(deciles[4], deciles[8], statistics.quantiles(answers, n=4)[0])

"""Check the five promises against a replay's records.

The exit code is 1 if one is broken, and 3 if the records cannot decide on fairness.
"""

import argparse
from pathlib import Path

from entlink.cli import numbers
from entlink.cli.errors import CommandError
from entlink.lab.audit.check import audit_folder
from entlink.lab.audit.report import RecordError, is_undecided
from entlink.lab.audit.summary import as_json, as_text
from entlink.lab.scenario import ScenarioError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("out", type=Path, metavar="DIR", help="has history.jsonl and truth.jsonl")
    parser.add_argument(
        "--scenario", type=Path, metavar="FOLDER", help="what was replayed; default: DIR/scenario"
    )
    parser.add_argument("--json", action="store_true", help="print every violation, as JSON")
    parser.add_argument(
        "--jobs",
        type=numbers.count,
        metavar="N",
        help="processes to use; default: up to 4, by size",
    )


def run(args: argparse.Namespace) -> int:
    if not args.out.is_dir():
        raise CommandError(f"{args.out} is not a folder")
    if args.scenario is None and not (args.out / "scenario").is_dir():
        raise CommandError(f"{args.out} has no copy of its scenario; name one with --scenario")
    try:
        report = audit_folder(args.out, args.scenario, jobs=args.jobs)
    except (RecordError, ScenarioError) as error:
        raise CommandError(str(error)) from None
    print(as_json(report) if args.json else as_text(report))
    return 1 if report.violations else 3 * is_undecided(report.owed_orders, report.unverified)

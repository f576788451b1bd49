"""Write a built-in scenario: links.csv, orders.csv and faults.csv."""

import argparse
import math
from pathlib import Path

from entlink.scenario import write_scenario
from entlink.scenario.builtin import LOSS, SCENARIOS, build


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.epilog = "scenarios:\n" + "\n".join(
        f"  {name:18}{(make.__doc__ or '').splitlines()[0]}" for name, make in SCENARIOS.items()
    )
    parser.add_argument("name", choices=SCENARIOS, metavar="NAME", help="one of those below")
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="where to write it")
    parser.add_argument("--seed", type=int, default=1, help="default: 1")
    parser.add_argument("--seconds", type=_positive, default=60, help="of orders; default: 60")
    parser.add_argument("--load", type=_positive, default=1, help="multiplies traffic")
    parser.add_argument("--scale", type=_positive, default=1, help="multiplies network and traffic")


def run(args: argparse.Namespace) -> int:
    scenario = build(args.name, args.seed, args.seconds, args.load, args.scale)
    write_scenario(scenario, args.folder)
    applications = len({order.app for order in scenario.orders})
    print(
        f"{len(scenario.links)} links, {applications} applications, {len(scenario.orders)} orders, "
        f"{len(scenario.faults) - 1} faults, {LOSS:.0%} loss"
    )
    return 0


def _positive(text: str) -> float:
    value = float(text)
    if not 0 < value < math.inf:
        raise argparse.ArgumentTypeError(f"{text} is not a positive number")
    return value

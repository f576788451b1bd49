"""Write a built-in scenario: links.csv, orders.csv and faults.csv."""

import argparse
from pathlib import Path

from entlink.cli import numbers
from entlink.lab.scenario import write_scenario
from entlink.lab.scenario.builtin import LOSS, SCENARIOS, build


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "scenarios:\n" + "\n".join(
        f"  {name:18}{(make.__doc__ or '').splitlines()[0]}" for name, make in SCENARIOS.items()
    )
    add = parser.add_argument
    add("name", choices=SCENARIOS, metavar="NAME", help="one of those below")
    add("folder", type=Path, metavar="FOLDER", help="where to write it")
    add("--seed", type=int, default=1, help="default: 1")
    add("--seconds", type=numbers.positive, default=60, help="of orders; default: 60")
    add("--load", type=numbers.positive, default=1, help="multiplies traffic")
    add("--scale", type=numbers.positive, default=1, help="multiplies network and traffic")


def run(args: argparse.Namespace) -> int:
    scenario = build(args.name, args.seed, args.seconds, args.load, args.scale)
    write_scenario(scenario, args.folder)
    sizes = numbers.counted(
        link=len(scenario.links),
        application=len({order.app for order in scenario.orders}),
        order=len(scenario.orders),
        fault=len(scenario.faults) - 1,
    )
    print(f"{sizes}, {LOSS:.0%} loss")
    return 0

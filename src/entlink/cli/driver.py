"""List the hardware drivers, put a link on one, or test one. docs/hardware.md is the guide.

entlink driver list
entlink driver check toy links.csv
entlink driver use toy a:b --option poll_ms=0.5
"""

import argparse
import json
from pathlib import Path
from typing import Any

from entlink.cli.errors import CommandError
from entlink.cli.init import read_calibrations
from entlink.cli.options import add_directory, layout_of
from entlink.cli.reload import announce
from entlink.model.names import ends_of, link_name
from entlink.monitor.columns import columns
from entlink.runtime.config import changes
from entlink.runtime.config.network_file import load_network
from entlink.runtime.drivers.loading import Driver, installed
from entlink.runtime.errors import NetworkError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True)
    actions.add_parser("list", help="show the installed drivers, and what is wrong with any")
    use = actions.add_parser("use", help="put a link's station and both its devices on a driver")
    check = actions.add_parser("check", help="run the conformance test, and exit 1 if it fails")
    for action in (use, check):
        action.add_argument("driver", metavar="DRIVER", help="of the station and the devices")
        action.add_argument("--devices", metavar="DRIVER", help="another one for the devices")
        add_driver_options(action)
    use.add_argument("link", metavar="A:B")
    add_directory(use)
    check.add_argument("links", type=Path, metavar="LINKS_CSV", help="the hardware's calibration")
    check.add_argument("--link", metavar="A:B", help="which of its rows (default: the first)")
    check.add_argument("--only", default="", metavar="WORDS", help="the checks with these words")


def add_driver_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--option",
        action="append",
        type=_option,
        default=[],
        metavar="KEY=VALUE",
        help="for the drivers; the value is JSON, or else text; repeatable",
    )


def run(args: argparse.Namespace) -> int:
    if args.action == "list":
        print(
            *columns(["DRIVER", "OPENS"], [[n, _opens(n)] for n in sorted(installed())]), sep="\n"
        )
        return 0
    choice = _choice(args)
    if args.action == "check":
        return _check(args, choice)
    layout = layout_of(args)
    changed = changes.use_drivers(layout, args.link, choice)
    network = load_network(layout)
    link = network.links[network.link_named(args.link)]
    for part in (link.station, *link.devices.values()):
        entry = network.hardware[part]
        print(f"{part} runs {entry.driver} on {entry.host} port {entry.port}.")
    announce(layout, changed)
    return 0


def _opens(name: str) -> str:
    try:
        return ", ".join(Driver(name).kinds)
    except NetworkError as error:
        return f"nothing: {error}"


def _choice(args: argparse.Namespace) -> changes.Drivers:
    station = Driver(args.driver)
    if "link" in station.kinds and not args.devices:
        return changes.Drivers(station.name, None, dict(args.option))
    devices = Driver(args.devices) if args.devices else station
    station.require("station")
    devices.require("device")
    return changes.Drivers(station.name, devices.name, dict(args.option))


def _check(args: argparse.Namespace, choice: changes.Drivers) -> int:
    from entlink.lab.conformance.suite import conform

    links = {link_name(*ends): each for ends, each in read_calibrations(args.links).items()}
    link = link_name(*ends_of(args.link)) if args.link else next(iter(links))
    if link not in links:
        raise CommandError(f"{args.links} has no link {args.link!r}")
    failures = 0
    for claim, problem in conform(link, links[link], choice, args.only):
        print(f"FAILED  {claim}\n        {problem}" if problem else f"ok      {claim}", flush=True)
        failures += bool(problem)
    print(f"{failures} failed." if failures else "All passed.")
    return 1 if failures else 0


def _option(text: str) -> tuple[str, Any]:
    key, is_set, value = text.partition("=")
    if not (key and is_set):
        raise argparse.ArgumentTypeError(f"{text!r} is not KEY=VALUE")
    try:
        return key, json.loads(value)
    except ValueError:
        return key, value

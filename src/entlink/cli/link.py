"""List a network's links, add some to its files, or remove one. `entlink reload` applies a change.

entlink link list
entlink link add more-links.csv
entlink link remove n0001:n0002
"""

import argparse
from pathlib import Path

from msgspec.structs import astuple

from entlink.cli import numbers
from entlink.cli.init import name_new_stores, read_calibrations, warn_of_exposed_links
from entlink.cli.options import add_directory, layout_of
from entlink.cli.reload import announce
from entlink.model.physics import Calibration
from entlink.monitor.columns import columns
from entlink.runtime.config import changes
from entlink.runtime.config.network_file import peek_network


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True)
    add_directory(actions.add_parser("list", help="show each link's station and hardware"))
    add = actions.add_parser("add", help="add every link of a links.csv, and any new nodes")
    add.add_argument("links", type=Path, metavar="LINKS_CSV")
    add.add_argument("--host", help="where new nodes go (default: apart from their neighbours)")
    add_directory(add)
    remove = actions.add_parser("remove", help="remove a link; its open orders fail")
    remove.add_argument("link", metavar="A:B")
    add_directory(remove)


def run(args: argparse.Namespace) -> int:
    layout = layout_of(args)
    if args.action == "list":
        links = peek_network(layout).links
        shown = None if any(link.calibration.best_fidelity for link in links.values()) else -1
        rows = [
            [name, link.station, *map(numbers.plain, astuple(link.calibration)[:shown])]
            for name, link in sorted(links.items())
        ]
        headings = ["link", "station", *Calibration.__struct_fields__[:shown]]
        print(*columns([name.upper() for name in headings], rows), sep="\n")
    elif args.action == "add":
        before = peek_network(layout)
        announce(layout, changes.add_links(layout, read_calibrations(args.links), args.host))
        name_new_stores(before, after := peek_network(layout))
        warn_of_exposed_links(after)
    else:
        announce(layout, changes.remove_link(layout, args.link))
    return 0

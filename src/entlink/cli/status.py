"""Show the state of every node and link, or of some nodes and their links.

Exit status: 0 if all of them serve, even overloaded, or are out of service for planned work; 1 if
some are not, a host is lost or etcd does not work; 3 if none of the nodes answers; 2 if they could
not be asked.
"""

import argparse

from msgspec.structs import replace

from entlink.cli.asking import add_network_options, as_json
from entlink.cli.options import layout_of
from entlink.monitor.overview import survey
from entlink.monitor.setbacks import groups_in
from entlink.monitor.table import MAX_ROWS, as_text
from entlink.runtime.linux import raise_open_file_limit

EXIT_STATUS = {"ok": 0, "maintenance": 0, "degraded": 1, "down": 3}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("nodes", nargs="*", metavar="NODE", help="default: the whole network")
    add_network_options(parser)
    parser.add_argument(
        "--all", action="store_true", help=f"list everything, not only the worst {MAX_ROWS}"
    )
    parser.add_argument("--json", action="store_true", help="print everything as one JSON object")


def run(args: argparse.Namespace) -> int:
    raise_open_file_limit()
    overview, readings = survey(layout_of(args), args.nodes, args.timeout)
    is_impaired = overview.takeover and overview.takeover.is_impaired and not args.nodes
    if is_impaired and overview.health != "down":
        overview = replace(overview, health="degraded")
    everything = args.all or bool(args.nodes)
    links = {link.name for link in overview.links}
    groups = [group for group in groups_in(readings) if group.link in links]
    print(as_json(overview) if args.json else as_text(overview, groups, everything=everything))
    return EXIT_STATUS[overview.health]

"""List recent refusals and failures, by application, link, reason and cause.

entlink refusals                     one line for each application, link, reason and cause
entlink refusals sensor n0001:n0002  the latest orders that match all of these words

Exit status: 0, or 1 if some node did not answer, so that the list may lack its orders.
"""

import argparse
import asyncio
import sys

from entlink.cli.asking import add_network_options, as_json
from entlink.cli.options import layout_of
from entlink.monitor import table
from entlink.monitor.overview import VERSION
from entlink.monitor.setbacks import gather
from entlink.runtime.linux import raise_open_file_limit


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "words",
        nargs="*",
        metavar="WORD",
        help="an application, NODE/APP, a node, a link, an order, a reason, a cause, `refused` or "
        "`failed`, or part of one",
    )
    add_network_options(parser)
    parser.add_argument(
        "--all", action="store_true", help=f"list everything, not only the latest {table.MAX_ROWS}"
    )
    parser.add_argument("--json", action="store_true", help="print everything as one JSON object")


def run(args: argparse.Namespace) -> int:
    raise_open_file_limit()
    groups, silent, unwatched = asyncio.run(
        gather(layout_of(args), args.words, args.timeout, each=args.json)
    )
    if args.json:
        left_out = {"silent": silent, "unwatched": unwatched}
        print(as_json({"version": VERSION, "groups": groups, **left_out}))
    elif groups:
        print(table.setbacks_as_text(groups, each=bool(args.words), everything=args.all))
    else:
        matching = f" that matches {' and '.join(args.words)}" if args.words else ""
        nobody = "None of the nodes that answered" if silent or unwatched else "No node"
        print(f"{nobody} has refused or failed an order{matching} since it started.")
    if silent:
        print(f"Left out, as they do not answer: {' '.join(silent)}", file=sys.stderr)
    if unwatched:
        print(f"Nodes not asked, for want of their credentials: {len(unwatched)}", file=sys.stderr)
    return int(bool(silent))

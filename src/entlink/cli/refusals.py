"""List refusals and failures, by application, link, reason and cause. The default is the last day.

entlink refusals                     one line for each application, link, reason and cause
entlink refusals sensor n0001:n0002  the latest orders that match all of these words

Exit status: 0, or 1 if the list may lack some, as when a node did not answer.
"""

import argparse
import sys

from entlink.cli.asking import add_network_options, as_json
from entlink.cli.options import layout_of
from entlink.cli.selecting import add_period, doubts_about, period_of
from entlink.monitor import table
from entlink.monitor.levels import first_hour_of_last
from entlink.monitor.overview import VERSION
from entlink.monitor.probe import NoAnswer, watched_nodes
from entlink.monitor.records import store_of
from entlink.monitor.setbacks import chosen, groups_in, recorded_groups
from entlink.monitor.sweep import sweep
from entlink.runtime.config.network_file import load_network
from entlink.runtime.linux import raise_open_file_limit
from entlink.runtime.recorder.asking import NoStore
from entlink.wire.queries import Selection


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "words",
        nargs="*",
        metavar="WORD",
        help="an application, NODE/APP, a node, a link, an order, a reason, a cause, `refused` or "
        "`failed`, or part of one",
    )
    add_period(parser)
    add_network_options(parser)
    parser.add_argument(
        "--all", action="store_true", help=f"list everything, not only the latest {table.MAX_ROWS}"
    )
    parser.add_argument("--json", action="store_true", help="print everything as one JSON object")


def run(args: argparse.Namespace) -> int:
    of, layout, unwatched, doubts = Selection(*period_of(args)), layout_of(args), [], []
    of = Selection(first_hour_of_last("day")) if of == Selection() else of
    try:
        with store_of(layout, args.timeout) as store:
            groups, silent = [*recorded_groups(store, of)], sorted(store.client.unanswered)
            doubts = doubts_about(of, layout, store, with_refusals=True)
        groups = chosen(groups, args.words, {*load_network(layout).nodes})
    except NoStore as error:
        print(f"These are only each node's since its start, as {error}.", file=sys.stderr)
        raise_open_file_limit()
        network = load_network(layout)
        readings = sweep(layout, watched_nodes(layout, network), args.timeout)
        groups, unwatched = groups_in(readings, args.words), sorted(network.nodes - readings.keys())
        silent = [node for node, reading in readings.items() if isinstance(reading, NoAnswer)]
    if args.json:
        left_out = {"silent": silent, "unwatched": unwatched}
        print(as_json({"version": VERSION, "groups": groups, **left_out}))
    elif groups:
        print(table.setbacks_as_text(groups, each=bool(args.words), everything=args.all))
    else:
        matching = f" that matches {' and '.join(args.words)}" if args.words else ""
        nobody = "None of the nodes that answered" if silent or unwatched or doubts else "No node"
        print(f"{nobody} has refused or failed an order{matching} in that time.")
    if silent:
        print(f"These may have more, but do not answer: {' '.join(silent)}", file=sys.stderr)
    elif doubts:
        print(*doubts, file=sys.stderr)
    if unwatched:
        print(f"Nodes not asked, for want of their credentials: {len(unwatched)}", file=sys.stderr)
    return int(bool(silent or doubts))

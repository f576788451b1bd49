"""List a network's applications, add one to its files, or remove one.

entlink app list
entlink app add key n0001 n0002 --weight 3
entlink app remove key

`entlink reload` then applies a change.
"""

import argparse
from functools import partial

from entlink.cli import numbers
from entlink.cli.options import add_directory, layout_of
from entlink.cli.reload import announce
from entlink.monitor.columns import columns
from entlink.monitor.probe import DEFAULT_TIMEOUT_S
from entlink.monitor.sweep import sweep
from entlink.runtime.config import changes
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_network
from entlink.wire.client_messages.reports import Edits, Report


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True)
    add_directory(actions.add_parser("list", help="show where each runs, and its weight"))
    add = actions.add_parser("add", help="write its credentials, or change its weight")
    remove = actions.add_parser("remove", help="revoke its credentials")
    for action in (add, remove):
        action.add_argument("name", metavar="NAME")
        action.add_argument("nodes", nargs="*", metavar="NODE", help="default: all")
        add_directory(action)
    add.add_argument(
        "--weight", type=float, help="its share of a contested link (default: as it was, or 1)"
    )


def run(args: argparse.Namespace) -> int:
    layout = layout_of(args)
    if args.action == "list":
        print(*_listing(load_network(layout)), sep="\n")
    elif args.action == "add":
        ask = partial(_ask_for_edits, layout)
        announce(layout, changes.add_application(layout, args.name, args.nodes, args.weight, ask))
    else:
        announce(layout, changes.remove_application(layout, args.name, args.nodes))
    return 0


def _ask_for_edits(layout: Layout, nodes: list[str]) -> dict[str, Edits | None]:
    readings = sweep(layout, nodes, DEFAULT_TIMEOUT_S) if nodes else {}
    return {node: each.edits for node, each in readings.items() if isinstance(each, Report)}


def _listing(network: Network) -> list[str]:
    places: dict[tuple[str, float], list[str]] = {}
    for name, node in sorted(network.nodes.items()):
        for app, entry in node.applications.items():
            places.setdefault((app, entry.weight), []).append(name)
    rows = [
        [app, numbers.plain(weight), "(all)" if len(at) == len(network.nodes) else " ".join(at)]
        for (app, weight), at in sorted(places.items())
    ]
    return columns(("APPLICATION", "WEIGHT", "NODES"), rows)

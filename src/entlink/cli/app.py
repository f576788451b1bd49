"""Add an application to a network's files, or remove it. `entlink reload` then applies the change.

entlink app add key n0001 n0002 --weight 3
entlink app remove key
"""

import argparse

from entlink.cli.options import add_directory, layout_of
from entlink.cli.reload import announce
from entlink.runtime.config import changes


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True)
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
    if args.action == "add":
        announce(changes.add_application(layout_of(args), args.name, args.nodes, args.weight))
    else:
        announce(changes.remove_application(layout_of(args), args.name, args.nodes))
    return 0

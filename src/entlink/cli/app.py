"""List a network's applications, add, limit or remove one, or replace its tokens.

entlink app list
entlink app add key n0001 n0002 --weight 3
entlink app limit key --max-share 0.3 --max-duration 12h
entlink app renew key
entlink app remove key

`entlink reload` then applies a change. An application that is removed and added again is a new
one, and has none of the former's orders. One that is renewed keeps them.
"""

import argparse

from entlink.cli import numbers, revocation
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, layout_of
from entlink.cli.reload import announce
from entlink.monitor.columns import columns
from entlink.runtime.config import changes
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_network


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True)
    add_directory(actions.add_parser("list", help="show their nodes, weights and limits"))
    add = actions.add_parser("add", help="write its credentials, or change its weight")
    remove = actions.add_parser("remove", help="revoke its credentials, and cancel its orders")
    renew = actions.add_parser("renew", help="replace its tokens, and keep its orders")
    for action in (add, remove, renew):
        action.add_argument("name", metavar="NAME")
        action.add_argument("nodes", nargs="*", metavar="NODE", help="default: all")
        add_directory(action)
    add.add_argument(
        "--weight", type=float, help="its share of a contested link (default: as it was, or 1)"
    )
    limit = actions.add_parser("limit", help="bound what any link promises it from now on")
    limit.add_argument("name", metavar="NAME")
    add_directory(limit)
    share = "of a link's time, and of its qubits for long holds (default: as it was)"
    limit.add_argument("--max-share", type=numbers.share, metavar="PART", help=share)
    duration = "of a deadline, a hold or a window, such as 12h (default: as it was)"
    limit.add_argument("--max-duration", type=numbers.duration_s, metavar="TIME", help=duration)
    limit.add_argument("--clear", action="store_true", help="lift the limits that are not given")


def run(args: argparse.Namespace) -> int:
    layout = layout_of(args)
    if args.action == "list":
        print(*_listing(load_network(layout)), sep="\n")
    elif args.action == "add":
        announce(layout, changes.add_application(layout, args.name, args.nodes, args.weight))
    elif args.action == "limit":
        given = {"max_share": args.max_share, "max_duration_s": args.max_duration}
        if not (given := {name: at for name, at in given.items() if at or args.clear}):
            raise CommandError("give --max-share, --max-duration or --clear")
        announce(layout, changes.limit_application(layout, args.name, given))
    elif args.action == "renew":
        revocation.renew(layout, args.name, args.nodes)
    else:
        revocation.remove(layout, args.name, args.nodes)
    return 0


def _listing(network: Network) -> list[str]:
    places: dict[tuple[str, float], list[str]] = {}
    for name, node in sorted(network.nodes.items()):
        for app, entry in node.applications.items():
            places.setdefault((app, entry.weight), []).append(name)
    rows = []
    for (app, weight), at in sorted(places.items()):
        nodes = "(all)" if len(at) == len(network.nodes) else " ".join(at)
        rows.append([app, numbers.plain(weight), nodes, str(network.limits.get(app, ""))])
    return columns(("APPLICATION", "WEIGHT", "NODES", "LIMITS" * bool(network.limits)), rows)

"""Make a network match a links.csv: add, recalibrate and remove links and nodes.

It shows what will change and asks first. Then it edits the files, and reloads this machine.
"""

import argparse
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from msgspec.structs import asdict

from entlink.cli import numbers
from entlink.cli.init import name_new_stores, read_calibrations, warn_of_exposed_links
from entlink.cli.options import add_directory, confirm, layout_of
from entlink.cli.reload import announce, reload_here
from entlink.cli.remove import check_none_copies
from entlink.runtime.config import changes
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_network


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("links", type=Path, metavar="LINKS_CSV")
    add_directory(parser)
    parser.add_argument("--host", help="where new nodes go (default: apart from their neighbours)")
    answer = parser.add_mutually_exclusive_group()
    answer.add_argument("-y", "--yes", action="store_true", help="do not ask")
    answer.add_argument("--dry-run", action="store_true", help="only show what would change")


def run(args: argparse.Namespace) -> int:
    layout, links = layout_of(args), read_calibrations(args.links)
    changed = changes.match_links(layout, links, args.host, partial(_approve, args))
    if changed is None:
        print("Nothing was changed.")
        return 0
    print(f"{args.dir} now matches {args.links}.")
    reload_here(layout)
    if len({host for part in load_network(layout).parts.values() for host in part.hosts}) > 1:
        announce(layout, changed)
    return 0


def _approve(args: argparse.Namespace, before: Network, after: Network) -> bool:
    lines = list(_differences(before, after))
    print(*lines or [f"{args.dir / 'network.json'} already matches {args.links}."], sep="\n")
    name_new_stores(before, after)
    warn_of_exposed_links(after)
    if args.dry_run:
        return False
    check_none_copies(layout_of(args), before, before.nodes.keys() - after.nodes.keys())
    # With no differences, an earlier run may have been interrupted before it had reloaded.
    return args.yes or not lines or confirm("Make these changes?")


def _differences(before: Network, after: Network) -> Iterator[str]:
    for name in sorted(after.nodes.keys() - before.nodes.keys()):
        node = after.nodes[name]
        yield f"+ node {name} on {node.host}, with {', '.join(node.applications)}"
    for name, link in sorted(after.links.items()):
        if name not in before.links:
            yield f"+ link {name}"
        elif (old := asdict(before.links[name].calibration)) != (new := asdict(link.calibration)):
            edits = (
                f"{field} {numbers.plain(old[field])} -> {numbers.plain(new[field])}"
                for field in new
                if new[field] != old[field]
            )
            yield f"~ link {name}: {', '.join(edits)}; it restarts"
    for name in sorted(before.links.keys() - after.links.keys()):
        yield f"- link {name}; its open orders fail"
    for name in sorted(before.nodes.keys() - after.nodes.keys()):
        yield f"- node {name}, with its secrets and credentials"
    for app in sorted(before.applications - after.applications):
        yield f"- application {app}, which no other node has"

"""Let links that wait after a move serve again, on your word that their former ends never will.

entlink vouch n0001:n0002
entlink vouch --all           every link whose ends say that it waits

A link waits if both its ends have moved, or if the end that stayed restarted before they met. Its
former ends may then still serve it, or have orders that the present ones lack. So first see that
their hosts stay off, or have the present files. The link keeps whatever its ends' disks now hold.
"""

import argparse

from entlink.cli.asking import add_network_options
from entlink.cli.errors import CommandError
from entlink.cli.options import confirm, first_layout_of
from entlink.cli.reload import announce, reload_here
from entlink.model.names import link_name
from entlink.monitor.overview import survey
from entlink.runtime.config import changes
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.linux import raise_open_file_limit
from entlink.wire.client_messages import Report


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("links", nargs="*", metavar="A:B")
    parser.add_argument("--all", action="store_true", help="every link that waits")
    add_network_options(parser)
    parser.add_argument("-y", "--yes", action="store_true", help="do not ask")


def run(args: argparse.Namespace) -> int:
    layout = first_layout_of(args)
    if bool(args.links) == args.all:
        raise CommandError("name either the links, or --all")
    network = load_network(layout)
    named = map(network.link_named, args.links)
    links = _waiting_links(layout, args.timeout) if args.all else sorted(set(named))
    if not links:
        print("No node that answers has a link that waits.")
        return 0
    print(
        f"{', '.join(links)} will serve with what the disks of their present ends hold. Orders "
        "that only a former host has are lost. If one returns with its old files, an order can "
        "have two outcomes."
    )
    if hosts := sorted({host for link in links for host in network.lost_hosts_of(link)}):
        print(f"If {', '.join(hosts)} can come back, wait for that instead, which loses nothing.")
    if not (args.yes or confirm("Will their former hosts stay off, or get the present files?")):
        print("Nothing was changed.")
        return 0
    changes.vouch_for(layout, links)
    reload_here(layout)
    announce(layout, [])
    return 0


def _waiting_links(layout: Layout, timeout_s: float) -> list[str]:
    raise_open_file_limit()
    _, readings = survey(layout, (), timeout_s)
    reports = [reading for reading in readings.values() if isinstance(reading, Report)]
    return sorted(
        {link_name(r.node, link.peer) for r in reports for link in r.links if link.awaits_operator}
    )

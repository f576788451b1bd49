"""Remove a node from a network's files, with its links, secrets and credentials.

`entlink reload` then stops it, and the open orders of its links fail. Its disk stays.
"""

import argparse

from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, layout_of
from entlink.cli.reload import announce
from entlink.model.names import ends_of
from entlink.monitor.probe import DEFAULT_TIMEOUT_S
from entlink.monitor.sweep import sweep
from entlink.runtime.config import changes
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import listed
from entlink.runtime.recorder.leaving import records_at_stake
from entlink.wire.client_messages import Report


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("node")
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    layout = layout_of(args)
    check_none_copies(layout, load_network(layout), {args.node})
    announce(layout, changes.remove_node(layout, args.node))
    return 0


def check_none_copies(layout: Layout, network: Network, leaving: set[str]) -> None:
    """Raise while a neighbour or the store needs one of these nodes. A silent one may be lost."""
    links = [{*ends_of(link)} for link in (*network.links, *network.removed_links)]
    near = sorted({end for ends in links if ends & leaving for end in ends})
    readings = sweep(layout, near, DEFAULT_TIMEOUT_S) if near else {}
    reports = {node: each for node, each in readings.items() if isinstance(each, Report)}
    ends = [(node, end) for node, r in reports.items() for end in (*r.links, *r.removed_links)]
    loans = {(end.peer, node) for node, end in ends if end.is_copying_archive}
    loans |= {(node, end.peer) for node, end in ends if end.is_lending_archive}
    for lender, copier in sorted(loans):
        if lender in leaving & reports.keys() and copier in network.nodes.keys() - leaving:
            raise CommandError(
                f"nothing was changed, as {copier} has yet to copy finished orders from "
                f"{lender}. Wait for that, or stop {lender} to give them up"
            )
    if at_stake := records_at_stake(layout, network, leaving & reports.keys()):
        raise CommandError(
            f"nothing was changed. {listed(at_stake)}.\nStart a recorder, or stop the node to "
            "give them up"
        )

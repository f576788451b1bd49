"""Make a node or a link refuse new orders, and wait until it has only orders that can wait.

entlink drain n0007
entlink drain n0007:n0012
entlink drain n0007:n0012 --undo

A drained node goes on serving its measured and standing orders. A restart ends its drain, unless
that was asked for with --keep. --undo also calls off a stop, restart or move that still drains it.

A drained link stops its attempts. Its measured orders wait, and its standing orders miss their
periods. It stays drained until --undo, and its nodes' other links serve on.
"""

import argparse
from contextlib import suppress

from entlink.cli import holds, link_drain, steering
from entlink.runtime import leaving
from entlink.runtime.config import files, upkeep
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.departure import Departure, Depth
from entlink.runtime.errors import NetworkError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_node_options(parser, "NODE|A:B")
    how = parser.add_mutually_exclusive_group()
    how.add_argument("--keep", action="store_true", help="across restarts; on its own machine")
    how.add_argument("--undo", action="store_true", help="admit orders again")


def run(args: argparse.Namespace) -> int:
    if ":" in args.node:
        return link_drain.run(args, args.node)
    if args.undo:
        return _undo(args)
    if args.keep:
        network = load_network(layout := steering.own_layout(args))
        upkeep.keep_hold(layout, args.node, "drained", upkeep.life_of(layout, network, args.node))
    with steering.operator(args) as client:
        complaint = "it still refuses new orders, and still has"
        drain = Departure([client], Depth.DRAINED, args.timeout, until=None, complaint=complaint)
        held = sum(map(leaving.standing_qubits, drain.await_rest()[0].links))
    if args.keep:
        holds.await_record(layout, network, args.node, "drained", is_held=True)
    standing = f", but for {held} qubits of standing orders, which carry on" if held else ""
    print(f"{args.node} is drained{standing}.")
    return 0


def _undo(args: argparse.Namespace) -> int:
    """This needs only the operator's credential."""
    layout = Layout(args.dir)
    files.remove([layout.hold(args.node, "drained")])
    with steering.operator(args) as client:
        client.drain(False)
    with suppress(NetworkError):
        holds.await_record(layout, load_network(layout), args.node, "drained", is_held=False)
    with steering.operator(args) as client:
        steering.wait_for(
            lambda: ["another command"] if client.inspect().draining else [],
            steering.LEAST_WAIT_S,
            f"{args.node} has been drained again by",
        )
    print(f"{args.node} admits orders again.")
    return 0

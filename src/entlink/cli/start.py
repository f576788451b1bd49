"""Undo `entlink stop`, and wait for `entlink up` or systemd to start the node."""

import argparse

from entlink.cli import holds, steering
from entlink.cli.options import layout_of
from entlink.runtime.config import files
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts.starts import greet_neighbours
from entlink.system.paths import exists


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_node_options(parser)


def run(args: argparse.Namespace) -> int:
    layout = layout_of(args)
    if exists(hold := layout.hold(args.node, "stopped")):  # Its drive may have been replaced.
        files.make_private_directory(layout.node_disk(args.node))
    with steering.alone(steering.own_layout(args), args):
        network = load_network(layout)
        greet_neighbours(layout, args.node)
        files.remove([hold])
    steering.await_start(layout, args)
    with steering.operator(args) as client:
        drained = client.inspect().draining
    holds.await_record(layout, network, args.node, "stopped", is_held=False)
    print(f"{args.node} runs{', and stays drained' if drained else ''}.")
    return 0

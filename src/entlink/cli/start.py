"""Undo `entlink stop`, and wait for `entlink up` or systemd to start the node."""

import argparse

from entlink.cli import steering
from entlink.runtime.config import files


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_node_options(parser)


def run(args: argparse.Namespace) -> int:
    layout = steering.own_layout(args)
    with steering.alone(layout, args):
        files.remove([layout.hold(args.node, "stopped")])
    steering.await_start(layout, args)
    with steering.operator(args) as client:
        drained = client.inspect().draining
    print(f"{args.node} runs{', and stays drained' if drained else ''}.")
    return 0

"""Restart a node on this machine without failing an order.

This drains it, stops it, waits for `entlink up` or systemd to start it again, and waits until the
links that were serving serve again. Measured orders carry on by themselves.
"""

import argparse
import os
import signal

from entlink.cli import steering
from entlink.cli.errors import CommandError
from entlink.runtime.parts import locks


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_node_options(parser)


def run(args: argparse.Namespace) -> int:
    layout = steering.own_layout(args)
    pid = locks.holder(layout, args.node)
    if pid is None:
        raise CommandError(f"{args.node} does not run on this machine")
    with steering.operator(args) as client:
        steering.drain(client, args.timeout)
        already_down = steering.unready_peers(client)
    os.kill(pid, signal.SIGTERM)
    steering.await_start(layout, args, pid)
    steering.await_links(args, but_to=already_down)
    kept = layout.hold(args.node, "drained").exists()
    print(f"{args.node} {'runs again, and stays drained' if kept else 'serves again'}.")
    return 0

"""Restart a node on this machine without failing an order.

The node drains itself and stops, and `entlink up` or systemd starts it again. This command waits
until the links that were serving serve again. Measured orders carry on by themselves.
"""

import argparse
import time

from entlink import Client
from entlink.cli import steering
from entlink.cli.errors import CommandError
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import UNREADY_STATES
from entlink.runtime.parts import locks
from entlink.runtime.parts.desk import StopWish


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_node_options(parser)


def run(args: argparse.Namespace) -> int:
    layout = steering.own_layout(args)
    node = args.node
    with steering.alone(layout, args):
        if not locks.is_running(layout, node):
            raise CommandError(f"{node} does not run on this machine")
        with steering.operator(args) as client:
            already_down, run = _unready_peers(client), client.inspect().run
    steering.have_it_end(layout, node, StopWish(args.timeout))
    steering.await_start(layout, args)
    if down := _await_links(layout, args, already_down):
        print(f"Its links to {', '.join(sorted(down))} are down.")
    with steering.operator(args) as client:
        if (report := client.inspect()).run == run:
            raise CommandError(f"{node} has not restarted: see its log")
    state = "runs again, and stays drained" if report.draining else "serves again"
    print(f"{node} {state}{' until it has moved' if report.is_moving else ''}.")
    return 0


def _await_links(layout: Layout, args: argparse.Namespace, already_down: set[str]) -> set[str]:
    """Returns the peers that it has not waited for, and whose links are down."""
    since_s, unready = time.monotonic(), set()

    def awaited() -> list[str]:
        nonlocal unready
        unready, answer = _unready_peers(client), steering.report(layout, args.node, args.timeout)
        absent = steering.absent_peers(layout, answer.histories if answer else {}, since_s)
        return sorted(unready - already_down - absent)

    with steering.operator(args) as client:
        steering.wait_for(awaited, args.timeout, "it runs again, but does not serve its links to")
    return unready


def _unready_peers(client: Client) -> set[str]:
    return {link.peer for link in client.links() if link.state in UNREADY_STATES}

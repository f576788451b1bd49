"""Restart a node on this machine without failing an order.

This drains it, stops it, waits for `entlink up` or systemd to start it again, and waits until the
links that were serving serve again. Measured orders carry on by themselves.
"""

import argparse
import os
import signal

from entlink import Client, EntlinkError
from entlink.cli.drain import add_node_options, drain, operator, wait_for
from entlink.cli.errors import CommandError
from entlink.cli.options import layout_of
from entlink.runtime.config.network import UNREADY_STATES, check_name
from entlink.runtime.parts import locks


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_options(parser)


def run(args: argparse.Namespace) -> int:
    layout, node = layout_of(args), args.node
    check_name("node", node)
    pid = locks.holder(layout, node)
    if pid is None:
        raise CommandError(f"{node} does not run on this machine")
    try:
        with operator(args) as client:
            drain(client, args.timeout)
            already_down = _unready_peers(client)
        os.kill(pid, signal.SIGTERM)
        wait_for(
            lambda: [node] if locks.holder(layout, node) in (None, pid) else [],
            args.timeout,
            "nothing has restarted",
        )
        with operator(args) as client:
            wait_for(
                lambda: sorted(_unready_peers(client) - already_down),
                args.timeout,
                "it runs again, but does not serve its links to",
            )
    except EntlinkError as error:
        raise CommandError(str(error)) from error
    print(f"{node} serves again.")
    return 0


def _unready_peers(client: Client) -> set[str]:
    return {link.peer for link in client.links() if link.state in UNREADY_STATES}

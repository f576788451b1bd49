"""Make a node refuse new orders, and wait until it has no stored order open.

Measured orders are not waited for: they carry on after a restart. A restart ends the draining.
"""

import argparse
import time
from collections.abc import Callable

from entlink import Client, EntlinkError
from entlink.cli import numbers
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, credential_of
from entlink.runtime.config.network import OPERATOR

POLL_S = 0.05


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_options(parser)
    parser.add_argument("--undo", action="store_true", help="admit orders again")


def add_node_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("node")
    add_directory(parser)
    parser.add_argument(
        "--timeout",
        type=numbers.not_negative,
        default=60,
        metavar="SECONDS",
        help="for each wait (default: 60)",
    )


def run(args: argparse.Namespace) -> int:
    try:
        with operator(args) as client:
            if args.undo:
                client.drain(False)
            else:
                drain(client, args.timeout)
    except EntlinkError as error:
        raise CommandError(str(error)) from error
    print(f"{args.node} {'admits orders again' if args.undo else 'is drained'}.")
    return 0


def operator(args: argparse.Namespace) -> Client:
    return Client(credential_of(args, args.node, OPERATOR))


def drain(client: Client, timeout_s: float) -> None:
    client.drain()
    wait_for(lambda: _in_use(client), timeout_s, "it still refuses new orders, and still has")


def wait_for(obstacles: Callable[[], list[str]], timeout_s: float, complaint: str) -> None:
    deadline_s = time.monotonic() + timeout_s
    while remaining := obstacles():
        if time.monotonic() > deadline_s:
            raise CommandError(f"after {timeout_s:g} s {complaint} {', '.join(remaining[:10])}")
        time.sleep(POLL_S)


def _in_use(client: Client) -> list[str]:
    """What a restart would spoil."""
    in_use = []
    for link in client.inspect().links:
        if link.held_qubits:
            in_use.append(f"{link.held_qubits} qubits held on the link to {link.peer}")
        if link.open_orders:
            in_use += [
                f"the stored order {order.order}"
                for detailed in client.inspect(link.peer).links
                for order in detailed.queue
                if order.terms and order.terms.mode == "keep"
            ]
    return in_use

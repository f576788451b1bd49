"""What the commands that drain, stop and start a node share."""

import argparse
import os
import signal
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress

from entlink import Client, EntlinkError
from entlink.cli import numbers
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, credential_of, layout_of
from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import OPERATOR, UNREADY_STATES
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import locks

POLL_S = 0.05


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


def add_stop_options(parser: argparse.ArgumentParser) -> None:
    add_node_options(parser)
    parser.add_argument("--now", action="store_true", help="do not drain it first")


def own_layout(args: argparse.Namespace) -> Layout:
    """The folder, if the node runs from it. A hold in any other would do nothing."""
    layout = layout_of(args)
    load_network(layout).node(args.node)
    if not layout.node_disk(args.node).exists():
        raise CommandError(f"{args.node} does not run from {args.dir}: do this on its own machine")
    return layout


@contextmanager
def operator(args: argparse.Namespace) -> Iterator[Client]:
    try:
        with Client(credential_of(args, args.node, OPERATOR)) as client:
            yield client
    except EntlinkError as error:
        raise CommandError(str(error)) from error


def drain(client: Client, timeout_s: float) -> None:
    client.drain()
    wait_for(lambda: _in_use(client), timeout_s, "it still refuses new orders, and still has")


def stop(layout: Layout, args: argparse.Namespace) -> None:
    """It stays stopped until its hold is removed."""
    node = args.node
    if locks.holder(layout, node) and not args.now:
        with operator(args) as client:
            drain(client, args.timeout)
    files.write(layout.hold(node, "stopped"), b"", files.PRIVATE)

    def end() -> list[str]:
        if pid := locks.holder(layout, node):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        return [f"process {pid}"] if pid else []

    wait_for(end, args.timeout, f"{node} has not stopped: see")


def await_start(layout: Layout, args: argparse.Namespace, old_pid: int | None = None) -> None:
    wait_for(
        lambda: [args.node] if locks.holder(layout, args.node) in (None, old_pid) else [],
        args.timeout,
        "neither `entlink up` nor systemd has started",
    )


def await_links(args: argparse.Namespace, but_to: Collection[str]) -> None:
    with operator(args) as client:
        wait_for(
            lambda: sorted(unready_peers(client).difference(but_to)),
            args.timeout,
            "it runs again, but does not serve its links to",
        )


def unready_peers(client: Client) -> set[str]:
    return {link.peer for link in client.links() if link.state in UNREADY_STATES}


def wait_for(
    obstacles: Callable[[], list[str]], timeout_s: float, complaint: str, poll_s: float = POLL_S
) -> None:
    deadline_s = time.monotonic() + timeout_s
    while remaining := obstacles():
        if time.monotonic() > deadline_s:
            raise CommandError(f"after {timeout_s:g} s {complaint} {', '.join(remaining[:10])}")
        time.sleep(poll_s)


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
                if order.terms and not order.terms.is_resumable
            ]
    return in_use

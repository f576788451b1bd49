"""Restart a node on this machine without failing an order, or all of them in turn.

The node drains itself and stops, and `entlink up` or systemd starts it again. This command waits
until the links that were serving serve again. Measured orders carry on by themselves.
"""

import argparse
import os
import time
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import AbstractContextManager, nullcontext
from threading import Event, Lock, Thread

from entlink import Client
from entlink.cli import steering
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, layout_of
from entlink.cli.signals import tidying_on_signals
from entlink.model.names import link_name
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import UNREADY_STATES
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import locks
from entlink.runtime.parts.desk import StopWish

_CPUS_A_RESTART = 4
"""A node that starts on a full machine stays away for longer."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    which = parser.add_mutually_exclusive_group(required=True)
    which.add_argument("node", nargs="?")
    which.add_argument("--all", action="store_true", help="each node that runs from this folder")
    add_directory(parser)
    steering.add_timeout(parser)


def run(args: argparse.Namespace) -> int:
    print(_restart_all(args) if args.all else _restart(args))
    return 0


def _restart_all(args: argparse.Namespace) -> str:
    """A few restart at once, but no two neighbours. After a failure, no more begin."""
    network = load_network(layout := layout_of(args))
    if not (due := [node for node in network.nodes if locks.is_running(layout, node)]):
        raise CommandError(f"no node runs from {args.dir}: do this on each host")
    count, at_once = len(due), max(len(os.sched_getaffinity(0)) // _CPUS_A_RESTART, 1)
    busy: dict[Future[str], str] = {}
    interrupt, wishing, failures = Event(), {node: Lock() for node in due}, list[BaseException]()

    def restart(node: str, result: Future[str]) -> None:
        try:
            own = argparse.Namespace(**vars(args) | {"node": node})
            result.set_result(_restart(own, interrupt, wishing[node]))
        except BaseException as error:
            result.set_exception(error)

    with tidying_on_signals():
        try:
            while busy or (due and not failures):
                for node in [] if failures else [*due]:
                    links = (link_name(node, other) for other in busy.values())
                    if len(busy) < at_once and network.links.keys().isdisjoint(links):
                        due.remove(node)
                        busy[result := Future[str]()] = node
                        Thread(target=restart, args=(node, result), daemon=True).start()
                for result in wait(busy, return_when=FIRST_COMPLETED).done:
                    del busy[result]
                    if failure := result.exception():
                        failures.append(failure)
                    else:
                        print(result.result(), flush=True)
        finally:
            interrupt.set()
            for node in busy.values():  # Each withdraws its wish, and other waits are abandoned.
                with wishing[node]:
                    pass
    if failures:
        raise failures[0]
    return f"All {count} have restarted."


def _restart(
    args: argparse.Namespace,
    interrupt: Event | None = None,
    wishing: AbstractContextManager[object] | None = None,
) -> str:
    layout = steering.own_layout(args)
    node = args.node
    with steering.alone(layout, args):
        if not locks.is_running(layout, node):
            raise CommandError(f"{node} does not run on this machine")
        with steering.operator(args) as client:
            already_down, run = _unready_peers(client), client.inspect().run
    with wishing or nullcontext():
        if interrupt and interrupt.is_set():
            raise KeyboardInterrupt
        steering.have_it_end(layout, node, StopWish(args.timeout), interrupt)
    steering.await_start(layout, args)
    down = ", ".join(sorted(_await_links(layout, args, already_down)))
    with steering.operator(args) as client:
        if (report := client.inspect()).run == run:
            raise CommandError(f"{node} has not restarted: see its log")
    state = "runs again, and stays drained" if report.draining else "serves again"
    state += " until it has moved" * report.is_moving
    return f"{node} {state}." + f" Its links to {down} are down." * bool(down)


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

"""Accept orders from applications at neighbouring nodes, and print their pairs."""

import argparse
import itertools
import threading
from contextlib import suppress
from typing import Any

from entlink.cli import numbers, pairs
from entlink.cli.printer import Printer
from entlink.client.blocking import BlockingOrder
from entlink.client.errors import ClientClosed, EntlinkError, NodeUnreachable

_MAX_OPEN = 256


def add_arguments(parser: argparse.ArgumentParser) -> None:
    pairs.add_arguments(parser)
    parser.add_argument(
        "--from",
        dest="senders",
        action="append",
        metavar="NODE/APP",
        help="who may order, with * for anything; may be repeated (default: anyone)",
    )
    parser.add_argument(
        "--orders", type=numbers.count, metavar="N", help="exit after this many orders"
    )


def run(args: argparse.Namespace) -> int:
    printer = Printer(as_json=args.json)
    senders = args.senders or ["*/*"]
    failures: list[OSError | EntlinkError] = []

    def read(order: BlockingOrder[Any]) -> None:
        try:
            with suppress(ClientClosed):  # by Ctrl-C, or by another reader
                printer.follow(client, order)
        except (OSError, EntlinkError) as error:  # nothing more can be printed, or read
            failures.append(error)
            client.close()

    def receive() -> None:
        client.accept(*senders, bases=args.bases, max_open=min(args.orders or _MAX_OPEN, _MAX_OPEN))
        who = f"{client.credential.node}/{client.credential.app}"
        printer.say("accepting", f"{who} accepts orders from {', '.join(senders)}", senders=senders)
        readers: list[threading.Thread] = []
        for _ in itertools.islice(itertools.count(), args.orders):
            order = client.receive()
            text = f"{order.name} orders {order.terms}"
            printer.say("incoming", text, order=order.name, terms=order.terms)
            reader = threading.Thread(target=read, args=[order], daemon=True)
            reader.start()
            readers = [*filter(threading.Thread.is_alive, readers), reader]
        with suppress(NodeUnreachable):  # It stands, and the orders may outlast the node's stall.
            client.accept()
        for reader in readers:
            reader.join()

    with pairs.connected(args) as client:
        with suppress(ClientClosed):
            receive()
        if failures:
            raise failures[0]
    return 0

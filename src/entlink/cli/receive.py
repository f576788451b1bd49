"""Accept orders from applications at neighbouring nodes, and print their pairs."""

import argparse
import itertools
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any
from weakref import WeakSet

from entlink.cli import numbers, pairs
from entlink.cli.printer import Printer
from entlink.client.blocking import BlockingOrder
from entlink.client.errors import (
    ClientClosed,
    EntlinkError,
    InvalidRequest,
    NodeUnreachable,
    NoOrder,
)

_MAX_OPEN = 256
_COUNTED_DOWN = 16
"""Only so many of the last places are given up one by one, as a node takes few `accept`s."""


class _Places:
    """Lets in no more orders than are left to read. An order that ends would free its place."""

    def __init__(self, accept: Callable[[int], object], orders: int | None) -> None:
        self._accept, self._orders = accept, orders
        self._done: WeakSet[BlockingOrder[Any]] = WeakSet()
        self._lock = threading.Lock()
        accept(min(orders or _MAX_OPEN, _MAX_OPEN))

    def give_up(self, order: BlockingOrder[Any]) -> None:
        with self._lock:
            if self._orders is not None and order not in self._done:
                self._done.add(order)
                self._orders -= 1
                if 0 < self._orders <= _COUNTED_DOWN:
                    with suppress(NodeUnreachable):  # It stands.
                        self._accept(self._orders)

    def close(self) -> None:
        with self._lock:
            self._orders = None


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
        "--orders",
        type=numbers.count,
        metavar="N",
        help="let no more orders in after this many, and exit once all are read",
    )


def run(args: argparse.Namespace) -> int:
    printer = Printer(as_json=args.json)
    senders = args.senders or ["*/*"]
    readers: list[threading.Thread] = []
    failures: list[OSError | EntlinkError] = []

    def read(order: BlockingOrder[Any], places: _Places) -> None:
        try:
            with suppress(ClientClosed):  # by Ctrl-C, or by another reader
                printer.follow(client, order, on_last_block=places.give_up)
        except (OSError, EntlinkError) as error:  # nothing more can be printed, or read
            failures.append(error)
            client.close()

    def accept(max_open: int) -> None:
        client.accept(*senders, bases=args.bases, max_open=max_open)

    def start_reading(order: BlockingOrder[Any], places: _Places) -> None:
        text = f"{order.name} orders {order.terms}"
        printer.say("incoming", text, order=order.name, terms=order.terms)
        reader = threading.Thread(target=read, args=[order, places], daemon=True)
        reader.start()
        readers[:] = [*filter(threading.Thread.is_alive, readers), reader]

    def receive() -> None:
        places = _Places(accept, args.orders)
        who = f"{client.credential.node}/{client.credential.app}"
        printer.say("accepting", f"{who} accepts orders from {', '.join(senders)}", senders=senders)
        for _ in itertools.islice(itertools.count(), args.orders):
            start_reading(client.receive(), places)
        places.close()
        with suppress(NodeUnreachable):  # It stands, and the orders may outlast the node's stall.
            client.accept()
        with suppress(InvalidRequest, NoOrder):  # Any that got in meanwhile must not fail.
            while True:
                start_reading(client.receive(timeout_s=0), places)
        for reader in readers:
            reader.join()

    with pairs.connected(args) as client:
        with suppress(ClientClosed):
            receive()
        if failures:
            raise failures[0]
    return 0

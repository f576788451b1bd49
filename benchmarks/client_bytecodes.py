"""The bytecodes that a client runs for an order of 8 stored pairs, on a socket to a scripted node.

python benchmarks/client_bytecodes.py [WAY]

A process wakes with cold caches, so its cost follows the distinct code that it runs. Unlike times,
these counts do not depend on what else the machine is doing. With WAY, it only places 1,000 orders
in that way, for `strace -f -c`. It needs `pip install uvloop`.
"""

import asyncio
import itertools
import multiprocessing
import socket
import statistics
import sys
import threading
import time
from contextlib import suppress

import msgspec
import uvloop

from entlink import AsyncClient, Client, Credential, Terms, now_ns
from entlink.client import events
from entlink.client.connection import Connection
from entlink.client.line import Line
from entlink.model.time import SECOND
from entlink.wire import client_messages as wire

PREFIX = "a:b/00000001-00000000000000aa/"
SENSING = Terms("keep", 8, 0.9, 2000, together=True, hold_ms=8)
GAP_S = 0.01
ORDERS = 30


def serve(server: socket.socket, gap_s: float) -> None:
    """Each line comes in a read of its own, as it does from a real node."""
    while True:
        with server.accept()[0] as client, client.makefile("rb") as lines, suppress(OSError):
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for line in lines:
                for answer in answers(msgspec.json.decode(line, type=wire.Request)):
                    time.sleep(gap_s)
                    client.sendall(msgspec.json.encode(answer) + b"\n")


def answers(request: wire.Request) -> list[wire.Event]:
    match request:
        case wire.Hello():
            return [wire.Welcome("a", wire.VERSION)]
        case wire.Order(now=now):
            name = f"a/alice/{request.id}"
            head = name, 0, PREFIX, list(range(8)), [1] * 8
            pairs = wire.StoredPairs(*head, now + SECOND, [now] * 8, 0.97, 800.0)
            return [wire.Acknowledged(name, 0.99), pairs, wire.Complete(name, 8)]
        case wire.Verdict():
            return [wire.Recorded(request.order)]
    return []


class Trace:
    """Every bytecode of every thread, and where the pairs arrived and the clock was read."""

    def __init__(self) -> None:
        self.steps: list[tuple[object, int]] = []
        self.deliveries: list[int] = []
        self._arrived_at = 0
        self._readings: dict[int, int] = {}

    def __call__(self, frame, event, result):
        code = frame.f_code
        if code.co_filename == __file__:
            return None
        frame.f_trace_opcodes = True
        if event == "opcode":
            self.steps.append((code, frame.f_lasti))
        elif event == "return" and code is Line.read.__code__:
            if b"stored_pairs" in result:
                self._arrived_at = len(self.steps)
        elif event == "return" and code is now_ns.__code__:
            self._readings[result] = len(self.steps)
        return self

    def delivered(self, at_ns: int) -> None:
        if at_ns in self._readings:
            self.deliveries.append(self._readings[at_ns] - self._arrived_at)


def callbacks(credential: Credential, trace: Trace, orders: range) -> None:
    """Through `Session`, like the load generator, but on uvloop, which runs no bytecode."""

    async def main() -> None:
        def on_event(event: events.Event) -> None:
            if type(event) is events.PairsReady:
                block = session.take(event.order, now_ns())
                trace.delivered(block.at_ns)
                session.release(block.ids, now_ns())
            elif type(event) is events.OrderEnded:
                ended.set_result(None)

        connection = Connection(credential, on_event)
        session = connection.session
        await connection.ready()
        for _ in orders:
            ended = asyncio.Future()
            session.place("b", "bob", SENSING, now_ns())
            connection.flush()
            await ended
        await connection.close()

    uvloop.run(main())


def asynchronous(credential: Credential, trace: Trace, orders: range) -> None:
    async def main() -> None:
        async with AsyncClient(credential) as client:
            for _ in orders:
                async for block in await client.create("b", "bob", SENSING):
                    trace.delivered(block.at_ns)
                    client.release(block)

    asyncio.run(main())


def blocking(credential: Credential, trace: Trace, orders: range) -> None:
    with Client(credential) as client:
        for _ in orders:
            for block in client.create("b", "bob", SENSING):
                trace.delivered(block.at_ns)
                client.release(block)


def count(way, credential: Credential) -> None:
    trace, starts = Trace(), []
    threading.settrace(trace)
    sys.settrace(trace)
    way(credential, trace, (starts.append(len(trace.steps)) for _ in range(ORDERS)))
    sys.settrace(None)
    each = [trace.steps[start:end] for start, end in itertools.pairwise(starts)]
    executed = statistics.median(len(steps) for steps in each)
    distinct = statistics.median(len(set(steps)) for steps in each)
    functions = statistics.median(len({code for code, _ in steps}) for steps in each)
    delivery = statistics.median(trace.deliveries)
    print(f"{way.__name__:13}{executed:9.0f}{distinct:9.0f}{functions:10.0f}{delivery:20.0f}")


def main() -> None:
    ways = {way.__name__: way for way in (callbacks, asynchronous, blocking)}
    with socket.create_server(("127.0.0.1", 0)) as server:
        gap_s = GAP_S / 10 if sys.argv[1:] else GAP_S
        node = multiprocessing.get_context("fork").Process(target=serve, args=[server, gap_s])
        node.start()
        credential = Credential("alice", "a", *server.getsockname(), "token")
        try:
            if sys.argv[1:]:
                ways[sys.argv[1]](credential, Trace(), range(1000))
                return
            print(f"{'':13} executed distinct functions arrival to delivery")
            for way in ways.values():
                count(way, credential)
        finally:
            node.kill()


if __name__ == "__main__":
    main()

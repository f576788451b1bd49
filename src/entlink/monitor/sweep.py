"""Gets a fresh report from each of many nodes, once.

A TLS handshake takes milliseconds of CPU, so several processes share a large network.
"""

import asyncio
import os
import signal
from collections.abc import Sequence
from contextlib import aclosing, suppress
from multiprocessing import get_context
from multiprocessing.connection import Connection

from msgspec import msgpack

from entlink.monitor.probe import NoAnswer, NodeProbe, Reading
from entlink.runtime.config.layout import Layout
from entlink.wire.client_messages import Report

NODES_PER_PROCESS = 60
MAX_PROCESSES = 16
_AT_ONCE = 20
_SLOW_S = 0.5

_Sorted = tuple[dict[str, Report], dict[str, NoAnswer]]


def sweep(layout: Layout, nodes: Sequence[str], timeout_s: float) -> dict[str, Reading]:
    count = max(
        min(len(nodes) // NODES_PER_PROCESS, len(os.sched_getaffinity(0)), MAX_PROCESSES), 1
    )
    pipes: list[Connection] = []
    with suppress(OSError):  # This process asks the nodes that no other does.
        for share in range(1, count):
            pipes.append(_start(layout, nodes[share::count], timeout_s))
    readings = _ask(layout, nodes[::count], timeout_s)
    for pipe in pipes:
        with pipe, suppress(EOFError, OSError):
            for some in msgpack.decode(pipe.recv_bytes(), type=_Sorted):
                readings |= some
    if left := [node for node in nodes if node not in readings]:
        readings |= _ask(layout, left, timeout_s)
    return {node: readings[node] for node in nodes}


def _ask(layout: Layout, nodes: Sequence[str], timeout_s: float) -> dict[str, Reading]:
    """Nodes that share a machine would time out in each other's way, if all were asked at once.

    A node that is slow to answer leaves its place to two others, so silent ones cost little time.
    """

    async def ask_in_turn(node: str, places: asyncio.Semaphore) -> Reading:
        async with aclosing(NodeProbe(layout, node, timeout_s)) as probe:
            if silence := await probe.locate():
                return silence
            async with places:
                asking = asyncio.create_task(probe.inspect_afresh())
                await asyncio.wait([asking], timeout=_SLOW_S)
                if not asking.done():
                    places.release()
            return await asking

    async def ask_all() -> list[Reading]:
        places = asyncio.Semaphore(_AT_ONCE)
        return await asyncio.gather(*(ask_in_turn(node, places) for node in nodes))

    return dict(zip(nodes, asyncio.run(ask_all()), strict=True))


def _start(layout: Layout, nodes: Sequence[str], timeout_s: float) -> Connection:
    context = get_context("fork")
    inlet, outlet = context.Pipe(duplex=False)

    def work() -> None:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        inlet.close()
        found = _ask(layout, nodes, timeout_s).items()
        kinds = [
            {n: each for n, each in found if type(each) is kind} for kind in (Report, NoAnswer)
        ]
        with suppress(BrokenPipeError):
            outlet.send_bytes(msgpack.encode(kinds))

    with outlet:
        context.Process(target=work, daemon=True).start()
    return inlet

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
from entlink.runtime.turns import Turns
from entlink.wire.client_messages import Report

NODES_PER_PROCESS = 60
MAX_PROCESSES = 16
_AT_ONCE = 20
_SLOW_S = 0.5
_SLOW_KNOCK_S = 0.005
"""Knocks too take turns, or their time would run out before this process had read the answers."""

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
    async def ask_in_turn(node: str) -> Reading:
        async with aclosing(NodeProbe(layout, node, timeout_s)) as probe:
            async with knocks.turn():
                if silence := await probe.locate():
                    return silence
            async with turns.turn():
                return await probe.inspect_afresh()

    async def ask_all() -> list[Reading]:
        return await asyncio.gather(*map(ask_in_turn, nodes))

    knocks, turns = Turns(_AT_ONCE, _SLOW_KNOCK_S), Turns(_AT_ONCE, _SLOW_S)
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

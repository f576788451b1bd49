"""Asks the nodes what they still hold once a replay is over. It should be nothing."""

import asyncio
from collections.abc import Iterable, Sequence
from pathlib import Path

from msgspec import Struct

import entlink
from entlink.runtime.layout import Layout
from entlink.runtime.network import OPERATOR
from entlink.wire.client_messages import LinkReport, Report

TIMEOUT_S = 10


class Leftovers(Struct, frozen=True):
    """Each end of a link counts for itself."""

    held_qubits: int = 0
    open_orders: int = 0
    silent_nodes: int = 0
    links: tuple[str, ...] = ()
    """Where they are, as `node>peer`."""


def count_leftovers(reports: Iterable[Report], silent_nodes: int = 0) -> Leftovers:
    ends: dict[str, LinkReport] = {
        f"{report.node}>{link.peer}": link
        for report in reports
        for link in report.links
        if link.held_qubits or link.open_orders
    }
    return Leftovers(
        sum(link.held_qubits for link in ends.values()),
        sum(link.open_orders for link in ends.values()),
        silent_nodes,
        tuple(sorted(ends)),
    )


def add_leftovers(shares: Sequence[Leftovers]) -> Leftovers:
    return Leftovers(
        sum(share.held_qubits for share in shares),
        sum(share.open_orders for share in shares),
        sum(share.silent_nodes for share in shares),
        tuple(link for share in shares for link in share.links),
    )


def inspect_nodes(layout: Layout, nodes: Iterable[str]) -> Leftovers:
    async def ask_all() -> list[Report | None]:
        return await asyncio.gather(*(_ask(layout.credential(node, OPERATOR)) for node in nodes))

    answers = asyncio.run(ask_all())
    return count_leftovers(filter(None, answers), answers.count(None))


async def _ask(credential: Path) -> Report | None:
    try:
        async with asyncio.timeout(TIMEOUT_S), entlink.AsyncClient(credential) as client:
            return await client.inspect()
    except (entlink.EntlinkError, TimeoutError):
        return None

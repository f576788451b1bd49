"""Asks the nodes what they still hold once a replay is over. It should be nothing."""

import asyncio
from collections.abc import Iterable, Sequence

from msgspec import Struct

from entlink.monitor.probe import NodeProbe, ask_each
from entlink.runtime.config.layout import Layout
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
    readings = asyncio.run(ask_each(layout, nodes, NodeProbe.inspect, TIMEOUT_S)).values()
    reports = [reading for reading in readings if isinstance(reading, Report)]
    return count_leftovers(reports, len(readings) - len(reports))

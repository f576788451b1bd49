"""A planned move is over only once each link's history is on two running nodes again."""

import asyncio
import time
from collections.abc import Collection, Mapping

from entlink.cli.errors import CommandError
from entlink.model.names import link_name
from entlink.monitor.probe import DEFAULT_TIMEOUT_S, NodeProbe, Reading, ask_each
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import listed
from entlink.wire.client_messages import LinkReport, Report

KEEP_DISKS = (
    "Keep the former disks until `entlink status` shows that the links serve and copy nothing."
)
LEAST_PATIENCE_S = 30
_POLL_S = 0.2


def await_copies(
    layout: Layout, moved: Collection[str], before: Mapping[str, Reading], timeout_s: float
) -> None:
    """The neighbours that answered `before` are asked. Time runs out only while none is copying."""
    network, patience_s = load_network(layout), max(timeout_s, LEAST_PATIENCE_S)
    awaited = {
        (node, peer)
        for (node, peer), end in _ends(before).items()
        if peer in moved and node not in moved
        if end.copied_by is not None or end.is_lending_archive
    }
    print("Waiting until the moved nodes have copied their links' orders.", flush=True)
    active_at_s = time.monotonic()
    while awaited:
        if time.monotonic() > active_at_s + patience_s:
            lacks = [f"{peer} has not copied {link_name(node, peer)}" for node, peer in awaited]
            raise CommandError(f"the move is made, but {listed(sorted(lacks))}.\n{KEEP_DISKS}")
        time.sleep(_POLL_S)
        nodes = {node for node, _ in awaited}
        ends = _ends(
            asyncio.run(ask_each(layout, nodes, NodeProbe.inspect_afresh, DEFAULT_TIMEOUT_S))
        )
        for key in awaited & ends.keys():
            end = ends[key]
            if (end.copied_by or 0) >= network.incarnation(end.peer).number:
                awaited.remove(key)
            elif end.is_lending_archive and end.hears_peer:
                active_at_s = time.monotonic()


def _ends(readings: Mapping[str, Reading]) -> dict[tuple[str, str], LinkReport]:
    reports = (each for each in readings.values() if isinstance(each, Report))
    return {(at.node, end.peer): end for at in reports for end in at.links + at.removed_links}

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
    """The neighbours that answered `before` are asked. Time runs out only while no copy grows."""
    network, patience_s = load_network(layout), max(timeout_s, LEAST_PATIENCE_S)
    stopped = {node for node, arrival in network.arrivals.items() if "stopped" in arrival.holds}
    lenders = {key: end for key, end in _ends(before).items() if key[1] in moved}
    awaited = {
        (node, peer): 0  # the most orders that the moved node has had
        for (node, peer), end in lenders.items()
        if node not in moved and peer not in stopped and _will_report_copy(end, before)
    }
    if any(node not in moved for node, _ in lenders.keys() - awaited.keys()):
        print(KEEP_DISKS)
    if awaited:
        print("Waiting until the moved nodes have copied their links' orders.", flush=True)
    active_at_s = time.monotonic()
    while awaited:
        if time.monotonic() > active_at_s + patience_s:
            lacks = [f"{peer} has not copied {link_name(node, peer)}" for node, peer in awaited]
            raise CommandError(f"the move is made, but {listed(sorted(lacks))}.\n{KEEP_DISKS}")
        time.sleep(_POLL_S)
        nodes = {node for key in awaited for node in key}
        ends = _ends(
            asyncio.run(ask_each(layout, nodes, NodeProbe.inspect_afresh, DEFAULT_TIMEOUT_S))
        )
        for node, peer in awaited.keys() & ends.keys():
            end, copy = ends[node, peer], ends.get((peer, node))
            number = network.incarnation(peer).number
            copied = copy.kept_orders if copy and copy.incarnation >= number else 0
            if (end.copied_by or 0) >= number:
                del awaited[node, peer]
            elif end.is_lending_archive and copied > awaited[node, peer]:
                awaited[node, peer], active_at_s = copied, time.monotonic()


def _will_report_copy(end: LinkReport, before: Mapping[str, Reading]) -> bool:
    if isinstance(before.get(end.peer), Report):
        return end.copied_by is not None or end.is_lending_archive
    return end.has_whole_history


def _ends(readings: Mapping[str, Reading]) -> dict[tuple[str, str], LinkReport]:
    reports = (each for each in readings.values() if isinstance(each, Report))
    return {(at.node, end.peer): end for at in reports for end in at.links + at.removed_links}

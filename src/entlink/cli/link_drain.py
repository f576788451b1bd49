"""Takes one link out of service, or puts it back, for `entlink drain A:B`.

The network file records the drain, for ends that are down or lose their disks. The command also
tells both ends itself, so that no host need have the new file first.
"""

import argparse
import asyncio
from collections.abc import Iterator

from msgspec.structs import replace

from entlink.cli import steering
from entlink.cli.errors import CommandError
from entlink.cli.options import first_layout_of
from entlink.model.names import ends_of
from entlink.monitor.probe import DEFAULT_TIMEOUT_S, NodeProbe, ask_each
from entlink.runtime import leaving
from entlink.runtime.config import changes
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.wire.client_messages import Report

_POLL_S = 0.1


def run(args: argparse.Namespace, name: str) -> int:
    layout, draining = first_layout_of(args), not args.undo
    link = (network := load_network(layout)).link_named(name)
    removals = network.removals.get(link, 0)
    known = max((report.links[0].drains for report in _ask(layout, link).values()), default=0)
    count = changes.drain_link(layout, link, draining, known)
    reports: dict[str, Report] = {}

    def obstacles() -> list[str]:
        nonlocal reports
        if not (reports := _ask(layout, link, count, removals)):
            raise CommandError(
                f"neither end of {link} answers. The change is saved in {args.dir}, and takes "
                "effect once either end starts or reloads with those files"
            )
        if any(report.links[0].drains > count for report in reports.values()):
            raise CommandError(f"another command has meanwhile changed the drain of {link}")
        return [each for report in reports.values() for each in _obstacles(report, count, draining)]

    complaint = f"{link} refuses new orders, and still has"
    steering.wait_for(obstacles, args.timeout, complaint, _POLL_S)
    silent = next((end for end in ends_of(link) if end not in reports), None)
    if draining and not silent:
        print(f"{link} is drained, and makes no attempts.")
    else:
        print(f"{link} is {'drained' if draining else 'no longer drained'}.")
    if silent:
        attempts = " Until then its device may go on attempting." if draining else ""
        print(f"{silent} does not answer, and hears of this when it is back.{attempts}")
    return 0


def _ask(
    layout: Layout, link: str, count: int | None = None, removals: int = 0
) -> dict[str, Report]:
    """Give each end the count of drains, if any. Returns the ends' reports of this link alone."""

    async def ask(probe: NodeProbe) -> Report | None:
        (peer,) = {*ends_of(link)} - {probe.node}
        if (report := await _inspect(probe, peer)) is None or count is None:
            return report
        is_silent = await probe.drain_link(peer, count, removals)
        return None if is_silent else await _inspect(probe, peer)

    answers = asyncio.run(ask_each(layout, ends_of(link), ask, DEFAULT_TIMEOUT_S))
    return {node: report for node, report in answers.items() if report}


async def _inspect(probe: NodeProbe, peer: str) -> Report | None:
    if not isinstance(report := await probe.inspect(), Report):
        return None
    links = [each for each in report.links if each.peer == peer]
    return replace(report, links=links) if links else None


def _obstacles(report: Report, count: int, draining: bool) -> Iterator[str]:
    (end,) = report.links
    if end.drains != count:
        yield f"an end, {report.node}, that has not taken the change on"
    elif not draining:
        if end.rests and end.state != "down":
            yield f"an end, {report.node}, that has yet to start again"
    elif in_use := leaving.obstacles(report, is_move=False):
        yield from in_use
    elif not (end.rests or "device" in end.unreached):
        yield f"attempts at {report.node}"

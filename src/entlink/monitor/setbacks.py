"""Recent refusals and failures, by application, link, reason and cause."""

import math
from collections.abc import Collection, Iterable, Mapping

from msgspec import Struct

from entlink.model.names import ends_of, link_name
from entlink.model.orders import Cause, Reason
from entlink.monitor.meanings import label, meaning
from entlink.monitor.probe import NoAnswer, NodeProbe, Reading, ask_each, watched_nodes
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.wire.client_messages import LinkReport, Report, Setback


class Group(Struct, frozen=True):
    """The orders of `app` at `node` that ended in the same way, since that node started."""

    node: str
    app: str
    link: str
    outcome: str
    reason: Reason | None
    cause: Cause | None
    meaning: str | None
    count: int
    recent: list[Setback]
    """Newest first."""

    def matches(self, words: Iterable[str]) -> bool:
        fate = self.outcome, self.reason, self.cause, label(self.reason, self.cause)
        own = self.app, f"{self.node}/{self.app}", *fate, *ends_of(self.link)
        return all(word in own or link_name(*ends_of(word)) == self.link for word in words)


def groups_in(readings: Mapping[str, Reading], words: Collection[str] = ()) -> list[Group]:
    """Those that match all the words, the most recent first."""
    groups = [
        group
        for reading in readings.values()
        if isinstance(reading, Report)
        for link in _links_in(reading)
        for group in _groups_of(reading.node, link)
        if group.matches(words)
    ]
    return sorted(groups, key=lambda group: group.recent[0].age_s if group.recent else math.inf)


async def gather(
    layout: Layout, words: Collection[str], timeout_s: float, *, each: bool = False
) -> tuple[list[Group], list[str], list[str]]:
    """The matching groups, the silent nodes, and those that were not asked.

    With words or `each`, a group has all its recent orders.
    """

    async def ask(probe: NodeProbe) -> Reading:
        report = await probe.inspect()
        if (words or each) and isinstance(report, Report):
            for link in _links_in(report):
                if any(group.matches(words) for group in _groups_of(report.node, link)):
                    closer = await probe.inspect(link.peer)
                    if isinstance(closer, NoAnswer):
                        return closer
                    same = (end.setbacks for end in _links_in(closer) if end.peer == link.peer)
                    link.setbacks = next(same, [])
        return report

    network = load_network(layout)
    readings = await ask_each(layout, watched_nodes(layout, network), ask, timeout_s)
    silent = [node for node, reading in readings.items() if isinstance(reading, NoAnswer)]
    return groups_in(readings, words), silent, sorted(network.nodes.keys() - readings.keys())


def _links_in(report: Report) -> list[LinkReport]:
    return report.links + report.removed_links


def _groups_of(node: str, link: LinkReport) -> Iterable[Group]:
    for each in link.setbacks:
        words = meaning(each.reason, each.cause) if each.reason else None
        fate = each.outcome, each.reason, each.cause, words
        yield Group(node, each.app, link_name(node, link.peer), *fate, each.count, each.recent)

"""Recent refusals and failures, by application, link, reason and cause."""

import math
import re
from collections.abc import Collection, Iterable, Mapping

from msgspec import Struct

from entlink.model.names import ends_of, link_name
from entlink.model.orders import Cause, Reason
from entlink.monitor.meanings import label, meaning
from entlink.monitor.probe import NoAnswer, NodeProbe, Reading, ask_each, watched_nodes
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.wire.client_messages import LinkReport, Report, Setback

_SPELT_REASON = re.compile(
    "|".join(rf"\b{reason}\b".replace("_", r"\s+") for reason in Reason if "_" in reason),
    re.IGNORECASE,
)
"""A reason with spaces for its underscores, as the charts spell it."""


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
    receivers: list[str] = []
    """The applications that its latest orders were meant for."""

    def labels(self) -> set[str]:
        """The names that a filter can find it by."""
        lead, follower = ends_of(self.link)
        why = label(self.reason, self.cause)
        fate = self.outcome, self.reason, self.cause, why, f"{self.outcome}:{why}"
        where = lead, follower, self.link, f"{follower}:{lead}"
        who = self.app, f"{self.node}/{self.app}", *self.receivers
        return {*filter(None, fate), *where, *who, *(each.order for each in self.recent)}


def groups_in(readings: Mapping[str, Reading], words: Collection[str] = ()) -> list[Group]:
    """Those that match all the words, the most recent first."""
    groups = [
        group
        for reading in readings.values()
        if isinstance(reading, Report)
        for link in _links_in(reading)
        for group in _groups_of(reading.node, link)
    ]
    if words:
        groups = _matching(groups, words, _nodes_in(readings))
    return sorted(groups, key=lambda group: group.recent[0].age_s if group.recent else math.inf)


def _matching(groups: list[Group], words: Collection[str], nodes: set[str]) -> list[Group]:
    """A whole name means only itself, or `n1` would find `n10`. Any other word is part of one."""
    labelled = [(group, group.labels()) for group in groups]
    names = {*Reason, *Cause}.union(*(labels for _, labels in labelled))
    text = _SPELT_REASON.sub(lambda found: "_".join(found[0].lower().split()), " ".join(words))
    for word in text.split():
        if word in names or nodes.issuperset(word.split(":")):
            labelled = [(group, labels) for group, labels in labelled if word in labels]
        else:
            part = word.lower()
            labelled = [each for each in labelled if part in " ".join(each[1]).lower()]
    return [group for group, _ in labelled]


def _nodes_in(readings: Mapping[str, Reading]) -> set[str]:
    reports = (reading for reading in readings.values() if isinstance(reading, Report))
    return {*readings, *(link.peer for report in reports for link in report.links)}


async def gather(
    layout: Layout, words: Collection[str], timeout_s: float, *, each: bool = False
) -> tuple[list[Group], list[str], list[str]]:
    """The matching groups, the silent nodes, and those that were not asked.

    With words or `each`, a group has all its recent orders.
    """

    async def ask(probe: NodeProbe) -> Reading:
        report = await probe.inspect()
        if (words or each) and isinstance(report, Report):
            for link in (link for link in _links_in(report) if link.setbacks):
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
        orders = each.count, each.recent, each.receivers
        yield Group(node, each.app, link_name(node, link.peer), *fate, *orders)

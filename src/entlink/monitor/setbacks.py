"""Refusals and failures, by application, link, reason and cause."""

import math
import re
import time
from collections.abc import Collection, Iterator, Mapping

from msgspec import Struct

from entlink.model.names import ends_of, link_name
from entlink.model.orders import Cause, Reason
from entlink.monitor.meanings import label, meaning
from entlink.monitor.probe import Reading
from entlink.monitor.records import pages
from entlink.runtime.recorder.asking import BlockingStoreClient
from entlink.wire.client_messages import Report, Setback, Setbacks
from entlink.wire.queries import GetRefusals, RefusalsAnswer, Selection
from entlink.wire.queries import Setbacks as RecordedSetbacks

_SPELT_REASON = re.compile(
    "|".join(rf"\b{reason}\b".replace("_", r"\s+") for reason in Reason if "_" in reason),
    re.IGNORECASE,
)
"""A reason with spaces for its underscores, as the charts spell it."""


class Group(Struct, frozen=True):
    """The orders of `app` at `node` that ended in the same way."""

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
    """What the nodes have counted since they started."""
    groups = [
        _group(node, link_name(node, link.peer), each, each.recent, each.receivers)
        for node, reading in readings.items()
        if isinstance(reading, Report)
        for link in reading.links + reading.removed_links
        for each in link.setbacks
    ]
    return chosen(groups, words, _nodes_in(readings))


def chosen(groups: list[Group], words: Collection[str], nodes: set[str]) -> list[Group]:
    """Those that match all the words, the most recent first."""
    if words:
        groups = _matching(groups, words, nodes)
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


def recorded_groups(store: BlockingStoreClient, of: Selection) -> Iterator[Group]:
    for page in pages(store, GetRefusals(of), RefusalsAnswer):
        for each in page.groups:
            recent = [
                Setback(one.order, one.terms, one.quote.chance, _age_s(one.at_ms))
                for one in each.recent
            ]
            receivers = sorted({one.receiver for one in each.recent})
            yield _group(each.node, each.link, each, recent, receivers)


def _age_s(at_ms: int) -> float:
    return max(time.time() - at_ms / 1000, 0)


def _group(
    node: str, link: str, of: Setbacks | RecordedSetbacks, recent: list[Setback], to: list[str]
) -> Group:
    fate = of.outcome, of.reason, of.cause, meaning(of.reason, of.cause) if of.reason else None
    return Group(node, of.app, link, *fate, of.count, recent, to)

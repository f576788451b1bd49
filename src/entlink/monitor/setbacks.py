"""Refusals and failures, by application, link, reason and cause."""

import math
import re
import time
from collections.abc import Collection, Iterable, Iterator, Mapping
from heapq import nlargest

from msgspec import Struct
from msgspec.structs import replace

from entlink.model.names import ends_of, link_name
from entlink.model.orders import Cause, LimitName, Reason
from entlink.monitor.meanings import label, meaning
from entlink.monitor.probe import Reading
from entlink.monitor.records import pages
from entlink.runtime.recorder.asking import BlockingStoreClient, StoreClient
from entlink.wire.client_messages import Report, Setback, Setbacks
from entlink.wire.queries import GetRefusals, RefusalsAnswer, Selection
from entlink.wire.queries import Setbacks as RecordedSetbacks
from entlink.wire.usage import HOUR_MS

MAX_RECORDED = 1000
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
    limit: LimitName | None = None
    """The operator's limit that refused them, if one did."""
    app_id: int | None = None
    """As in a bill. Only the record store tells an application from its namesakes."""

    @property
    def why(self) -> str:
        return label(self.reason, self.limit or self.cause)

    @property
    def kind(self) -> tuple[object, ...]:
        return self.node, self.app, self.link, self.outcome, self.why

    def labels(self) -> set[str]:
        """The names that a filter can find it by."""
        lead, follower = ends_of(self.link)
        why = self.reason, self.cause, self.limit, self.why
        fate = self.outcome, *why, f"{self.outcome}:{self.why}"
        where = lead, follower, self.link, f"{follower}:{lead}"
        who = self.app, f"{self.node}/{self.app}", *self.receivers
        return {*filter(None, fate), *where, *who, *(each.order for each in self.recent)}


def groups_in(
    readings: Mapping[str, Reading],
    words: Collection[str] = (),
    recorded: Iterable[RecordedSetbacks] = (),
) -> list[Group]:
    """What the nodes have counted since they started, or a store has `recorded` if that is more."""
    counted = (
        _group(node, link_name(node, link.peer), each, each.recent, each.receivers)
        for node, reading in readings.items()
        if isinstance(reading, Report)
        for link in reading.links + reading.removed_links
        for each in link.setbacks
    )
    groups = {group.kind: group for group in counted}
    for group in map(_of_the_store, recorded):
        own = groups.get(group.kind, group)
        groups[group.kind] = replace(
            own if own.recent else group, count=max(own.count, group.count)
        )
    return chosen([*groups.values()], words, _nodes_in(readings))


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
        yield from map(_of_the_store, page.groups)


async def latest_recorded(store: StoreClient, of: Selection) -> tuple[RecordedSetbacks, ...]:
    """The kinds that have occurred last."""

    def last_ms(each: RecordedSetbacks) -> int:
        return each.recent[0].at_ms if each.recent else each.last_hour * HOUR_MS

    found, after = list[RecordedSetbacks](), ""
    while True:
        page = await store.ask(GetRefusals(of, after), RefusalsAnswer)
        found = nlargest(MAX_RECORDED, found + page.groups, key=last_ms)
        if not (after := page.next or ""):
            return tuple(found)


def _of_the_store(each: RecordedSetbacks) -> Group:
    recent = [
        Setback(one.order, one.terms, one.quote.chance, _age_s(one.at_ms)) for one in each.recent
    ]
    return _group(each.node, each.link, each, recent, sorted({one.receiver for one in each.recent}))


def _age_s(at_ms: int) -> float:
    return max(time.time() - at_ms / 1000, 0)


def _group(
    node: str, link: str, of: Setbacks | RecordedSetbacks, recent: list[Setback], to: list[str]
) -> Group:
    fate = of.outcome, of.reason, of.cause, of.reason and meaning(of.reason, of.cause, of.limit)
    app_id = of.app_id if isinstance(of, RecordedSetbacks) else None
    return Group(node, of.app, link, *fate, of.count, recent, to, of.limit, app_id)

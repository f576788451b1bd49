"""Service levels: what applications asked of links in some period, and what they got."""

import csv
import sys
import time
from contextlib import closing

from msgspec.structs import replace

from entlink.model.names import ends_of, link_name
from entlink.monitor.columns import columns
from entlink.monitor.forms import as_text, cell, names_of
from entlink.monitor.records import narrowed
from entlink.records.selecting import links_in
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.recorder.asking import StoreClient
from entlink.wire.queries import GetLevels, LevelsAnswer, Selection, ServiceLevel
from entlink.wire.usage import HOUR_S

SPANS = {"hour": 1, "day": 24, "week": 168}
"""In hours. The store has whole hours, so the running one comes on top of these."""
MAX_PARTS = 50

_NAMES = "period", "link", "node", "app", "state"
_COUNTS = "asked", "refused", "fulfilled", "failed", "unconfirmed", "running"
_PERIODS = "periods_served", "periods_due"
_WAITS = "mean_ms", "p50_ms", "p90_ms", "p99_ms", "max_ms"


def first_hour_of_last(span: str) -> int:
    return int(time.time() // HOUR_S) - SPANS[span]


async def of_apps_and_links(store: StoreClient, of: Selection) -> tuple[ServiceLevel, ...]:
    """The level of the latest application of each name, and then each link's."""
    of_apps = await _all(store, GetLevels(of, by_app=True))
    latest = {(each.node, each.app): each for each in of_apps}
    return *latest.values(), *await _all(store, GetLevels(of, by_link=True))


async def of_subject(
    layout: Layout, network: Network, timeout_s: float, span: str, name: str
) -> dict[str, object]:
    """An application's or a link's level, and its busiest parts.

    A bare name that has placed no order has the level of those that it was to receive.
    """
    since = first_hour_of_last(span)
    if ":" in name:
        tries = [Selection(since, links=(link_name(*ends_of(name)),))]
    else:
        node, _, app = name.rpartition("/")
        tries = [narrowed(Selection(since, apps=(name,)))]
        tries += [] if node else [Selection(since, receivers=(app,))]
    links, parts = links_in(tries[0], network.links), list[ServiceLevel]()
    with closing(StoreClient(layout, network, timeout_s, fresh=True, links=links)) as store:
        for of in tries:
            totals = await _all(store, GetLevels(of))
            if total := next((each for each in totals if each.asked), None):
                parts = await _all(store, GetLevels(of, by_link=True, by_app=True))
                break
    busiest = sorted(parts, key=lambda level: -level.asked)[:MAX_PARTS]
    return {
        "since_s": since * HOUR_S,
        "read_s": time.time(),
        "total": total,
        "parts": busiest,
        "count": len(parts),
        "are_received": bool(of.receivers),
        "is_known": bool(total) or _has_name(network, name),
    }


def _has_name(network: Network, name: str) -> bool:
    if ":" in name:
        return link_name(*ends_of(name)) in {*network.links, *network.removals}
    node, _, app = name.rpartition("/")
    return any(node in ("", at) and app in each.applications for at, each in network.nodes.items())


async def _all(store: StoreClient, question: GetLevels) -> list[ServiceLevel]:
    page = await store.ask(question, LevelsAnswer)
    return page.levels + (
        await _all(store, replace(question, after=page.next)) if page.next else []
    )


def table(found: list[ServiceLevel]) -> str:
    """A column that says nothing is left out."""
    headings = ("PERIOD", "LINK", "APPLICATION", "STATE", *(name.upper() for name in _COUNTS))
    headings += "PERIODS SERVED", "WAIT P50", "P99", "MAX", "REFUSED FOR", "FAILED FOR"
    names = names_of([(level.node, level.app, level.app_id) for level in found])
    every = zip(headings, *map(_line, found, names), strict=True)
    shown = [column for column in every if {*column[1:]} - {"", "-"} and column[1] != "total"]
    head, *rows = [*zip(*shown, strict=True)] or [()]
    return "\n".join(columns(head, rows)) or "No recorded order matches."


def _line(level: ServiceLevel, app: str) -> list[str]:
    waits = level.waits and (level.waits.p50_ms, level.waits.p99_ms, level.waits.max_ms)
    return [
        *(level.period, level.link or "-", app, level.state),
        *(cell(getattr(level, name)) for name in _COUNTS),
        f"{level.periods_served:,} of {level.periods_due:,}" if level.periods_due else "-",
        *([f"{wait:,.1f} ms" for wait in waits] if waits else "---"),
        *map(_by_reason, (level.refused_by, level.failed_by)),
    ]


def _by_reason(counts: dict[str, int]) -> str:
    commonest = sorted(counts, key=lambda why: -counts[why])
    return ", ".join(f"{why.replace(':', '/') or 'unknown'} {counts[why]}" for why in commonest)


def write_csv(found: list[ServiceLevel]) -> None:
    writer = csv.writer(sys.stdout, lineterminator="\n")
    waits = (f"wait_{name}" for name in _WAITS)
    writer.writerow((*_NAMES, *_COUNTS, *_PERIODS, *waits, "refused_by", "failed_by", "app_id"))
    for level in found:
        names = level.period, *map(as_text, (level.link, level.node, level.app)), level.state
        counts = (getattr(level, name) for name in _COUNTS + _PERIODS)
        waits = (getattr(level.waits, name, "") for name in _WAITS)
        reasons = map(_by_reason, (level.refused_by, level.failed_by))
        writer.writerow((*names, *counts, *waits, *reasons, level.app_id))

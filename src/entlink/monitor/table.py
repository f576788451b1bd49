"""An overview as text for a terminal: all of a small network, or what stands out in a large one."""

from collections import Counter
from collections.abc import Sequence
from typing import TypeVar, get_args

from msgspec.structs import astuple

from entlink.model.physics import Measurements
from entlink.monitor.columns import columns
from entlink.monitor.forms import names_of
from entlink.monitor.hosts import host_table
from entlink.monitor.overview import (
    SERVING,
    LinkCondition,
    LinkView,
    NodeState,
    NodeView,
    Overview,
    by_reason,
)
from entlink.monitor.recorders import RecorderView
from entlink.monitor.setbacks import Group
from entlink.monitor.wording import percent
from entlink.runtime.errors import first_of

MAX_ROWS = 20
"""Of each table, unless all are asked for."""
MAX_GROUPS_IN_STATUS = 5

View = TypeVar("View", NodeView, LinkView)

_NODE_HEADINGS = ("NODE", "STATE", "UP", "CLIENTS", "WORKERS", "HOST", "")
_HOST_HEADINGS = ("HOST", "NODES", "SILENT", "STATIONS", "EXPOSED LINKS")
_RECORDER_HEADINGS = ("RECORDER", "STATE", "SIZE", "BOUND", "HOST", "")
_LINK_HEADINGS = (
    "LINK",
    "STATE",
    "OPEN",
    "FULFILLED",
    "REFUSED",
    "FAILED",
    "PAIRS",
    "RATE/S",
    "FIDELITY",
    "",
)


def as_text(overview: Overview, groups: Sequence[Group] = (), *, everything: bool = False) -> str:
    nodes = _chosen(overview.nodes, get_args(NodeState), everything)
    links = _chosen(overview.links, get_args(LinkCondition), everything)
    summary = [
        f"health  {overview.health}",
        f"nodes   {_census(overview.nodes, get_args(NodeState))}",
        f"links   {_census(overview.links, get_args(LinkCondition))}",
    ]
    if takeover := overview.takeover:
        summary.append(f"file    version {takeover.version}")
        if takeover.trouble:
            summary.append(f"No host can be taken over, as {takeover.trouble}.")
    if overview.unwatched:
        summary.append(f"Nodes not asked, for want of their credentials: {len(overview.unwatched)}")
    summary += _arrangements(overview, everything)
    if overview.exposed:
        summary.append(exposure(overview.exposed, everything=everything))
    if overview.replaced_heard:
        summary.append(
            "In the last hour, parts that had been replaced were told to stop on "
            f"{_some(overview.replaced_heard, everything)}. Export to their former hosts."
        )
    if silent := [part for part, state in overview.processors.items() if state == "down"]:
        summary.append(
            f"Programs fail, as these processors do not answer: {_some(silent, everything)}."
        )
    sections = [
        summary,
        host_table(takeover.hosts) if takeover and takeover.hosts else _hosts(overview),
        columns(_RECORDER_HEADINGS, [_recorder_row(each) for each in overview.recorders]),
        columns(_NODE_HEADINGS, [_node_row(node) for node in nodes]),
        columns(_LINK_HEADINGS, [_link_row(link) for link in links]),
    ]
    if len(nodes) < len(overview.nodes) or len(links) < len(overview.links):
        sections.append(["Only what stands out is listed. For more, name a node or add --all."])
    if groups:
        more = "These are the latest refusals and failures. For more, run `entlink refusals`."
        sections.append([*_groups(groups[:MAX_GROUPS_IN_STATUS]), more])
    return _joined(sections)


def _arrangements(overview: Overview, everything: bool) -> list[str]:
    """These are named apart, as a large network's tables may leave them out."""
    lists = {
        "drained": [link.name for link in overview.links if link.state == "drained"],
        "workers": [f"{n.workers} at {n.name}" for n in overview.nodes if (n.workers or 1) > 1],
        "moved": [
            f"{m.part} to {m.host}" + (f" (taken over from {m.taken_from})" if m.taken_from else "")
            for m in overview.moves
        ],
    }
    return [f"{title:<8}{_some(items, everything)}" for title, items in lists.items() if items]


def _hosts(overview: Overview) -> list[str]:
    rows = [[name, *(f"{n:,}" for n in counts)] for name, *counts in map(astuple, overview.hosts)]
    return columns(_HOST_HEADINGS, rows if len(rows) > 1 else [])


def exposure(links: Sequence[str], *, everything: bool = False) -> str:
    """A warning about the links that have both ends on one host."""
    named = _some(links, everything)
    return f"These links have both ends on one host, so losing it loses their orders: {named}."


def _some(links: Sequence[str], everything: bool) -> str:
    most = len(links) if everything else MAX_ROWS
    return first_of(links, most, ", which `entlink status --all` lists")


def setbacks_as_text(groups: Sequence[Group], *, each: bool, everything: bool) -> str:
    """With `each`, the orders follow their groups."""
    limit = None if everything else MAX_ROWS
    orders = [(order, group) for group in groups for order in group.recent if each]
    orders.sort(key=lambda pair: pair[0].age_s)
    rows = [
        [_duration(o.age_s), o.order, _fate(group), percent(o.chance), str(o.terms)]
        for o, group in orders[:limit]
    ]
    meanings = {g.why: g.meaning for g in groups[:limit] if g.meaning}
    is_cut = not everything and max(len(groups), len(orders)) > MAX_ROWS
    sections = [
        _groups(groups[:limit]),
        columns(("AGO", "ORDER", "OUTCOME", "CHANCE", "TERMS"), rows),
        [f"{why}: {meaning}." for why, meaning in meanings.items()],
        ["Only the latest are listed. For more, narrow it down or add --all."] if is_cut else [],
    ]
    return _joined(sections)


def _joined(sections: list[list[str]]) -> str:
    return "\n\n".join("\n".join(lines) for lines in sections if lines)


def _groups(groups: Sequence[Group]) -> list[str]:
    rows, names = [], names_of([(group.node, group.app, group.app_id) for group in groups])
    for who, group in zip(names, groups, strict=True):
        latest = next(((_duration(last.age_s), last.order) for last in group.recent), ("-", ""))
        rows.append([who, group.link or "-", _fate(group), f"{group.count:,}", *latest])
    return columns(("APPLICATION", "LINK", "OUTCOME", "ORDERS", "AGO", "LATEST"), rows)


def _fate(group: Group) -> str:
    return f"{group.outcome}: {group.why}"


def _chosen(views: list[View], states: Sequence[str], everything: bool) -> list[View]:
    if everything or len(views) <= MAX_ROWS:
        return views
    notable = [view for view in views if _is_notable(view)]
    return sorted(notable, key=lambda view: -states.index(view.state))[:MAX_ROWS]


def _is_notable(view: NodeView | LinkView) -> bool:
    return view.state not in SERVING or (view.state == "overloaded" and isinstance(view, LinkView))


def _census(views: list[View], states: Sequence[str]) -> str:
    counts = Counter[str](view.state for view in views)
    parts = [f"{counts[state]:,} {_words(state)}" for state in states if counts[state]]
    return f"{len(views):,}: {', '.join(parts)}" if parts else "0"


def _node_row(node: NodeView) -> list[str]:
    uptime = "-" if node.uptime_s is None else _duration(node.uptime_s)
    clients = "-" if node.clients is None else f"{node.clients:,}"
    place = str(node.workers or "-"), node.host or "-"
    return [node.name, _words(node.state), uptime, clients, *place, node.why or ""]


def _recorder_row(view: RecorderView) -> list[str]:
    sizes = ("-" if n is None else f"{n / 1e6:,.0f} MB" for n in (view.size_bytes, view.max_bytes))
    notes = [*view.troubles.values()]
    notes += [f"old disks gave {view.two_outcomes:,} orders two outcomes"] * bool(view.two_outcomes)
    return [view.name, _words(view.state), *sizes, view.host or "-", "; ".join(notes)]


def _link_row(link: LinkView) -> list[str]:
    counters = link.counters
    counts = (
        counters.get("fulfilled", 0),
        sum(by_reason(counters, "refused").values()),
        sum(by_reason(counters, "failed").values()),
        counters.get("pairs", 0),
    )
    queue = "?" if link.open_orders is None else f"{link.open_orders:,}"
    cells = ["?" if link.silent else f"{count:,}" for count in counts]
    measured = link.measured or Measurements()
    cells += (
        "-" if value is None else format(value, style)
        for value, style in ((measured.pairs_per_s, ",.1f"), (measured.fidelity, ".3f"))
    )
    return [link.name, _words(link.state), queue, *cells, link.why or ""]


def _words(state: str) -> str:
    return state.replace("_", " ")


def _duration(seconds: float) -> str:
    for unit, length_s in (("d", 86_400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * length_s:
            return f"{seconds // length_s:.0f} {unit}"
    return f"{seconds:.0f} s"

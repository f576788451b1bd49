"""An overview as text for a terminal: all of a small network, or what stands out in a large one."""

from collections import Counter
from collections.abc import Sequence
from typing import TypeVar, get_args

from entlink.monitor.columns import columns
from entlink.monitor.overview import SERVING, LinkView, NodeState, NodeView, Overview, by_reason
from entlink.wire.client_messages import LinkState

MAX_ROWS = 20
"""Of each table, unless all are asked for."""

View = TypeVar("View", NodeView, LinkView)

_NODE_HEADINGS = ("NODE", "STATE", "UP", "CLIENTS", "")
_LINK_HEADINGS = ("LINK", "STATE", "OPEN", "FULFILLED", "REFUSED", "FAILED", "PAIRS", "")


def as_text(overview: Overview, *, everything: bool = False) -> str:
    nodes = _chosen(overview.nodes, get_args(NodeState), everything)
    links = _chosen(overview.links, get_args(LinkState), everything)
    summary = [
        f"health  {overview.health}",
        f"nodes   {_census(overview.nodes, get_args(NodeState))}",
        f"links   {_census(overview.links, get_args(LinkState))}",
    ]
    if overview.unwatched:
        summary.append(f"Nodes not asked, for want of their credentials: {len(overview.unwatched)}")
    sections = [
        summary,
        columns(_NODE_HEADINGS, [_node_row(node) for node in nodes]),
        columns(_LINK_HEADINGS, [_link_row(link) for link in links]),
    ]
    if len(nodes) < len(overview.nodes) or len(links) < len(overview.links):
        sections.append(["Only what stands out is listed. For more, name a node or add --all."])
    return "\n\n".join("\n".join(lines) for lines in sections if lines)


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
    return [node.name, _words(node.state), uptime, clients, node.why or ""]


def _link_row(link: LinkView) -> list[str]:
    counters = link.counters
    counts = (
        link.open_orders,
        counters.get("fulfilled", 0),
        sum(by_reason(counters, "refused").values()),
        sum(by_reason(counters, "failed").values()),
        counters.get("pairs", 0),
    )
    return [link.name, _words(link.state), *(f"{count:,}" for count in counts), link.why or ""]


def _words(state: str) -> str:
    return state.replace("_", " ")


def _duration(seconds: float) -> str:
    for unit, length_s in (("d", 86_400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * length_s:
            return f"{seconds // length_s:.0f} {unit}"
    return f"{seconds:.0f} s"

"""A snapshot in Prometheus's text format, version 0.0.4."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import accumulate
from typing import get_args

from entlink.model.names import link_name
from entlink.monitor.overview import SERVING, by_reason
from entlink.monitor.watch import Snapshot
from entlink.wire.client_messages import WAIT_BUCKETS, LinkReport, LinkState, Report

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"

_Series = tuple[str, float]
"""What follows the family's name, and a value."""

_COUNTERS = {
    "acknowledged": ("orders_acknowledged", "Orders admitted."),
    "fulfilled": ("orders_fulfilled", "Orders fulfilled."),
    "pairs": ("pairs", "Pairs sent to requesting applications."),
    "datagrams_rejected": ("datagrams_rejected", "Datagrams that a channel turned away."),
}


def exposition(snapshot: Snapshot) -> str:
    reports = [reading for reading in snapshot.readings.values() if isinstance(reading, Report)]
    lines = [*_states(snapshot), *_nodes(reports), *_link_ends(reports)]
    return "\n".join(lines) + "\n"


def _states(snapshot: Snapshot) -> Iterator[str]:
    overview = snapshot.overview
    links, census = overview.links, Counter(link.state for link in overview.links)
    yield from _gauge(
        "healthy", "1 if every node and link serves.", [("", overview.health == "ok")]
    )
    yield from _gauge(
        "snapshot_timestamp_seconds", "When these figures were gathered.", [("", snapshot.time_s)]
    )
    yield from _gauge(
        "node_up",
        "1 if the node answered its last poll.",
        ((_labels(node=node.name), node.state != "down") for node in overview.nodes),
    )
    yield from _gauge(
        "links",
        "Links in each state.",
        ((_labels(state=state), census[state]) for state in get_args(LinkState)),
    )
    yield from _gauge(
        "link_up",
        "1 if the link is idle, busy or overloaded.",
        ((_labels(link=link.name), link.state in SERVING) for link in links),
    )
    yield from _gauge(
        "link_state",
        "1 for the link's present state.",
        ((_labels(link=link.name, state=link.state), 1) for link in links),
    )
    yield from _gauge(
        "link_open_orders",
        "Orders admitted and not yet ended.",
        ((_labels(link=link.name), link.open_orders) for link in links),
    )


def _nodes(reports: list[Report]) -> Iterator[str]:
    nodes = [(_labels(node=report.node), report) for report in reports]
    yield from _gauge(
        "node_uptime_seconds", "Since the node started.", ((k, r.uptime_s) for k, r in nodes)
    )
    yield from _gauge("node_clients", "Client connections.", ((k, r.clients) for k, r in nodes))
    yield from _gauge(
        "node_draining", "1 if told to refuse new orders.", ((k, r.draining) for k, r in nodes)
    )
    yield from _gauge(
        "node_disk_trouble",
        "1 if the node cannot write to its disk.",
        ((k, r.disk_trouble is not None) for k, r in nodes),
    )
    yield from _counter(
        "node_syncs", "Syncs of the log.", ((k, r.counters.get("syncs", 0)) for k, r in nodes)
    )
    yield from _family(
        "order_wait_seconds",
        "histogram",
        "From submission to verdict, of fulfilled stored orders placed at this node.",
        (series for report in reports for series in _waits(report.node, report.links)),
    )


def _link_ends(reports: list[Report]) -> Iterator[str]:
    """Each end has its own series, so that a restart looks like a counter's reset."""
    ends = [
        ({"link": link_name(report.node, link.peer), "node": report.node}, link)
        for report in reports
        for link in report.links
    ]
    labelled = [(_labels(**labels), link) for labels, link in ends]
    yield from _gauge(
        "held_qubits", "Qubits that applications hold.", ((k, e.held_qubits) for k, e in labelled)
    )
    for key, (name, meaning) in _COUNTERS.items():
        yield from _counter(name, meaning, ((k, e.counters.get(key, 0)) for k, e in labelled))
    for kind in ("refused", "failed"):
        yield from _counter(
            f"orders_{kind}",
            f"Orders {kind}, by reason.",
            (
                (_labels(**labels, reason=reason), count)
                for labels, link in ends
                for reason, count in by_reason(link.counters, kind).items()
            ),
        )


def _waits(node: str, links: list[LinkReport]) -> Iterator[_Series]:
    counts = [sum(link.wait_ms_buckets.get(edge, 0) for link in links) for edge in WAIT_BUCKETS]
    for edge, count in zip(WAIT_BUCKETS, accumulate(counts), strict=True):
        upper = edge if edge == "+Inf" else str(float(edge) / 1000)
        yield f"_bucket{_labels(node=node, le=upper)}", count
    yield f"_sum{_labels(node=node)}", sum(link.wait_ms_sum for link in links) / 1000
    yield f"_count{_labels(node=node)}", sum(counts)


def _gauge(name: str, meaning: str, series: Iterable[_Series]) -> Iterator[str]:
    return _family(name, "gauge", meaning, series)


def _counter(name: str, meaning: str, series: Iterable[_Series]) -> Iterator[str]:
    return _family(f"{name}_total", "counter", meaning, series)


def _family(name: str, kind: str, meaning: str, series: Iterable[_Series]) -> Iterator[str]:
    yield f"# HELP entlink_{name} {meaning}"
    yield f"# TYPE entlink_{name} {kind}"
    for rest, value in series:
        yield f"entlink_{name}{rest} {value:.15g}"


def _labels(**labels: str) -> str:
    return "{" + ",".join([f'{key}="{_escape(value)}"' for key, value in labels.items()]) + "}"


def _escape(value: str) -> str:
    return value.replace("\\", r"\\").replace('"', r"\"").replace("\n", r"\n")

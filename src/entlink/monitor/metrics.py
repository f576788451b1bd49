"""A snapshot as Prometheus's metrics."""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from itertools import accumulate
from typing import get_args

from prometheus_client import Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily
from prometheus_client.registry import Collector

from entlink.model.names import ends_of, link_name
from entlink.monitor.overview import (
    PLANNED,
    SERVING,
    UNANSWERED,
    LinkCondition,
    Overview,
    by_reason,
)
from entlink.monitor.recorders import RecorderView, Trouble
from entlink.monitor.setbacks import groups_in
from entlink.monitor.watch import NetworkSnapshot
from entlink.runtime.config.network import UNREADY_STATES
from entlink.wire.client_messages import WAIT_BUCKETS, Report
from entlink.wire.queries import ServiceLevel

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"

_Series = tuple[list[str], float]
"""The labels' values, and the metric's."""

_COUNTERS = {
    "acknowledged": ("orders_acknowledged_total", "Orders admitted."),
    "fulfilled": ("orders_fulfilled_total", "Orders fulfilled."),
    "broken": ("promises_broken_total", "Admitted orders that failed, but for bad luck or a wish."),
    "rounds_missed": ("rounds_missed_total", "Legs of groups that failed for want of a set."),
    "pairs": ("pairs_total", "Pairs sent to requesting applications."),
    "datagrams_rejected": ("datagrams_rejected_total", "Datagrams that a channel turned away."),
}

_MEASURED = {
    "pairs_per_s": ("link_measured_pairs_per_second", "While all emitters attempt."),
    "fidelity": ("link_measured_fidelity", "Of a new pair, by the latest test pairs."),
}
"""A busy link measures these sooner and more often, so they would show that it has orders."""
_LOSS = {
    "fidelity_loss": ("link_fidelity_loss", "How far below calibration the bounds are lowered."),
}
_OF_A_STORE = {
    "size_bytes": "The size of its store.",
    "max_bytes": "Near this size it prunes rows early.",
    "two_outcomes": "Orders that old disks have called both fulfilled and failed.",
}


class _Figures(Collector):
    def __init__(self, families: Iterable[Metric]) -> None:
        self._families = families

    def collect(self) -> Iterable[Metric]:
        return self._families


def exposition(snapshot: NetworkSnapshot, *, traffic: bool) -> bytes:
    """Without `traffic`, nothing in it depends on anybody's orders."""
    reports = [reading for reading in snapshot.readings.values() if isinstance(reading, Report)]
    families = [*_health(snapshot, reports), *_upkeep(snapshot), *_places(snapshot.overview)]
    families += _recorders(snapshot.overview.recorders, traffic=traffic)
    if traffic:
        families += [*_measurements(snapshot, _MEASURED), *_load(snapshot)]
        families += [*_nodes(reports), *_link_ends(reports), *_levels(snapshot.levels)]
    return generate_latest(_Figures(families))


def _health(snapshot: NetworkSnapshot, reports: list[Report]) -> Iterator[Metric]:
    overview = snapshot.overview
    is_well = overview.health in ("ok", "maintenance")
    yield _family("healthy", "1 if everything serves, but for planned work.", "", [([], is_well)])
    yield _family(
        "snapshot_timestamp_seconds", "When these figures were read.", "", [([], snapshot.time_s)]
    )
    nodes = (([node.name], node.state not in UNANSWERED) for node in overview.nodes)
    yield _family("node_up", "1 if the node answered its last poll.", "node", nodes)
    links = (([link.name], link.state in (*SERVING, "refusing")) for link in overview.links)
    yield _family("link_up", "1 if it is idle, busy, overloaded or refusing.", "link", links)
    yield from _measurements(snapshot, _LOSS)
    uptimes = (([r.node], r.uptime_s) for r in reports)
    yield _family("node_uptime_seconds", "Since the node started.", "node", uptimes)
    draining = (([r.node], r.draining) for r in reports)
    yield _family("node_draining", "1 if told to refuse new orders.", "node", draining)
    disks = (([r.node], r.disk_trouble is not None) for r in reports)
    yield _family("node_disk_trouble", "1 if its disk is failing or too slow.", "node", disks)
    workers = (([r.node], r.workers) for r in reports)
    yield _family("node_workers", "The processes that serve its links.", "node", workers)


def _upkeep(snapshot: NetworkSnapshot) -> Iterator[Metric]:
    """These tell planned work from faults, and a link's faults from its nodes'."""
    nodes, links = snapshot.overview.nodes, snapshot.overview.links
    for kind, views in (("node", nodes), ("link", links)):
        planned = (([view.name], view.state in PLANNED) for view in views)
        yield _family(f"{kind}_maintenance", "1 during planned work.", kind, planned)
    failed = {node.name for node in nodes if node.state in (*UNANSWERED, "disk_trouble")}
    broken = (
        (
            [link.name],
            link.state in UNREADY_STATES
            and not link.awaits_operator
            and failed.isdisjoint(ends_of(link.name)),
        )
        for link in links
    )
    yield _family("link_broken", "1 if it is down, although its nodes are well.", "link", broken)
    waits = (([link.name], link.awaits_operator) for link in links)
    yield _family("link_awaits_operator", "1 if it waits after a move.", "link", waits)
    restarts = (([node.name], snapshot.unplanned_restarts.get(node.name, 0)) for node in nodes)
    yield _family("node_unplanned_restarts_total", "Since the dashboard started.", "node", restarts)


def _places(overview: Overview) -> Iterator[Metric]:
    hosts = (([node.name, node.host or ""], 1) for node in overview.nodes)
    yield _family("node_host", "1 for the node's present host.", "node host", hosts)
    moves = (([move.part], move.moves) for move in overview.moves)
    yield _family("part_moves_total", "Moves and take-overs.", "part", moves)
    exposed = (([host.name], host.exposed) for host in overview.hosts)
    yield _family("host_exposed_links", "Links with both ends on this host.", "host", exposed)
    if takeover := overview.takeover:
        yield _family("etcd_up", "1 if a host can be taken over.", "", [([], not takeover.trouble)])
        states = (([host.name, host.state], 1) for host in takeover.hosts)
        yield _family("host_state", "1 for the host's present state.", "host state", states)
        needy = (([host.name], host.needs_secrets) for host in takeover.hosts)
        yield _family("host_needs_secrets", "1 if it needs an export.", "host", needy)
        unfit = (([host.name], host.is_unfit) for host in takeover.hosts)
        yield _family("host_unfit", "1 if it is a standby that could not take over.", "host", unfit)


def _recorders(views: list[RecorderView], *, traffic: bool) -> Iterator[Metric]:
    """Only traffic fills a store, or shows that it is behind."""
    kinds = get_args(Trouble) if traffic else ("down", "damaged", "no_twin")
    troubles = (([view.name, kind], kind in view.troubles) for view in views for kind in kinds)
    yield _family("recorder_trouble", "1 if it has this trouble.", "recorder trouble", troubles)
    for field, meaning in _OF_A_STORE.items() if traffic else ():
        values = (([view.name], getattr(view, field)) for view in views if view.max_bytes)
        yield _family(f"recorder_{field}", meaning, "recorder", values)


def _levels(levels: Collection[ServiceLevel]) -> Iterator[Metric]:
    """These come from the record store, so no restart resets them."""
    subjects = {
        ("application", "application node"): [([s.app, s.node], s) for s in levels if s.app],
        ("link", "link"): [([s.link], s) for s in levels if s.link],
    }
    for (kind, labels), own in subjects.items():
        for name, (meaning, more, series_of) in _OF_A_LEVEL.items():
            series = (([*who, *what], n) for who, level in own for what, n in series_of(level))
            yield _family(
                f"{kind}_day_{name}", f"{meaning} in the last day.", labels + more, series
            )


def _orders_of(level: ServiceLevel) -> Iterator[_Series]:
    for outcome in "fulfilled", "unconfirmed", "running":
        yield [outcome, "", ""], getattr(level, outcome)
    for outcome, counts in ("refused", level.refused_by), ("failed", level.failed_by):
        yield from (([outcome, *why.partition(":")[::2]], n) for why, n in counts.items())


def _periods_of(level: ServiceLevel) -> Iterator[_Series]:
    if level.periods_due:
        yield ["served"], level.periods_served
        yield ["missed"], level.periods_due - level.periods_served


def _waits_of(level: ServiceLevel) -> Iterator[_Series]:
    if waits := level.waits:
        for quantile, wait_ms in ("0.5", waits.p50_ms), ("0.99", waits.p99_ms), ("1", waits.max_ms):
            yield [quantile], wait_ms / 1000


_OF_A_LEVEL = {
    "orders": ("Orders asked for", " outcome reason cause", _orders_of),
    "periods": ("Periods of standing orders", " outcome", _periods_of),
    "wait_seconds": ("Waits of fulfilled stored orders", " share", _waits_of),
}


def _measurements(
    snapshot: NetworkSnapshot, fields: dict[str, tuple[str, str]]
) -> Iterator[Metric]:
    for field, (name, meaning) in fields.items():
        values = (([k.name], getattr(k.measured, field, None)) for k in snapshot.overview.links)
        yield _family(name, meaning, "link", ((k, v) for k, v in values if v is not None))


def _load(snapshot: NetworkSnapshot) -> Iterator[Metric]:
    links = snapshot.overview.links
    census = Counter(link.state for link in links)
    counts = (([state], census[state]) for state in get_args(LinkCondition))
    yield _family("links", "Links in each state.", "state", counts)
    states = (([link.name, link.state], 1) for link in links)
    yield _family("link_state", "1 for the link's present state.", "link state", states)
    queues = (([link.name], link.open_orders) for link in links if link.open_orders is not None)
    yield _family("link_open_orders", "Orders admitted and not yet ended.", "link", queues)
    groups = groups_in(snapshot.readings)
    for outcome in ("refused", "failed"):
        yield _family(
            f"application_orders_{outcome}_total",
            f"Orders {outcome}, by application, reason and cause.",
            "application link node reason cause",
            (
                ([g.app, g.link, g.node, str(g.reason), g.limit or g.cause or ""], g.count)
                for g in groups
                if g.outcome == outcome
            ),
        )


def _nodes(reports: list[Report]) -> Iterator[Metric]:
    clients = (([r.node], r.clients) for r in reports)
    yield _family("node_clients", "Client connections.", "node", clients)
    syncs = (([r.node], r.counters.get("syncs", 0)) for r in reports)
    yield _family("node_syncs_total", "Syncs of the log.", "node", syncs)
    meaning = "From submission to verdict, of fulfilled stored orders placed at this node."
    waits = HistogramMetricFamily("entlink_order_wait_seconds", meaning, labels=["node"])
    edges = [edge if edge == "+Inf" else str(float(edge) / 1000) for edge in WAIT_BUCKETS]
    for report in reports:
        counts = (report.wait_ms_buckets.get(edge, 0) for edge in WAIT_BUCKETS)
        buckets = list(zip(edges, accumulate(counts), strict=True))
        waits.add_metric([report.node], buckets, report.wait_ms_sum / 1000)
    yield waits


def _link_ends(reports: list[Report]) -> Iterator[Metric]:
    """Each end has its own series, so that a restart looks like a counter's reset."""
    ends = [([link_name(r.node, end.peer), r.node], end) for r in reports for end in r.links]
    held = ((labels, end.held_qubits) for labels, end in ends)
    yield _family("held_qubits", "Qubits that applications hold.", "link node", held)
    unread = ((labels, end.unread_orders) for labels, end in ends)
    yield _family("unread_orders", "Ended, and not read by the receiver.", "link node", unread)
    for key, (name, meaning) in _COUNTERS.items():
        counts = ((labels, end.counters.get(key, 0)) for labels, end in ends)
        yield _family(name, meaning, "link node", counts)
    for outcome in ("refused", "failed"):
        counts = (
            ([*labels, reason], count)
            for labels, end in ends
            for reason, count in by_reason(end.counters, outcome).items()
        )
        meaning = f"Orders {outcome}, by reason."
        yield _family(f"orders_{outcome}_total", meaning, "link node reason", counts)


def _family(name: str, meaning: str, labels: str, series: Iterable[_Series]) -> Metric:
    kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = kind(f"entlink_{name}", meaning, labels=labels.split())
    for values, value in series:
        family.add_metric(values, value)
    return family

"""A Grafana dashboard of the metrics.

No panel grows with the network: charts are sums, and tables have the `$top` worst rows. A `topk`
in a chart would not do, as it chooses anew at each step.
"""

from itertools import count
from typing import Any

Json = dict[str, Any]

_SOURCE = {"type": "prometheus", "uid": "${source}"}
_NETWORK = 'instance="$network"'
_NODES = f'{_NETWORK}, node=~"$node"'
_NODES_LINKS = f'{_NETWORK}, link=~"($node):.*|.*:($node)"'
_LINKS = f'{_NODES_LINKS}, link=~"$link"'
_ENDS = f'{_NODES}, link=~"$link"'
_WINDOW = "${window}s"
_GRID_WIDTH, _PANEL_HEIGHT = 24, 8


def dashboard() -> Json:
    panels: list[Json] = []
    for y, (question, row) in zip(count(0, _PANEL_HEIGHT + 1), _rows().items()):
        panels.append({"type": "row", "title": question, "gridPos": _place(0, y, _GRID_WIDTH, 1)})
        width = _GRID_WIDTH // len(row)
        for x, panel in zip(count(0, width), row):
            panels.append(panel | {"gridPos": _place(x, y + 1, width, _PANEL_HEIGHT)})
    return {
        "uid": "entlink",
        "title": "entlink",
        "schemaVersion": 36,
        "time": {"from": "now-3h", "to": "now"},
        "refresh": "1m",
        "templating": {"list": _variables()},
        "panels": [panel | {"id": number} for number, panel in enumerate(panels, 1)],
    }


def _rows() -> dict[str, list[Json]]:
    fulfilled, broken = _counted("orders_fulfilled"), _counted("promises_broken")
    refused = _counted_from_first("application_orders_refused")
    outcomes = {
        "fulfilled": fulfilled,
        "refused": refused,
        "failed": _counted_from_first("orders_failed"),
    }
    rates = {outcome: f"sum({orders}) / $window" for outcome, orders in outcomes.items()}
    kept = f"sum({fulfilled}) / (sum({fulfilled}) + sum({broken}))"
    unwell = f'entlink_link_state{{{_LINKS}, state!~"idle|busy|overloaded|drain(ing|ed)|stopped"}}'
    node_troubles = {
        "down": f"(1 - entlink_node_up{{{_NODES}}}) * (1 - entlink_node_maintenance)",
        "disk": f"entlink_node_disk_trouble{{{_NODES}}}",
        "restarts": f"round({_counted('node_unplanned_restarts', _NODES)})",
    }
    troubled = " or ".join(
        f'label_replace({query}, "trouble", "{trouble}", "", "")'
        for trouble, query in node_troubles.items()
    )
    causes = f"sum by (reason, cause) ({refused}) / $window > 0"
    waits = f"rate(entlink_order_wait_seconds_bucket{{{_NODES}}}[{_WINDOW}])"
    percentiles = {
        name: f"histogram_quantile({share}, sum by (le) ({waits}))"
        for name, share in (("median", 0.5), ("p99", 0.99))
    }
    slowest = f"histogram_quantile(0.99, sum by (node, le) ({waits}))"
    recorders = f"sum by (recorder, trouble) (entlink_recorder_trouble{{{_NETWORK}}})"
    fullness = f"entlink_recorder_size_bytes{{{_NETWORK}}} / entlink_recorder_max_bytes"
    return {
        "Are orders being fulfilled?": [
            _health(),
            _chart("Orders a second", rates),
            _chart("Promises kept", {"kept": kept}, "percentunit"),
            _chart("Pairs a second", {"pairs": f"sum({_counted('pairs')}) / $window"}),
        ],
        "Which links or nodes are in trouble?": [
            _chart(
                "Links by state", {"{{state}}": f"sum by (state) (entlink_link_state{{{_LINKS}}})"}
            ),
            _table("Links that do not serve", "link, state", unwell),
            _table("Nodes in trouble", "node, trouble", troubled),
            _table("Links that broke the most promises", "link", broken),
        ],
        "Why are orders refused?": [
            _chart("Refusals a second", {"{{reason}} {{cause}}": causes}),
            _table("Links with the most refusals", "link, reason, cause", refused),
            _table("Applications with the most refusals", "application, reason, cause", refused),
        ],
        "How long do orders wait?": [
            _chart(
                "Waits of fulfilled stored orders, on all of the nodes' links", percentiles, "s"
            ),
            _table("Nodes with the longest p99 wait", "node", slowest, "s"),
            _table(
                "Links with the most open orders", "link", f"entlink_link_open_orders{{{_LINKS}}}"
            ),
        ],
        "Are the recorders keeping up?": [
            _chart("Recorders in trouble", {"{{recorder}} {{trouble}}": recorders}),
            _chart("Size of each store, of its bound", {"{{recorder}}": fullness}, "percentunit"),
        ],
    }


def _counted(counter: str, labels: str = _ENDS) -> str:
    return f"increase(entlink_{counter}_total{{{labels}}}[{_WINDOW}])"


def _counted_from_first(counter: str) -> str:
    """Such a series appears with its first orders, which `increase` alone would miss.

    A series that comes back with a node that was silent is not new.
    """
    series = f"entlink_{counter}_total{{{_ENDS}}}"
    first = (
        f"min_over_time({series}[{_WINDOW}]) unless {series} offset {_WINDOW}"
        f" and on (link, node) entlink_orders_acknowledged_total{{{_ENDS}}} offset {_WINDOW}"
    )
    return f"({_counted(counter)} + ({first}) or {_counted(counter)})"


def _health() -> Json:
    words = {"1": {"text": "Healthy", "color": "green"}, "0": {"text": "Trouble", "color": "red"}}
    target = {"expr": f"entlink_healthy{{{_NETWORK}}}", "instant": True}
    mappings = [{"type": "value", "options": words}]
    return _panel("stat", "The whole network", [target], mappings=mappings, noValue="No figures")


def _chart(title: str, queries: dict[str, str], unit: str = "short") -> Json:
    targets = [{"expr": query, "legendFormat": legend} for legend, query in queries.items()]
    return _panel("timeseries", title, targets, unit=unit, min=0)


def _table(title: str, columns: str, query: str, unit: str = "locale") -> Json:
    worst = f"sort_desc(topk($top, sum by ({columns}) ({query}) > 0))"
    target = {"expr": worst, "instant": True, "format": "table"}
    timeless = {"id": "organize", "options": {"excludeByName": {"Time": True}}}
    return _panel("table", title, [target], unit=unit, decimals=0) | {"transformations": [timeless]}


def _panel(kind: str, title: str, targets: list[Json], **defaults: object) -> Json:
    return {
        "type": kind,
        "title": title,
        "datasource": _SOURCE,
        "targets": [target | {"refId": chr(ord("A") + n)} for n, target in enumerate(targets)],
        "fieldConfig": {"defaults": defaults, "overrides": []},
    }


def _place(x: int, y: int, width: int, height: int) -> Json:
    return {"x": x, "y": y, "w": width, "h": height}


def _variables() -> list[Json]:
    # Without `allValue`, each query would name thousands of links.
    everything = {"text": "All", "value": "$__all"}
    several = {"multi": True, "includeAll": True, "allValue": ".*", "current": everything}
    return [
        {"name": "source", "label": "Data source", "type": "datasource", "query": "prometheus"},
        _label_values("network", "instance", "entlink_healthy"),
        _label_values("node", "node", f"entlink_node_up{{{_NETWORK}}}") | several,
        _label_values("link", "link", f"entlink_link_up{{{_NODES_LINKS}}}") | several,
        _choice("window", "Count over (s)", "300", "60,300,3600,86400"),
        _choice("top", "Rows", "10", "10,30,100"),
    ]


def _label_values(name: str, label: str, series: str) -> Json:
    query = {"type": "query", "datasource": _SOURCE, "query": f"label_values({series}, {label})"}
    return query | {"name": name, "label": name.title(), "refresh": 2, "sort": 1}


def _choice(name: str, label: str, default: str, choices: str) -> Json:
    current = {"text": default, "value": default}
    return {"name": name, "label": label, "type": "custom", "query": choices, "current": current}

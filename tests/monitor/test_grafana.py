"""The Grafana dashboard's queries, in a real Prometheus that scrapes a real network."""

import json
import re
import subprocess
import time
from string import Template
from urllib.parse import urlencode, urlsplit

import pytest

from entlink import Client, Refused, now_ns
from entlink.cli import main
from entlink.monitor import grafana
from entlink.runtime.faults import Fault
from tests.support.alerts import promtool, require
from tests.support.monitor import Dashboard, eventually

MODEL = grafana.dashboard()
PANELS = {panel["title"]: panel for panel in MODEL["panels"] if panel["type"] != "row"}
EVERYTHING = {"node": ".*", "link": ".*", "top": 10}
PATIENT = {"min_fidelity": 0.5, "deadline_ms": 20_000}
SHORTEST_WINDOW_S = 20


class Prometheus(Dashboard):
    def rows(self, query, at_s=""):
        """Each series' value, by those of its labels that a panel shows."""
        status, body = self.get("api/v1/query?" + urlencode({"query": query, "time": at_s}))
        assert status in (200, 503), (query, body)  # It answers 503 while it starts.
        result = json.loads(body)["data"]["result"] if status == 200 else []
        return {shown(series["metric"]): float(series["value"][1]) for series in result}

    def panels(self, at_s, **variables):
        return {
            title: {
                labels or target.get("legendFormat", ""): value
                for target in panel["targets"]
                for labels, value in self.rows(fill(target["expr"], variables), at_s).items()
            }
            for title, panel in PANELS.items()
        }

    def choices(self, name, variables):
        (query,) = [v["query"] for v in MODEL["templating"]["list"] if v["name"] == name]
        series, label = re.fullmatch(r"label_values\((.*), (\w+)\)", query).groups()
        match = urlencode({"match[]": fill(series, variables)})
        return self.json(f"api/v1/label/{label}/values?{match}")["data"]


def shown(labels):
    return " ".join(labels[k] for k in sorted(labels) if k not in ("__name__", "instance", "job"))


def fill(query, variables):
    """A `$` that is no variable of the dashboard is an error."""
    assert set(variables) <= {variable["name"] for variable in MODEL["templating"]["list"]}
    return Template(query).substitute(variables)


@pytest.fixture
def prometheus(dashboard, tmp_path):
    require("prometheus")
    job = {
        "job_name": "entlink",
        "scrape_interval": "1s",
        "authorization": {"credentials": dashboard.token},
        "static_configs": [{"targets": [urlsplit(dashboard.url).netloc]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]
    command = ["prometheus", *options, "--web.listen-address=127.0.0.1:0"]
    log = tmp_path / "prometheus.log"
    with log.open("w") as errors, subprocess.Popen(command, cwd=tmp_path, stderr=errors) as process:
        try:
            listening = re.compile(r'"Listening on".* address=(\S+)\s')
            address = eventually(lambda: listening.search(log.read_text()))[1]
            yield Prometheus(f"http://{address}/", token="")
        finally:
            process.terminate()


def make_traffic_and_trouble(cluster, alice):
    """Six orders are fulfilled, four are refused, one fails and one stays open. Counts pairs."""
    for _ in range(6):
        for block in alice.create_keep("b", "bob", pairs=2, **PATIENT):
            alice.release(block)
    for _ in range(3):
        with pytest.raises(Refused):
            alice.create_keep("b", "bob", pairs=21, together=True, **PATIENT)
    with Client(cluster.credential("b", "bob")) as bob:
        with pytest.raises(Refused):
            bob.create_keep("c", "alice", pairs=1, **PATIENT)
        with Client(cluster.credential("c", "alice")) as receiver:
            receiver.accept("b/bob")
            doomed = bob.create_measure("c", "alice", pairs=16_000, **PATIENT)
            cluster.supervisor.set_faults([Fault(0, "dark", "b:c", 600, 0)], start_ns=now_ns())
            measured = sum(len(block.outcomes) for block in doomed)
    standing = alice.create_standing(
        "b", "bob", pairs=1, min_fidelity=0.5, period_ms=600_000, periods=2
    )
    alice.release(next(iter(standing)))
    return 6 * 2 + measured + 1


def test_every_query_gives_what_the_traffic_implies(cluster, alice, dashboard, prometheus):
    first_s = eventually(lambda: prometheus.rows("timestamp(entlink_healthy == 1)"))[""]
    # The window starts between two scrapes, which both precede the traffic.
    eventually(lambda: prometheus.rows(f"timestamp(entlink_healthy) > {first_s}"))
    began_s = time.monotonic()
    pairs = make_traffic_and_trouble(cluster, alice)
    longest_wait_s = time.monotonic() - began_s
    cluster.kill_and_restart("c")
    eventually(lambda: prometheus.rows("entlink_node_unplanned_restarts_total == 1"))
    for part in "c", "recorder.1":
        cluster.supervisor.kill(part)

    def last_scrape_s():
        """Once it shows the faults, and so many came before that `increase` extrapolates little."""
        query = (
            "timestamp(entlink_healthy) and on () entlink_node_up == 0"
            ' and on () entlink_recorder_trouble{trouble="down"} == 1'
            f" and on () count_over_time(entlink_healthy[1h]) > {SHORTEST_WINDOW_S}"
        )
        return prometheus.rows(query).get("")

    window = round(eventually(last_scrape_s) - first_s)
    at_s, network = first_s + window + 0.5, urlsplit(dashboard.url).netloc
    variables = EVERYTHING | {"network": network, "window": window}
    panels = prometheus.panels(at_s, **variables)

    waits = panels.pop("Waits of fulfilled stored orders, on all of the nodes' links")
    assert 0 < waits["median"] <= waits["p99"] <= longest_wait_s
    sizes = panels.pop("Size of each store, of its bound")
    assert list(sizes) == ["recorder.0"] and 0 < sizes["recorder.0"] < 0.5
    recorders = panels.pop("Recorders in trouble")
    assert [trouble for trouble, value in recorders.items() if value] == ["recorder.1 down"]
    expected = {
        "The whole network": {"": 0},
        "Orders a second": {"fulfilled": 6 / window, "refused": 4 / window, "failed": 1 / window},
        "Promises kept": {"kept": 6 / 7},
        "Pairs a second": {"pairs": pairs / window},
        "Links by state": {"busy": 1, "down": 1},
        "Links that do not serve": {"b:c down": 1},
        "Nodes in trouble": {"c down": 1, "c restarts": 1},
        "Links that broke the most promises": {"b:c": 1},
        "Refusals a second": {"too_few_qubits": 3 / window, "not_accepting": 1 / window},
        "Links with the most refusals": {"a:b too_few_qubits": 3, "b:c not_accepting": 1},
        "Applications with the most refusals": {"alice too_few_qubits": 3, "bob not_accepting": 1},
        "Nodes with the longest p99 wait": {"a": waits["p99"]},
        "Links with the most open orders": {"a:b": 1},
    }
    assert panels == {title: pytest.approx(rows, rel=0.1) for title, rows in expected.items()}

    for choice, refusals in (
        ({"top": 1}, ["a:b too_few_qubits"]),
        ({"node": "(b|c)"}, ["b:c not_accepting"]),
        ({"link": "a:b"}, ["a:b too_few_qubits"]),
    ):
        chosen = prometheus.panels(at_s, **variables | choice)
        assert list(chosen["Links with the most refusals"]) == refusals
    assert not any(prometheus.panels(at_s, **variables | {"network": "another"}).values())
    assert prometheus.choices("network", variables) == [network]
    assert prometheus.choices("node", variables) == ["a", "b", "c"]
    assert prometheus.choices("link", variables | {"node": "c"}) == ["b:c"]


def test_the_old_refusals_of_a_node_that_was_silent_are_not_counted_again(tmp_path):
    end = 'instance="n", link="a:b", node="a"'
    counts = {
        f"entlink_orders_acknowledged_total{{{end}}}": "9 stale _ _ 9 9 9",
        f'entlink_application_orders_refused_total{{{end}, reason="old"}}': "50 stale _ _ 50 50 50",
    }
    query = PANELS["Links with the most refusals"]["targets"][0]["expr"]
    check = {"expr": fill(query, EVERYTHING | {"network": "n", "window": 240}), "eval_time": "6m"}
    series = [{"series": name, "values": values} for name, values in counts.items()]
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    (path := tmp_path / "test.json").write_text(json.dumps({"tests": [test]}))
    promtool("test", "rules", path)


def test_the_command_prints_panels_that_take_their_source_from_a_variable(capsys):
    assert main(["grafana"]) == 0
    printed = json.loads(capsys.readouterr().out)
    assert printed == MODEL
    assert printed["templating"]["list"][0]["name"] == "source"
    assert {panel["datasource"]["uid"] for panel in PANELS.values()} == {"${source}"}

"""The dashboard's process, against a real network."""

import asyncio
import socket
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from urllib.parse import urlsplit

import pytest
from prometheus_client.parser import text_string_to_metric_families

from entlink import Refused
from entlink.cli import main
from entlink.monitor import watch
from tests.support.commands import command
from tests.support.monitor import eventually, running_dashboard

PATIENT = {"min_fidelity": 0.5, "deadline_ms": 600_000}


def scrape(dashboard):
    families = list(text_string_to_metric_families(dashboard.get("metrics")[1]))
    assert all(family.documentation and family.type != "unknown" for family in families)
    samples = [sample for family in families for sample in family.samples]
    values = {(sample.name, *sample.labels.values()): sample.value for sample in samples}
    assert len(values) == len(samples)
    return values


def test_metrics_count_what_the_application_saw(alice, dashboard):
    fulfilled = 0
    while fulfilled < 3:
        order = alice.create_keep("b", "bob", pairs=1, **PATIENT)
        for block in order:
            alice.release(block)
        fulfilled += order.outcome().fulfilled
    with pytest.raises(Refused):
        alice.create_keep("b", "bob", pairs=21, together=True, **PATIENT)

    refusals = ("entlink_orders_refused_total", "a:b", "a", "too_few_qubits")
    eventually(lambda: refusals in scrape(dashboard))
    values = scrape(dashboard)
    assert values[refusals] == 1
    assert values["entlink_application_orders_refused_total", "alice", "", *refusals[1:]] == 1
    assert values["entlink_orders_fulfilled_total", "a:b", "a"] == 3
    assert values["entlink_orders_fulfilled_total", "a:b", "b"] == 0
    buckets = [
        n for key, n in values.items() if key[::2] == ("entlink_order_wait_seconds_bucket", "a")
    ]
    assert buckets == sorted(buckets)
    assert buckets[-1] == values["entlink_order_wait_seconds_count", "a"] == 3


def test_without_the_token_nothing_is_learnt_about_orders(cluster, alice, dashboard):
    def visible():
        lines = dashboard.get("metrics", signed_in=False)[1].splitlines()
        return [line for line in lines if "_seconds" not in line]

    def with_sound_recorders():
        lines = visible()
        troubles = {line[-3:] for line in lines if line.startswith("entlink_recorder_trouble")}
        return troubles == {"0.0"} and lines

    eventually(lambda: dashboard.get("healthz", signed_in=False)[0] == 200)
    before = eventually(with_sound_recorders)
    assert 'entlink_node_up{node="a"} 1.0' in before
    order = alice.create_measure("b", "bob", pairs=100_000, **PATIENT)
    with pytest.raises(Refused) as refused:
        alice.create_keep("b", "bob", pairs=21, together=True, **PATIENT)
    eventually(lambda: refused.value.order in dashboard.get("api/refusals")[1])
    assert order.name in dashboard.get("api/links/a:b")[1]
    eventually(lambda: visible() == before)
    for path in ("api/network", "api/links/a:b", "api/refusals", "%61pi/refusals"):
        assert dashboard.get(path, signed_in=False)[0] == 401
    assert dashboard.get("metrics", Authorization="Bearer wrong")[0] == 401
    assert cluster.layout.dashboard_token.stat().st_mode & 0o077 == 0


def test_silent_visitors_keep_nobody_out(dashboard):
    address = urlsplit(dashboard.url)
    with ExitStack() as stack:
        for _ in range(100):
            stack.enter_context(socket.create_connection((address.hostname, address.port)))
        assert dashboard.get("api/network")[0] == 200


def test_a_restart_between_two_polls_is_an_event(cluster):
    with running_dashboard(cluster.layout, "--interval", "1") as dashboard:

        def restarts():
            events = dashboard.json("api/network")["events"]
            return [event["subject"] for event in events if event["kind"] == "restarted"]

        for count in (1, 2):
            cluster.kill_and_restart("c")
            eventually(lambda n=count: restarts() == ["c"] * n)


def test_health_follows_a_node_down_and_up(cluster, dashboard):
    eventually(lambda: dashboard.get("healthz")[0] == 200)
    cluster.supervisor.kill("c")
    expected = {"health": "degraded", "nodes": {"c": "down"}, "links": {"b:c": "down"}}
    eventually(lambda: dashboard.json("healthz") == expected)
    assert dashboard.get("healthz")[0] == dashboard.get("healthz/c")[0] == 503
    eventually(lambda: dashboard.get("healthz/a")[0] == 200)
    assert scrape(dashboard)["entlink_node_up", "c"] == 0
    assert dashboard.json("api/links/b:c")["ends"][1] == {"node": "c", "held_qubits": None}
    cluster.supervisor.start("c")
    eventually(lambda: dashboard.get("healthz")[0] == 200)
    kinds = [e["kind"] for e in dashboard.json("api/network")["events"] if e["subject"] == "c"]
    assert (kinds[0], kinds[-1]) == ("serving", "down") and "restarted" in kinds


def test_a_removed_link_leaves_the_dashboard(cluster, dashboard):
    assert main(["link", "remove", "b:c", "-d", str(cluster.layout.directory)]) == 0
    eventually(lambda: len(dashboard.json("api/network")["overview"]["links"]) == 1)
    assert dashboard.get("api/links/b:c")[0] == 404


def test_it_carries_on_through_a_rotation_of_secrets(cluster, dashboard):
    for phase in ("prepare", "switch", "retire"):
        assert main(["rotate", phase, "-d", str(cluster.layout.directory)]) == 0
        cluster.supervisor.reload()
    cluster.kill_and_restart("a")
    restarted_s = dashboard.json("api/network")["time_s"]
    eventually(lambda: dashboard.json("api/network")["time_s"] > restarted_s + 0.5)
    eventually(lambda: dashboard.get("healthz")[0] == 200)


def test_it_serves_only_its_own_pages_and_only_locally(cluster, dashboard, capsys):
    address = urlsplit(dashboard.url)
    assert address.hostname == "127.0.0.1"
    for path in ("routes.py", "..%2Froutes.py", "healthz/z", "api/links/a:z", "api/links/"):
        assert dashboard.get(path)[0] == 404
    assert dashboard.get("", Host="localhost:1")[0] == 200
    assert dashboard.get("", Host="elsewhere.example")[0] == 403
    assert main(["dashboard", "-d", str(cluster.layout.directory), "--port", "-1"]) == 2
    assert "between 0 and 65535" in capsys.readouterr().err


def test_history_is_bounded_and_a_lost_network_file_is_logged_once(cluster, monkeypatch, caplog):
    monkeypatch.setattr(watch, "HISTORY_SAMPLES", 3)

    async def histories():
        watcher, seen = watch.Watcher(cluster.layout, 0.01, 2), {}
        cluster.layout.network_file.unlink()
        running = asyncio.create_task(watcher.run())
        while len(seen) < 10:
            await asyncio.sleep(0.01)
            if watcher.snapshot:
                seen[watcher.snapshot.time_s] = watcher.snapshot.history
        running.cancel()
        await asyncio.wait([running])
        return seen

    seen = asyncio.run(histories())
    assert max(map(len, seen.values())) == 3
    assert caplog.text.count("still watching the network as it was") == 1


@pytest.mark.parametrize("peer", ["b", "nobody"])
def test_the_store_s_refusals_are_listed_though_no_node_counts_them(cluster, alice, peer):
    with pytest.raises(Refused) as refused:
        alice.create_keep(peer, "bob", pairs=1, min_fidelity=0.9999, deadline_ms=60_000)
    assert command(cluster.layout, "restart", "a") == 0
    with running_dashboard(cluster.layout) as dashboard:
        eventually(lambda: refused.value.order in dashboard.get("api/refusals/alice")[1])


def test_a_link_s_windows_are_shown_while_an_end_is_down(cluster, alice, dashboard):
    start = datetime.now(UTC) + timedelta(days=1)
    window = alice.reserve(
        "b", pairs_per_s=1, qubits=0, start=start, end=start + timedelta(hours=1)
    )
    eventually(lambda: command(cluster.layout, "windows") == 0)
    cluster.supervisor.kill("a")
    eventually(lambda: window.name in dashboard.get("api/links/a:b/windows")[1])

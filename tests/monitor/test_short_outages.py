"""Trouble that falls between two polls is told, and old readings are never shown as new."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from entlink import Client
from entlink.monitor import watch
from entlink.monitor.activity import between
from entlink.monitor.events import MAX_EVENTS, Events
from entlink.monitor.overview import assess
from entlink.monitor.probe import NoAnswer
from entlink.runtime.config.placement import exposed_links
from entlink.runtime.setup import create_network, plan_network
from tests.monitor.test_activity import at
from tests.monitor.test_alerts import hosts, snapshot
from tests.monitor.test_unknown import run, watched
from tests.support.cluster import CHAIN, FAST
from tests.support.commands import await_link, command
from tests.support.monitor import link_report, report


@pytest.fixture
def layout(tmp_path):
    return create_network(tmp_path / "network", CHAIN, {})


def test_a_rate_across_a_restart_is_over_the_time_between_the_polls():
    activity = between(at(99, fulfilled=500), at(0.05, fulfilled=3), apart_s=3)
    assert activity.by_link == {"a:b": {"fulfilled": 1}}


def test_each_crash_between_two_polls_counts_and_new_workers_are_none(cluster):
    def poll():
        await_link(cluster.layout, "a", "b")
        with Client(cluster.credential("b", "operator")) as client:
            return client.inspect()

    events, old = Events(), poll()
    events.follow(snapshot().overview, 0, ())
    for crashes, workers in (0, 2), (3, 1):
        assert command(cluster.layout, "workers", workers, "b") == 0
        assert command(cluster.layout, "restart", "b") == 0
        events.compare_reports(old, old := poll(), 0)
        assert (events.latest[0].kind, events.unplanned_restarts["b"]) == (
            "planned_restart",
            crashes,
        )
        for _ in range(3):
            cluster.kill_and_restart("b")
            new = poll()
        events.compare_reports(old, old := new, 0)
        assert events.unplanned_restarts["b"] == crashes + 3
        assert (events.latest[0].subject, events.latest[0].kind) == ("a:b", "interrupted")


def test_a_pause_that_is_shorter_than_the_time_out_is_an_event(layout, monkeypatch):
    events = watched(layout, monkeypatch, 12, paused=(5, 7.5)).events
    assert [(event.subject, event.kind) for event in events] == [("b", "stalled")]


@pytest.mark.parametrize(("drains", "kind"), [(1, "planned_restart"), (2, "station_restarted")])
def test_a_station_s_restart_is_planned_only_until_its_link_serves_again(drains, kind):
    events = Events()
    for time_s, count in enumerate((1, drains)):
        events.follow(snapshot(drains=count).overview, time_s, ())
    old, new = (report("a", replace(link_report("b"), station_run=n), uptime_s=n) for n in (1, 2))
    events.compare_reports(old, new, 5)
    assert events.latest[0].kind == kind


def test_a_dashboard_that_was_paused_shows_nothing_until_it_has_polled_again(layout, monkeypatch):
    paused_s = 0

    def now_s():
        return asyncio.get_running_loop().time() + paused_s

    async def inspect(probe):
        await asyncio.sleep(0.01)
        return NoAnswer("dead") if paused_s else report(probe.node, uptime_s=now_s())

    async def look():
        nonlocal paused_s
        watcher, seen = watch.Watcher(layout, 1, 2), []
        running = asyncio.create_task(watcher.run())
        await asyncio.sleep(3.9)
        assert watcher.fresh_snapshot()
        paused_s = 30
        for _ in range(30):
            seen.append((fresh := watcher.fresh_snapshot()) and fresh.overview.health)
            await asyncio.sleep(0.1)
        running.cancel()
        await asyncio.wait([running])
        return [*dict.fromkeys(seen)]

    monkeypatch.setattr(watch.NodeProbe, "inspect", inspect)
    monkeypatch.setattr(watch, "time", SimpleNamespace(time=now_s, monotonic=now_s))
    assert run(look()) == [None, "down"]


def test_a_node_s_own_folder_knows_better_than_etcd_that_it_is_no_longer_stopped():
    facts = {"b": NoAnswer("gone", is_expected=True), "takeover": hosts(stopped=["b"])}
    assert snapshot(state="down", **facts).overview.health == "degraded"


def test_a_station_that_only_a_moved_node_cannot_reach_may_have_old_files():
    def why(incarnation):
        facts = {"state": "down", "unreached": ["station"], "incarnation": incarnation}
        return snapshot(**facts).overview.links[0].why

    assert "export" in why(1) and "export" not in why(0)


def test_two_spellings_of_one_address_are_one_machine():
    network = plan_network({("a", "b"): FAST}, hosts=["fd00::1", "FD00:0::0001"])
    assert exposed_links(network) == ["a:b"] == assess(network, {}).exposed


def test_a_restart_counts_for_five_minutes_however_many_events_follow():
    events = Events()
    events.compare_reports(*(report("a", link_report("b"), uptime_s=n) for n in (9, 1)), 0)
    for _ in range(MAX_EVENTS):
        events.note_stall("b", 1, 0)
    for time_s, counts in (299, {"a": 1}), (301, {}):
        events.follow(snapshot().overview, time_s, ())
        assert events.unrest()["restarted"] == counts

"""One `status` tells which links serve, after an idle part's death or a pause of one worker."""

import asyncio
import json
import os
import signal
import subprocess
import sys
from functools import partial

import pytest

from entlink import Client
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.monitor import sweep
from entlink.monitor.events import Events
from entlink.runtime import linux
from entlink.runtime.config.layout import Layout
from entlink.wire import client_messages as wire
from tests.support.clocks import SkippingLoop
from tests.support.cluster import FAST, eventually
from tests.support.commands import await_link, command
from tests.support.monitor import running_dashboard
from tests.support.virtual import link


def afresh(cluster, node):
    began_s = cluster.now_s
    report = cluster.operator(node).ask(wire.Inspect, fresh=True)
    return report.links[0], cluster.now_s - began_s


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("node", ["a", "b"])
@pytest.mark.parametrize("action", ["kill_station", "pause_station", "cut"])
def test_the_first_fresh_report_shows_an_idle_link_that_has_just_failed(action, node, workers):
    cluster = Cluster([link()], timing=Timing(workers=workers))
    cluster.run(7)
    end, took_s = afresh(cluster, node)
    assert (end.state, end.hears_peer) == ("idle", True) and took_s < 0.03
    cluster.inject(action, "a:b", for_s=30)
    end, took_s = afresh(cluster, node)
    assert (end.state, end.hears_peer) == ("down", action != "cut") and took_s < 1
    assert "station" in end.unreached
    assert afresh(cluster, node)[1] < 0.03


@pytest.mark.parametrize(("node", "witness"), ["ab", "ba"])
def test_a_neighbour_remembers_whether_a_drained_node_left_or_crashed(node, witness):
    cluster = Cluster([link()])
    cases = {"stop": True, "restart": True, "crash": None, "move": True, "undrained": False}
    for how, leaves in cases.items():
        if how != "undrained":
            cluster.operator(node).ask(wire.Drain)
        if how == "move":
            cluster.operator(node).ask(wire.Drain, pause=True)
        elif how != "crash":
            stop = cluster.nodes[node].node.stop
            cluster.nodes[node].post(partial(stop, stays_away=how == "stop"))
        cluster.run(0.1)
        cluster.inject("kill", node, for_s=100)
        cluster.run(50)
        assert afresh(cluster, witness)[0].peer_leaves is leaves
        cluster.run(40)
        end = afresh(cluster, witness)[0]
        assert not end.peer_leaves and end.peer_is_stopped == (how == "stop")
        cluster.run(30)


@pytest.mark.parametrize("restarts_lead", [False, True])
@pytest.mark.parametrize(("action", "count"), [("move_station", 0), ("kill_station", 1)])
def test_a_station_that_moves_has_not_restarted(action, count, restarts_lead):
    cluster, events = Cluster([link()]), Events()
    cluster.run(5)
    old = cluster.inspect("a")
    cluster.inject(action, "a:b", for_s=3)
    if restarts_lead:
        cluster.inject("kill", "a", for_s=0.1)
    for _ in range(10):
        cluster.run(1)
        events.compare_reports(old, old := cluster.inspect("a"), cluster.now_s)
    assert [event.kind for event in events.latest].count("station_restarted") == count


def states(overview):
    return {view["name"]: view["state"] for view in overview["nodes"] + overview["links"]}


def test_a_paused_worker_takes_only_its_own_links_down(make_cluster, capsys):
    cluster = make_cluster({("b", leaf) if leaf > "b" else (leaf, "b"): FAST for leaf in "acde"})
    assert command(cluster.layout, "workers", 2, "b") == 0
    cluster.kill_and_restart("b")

    def status():
        capsys.readouterr()
        command(cluster.layout, "status", "--json")
        return json.loads(capsys.readouterr().out)

    def is_half_down(overview):
        links = sorted(link["state"] for link in overview["links"])
        return states(overview)["b"] == "silent" and links == ["down", "down", "idle", "idle"]

    eventually(lambda: status()["health"] == "ok")
    assert [node["workers"] for node in status()["nodes"]] == [1, 2, 1, 1, 1]
    worker = linux.children(cluster.supervisor.pids()["b"])[0]
    with running_dashboard(cluster.layout, "--interval", "0.2") as dashboard:
        os.kill(worker, signal.SIGSTOP)
        try:
            eventually(lambda: is_half_down(status()))
            eventually(lambda: is_half_down(dashboard.json("api/network")["overview"]))
        finally:
            os.kill(worker, signal.SIGCONT)
        eventually(lambda: dashboard.json("api/network")["overview"]["health"] == "ok")


def test_several_processes_give_the_readings_that_one_would(cluster):
    cluster.supervisor.kill("c")
    program = (
        "import os, sys; from entlink.cli import main; from entlink.monitor import sweep;"
        "sweep.NODES_PER_PROCESS = 1; os.sched_getaffinity = lambda _: range(3); main(sys.argv[1:])"
    )
    words = sys.executable, "-c", program, "status", "--json", "--dir", cluster.layout.directory
    expected = {"a": "idle", "b": "idle", "c": "down", "a:b": "idle", "b:c": "down"}
    eventually(lambda: states(json.loads(subprocess.check_output(words))) == expected)


@pytest.mark.parametrize(("slow_s", "most"), [(3600, sweep._AT_ONCE), (0, 50)])
def test_only_a_few_nodes_are_asked_at_once_unless_they_are_slow(
    monkeypatch, tmp_path, slow_s, most
):
    asked, counts = set(), []

    async def ask(probe):
        asked.add(probe.node)
        counts.append(len(asked))
        for _ in range(100):
            await asyncio.sleep(0)
        asked.remove(probe.node)

    monkeypatch.setattr(sweep.NodeProbe, "inspect_afresh", ask)
    monkeypatch.setattr(sweep, "_SLOW_S", slow_s)
    assert len(sweep.sweep(Layout(tmp_path), [*map(str, range(50))], 1)) == 50
    assert max(counts) == most


def test_a_busy_cpu_does_not_draw_in_ever_more_nodes(monkeypatch, tmp_path):
    """Each answer takes 20 ms of one CPU, after a stall. With more at once, they would time out."""
    cpu, waits_s = asyncio.Lock(), []

    async def ask(_probe):
        began_s = asyncio.get_running_loop().time()
        async with cpu:
            await asyncio.sleep(0.02 if waits_s else 0.6)
        waits_s.append(asyncio.get_running_loop().time() - began_s)

    monkeypatch.setattr(sweep.NodeProbe, "inspect_afresh", ask)
    with asyncio.Runner(loop_factory=SkippingLoop) as runner:
        monkeypatch.setattr(sweep.asyncio, "run", runner.run)
        sweep._ask(Layout(tmp_path), [*map(str, range(500))], 2)
    assert len(waits_s) == 500 and max(waits_s) < 2


def test_knocks_take_turns_too(monkeypatch, tmp_path):
    knocking, counts = set(), []

    async def locate(probe):
        knocking.add(probe.node)
        counts.append(len(knocking))
        await asyncio.sleep(0)
        knocking.remove(probe.node)
        return sweep.NoAnswer("nothing listens there")

    monkeypatch.setattr(sweep.NodeProbe, "locate", locate)
    monkeypatch.setattr(sweep, "_SLOW_KNOCK_S", 3600)
    assert len(sweep.sweep(Layout(tmp_path), [*map(str, range(50))], 1)) == 50
    assert max(counts) == sweep._AT_ONCE


@pytest.mark.parametrize("workers", [1, 2])
def test_a_restart_between_two_polls_is_planned_only_after_a_clean_stop(cluster, workers):
    def poll():
        await_link(cluster.layout, "a", "b")
        with Client(cluster.credential("b", "operator")) as client:
            return client.inspect()

    assert command(cluster.layout, "workers", workers, "b") == 0
    cluster.kill_and_restart("b")
    events, first = Events(), poll()
    assert command(cluster.layout, "restart", "b") == 0
    events.compare_reports(first, second := poll(), 0)
    cluster.kill_and_restart("b")
    events.compare_reports(second, poll(), 0)
    assert [event.kind for event in events.latest] == ["restarted", "planned_restart"]
    assert events.unplanned_restarts == {"b": 1}

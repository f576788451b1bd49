"""The gauge of a machine's disk and CPUs, on made-up counts and on a real process."""

import os
import signal
import subprocess
from types import SimpleNamespace

import pytest

from entlink.lab.audit.records import CpuLoad, Fault, Timed
from entlink.lab.bench import gauge
from entlink.lab.bench.gauge import Gauge, Sample, Times
from entlink.model.time import MS, SECOND
from entlink.runtime import faults, linux


@pytest.mark.parametrize(
    ("quota", "ran_ms", "waited_ms", "turns", "loads"),
    [
        pytest.param(8, 1, 1, 20, {(): 0.25}, id="an idle node"),
        pytest.param(2, 1, 1, 20, {(): 1}, id="a quota that is used up"),
        pytest.param(8, 900, 50, 2000, {(): 0.25, ("a",): 0.8}, id="a busy node"),
        pytest.param(8, 10, 90, 20, {(): 0.25, ("a",): 0.8}, id="a node on a crowded CPU"),
    ],
)
def test_the_load(monkeypatch, quota, ran_ms, waited_ms, turns, loads):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(8)))
    monkeypatch.setattr(linux, "cpu_quota", lambda: quota)
    after = Sample(SECOND, 6 * SECOND, {1: Times("a", ran_ms * MS, waited_ms * MS, turns)})
    timed, *rest = Gauge(None, {}, [], print, has_all_nodes=True).between(
        Sample(0, 0, {}), after, MS, 0
    )
    assert timed == Timed(SECOND, MS, waited_ms * MS // turns)
    assert {each.nodes: each.share for each in rest} == loads


@pytest.mark.parametrize(
    ("waited_ms", "state", "peer_ran_ms", "paused"),
    [
        pytest.param(950, "", 10, {"a"}, id="hardly runs"),
        pytest.param(0, "R", 10, {"a"}, id="still waits"),
        pytest.param(0, "S", 10, set(), id="sleeps"),
        pytest.param(800, "", 10, set(), id="is only slowed"),
        pytest.param(950, "", 900, set(), id="waits for its peer"),
    ],
)
def test_a_node_that_other_work_starves_is_on_record(
    monkeypatch, waited_ms, state, peer_ran_ms, paused
):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0})
    times = {1: Times("a", 0, waited_ms * MS, 0, state), 2: Times("b", peer_ran_ms * MS, 0, 9)}
    watch = Gauge(None, {}, [], print, has_all_nodes=True)
    seen = watch.between(Sample(0, 0, {}), Sample(SECOND, 0, times, {2: peer_ran_ms / 1000}), MS, 0)
    assert {each.target for each in seen if isinstance(each, Fault)} == paused


@pytest.mark.parametrize("hog", [1, 2], ids=["its own threads", "an application"])
def test_but_not_one_that_the_replay_itself_starves(monkeypatch, hog):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0})
    after = Sample(SECOND, 0, {1: Times("a", 0, 950 * MS, 0)}, {hog: 0.95})
    seen = Gauge(None, {}, [], print, has_all_nodes=True).between(Sample(0, 0, {}), after, MS, 0)
    assert not any(isinstance(each, Fault) for each in seen)


@pytest.mark.parametrize(("own_s", "is_foreign"), [(0.1, True), (0.9, False)])
def test_a_full_machine_is_on_record_with_who_filled_it(monkeypatch, own_s, is_foreign):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0})
    after = Sample(SECOND, 0, {1: Times("a", 0, 0, 0)}, {1: own_s})
    seen = Gauge(None, {}, [], print, has_all_nodes=True).between(Sample(0, 0, {}), after, MS, 0)
    assert CpuLoad(0, SECOND, 1, (), is_foreign) in seen


@pytest.mark.parametrize(
    ("sent", "is_scheduled", "paused"),
    [
        (signal.SIGSTOP, 0, {"a"}),
        (signal.SIGSTOP, 1, set()),
        (signal.SIGKILL, 0, set()),
        (0, 0, set()),
    ],
)
def test_a_node_that_is_stopped_from_outside_is_on_record(
    tmp_path, monkeypatch, sent, is_scheduled, paused
):
    def record(each):
        seen.append(each)
        if sum(isinstance(each, Timed) for each in seen) == 3:
            watch.call_off()

    monkeypatch.setattr(gauge, "EVERY_S", 0.01)
    seen, schedule = [], [faults.Fault(0, "pause", "a", 3600)] * is_scheduled
    with subprocess.Popen(["sleep", "3600"]) as node:
        try:
            if sent:
                node.send_signal(sent)
                os.waitid(os.P_PID, node.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            layout = SimpleNamespace(directory=tmp_path)
            site = SimpleNamespace(layout=layout, pids=lambda: {"a": node.pid})
            watch = Gauge(site, {}, schedule, record, has_all_nodes=False)
            watch.run(linux.now_ns())
        finally:
            node.kill()
    assert {each.target for each in seen if isinstance(each, Fault)} == paused
    assert {each.nodes for each in seen if isinstance(each, CpuLoad | Timed)} == {("a",)}

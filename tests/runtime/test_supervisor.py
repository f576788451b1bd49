import _thread
import json
import os
import signal
import socket
import stat
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from entlink import Client, Refused, Terms
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.errors import NetworkError, NotReady
from entlink.runtime.faults import Fault
from entlink.runtime.linux import now_ns
from entlink.runtime.parts import heap
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from tests.support.cluster import CHAIN, eventually
from tests.support.traffic import KEY_CHAIN, KEY_PAIRS, assert_serves, key_order, link_state

SOME_PAIRS = Terms("measure", 10, 0.9, 10_000)


def is_stopped(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("T")


def log_lines(layout, part):
    return [json.loads(line) for line in layout.log(part).read_text().splitlines()]


@pytest.mark.parametrize(
    "settings", [{"links_per_station": 1}, {"tls": True}, {"hosts": ["localhost"], "tls": True}]
)
def test_a_network_serves_as_soon_as_it_is_ready(make_cluster, settings):
    cluster = make_cluster(**settings)
    assert_serves(cluster.layout, "a", "b")
    assert_serves(cluster.layout, "c", "b")
    pids = cluster.supervisor.pids()
    assert pids.keys() == load_network(cluster.layout).parts.keys()
    assert len(set(pids.values())) == len(pids)


def test_parts_start_with_the_heaps_tunables(make_cluster):
    pid = make_cluster().supervisor.pids()["a"]
    assert heap.TUNABLES.encode() in Path(f"/proc/{pid}/environ").read_bytes()


def test_each_host_runs_only_its_own_parts(tmp_path):
    hosts = ["127.0.0.2", "127.0.0.3"]
    layout = create_network(tmp_path, CHAIN, {"a": ["alice"], "b": ["bob"]}, hosts=hosts)
    with Supervisor(layout, hosts[0]) as first:
        with pytest.raises(NotReady, match="a:b"):
            eventually(lambda: link_state(layout, "a", "b"))
            first.wait_ready(1)
        with pytest.raises(NetworkError, match="not placed on"):
            first.kill("b")
        with Supervisor(layout, hosts[1]) as second:
            first.wait_ready()
            second.wait_ready()
            assert set(second.pids()) == {"b", "station.1", "recorder.1"}
            assert_serves(layout)


def test_a_key_order_outlives_a_kill_of_each_part(make_cluster):
    cluster = make_cluster(KEY_CHAIN)
    with key_order(cluster.layout, KEY_PAIRS, restarts=True) as key:
        for part in ("a", "b", "a:b"):
            key.await_progress()
            cluster.kill_and_restart(part)
    assert cluster.supervisor.deaths() == []


def test_a_killed_part_stays_down_and_its_cpu_still_counts(cluster):
    supervisor = cluster.supervisor
    before = supervisor.cpu_by_part()["b"]
    supervisor.kill("b")
    supervisor.kill("b")
    assert "b" not in supervisor.pids()
    assert supervisor.cpu_by_part()["b"] >= before - 1e-5 > 0
    assert supervisor.memory_mb() > 1
    assert supervisor.deaths() == []


def test_a_part_that_dies_unasked_is_restarted_and_reported(cluster):
    supervisor = cluster.supervisor
    pid = supervisor.pids()["b"]
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: supervisor.pids().get("b", pid) != pid)
    supervisor.wait_ready()
    assert list(map(str, supervisor.deaths())) == ["b was killed by signal 9"]
    assert_serves(cluster.layout)


def test_a_snapshot_leaves_a_node_as_it_found_it(cluster):
    supervisor = cluster.supervisor
    pid = supervisor.pids()["a"]
    supervisor.pause("a")
    supervisor.snapshot("a")
    assert is_stopped(pid)
    supervisor.resume("a")
    supervisor.snapshot("a")
    assert not is_stopped(pid)


def test_a_node_catches_up_from_an_old_disk_and_from_none(cluster):
    supervisor, disk = cluster.supervisor, cluster.layout.node_disk("b")
    snapshot = supervisor.snapshot("b")
    assert_serves(cluster.layout)
    assert supervisor.snapshot("b") != snapshot
    supervisor.rollback("b", snapshot)
    assert supervisor.snapshot("b") == snapshot
    cluster.kill_and_restart("b")
    assert_serves(cluster.layout)
    supervisor.wipe("b")
    assert not any(disk.iterdir())
    cluster.kill_and_restart("b")
    assert_serves(cluster.layout)
    with pytest.raises(NetworkError, match="only nodes have disks"):
        supervisor.wipe("a:b")


def test_restarted_parts_follow_the_schedule_too(cluster):
    layout, supervisor = cluster.layout, cluster.supervisor
    supervisor.set_faults([Fault(0, "dark", "b:a", 600), Fault(0, "cut", "c", 600)], now_ns())
    for part in ("a:b", "c"):
        supervisor.kill(part)
        supervisor.start(part)
    eventually(lambda: link_state(layout, "a", "b") == "dark")
    with Client(layout.credential("c", "alice")) as alice, pytest.raises(Refused):
        alice.create("b", "bob", SOME_PAIRS)
    assert link_state(layout, "c", "b") in ("down", "catching_up")
    supervisor.set_faults([], now_ns())
    supervisor.wait_ready()
    eventually(lambda: link_state(layout, "a", "b") == "idle")
    assert_serves(layout)


def test_skew_moves_the_log_and_nothing_else(cluster):
    year_ms = 366 * 24 * 3600e3
    cluster.supervisor.set_faults([Fault(0, "skew", "a", 600, -year_ms)], now_ns())
    cluster.supervisor.reload()
    lines = log_lines(cluster.layout, "a")
    assert lines[-1]["time"][:4] < lines[0]["time"][:4]
    assert_serves(cluster.layout)


def test_all_that_a_run_writes_is_private_and_logs_hold_no_secret(make_cluster):
    layout = make_cluster(tls=True).layout
    assert_serves(layout)
    for path in layout.directory.rglob("*"):
        assert path == layout.network_file or not stat.S_IMODE(path.stat().st_mode) & 0o077, path
    logs = "".join(path.read_text() for path in layout.directory.glob("logs/*"))
    secrets = [each[0] for each in json.loads(layout.secrets("a").read_text())["shared"].values()]
    token = json.loads(layout.credential("a", "alice").read_text())["token"]
    assert "started" in logs
    assert not any(secret in logs for secret in [*secrets, token, "PRIVATE KEY"])


def test_a_bad_reload_is_named_and_changes_nothing(cluster):
    cluster.layout.secrets("a").write_text('{"version": 1}')
    with pytest.raises(NetworkError, match="a: the secrets of a have none for 'a:b'"):
        cluster.supervisor.reload()
    assert_serves(cluster.layout)


def test_a_port_in_use_is_named(tmp_path):
    layout = create_network(tmp_path, CHAIN)
    node = load_network(layout).nodes["b"]
    with (
        socket.create_server((node.host, node.port)),
        Supervisor(layout) as supervisor,
        pytest.raises(NetworkError, match=f"b: cannot listen on 127.0.0.1 port {node.port}"),
    ):
        supervisor.wait_ready()


def test_a_network_runs_only_once(cluster):
    with pytest.raises(NetworkError, match="already running"):
        Supervisor(cluster.layout)
    assert_serves(cluster.layout)


def test_a_node_does_not_listen_beyond_loopback_without_tls(tmp_path):
    layout = create_network(tmp_path, CHAIN, hosts=["192.0.2.1"])
    network = load_network(layout)
    network.nodes["a"].tls = False
    save_network(layout, network)
    command = [sys.executable, "-m", "entlink", "node", "a", "--dir", tmp_path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2
    assert "only with TLS" in result.stderr


def test_a_node_loads_neither_the_simulator_nor_numpy():
    code = "import sys, entlink.cli.node, entlink.runtime.parts.node_host; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "entlink.node.node" in modules
    assert not {"numpy", "asyncio", "entlink.simulator"} & set(modules)


@pytest.mark.timeout(60)
def test_a_signal_that_interrupts_no_system_call_still_ends_the_wait(tmp_path):
    """So it is with one that comes just before the call begins."""
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with Supervisor(create_network(tmp_path, CHAIN)) as supervisor:
            began_s, rescue = time.monotonic(), threading.Timer(30, supervisor.close)
            rescue.start()
            with pytest.raises(KeyboardInterrupt):
                threading.Timer(0.5, _thread.interrupt_main, [signal.SIGUSR1]).start()
                supervisor.wait()
            rescue.cancel()
            assert time.monotonic() - began_s < 30
    finally:
        signal.signal(signal.SIGUSR1, before)

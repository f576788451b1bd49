"""Replays in which whole hosts are lost."""

import json
import subprocess
import sys
import time
from contextlib import ExitStack

import pytest

from entlink.cli import main
from entlink.lab.bench.etcd import LocalEtcd
from entlink.lab.bench.host_faults import HOST_ACTIONS
from entlink.lab.bench.multihost.kit import Kit, Manifest
from entlink.lab.scenario import Fault, Link, Order, Scenario, write_scenario
from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.takeover import recall
from tests.support.sites import need_etcd

LINKS = [Link(leaf, "z", 8, 8, 5, 100_000, 5e-4, 0.98, 5000) for leaf in "abcd"]
ORDERS = [Order(0, "key", link.a, "z", "measure", 1_000_000, 0.9, 1e8, False, 0) for link in LINKS]


def bench(folder, faults, *options):
    write_scenario(Scenario(LINKS, ORDERS, faults), folder / "in")
    return main(["bench", str(folder / "in"), "--out", str(folder / "out"), *options])


@pytest.mark.parametrize("options", [(), ("--virtual",), ("--virtual", "--parts", "2")])
def test_key_orders_outlive_every_fault_of_a_host(tmp_path, options):
    if not options:
        need_etcd()
    actions = enumerate(sorted(HOST_ACTIONS))
    faults = [Fault(1 + 2.5 * number, action, "abcd"[number], 4) for number, action in actions]
    assert bench(tmp_path, faults, "--hosts", "5", "--drain", "15", *options) == 0
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    assert report["failure_reasons"].keys() <= {"cancelled"} and report["crashes"] == []
    assert options or [each["action"] for each in report["host_outages"]] == sorted(HOST_ACTIONS)


def test_two_faults_of_one_host_must_not_overlap(tmp_path, capsys):
    faults = [Fault(1, "cut_host", "a", 4), Fault(2, "kill_host", "*", 1)]
    assert bench(tmp_path, faults, "--virtual") == 2
    assert "strike one host at once" in capsys.readouterr().err


def test_applications_outlive_a_host_and_its_standby_that_are_both_expendable(tmp_path):
    need_etcd()
    write_scenario(Scenario(LINKS, ORDERS), tmp_path / "in")
    hosts = [f"127.0.0.{number}" for number in range(1, 6)]
    with LocalEtcd(tmp_path / "etcd") as etcd:
        command = ["multihost", "prepare", str(tmp_path / "in"), "--etcd", etcd.url]
        command += "--hosts", ",".join(hosts), "--out"
        assert main([*command, str(tmp_path / "calm")]) == 0
        node = load_network(Kit(tmp_path / "calm" / hosts[0]).layout).nodes["z"]
        victims = node.host, node.standby
        assert main([*command, str(tmp_path / "kits"), "--expendable", ",".join(victims)]) == 0
    plan = files.read(Kit(tmp_path / "kits" / hosts[0]).manifest, Manifest).plan
    assert plan.application_hosts["z"] == node.further_standbys[0]
    assert {*plan.application_hosts.values()}.isdisjoint(victims)


def test_a_replay_across_machines_follows_a_host_that_is_lost_for_good(tmp_path, capsys):
    need_etcd()
    scenario, kits, shares, out = (str(tmp_path / name) for name in ("in", "kits", "shares", "out"))
    write_scenario(Scenario(LINKS[:1], ORDERS[:1]), tmp_path / "in")
    hosts = victim, other, standby = "127.0.0.1", "127.0.0.2", "127.0.0.3"
    with LocalEtcd(tmp_path / "etcd") as etcd, ExitStack() as stack:
        options = "--hosts", f"{victim},{other}", "--standby", standby, "--expendable", victim
        options += "--drain", "20"
        assert (
            main(["multihost", "prepare", scenario, "--out", kits, "--etcd", etcd.url, *options])
            == 0
        )
        stack.callback(
            recall.forget, load_network(Layout(next(tmp_path.rglob("network.json")).parent))
        )
        running = {}
        for host in hosts:
            command = "multihost", "run", f"{kits}/{host}", "--out", f"{shares}/{host}"
            running[host] = stack.enter_context(
                subprocess.Popen([sys.executable, "-m", "entlink", *command])
            )
            stack.callback(running[host].kill)
        records = tmp_path / "shares" / standby / "history"
        while not any(b'"cursor"' in part.read_bytes() for part in records.glob("*.jsonl*")):
            assert running[standby].poll() is None
            time.sleep(0.02)
        running.pop(victim).kill()
        assert [process.wait() for process in running.values()] == [0, 0]

    survivors = (f"{shares}/{host}" for host in running)
    assert main(["multihost", "merge", scenario, *survivors, "--out", out]) == 0
    assert f"{standby} took over 1 of {victim}'s nodes" in "".join(capsys.readouterr())
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    assert report["failure_reasons"] == {"cancelled": 1}
    assert report["leftovers"]["silent_nodes"] == 0

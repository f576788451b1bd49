"""`entlink bench --virtual`: every fault action, and the same bytes from the same seed."""

import multiprocessing
import os
import signal
import subprocess
import sys

import pytest

from entlink.lab.audit.check import audit_folder
from entlink.lab.bench.errors import BenchError
from entlink.lab.scenario import Fault, Order, Scenario, write_scenario
from entlink.lab.scenario.actions import ACTIONS
from entlink.lab.virtual.parts import replay_in_parts
from entlink.lab.virtual.replay import replay
from entlink.lab.virtual.split import split
from entlink.runtime.setup import DEFAULT_POLICY
from tests.support.virtual import link

VALUES = {"rollback": 0.3, "skew": -5000, "delay": 30, "disk_slow": 30}
FILES = ("history.jsonl", "truth.jsonl", "results.csv")


def fault(action, at_s=0.5):
    target = "b:a" if ACTIONS[action].target == "link" else "b"
    value = VALUES.get(action, 0.5 if ACTIONS[action].value else 0)
    return Fault(at_s, action, target, 0.2, value)


def scenario(*faults):
    orders = [Order(0, "key", "a", "b", "measure", 300, 0.9, 60_000, False, 0)]
    for tick in range(20):
        node, peer = ("ab", "ba", "bc", "cb")[tick % 4]
        orders.append(Order(tick / 10, "sense", node, peer, "keep", 4, 0.9, 200, True, 5))
    return Scenario([link("a", "b"), link("b", "c")], orders, faults)


@pytest.mark.parametrize("action", ACTIONS)
def test_every_action_is_injected_and_survived(action, tmp_path):
    played = scenario(fault(action))
    reports = replay(played, tmp_path, seed=1, drain_s=10)
    audit = audit_folder(tmp_path, played)
    assert audit.violations == []
    assert f'"action":"{action}"' in (tmp_path / "history.jsonl").read_text()
    outcomes = {order.row: order.outcome for order in audit.orders}
    assert outcomes[0] == outcomes[19] == outcomes[20] == "fulfilled"
    assert [end.held_qubits for report in reports for end in report.links] == [0] * 4


def test_a_node_that_is_still_stuck_at_the_end_does_not_cost_the_whole_replay(tmp_path):
    played = scenario(Fault(0.5, "disk_slow", "c", 3600, 3_600_000))
    reports = replay(played, tmp_path, seed=1, drain_s=1)
    assert [report.node for report in reports] == ["a", "b", "c"]  # It answers while it syncs.
    assert audit_folder(tmp_path, played).violations == []


def test_the_same_seed_gives_the_same_bytes_in_any_process(tmp_path):
    actions = ("kill", "loss", "reorder", "wipe", "kill_station", "kill_app")
    faults = [fault(action, 0.25 * number) for number, action in enumerate(actions)]
    write_scenario(scenario(*faults), tmp_path / "scenario")

    def start(seed, hash_seed):
        out = tmp_path / f"{seed}-{hash_seed}"
        command = ["bench", tmp_path / "scenario", "--virtual", "--seed", str(seed), "--out", out]
        environment = os.environ | {"PYTHONHASHSEED": str(hash_seed)}
        return out, subprocess.Popen([sys.executable, "-m", "entlink", *command], env=environment)

    runs = [start(1, 11), start(1, 12), start(2, 11)]
    assert [process.wait() for _, process in runs] == [0, 0, 0]
    first, again, other = ([(out / name).read_bytes() for name in FILES] for out, _ in runs)
    assert first == again
    assert all(one != two for one, two in zip(first, other, strict=True))


def test_a_replay_in_parts_is_one_record_and_repeats(tmp_path):
    played = scenario(fault("kill"), fault("dark", 1), Fault(0.2, "wipe", "c", 0.1))
    for name in ("first", "again"):
        reports = replay_in_parts(played, tmp_path / name, 1, 5, DEFAULT_POLICY, None, parts=8)
    audit = audit_folder(tmp_path / "first", played)
    assert (audit.violations, audit.unverified) == ([], {})
    assert sorted(order.row for order in audit.orders) == list(range(21))
    assert {report.node: len(report.links) for report in reports} == {"a": 1, "b": 2, "c": 1}
    for name in FILES[:2]:
        assert (tmp_path / "first" / name).read_bytes() == (tmp_path / "again" / name).read_bytes()


def test_the_default_split_gives_the_same_bytes_with_any_number_of_cores(tmp_path, monkeypatch):
    monkeypatch.setattr("entlink.lab.virtual.split.LINKS_PER_PART", 1)
    played = scenario(fault("kill_app"))
    played = Scenario([*played.links, link("c", "d"), link("d", "e")], played.orders, played.faults)
    assert len(split(played)) > 1
    for cores in (1, 4):
        monkeypatch.setattr(os, "sched_getaffinity", lambda _, cores=cores: range(cores))
        told = []
        replay_in_parts(played, tmp_path / str(cores), 1, 3, DEFAULT_POLICY, told.append)
        assert told == sorted(told) and told[-1] > played.last_order_s / 4
    assert audit_folder(tmp_path / "1", played).violations == []
    for name in FILES[:2]:
        assert (tmp_path / "1" / name).read_bytes() == (tmp_path / "4" / name).read_bytes()


def test_a_split_has_each_link_once_and_leaves_hubs_and_small_networks_whole():
    ring = [link(f"n{number}", f"n{(number + 1) % 500}") for number in range(500)]
    spokes = [link("hub", f"n{number}") for number in range(0, 400, 2)]
    for parts in (None, 3):
        shares = split(Scenario(ring + spokes), parts)
        assert sorted(k.name for share in shares for k in share) == sorted(
            k.name for k in ring + spokes
        )
    assert [len(share) for share in shares] == [233, 234, 233]
    shares = split(Scenario(ring + spokes))
    assert len(shares) > 5 and any(set(spokes) <= set(share) for share in shares)
    assert split(Scenario(ring[:100])) == [ring[:100]]
    assert len(split(Scenario(spokes))) == 1


def test_a_part_that_dies_ends_the_replay_and_the_other_parts(tmp_path, monkeypatch):
    def die_or_hang(*_, only, timing):
        if only[0].name == "a:b":
            os.kill(os.getpid(), signal.SIGKILL)
        signal.pause()

    monkeypatch.setattr("entlink.lab.virtual.parts.replay", die_or_hang)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(2))
    before = multiprocessing.active_children()
    with pytest.raises(BenchError, match="status -9"):
        replay_in_parts(scenario(), tmp_path, 1, 5, DEFAULT_POLICY, None, parts=2)
    assert multiprocessing.active_children() == before and not any(tmp_path.iterdir())


def test_a_seed_with_two_record_stores_has_the_same_trace_in_any_process():
    """Strings hash differently in each process, and both restarted ends ask every store."""
    script = """
from tests.support.bills import recorded_cluster
from tests.support.disks import acknowledged
from tests.support.virtual import key

cluster = recorded_cluster(stores=2, trace=print)
acknowledged(cluster, "a", "b", key(3000, 30_000))
for node, for_s in ("a", 0.01), ("b", 1):
    cluster.inject("kill", node, for_s=for_s)
cluster.run(2)
"""

    def trace(hash_seed):
        environment = os.environ | {"PYTHONHASHSEED": str(hash_seed)}
        return subprocess.check_output([sys.executable, "-c", script], env=environment)

    assert len({trace(hash_seed) for hash_seed in range(4)}) == 1

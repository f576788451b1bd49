import math
import os
import subprocess
import sys
from collections import Counter
from contextlib import closing

import pytest

from entlink.model.time import NEVER
from entlink.runtime import linux
from entlink.runtime.io.loop import Loop
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.setup import create_network
from entlink.runtime.supervision.affinity import REVIEW_EVERY_NS, BusyDisk, CpuAffinity
from entlink.runtime.supervision.fleet import Fleet
from tests.support.cluster import CHAIN

CPUS = [2, 0, 3, 1]


class Machine:
    def __init__(self, wait_ns=100_000, cpus=CPUS, more_parts=()):
        self.wait_ns, self.waited_ns, self.runs = wait_ns, 0, 0
        self.now, self.idle_ns, self.confined = 0, Counter(), {}
        self.interrupts, self.writes, self.writers = Counter(), 0, {}
        self.affinity = CpuAffinity(
            cpus,
            self.idle_ns.copy,
            self.waits,
            self.confined.__setitem__,
            BusyDisk(cpus, lambda: self.writes, self.interrupts.copy),
            self.writers.__setitem__,
        )
        self.affinity.assign("a", 10)
        self.affinity.assign("b", 20)
        self.affinity.assign("c", 21)
        for part, pid in more_parts:
            self.affinity.assign(part, pid)
        self.run(2, busy=[0] * len(cpus))

    def waits(self, _pid):
        return self.waited_ns, self.runs

    def run(self, seconds, busy=(0, 0, 0, 0), writes_a_cpu=0, disks_cpu=None):
        for _ in range(round(seconds * 1e9 / REVIEW_EVERY_NS)):
            self.now += REVIEW_EVERY_NS
            self.runs += 100
            self.writes += (writes := writes_a_cpu * len(busy) * REVIEW_EVERY_NS / 1e9)
            self.interrupts[disks_cpu] += writes
            self.waited_ns += 100 * self.wait_ns
            for cpu, share in enumerate(busy):
                self.idle_ns[cpu] += (1 - share) * REVIEW_EVERY_NS
            self.affinity.review(self.now)


@pytest.fixture
def machine():
    return Machine()


def test_each_process_of_a_calm_machine_has_a_cpu_of_its_own(machine):
    assert machine.confined == {10: [2], 20: [0], 21: [3]}


def large_machine(nodes=40, cpus=12):
    """It has a station whose process is 1, and nodes whose processes count from 100."""
    parts = [("station.0", 1), *((f"n{number}", 100 + number) for number in range(nodes))]
    return Machine(wait_ns=5_000, cpus=list(range(cpus)), more_parts=parts)


def test_few_parts_have_a_cpu_each_on_any_kernel_and_applications_get_the_rest():
    machine = large_machine(nodes=5)
    assert sorted(machine.confined.values()) == [[cpu] for cpu in range(9)]
    assert machine.affinity.cpus_beside_nodes == [9, 10, 11]


@pytest.mark.parametrize(("grows", "busy"), [(True, 0), (False, 0.5)])
def test_few_parts_are_left_to_the_kernel_once_they_are_many_or_busy(grows, busy):
    machine, every_cpu = large_machine(nodes=5), list(range(12))
    if grows:
        machine.affinity.assign("new", 99)
    machine.run(0.25, busy=[busy] * 12)
    assert list(machine.confined.values()) == [every_cpu] * (9 + grows)
    assert machine.affinity.cpus_beside_nodes == every_cpu


@pytest.mark.parametrize(
    ("cpus", "disks_cpu", "writers_cpus"),
    [
        (2, 1, {1}),
        (16, 3, {3}),
        (17, 0, {0, 1}),
        (32, 31, {30, 31}),
        (48, 9, {8, 9, 10}),
        (8, 40, {0}),  # The network may not use that CPU.
        (32, None, {0, 1}),  # A disk with many queues needs no soft interrupts.
    ],
)
def test_writers_keep_to_a_few_cpus_while_the_disk_is_busy(cpus, disks_cpu, writers_cpus):
    machine, nodes = large_machine(200, cpus), range(100, 300)
    machine.run(0.25, [0.7] * cpus, writes_a_cpu=600, disks_cpu=disks_cpu)
    assert [{*machine.writers[pid]} for pid in nodes] == [writers_cpus] * 200
    assert machine.confined == {} and machine.affinity.cpus_beside_nodes == list(range(cpus))
    machine.run(10, [0.35] * cpus, writes_a_cpu=100, disks_cpu=0)
    assert [{*machine.writers[pid]} for pid in nodes] == [writers_cpus] * 200


@pytest.mark.parametrize(("busy", "writes_a_cpu"), [(0.2, 600), (0.9, 20)], ids=["calm", "starved"])
def test_writers_get_every_cpu_again(busy, writes_a_cpu):
    machine = large_machine(60, 16)
    machine.run(1, [0.7] * 16, writes_a_cpu=600)
    machine.run(0.25, [busy] * 16, writes_a_cpu)
    assert [machine.writers[pid] for pid in range(100, 160)] == [list(range(16))] * 60


@pytest.mark.parametrize(("busy", "writes_a_cpu"), [(0.35, 600), (0.9, 100)])
def test_writers_are_left_alone_unless_both_the_machine_and_its_disk_are_busy(busy, writes_a_cpu):
    machine = large_machine(60, 16)
    machine.run(5, [busy] * 16, writes_a_cpu)
    assert machine.writers == {}


def test_a_writer_that_starts_later_joins_the_others():
    machine = large_machine(60, 16)
    machine.run(1, [0.7] * 16, writes_a_cpu=600, disks_cpu=5)
    machine.affinity.forget("n0")
    machine.affinity.assign("n0", 99)
    machine.affinity.forget("n1")
    machine.writers.clear()
    machine.run(4, [0.7] * 16, writes_a_cpu=600, disks_cpu=5)
    assert [machine.writers.get(pid) for pid in range(99, 160)] == [[5], None, None, *[[5]] * 58]


@pytest.mark.parametrize(("nodes", "cpus"), [(12, 12), (40, 12), (200, 32)])
def test_a_busy_machines_processes_may_use_every_cpu(nodes, cpus):
    machine = large_machine(nodes, cpus)
    machine.run(1, busy=[0.9] * cpus)
    assert machine.confined == {} and machine.affinity.cpus_beside_nodes == list(range(cpus))


def test_a_kernel_that_finds_idle_cpus_is_left_alone_through_stalls_and_busy_spells():
    machine = Machine(wait_ns=5_000)
    for _ in range(5):
        machine.wait_ns = 500_000
        machine.run(5, busy=[0.9] * 4)
        machine.run(0.25)
        machine.wait_ns = 5_000
        machine.run(0.25)
    assert machine.confined == {}


def test_a_busy_machine_is_left_to_the_kernel_until_it_is_calm(machine):
    machine.run(0.25, busy=[0.5] * 4)
    assert list(machine.confined.values()) == [CPUS] * 3
    machine.run(1, busy=[0.35] * 4)
    assert machine.confined[10] == CPUS
    machine.run(0.25)
    assert machine.confined[10] == [2]


def test_a_process_leaves_a_cpu_that_something_fills_and_is_slow_to_return(machine):
    machine.run(10, busy=[0, 0, 1, 0])
    assert machine.confined == {10: CPUS, 20: [0], 21: [3]}
    machine.run(0.25)
    machine.run(0.25, busy=[0, 0, 1, 0])
    machine.run(4)
    assert machine.confined[10] == CPUS
    machine.run(2)
    assert machine.confined[10] == [2]


def test_a_restarted_part_gets_its_cpu_back_and_its_old_id_is_left_alone(machine):
    machine.affinity.forget("a")
    del machine.confined[10]
    machine.run(0.25, busy=[1] * 4)
    machine.run(0.25)
    machine.affinity.assign("a", 11)
    assert (10 in machine.confined, machine.confined[11]) == (False, [2])


@pytest.mark.parametrize(
    ("cgroup", "settings", "quota"),
    [
        ("0::/", {"cpu.max": "150000 100000"}, 1.5),
        ("0::/a/b", {"a/cpu.max": "200000 100000", "a/b/cpu.max": "max 100000"}, 2),
        ("1:cpu,x:/a", {"cpu,x/a/cpu.cfs_quota_us": "5", "cpu,x/a/cpu.cfs_period_us": "10"}, 0.5),
        ("1:cpu:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "10"}, math.inf),
        ("0::/a", {}, math.inf),
    ],
)
def test_the_tightest_quota_above_a_process_counts(tmp_path, cgroup, settings, quota):
    tree = {f"sys/fs/cgroup/{name}": text for name, text in settings.items()}
    for name, text in (tree | {"proc/self/cgroup": cgroup}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    assert linux.cpu_quota(tmp_path) == quota


@pytest.mark.parametrize(
    ("pin", "quota", "reviewed"),
    [(True, math.inf, True), (False, math.inf, False), (True, 0.5, False)],
)
def test_parts_are_not_pinned_if_unwanted_or_under_a_quota(
    tmp_path, monkeypatch, pin, quota, reviewed
):
    monkeypatch.setattr(linux, "cpu_quota", lambda: quota)
    with closing(Loop()) as loop:
        fleet = Fleet(loop, create_network(tmp_path, CHAIN), None, PartOptions(), pin=pin)
        assert (fleet.tend() != NEVER) == reviewed


STARTS_A_THREAD_AND_A_WORKER = """
import subprocess, sys, threading
sys.stdin.readline()
worker = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
thread = threading.Thread(target=sys.stdin.read)
thread.start()
print(thread.native_id, worker.pid, flush=True)
thread.join()
"""


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two CPUs")
def test_what_a_part_starts_while_it_is_pinned_is_unpinned_with_it():
    cpus, machine = os.sched_getaffinity(0), Machine()
    idle_ns = Counter()
    affinity = CpuAffinity(sorted(cpus), idle_ns.copy, machine.waits)

    def run(seconds, busy):
        for _ in range(round(seconds * 1e9 / REVIEW_EVERY_NS)):
            machine.run(REVIEW_EVERY_NS / 1e9)
            idle_ns.update(dict.fromkeys(cpus, (1 - busy) * REVIEW_EVERY_NS))
            affinity.review(machine.now)

    command, pipe = [sys.executable, "-c", STARTS_A_THREAD_AND_A_WORKER], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as part:
        affinity.assign("a", part.pid)
        run(3, busy=0)
        print(file=part.stdin, flush=True)
        tasks = [part.pid, *map(int, part.stdout.readline().split())]
        assert list(map(os.sched_getaffinity, tasks)) == [{min(cpus)}] * 3
        run(1, busy=1)
        assert list(map(os.sched_getaffinity, tasks)) == [cpus] * 3


SYNCS_ONCE = """
import pathlib, sys
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.syncer import Syncer
from entlink.storage.directory import Directory
from entlink.storage.disk import Put
disk, syncer = Directory(pathlib.Path(sys.argv[1])), Syncer(Loop(), print, print)
syncer.start(Put(disk, disk.open("log"), 0, b"x"))
print(flush=True)
sys.stdin.read()
"""


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two CPUs")
def test_only_the_writer_of_a_real_process_moves(tmp_path):
    cpus, pipe = os.sched_getaffinity(0), subprocess.PIPE
    command = [sys.executable, "-c", SYNCS_ONCE, tmp_path]
    with subprocess.Popen(command, stdin=pipe, stdout=pipe) as node:
        node.stdout.readline()
        linux.set_writers_affinity(node.pid, [min(cpus)])
        threads = {*map(int, os.listdir(f"/proc/{node.pid}/task"))} - {node.pid}
        assert list(map(os.sched_getaffinity, threads)) == [{min(cpus)}]
        assert os.sched_getaffinity(node.pid) == cpus


def test_the_kernel_counts_idle_time_for_every_cpu():
    assert linux.idle_ns_by_cpu().keys() >= os.sched_getaffinity(0)


def test_the_writes_of_all_disks_count(monkeypatch):
    disks = [b"254 0 vda 1 2 3 4 50 6 7 8 0 9 10", b"259 0 nvme0n1 1 2 3 4 700 6 7 8 0 9 10"]
    monkeypatch.setattr(linux, "_read_machine", {"diskstats": disks}.get)
    assert linux.disk_writes() == 750

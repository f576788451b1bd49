"""The project's clock and its timers, and what was saved on the clock of earlier releases."""

import subprocess
import sys
import time

import msgspec
import pytest

import entlink
from entlink import Client, _native, now_ns
from entlink.model.time import MS, SECOND, US
from entlink.runtime.io import loop as loop_module
from entlink.runtime.io.loop import Loop
from entlink.simulator.clock import LinkClock, MachineClocks
from entlink.system.clock import MAX_OVERSLEEP_NS, sleep_ns
from tests.support.clocks import Machine, boot_id, former_cursor_clock

HOUR = 3600 * SECOND


@pytest.mark.parametrize("slewed_ns", [-HOUR, HOUR])
def test_the_clock_ignores_a_slew_and_counts_a_suspension(monkeypatch, slewed_ns):
    machine, before = Machine(monkeypatch), now_ns()
    machine.slewed_ns = slewed_ns
    assert 0 <= now_ns() - before < HOUR // 2
    machine.suspended_ns = HOUR  # which a slew the other way must not hide
    assert HOUR <= now_ns() - before < 3 * HOUR // 2


@pytest.mark.parametrize("suspended_s", [0, 3600])
def test_the_service_reads_the_same_clock_as_clients(suspended_s):
    """In a time namespace of its own, a process seems to have been suspended."""
    inside = ["unshare", "--map-root-user", "--time", f"--boottime={suspended_s}", "--fork"]
    if suspended_s and subprocess.call([*inside, "true"]):
        pytest.skip("time namespaces are not available")
    code = "from entlink import _native as n, now_ns; print(now_ns(), n.now_ns(), now_ns())"
    command = [*(inside if suspended_s else ()), sys.executable, "-c", code]
    before, native, after = map(int, subprocess.check_output(command).split())
    assert before - MS < native < after + MS
    assert native > now_ns() + (suspended_s - 60) * SECOND


@pytest.mark.parametrize("now_ns", [now_ns, _native.now_ns])
def test_the_clock_never_goes_back(now_ns):
    readings = [now_ns() for _ in range(100_000)]
    assert readings == sorted(readings)


@pytest.mark.parametrize("rate", [0.9, 1, 1.1])
def test_a_few_sleeps_on_a_slewed_timer_end_on_time(rate):
    for wait_ns in (US, MS, 9 * MS, 11 * MS, 200 * MS, 10 * SECOND, 24 * HOUR):
        left_ns, sleeps = wait_ns, 0
        while left_ns > 0:
            left_ns -= int(sleep_ns(left_ns) / rate) + 50 * US  # which waking up takes
            sleeps += 1
        assert -left_ns <= MAX_OVERSLEEP_NS + 50 * US
        assert sleeps <= 16
        assert sleeps == 1 or rate > 1 or wait_ns > 8 * MS


def test_the_loop_sleeps_on_when_its_timer_rings_early(monkeypatch):
    monkeypatch.setattr(loop_module, "MAX_SLEW", 0.75)
    loop, until = Loop(), now_ns() + 30 * MS
    loop.wait(until)
    assert now_ns() >= until
    loop.close()


@pytest.mark.parametrize("slewed_ns", [-100 * SECOND, HOUR])
def test_a_cursor_from_before_the_upgrade_keeps_its_deadline(cluster, monkeypatch, slewed_ns):
    with Client(cluster.credential("b", "bob")) as bob:
        bob.accept("*/alice")
        with Client(cluster.credential("a", "alice")) as alice:
            order = alice.create_measure("b", "bob", pairs=1, min_fidelity=0.9, deadline_ms=2e5)
            order.detach()
        machine = Machine(monkeypatch)
        machine.slewed_ns = slewed_ns
        deadline = order.cursor.deadline - now_ns() + machine.read(time.CLOCK_BOOTTIME)
        saved = entlink.Cursor(order.name, "b", deadline=deadline, clock=former_cursor_clock())
        with Client(alice.credential) as successor:
            resumed = successor.resume(saved)
            assert resumed.cursor.deadline == pytest.approx(order.cursor.deadline, abs=SECOND)
            received = bob.receive()
            assert next(resumed).ids == next(received).ids
            received.acknowledge()
            assert resumed.outcome().fulfilled


@pytest.mark.parametrize("slewed_ns", [-HOUR, HOUR])
def test_a_links_clock_runs_on_through_the_upgrade_under_its_name(monkeypatch, slewed_ns):
    """So the deadlines that the nodes have recorded on it stay true."""
    machine = Machine(monkeypatch)
    machine.slewed_ns = slewed_ns
    old = msgspec.convert([boot_id(), 0, 1_800_000_000 * SECOND], LinkClock)
    host = msgspec.structs.replace(MachineClocks.this_machine(), wall_ns=0)
    new = LinkClock.start(host, now_ns(), old, not_before=0)
    expected = old.read(machine.read(time.CLOCK_BOOTTIME))
    assert new.read(now_ns()) == pytest.approx(expected, abs=SECOND)
    assert new.name == old.name
    machine.slewed_ns = 0
    assert LinkClock.start(host, now_ns(), new, not_before=0) == new

"""Only time in which an application's process could not run excuses a late outcome."""

import json
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from unittest.mock import Mock

import pytest

from entlink.cli import main
from entlink.lab.bench.load import freezes, pool
from entlink.lab.scenario import Link, Order, Scenario, write_scenario
from entlink.model.time import MS, NEVER, US
from entlink.runtime.faults import Fault
from tests.support import hold_ups
from tests.support.hold_ups import HOLD_UP_S


def watched(hold_up):
    with ProcessPoolExecutor(1, get_context("spawn")) as process:
        return process.submit(hold_ups.watch, hold_up).result()


@pytest.mark.parametrize(
    "hold_up",
    [
        hold_ups.busy_loop,
        hold_ups.long_calls_into_c,
        hold_ups.long_calls_into_the_kernel,
        hold_ups.blocking_call,
    ],
)
def test_a_process_that_holds_itself_up_is_not_frozen(hold_up):
    frozen_s, waited_s = watched(hold_up)
    assert frozen_s < waited_s + HOLD_UP_S / 2


def test_a_stopped_process_is():
    frozen_s, _ = watched(hold_ups.stopped)
    assert frozen_s > 0.9 * HOLD_UP_S


def test_so_is_one_whose_virtual_machine_was_stopped_unseen():
    with ProcessPoolExecutor(1, get_context("spawn")) as process:
        frozen_s, _ = process.submit(hold_ups.watch_an_unseen_stop).result()
    assert frozen_s > 0.9 * HOLD_UP_S


@pytest.mark.parametrize(
    ("outcome_at", "sleeps", "frozen_us"), [(0, False, 3600), (0, True, 0), (NEVER, False, 0)]
)
def test_brief_waits_for_a_cpu_count_while_an_outcome_is_due(
    monkeypatch, outcome_at, sleeps, frozen_us
):
    """The process runs for 0.2 ms between alarms that it handles 0.8 ms apart."""
    now, records = 0, []
    monkeypatch.setattr(freezes, "signal", Mock())
    monkeypatch.setattr(freezes, "linux", Mock(now_ns=lambda: now))
    cpu = Mock(thread_time_ns=lambda: now // 4, clock_gettime_ns=lambda _: 0)
    monkeypatch.setattr(freezes, "time", cpu)
    monkeypatch.setattr(freezes, "_count_sleeps", lambda: now * sleeps)
    watch = freezes.FreezeWatch(records.append)
    watch.expect(2 * MS, now, outcome_at)
    for _ in range(6):
        now += 800 * US
        watch._on_alarm()
    assert sum(record.until - record.t for record in records) == frozen_us * US


@pytest.mark.parametrize(
    "run_generator",
    [
        hold_ups.run_generator_with_a_busy_client,
        hold_ups.run_generator_with_a_busy_client_on_a_shared_cpu,
    ],
)
def test_a_busy_loop_in_the_client_library_fails_the_audit(tmp_path, monkeypatch, run_generator):
    monkeypatch.setattr(pool, "run_generator", run_generator)
    link = Link("a", "b", 8, 8, 5, 100_000, 5e-4, 0.98, 5000)
    order = Order(0, "sense", "a", "b", "keep", 2, 0.9, 300, True, 2)
    write_scenario(Scenario([link], [order]), tmp_path / "in")
    assert main(["bench", str(tmp_path / "in"), "--out", str(tmp_path / "out")]) == 1
    figures = json.loads((tmp_path / "out" / "report.json").read_text())
    assert any("late_outcome" in detail for detail in figures["violation_details"])
    assert figures["late_while_frozen"] == 0


def test_thawed_applications_that_wait_for_each_other_are_not_held_to_be_late(
    tmp_path, monkeypatch
):
    run_generator = hold_ups.run_generator_that_is_stopped_once_it_has_ordered
    monkeypatch.setattr(pool, "run_generator", run_generator)
    link = Link("a", "b", 8, 8, 5, 100_000, 5e-4, 0.98, 5000)
    orders = [Order(0.2, f"app{n}", "a", "b", "keep", 2, 0.9, 300, True, 2) for n in range(20)]
    write_scenario(Scenario([link], orders, [Fault(0, "pause", "a", 1.5)]), tmp_path / "in")
    out = tmp_path / "out"
    assert main(["bench", str(tmp_path / "in"), "--out", str(out), "--generators", "1"]) == 0


def test_an_outcome_does_not_wait_for_the_generators_releases(tmp_path, monkeypatch):
    """Forty releases take 0.4 s across the deadline of an order whose margin is 40 ms."""
    monkeypatch.setattr(pool, "run_generator", hold_ups.run_generator_whose_releases_are_slow)
    links = [Link("a", b, 100, 100, 5, 100_000, 5e-4, 0.98, 5000) for b in "bc"]
    orders = [Order(0, "late", "a", "c", "measure", 5000, 0.9, 2000, False, 0)]
    orders += [
        Order(n / 500, f"app{n}", "a", "b", "keep", 1, 0.9, 900, True, 1800) for n in range(40)
    ]
    write_scenario(Scenario(links, orders, [Fault(0.5, "pause", "a", 2)]), tmp_path / "in")
    out = tmp_path / "out"
    assert main(["bench", str(tmp_path / "in"), "--out", str(out), "--generators", "1"]) == 0


def test_a_stop_counts_although_the_alarm_is_held_up_too():
    frozen_s, _ = watched(hold_ups.stopped_with_its_alarm)
    assert frozen_s > 0.9 * HOLD_UP_S


def test_outcomes_that_pile_up_in_a_brief_freeze_are_not_held_to_be_late(tmp_path, monkeypatch):
    monkeypatch.setattr(pool, "run_generator", hold_ups.run_generator_that_is_stopped_briefly)
    link = Link("a", "b", 8, 8, 5, 100_000, 5e-4, 0.98, 5000)
    orders = [
        Order(0.2, f"app{n % 20}", "a", "b", "keep", 2, 0.9, 300, True, 2) for n in range(300)
    ]
    write_scenario(Scenario([link], orders, [Fault(0, "pause", "a", 1)]), tmp_path / "in")
    out = tmp_path / "out"
    assert main(["bench", str(tmp_path / "in"), "--out", str(out), "--generators", "1"]) == 0


def test_an_outcome_does_not_wait_for_the_cancellations_at_the_end(tmp_path, monkeypatch):
    """The cancellations take 2.4 s, across the deadline of an order whose margin is 50 ms."""
    monkeypatch.setattr(pool, "run_generator", hold_ups.run_generator_whose_cancels_are_slow)
    link = Link("a", "b", 8, 8, 5, 100_000, 5e-4, 0.98, 5000)
    orders = [Order(0, f"app{n}", "a", "b", "keep", 1, 0.99, 300, True, 2) for n in range(120)]
    orders.append(Order(0.2, "late", "a", "b", "measure", 800, 0.9, 2600, False, 0))
    write_scenario(Scenario([link], orders), tmp_path / "in")
    options = "--out", str(tmp_path / "out"), "--generators", "1", "--drain", "0.1"
    assert main(["bench", str(tmp_path / "in"), *options]) == 0


def test_an_alarm_that_strikes_the_last_ones_handler_records_no_time_twice(monkeypatch):
    records, nested = [], []
    monkeypatch.setattr(freezes, "signal", Mock())
    monkeypatch.setattr(freezes, "linux", Mock(now_ns=lambda: 50 * MS))
    cpu = Mock(thread_time_ns=int, clock_gettime_ns=lambda _: (nested and nested.pop()()) or 0)
    monkeypatch.setattr(freezes, "time", cpu)
    watch = freezes.FreezeWatch(records.append)
    watch.expect(0, 0)
    nested.append(watch._on_alarm)
    watch._on_alarm()
    assert [(record.t, record.until) for record in records] == [(0, 50 * MS)]

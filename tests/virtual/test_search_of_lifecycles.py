"""The draws that close clients, use IDs again, fail reads, remove links and forget early."""

import os
import signal

import pytest

from entlink.cli import main
from entlink.client.live_order import LiveOrder
from entlink.lab.virtual.search import sweep as sweeping
from entlink.lab.virtual.search.sweep import run_seed, sweep
from entlink.storage.interface import DiskError
from entlink.storage.memory import MemoryDisk

SHARES = 4


@pytest.mark.parametrize("share", range(SHARES))
def test_no_lifecycle_breaks_a_promise(share):
    results = list(sweep(range(share, 60, SHARES), jobs=1, draw="lifecycle"))
    assert {result.seed: result.failures for result in results if result.failures} == {}
    for step in ("IDs used again", "faults: read_error", "faults: kill_app"):
        assert any(result.tally.get(step) for result in results)


@pytest.mark.parametrize("share", range(SHARES))
def test_no_removal_breaks_a_promise(share):
    results = sweep(range(share, 120, SHARES), jobs=1, draw="removal")
    assert {result.seed: result.failures for result in results if result.failures} == {}


@pytest.mark.parametrize("share", range(SHARES))
def test_no_overdue_order_breaks_a_promise(share):
    results = sweep(range(share, 48, SHARES), jobs=1, draw="overdue")
    assert {result.seed: result.failures for result in results if result.failures} == {}


@pytest.mark.parametrize(
    ("draw", "seed"),
    [
        ("removal", 47),
        ("removal", 84),
        ("removal", 16),
        ("removal", 56),
        ("removal", 15),
        ("removal", 172),
        ("removal", 86),
        ("removal", 13),
        ("lifecycle", 172),
        ("lifecycle", 15014337),
        ("forgetful", 68),
        ("forgetful", 51),
        ("closing", 3082),
        ("closing", 3493),
        ("turmoil", 7696),
    ],
)
def test_a_seed_that_found_a_bug(draw, seed):
    assert run_seed(seed, draw).failures == []


def test_it_finds_a_failed_read_that_is_taken_for_an_empty_file(monkeypatch):
    read = MemoryDisk.read

    def read_or_nothing(*arguments):
        try:
            return read(*arguments)
        except DiskError:
            return b""

    monkeypatch.setattr(MemoryDisk, "read", read_or_nothing)
    results = sweep(range(60), jobs=1, draw="lifecycle")
    assert any(each.kind == "order_forgotten" for result in results for each in result.failures)


@pytest.mark.parametrize("draw", ["closing", "forgetful"])
def test_no_close_and_no_short_retention_time_breaks_a_promise(draw):
    results = sweep(range(40), jobs=1, draw=draw)
    assert {result.seed: result.failures for result in results if result.failures} == {}


def test_it_finds_a_close_that_fails_an_order_which_a_successor_fulfils(monkeypatch):
    def fail_at_once(order, reason, now):
        order.end("failed", reason, now)

    monkeypatch.setattr(LiveOrder, "give_up", fail_at_once)
    results = sweep(range(40), jobs=1, draw="closing")
    assert any(each.kind == "contradiction" for result in results for each in result.failures)


def test_the_command_ends_if_a_worker_is_killed(monkeypatch, capsys):
    monkeypatch.setattr(sweeping, "run_case", lambda _: os.kill(os.getpid(), signal.SIGKILL))
    assert main(["search", "--seeds", "20", "--jobs", "2"]) == 2
    assert "a worker was killed" in capsys.readouterr().err

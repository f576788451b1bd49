"""The totals of formats 4 and 5 reach the record store, with all that was in doubt."""

import json
import shutil
import time

import pytest
from msgspec import msgpack

from entlink.lab.virtual.bills import bill
from entlink.storage.memory import MemoryDisk
from entlink.upgrade import old_usage
from entlink.upgrade.old_usage import SetAside, Stock, UsageIndex, UsageRows
from entlink.wire.records import Forgotten, OrderOpened
from entlink.wire.usage import DAY_S, HOUR_S, Figures
from tests.fixtures import write_ledger as fixture
from tests.support.ledgers import flip_bit
from tests.support.recording import Host, order
from tests.upgrade.test_old_ledgers import FIXTURES

NOW_S = 1_800_000_000 + 200 * DAY_S
"""After the fixtures' last order."""
EVER = -(1 << 62)


def upgraded(name, folder, monkeypatch):
    monkeypatch.setattr(time, "time", lambda: NOW_S)
    expected = json.loads((FIXTURES / name / "expected.json").read_text())
    cluster = fixture.cluster_on(folder, expected["written_s"], stores=1)
    cluster.recorders[0].skew_s = NOW_S - cluster.recorders[0].wall_s
    cluster.recorders[0].revive()
    cluster.run(1)
    found = bill(cluster)
    fixture.shut_down(cluster)
    return found


@pytest.mark.parametrize("name", ["usage-4", "usage-5"])
def test_the_old_months_are_complete_and_their_files_go(name, tmp_path, monkeypatch):
    shutil.copytree(FIXTURES / name, tmp_path, dirs_exist_ok=True)
    found = upgraded(name, tmp_path, monkeypatch)
    assert sum(row.fulfilled for row in found.rows) == 200
    assert {row.state for row in found.rows[1:-3]} == {"complete"}
    assert not [*tmp_path.glob("*/usage-*")]


@pytest.mark.parametrize("ends", ["a", "b", "ab"])
@pytest.mark.parametrize("byte", [40, 1000])
def test_a_damaged_day_is_a_gap_only_if_neither_end_can_read_it(ends, byte, tmp_path, monkeypatch):
    shutil.copytree(FIXTURES / "usage-5", tmp_path, dirs_exist_ok=True)
    for end in ends:
        flip_bit(tmp_path / end / "usage-00000001", 8 * byte)
    found = upgraded("usage-5", tmp_path, monkeypatch)
    days = {time_s // DAY_S for a, b in found.links["a:b"].gaps for time_s in (a, b - 1)}
    assert len(days) == (ends == "ab")
    assert (sum(row.fulfilled for row in found.rows) == 200) == (ends != "ab")


@pytest.mark.parametrize("is_later_first", [False, True])
@pytest.mark.parametrize("has_finished", [False, True])
def test_an_order_that_is_open_in_old_backups_is_billed_once(is_later_first, has_finished):
    """The later disks have counted another order, and perhaps this one, which has then expired."""
    old = order(1, admitted_ms=0, part=9)
    key, index = (old.hour, "a/alice", "bob", 9), UsageIndex({}, ((EVER, 10),))
    backups = notes_of(index, UsageRows([(key, (1, Figures(1)))]), OrderOpened(old))
    later = [OrderOpened(old), UsageRows([(key, (5, Figures(2 + has_finished)))])]
    later = notes_of(index, *later, *[Forgotten(old.ticket.name)] * has_finished)
    host = Host()
    for notes in (later, backups) if is_later_first else (backups, later):
        host.send(*[old] * (notes is backups), notes=notes)
    assert sum(row.fulfilled for row in host.usage()) == 3


def notes_of(*entries):
    records = [msgpack.encode(("a:b", entry)) for entry in entries]
    return old_usage.split(MemoryDisk(), Stock(), records, 100 * DAY_S)[1]


def test_gaps_restarts_and_dropped_days_stay_what_they_were():
    rows = [((24 * day, "a/app", "app", 9), (1, Figures(1))) for day in (3, 5, 500)]
    dropped = (0, 2 * DAY_S), (4 * DAY_S, 5 * DAY_S)
    index = UsageIndex({}, ((EVER, 10), (3 * DAY_S, 3 * DAY_S + 60)), ((7, 8),), dropped)
    *days, times = notes_of(index, UsageRows(rows))
    assert [row for day in days for row in day.rows] == rows
    assert times.covered == (2 * DAY_S, 5 * 24 * HOUR_S)
    assert (times.lost, times.presumed) == ((index.gaps[1], dropped[1]), ((7, 8),))


def test_an_order_that_was_set_aside_counts_for_what_its_row_lacked():
    key = 1, "a/app", "app", -7
    (note,) = notes_of(SetAside(key, Figures(1, pairs=9), key, 1, Figures(pairs=4)))
    assert note.rows == [(key, (0, Figures(1, pairs=5)))]


@pytest.mark.parametrize("restarts", [False, True])
def test_old_usage_outlives_both_disks_in_turn_while_no_store_runs(tmp_path, monkeypatch, restarts):
    monkeypatch.setattr(time, "time", lambda: NOW_S)
    shutil.copytree(FIXTURES / "usage-5", tmp_path, dirs_exist_ok=True)
    written_s = json.loads((tmp_path / "expected.json").read_text())["written_s"]
    cluster = fixture.cluster_on(tmp_path, written_s, stores=1)
    for node in cluster.nodes.values():
        node.kill()
        node.disk.close()
        node.disk = MemoryDisk()
        node.revive()
        cluster.run(8)
        for _ in range(2 * restarts):  # The notes are first in the log, and then in the archive.
            node.restart()
            cluster.run(70)
    cluster.recorders[0].skew_s = NOW_S - cluster.recorders[0].wall_s
    cluster.recorders[0].revive()
    cluster.run(1)
    found = bill(cluster)
    assert sum(row.fulfilled for row in found.rows) == 200
    assert {row.state for row in found.rows[1:-3]} == {"complete"}
    cluster.run(150)
    assert not any(
        core._log.ledger.is_pinned for node in cluster.nodes.values() for core in node.cores
    )

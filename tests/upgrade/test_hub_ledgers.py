"""A data folder with a ledger for each of several workers opens whole."""

import itertools
import os
import shutil
from contextlib import closing, suppress

import pytest
from msgspec import msgpack

from entlink.link.history.entries import CancelledNames
from entlink.model.time import SECOND
from entlink.node.workers.division import Division
from entlink.runtime.workers import ledgers
from entlink.storage import directory
from entlink.storage.interface import ArchivedOrder, DiskError
from entlink.storage.ledger import open_ledger
from entlink.upgrade.folder import convert_folder
from entlink.wire.records import Marks
from tests.upgrade.test_interruptions import contents
from tests.upgrade.test_old_ledgers import FIXTURES, assert_opens_whole

LINKS = ("a:b", "a:c", "a:d")
FILED = {
    name: [ArchivedOrder(f"{name}/{n}", name, n // 2, 9, b"x") for n in range(7)] for name in LINKS
}


@pytest.fixture
def disk(tmp_path, monkeypatch):
    """On each link, one forgotten order, seven in the archive and one record in the log."""
    monkeypatch.setattr("entlink.upgrade.copying._BATCH", 3)
    for number, links in enumerate((LINKS[:1], LINKS[1:])):
        with closing(open_ledger(tmp_path / "a" / "workers-2" / str(number), 1)) as ledger:
            for name in links:
                ledger.file(ArchivedOrder(f"{name}/old", name, 0, 5, b""))
            ledger.checkpoint([], now=0)
            for entry in itertools.chain(*map(FILED.get, links)):
                ledger.file(entry)
            ledger.checkpoint([msgpack.encode((name, "open")) for name in links], now=2 * SECOND)
    shutil.copy(FIXTURES / "hub-1.2" / "a" / directory.DATABASE, tmp_path / "a")  # the marker
    return tmp_path / "a"


def assert_whole(disk):
    with closing(open_ledger(disk, 1)) as ledger:
        records = ledger.recover()
        for name in LINKS:
            assert ledger.filed_after(name, -1, 100) == FILED[name]
            assert records.count(msgpack.encode((name, "open"))) == 1
            assert msgpack.encode((name, Marks(0, 0, 5))) in records
    assert {path.parent for path in disk.rglob("log.0")} == {disk}


def test_every_links_history_is_merged_once_and_leaves_no_copy(disk):
    for _ in range(2):
        convert_folder(disk)
        assert_whole(disk)


def test_the_merge_can_stop_at_any_step(disk, tmp_path, monkeypatch):
    for stop_at in itertools.count():
        copy = shutil.copytree(disk, tmp_path / str(stop_at))
        with monkeypatch.context() as patch:
            fail_from_step(patch, stop_at)
            try:
                convert_folder(copy)
                break
            except (DiskError, OSError):
                pass
        convert_folder(copy)
        assert_whole(copy)
    assert stop_at > 10


def test_a_node_whose_workers_ledgers_were_removed_starts_empty(disk):
    shutil.rmtree(disk / "workers-2")
    convert_folder(disk)
    with closing(open_ledger(disk, 1)) as ledger:
        assert ledger.recover() == []


def fail_from_step(patch, stop_at):
    steps = itertools.count()

    def failing(function):
        def call(*args, **kwargs):
            if next(steps) >= stop_at:
                raise OSError("the power is off")
            return function(*args, **kwargs)

        return call

    for module, name in ((directory, "_flush"), (os, "rename"), (os, "unlink")):
        patch.setattr(module, name, failing(getattr(module, name)))


@pytest.mark.parametrize("kept", ["ab", "a", "b"])
def test_a_released_hubs_folder_opens_whole(kept, tmp_path):
    moved = shutil.copytree(FIXTURES / "hub-1.2", tmp_path / "moved")
    for node in kept:
        convert_folder(moved / node)
    assert_opens_whole(moved, kept, tmp_path)


def test_a_released_hubs_merge_can_stop_at_any_step(tmp_path, monkeypatch):
    for stop_at in itertools.count():
        hub = shutil.copytree(FIXTURES / "hub-1.2", tmp_path / str(stop_at))
        with monkeypatch.context() as patch, suppress(DiskError, OSError):
            fail_from_step(patch, stop_at)
            convert_folder(hub / "b")
            break
        convert_folder(hub / "b")
        assert contents(open_ledger(hub / "b", 1)) == merged_undisturbed(tmp_path)
    assert stop_at > 10


def merged_undisturbed(tmp_path):
    if not (hub := tmp_path / "undisturbed").exists():
        convert_folder(shutil.copytree(FIXTURES / "hub-1.2" / "b", hub))
    return contents(open_ledger(hub, 1))


def test_every_new_worker_gets_the_cancels_of_waiting_calls(tmp_path):
    cancel = msgpack.encode(("", CancelledNames("a/alice", {"a/alice/job": 1})))
    with closing(open_ledger(folder := tmp_path / "a", 1)) as ledger:
        ledger.checkpoint([cancel, *(msgpack.encode((name, "open")) for name in LINKS)], now=0)
    ledgers.divide(folder, Division.even(LINKS, 3), "")
    homes = ledgers.homes_in(folder)
    assert len(homes) == 3
    for home in homes:
        with closing(open_ledger(home, 1)) as ledger:
            assert ledger.recover().count(cancel) == 1

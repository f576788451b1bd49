"""A node's history survives any change in its number of workers, however that is interrupted."""

import itertools
import os
import shutil
from contextlib import closing

import pytest
from msgspec import msgpack

from entlink.hub import ledgers
from entlink.hub.shares import worker_of
from entlink.model.time import SECOND
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts.hub.disk import ledger_folders
from entlink.storage import directory
from entlink.storage.disk import NewerFormat
from entlink.storage.interface import Filed
from entlink.storage.ledger import open_ledger
from entlink.virtual.cluster import Cluster
from entlink.wire.records import Marks
from tests.node.test_old_ledgers import FIXTURES, assert_opens_whole
from tests.support.virtual import link

LINKS = ("a:b", "a:c", "a:d")
FILED = {name: [Filed(f"{name}/{n}", name, n // 2, 9, b"x") for n in range(7)] for name in LINKS}


@pytest.fixture(scope="module")
def configs():
    nodes = Cluster([link(*name.split(":")) for name in LINKS]).nodes
    return {name: node.config for name, node in nodes.items()}


@pytest.fixture
def disk(tmp_path, monkeypatch):
    """On each link, one forgotten order, seven in the archive and one record in the log."""
    monkeypatch.setattr(ledgers, "_BATCH", 3)
    with closing(open_ledger(tmp_path / "a", retention_s=1)) as ledger:
        for name in LINKS:
            ledger.file(Filed(f"{name}/old", name, 0, 5, b""))
        ledger.checkpoint([], now=0)
        for entry in itertools.chain(*FILED.values()):
            ledger.file(entry)
        ledger.checkpoint([msgpack.encode((name, "open")) for name in LINKS], now=2 * SECOND)
    return tmp_path / "a"


def assert_whole(folders):
    for name in LINKS:
        with closing(open_ledger(folders[worker_of(name, len(folders))], 1)) as ledger:
            assert ledger.filed_after(name, -1, 100) == FILED[name]
            records = ledger.recover()
            assert records.count(msgpack.encode((name, "open"))) == 1
            assert msgpack.encode((name, Marks(0, 0, 5))) in records


def test_history_follows_its_links_and_leaves_no_copy(disk, configs):
    for workers in (4, 4, 2, 1, 1, 3):
        folders = ledger_folders(disk, configs["a"], workers)
        assert_whole(folders)
        assert {path.parent for path in disk.rglob("log.0")} == set(folders)


@pytest.mark.parametrize(("before", "after"), [(1, 2), (2, 3), (2, 1)])
def test_a_change_can_stop_at_any_step(disk, configs, before, after, tmp_path, monkeypatch):
    ledger_folders(disk, configs["a"], before)
    for stop_at in itertools.count():
        copy = shutil.copytree(disk, tmp_path / str(stop_at))
        with monkeypatch.context() as patch:
            fail_from_step(patch, stop_at)
            try:
                ledger_folders(copy, configs["a"], after)
                break
            except NetworkError:
                pass
        for workers in (before, after) if stop_at % 2 else (after,):
            folders = ledger_folders(copy, configs["a"], workers)
        assert_whole(folders)
    assert stop_at > 10


def test_a_release_without_workers_refuses_their_folder(disk, configs):
    ledger_folders(disk, configs["a"], 2)
    with pytest.raises(NewerFormat, match="upgrade entlink"):
        open_ledger(disk, 1)
    assert_whole(ledger_folders(disk, configs["a"], 2))


@pytest.mark.parametrize("workers", [1, 2])
def test_a_node_whose_workers_ledgers_were_removed_starts_empty(disk, configs, workers):
    shutil.rmtree(ledger_folders(disk, configs["a"], 2)[0].parent)
    for folder in ledger_folders(disk, configs["a"], workers):
        with closing(open_ledger(folder, 1)) as ledger:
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


@pytest.mark.parametrize("kept", "ab")
def test_a_released_ledger_opens_whole_after_being_shared_out_and_joined(kept, configs, tmp_path):
    moved = shutil.copytree(FIXTURES / "ledger-1", tmp_path / "moved")
    for workers in (4, 1):
        ledger_folders(moved / kept, configs[kept], workers)
    assert_opens_whole(moved, kept, tmp_path)

"""The ledger on real files: locks, permissions, erasure, versions and corruption."""

import random
import resource
import shutil
import sqlite3
import tracemalloc
from contextlib import closing, contextmanager

import pytest

from entlink.model.time import SECOND
from entlink.storage import log
from entlink.storage.interface import ArchivedOrder, DiskError
from entlink.storage.ledger import open_ledger
from tests.support.ledgers import sync

ENTRIES = [
    ArchivedOrder(f"order{n}", "a:b", n, n, f"body of order {n};".encode()) for n in range(1, 40)
]

LATER = log.FORMAT_VERSION + 1


def opened(directory, retention_s=3600):
    return closing(open_ledger(directory, retention_s))


def fill(directory):
    with opened(directory) as ledger:
        for entry in ENTRIES:
            ledger.file(entry)
        ledger.checkpoint([b"state"], now=0)
        ledger.append(b"record")
        sync(ledger)


def contents(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.is_file()}


def overwrite(path, old, new):
    assert old in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(old, new))


@contextmanager
def file_size_limit(size):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_two_ledgers_cannot_share_a_directory(tmp_path):
    with opened(tmp_path), pytest.raises(DiskError, match="in use"):
        open_ledger(tmp_path, 1)


def test_a_file_in_place_of_the_directory_is_named(tmp_path):
    (tmp_path / "data").touch()
    with pytest.raises(DiskError, match=r"cannot open .*data"):
        open_ledger(tmp_path / "data", 1)


def test_only_the_owner_can_read_the_files(tmp_path):
    directory = tmp_path / "new" / "data"
    with opened(directory):
        assert all(path.stat().st_mode & 0o077 == 0 for path in (directory, *directory.iterdir()))


def test_a_checkpoint_erases_the_old_log(tmp_path):
    with opened(tmp_path) as ledger:
        ledger.append(b"secret outcome" * 100_000)
        sync(ledger)
        ledger.checkpoint([b"state"], now=0)
        assert not any(b"secret" in data for data in contents(tmp_path).values())
        assert max(map(len, contents(tmp_path).values())) <= log.MAX_IDLE_BYTES


def test_disk_use_stays_flat_under_retention(tmp_path):
    rng, sizes = random.Random(0), []
    with opened(tmp_path, retention_s=10) as ledger:
        for second in range(90):
            for position in range(50 * second, 50 * second + 50):
                ledger.file(
                    ArchivedOrder(rng.randbytes(8).hex(), "a:b", position, position, bytes(300))
                )
            ledger.checkpoint([], now=second * SECOND)
            sizes.append(sum(path.stat().st_size for path in tmp_path.iterdir()))
    assert max(sizes[60:]) < 1.05 * max(sizes[20:40])


def test_every_kept_order_is_found_through_restarts_refilings_and_forgetting(tmp_path):
    rng, names = random.Random(0), [f"order{number}" for number in range(400)]
    for _ in range(12):
        with opened(tmp_path, retention_s=5) as ledger:
            for second in range(rng.randrange(1, 25)):
                for name in rng.sample(names, rng.choice((0, 0, 1, 50))):
                    ledger.file(ArchivedOrder(name, "a:b", rng.randrange(99), 1, bytes(500)))
                ledger.checkpoint([], now=second * SECOND)
                kept = ledger.filed_after("a:b", -1, len(names))
                assert set(filter(None, map(ledger.find, names))) == set(kept)


def test_writes_that_the_file_system_refuses_succeed_on_a_retry(tmp_path):
    big = ArchivedOrder("big", "a:b", 1, 1, bytes(200_000))
    with opened(tmp_path) as ledger:
        ledger.append(b"r" * 200_000)
        ledger.file(big)
        with file_size_limit(100_000):
            for attempt in (lambda: sync(ledger), lambda: ledger.checkpoint([b"state"], now=0)):
                with pytest.raises(DiskError, match="the disk is"):
                    attempt()
        sync(ledger)
        shutil.copytree(tmp_path, tmp_path / "crashed", ignore=shutil.ignore_patterns("crashed"))
        ledger.checkpoint([b"state"], now=0)
    with opened(tmp_path / "crashed") as ledger:
        assert (ledger.recover(), ledger.find("big")) == ([b"r" * 200_000], None)
    with opened(tmp_path) as ledger:
        assert (ledger.recover(), ledger.find("big")) == ([b"state"], big)


def test_earlier_releases_find_a_format_that_they_refuse(tmp_path):
    fill(tmp_path)
    with closing(sqlite3.connect(tmp_path / "archive.db")) as db:
        assert db.execute("PRAGMA user_version").fetchone() == (7,)


def test_a_newer_directory_is_refused_and_left_alone(tmp_path):
    for name in ("lock", "log.0", "log.1"):
        (tmp_path / name).touch()
    with closing(sqlite3.connect(tmp_path / "archive.db")) as db:
        db.execute(f"PRAGMA user_version = {LATER}")
    before = contents(tmp_path)
    with pytest.raises(DiskError, match=rf"format {LATER}.*upgrade"):
        open_ledger(tmp_path, 1)
    assert contents(tmp_path) == before


def test_a_newer_log_is_refused(tmp_path, monkeypatch):
    with monkeypatch.context() as later_release:
        later_release.setattr(log, "FORMAT_VERSION", LATER)
        fill(tmp_path)
    with pytest.raises(DiskError, match=rf"format {LATER}.*upgrade"):
        open_ledger(tmp_path, 1)


DAMAGE = {
    "log overwritten": lambda path: (path / "log.0").write_bytes(b"junk" * 5000),
    "log deleted": lambda path: (path / "log.0").unlink(),
    "checkpoint changed": lambda path: overwrite(path / "log.0", b"state", b"stale"),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_damaged_files_are_set_aside_and_the_node_starts_empty(tmp_path, caplog, damage):
    fill(tmp_path)
    DAMAGE[damage](tmp_path)
    with opened(tmp_path) as ledger:
        assert (ledger.recover(), ledger.find("order1")) == ([], None)
    assert str(tmp_path) in caplog.text and "aside" in caplog.text
    assert {"log.0", "archive-0000000000000000"} <= contents(tmp_path / "corrupt").keys()


def test_erasing_a_log_takes_no_memory(tmp_path):
    with opened(tmp_path) as ledger:
        ledger.append(b"x" * 400_000)
        sync(ledger)
        tracemalloc.start()
        try:
            ledger.checkpoint([], now=0)
            _, peak = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    assert peak < 200_000
    assert not any(b"xxxx" in data for data in contents(tmp_path).values())


def test_a_log_of_any_length_is_erased(tmp_path):
    with opened(tmp_path) as ledger:
        ledger.append(b"x" * 2 * log.MAX_IDLE_BYTES)
        sync(ledger)
        ledger.checkpoint([], now=0)
    assert not any(b"xxxx" in data for data in contents(tmp_path).values())

"""The ledger on real files: locks, permissions, erasure, versions and corruption."""

import random
import resource
import shutil
import sqlite3
import tracemalloc
from contextlib import closing, contextmanager, suppress

import pytest

from entlink.model.time import SECOND
from entlink.storage import log, name_filter
from entlink.storage.interface import DiskError, Filed
from entlink.storage.ledger import open_ledger

ENTRIES = [Filed(f"order{n}", "a:b", n, n, f"body of order {n};".encode()) for n in range(1, 40)]


def opened(directory, retention_s=3600):
    return closing(open_ledger(directory, retention_s))


def fill(directory):
    with opened(directory) as ledger:
        for entry in ENTRIES:
            ledger.file(entry)
        ledger.checkpoint([b"state"], now=0)
        ledger.append(b"record")
        ledger.sync()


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
        ledger.sync()
        ledger.checkpoint([b"state"], now=0)
        assert not any(b"secret" in data for data in contents(tmp_path).values())
        assert max(map(len, contents(tmp_path).values())) <= log.MAX_IDLE_BYTES


def test_disk_use_stays_flat_under_retention(tmp_path):
    rng, sizes = random.Random(0), []
    with opened(tmp_path, retention_s=10) as ledger:
        for second in range(90):
            for position in range(50 * second, 50 * second + 50):
                ledger.file(Filed(rng.randbytes(8).hex(), "a:b", position, position, bytes(300)))
            ledger.checkpoint([], now=second * SECOND)
            sizes.append(sum(path.stat().st_size for path in tmp_path.iterdir()))
    assert sizes[-1] < 1.15 * sizes[30]


def test_every_kept_order_is_found_through_restarts_refilings_and_forgetting(tmp_path, monkeypatch):
    monkeypatch.setattr(name_filter, "MAX_NAMES_AT_START", 100)  # which some starts exceed
    rng, names = random.Random(0), [f"order{number}" for number in range(400)]
    for _ in range(12):
        with opened(tmp_path, retention_s=5) as ledger:
            for second in range(rng.randrange(1, 25)):
                for name in rng.sample(names, rng.choice((0, 0, 1, 50))):
                    ledger.file(Filed(name, "a:b", 1, 1, b""))
                ledger.checkpoint([], now=second * SECOND)
                kept = ledger.filed_after("a:b", 0, len(names))
                assert set(filter(None, map(ledger.find, names))) == set(kept)


def test_new_names_stay_away_from_sqlite_however_many_have_been_forgotten(tmp_path, monkeypatch):
    monkeypatch.setattr(name_filter, "_BITS", 8192)
    with opened(tmp_path, retention_s=2) as ledger:
        for second in range(60):
            for number in range(100):
                ledger.file(Filed(f"{second}-{number}", "a:b", 1, 1, b""))
            ledger.checkpoint([], now=second * SECOND)
    queries = 0
    for number in range(1000):
        try:
            ledger.find(f"new{number}")
        except DiskError:  # the database is closed
            queries += 1
    assert queries < 150


def test_writes_that_the_file_system_refuses_succeed_on_a_retry(tmp_path):
    big = Filed("big", "a:b", 1, 1, bytes(200_000))
    with opened(tmp_path) as ledger:
        ledger.append(b"r" * 200_000)
        ledger.file(big)
        with file_size_limit(100_000):
            for attempt in (ledger.sync, lambda: ledger.checkpoint([b"state"], now=0)):
                with pytest.raises(DiskError, match="the disk is"):
                    attempt()
        ledger.sync()
        shutil.copytree(tmp_path, tmp_path / "crashed", ignore=shutil.ignore_patterns("crashed"))
        ledger.checkpoint([b"state"], now=0)
    with opened(tmp_path / "crashed") as ledger:
        assert (ledger.recover(), ledger.find("big")) == ([b"r" * 200_000], None)
    with opened(tmp_path) as ledger:
        assert (ledger.recover(), ledger.find("big")) == ([b"state"], big)


def test_a_newer_archive_is_refused_and_left_alone(tmp_path):
    fill(tmp_path)
    with closing(sqlite3.connect(tmp_path / "archive.db")) as db:
        db.execute("PRAGMA user_version = 2")
    before = contents(tmp_path)
    with pytest.raises(DiskError, match=r"format 2.*upgrade"):
        open_ledger(tmp_path, 1)
    assert contents(tmp_path) == before


def test_a_newer_log_is_refused(tmp_path, monkeypatch):
    with monkeypatch.context() as later_release:
        later_release.setattr(log, "FORMAT_VERSION", 2)
        fill(tmp_path)
    with pytest.raises(DiskError, match=r"format 2.*upgrade"):
        open_ledger(tmp_path, 1)


DAMAGE = {
    "archive deleted": lambda path: (path / "archive.db").unlink(),
    "archive overwritten": lambda path: (path / "archive.db").write_bytes(b"junk" * 5000),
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
    assert {"log.0", "archive.db"} <= contents(tmp_path / "corrupt").keys()


def test_corruption_found_while_running_is_an_error_and_the_next_start_recovers(tmp_path, caplog):
    fill(tmp_path)
    overwrite(tmp_path / "archive.db", b"body of order 7;", b"body of order 8;")
    with opened(tmp_path) as ledger:
        assert ledger.find("order1") == ENTRIES[0]
        with pytest.raises(DiskError, match="corrupt"):
            ledger.find("order7")
    with opened(tmp_path) as ledger:
        assert (ledger.recover(), ledger.find("order1")) == ([], None)
    assert "checksum" in caplog.text


def test_a_rotten_archive_raises_only_disk_errors_and_returns_nothing_false(tmp_path):
    fill(tmp_path / "good")
    good, rng = contents(tmp_path / "good"), random.Random(0)
    in_use = [at for at, byte in enumerate(good["archive.db"]) if byte]
    for trial in range(300):
        directory = shutil.copytree(tmp_path / "good", tmp_path / str(trial))
        rotten = bytearray(good["archive.db"])
        rotten[rng.choice(in_use)] ^= 1 << rng.randrange(8)
        (directory / "archive.db").write_bytes(rotten)
        with suppress(DiskError), opened(directory) as ledger:
            assert set(ledger.filed_after("a:b", 0, 99)) <= set(ENTRIES)
            assert all(ledger.find(entry.name) in (entry, None) for entry in ENTRIES)
            ledger.file(ENTRIES[0])
            ledger.checkpoint([], now=0)
        shutil.rmtree(directory)


def test_a_checkpoint_holds_one_forgotten_row_at_a_time(tmp_path):
    with opened(tmp_path, retention_s=1) as ledger:
        for n in range(200):
            ledger.file(Filed(f"order{n}", "a:b", n, n, bytes(5000)))
        ledger.checkpoint([], now=0)
        tracemalloc.start()
        try:
            ledger.checkpoint([], now=2 * SECOND)
            _, peak = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
        assert ledger.forgotten_through("a:b") == 199
    assert peak < 200_000


def test_erasing_a_log_takes_no_memory(tmp_path):
    with opened(tmp_path) as ledger:
        ledger.append(b"x" * 400_000)
        ledger.sync()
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
        ledger.sync()
        ledger.checkpoint([], now=0)
    assert not any(b"xxxx" in data for data in contents(tmp_path).values())


def test_the_wal_shrinks_again_after_a_large_commit(tmp_path):
    with opened(tmp_path) as ledger:
        for n in range(300):
            ledger.file(Filed(f"order{n}", "a:b", n, n, bytes(5000)))
        ledger.checkpoint([], now=0)
        ledger.checkpoint([], now=SECOND)
        assert (tmp_path / "archive.db-wal").stat().st_size < 600_000

"""Files that are deleted, replaced or damaged under a running ledger are reported and mended."""

import shutil
from contextlib import closing, suppress

import pytest

from entlink.model.time import SECOND
from entlink.storage.interface import ArchivedOrder, DiskError
from entlink.storage.ledger import open_ledger
from tests.support.ledgers import flip_bit, sync


def delete(path):
    path.unlink()


def replace(path):
    shutil.copy(path, path.with_name("copy")).replace(path)


def empty(path):
    path.write_bytes(b"")


HARMS = pytest.mark.parametrize("harm", [delete, replace, empty])


@pytest.fixture
def ledger(tmp_path):
    with closing(open_ledger(tmp_path, 3600)) as ledger:
        ledger.keep_house(0)
        yield ledger


def restarted(ledger, folder):
    ledger.close()
    return closing(open_ledger(folder, 3600))


def save(ledger, *records):
    for record in records:
        ledger.append(record)
        sync(ledger)


def current_log(folder):
    return max(folder.glob("log.?"), key=lambda path: len(path.read_bytes().rstrip(b"\0")))


def order(number):
    return ArchivedOrder(str(number), "a:b", number, number, b"x")


@HARMS
@pytest.mark.parametrize("names", ["log.0", "log.1", "log.?"])
def test_a_lost_log_is_reported_and_written_again(ledger, tmp_path, names, harm, caplog):
    ledger.checkpoint([], 0)
    for path in tmp_path.glob(names):
        harm(path)
    ledger.keep_house(SECOND)
    assert ledger.wants_checkpoint and "log file was deleted" in caplog.text
    ledger.checkpoint([b"old"], SECOND)
    save(ledger, b"new")
    assert not ledger.wants_checkpoint
    with restarted(ledger, tmp_path) as again:
        assert again.recover() == [b"old", b"new"]


@HARMS
def test_no_sync_succeeds_into_a_lost_log(ledger, tmp_path, harm):
    harm(current_log(tmp_path))
    for _ in range(2):
        with pytest.raises(DiskError, match="while in use"):
            save(ledger, b"new")


def test_a_deleted_folder_is_made_and_locked_again(ledger, tmp_path):
    shutil.rmtree(tmp_path)
    ledger.checkpoint([b"old"], SECOND)
    with pytest.raises(DiskError, match="in use"):
        open_ledger(tmp_path, 3600)
    with restarted(ledger, tmp_path) as again:
        assert again.recover() == [b"old"]


def test_deleted_parents_are_made_again_too(tmp_path):
    with closing(open_ledger(home := tmp_path / "data" / "a", 3600)) as ledger:
        shutil.rmtree(home.parent)
        ledger.checkpoint([b"old"], SECOND)
    with closing(open_ledger(home, 3600)) as again:
        assert again.recover() == [b"old"]


@pytest.mark.parametrize("names", ["*", "archive-*"])
def test_a_deleted_archive_file_is_missed_at_once(ledger, tmp_path, names):
    ledger.file(order(5))
    ledger.checkpoint([], 0)
    with restarted(ledger, tmp_path) as again:
        for path in tmp_path.glob(names):
            path.unlink()
        again.keep_house(0)
        assert again.lacking == {"a:b": 4}


@HARMS
def test_later_orders_do_not_follow_the_archives_lost_file(ledger, tmp_path, harm):
    ledger.file(order(1))
    ledger.checkpoint([], 0)
    harm(*tmp_path.glob("archive-*"))
    ledger.file(order(2))
    ledger.checkpoint([], 0)
    assert ledger.lacking == ({} if harm is replace else {"a:b": 0})
    with restarted(ledger, tmp_path) as again:
        assert again.find("2") == order(2)


def test_an_earlier_archive_file_is_missed_within_a_minute(ledger, tmp_path, caplog):
    ledger.file(order(5))
    ledger.checkpoint([], 0)
    with restarted(ledger, tmp_path) as again:
        again.keep_house(0)
        for path in tmp_path.glob("archive-*"):
            path.unlink()
        again.keep_house(60 * SECOND)
        assert again.lacking == {"a:b": 4} and "damaged" in caplog.text


@pytest.mark.parametrize("is_stopped", [True, False])
def test_a_start_reports_synced_frames_that_are_gone(ledger, tmp_path, is_stopped, caplog):
    save(ledger, *[b"x" * 100] * 10)
    if is_stopped:
        ledger.close()
    else:
        ledger.keep_house(SECOND)
        save(ledger, b"x")
    copy = shutil.copytree(tmp_path, tmp_path / "copy")
    log = current_log(copy)
    log.write_bytes(log.read_bytes()[:600])
    open_ledger(copy, 3600).close()
    assert "the log is damaged" in caplog.text


def test_a_running_ledger_reports_a_damaged_log(ledger, tmp_path, caplog):
    save(ledger, b"x" * 1000)
    flip_bit(current_log(tmp_path), 8 * 500)
    assert not ledger.check_log() and ledger.wants_checkpoint
    assert "the log is damaged" in caplog.text


def test_a_failed_checkpoint_does_not_make_a_lost_log_usable(ledger, tmp_path):
    lost = current_log(tmp_path)
    (idle,) = {*tmp_path.glob("log.?")} - {lost}
    lost.unlink(), idle.unlink(), idle.mkdir()
    with suppress(DiskError):
        ledger.checkpoint([], 0)
    idle.rmdir()
    with pytest.raises(DiskError):
        save(ledger, b"new")

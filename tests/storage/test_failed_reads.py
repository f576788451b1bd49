"""A file that cannot be read is not taken for one that is not there."""

import errno
import os
from contextlib import closing

import pytest

from entlink.model.time import NEVER
from entlink.storage.disk import FORMAT_VERSION, ForeignDisk, NewerFormat
from entlink.storage.interface import ArchivedOrder, Damaged, DiskError
from entlink.storage.ledger import open_ledger
from tests.support.ledgers import sync

ENTRY = ArchivedOrder("order", "a:b", 5, 4, b"body")


def opened(directory, **options):
    return closing(open_ledger(directory, 3600, **options))


def contents(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.fixture
def directory(tmp_path):
    with opened(tmp_path) as ledger:
        ledger.file(ENTRY)
        ledger.checkpoint([b"outcomes"], now=0)
    return tmp_path


def fail_reads(monkeypatch, prefix, code=errno.EIO, times=10**6):
    pread, left = os.pread, iter(range(times))

    def read(fd, *where):
        name = os.path.basename(os.readlink(f"/proc/self/fd/{fd}"))
        if name.startswith(prefix) and next(left, None) is not None:
            raise OSError(code, os.strerror(code))
        return pread(fd, *where)

    monkeypatch.setattr(os, "pread", read)


def test_a_passing_error_at_a_start_loses_nothing(directory, monkeypatch):
    fail_reads(monkeypatch, "log", times=2)
    with opened(directory) as ledger:
        assert ledger.recover() == [b"outcomes"]


@pytest.mark.parametrize("name", ["log.0", "log.1"])
def test_a_log_that_cannot_be_read_stops_the_start_and_is_left_alone(directory, monkeypatch, name):
    before = contents(directory)
    fail_reads(monkeypatch, name)
    with pytest.raises(DiskError, match=f"cannot read .*{name}"):
        open_ledger(directory, 3600)
    assert contents(directory) == before


@pytest.mark.parametrize("code", [errno.EIO, errno.EUCLEAN, errno.EACCES])
def test_an_archive_that_cannot_be_read_is_asked_for_again(directory, monkeypatch, code):
    fail_reads(monkeypatch, "archive", code)
    with opened(directory) as ledger:
        assert ledger.recover() == [b"outcomes"]
        assert (ledger.lacking, ledger.unread_links) == ({"a:b": NEVER}, {"a:b": ENTRY.position})


@pytest.mark.parametrize("times", [1, 3, 10**6])
def test_one_request_gets_one_answer_however_often_it_asks(directory, monkeypatch, times):
    def ask():
        try:
            return ledger.find("order")
        except Damaged:
            return "damaged"

    with opened(directory) as ledger:
        first = ask()
        fail_reads(monkeypatch, "archive", times=times)
        assert ask() == first == ENTRY
        ledger.keep_house(0)
        assert {ask(), ask()} == {ENTRY if times == 1 else "damaged"}


def test_a_short_read_is_not_the_end_of_a_file(directory, monkeypatch):
    pread = os.pread
    monkeypatch.setattr(os, "pread", lambda fd, size, at: pread(fd, min(size, 40), at))
    with opened(directory) as ledger:
        assert (ledger.recover(), ledger.find("order")) == ([b"outcomes"], ENTRY)


def test_deleted_logs_are_noticed_with_no_archive_too(tmp_path, caplog):
    with opened(tmp_path) as ledger:
        ledger.append(b"outcomes")
        sync(ledger)
    for log in tmp_path.glob("log.*"):
        log.unlink()
    with opened(tmp_path):
        assert "checkpoint is damaged or missing" in caplog.text


def test_a_later_release_is_noticed_beside_logs_that_this_one_could_read(directory):
    stub = bytearray((directory / "archive.db").read_bytes())
    stub[60:64] = stub[68:72] = (FORMAT_VERSION + 1).to_bytes(4)
    (directory / "archive.db").write_bytes(stub)
    with pytest.raises(NewerFormat):
        open_ledger(directory, 3600)


def test_a_disk_says_whose_it_is(directory):
    with opened(directory, owner="net/a") as ledger:
        assert ledger.recover() == [b"outcomes"]
    with opened(directory) as ledger:
        assert (ledger.owner, ledger.recover()) == ("net/a", [b"outcomes"])
    before = contents(directory)
    with pytest.raises(ForeignDisk, match="net/a"):
        open_ledger(directory, 3600, owner="other/a")
    assert contents(directory) == before


def test_a_folder_that_was_there_already_is_made_private(tmp_path):
    tmp_path.chmod(0o755)
    with opened(tmp_path):
        assert tmp_path.stat().st_mode & 0o077 == 0

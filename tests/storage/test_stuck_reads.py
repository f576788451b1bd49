"""A read that never returns. A named pipe with no writer stands for its file."""

import os
from tempfile import NamedTemporaryFile

import pytest

from entlink.storage import reads
from entlink.storage.directory import Directory
from entlink.storage.interface import DiskError
from tests.support.cluster import eventually


@pytest.fixture
def disk(tmp_path):
    disk = Directory(tmp_path)
    disk.bound_reads()
    yield disk
    for name in disk.names():
        os.close(os.open(tmp_path / name, os.O_RDWR))
    disk.close()


def get_stuck(disk, path, monkeypatch):
    os.mkfifo(path)
    with monkeypatch.context() as patch, pytest.raises(DiskError, match="a read has not ended"):
        patch.setattr(reads, "STEPS", 1)
        disk.read(path.name, 0, 4)


def test_a_read_that_does_not_end_costs_only_its_file_until_it_ends(disk, tmp_path, monkeypatch):
    disk.cache("sound", b"data")
    get_stuck(disk, path := tmp_path / "stuck", monkeypatch)
    assert str(path) in disk.complaint
    assert disk.read("sound", 1, 2) + disk.read("sound", 3, 9) + disk.read("none") == b"ata"
    with open(path, "r+b", buffering=0):
        eventually(lambda: not disk.complaint)
    (tmp_path / "sound").replace(path)
    assert disk.read("stuck") == b"data"


def test_stuck_reads_take_only_a_few_threads(disk, tmp_path, monkeypatch):
    for number in range(2 * reads.MAX_STUCK):
        get_stuck(disk, tmp_path / str(number), monkeypatch)
    assert len(disk._reads.stuck) == reads.MAX_STUCK


def test_a_file_in_memory_is_read_without_a_thread(monkeypatch):
    monkeypatch.delattr(reads, "Thread")
    with NamedTemporaryFile(dir="/dev/shm", buffering=0) as file:
        file.write(b"data")
        assert reads.BoundedReads().read(file.name, 1, 2) == b"at"


def test_a_python_that_cannot_ask_what_is_cached_still_reads(tmp_path, monkeypatch):
    def preadv(*_):
        raise NotImplementedError("preadv2: flags unavailable on this platform")

    monkeypatch.delattr(reads.os, "RWF_NOWAIT", raising=False)
    monkeypatch.setattr(reads.os, "preadv", preadv)
    (path := tmp_path / "file").write_bytes(b"data")
    assert reads.BoundedReads().read(str(path), 1, 2) == b"at"

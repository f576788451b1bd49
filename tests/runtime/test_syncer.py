"""A frame is written by a native thread, which must fail wherever Python's own write would."""

import os
import resource
import signal
import threading
from contextlib import closing

import pytest

from entlink.model.time import MS
from entlink.runtime.faults import Fault, Timeline
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.syncer import Syncer
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.slow_disk import SlowDisk
from entlink.storage.disk import Put
from entlink.storage.jobs import Chore
from entlink.storage.ledger import DiskLedger
from tests.support.ledgers import sync


class Rig:
    def __init__(self, folder):
        self.loop, self.disk, self.ended = Loop(), SlowDisk(folder, "a"), []
        self.ledger = DiskLedger(self.disk, 60)
        self.syncer = Syncer(self.loop, self.synced, lambda error, _: self.ended.append("chore"))
        self.ledger.append(b"first")
        sync(self.ledger)
        self.log = max(folder.glob("log.*"), key=lambda path: path.read_bytes())

    def synced(self, error, _now, took_ns):
        self.ledger.end_sync(error is None)
        self.ended.append(error)
        self.took_ns = took_ns

    def start(self, record=b"record"):
        self.ledger.append(record)
        assert type(job := self.ledger.begin_sync()) is Put
        assert self.syncer.start(job)

    def wait(self):
        while not self.ended:
            self.loop.wait(now_ns() + 100 * MS)
        return self.ended.pop()


@pytest.fixture
def rig(tmp_path):
    with closing((rig := Rig(tmp_path)).disk):
        yield rig


def test_a_start_finds_each_frame_however_its_end_was_heard(rig, tmp_path):
    records = [b"%d" % number for number in range(200)]
    for number, record in enumerate(records):
        rig.start(record)
        if number % 3 == 0:
            rig.syncer.finish()
        assert rig.wait() is None and not (rig.ended or rig.syncer.is_busy)
    rig.disk.close()
    with closing(DiskLedger(SlowDisk(tmp_path, "a"), 60)) as again:
        assert again.recover() == [b"first", *records]


def replace_by_a_copy(path):
    path.with_name("copy").write_bytes(path.read_bytes())
    path.with_name("copy").replace(path)


@pytest.mark.parametrize("harm", [os.unlink, replace_by_a_copy, lambda path: os.truncate(path, 9)])
def test_a_write_to_a_log_that_is_no_longer_in_place_fails(rig, harm):
    harm(rig.log)
    rig.start()
    assert "was deleted, replaced or shortened" in str(rig.wait())


def test_a_write_that_is_cut_short_fails_with_its_cause(rig):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1000, limits[1]))
    try:
        rig.start(bytes(2000))
        error = rig.wait()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert f"cannot write {rig.log}: File too large" in str(error)
    rig.start()
    assert rig.wait() is None


def test_an_injected_delay_holds_through_signals(rig):
    rig.disk.timeline = Timeline([Fault(0, "disk_slow", "a", 600, 50)], now_ns())
    handler = signal.signal(signal.SIGUSR2, lambda *_: None)
    rig.start()
    timer = threading.Timer(0.01, signal.pthread_kill, (threading.get_ident(), signal.SIGUSR2))
    timer.start()
    rig.syncer.finish()
    timer.join()
    signal.signal(signal.SIGUSR2, handler)
    assert rig.ended == [None] and rig.took_ns >= 45 * MS


def test_the_reach_is_noted_so_that_a_start_misses_lost_frames(rig, tmp_path, caplog):
    before = rig.log.read_bytes()
    rig.ledger.keep_house(0)
    rig.start()
    assert rig.wait() is None
    rig.disk.close()
    rig.log.write_bytes(before)
    DiskLedger(SlowDisk(tmp_path, "a"), 60).close()
    assert "the log is damaged" in caplog.text


def test_a_frame_overtakes_a_chore_and_any_other_sync_waits_for_it(rig):
    may_end = threading.Event()
    assert rig.syncer.start(Chore(may_end.wait))
    rig.start()
    assert rig.wait() is None
    assert rig.syncer.start(lambda: rig.ended.append("sync"))
    may_end.set()
    while rig.syncer.is_busy:
        rig.syncer.finish()
    assert rig.ended == ["chore", "sync", None]

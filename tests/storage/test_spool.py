"""A record store gets every entry of an archive, or is told from when it has them all."""

from contextlib import suppress
from random import Random

import pytest

from entlink.model.time import NEVER, SECOND
from entlink.storage import archive, segments
from entlink.storage.interface import ArchivedOrder, DiskError
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import MemoryDisk
from entlink.upgrade.copying import copy_links
from tests.support.ledgers import spooled

RETENTION_S = 10


@pytest.fixture(autouse=True)
def small_files(monkeypatch):
    monkeypatch.setattr(segments, "_MIN_FILE_BYTES", 500)


class Host:
    """A node's use of its ledger, with the running time at which each entry was filed."""

    def __init__(self, rng):
        self.rng, self.disk, self.filed, self.now, self.count = rng, MemoryDisk(), {}, 0, 0
        self.start()

    def start(self):
        self.ledger = DiskLedger(self.disk, RETENTION_S)
        self.ledger.name_writer(self.rng.getrandbits(56))
        self.ledger.keep_from(0)
        self.ledger.keep_house(self.now)

    def file(self, count=1):
        for _ in range(count):
            self.count += 1
            body = self.rng.randbytes(self.rng.choice((50, 200, 9000)))
            entry = ArchivedOrder(str(self.count), "a:b", self.count, self.count, body)
            entry = self.rng.choice((entry, entry, ArchivedOrder.note("", body)))
            self.ledger.file(entry)
            self.filed[entry] = self.ledger._running_ns

    def checkpoint(self, after_s=0):
        self.now += after_s * SECOND
        self.ledger.checkpoint([], self.now)

    @property
    def archive_bytes(self):
        return sum(self.disk.size(name) for name in self.disk.names() if "archive-" in name)


@pytest.mark.parametrize("seed", range(200))
def test_a_store_has_every_entry_of_the_time_that_its_spool_calls_whole(seed, monkeypatch):
    rng = Random(seed)
    faults = rng.sample(["old disk", "old store", "full", "damage", "bound"], rng.randrange(3))
    if "bound" in faults:
        monkeypatch.setattr(archive, "MAX_KEPT_BYTES", 5000)
    host, store, cursors, disks, stores = Host(rng), set(), [], [], [(set(), [])]
    spool = host.ledger.spool(cursors)
    for step in rng.choices(["file", "checkpoint", "read", "restart", *faults] * 2, k=80):
        if step == "file":
            host.file(rng.randrange(6))
        elif step in ("checkpoint", "restart"):
            host.checkpoint(rng.choice((0, 3, 11)))
            disks.append((host.disk.snapshot(), dict(host.filed)))
        elif step == "read":
            store |= {*spool.read(rng.choice((100, 4000)))}
            cursors = [spool.cursor]
            stores.append((set(store), cursors))
            host.ledger.keep_from(spool.place)
        elif step == "full":
            host.disk.fail_after(0, DiskError("the disk is full"))
            with suppress(DiskError):
                host.checkpoint(11)
            host.disk.fail_after(NEVER)
        elif step == "damage" and (names := [n for n in host.disk.names() if "archive-" in n]):
            host.disk.open(rng.choice(names)).put(rng.randrange(40), b"rot")
        elif step == "old disk" and disks:
            copy, filed = rng.choice(disks)
            host.disk.restore(copy)
            host.filed = dict(filed)
        elif step == "old store":
            store, cursors = rng.choice(stores)
            store = set(store)
        if step == "restart" or (step == "old disk" and disks):
            host.start()
        if step in ("restart", "old store", "old disk"):
            spool = host.ledger.spool(cursors)
            host.ledger.keep_from(spool.place)
    store |= {*spooled(spool)}
    whole_from_ns = host.ledger._running_ns - spool.whole_for_ns
    assert {entry for entry, at_ns in host.filed.items() if at_ns > whole_from_ns} <= store
    assert faults or spool.whole_for_ns == NEVER


def test_what_is_kept_for_an_absent_store_has_a_bound_and_goes_once_it_is_stored(monkeypatch):
    monkeypatch.setattr(archive, "MAX_KEPT_BYTES", 100_000)
    host = Host(Random(1))
    for _ in range(100):
        host.file(5)
        host.checkpoint(11)
    assert 80_000 < host.archive_bytes < 160_000
    spooled(spool := host.ledger.spool(()))
    host.ledger.keep_from(spool.place)
    assert host.ledger.has_expired_entries
    host.checkpoint(11)
    assert host.archive_bytes == 0


@pytest.mark.parametrize("is_copied", [False, True])
def test_pinned_entries_outlast_the_bound_and_a_full_disk(monkeypatch, is_copied):
    monkeypatch.setattr(archive, "MAX_KEPT_BYTES", 0)
    host = Host(Random(1))
    host.ledger.file(usage := ArchivedOrder.note("", b"months of usage"))
    host.ledger.pin()
    for _ in range(20):
        host.file(5)
        host.checkpoint(11)
        host.start()
    if is_copied:
        source, host = host.ledger, Host(Random(2))
        copy_links(source, lambda _: host.ledger)
    host.checkpoint(11)
    host.file()
    host.disk.fail_after(0, DiskError("the disk is full"))
    with suppress(DiskError):
        host.checkpoint(11)
    host.disk.fail_after(NEVER)
    host.checkpoint(11)
    host.start()
    assert not host.ledger.lacking
    spool = host.ledger.spool(())
    assert usage in spooled(spool)
    host.ledger.keep_from(spool.place)
    host.checkpoint(11)
    assert host.archive_bytes == 0


def test_a_copy_keeps_the_expired_orders_for_the_stores_and_for_no_look_up():
    source, target = Host(Random(1)), Host(Random(2))
    source.file(20)
    source.checkpoint()
    source.checkpoint(11)
    copy_links(source.ledger, lambda _: target.ledger)
    target.checkpoint()
    spool = target.ledger.spool(())
    copied = {(entry.link, entry.body) for entry in spooled(spool)}
    assert copied == {(entry.link, entry.body) for entry in source.filed}
    assert spool.whole_for_ns == NEVER and target.ledger.filed_after("a:b", -1, 100) == []


def test_a_copy_ends_and_names_the_expired_orders_that_it_cannot_read():
    source, target = Host(Random(1)), Host(Random(2))
    source.file(20)
    source.checkpoint()
    source.checkpoint(11)
    source.disk.failing_reads = range(NEVER)
    copy_links(source.ledger, lambda _: target.ledger)
    assert target.ledger.spool(()).whole_for_ns < NEVER

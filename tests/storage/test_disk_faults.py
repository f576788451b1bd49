"""The ledger on a simulated disk that loses power, fills up and rots."""

import random

import pytest

from entlink.storage.interface import ArchivedOrder, DiskError
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import MemoryDisk, PowerCut
from tests.support.ledgers import finish, sync


def start(disk):
    return DiskLedger(disk, retention_s=3600)


def synced(disk, records):
    ledger = start(disk)
    for record in records:
        ledger.append(record)
        sync(ledger)
    return ledger


def restart_through_power_cuts(disk, rng):
    while True:
        disk.crash(rng)
        if rng.random() < 0.3:
            disk.fail_after(rng.randrange(4))
        try:
            return start(disk)
        except PowerCut:
            pass


@pytest.mark.parametrize("overlaps", [False, True])
@pytest.mark.parametrize("seed", range(30))
def test_no_crash_or_write_error_loses_a_synced_record_or_splits_log_from_archive(
    seed, overlaps, caplog
):
    """Each checkpoint restates the whole history, so any recovery must be a prefix of it."""
    rng, disk = random.Random(seed), MemoryDisk()
    ledger = start(disk)
    history, durable = [], 0
    for step in range(300):
        if rng.random() < 0.3:
            disk.fail_after(rng.randrange(7), rng.choice([PowerCut(), DiskError("I/O error")]))
        history.append(rng.randbytes(rng.choice([1, 50, 2000])))
        ledger.append(history[-1])
        try:
            while overlaps and rng.random() < 0.6:
                work, taken = ledger.begin_sync(), len(history)
                history.append(rng.randbytes(rng.choice([1, 50, 2000])))
                ledger.append(history[-1])
                finish(ledger, work)
                durable = taken
            if rng.random() < 0.2:
                marker = f"checkpoint {step}".encode()
                ledger.file(ArchivedOrder(marker.decode(), "a:b", step, step, bytes(20_000)))
                ledger.checkpoint([marker, *history], now=0)
            else:
                sync(ledger)
            durable = len(history)
        except DiskError:
            pass
        except PowerCut:
            ledger = restart_through_power_cuts(disk, rng)
            recovered = ledger.recover()
            if recovered and recovered[0].startswith(b"checkpoint"):
                assert ledger.find(recovered.pop(0).decode())
            assert len(recovered) >= durable
            assert recovered == history[: len(recovered)]
            history, durable = recovered, len(recovered)
    assert not caplog.records, "a crash was mistaken for corruption"


@pytest.mark.parametrize("seed", range(60))
def test_a_flipped_bit_leaves_an_old_disk_and_nothing_behind_it_revives(seed):
    rng, disk = random.Random(seed), MemoryDisk()
    records = [bytes([index]) * 20 for index in range(1, 9)]
    synced(disk, records)
    disk.corrupt(rng)

    survivors = start(disk).recover()
    assert len(survivors) < len(records) and survivors == records[: len(survivors)]
    synced(disk, [b"n" * 20])  # ends exactly where the next old frame began
    assert start(disk).recover() == [*survivors, b"n" * 20]


def test_what_a_killed_process_wrote_is_durable_once_it_has_been_recovered():
    disk = MemoryDisk()
    ledger = start(disk)
    ledger.append(b"written, not flushed")
    disk.fail_after(1)
    with pytest.raises(PowerCut):
        sync(ledger)
    assert start(disk).recover() == [b"written, not flushed"]
    disk.restore(disk.snapshot())
    assert start(disk).recover() == [b"written, not flushed"]


def test_a_sync_is_one_write_and_one_flush_and_only_in_its_work():
    disk = MemoryDisk()
    ledger = start(disk)
    ledger.append(b"record")
    before = disk.snapshot()
    work = ledger.begin_sync()
    ledger.append(b"too late")
    assert disk.snapshot() == before
    disk.fail_after(2)
    finish(ledger, work)
    with pytest.raises(PowerCut):
        sync(ledger)
    assert start(disk).recover() == [b"record"]


def test_records_are_written_again_if_their_flush_failed():
    """Linux forgets the dirty pages of a failed flush."""
    disk = MemoryDisk()
    ledger = start(disk)
    ledger.append(b"record")
    disk.fail_after(1, DiskError("I/O error"))
    with pytest.raises(DiskError):
        sync(ledger)
    sync(ledger)
    disk.restore(disk.snapshot())
    assert start(disk).recover() == [b"record"]


def test_a_full_disk_keeps_records_for_a_retry():
    disk = MemoryDisk()
    ledger = start(disk)
    ledger.append(b"patient")
    disk.full = True
    for attempt in (lambda: sync(ledger), lambda: ledger.checkpoint([b"state"], now=0)):
        with pytest.raises(DiskError, match="full"):
            attempt()
    disk.full = False
    sync(ledger)
    assert start(disk).recover() == [b"patient"]


def test_a_node_can_start_on_a_full_disk():
    disk = MemoryDisk()
    synced(disk, [b"record"])
    disk.full = True
    assert start(disk).recover() == [b"record"]


def test_a_snapshot_rolls_back_log_and_archive_together():
    disk = MemoryDisk()
    ledger = synced(disk, [b"early"])
    snapshot = disk.snapshot()
    ledger.file(ArchivedOrder("late", "a:b", 1, 1, b""))
    ledger.checkpoint([b"late"], now=0)
    disk.restore(snapshot)
    ledger = start(disk)
    assert (ledger.recover(), ledger.find("late")) == ([b"early"], None)

"""After a failed sync, Linux shows pages that never reach the disk. No start builds on them."""

from contextlib import suppress
from random import Random

import pytest

from entlink.storage.interface import ArchivedOrder, DiskError
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import PAGE_BYTES, MemoryDisk
from tests.support.ledgers import sync

IO_ERROR = DiskError("I/O error")


def start(disk):
    return DiskLedger(disk, retention_s=3600)


def without_the_cache(disk):
    copy = MemoryDisk()
    copy.restore(disk.snapshot())
    return copy


def test_the_simulated_disk_writes_a_failed_page_only_if_it_changes_again():
    disk = MemoryDisk()
    file = disk.open("file")
    file.put(0, bytes(2 * PAGE_BYTES))
    disk.fail_after(1, IO_ERROR)
    with pytest.raises(DiskError):
        file.put(0, b"x" * 2 * PAGE_BYTES)
    file.put(PAGE_BYTES, b"y")
    second_page = b"y".ljust(PAGE_BYTES, b"x")
    assert disk.read("file") == b"x" * PAGE_BYTES + second_page
    assert disk.snapshot()["file"] == bytes(PAGE_BYTES) + second_page


@pytest.mark.parametrize("is_full_at_the_start", [False, True])
def test_a_record_that_follows_a_failed_sync_and_a_restart_is_durable(is_full_at_the_start):
    disk, unsynced = MemoryDisk(), b"x" * 3 * PAGE_BYTES
    ledger = start(disk)
    ledger.append(unsynced)
    disk.fail_after(1, IO_ERROR)
    with pytest.raises(DiskError):
        sync(ledger)
    disk.full = is_full_at_the_start
    ledger = start(disk)
    disk.full = False
    ledger.append(b"confirmed")
    sync(ledger)
    assert start(without_the_cache(disk)).recover() == [unsynced, b"confirmed"]


@pytest.mark.parametrize("steps", range(6))
def test_a_start_erases_what_a_failed_checkpoint_only_seemed_to(steps):
    disk = MemoryDisk()
    ledger = start(disk)
    ledger.append(b"secret" * PAGE_BYTES)
    sync(ledger)
    disk.fail_after(steps, IO_ERROR)
    with suppress(DiskError):
        ledger.checkpoint([], now=0)
    disk.fail_after(1000)
    start(disk).checkpoint([], now=0)
    assert not any(b"secret" in contents for contents in disk.snapshot().values())


@pytest.mark.parametrize("seed", range(40))
def test_the_disk_itself_has_all_that_was_confirmed_through_any_errors_and_restarts(seed, caplog):
    """Each checkpoint restates the records, and moves an order to the archive."""
    rng, disk = Random(seed), MemoryDisk()
    ledger, records, filed = start(disk), [], []
    for step in range(50):
        if rng.random() < 0.6:
            disk.fail_after(rng.randrange(6), IO_ERROR)
        if rng.random() < 0.4:
            ledger = start(disk)
            records = ledger.recover()
            continue
        records.append(rng.randbytes(rng.choice([1, 300, 9000])))
        ledger.append(records[-1])
        try:
            if rng.random() < 0.4:
                ledger.file(
                    entry := ArchivedOrder(f"o{step}", "a:b", step, step, rng.randbytes(9000))
                )
                ledger.checkpoint(records, now=0)
                filed.append(entry)
            else:
                sync(ledger)
        except DiskError:
            continue
        after_a_power_cut = start(without_the_cache(disk))
        assert after_a_power_cut.recover() == records
        assert [after_a_power_cut.find(entry.name) for entry in filed] == filed
        assert not after_a_power_cut.lacking
    assert not caplog.records, "a failed sync was mistaken for corruption"

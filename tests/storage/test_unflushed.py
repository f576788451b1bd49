"""Records that are written with no flush outlive the process, but perhaps not a power cut."""

from contextlib import suppress
from random import Random

import pytest

from entlink.storage.interface import DiskError
from entlink.storage.ledger import DiskLedger
from entlink.storage.log import GROWTH_BYTES
from entlink.storage.memory import MemoryDisk
from tests.support.ledgers import sync


def start(disk):
    return DiskLedger(disk, retention_s=3600)


def write(ledger, record):
    ledger.append(record)
    return ledger.write()


def is_durable(disk, record):
    return any(record in contents for contents in disk.snapshot().values())


def test_a_start_makes_durable_what_was_only_written():
    disk = MemoryDisk()
    assert write(start(disk), b"verdict") and not is_durable(disk, b"verdict")
    assert start(disk).recover() == [b"verdict"] and is_durable(disk, b"verdict")


@pytest.mark.parametrize("thread_ran", ["before", "after", "never"])
def test_a_write_need_not_wait_for_a_sync_in_flight(thread_ran):
    ledger = start(disk := MemoryDisk())
    ledger.append(b"first")
    work = ledger.begin_sync()
    if thread_ran == "before":
        work()
    assert write(ledger, b"second")
    if thread_ran == "after":
        work()
    assert start(disk).recover() == [b"first", b"second"]


def test_a_write_is_repeated_after_a_sync_that_grew_the_file_over_it():
    ledger, long = start(disk := MemoryDisk()), b"x" * GROWTH_BYTES
    ledger.append(long)
    work = ledger.begin_sync()
    write(ledger, b"second")
    work()
    ledger.end_sync(True)
    assert start(disk).recover() == [long, b"second"]


def test_a_refused_write_goes_with_the_next_sync():
    ledger = start(disk := MemoryDisk())
    disk.full = True
    assert not write(ledger, b"verdict")
    disk.full = False
    sync(ledger)
    assert is_durable(disk, b"verdict")


@pytest.mark.parametrize("steps", range(4))
def test_a_write_claims_nothing_that_a_failed_checkpoint_would_hide(steps):
    ledger = start(disk := MemoryDisk())
    disk.fail_after(steps, DiskError("I/O error"))
    with pytest.raises(DiskError):
        ledger.checkpoint([], now=0)
    assert write(ledger, b"verdict") == (start(disk).recover() == [b"verdict"])


@pytest.mark.parametrize("seed", range(60))
def test_a_kill_keeps_all_that_was_written_and_a_power_cut_all_that_was_synced(seed, caplog):
    rng, disk, records = Random(seed), MemoryDisk(), []
    ledger = start(disk)

    def add():
        records.append(rng.randbytes(rng.choice((20, 700, 9000))))
        assert write(ledger, records[-1])

    for _ in range(8):
        synced = len(records)
        for step in rng.choices(("write", "sync", "failed sync", "checkpoint"), (4, 2, 1, 1), k=5):
            add()
            if step == "checkpoint":
                ledger.checkpoint(records, now=0)
                synced = len(records)
            elif step != "write":
                work, taken, succeeded = ledger.begin_sync(), len(records), False
                add()
                if step == "failed sync":
                    disk.fail_after(rng.randrange(2), DiskError("I/O error"))
                with suppress(DiskError):
                    work()
                    synced, succeeded = taken, True
                ledger.end_sync(succeeded)
        if is_power_cut := rng.random() < 0.5:
            disk.crash(rng)
        ledger = start(disk)
        found = ledger.recover()
        assert len(found) >= (synced if is_power_cut else len(records))
        del records[len(found) :]
        assert found == records
    assert "damaged" not in caplog.text

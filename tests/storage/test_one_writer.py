"""Only the jobs of syncs and checkpoints write, and the ledger can be used while they run."""

from contextlib import suppress
from random import Random

import pytest

from entlink.storage.interface import ArchivedOrder, DiskError
from entlink.storage.jobs import Chore, attempt, next_job
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import MemoryDisk


def start(disk):
    return DiskLedger(disk, retention_s=3600)


@pytest.mark.parametrize("seed", range(200))
def test_a_start_finds_all_that_was_synced_whatever_came_during_the_jobs(seed, caplog):
    rng, disk, records = Random(seed), MemoryDisk(), []
    ledger, synced = start(disk), 0

    def apply(number):
        ledger.file(ArchivedOrder(str(number), "a:b", number + 1, 1, records[number][:20]))

    def add():
        before = disk.snapshot()
        records.append(rng.randbytes(rng.choice((20, 700, 9000))))
        ledger.append(records[-1])
        apply(len(records) - 1)
        ledger.keep_house(0)
        assert disk.snapshot() == before

    def sync():
        job, taken = ledger.begin_sync(), len(records)
        add()
        ledger.end_sync(succeeded := attempt(job) is None)
        return taken * succeeded

    def checkpoint():
        """Syncs go on beside its chores, and each of its other jobs is a sync."""
        nonlocal synced
        taken = []
        jobs = ledger.checkpoint_jobs(lambda: taken.append(len(records)) or records, 0)
        job = next_job(jobs)
        with suppress(DiskError):
            while job:
                add()
                if type(job) is Chore:
                    synced = max(synced, sync() if rng.random() < 0.7 else 0)
                    error = attempt(job)
                    synced = max(synced, sync() if rng.random() < 0.7 else 0)
                elif not (error := attempt(job)):
                    synced = max(synced, taken[-1])
                if rng.random() < 0.05:
                    return -1
                job = next_job(jobs, error)
            return taken[-1]
        return 0

    for _ in range(8):
        checkpointed = 0
        for step in rng.choices((sync, checkpoint), (2, 1), k=4):
            add()
            if rng.random() < 0.3:
                disk.fail_after(rng.randrange(2 if step is sync else 14), DiskError("I/O error"))
            synced = max(synced, saved := step())
            checkpointed = max(checkpointed, saved * (step is checkpoint))
            if saved < 0:  # The node dies in the middle of a checkpoint.
                break
        disk.fail_after(1 << 60)
        if rng.random() < 0.5:
            disk.crash(rng)
        ledger = start(disk)
        found = ledger.recover()
        assert len(found) >= synced and found == records[: len(found)]
        filed = [entry.body for entry in ledger.filed_after("a:b", 0, 10_000)]
        assert len(filed) >= checkpointed and filed == [each[:20] for each in found[: len(filed)]]
        del records[len(found) :]
        for number in range(len(filed), len(found)):
            apply(number)
    assert "damaged" not in caplog.text

"""A ledger whose archive has no room."""

import pytest

from entlink.model.time import SECOND
from entlink.storage.interface import ArchivedOrder, DiskError
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import MemoryDisk

ENTRY = ArchivedOrder("order", "a:b", 5, 4, b"body")


def test_entries_wait_in_the_log_and_expire_there():
    disk = MemoryDisk()
    ledger = DiskLedger(disk, retention_s=10)
    disk.capacity = sum(map(disk.size, disk.names()))
    ledger.file(ENTRY)
    for second in (0, 9):
        with pytest.raises(DiskError, match="full"):
            ledger.checkpoint([b"state"], now=second * SECOND)
    (copy := MemoryDisk()).restore(disk.snapshot())
    assert ledger.find("order") == DiskLedger(copy, retention_s=10).find("order") == ENTRY
    ledger.checkpoint([b"state"], now=11 * SECOND)
    ledger = DiskLedger(disk, retention_s=10)
    assert (ledger.find("order"), ledger.forgotten_through("a:b")) == (None, 4)

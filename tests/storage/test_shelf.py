"""The shelf changes with a checkpoint or not at all, outlasts the archive, and stays small."""

from contextlib import suppress
from random import Random

import pytest

from entlink.model.time import NEVER, SECOND
from entlink.storage.interface import DiskError
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import MemoryDisk, PowerCut
from entlink.storage.shelf import MAX_UNWRITTEN_BYTES

LARGE = MAX_UNWRITTEN_BYTES + 1


def contents(ledger):
    return {key: ledger.shelf.get(key) for key in ledger.shelf}


def files(disk):
    return [name for name in disk.names() if name.startswith("usage-")]


@pytest.mark.parametrize("seed", range(20))
def test_after_a_power_cut_the_shelf_is_that_of_the_surviving_checkpoint(seed):
    rng, disk = Random(seed), MemoryDisk()
    ledger, shelves = DiskLedger(disk, 1), {(): {}}
    for number in range(30):
        for _ in range(rng.randrange(3)):
            ledger.shelf.put(("a:b", rng.randrange(5)), rng.randbytes(rng.choice((9, LARGE))))
        shelves[(bytes([number]),)] = contents(ledger)
        disk.fail_after(rng.randrange(16))
        with suppress(PowerCut):
            ledger.checkpoint([bytes([number])], number * 100 * SECOND)
        disk.fail_after(NEVER)
        disk.crash(rng)
        ledger = DiskLedger(disk, 1)
        assert contents(ledger) == shelves[tuple(ledger.recover())]
    assert files(disk)


def test_a_file_goes_with_its_last_value():
    ledger = DiskLedger(disk := MemoryDisk(), 1)
    for number in range(20):
        ledger.shelf.put(("a:b", number // 2), bytes(LARGE))
        ledger.shelf.drop(("a:b", number // 2 - 3))
        ledger.checkpoint([], 0)
    assert len(files(disk)) == 3


def test_damage_costs_only_the_value_that_it_touches():
    ledger = DiskLedger(disk := MemoryDisk(), 1)
    for day in range(3):
        ledger.shelf.put(("a:b", day), bytes([day]) * LARGE)
    ledger.checkpoint([], 0)
    disk.open(*files(disk)).put(LARGE + 100, b"rot")
    assert ledger.shelf.get(("a:b", 1)) is None
    assert contents(DiskLedger(disk, 1)) == {("a:b", day): bytes([day]) * LARGE for day in (0, 2)}


def test_values_stay_in_the_log_while_no_file_can_be_made(monkeypatch):
    def refuse(self, name):
        raise DiskError("the disk is full")

    ledger = DiskLedger(disk := MemoryDisk(), 1)
    ledger.shelf.put(("a:b", 0), bytes(LARGE))
    with monkeypatch.context() as patch:
        patch.setattr(MemoryDisk, "open", refuse)
        ledger.checkpoint([], 0)
    assert not files(disk) and contents(DiskLedger(disk, 1)) == {("a:b", 0): bytes(LARGE)}

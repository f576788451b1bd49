"""The `Ledger` interface, on real files and on the simulated disk alike."""

import pytest

from entlink.model.time import SECOND
from entlink.storage.interface import ArchivedOrder
from entlink.storage.ledger import CHECKPOINT_BYTES, CHECKPOINT_ENTRIES, DiskLedger, open_ledger
from entlink.storage.memory import MemoryDisk
from tests.support.ledgers import sync

RETENTION_S = 100


@pytest.fixture(params=["files", "memory"])
def restart(request, tmp_path):
    """Closes the ledger, if one is open, and opens it again."""
    disk, opened = MemoryDisk(), []

    def restart():
        if opened:
            opened.pop().close()
        on_files = request.param == "files"
        opened.append(
            open_ledger(tmp_path, RETENTION_S) if on_files else DiskLedger(disk, RETENTION_S)
        )
        return opened[0]

    yield restart
    opened.pop().close()


def entry(name, position, link="a:b"):
    return ArchivedOrder(name, link, position, opened=10 * position, body=name.encode())


def test_synced_records_survive_and_others_do_not(restart):
    ledger = restart()
    assert ledger.recover() == []
    records = [b"one", b"", bytes(100), b"x" * 200_000]
    for record in records:
        ledger.append(record)
        sync(ledger)
    ledger.append(b"unsynced")
    assert restart().recover() == records


def test_a_checkpoint_replaces_the_log(restart):
    ledger = restart()
    for turn in (b"1", b"2", b"3"):
        ledger.append(b"synced")
        sync(ledger)
        ledger.append(b"unsynced")
        ledger.checkpoint(iter([b"state", turn]), now=0)
        ledger.append(b"after")
        sync(ledger)
        ledger = restart()
        assert ledger.recover() == [b"state", turn, b"after"]


def test_it_wants_a_checkpoint_when_the_log_or_the_unarchived_entries_have_grown(restart):
    ledger = restart()
    ledger.append(bytes(CHECKPOINT_BYTES))
    sync(ledger)
    assert ledger.wants_checkpoint
    ledger.checkpoint([bytes(2 * CHECKPOINT_BYTES)], now=0)
    assert not ledger.wants_checkpoint
    for position in range(CHECKPOINT_ENTRIES):
        ledger.file(entry(f"order{position}", position))
    assert ledger.wants_checkpoint


def test_entries_are_visible_at_once_and_durable_at_the_next_checkpoint(restart):
    ledger = restart()
    ledger.file(entry("kept", 1))
    ledger.checkpoint([], now=0)
    ledger.file(entry("lost", 2))
    assert ledger.find("lost") == entry("lost", 2)
    ledger = restart()
    assert (ledger.find("kept"), ledger.find("lost")) == (entry("kept", 1), None)


def test_filing_a_name_again_moves_it(restart):
    ledger = restart()
    for filed in (entry("x", 1), entry("y", 2), entry("z", 3), entry("other", 2, link="a:c")):
        ledger.file(filed)
    ledger.checkpoint([], now=0)
    ledger.file(entry("x", 4))
    for _ in ("before the checkpoint", "after it"):
        assert ledger.filed_after("a:b", 0, 2) == [entry("y", 2), entry("z", 3)]
        assert ledger.filed_after("a:b", 2, 9) == [entry("z", 3), entry("x", 4)]
        ledger.checkpoint([], now=0)


def test_retention_counts_only_running_time(restart):
    ledger = restart()
    ledger.file(entry("old", 7))
    ledger.checkpoint([], now=0)
    ledger.file(entry("new", 8))
    ledger.checkpoint([], now=60 * SECOND)

    ledger = restart()
    ledger.checkpoint([], now=9000 * SECOND)
    ledger.checkpoint([], now=9039 * SECOND)
    assert ledger.find("old") and ledger.forgotten_through("a:b") == 0
    ledger.checkpoint([], now=9041 * SECOND)

    ledger = restart()
    assert ledger.filed_after("a:b", 0, 9) == [entry("new", 8)]
    assert (ledger.forgotten_through("a:b"), ledger.forgotten_through("a:c")) == (70, 0)

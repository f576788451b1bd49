"""The seed search finds each fault that is planted in the records' way to the stores."""

import pytest
from msgspec import Raw, msgpack
from msgspec.structs import replace

from entlink.lab.virtual.search.sweep import sweep
from entlink.link import third_copy
from entlink.link.history.catch_up import CatchUp
from entlink.link.history.replica import Replica
from entlink.node.recording.shipment import Shipment
from entlink.records import counts
from entlink.storage.ledger import DiskLedger
from entlink.wire.records import Record
from tests.support.defects import wrap


def finds(draw, *kinds, seeds=300):
    failures = (each for result in sweep(range(seeds), 1, draw) for each in result.failures)
    return any(failure.kind in kinds for failure in failures)


@pytest.mark.parametrize(("copies", "kind"), [(0, "unnamed_gap"), (2, "billed_twice")])
def test_it_finds_orders_that_do_not_get_one_row(monkeypatch, copies, kind):
    def renumbered(body, number):
        record = msgpack.decode(body, type=Record)
        return Raw(msgpack.encode(replace(record, opened=record.opened + 1000 * number)))

    def next_batch(real, *arguments):
        if batch := real(*arguments):
            finished, batch.open = batch.finished, []
            batch.finished = [
                (link, renumbered(r, n)) for link, r in finished for n in range(copies)
            ]
        return batch

    wrap(monkeypatch, Shipment, "next_batch", next_batch)
    assert finds("mixed", kind)


def test_it_finds_files_that_are_not_kept_for_a_store_that_is_down(monkeypatch):
    monkeypatch.setattr(DiskLedger, "keep_from", lambda *_: None)
    assert finds("forgetful", "needless_gap")


def test_it_finds_a_span_that_covers_what_a_restored_store_can_no_longer_get(monkeypatch):
    monkeypatch.setattr(counts, "shortfall", lambda *_: counts.Shortfall(False, False))
    assert finds("forgetful", "unnamed_gap")


def test_it_finds_a_span_that_goes_on_over_two_old_disks(monkeypatch):
    for guard in CatchUp, third_copy.ThirdCopy:
        monkeypatch.setattr(guard, "_review_coverage", lambda *_: None)
    assert finds("turmoil", "unnamed_gap", "wrong_usage")


def test_it_finds_ends_that_ignore_the_store(monkeypatch):
    monkeypatch.setattr(third_copy, "_news", lambda *_: None)
    assert finds("histories", "contradiction")


@pytest.mark.parametrize("disk", ["here", "there"])
def test_it_finds_copies_that_only_one_disk_has(monkeypatch, disk):
    def are_safe(replica, own, received):
        return getattr(replica._own, disk) >= own and getattr(replica._received, disk) >= received

    monkeypatch.setattr(Replica, "are_safe", are_safe)
    assert finds("mixed", "unsafe_copy")

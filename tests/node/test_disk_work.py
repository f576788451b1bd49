"""A node does no more disk work than it must, and none of it in large lumps."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.link.history.book import Book
from entlink.link.history.log import SharedLog
from entlink.link.load import Load
from entlink.model.limits import CHECKPOINT_NS, LAZY_SYNC_NS
from entlink.model.time import NEVER, SECOND
from entlink.storage.archive import Archive
from entlink.storage.jobs import Chore
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import MemoryDisk
from entlink.wire import client_messages as wire
from entlink.wire import records
from tests.support.ledgers import begin_checkpoint
from tests.support.virtual import ONE_PAIR, link, run_to_end


def checkpoint(log, entries):
    log.checkpoint(entries.copy, 0)
    while job := log.begin_job(0):
        job()
        (log.end_chore if type(job) is Chore else log.end_sync)(None, 0)


def test_a_busy_node_makes_no_sync_that_nobody_waits_for():
    cluster = Cluster([link()], seed=1)
    before = [node.syncs for node in cluster.nodes.values()]
    for _ in range(30):
        cluster.app("a").order("b", ONE_PAIR)
        cluster.run(0.5)
    assert [node.syncs - 60 for node in cluster.nodes.values()] == before  # a grant and a verdict


def test_a_quiet_node_still_syncs_in_time():
    cluster = Cluster([link()], seed=1)
    order = cluster.app("a").order("b", ONE_PAIR)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(LAZY_SYNC_NS / SECOND + 0.1)
    cluster.inject("power_cut", "a", for_s=60)
    ledger = DiskLedger(cluster.nodes["a"].disk, retention_s=3600)
    book = Book("a:b", "a", ledger, {})
    for name, entry in SharedLog(ledger, Load(), 0).recover():
        if name == book.link:
            book.apply(entry)
    assert book.find(order.name).record.verdict.state == "fulfilled"


def test_an_archiving_asks_for_no_sync_but_is_followed_by_a_checkpoint():
    log = SharedLog(DiskLedger(MemoryDisk(), retention_s=3600), Load(), 0)
    log.begin_sync(0)()
    log.end_sync(None, 0)
    checkpoint(log, [])
    ticket = records.Ticket("a/app/1", "app", ONE_PAIR, (), 1.0)
    record = records.Record(ticket, 0.99, 1, 1, 0, records.Seat())
    log.append("a:b", records.OrderArchived(2, record), urgent=False)
    assert log.due_at(SECOND) == NEVER
    log.keep_house(CHECKPOINT_NS)
    assert log.due_at(CHECKPOINT_NS) == CHECKPOINT_NS and log.is_checkpoint_next(CHECKPOINT_NS)


def test_a_long_history_is_archived_a_little_at_a_time_as_it_arrives(monkeypatch):
    cluster, count = Cluster([link()], seed=1), 5000
    cluster.inject("kill", "a", for_s=0.1)
    cluster.inject("wipe", "b", for_s=0.1)
    ledger = DiskLedger(cluster.nodes["a"].disk, retention_s=3600)
    book, done = Book("a:b", "a", ledger, {}), records.AckCursor(1)
    book.apply(records.Epoch(9, 1, cold=False))
    for number in range(count):
        stamp = (9 << records.STAMP_BITS) + 3 * number + 1
        ticket = records.Ticket(f"a/app/{number}", "app", ONE_PAIR, (), 1.0)
        record = records.Record(
            ticket, 0.99, stamp, stamp + 1, 0, records.Seat(client="gone"), 1, (), True
        )
        record.cursors, record.verdict = (done, done), records.RecordedVerdict("fulfilled")
        book.apply(records.OrderArchived(stamp + 2, record))
    checkpoint(SharedLog(ledger, Load(), 0), [("a:b", entry) for entry in book.snapshot()])

    sizes, add = [], Archive.add
    monkeypatch.setattr(Archive, "add", lambda own, rows: sizes.append(len(rows)) or add(own, rows))
    cluster.run(10)
    assert cluster.app("b").ask(wire.LookUp, order=f"a/app/{count - 1}").state == "fulfilled"
    assert sum(sizes) > 0.9 * count and max(sizes) < 1000


def test_a_node_answers_while_it_checkpoints_on_a_slow_disk():
    cluster = Cluster([link()], seed=1)
    order = cluster.app("a").order("b", ONE_PAIR)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.inject("disk_slow", "a", for_s=100, value=100)
    log = cluster.nodes["a"].node.links.log
    cluster.run(CHECKPOINT_NS / SECOND - 5)
    checkpointed_at = log._checkpointed_at
    while log._checkpointed_at == checkpointed_at:
        asked_s = cluster.now_s
        assert cluster.app("a").ask(wire.LookUp, order=order.name).state == "fulfilled"
        assert cluster.now_s - asked_s < 0.02
        cluster.run(0.03)


def with_an_order_to_archive():
    cluster = Cluster([link()], seed=1)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]
    cluster.run(5)
    return cluster


@pytest.mark.parametrize("after_ms", range(5, 130, 10))
def test_an_order_waits_for_only_that_flush_of_a_checkpoint_which_writes_the_log(after_ms):
    """Each takes 40 ms. The first and the last are chores."""
    cluster = with_an_order_to_archive()
    cluster.inject("disk_slow", "a", for_s=60, value=40)
    begin_checkpoint(cluster, "a")
    cluster.run(after_ms / 1000)
    order = cluster.app("a").order("b", replace(ONE_PAIR, deadline_ms=5000))
    wait_ms = 40 + (80 - after_ms) * (40 < after_ms < 80)
    cluster.run((wait_ms + 5) / 1000)
    assert order.opened


def test_a_chore_that_never_ends_is_named_and_stops_the_log_from_growing():
    cluster = with_an_order_to_archive()
    process = cluster.nodes["a"]
    process.slow_syncs_ns.append(20 * SECOND)
    log = begin_checkpoint(cluster, "a")
    cluster.run(0.01)
    process.slow_syncs_ns.clear()
    cluster.run(4)
    assert "has not ended" in log.complaint
    cluster.run(18)
    assert not log.complaint
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]

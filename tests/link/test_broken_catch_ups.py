"""A catch-up that ends after any message, or meets any failed read, loses and revives nothing."""

from itertools import count
from random import Random

import pytest
from msgspec import msgpack

from entlink.link.history import catch_up as module
from entlink.link.history import deadlines
from entlink.link.history.catch_up import CatchUp
from entlink.link.history.entries import Entry, SavedOutcomes
from entlink.model.orders import Reason, Terms
from entlink.model.time import SECOND
from entlink.storage.disk import READ_ATTEMPTS
from entlink.storage.interface import DiskError
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import MemoryDisk
from entlink.wire import records as r
from tests.support.books import LINK, RETENTION_S
from tests.support.ledgers import sync
from tests.support.writers import Wire, Writer, catch_up

FULFILLED, CANCELLED = r.RecordedVerdict("fulfilled"), r.RecordedVerdict("failed", Reason.CANCELLED)
LONG = "a/app/long"
FIRST_FILE = "archive-0000000000000000"


def record(name, opened, verdict=None, pairs=0):
    ticket = r.Ticket(name, "app", Terms("measure", 10**6, 0.9, 1000), (), 1.0)
    commit = r.Commit(opened, 0, 1, 7, list(range(pairs)), bytes(pairs), [1])
    made = r.Record(
        ticket,
        0.99,
        opened,
        opened,
        opened,
        r.Seat(client="holder"),
        pairs,
        (commit,) * bool(pairs),
    )
    made.ended, made.verdict = verdict is not None, verdict
    return made


def finish(writer, numbers):
    for number in numbers:
        writer.save(
            r.OrderArchived(2 * number + 1, record(f"a/app/{number}", 2 * number, FULFILLED))
        )
    writer.checkpoint()


def expire(writer):
    writer.checkpoint(0)
    writer.checkpoint((RETENTION_S + 1) * SECOND)


def archive(writer):
    return {entry.name for entry in writer.book.filed_after(0, 10**6)}


class SlowWire(Wire):
    """It takes one message at a time."""

    @property
    def backlog(self):
        return len(self.messages) << 20


def break_off(writers, restarted, steps, rng, before_step=lambda _step: None):
    """Deliver so many messages, from either end. Returns whether the catch-up was cut short."""
    wires = [SlowWire(), SlowWire()]
    ends = [
        CatchUp(writer.book, wire, writer.save, restarted=flag)
        for writer, wire, flag in zip(writers, wires, restarted, strict=True)
    ]
    for step in range(steps):
        before_step(step)
        if not (senders := [at for at in (0, 1) if wires[at].messages]):
            assert all(end.done for end in ends)
            return False
        sender = rng.choice(senders)
        ends[1 - sender].receive(wires[sender].messages.pop(0))
        for end in ends:
            end.send_more()
            end.synced()
    return True


@pytest.fixture(autouse=True)
def small_messages(monkeypatch):
    monkeypatch.setattr(module, "_ENTRIES_A_MESSAGE", 2)
    monkeypatch.setattr(module, "_PAIRS_A_MESSAGE", 64, raising=False)


@pytest.fixture
def disks():
    """A link with a long order: its current disk, and an empty one and two older ones."""
    writer = Writer()
    writer.save(r.Epoch(1, 7, cold=True))
    writer.save(r.OrderOpened(record(LONG, 1)))
    finish(writer, range(1, 3))
    expire(writer)
    for number in (10, 11, 12):
        writer.save(r.OrderOpened(record(f"a/app/{number}", 2 * number)))
    before_a_restart = writer.restarted()
    writer.save(r.Epoch(2, 8, cold=True))
    after_it = writer.restarted()
    for number in (10, 11, 12):
        writer.save(r.Decided(f"a/app/{number}", FULFILLED))
        writer.save(r.OrderStopped(f"a/app/{number}", 2 * number + 1, None))
    finish(writer, range(3, 10))
    for number in (10, 11, 12):
        writer.save(r.OrderArchived(2 * number + 1, writer.book.open[f"a/app/{number}"].record))
    for number in (13, 14, 15):
        writer.save(r.OrderOpened(record(f"a/app/{number}", 2 * number)))
    writer.checkpoint()
    return writer, {"empty": Writer(), "old": after_it, "left": before_a_restart}


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("killed", ["ahead", "behind", "both"])
@pytest.mark.parametrize("expires", [False, True])
@pytest.mark.parametrize("age", ["empty", "old", "left"])
def test_either_end_is_killed_at_every_step(disks, age, expires, killed, seed):
    current, older = disks
    for steps in count():
        ahead, behind = current.restarted(), older[age].restarted()
        if not break_off([ahead, behind], [False, True], steps, Random(seed)):
            break
        copied = archive(behind)
        if expires:
            expire(behind)
        ahead = ahead if killed == "behind" else ahead.restarted()
        behind = behind if killed == "ahead" else behind.restarted()
        assert not break_off([ahead, behind], [killed != "behind", True], 1000, Random(seed))
        assert set(ahead.book.open) == set(behind.book.open) == set(current.book.open), steps
        assert archive(behind) | (copied if expires else set()) == archive(current), steps
    assert steps > 8


def test_an_end_knows_on_its_disk_that_its_catch_up_is_unfinished(disks):
    current, behind = disks[0], Writer()
    break_off([current, behind], [False, True], 4, Random(0))
    behind.checkpoint()
    behind = behind.restarted()
    assert not behind.book.is_whole
    catch_up(current, behind)
    assert behind.restarted().book.is_whole


def test_every_read_fails_once(disks):
    current = disks[0]
    for number in count(1):
        disk = MemoryDisk()
        disk.restore(current.disk.snapshot())
        disk.failing_reads = range(number, number + 1)
        ahead, behind = Writer(disk=disk), Writer()
        catch_up(ahead, behind)
        assert archive(behind) == archive(current) and behind.book.is_whole
        assert set(behind.book.open) == set(current.book.open)
        if disk.reads < number:
            break
    assert number > 10


@pytest.mark.parametrize("first", range(1, 8))
def test_what_the_peer_could_not_read_stays_lacking_until_it_can(disks, first):
    ahead, behind = disks[0].restarted(), Writer()
    first += ahead.disk.reads
    ahead.disk.failing_reads = range(first, first + READ_ATTEMPTS)
    catch_up(ahead, behind)
    behind = behind.restarted()
    assert len(archive(behind)) == len(archive(disks[0])) - 1 and not behind.book.is_whole
    ahead.ledger.keep_house(0)
    assert LINK in ahead.book.lacking  # which starts a new session
    catch_up(ahead, behind)
    assert archive(behind) == archive(disks[0]) and behind.book.is_whole


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("unreadable", ["file", "entries"])
def test_a_disk_that_recovers_after_any_message_leaves_nothing_unsent(unreadable, seed):
    source = Writer()
    finish(source, range(1, 4))
    for recovers_at in range(12):
        disk = MemoryDisk()
        disk.restore(source.disk.snapshot())
        read, failing = disk.read, set()

        def read_unless_failing(name, *span, read=read, failing=failing):
            if name in failing:
                raise DiskError("I/O error")
            return read(name, *span)

        disk.read = read_unless_failing
        if unreadable == "file":
            failing.add(FIRST_FILE)
        ahead, behind = Writer(disk=disk), Writer()
        failing.add(FIRST_FILE)
        finish(ahead, range(4, 9))

        def recover(step, recovers_at=recovers_at, failing=failing, ahead=ahead):
            if step >= recovers_at:
                failing.clear()
                ahead.ledger.keep_house(0)

        assert not break_off([ahead, behind], [True, True], 100, Random(seed), recover)
        recover(recovers_at)
        if LINK in ahead.book.lacking:  # which starts a new session
            catch_up(ahead, behind)
        assert len(archive(behind)) == 8 and behind.book.is_whole and not ahead.book.lacking


def test_what_both_ends_have_is_not_written_again(disks):
    one, other = disks[0].restarted(), disks[0].restarted()
    one.ledger.lacking[LINK] = 0
    catch_up(one, other)
    sync(one.ledger)
    logged = [msgpack.decode(each, type=Entry) for each in DiskLedger(one.disk, 1).recover()]
    assert sum(isinstance(entry, r.OrderOpened | r.OrderArchived) for entry in logged) == len(
        one.book.open
    )


@pytest.mark.parametrize("is_finished", [False, True])
def test_many_large_orders_go_in_parts(is_finished):
    ahead, behind, sizes = Writer(), Writer(), []
    for number in range(1, 9):
        large = record(f"a/app/{number}", number, pairs=1000)
        behind.save(r.OrderOpened(large))
        ahead.save(r.OrderArchived(100 + number, large) if is_finished else r.OrderOpened(large))
    send = Wire.send
    with pytest.MonkeyPatch.context() as patch:
        measure = lambda own, m: sizes.append(len(msgpack.encode(m))) or send(own, m)  # noqa: E731
        patch.setattr(Wire, "send", measure)
        assert not break_off([ahead, behind], [False, True], 1000, Random(0))
    assert max(sizes) < 2 * len(msgpack.encode(large))
    assert set(behind.book.open) == set(ahead.book.open)


def test_an_order_that_changes_after_its_part_has_gone_is_sent_again():
    ahead, behind, there, back = Writer(), Writer(), SlowWire(), Wire()
    for number in range(1, 4):
        ahead.save(r.OrderOpened(record(f"a/app/{number}", number, pairs=1000)))
    sender = CatchUp(ahead.book, there, ahead.save, restarted=False)
    taker = CatchUp(behind.book, back, behind.save, restarted=True)
    sender.receive(back.messages[0])
    while there.messages:
        taker.receive(there.messages.pop(0))
        if behind.book.open:
            ahead.save(r.Decided("a/app/1", CANCELLED))
        sender.send_more()
    assert behind.book.find("a/app/1").record.verdict == CANCELLED


def test_a_reader_that_keeps_acknowledging_does_not_hold_up_the_catch_up():
    ahead, behind, there, back = Writer(), Writer(), SlowWire(), Wire()
    for number in range(1, 4):
        ahead.save(r.OrderOpened(record(f"a/app/{number}", number, pairs=1000)))
    sender = CatchUp(ahead.book, there, ahead.save, restarted=False)
    taker = CatchUp(behind.book, back, behind.save, restarted=True)
    sender.receive(back.messages[0])
    for through in range(1, 4):
        taker.receive(there.messages.pop())
        for name in ahead.book.open:
            ahead.save(r.Acked(name, r.RECEIVER, r.AckCursor(through)))
        sender.send_more()
    taker.receive(there.messages.pop())
    assert sender.sent_all
    assert all(behind.book.open[name].record == o.record for name, o in ahead.book.open.items())


@pytest.mark.parametrize("old_is_filed", [False, True])
@pytest.mark.parametrize("new_is_filed", [False, True])
@pytest.mark.parametrize("history", ["the same", "begun anew"])
@pytest.mark.parametrize("both_restart", [False, True])
def test_the_later_of_two_namesakes_replaces_the_earlier(
    old_is_filed, new_is_filed, history, both_restart
):
    old, new = record("a/app/job", 50, FULFILLED), record("a/app/job", 60, CANCELLED)
    restored, current = Writer(), Writer()
    restored.save(r.Epoch(1, 7, cold=True))
    current.save(r.Epoch(1, 7 if history == "the same" else 8, cold=True))
    if history == "begun anew":
        new.opened = new.revision = 2
    restored.save(r.OrderArchived(old.opened + 1, old) if old_is_filed else r.OrderOpened(old))
    current.save(r.OrderArchived(new.opened + 1, new) if new_is_filed else r.OrderOpened(new))
    assert not break_off([current, restored], [both_restart, True], 1000, Random(0))
    for writer in (current, restored, restored.restarted()):
        assert writer.book.find("a/app/job").record == new


def test_a_new_order_inherits_nothing_from_an_archived_namesake():
    follower, new = Writer(), record("a/app/job", 60)
    follower.save(r.OrderArchived(51, record("a/app/job", 50, FULFILLED)))
    follower.save(r.OrderOpened(new))
    assert follower.book.open["a/app/job"].record == new


@pytest.mark.parametrize("restarts", [2, 31, 32, 33, 100])
@pytest.mark.parametrize("is_same_history", [True, False])
def test_an_order_that_was_never_safe_stays_forgotten_however_old_its_disk(
    restarts, is_same_history
):
    """But the orders of a link that has begun anew are not judged by a disk from before that."""
    current, other = Writer(), Writer()
    other.save(r.Epoch(1, 1 if is_same_history else 999, cold=True))
    other.save(r.OrderOpened(record(LONG, 5)))
    for number in range(1, restarts + 2):
        current.save(r.Epoch(number, number, cold=True))
    current.checkpoint()
    catch_up(current.restarted(), other)
    assert (LONG in other.book.open) != is_same_history


def test_an_acknowledgement_that_comes_by_a_catch_up_erases_outcomes():
    crashed, peer = Writer(), Writer()
    for writer in (crashed, peer):
        writer.save(r.OrderOpened(record(LONG, 1, pairs=5)))
    crashed.save(SavedOutcomes(LONG, 1, bytes(5), b"\1" * 5))
    peer.save(r.Acked(LONG, r.REQUESTER, r.AckCursor(3)))
    catch_up(crashed, peer)
    assert crashed.book.open[LONG].outcomes[1].bits == b"\0\0\0\1\1"


def test_the_next_epoch_is_past_every_order_of_an_unfinished_catch_up():
    """The peer may lose its disk, and no decision with a lower stamp would then count."""
    ahead, behind, stamp = Writer(), Writer(), 6 << r.STAMP_BITS
    ahead.save(r.Epoch(6, 7, cold=True))
    for number in range(1, 4):
        ahead.save(r.OrderOpened(record(f"a/app/{number}", stamp + number, pairs=1000)))
    break_off([ahead, behind], [False, True], 4, Random(0))
    assert behind.book.open and behind.book.epoch == 0
    assert behind.book.next_epoch == 7


def test_an_unconfirmed_order_that_a_late_acknowledgement_opens_is_still_past_its_deadline():
    """Or the lead would wait for its holder, and not file it again."""
    writer = Writer()
    writer.save(r.OrderArchived(2, record(LONG, 1, r.RecordedVerdict("unconfirmed"), pairs=5)))
    writer.save(r.Acked(LONG, r.RECEIVER, r.AckCursor(5)))
    assert deadlines.passed_at(writer.book.open[LONG]) < 0

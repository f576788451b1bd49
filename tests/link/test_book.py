"""A book comes back from its log, from a snapshot or from its peer, and forgets for good."""

from random import Random

import pytest

from entlink.link.history.catch_up import CatchUp
from entlink.model.time import SECOND
from entlink.wire.records import Epoch, Marks
from tests.support.books import RETENTION_S, contents, link_history
from tests.support.writers import LENGTH, Wire, Writer, catch_up, current_and_old, replicated

seeds = pytest.mark.parametrize("seed", range(25))


@seeds
@pytest.mark.parametrize("checkpoint_chance", [0, 0.05])
def test_replaying_the_log_rebuilds_the_book(seed, checkpoint_chance):
    rng, writer = Random(seed), Writer()
    for entry in link_history(rng, writer.book, LENGTH):
        writer.save(entry)
        if rng.random() < checkpoint_chance:
            writer.checkpoint()
        if rng.random() < 0.02:
            assert contents(writer.restarted().book) == contents(writer.book)
    assert contents(writer.restarted().book) == contents(writer.book)
    assert writer.book.open and writer.book.filed_after(0, 1)


@seeds
def test_a_snapshot_alone_rebuilds_the_open_orders(seed):
    writer, _ = current_and_old(seed)
    rebuilt = Writer()
    for entry in writer.book.snapshot():
        rebuilt.save(entry)
    assert contents(rebuilt.book)[:3] == contents(writer.book)[:3]


@seeds
@pytest.mark.parametrize("empty", [False, True])
def test_an_old_or_empty_book_catches_up_and_teaches_nothing(seed, empty):
    writer, old = current_and_old(seed)
    behind, untaught = Writer() if empty else old, writer.restarted()
    catch_up(*Random(seed).sample([writer, behind], 2))
    assert writer.book.marks == untaught.book.marks
    behind.save(Marks(0, 0, 0, writer.book.marks.lineage))  # which no merge of restarted ends takes
    assert replicated(writer) == replicated(behind) == replicated(untaught)


@seeds
def test_nothing_revives_below_the_watermark(seed):
    writer, old = current_and_old(seed)
    writer.checkpoint(0)
    writer.checkpoint((RETENTION_S + 1) * SECOND)
    still_open, watermark = set(writer.book.open), writer.book.marks.forgotten_through
    assert writer.book.filed_after(0, 1) == [] and watermark

    heir = Writer()  # it has the watermark only by hearsay, and must keep it across a checkpoint
    catch_up(writer, heir)
    heir.checkpoint()
    for current in (heir.restarted(), writer):
        stale = old.restarted()
        catch_up(current, stale)
        assert set(current.book.open) == set(stale.book.open) == still_open
        assert stale.book.marks.forgotten_through == watermark


def test_marks_never_go_back():
    writer = Writer()
    writer.save(Marks(3, 20, 10))
    writer.save(Marks(1, 30, 0))
    assert writer.book.marks == Marks(3, 30, 10)


def descended(*epochs):
    """A book that has had these epochs, each as its number and, if it is cold, its nonce."""
    writer = Writer()
    for number, nonce in epochs:
        writer.save(Epoch(number, nonce, cold=bool(nonce)))
    return writer


def test_a_long_ancestry_keeps_its_newest_lineages_whichever_end_is_behind():
    current, old = (descended(*((n, n) for n in range(1, last + 1))) for last in (80, 40))
    catch_up(current, old)
    assert current.book.marks.ancestry == old.book.marks.ancestry == tuple(range(80, 48, -1))


def test_merging_another_history_does_not_put_a_book_behind_it():
    current, other = descended((1, 7), (2, 0)), descended((1, 8), (49, 0))
    catch_up(current, other)
    assert not descended((1, 8), (50, 0)).book.is_ahead_of(current.book.marks)


def test_a_disk_that_takes_a_running_ends_lineage_does_not_get_ahead_of_it():
    running, other = descended((1, 7), (2, 0)), descended((1, 8), (50, 0))
    there, back = Wire(), Wire()
    sender = CatchUp(running.book, there, running.save, restarted=False)
    taker = CatchUp(other.book, back, other.save, restarted=True)
    sender.receive(back.messages[0])  # and the session ends before it hears any more
    sender.send_more()
    for message in there.messages:
        taker.receive(message)
    assert other.book.marks.lineage == 7
    assert not other.book.is_ahead_of(running.book.marks)

"""Copies of an order's record converge, whatever each has seen and however they meet."""

from functools import reduce
from itertools import permutations
from random import Random

import pytest

from entlink.link.history import rules
from entlink.model.orders import Terms
from entlink.wire.records import Accepted, AckCursor, Acked, Decided, Grant, Record, Seat, Ticket
from tests.support.books import copy, order_history

CASES = 200


@pytest.fixture(params=range(3))
def histories(request):
    rng = Random(request.param)
    return [(rng, *order_history(rng)) for _ in range(CASES)]


def after(first, changes):
    record = copy(first)
    for change in changes:
        rules.apply(record, change)
    return record


def some_copy(rng, first, changes):
    """What one disk might have: it stops somewhere, and lacks some facts that only accumulate.

    An acknowledgement that may close a grant comes before the lead's next decision, on both disks.
    """
    seen = changes[: rng.randint(0, len(changes))]
    optional = Accepted | Decided if first.grant else Accepted | Acked | Decided
    kept = [c for c in seen if not isinstance(c, optional) or rng.random() < 0.7]
    record = after(first, kept)
    record.both_ends_restarted = rng.random() < 0.2
    return record


def test_merging_is_commutative_associative_and_idempotent(histories):
    for history in histories:
        copies = [some_copy(*history) for _ in range(3)]
        whole = reduce(rules.merge, copies)
        for one, two, three in permutations(copies):
            assert rules.merge(one, one) == one
            assert rules.merge(one, two) == rules.merge(two, one)
            assert rules.merge(one, rules.merge(two, three)) == whole
            assert rules.merge(whole, one) == whole


def test_merging_changes_neither_copy_and_shares_no_state_with_them(histories):
    for rng, first, changes in histories:
        copies = [some_copy(rng, first, changes) for _ in range(2)]
        before = [copy(record) for record in copies]
        merged = rules.merge(*copies)
        for change in changes:
            rules.apply(merged, change)
        assert copies == before


def test_an_old_copy_adds_nothing_to_a_whole_one(histories):
    for rng, first, changes in histories:
        whole, old = after(first, changes), some_copy(rng, first, changes)
        whole.both_ends_restarted = old.both_ends_restarted
        assert rules.merge(old, whole) == whole


def test_a_fact_that_is_repeated_at_any_later_time_changes_nothing(histories):
    for rng, first, changes in histories:
        repeated = []
        for count, change in enumerate(changes, 1):
            repeated += [change, *rng.choices(changes[:count], k=2)]
        assert after(first, repeated) == after(first, changes)


def test_a_record_keeps_just_the_commits_that_are_unacknowledged(histories):
    for history in histories:
        record = rules.merge(some_copy(*history), some_copy(*history))
        done = rules.acknowledged(record)
        held = [at for commit in record.commits for at in range(commit.position, commit.end)]
        assert [at for at in held if at >= done] == list(range(done, record.committed))
        assert all(commit.end > done for commit in record.commits)


def test_a_pair_lost_at_both_ends_is_made_up_once(histories):
    for _, first, changes in histories:
        record = after(first, changes)
        runs = [run for cursor in record.cursors for run in cursor.lost]
        void = {at for run in runs for at in range(run.position, min(run.end, record.committed))}
        assert rules.missing(record) == record.ticket.terms.pairs - record.committed + len(void)


@pytest.mark.parametrize("seed", range(50))
def test_a_flat_order_s_acknowledgements_change_its_record_as_any_others_would(seed):
    rng = Random(seed)
    pairs = rng.randint(1, 6)
    ticket = Ticket("a/app/1", "app", Terms("keep", pairs, 0.9, 100), (), 1.0)
    grant = Grant(7, 0, 1, 2, 3, bytes(pairs))
    flat, general = (Record(ticket, 0.9, 7, 7, 0, Seat(), grant=grant) for _ in range(2))
    while sides := [side for side, each in enumerate(flat.cursors) if each.through < pairs]:
        side = rng.choice(sides)
        cursor = AckCursor(rng.randint(flat.cursors[side].through + 1, pairs))
        rules.apply_flat(flat, acked := Acked(ticket.name, side, cursor))
        rules.apply(general, acked)
        assert flat == general

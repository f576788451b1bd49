"""Old disks close a grant in doubt, and then a disk comes back that had got past it."""

import pytest

from entlink.lab.virtual.search.sweep import run_seed
from entlink.link.history import rules
from entlink.model.orders import Reason, Terms
from entlink.node.service.statements import pair_at
from entlink.wire import records as r
from tests.support.books import copy

NAME = "a/app/1"
SETS = Terms("keep", 8, 0.8, 60_000, together=True, hold_ms=5, period_ms=100, periods=50)
FIRST, SECOND = r.Grant(2, 0, 1, 11, 1, bytes(128)), r.Grant(4, 24, 2, 22, 1, bytes(128))


def after(*changes):
    record = r.Record(r.Ticket(NAME, "app", SETS, (), 1.0), 0.99, 1, 1, 0, r.Seat(client="holder"))
    for change in (r.Granted(NAME, FIRST), *changes):
        rules.apply(record, change)
    return record


def both_had(through):
    return [r.Acked(NAME, side, r.AckCursor(through)) for side in (r.REQUESTER, r.RECEIVER)]


def guessed(*changes):
    return after(
        r.GrantClosed(NAME, 100, 128, True),
        r.OrderStopped(NAME, 101, Reason.HISTORY_LOST),
        *changes,
    )


def granted_anew():
    return after(r.GrantClosed(NAME, 3, 24, False), r.Granted(NAME, SECOND), *both_had(32))


def test_the_pairs_in_doubt_follow_those_that_the_applications_had():
    merged = rules.merge(guessed(), later := granted_anew())
    assert pair_at("a:b", merged, 32) == pair_at("a:b", later, 32)
    assert merged.failure and not merged.grant and merged.commits[-1].in_doubt
    assert later == granted_anew()


def test_no_pair_is_in_doubt_after_those_of_a_sealed_order():
    sealed = after(r.GrantClosed(NAME, 3, 24, False), *both_had(24), r.OrderStopped(NAME, 4, None))
    merged = rules.merge(guessed(), sealed)
    assert (merged.committed, merged.commits) == (24, ())


@pytest.mark.parametrize("through", [0, 32, 128])
def test_the_copies_agree_however_often_they_meet(through):
    wrong, later = guessed(*both_had(through)), granted_anew()
    merged = rules.merge(wrong, later)
    for other in wrong, copy(merged):
        assert rules.merge(merged, other) == rules.merge(other, merged)
    assert rules.merge(merged, later) == merged
    assert rules.acknowledged(merged) <= merged.committed


def test_a_new_client_is_told_of_no_earlier_pairs_than_the_last_one_had():
    assert run_seed(8300103, "standing").failures == []

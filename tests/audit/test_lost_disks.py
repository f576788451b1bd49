"""The loss of both disks excuses only what it can have caused."""

import pytest

from entlink.lab.audit import records as r
from entlink.lab.audit.evidence.links import SECOND
from tests.support.histories import KEY


def missing_void(run, name):
    run.measure(10 * SECOND, name, 20, lost_at="b")


def missing_report(run, name):
    run.measure(10 * SECOND, name, 20)
    run.drop(r.Measured, "b")


def unknown_order(run, name):
    run.history.append(r.LookedUp(12 * SECOND, "a", "x", name, 12 * SECOND, "unknown"))


def blamed_disks(run, name):
    run.end(12 * SECOND, name, "failed", "history_lost")


def unconfirmed_order(run, name):
    about = 12 * SECOND, "b", "x", name
    run.history.append(r.LookedUp(*about, 12 * SECOND, "unconfirmed", "history_lost"))


def untold_receiver(run, name):
    run.history.append(r.Outcome(10 * SECOND, "a", "x", name, "failed", "link_down"))


@pytest.mark.parametrize(("lost_at_s", "is_found"), [(11, False), (20, True)])
@pytest.mark.parametrize(
    ("spoil", "kind"),
    [
        (missing_void, "void_not_told"),
        (missing_report, "unreported_pair"),
        (unknown_order, "order_forgotten"),
        (blamed_disks, "order_forgotten"),
        (blamed_disks, "abandoned"),
        (unconfirmed_order, "needless_unconfirmed"),
        (untold_receiver, "receiver_not_told"),
    ],
)
def test_a_later_loss_excuses_nothing(run, spoil, kind, lost_at_s, is_found):
    spoil(run, run.submit(SECOND, KEY))
    for node in "ab":
        run.fault("wipe", node, lost_at_s, lost_at_s + 0.1)
    assert (kind in run.found()) == is_found


def test_a_void_that_a_cut_held_up_may_go_with_the_disks(run):
    missing_void(run, run.submit(SECOND, KEY))
    run.fault("cut", "a:b", 10, 20)
    run.fault("wipe", "*", 20, 21)
    assert run.found() & {"void_not_told", "voids_outstanding?"} == {"voids_outstanding?"}


@pytest.mark.parametrize(("lost_at_s", "is_found"), [(4, False), (20, True)])
def test_only_an_earlier_loss_lets_a_fulfilled_order_start_anew(run, lost_at_s, is_found):
    name = run.key_order()
    run.history += r.Killed(5 * SECOND, "b", "x"), r.Resumed(6 * SECOND, "b", "x", name, 0)
    run.fault("rollback", "*", lost_at_s, lost_at_s + 0.1)
    assert ("false_fulfilment" in run.found()) == is_found

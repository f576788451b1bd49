"""Both ends come back with old or empty disks, and nothing that was reported is contradicted."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, copy_disks, look_up, restart, states
from tests.support.virtual import delivered, key, link, recorded, run_to_end

STORED = Terms("keep", 1, 0.9, 60_000)
SLOW_SET = Terms("keep", 8, 0.9, 60_000, together=True)
"""Unlike a single pair, it is never complete by the time that it is acknowledged."""


@pytest.fixture
def cluster():
    return Cluster([link()], warm_up_ns=10**9)


@pytest.fixture(params=[False, True], ids=["no witness", "the station as witness"])
def is_witnessed(request):
    return request.param


def restart_all(cluster, disks, is_witnessed):
    """A station that restarts too cannot show that the disks are old."""
    if not is_witnessed:
        cluster.inject("kill_station", "a:b", for_s=0.05)
    restart(cluster, disks)


def cut_off(cluster, node, for_s):
    """Its application reads nothing more from this connection, and its node sees that."""
    cluster.inject("pause_app", node, for_s=for_s)
    cluster.inject("disconnect", node, for_s=0)


def reports(cluster, order):
    """All that anyone is ever told of how it ended."""
    cluster.run(130)
    look_up(cluster, order.name)
    told = recorded(cluster, records.Outcome | records.LookedUp, order=order)
    return {each.state for each in told} & {"fulfilled", "failed"}


def cancelled_behind_its_holder(cluster, requester, receiver, stage, away_s):
    """Returns the order, and the disks from just before the operator cancels it."""
    order = acknowledged(cluster, requester, receiver, SLOW_SET if stage == "stored" else key(20))
    if stage == "all saved":  # by the receiver, which need not be there for the order to complete
        cluster.inject("pause_app", requester, for_s=0.6)
        cluster.run(0.5)
    else:
        cluster.inject("dark", "a:b", for_s=1)
    cut_off(cluster, requester, away_s)
    run_to_end(cluster, cluster.app(receiver).order(requester, key(1, 100)))  # which syncs both
    disks = copy_disks(cluster)
    cluster.operator(receiver).ask(wire.Cancel, order=order.name)
    return order, disks


@ENDS
@pytest.mark.parametrize("stage", ["stored", "none made", "all saved"])
def test_nobody_hears_of_a_failure_before_its_holder(
    cluster, is_witnessed, requester, receiver, stage
):
    order, disks = cancelled_behind_its_holder(cluster, requester, receiver, stage, away_s=2)
    cluster.run(1)
    look_up(cluster, order.name)
    told = recorded(cluster, records.Outcome | records.LookedUp, order=order)
    assert [each.state for each in told] == ["running", "running"]
    restart_all(cluster, disks, is_witnessed)
    cluster.inject("kill_app", receiver, for_s=0.1)
    assert reports(cluster, order) == {
        "failed" if is_witnessed or stage == "stored" else "fulfilled"
    }


@ENDS
@pytest.mark.parametrize("stage", ["stored", "none made", "all saved"])
@pytest.mark.parametrize("receiver_late_s", [0, 10])
def test_a_receiver_recalls_a_failure_that_a_lost_holder_missed(
    cluster, is_witnessed, requester, receiver, stage, receiver_late_s
):
    order, disks = cancelled_behind_its_holder(cluster, requester, receiver, stage, away_s=41)
    cluster.run_until(lambda: recorded(cluster, records.Outcome, receiver, order), within_s=3.1)
    cluster.run(36)
    restart_all(cluster, disks, is_witnessed)
    cluster.inject("pause_app", receiver, for_s=receiver_late_s)
    assert reports(cluster, order) == {"failed"}
    is_stopped = is_witnessed and stage != "stored"
    assert str(order.outcome) == f"failed: {'history_lost' if is_stopped else 'cancelled'}"


@ENDS
def test_a_holder_whose_node_is_down_is_not_taken_for_lost(
    cluster, is_witnessed, requester, receiver
):
    order = acknowledged(cluster, requester, receiver, key(2000))
    cluster.inject("dark", "a:b", for_s=1)
    cluster.run(0.5)
    disks = copy_disks(cluster)
    cut_off(cluster, requester, for_s=12)
    cluster.app(receiver).ask(wire.Cancel, order=order.name)
    cluster.run(0.1)
    cluster.inject("kill", requester, for_s=9.5)
    cluster.run(9)
    look_up(cluster, order.name)
    restart_all(cluster, disks, is_witnessed)
    cluster.inject("kill_app", receiver, for_s=0.1)
    assert reports(cluster, order) == {"failed" if is_witnessed else "fulfilled"}


@ENDS
@pytest.mark.parametrize(("fault", "within_s"), [("kill_app", 3.1), ("pause_app", 62.1)])
def test_a_cancelled_order_fails_once_its_holder_is_lost(
    cluster, requester, receiver, fault, within_s
):
    order = acknowledged(cluster, requester, receiver, key(100_000, deadline_ms=86_400_000))
    cluster.inject(fault, requester, for_s=100)
    cluster.app(receiver).ask(wire.Cancel, order=order.name)
    cluster.run(within_s)
    (told,) = recorded(cluster, records.Outcome, receiver, order)
    assert (told.state, told.reason) == ("failed", "cancelled")


@ENDS
def test_a_receiver_waits_for_a_holder_no_longer_than_the_deadline(cluster, requester, receiver):
    order = acknowledged(cluster, requester, receiver, key(100, deadline_ms=1000))
    cluster.inject("pause_app", requester, for_s=100)
    cluster.run(1.01)
    assert [told.state for told in recorded(cluster, records.Outcome, receiver, order)] == [
        "failed"
    ]


@ENDS
def test_a_take_over_is_told_at_once_that_the_order_has_failed(cluster, requester, receiver):
    order = acknowledged(cluster, requester, receiver, key(2000))
    cluster.inject("kill_app", requester, for_s=0.5)
    cluster.app(receiver).ask(wire.Cancel, order=order.name)
    cluster.run(1)
    assert [told.state for told in recorded(cluster, records.LookedUp, requester)] == ["failed"]


@ENDS
def test_a_new_holder_does_not_fail_what_its_predecessor_fulfilled(cluster, requester, receiver):
    cluster.app(requester).habits = Habits(saves_outcomes=False)
    order = acknowledged(cluster, requester, receiver, key(20, deadline_ms=10_000))
    cluster.inject("pause_app", receiver, for_s=1)
    cluster.run(0.5)
    disks = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(0.1)
    restart(cluster, disks)
    cluster.inject("kill_app", requester, for_s=0.1)
    cluster.inject("pause_app", receiver, for_s=20)
    assert reports(cluster, order) == {"fulfilled"}


@ENDS
def test_a_holder_whose_take_over_is_forgotten_gets_an_outcome(cluster, requester, receiver):
    order = acknowledged(cluster, requester, receiver, key(20))
    cluster.inject("dark", "a:b", for_s=2)
    cluster.run(0.2)
    disks = copy_disks(cluster)
    cluster.inject("kill_app", requester, for_s=0.1)
    cluster.run(0.5)
    restart(cluster, disks)
    cluster.run(1)
    (told,) = recorded(cluster, records.Outcome, requester, order)
    assert (told.state, told.reason) == ("failed", "history_lost")


@ENDS
@pytest.mark.parametrize("restarts_again", [False, True])
def test_a_repeated_order_is_not_given_a_second_life(cluster, requester, receiver, restarts_again):
    order = cluster.app(requester).order(receiver, key(20))
    cluster.run(0.0003)
    cut_off(cluster, requester, for_s=8)
    cluster.run(0.1)
    cluster.operator(receiver).ask(wire.Cancel, order=order.name)
    cluster.run(4)
    look_up(cluster, order.name)
    restart(cluster, dict.fromkeys("ab"))
    cluster.run(1)
    if restarts_again:
        cluster.inject("kill", requester, for_s=0.1)
    assert reports(cluster, order) == {"failed"}
    assert order.chance is None


def test_a_refusal_that_its_client_missed_is_not_called_a_failure(cluster):
    cluster.inject("kill_app", "b", for_s=1)
    cluster.run(0.01)
    order = cluster.app("a").order("b", key(20))
    cluster.inject("pause_app", "a", for_s=2)
    cluster.run(0.1)
    found = cluster.operator("a").ask(wire.LookUp, order=order.name)
    assert (found.state, found.refusal.reason) == ("unknown", "not_accepting")


@ENDS
@pytest.mark.parametrize("late", "ab")
def test_a_disk_from_before_the_history_was_lost_revives_nothing(
    cluster, requester, receiver, late
):
    order = acknowledged(cluster, requester, receiver, key(20, deadline_ms=5000))
    disks = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(3)
    restart(cluster, dict.fromkeys("ab"))
    cluster.run(1)
    restart(cluster, {late: disks[late]})
    assert reports(cluster, order) == {"fulfilled"}
    assert len(delivered(cluster, receiver, order)) == 20


@ENDS
@pytest.mark.parametrize("late", "ab")
def test_a_verdict_that_turns_up_in_an_old_archive_reaches_both_ends(
    cluster, requester, receiver, late
):
    order = acknowledged(cluster, requester, receiver, key(20, deadline_ms=2000))
    while_running = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(5)
    when_filed = copy_disks(cluster)
    restart(cluster, while_running)
    cluster.run(1)
    assert run_to_end(cluster, cluster.app("a").order("b", STORED)) == ["fulfilled"]
    cluster.run(5)
    restart(cluster, {late: when_filed[late]})
    cluster.run(1)
    said = [cluster.app(node).ask(wire.LookUp, order=order.name).state for node in "ab"]
    assert said == ["fulfilled", "fulfilled"]


@ENDS
def test_an_abandoned_order_can_be_ended_after_both_ends_restart(requester, receiver):
    cluster = Cluster([link()], retention_s=1, checkpoint_bytes=200)
    order = acknowledged(cluster, requester, receiver, key(100_000, deadline_ms=86_400_000))
    restart(cluster, copy_disks(cluster))
    cluster.run(1)
    cluster.app(requester).habits = Habits(resumes=False)
    cluster.inject("kill_app", requester, for_s=0.1)
    cluster.app(receiver).ask(wire.Cancel, order=order.name)
    cluster.run(3.1)
    (told,) = recorded(cluster, records.Outcome, receiver, order)
    assert (told.state, told.reason) == ("failed", "cancelled")


@ENDS
def test_a_short_retention_time_does_not_hasten_the_news_of_a_failure(requester, receiver):
    cluster = Cluster([link()], retention_s=1)
    order = acknowledged(cluster, requester, receiver, key(100_000, deadline_ms=86_400_000))
    cluster.inject("pause_app", requester, for_s=50)
    cluster.app(receiver).ask(wire.Cancel, order=order.name)
    cluster.run(40)
    assert states(cluster, order) == {"running"}


@ENDS
def test_an_order_that_only_its_holder_can_end_outlasts_the_retention_time(requester, receiver):
    cluster = Cluster([link()], retention_s=1, checkpoint_bytes=200)
    order = acknowledged(cluster, requester, receiver, key(100_000, deadline_ms=86_400_000))
    for node in "ab":  # The receiver or the station could tell that it had too few pairs.
        cluster.app(node).habits = Habits(resumes=False)
        cluster.inject("kill_app", node, for_s=0.1)
    cluster.inject("kill_station", "a:b", for_s=0.1)
    restart(cluster, copy_disks(cluster))
    cluster.run(1)
    cluster.app(receiver).ask(wire.Cancel, order=order.name)
    for _ in range(25):  # past the wait for a silent holder too, but it has a day to return
        run_to_end(cluster, cluster.app(receiver).order(requester, STORED))
        cluster.run(4)
    assert cluster.app(receiver).ask(wire.LookUp, order=order.name).state == "catching_up"


@ENDS
@pytest.mark.parametrize("reader", "ab")
def test_pairs_of_two_different_pasts_do_not_add_up(cluster, requester, receiver, reader):
    order = acknowledged(cluster, requester, receiver, key(20))
    cluster.run(0.002)
    before_any = copy_disks(cluster)
    for node in "ab":
        cluster.inject("pause_app", node, for_s=1)
        cluster.inject("disconnect", node, for_s=1)
    cluster.run(0.5)
    with_unread_pairs = copy_disks(cluster)
    restart(cluster, before_any)
    (other,) = set("ab") - {reader}
    cluster.run_until(lambda: not cluster.app(other).session.connected)
    cluster.run_until(lambda: cluster.app(other).session.connected)
    cluster.run(0.002)
    cluster.inject("pause_app", other, for_s=2)
    cluster.inject("disconnect", other, for_s=2)
    cluster.run_until(lambda: len(delivered(cluster, reader)) == 20)
    assert delivered(cluster, other) == []
    restart(cluster, with_unread_pairs)
    assert reports(cluster, order) == {"failed"}


def test_an_order_whose_acceptance_is_forgotten_is_not_refused(cluster):
    order = cluster.app("a").order("b", STORED)
    cluster.run(0.0003)
    cluster.inject("pause_app", "a", for_s=1)
    cluster.inject("disconnect", "a", for_s=1)
    cluster.run_until(lambda: recorded(cluster, records.Incoming))
    before_acceptance = copy_disks(cluster)["a"]
    cluster.run_until(lambda: delivered(cluster, "b"))
    restart(cluster, {"a": before_acceptance, "b": None})
    assert run_to_end(cluster, order, within_s=2) == ["failed: handover_missed"]
    cluster.run(1)
    assert (
        len(recorded(cluster, records.Lost, "a")) == len(recorded(cluster, records.Void, "b")) == 1
    )


def test_a_failed_order_frees_its_receivers_seat_before_the_verdict(cluster):
    cluster.app("b").ask(wire.Accept, senders=("*",), max_open=1)
    order = acknowledged(cluster, "a", "b", key(4000))
    cluster.inject("kill_app", "a", for_s=0.1)
    cluster.app("a").habits = Habits(resumes=False)
    cluster.app("b").ask(wire.Cancel, order=order.name)
    cluster.run(0.5)
    assert run_to_end(cluster, cluster.app("a").order("b", STORED)) == ["fulfilled"]


@ENDS
@pytest.mark.parametrize("meanwhile", ["no pairs", "pairs are bound", "the receiver restarts"])
def test_a_stored_order_goes_on_only_with_the_client_that_knows_its_past(
    cluster, requester, receiver, meanwhile
):
    order = acknowledged(cluster, requester, receiver, Terms("keep", 4, 0.9, 60_000, together=True))
    cluster.run_until(lambda: recorded(cluster, records.Incoming))
    disks = copy_disks(cluster)
    cluster.inject("pause_app", requester, for_s=0.5)
    cluster.inject("disconnect", requester, for_s=0.5)
    if meanwhile == "no pairs":
        cluster.inject("dark", "a:b", for_s=0.3)
    elif meanwhile == "the receiver restarts":
        cluster.run_until(lambda: delivered(cluster, receiver))
        cluster.inject("kill_app", receiver, for_s=0.1)
    restart(cluster, disks)
    outcome = "fulfilled" if meanwhile == "no pairs" else "failed: handover_missed"
    assert run_to_end(cluster, order) == [outcome]
    assert len(delivered(cluster, receiver)) == (0 if meanwhile == "pairs are bound" else 4)


def test_orders_of_two_histories_do_not_share_pairs(cluster):
    """Seed 20234288 of the turmoil: each was its history's first, and had the same stamp."""
    first = acknowledged(cluster, "a", "b", key(20))
    with_first = copy_disks(cluster)["b"]
    assert run_to_end(cluster, first) == ["fulfilled"]
    cluster.run(5)
    restart(cluster, dict.fromkeys("ab"))
    cluster.run(1)
    second = acknowledged(cluster, "a", "b", key(20))
    restart(cluster, {"a": copy_disks(cluster)["a"], "b": with_first})
    assert run_to_end(cluster, second) == ["fulfilled"]
    assert [len(delivered(cluster, "b", order)) for order in (first, second)] == [20, 20]


def test_both_ends_choose_the_same_of_two_pasts(cluster):
    """Seed 20209692 of the turmoil: a commit and a failure had the same stamp."""
    acknowledged(cluster, "a", "b", key(2000))
    cluster.inject("kill", "b", for_s=0)
    cluster.run(0.15)
    before_any = copy_disks(cluster)
    cluster.run_until(lambda: delivered(cluster, "a") and delivered(cluster, "b"))
    with_commit = copy_disks(cluster)["b"]
    cluster.inject("kill_app", "b", for_s=3)
    restart(cluster, before_any)
    cluster.run(1)
    restart(cluster, {"a": copy_disks(cluster)["a"], "b": with_commit})
    cluster.run(130)
    assert [cluster.inspect(node).links[0].open_orders for node in "ab"] == [0, 0]


@ENDS
@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("resumes", [False, True])
def test_a_new_receiver_is_not_told_the_unused_ids_of_a_grant_that_old_disks_revive(
    requester, receiver, is_closed, resumes
):
    cluster = Cluster([link()], seed=1, warm_up_ns=10**9)
    cluster.app(receiver).habits = Habits(resumes=resumes)
    order = acknowledged(cluster, requester, receiver, Terms.standing(1, 0.8, 50, 200))
    cluster.run(0.2)
    disks = copy_disks(cluster)
    cluster.inject("rekey", "a", for_s=0.01)  # The next grant is of a later epoch.
    cluster.run(0.4)
    cluster.inject("dark", "a:b", for_s=2)
    cluster.run(0.1)
    if not is_closed:
        cluster.inject("cut", "a:b", for_s=0.5)
    cluster.inject("kill_app", receiver, for_s=0.1)
    cluster.run(0.4)  # The new client has the order, but has seen no pair.
    cluster.inject("pause_app", requester, for_s=2)
    cluster.inject("power_cut_station", "a:b", for_s=0.1)
    restart(cluster, disks)
    assert run_to_end(cluster, order) == ["failed: history_lost"]
    cluster.run(10)
    told = recorded(cluster, records.Stored | records.Lost, receiver, order)
    prefixes = [each.prefix for each in told]
    assert prefixes == sorted(prefixes) and len(set(prefixes)) == 2

"""A removal takes no verdict from a holder that lives, and no void from the other end."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.sweep import run_seed
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, copy_disks, restart
from tests.support.virtual import audited, delivered, key, link, recorded
from tests.virtual.test_archive_copy import end_of
from tests.virtual.test_last_words import die_for_good, failed_unread, other, voided
from tests.virtual.test_one_reader import accepting
from tests.virtual.test_settling_removed_links import remove


@pytest.fixture
def cluster():
    return Cluster([link()], seed=1, retention_s=30)


def just_fulfilled(cluster, requester, receiver):
    """Only the holder knows so far."""
    order = acknowledged(cluster, requester, receiver, key(20, 5000))
    cluster.run_until(lambda: order.outcome)
    return order


@ENDS
def test_a_receiver_gets_the_outcome_of_a_living_holder_whose_node_is_back(
    cluster, requester, receiver
):
    order = just_fulfilled(cluster, requester, receiver)
    remove(cluster, with_peer=1, for_s=10)
    cluster.run(15)
    assert [told.state for told in recorded(cluster, records.Outcome, receiver, order)] == [
        "fulfilled"
    ]


@ENDS
def test_a_living_holder_repeats_a_verdict_that_was_lost_while_its_peer_was_away(
    cluster, requester, receiver
):
    order = just_fulfilled(cluster, requester, receiver)
    remove(cluster, with_peer=1, for_s=10)
    cluster.run(2)
    restart(cluster, {requester: None})
    cluster.run(20)
    assert cluster.operator(requester).ask(wire.LookUp, order=order.name).state == "fulfilled"


@ENDS
@pytest.mark.parametrize("sleeper", "ab")
def test_unsaved_pairs_are_void_after_a_removal_and_one_restart(
    cluster, requester, receiver, sleeper
):
    order = failed_unread(cluster, requester, receiver, sleeper, key(400, 3000), 10_000)
    die_for_good(cluster, sleeper)
    remove(cluster)
    cluster.run(1)
    cluster.inject("kill", sleeper, for_s=0.1)
    cluster.run(200)
    assert voided(cluster, other(sleeper), order) == {True}


@ENDS
@pytest.mark.parametrize(
    ("deadline_s", "retention_s", "wait_s"), [(5, 3600, 15), (40, 3600, 40), (100, 5, 100)]
)
def test_a_receiver_waits_only_so_long_for_a_node_that_has_left(
    requester, receiver, deadline_s, retention_s, wait_s
):
    cluster = Cluster([link()], seed=1, retention_s=retention_s)
    order = acknowledged(cluster, requester, receiver, key(20, 1000 * deadline_s))
    cluster.run_until(lambda: order.outcome)
    remove(cluster, with_peer=1)
    for for_s, outcomes in ((wait_s - 1, []), (4, ["unconfirmed"])):
        cluster.run(for_s)
        assert [o.state for o in recorded(cluster, records.Outcome, receiver, order)] == outcomes


@ENDS
@pytest.mark.parametrize("loser", "ab")
@pytest.mark.parametrize("is_emptied", [False, True], ids=["old disk", "no disk or client"])
def test_pairs_that_were_saved_alone_are_at_most_in_doubt_if_that_disk_is_lost(
    cluster, requester, receiver, loser, is_emptied
):
    order = acknowledged(cluster, requester, receiver, key(4000))
    cluster.inject("pause_app", loser, for_s=7)
    cluster.run(6)
    remove(cluster, with_peer=1, for_s=10)
    cluster.run(0.5)
    old = copy_disks(cluster)[loser]
    cluster.run(8)
    if is_emptied:
        die_for_good(cluster, loser)
    restart(cluster, {loser: None if is_emptied else old})
    cluster.run(200)
    assert delivered(cluster, loser, order) == delivered(cluster, other(loser), order)
    assert voided(cluster, other(loser), order, surely=True) == {False}
    assert voided(cluster, other(loser), order) == {is_emptied}


@ENDS
@pytest.mark.parametrize("loser", "ab")
@pytest.mark.parametrize("disk", ["backup", "earlier backup", "empty"])
@pytest.mark.parametrize("restarts", [0, 1])
def test_pairs_that_were_saved_alone_are_at_most_in_doubt_though_a_lost_disk_knows_of_it(
    cluster, requester, receiver, loser, disk, restarts
):
    order = acknowledged(cluster, requester, receiver, key(4000))
    cluster.inject("pause_app", loser, for_s=7)
    cluster.run(6)
    copies = {"empty": None, "earlier backup": copy_disks(cluster)[loser]}
    remove(cluster, with_peer=1, for_s=10)
    cluster.run(0.5)
    copies["backup"] = copy_disks(cluster)[loser]
    cluster.run(8)
    die_for_good(cluster, loser)
    cluster.nodes[loser].is_restored = disk != "empty"
    restart(cluster, {loser: copies[disk]})
    cluster.run(5)
    if restarts:
        cluster.inject("kill", loser, for_s=0.1)
    cluster.run(200)
    assert delivered(cluster, loser, order) == delivered(cluster, other(loser), order)
    assert voided(cluster, other(loser), order, surely=True) == {False}
    assert voided(cluster, other(loser), order) == {True}


def test_no_round_of_housekeeping_cuts_the_wait_for_a_node_short():
    for tenths in range(20):
        cluster = Cluster([link()], seed=1, retention_s=0.5)
        cluster.run(tenths / 10)
        order = just_fulfilled(cluster, "a", "b")
        remove(cluster, with_peer=1, for_s=0.45)
        cluster.run(3)
        outcomes = recorded(cluster, records.Outcome, "b", order)
        assert [told.state for told in outcomes] == ["fulfilled"], tenths


def finished_by_another_receiver(cluster, *, is_first=True):
    """The receiver sleeps through that. Returns the order, and the disks from before."""
    order = acknowledged(cluster, "a", "b", key(3000))
    if not is_first:
        cluster.run(0.5)
        cluster.inject("kill_app", "b", for_s=0.1)
    cluster.run(1.5)
    cluster.inject("pause_app", "b", for_s=25)
    cluster.run(0.1)
    old = copy_disks(cluster)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(0.5)
    heir = accepting(cluster)
    while not order.outcome:
        cluster.run(0.2)
        for pairs in heir.of_type("measured_pairs")[-1:]:
            heir.send("ack", order=order.name, through=pairs["position"] + len(pairs["seqs"]))
    heir.close()
    return order, old


def told_after_another_receiver_had_the_rest(cluster, *, is_first, is_restored):
    """Its node's disk then goes back, and the peer leaves."""
    order, old = finished_by_another_receiver(cluster, is_first=is_first)
    remove(cluster, with_peer=1)
    cluster.nodes["b"].is_restored = is_restored
    restart(cluster, {"b": old["b"]})
    cluster.run(65)
    return [told.state for told in recorded(cluster, records.Outcome, order=order)]


@pytest.mark.parametrize("is_first", [True, False])
@pytest.mark.parametrize("is_restored", [True, False])
def test_an_old_disk_fails_no_order_that_another_receiver_finished(cluster, is_first, is_restored):
    told = told_after_another_receiver_had_the_rest(
        cluster, is_first=is_first, is_restored=is_restored
    )
    assert told == ["fulfilled", "unconfirmed"]


@ENDS
@pytest.mark.parametrize("terms", [key(200), Terms.standing(1, 0.8, 50, 10)])
def test_an_order_that_was_once_short_is_not_failed_after_its_fulfilment(
    requester, receiver, terms
):
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, requester, receiver, terms)
    for node in "ab":
        cluster.inject("kill", node, for_s=0.05)
    cluster.run_until(lambda: order.outcome)
    assert order.outcome.fulfilled
    cluster.inject("kill", requester, for_s=0.3)
    die_for_good(cluster, requester)
    remove(cluster, for_s=1)
    cluster.run(70)
    assert "failed" not in [told.state for told in recorded(cluster, records.Outcome, order=order)]


def test_a_count_from_before_an_order_began_does_not_fail_it():
    assert run_seed(16010842, "removal").failures == []


@pytest.mark.parametrize("crashed", ["", "a", "b", "ab"])
def test_a_removal_leaves_no_receiver_alone_with_the_pair_of_a_brief_order(cluster, crashed):
    """The follower lets its device measure, and never hears of the commit."""
    cluster.run(1)
    order = cluster.app("b").order("a", key(1, 400))
    cluster.run_until(lambda: order.name in end_of(cluster, "b").book.open)
    cluster.inject("cut", "a>b", for_s=0.2)
    at_lead = end_of(cluster, "a").book.open[order.name]
    cluster.run_until(lambda: at_lead.record.committed, within_s=0.1)
    cluster.run(0.002)
    for node in crashed:
        cluster.inject("power_cut", node, for_s=0.02)
    remove(cluster, with_peer=1, for_s=20)
    cluster.run(30)
    audited(cluster)

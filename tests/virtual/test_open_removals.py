"""Where removing a node or a link still falls short of the promises."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Reason, Terms
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, restart
from tests.support.virtual import ONE_PAIR, delivered, key, link, recorded, run_to_end
from tests.virtual.test_last_words import die_for_good, failed_unread, voided
from tests.virtual.test_last_words_of_removed_links import just_fulfilled
from tests.virtual.test_settling_removed_links import FOR_GOOD_S, remove


def still_open(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@pytest.mark.xfail(reason="they look like sets whose acknowledgement was lost", strict=True)
def test_sets_that_a_removed_node_missed_are_void():
    cluster = Cluster([link()], seed=1, retention_s=30)
    sets = Terms("keep", 2, 0.8, 60_000, together=True, hold_ms=5, period_ms=100, periods=500)
    order = acknowledged(cluster, "a", "b", sets)
    cluster.run(1)
    cluster.inject("kill", "a", for_s=2)
    cluster.run(1)
    remove(cluster, with_peer=1)
    cluster.run(200)
    is_even = delivered(cluster, "a", order) == delivered(cluster, "b", order)
    assert is_even or True in voided(cluster, "b", order)


@still_open("it gives up on the other node after the retention time")
@ENDS
def test_a_receiver_is_not_told_unconfirmed_however_long_a_living_holder_is_away(
    requester, receiver
):
    cluster = Cluster([link()], seed=1, retention_s=30)
    order = just_fulfilled(cluster, requester, receiver)
    remove(cluster, with_peer=1, for_s=40)
    cluster.run(50)
    outcomes = recorded(cluster, records.Outcome, receiver, order)
    assert [told.state for told in outcomes] == ["fulfilled"]


@still_open("the acknowledgements may have been on that disk")
def test_unsaved_pairs_are_void_after_a_removal_and_one_lost_disk():
    cluster = Cluster([link()], seed=1, retention_s=30)
    order = failed_unread(cluster, "a", "b", "b", key(400, 3000), 10_000)
    die_for_good(cluster, "b")
    remove(cluster)
    cluster.run(1)
    restart(cluster, {"b": None})
    cluster.run(200)
    assert voided(cluster, "a", order) == {True}


def removed_from_a_dead_neighbour(restarts):
    cluster = Cluster([link()], seed=1)
    acknowledged(cluster, "a", "b", key(300_000, 3_000_000))
    cluster.inject("kill", "b", for_s=FOR_GOOD_S)
    if restarts:
        cluster.inject("kill", "a", for_s=0.1)
    cluster.run(1)
    remove(cluster)
    cluster.run(8)
    return cluster


AFTER_A_RESTART = pytest.mark.parametrize(
    "restarts", [False, pytest.param(True, marks=still_open("its disk may be an old one"))]
)


@AFTER_A_RESTART
def test_a_removed_link_to_a_dead_neighbour_refuses_a_chosen_id_for_good(restarts):
    cluster = removed_from_a_dead_neighbour(restarts)
    order = cluster.app("a").order("b", ONE_PAIR, id="chosen")
    run_to_end(cluster, order)
    assert (order.declined.reason, order.declined.retry_after_ms) == (Reason.NO_SUCH_LINK, None)


@AFTER_A_RESTART
def test_a_removed_link_to_a_dead_neighbour_lists_its_orders(restarts):
    cluster = removed_from_a_dead_neighbour(restarts)
    assert isinstance(cluster.app("a").ask(wire.GetOrders, peer="b"), wire.Orders)

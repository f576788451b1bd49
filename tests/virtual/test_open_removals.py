"""Where removing a node or a link still falls short of the promises."""

import pytest

from entlink.audit import records
from entlink.model.orders import Terms
from entlink.virtual.cluster import Cluster
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, restart
from tests.support.virtual import delivered, key, link, recorded
from tests.virtual.test_last_words import die_for_good, failed_unread, voided
from tests.virtual.test_settling_removed_links import remove

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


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


def test_sets_that_a_removed_node_missed_are_void(cluster):
    sets = Terms("keep", 2, 0.8, 60_000, together=True, hold_ms=5, period_ms=100, periods=500)
    order = acknowledged(cluster, "a", "b", sets)
    cluster.run(1)
    cluster.inject("kill", "a", for_s=2)
    cluster.run(1)
    remove(cluster, with_peer=1)
    cluster.run(200)
    is_even = delivered(cluster, "a", order) == delivered(cluster, "b", order)
    assert is_even or True in voided(cluster, "b", order)


def test_unsaved_pairs_are_void_after_a_removal_and_one_restart(cluster):
    order = failed_unread(cluster, "a", "b", "b", key(400, 3000), 10_000)
    die_for_good(cluster, "b")
    remove(cluster)
    cluster.run(1)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(200)
    assert voided(cluster, "a", order) == {True}

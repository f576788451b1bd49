"""Old disks may lack the client that finished an order, while they name one that slept."""

import pytest

from entlink.client import events
from entlink.client.stream import Cursor
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Terms
from tests.support.disks import acknowledged, copy_disks, restart
from tests.support.virtual import key, link, recorded, run_to_end
from tests.virtual.test_last_words import FORGOTTEN_S, die_for_good, failed_unread, forgetful
from tests.virtual.test_last_words_of_removed_links import finished_by_another_receiver


@pytest.mark.parametrize("is_restored", [True, False])
def test_two_old_disks_fail_no_order_that_another_receiver_finished(is_restored):
    cluster = Cluster([link()], seed=1)
    order, old = finished_by_another_receiver(cluster)
    cluster.run(0.5)
    die_for_good(cluster, "a")
    for node in cluster.nodes.values():
        node.is_restored = is_restored
    restart(cluster, old)
    cluster.run(200)
    told = recorded(cluster, records.Outcome, order=order)
    assert [each.state for each in told] == ["fulfilled", "unconfirmed"]


def taken_over(seed, stores=0):
    """Returns a cluster, its disks from before a take-over, and the order at both receivers."""
    cluster = Cluster([link()], seed=seed, stores=stores, timing=Timing(lifelines=seed % 2 == 0))
    seen = cluster.app("b").watch()
    order = acknowledged(cluster, "a", "b", Terms.standing(1, 0.8, 2000, 5))
    cluster.run(0.5)
    old, second = copy_disks(cluster), cluster.app("b").second_client(lambda _: None)
    later = second.session.resume(Cursor(order.name, "a"), second.now())
    second.nudge()
    cluster.run(0.1)
    (earlier,) = (event.order for event in seen if type(event) is events.OrderIncoming)
    return cluster, old, earlier, later


@pytest.mark.parametrize("seed", range(8))
def test_one_receiver_reads_on_and_both_have_the_outcome_whichever_comes_back_first(seed):
    cluster, old, earlier, later = taken_over(seed)
    cluster.stations["a:b"].midpoint._station._reach = {}  # No witness is left.
    restart(cluster, old)
    assert run_to_end(cluster, earlier, later) == ["fulfilled"] * 2
    assert sorted([earlier.stream.seen, later.stream.seen]) == [1, 5]


@pytest.mark.parametrize("seed", range(32))
@pytest.mark.parametrize("stores", [0, 1])
def test_a_witness_of_the_later_receiver_keeps_the_earlier_from_reading_on(seed, stores):
    cluster, old, earlier, later = taken_over(seed, stores)
    seen = earlier.stream.seen
    restart(cluster, old)
    assert run_to_end(cluster, earlier, later) == ["failed: history_lost"] * 2
    assert earlier.stream.seen == seen


@pytest.mark.parametrize("seed", range(4))
def test_both_receivers_get_an_outcome_although_the_holder_is_gone(seed):
    cluster, old, earlier, later = taken_over(seed)
    die_for_good(cluster, "a")
    restart(cluster, old)
    cluster.run(120)
    assert earlier.outcome.state == later.outcome.state


def test_a_dead_applications_unsaved_pairs_are_voided_after_both_nodes_restart():
    cluster = forgetful()
    order = failed_unread(cluster, "a", "b", "b", key(100, 2000), 10)
    die_for_good(cluster, "b")
    restart(cluster, copy_disks(cluster))
    assert not order.void
    cluster.run(FORGOTTEN_S)
    assert sum(run.count for run in order.voids.in_doubt(order.void)) == 100

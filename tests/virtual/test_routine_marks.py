"""The marks and milestones that follow a link's orders: what they cost, and how soon they come."""

import pytest

from entlink.lab.virtual.cost import cost_of
from entlink.model.milestones import Topic, beyond, latest_ms, of_topic
from tests.support.bills import fulfil, recorded_cluster
from tests.support.disks import copy_disks, restart
from tests.support.virtual import ONE_PAIR
from tests.virtual.test_archive_copy import end_of
from tests.virtual.test_third_copy import states

MARKS = 8


def cost_of_steady_orders(stores):
    cluster = recorded_cluster(stores=stores, seed=1)

    def order_steadily():
        for step in range(10 * MARKS):
            cluster.at(cluster.now_s + 0.4 * step, cluster.app("a").order, "b", ONE_PAIR)
        cluster.run(4 * MARKS)

    order_steadily()
    return cost_of(cluster, order_steadily)


def test_a_routine_mark_takes_no_sync_of_its_own_and_few_turns():
    without, recorded = cost_of_steady_orders(stores=0), cost_of_steady_orders(stores=1)
    assert recorded.syncs <= without.syncs + 2
    assert recorded.node_turns <= without.node_turns + 3 * MARKS


def station_s_reach(cluster):
    return cluster.stations["a:b"].midpoint._station._reach


@pytest.mark.parametrize("after_s", [3 + step / 4 for step in range(16)])
def test_the_witnesses_soon_hear_of_a_lone_order(after_s):
    cluster = recorded_cluster(seed=2)
    cluster.run(after_s)
    admitted_ms = end_of(cluster, "a").time_ms(cluster.nodes["a"].now())
    fulfil(cluster)
    cluster.run(4.6)
    assert latest_ms(of_topic(station_s_reach(cluster), Topic.ADMISSIONS)) >= admitted_ms
    cluster.run_until(
        lambda: latest_ms(of_topic(station_s_reach(cluster), Topic.RECORDED)) >= admitted_ms, 3.5
    )
    with (store := cluster.recorders[0].store).db.transaction(writes=False):
        assert not beyond(station_s_reach(cluster), store.known()["a:b"].reach, Topic.ADMISSIONS)


@pytest.mark.parametrize("cut", ["a", "b", "*"])
@pytest.mark.parametrize("after_s", [0, 0.0002, 0.25, 0.4999, 0.5002, 0.5004, 0.5007, 0.501, 0.51])
def test_a_power_cut_after_a_routine_mark_leaves_no_witness_ahead_of_the_disks(cut, after_s):
    cluster = recorded_cluster(seed=3)
    cluster.run(5)
    fulfil(cluster)
    book = end_of(cluster, "a").book
    before = book.reach
    cluster.run_until(lambda: book.reach is not before)
    cluster.run(after_s)
    cluster.inject("power_cut", cut, for_s=0.1)
    cluster.run(10)
    assert not any(end_of(cluster, node).third_copy.lost.exist for node in "ab")
    fulfil(cluster)


def test_an_emptied_store_cannot_rule_out_an_order_of_which_the_station_has_just_heard():
    cluster = recorded_cluster(stores=2, seed=1)
    cluster.run(10)
    disks, (emptied, twin) = copy_disks(cluster), cluster.recorders
    before = of_topic(station_s_reach(cluster), Topic.ADMISSIONS)
    orders = fulfil(cluster)
    cluster.run_until(lambda: beyond(station_s_reach(cluster), before, Topic.ADMISSIONS))
    twin.pause()
    emptied.kill()
    emptied.replace_store()
    restart(cluster, disks)
    emptied.revive()
    cluster.run(3)
    assert states(cluster, cluster.operator("a"), orders) == {"catching_up"}

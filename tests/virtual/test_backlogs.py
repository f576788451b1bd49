"""Measured orders of a client whose lines wait long before its node reads them."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Terms
from entlink.model.time import MS
from tests.support.virtual import link, recorded, run_to_end

ONE_PAIR = Terms("measure", 1, 0.9, deadline_ms=500)


def warm_cluster(seed):
    timing = Timing(names_clocks=True)
    cluster = Cluster([link(success_prob=2e-3)], seed=seed, timing=timing)
    run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR))
    return cluster


def place(cluster, count, gap_s):
    orders = []
    for _ in range(count):
        orders.append(cluster.app("a").order("b", ONE_PAIR))
        cluster.run(gap_s)
    return orders


@pytest.mark.parametrize("seed", range(3))
def test_a_lasting_backlog_has_orders_refused_that_would_fail(seed):
    cluster = warm_cluster(seed)
    cluster.confine(1, turn_ns=3 * MS)
    node = cluster.nodes["a"]
    read = node.stream_data
    node.stream_data = lambda *args: cluster.loop.call_in(300 * MS, read, *args)
    orders = place(cluster, 150, 0.01)
    run_to_end(cluster, *orders)
    refused = {each.order: each.reason for each in recorded(cluster, records.Refused)}
    assert {refused.get(order.name) for order in orders[50:]} == {"overloaded"}


@pytest.mark.parametrize("seed", range(3))
def test_the_orders_that_have_gathered_in_one_pause_are_fulfilled(seed):
    cluster = warm_cluster(seed)
    for _ in range(2):
        cluster.inject("pause", "a", for_s=0.12)
        orders = place(cluster, 20, 0.01)
        run_to_end(cluster, *orders)
        assert all(order.outcome and order.outcome.fulfilled for order in orders)


@pytest.mark.parametrize("delay_ms", [40, 60, 150])
def test_a_steady_delay_that_leaves_time_has_no_order_refused(delay_ms):
    cluster = warm_cluster(seed=1)
    node, delay_ns = cluster.nodes["a"], delay_ms * MS
    read = node.stream_data
    node.stream_data = lambda *args: cluster.loop.call_in(delay_ns, read, *args)
    assert set(run_to_end(cluster, *place(cluster, 50, 0.03))) == {"fulfilled"}

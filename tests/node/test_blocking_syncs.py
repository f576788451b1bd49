"""A node syncs on its own thread only when that is unlikely to cost a pair."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cost import cost_of
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import Terms
from entlink.model.time import US
from tests.support.virtual import ONE_PAIR, flood, link, run_to_end

MANY = Terms("keep", 100, 0.9, 60_000, hold_ms=5)


def cluster_with(sync_us, **hardware):
    timing = Timing(sync=Span(sync_us * US, sync_us * US), local_devices=True)
    cluster = Cluster([link(**hardware), link("a", "c")], seed=1, timing=timing)
    flood(cluster, Terms("keep", 1, 0.9, 5000), 1, 4)
    return cluster


def may_block_while_armed(cluster):
    order = cluster.app("a").order("b", MANY)
    cluster.run(0.03)
    assert not order.is_over
    return cluster.nodes["a"].node.may_block_on_sync


@pytest.mark.parametrize(
    ("sync_us", "is_slow", "may_block"),
    [(200, False, True), (1800, False, False), (1800, True, True), (5000, True, False)],
)
def test_a_herald_may_wait_only_for_a_brief_sync(sync_us, is_slow, may_block):
    hardware = {"emitters": 1, "success_prob": 1e-4} if is_slow else {"decay_ms": 70}
    assert may_block_while_armed(cluster_with(sync_us, **hardware)) == may_block


def test_a_node_does_not_block_while_a_fast_link_has_a_queue():
    cluster = cluster_with(200)
    cluster.app("a").order("b", MANY)
    assert not may_block_while_armed(cluster)


def test_a_node_that_syncs_often_does_not_block():
    cluster = cluster_with(200)
    for _ in range(400):
        cluster.app("a").order("c", ONE_PAIR)
        cluster.run(0.003)
    assert not may_block_while_armed(cluster)


def test_a_patient_order_that_is_served_wakes_no_node_later():
    def turns_after(deadline_ms):
        cluster = Cluster([link()], seed=1)
        order = cluster.app("a").order("b", Terms("keep", 1, 0.9, deadline_ms, hold_ms=5))
        assert run_to_end(cluster, order) == ["fulfilled"]
        cluster.run(0.1)
        return cost_of(cluster, lambda: cluster.run(60)).node_turns

    assert turns_after(600_000) <= turns_after(200)

"""Open bugs: a node's stalls count where and when they foretell nothing."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.model.time import US
from tests.support.virtual import link, run_to_end

TIGHT = Terms("keep", 2, 0.8, 100, together=True, hold_ms=1)


def idle_machine(life):
    cluster = Cluster([link("a", "b", decay_ms=200), link("c", "d", decay_ms=200)], seed=life)
    cluster.confine(8, turn_ns=50 * US)
    for node, peer in "ab", "cd":
        if fulfilled_of_five(cluster, node, peer) < 4:
            pytest.fail("the link does not serve")
    return cluster


def fulfilled_of_five(cluster, node, peer):
    ends = []
    for _ in range(5):
        ends += run_to_end(cluster, cluster.app(node).order(peer, TIGHT))
        cluster.run(0.2)
    return ends.count("fulfilled")


def throttle_b(cluster):
    for _ in range(20):
        cluster.app("a").order("b", TIGHT)  # It gives b some timers.
        cluster.run(0.002)
        cluster.inject("pause", "b", for_s=0.08)
        cluster.run(0.083)


@pytest.mark.xfail(reason="a peer's stalls never lapse", raises=AssertionError, strict=True)
def test_a_lead_serves_again_after_its_followers_stalls():
    for cluster in map(idle_machine, range(4)):
        throttle_b(cluster)
        cluster.run(15)
        assert fulfilled_of_five(cluster, "a", "b") >= 3


@pytest.mark.xfail(reason="one node's stalls fill the pool", raises=AssertionError, strict=True)
def test_one_nodes_stalls_cost_other_nodes_no_orders():
    for cluster in map(idle_machine, range(4)):
        throttle_b(cluster)
        assert fulfilled_of_five(cluster, "c", "d") >= 4

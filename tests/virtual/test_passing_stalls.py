"""A node's stalls cost no orders where and when they foretell nothing."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.scenario.blocks import SENSING, make_link
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.model.time import MS, US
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


def test_a_lead_serves_again_after_its_followers_stalls():
    for cluster in map(idle_machine, range(4)):
        throttle_b(cluster)
        cluster.run(15)
        assert fulfilled_of_five(cluster, "a", "b") >= 3


def test_one_nodes_stalls_cost_other_nodes_no_orders():
    for cluster in map(idle_machine, range(4)):
        throttle_b(cluster)
        assert fulfilled_of_five(cluster, "c", "d") >= 4


def test_a_weak_link_serves_through_short_stalls():
    weak = replace(make_link(0, 1, 12, 12, 40, 10), a="a", b="b", best_fidelity=1.0)
    cluster, random = Cluster([weak, link("c", "d")], seed=1), Random(1)
    cpus = cluster.confine(1, turn_ns=20 * US)
    for at_ms in random.sample(range(10_000), 300):  # 12% of the time
        stall_ns = int(random.expovariate(1) * 4 * MS)
        cluster.at(at_ms / 1000, cpus.book, "host", stall_ns, cluster.start_ns + at_ms * MS)
    orders = []
    for n in range(200):
        cluster.app("c").order("d", TIGHT)
        if n % 10 == 9:
            orders.append(cluster.app("a").order("b", SENSING))
        cluster.run(0.05)
    assert run_to_end(cluster, *orders).count("fulfilled") >= 16

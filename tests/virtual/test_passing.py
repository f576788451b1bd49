"""An order that goes first is charged for all of the time that it costs, its waits included."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import key, link, run_to_end
from tests.virtual.test_true_chances import fulfilled, likelihood

FAST = link(success_prob=1e-3, decay_ms=20_000)
ONE_STORED = Terms("keep", 1, 0.8, 200, True, 5)


def beside_a_trickle(cluster, large, small, per_s):
    """Three large orders, one after the other, and the small ones that were placed meanwhile."""
    larges, smalls = [], []
    cluster.run(2)
    for tick in range(13 * per_s):
        smalls.append(cluster.app("a", "small").order("b", small))
        if tick % (4 * per_s) == per_s:
            larges.append(cluster.app("b", "large").order("a", large))
        cluster.run(1 / per_s)
    run_to_end(cluster, *larges, *smalls)
    return larges, smalls


@pytest.mark.parametrize(("fault", "target", "ms"), [("delay", "a:b", 5), ("disk_slow", "b", 10)])
def test_small_stored_orders_do_not_keep_a_measured_one_paused(fault, target, ms):
    cluster = Cluster([FAST], ["small", "large"])
    cluster.inject(fault, target, for_s=100, value=ms)
    larges, smalls = beside_a_trickle(cluster, key(3500, 4000), ONE_STORED, 50)
    assert fulfilled(larges) == 3
    assert fulfilled(smalls) > len(smalls) / 3


def test_small_measured_orders_do_not_keep_a_hold_from_its_grant():
    cluster = Cluster([FAST], ["small", "large"])
    cluster.inject("disk_slow", "b", for_s=100, value=20)
    holder = Terms("keep", 45, 0.6, 3000, False, 300)
    larges, smalls = beside_a_trickle(cluster, holder, key(1, 300), 60)
    assert fulfilled(larges) == 3
    assert fulfilled(smalls) > len(smalls) / 2


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize(
    ("km", "delay_ms", "pairs", "least_ms", "step_ms"),
    [(10, 40, 1, 230, 15), (10, 15, 1, 90, 6), (1000, 0, 1, 28, 3), (1000, 0, 8, 34, 4)],
)
def test_a_stored_order_s_chance_counts_every_trip_before_it_is_armed(
    node, km, delay_ms, pairs, least_ms, step_ms
):
    cluster = Cluster([replace(FAST, km=km)], [f"app-{n}" for n in range(10)])
    if delay_ms:
        cluster.inject("delay", "a:b", for_s=100, value=delay_ms)
    for _ in range(10):  # Nothing foretells a delay that has not been met.
        cluster.app(node, "app-0").order("ba"[node == "b"], Terms("keep", 1, 0.9, 1000, True, 1))
        cluster.run(0.5)
    orders = []
    for n in range(60):
        terms = Terms("keep", pairs, 0.9, least_ms + step_ms * (n % 12), True, 1)
        orders.append(cluster.app(node, f"app-{n % 10}").order("ba"[node == "b"], terms))
        cluster.run(0.5)
    assert likelihood(orders) > 0.01 and fulfilled(orders) >= 10


def test_the_first_orders_on_a_link_that_turned_slow_while_idle_are_told_the_truth():
    cluster, orders = Cluster([FAST]), []
    cluster.run(1)
    cluster.inject("delay", "a:b", for_s=100, value=40)
    cluster.run(5)
    for _ in range(4):
        orders.append(cluster.app("b").order("a", Terms("keep", 1, 0.9, 170, True, 1)))
        cluster.run(0.3)
    assert likelihood(orders) > 0.01

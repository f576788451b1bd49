"""Chances are true from the first order, on links that the lead knows little about."""

import pytest

from entlink.model.orders import Terms
from entlink.model.time import MS
from entlink.virtual.cluster import Cluster
from entlink.virtual.timing import Span, Timing
from tests.support.virtual import audited, link, run_to_end

FAST = link(success_prob=5e-3)


def burst(cluster, deadline_ms):
    """Three orders, a millisecond apart. Returns whether each admitted one was fulfilled."""
    orders = []
    for requester, receiver in ("ab", "ba", "ab"):
        orders.append(cluster.app(requester).order(receiver, Terms("keep", 2, 0.9, deadline_ms)))
        cluster.run(0.001)
    run_to_end(cluster, *orders)
    return [order.outcome.fulfilled for order in orders if order.chance]


@pytest.mark.parametrize("quiet_s", [0, 100])
def test_slow_and_uneven_disks(quiet_s):
    fulfilled = []
    for seed in range(60):
        cluster = Cluster([FAST], seed=seed, timing=Timing(sync=Span(MS, 8 * MS)))
        cluster.run(quiet_s)
        fulfilled += burst(cluster, deadline_ms=28 + seed)
    assert len(fulfilled) > 60
    assert sum(fulfilled) >= 0.97 * len(fulfilled)


@pytest.mark.parametrize("slow_at", "ab")
def test_one_slow_disk_refuses_tight_orders_until_it_has_recovered(slow_at):
    cluster = Cluster([FAST])
    cluster.inject("disk_slow", slow_at, for_s=10, value=20)
    cluster.inject("kill", slow_at, for_s=0)
    cluster.run(5)
    assert burst(cluster, deadline_ms=28) == []
    cluster.run(10)
    assert burst(cluster, deadline_ms=28) == [True] * 3
    audited(cluster)


@pytest.mark.parametrize("slow_at", "ab")
def test_a_link_serves_within_a_second_of_its_disk_recovering(slow_at):
    cluster = Cluster([FAST])
    cluster.inject("disk_slow", slow_at, for_s=3, value=100)
    cluster.app("a").order("b", Terms("keep", 200, 0.5, 60_000))
    cluster.run(1)
    cluster.inject("kill", "a", for_s=0)
    cluster.run(3)
    assert burst(cluster, deadline_ms=28) == [True] * 3

"""A short cut, darkness or stall costs only the orders that cannot outlast it."""

from functools import partial
from random import Random

import pytest

from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import USUAL
from tests.support.virtual import audited
from tests.virtual.test_short_orders import FAST, pairs


def lost_at_ms(fault, deadline_ms, seed, *, has_tickets):
    """When each order that was not fulfilled was placed, counted from the fault's start."""
    cluster, random, orders = Cluster([FAST], seed=seed, timing=USUAL), Random(seed), {}

    def place(at_s, node, peer):
        terms = pairs(2, deadline_ms)
        orders[at_s] = cluster.app(node).order(peer, terms, is_made_up=has_tickets)

    for at_s in arrivals(random, 1.6, 300):
        cluster.at(cluster.now_s + at_s, place, at_s, *random.sample("ab", 2))
    action, target, for_s, *value = fault
    cluster.at(cluster.now_s + 1, partial(cluster.inject, action, target, for_s, *value))
    cluster.run(2.5)
    audited(cluster)
    lost = (at_s for at_s, order in orders.items() if str(order.outcome) != "fulfilled")
    return [1000 * (at_s - 1) for at_s in lost if at_s > 0.5]


@pytest.mark.parametrize("has_tickets", [False, True])
@pytest.mark.parametrize("fault", [("cut", "a:b", 0.05), ("dark", "a:b", 0.03)])
def test_it_leaves_no_tail_of_refusals(fault, has_tickets):
    lost = [ms for seed in range(6) for ms in lost_at_ms(fault, 25, seed, has_tickets=has_tickets)]
    assert lost and sum(ms > 1000 * fault[2] for ms in lost) <= 2


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fault", [("cut", "a:b", 0.05), ("dark", "a:b", 0.03)])
def test_an_order_with_time_to_spare_outlasts_it(fault, seed):
    assert lost_at_ms(fault, 200, seed, has_tickets=True) == []


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("node", "ab")
def test_a_stalled_disk_costs_no_order_on_a_ticket_and_no_later_one(node, seed):
    stall = "disk_slow", node, 0.02, 300
    assert len(lost_at_ms(stall, 25, seed, has_tickets=True)) <= 1
    lost = lost_at_ms(stall, 25, seed, has_tickets=False)
    assert len(lost) > 50 and sum(ms > 360 for ms in lost) <= 1

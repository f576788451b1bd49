"""A hub whose turns are slow, and which gets more orders a second than it has turns."""

from functools import cache
from random import Random

import pytest

from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cpus import Cpus
from entlink.model.orders import Terms
from entlink.model.time import MS
from tests.support.virtual import link, run_to_end

PAIR = Terms("keep", 1, 0.8, 300, hold_ms=5)
SPOKES = [f"spoke{number}" for number in range(12)]
FEW_PER_S, MANY_PER_S = 50, 300
MISNAMED = pytest.mark.xfail(
    reason="the follower gives up on some before the lead refuses them",
    raises=AssertionError,
    strict=True,
)


@cache
def orders_to_hub(per_s):
    """Its name comes first, so it leads every link."""
    cluster = Cluster([link("hub", spoke) for spoke in SPOKES], seed=1)
    cluster.nodes["hub"].cpus = Cpus(1, 5 * MS)
    cluster.run(4)
    random, orders = Random(1), []

    def place(spoke):
        orders.append(cluster.app(spoke).order("hub", PAIR))

    for at_s in arrivals(random, 3, per_s):
        cluster.at(cluster.now_s + at_s, place, random.choice(SPOKES))
    cluster.run(3)
    run_to_end(cluster, *orders)
    return orders


def fulfilled(orders):
    return sum(str(order.outcome) == "fulfilled" for order in orders)


@pytest.mark.parametrize("per_s", [FEW_PER_S, pytest.param(MANY_PER_S, marks=MISNAMED)])
def test_its_refusals_name_the_cpu(per_s):
    assert {order.declined.cause for order in orders_to_hub(per_s) if order.declined} <= {"cpu"}


def test_more_orders_do_not_make_it_fulfil_fewer():
    assert fulfilled(orders_to_hub(MANY_PER_S)) >= 0.8 * fulfilled(orders_to_hub(FEW_PER_S))

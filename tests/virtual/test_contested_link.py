"""The load of the independent check's first link, on which its rule 5.5 is judged."""

from functools import cache
from random import Random

import pytest
from msgspec import convert

from checks.independent.recorder import load
from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import USUAL
from entlink.model.orders import Terms
from tests.virtual.test_full_machine import share_fulfilled
from tests.virtual.test_modest import MARGINAL, PEER

SECONDS = 40
CALIBRATION = {"fidelity": 0.97, "emitters": 20, "attempt_hz": 1e5, "success_prob": 1e-4}
WITH_HEIRS = (*load.ORDERS_PER_S, load.HEIR)


def modest_orders(apps, seed):
    cluster, rng, orders = Cluster([MARGINAL], apps, seed=seed, timing=USUAL), Random(seed), []

    def place(node, app, terms):
        orders.append((app, cluster.app(node, app).order(PEER[node], terms)))

    for node, app in [(node, app) for node in PEER for app in apps]:
        per_s = load.rate(app, node, "a:b", rng)
        for at_s in list(arrivals(rng, SECONDS, per_s)) if per_s else ():
            cluster.at(at_s, place, node, app, convert(load.terms(app, CALIBRATION, rng), Terms))
    cluster.run(SECONDS + 1)
    return [order for app, order in orders if app == "modest"]


@cache
def modest_share(*apps):
    return share_fulfilled([order for seed in range(4) for order in modest_orders(apps, seed)])


def test_a_modest_application_gets_most_of_its_orders_among_ten_flows():
    assert modest_share(*WITH_HEIRS) > 0.78


def test_it_loses_under_a_twentieth_of_them_alone():
    assert modest_share("modest") > 0.95


@pytest.mark.xfail(reason="its order seldom fits behind two", raises=AssertionError, strict=True)
def test_it_loses_no_more_beside_a_flood():
    assert modest_share(*load.CONTESTANTS) > 0.95

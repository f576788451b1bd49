"""A modest application's named starts get in, whatever another application orders."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import SENSING, key, link
from tests.virtual.test_full_machine import share_fulfilled


def named(pairs, span_ms):
    return Terms("keep", pairs, 0.85, 500 + span_ms, together=True, hold_ms=10, start_ms=500)


def stored(pairs, deadline_ms):
    return Terms("keep", pairs, 0.8, deadline_ms, hold_ms=5)


@pytest.fixture
def cluster():
    """Its link makes 200 pairs a second."""
    return Cluster([link(success_prob=1e-4, decay_ms=700)], ["app", "rival", "third"], seed=1)


def paced(cluster, app, terms, every_s, from_s=0.0, until_s=15):
    """A list that gets the orders as they are placed."""
    orders = []
    while from_s < until_s:
        at_s, from_s = cluster.now_s + from_s, from_s + every_s
        cluster.at(at_s, lambda: orders.append(cluster.app("a", app).order("b", terms)))
    return orders


def test_a_flood_of_keys_gets_no_named_start_limited(cluster):
    sets = paced(cluster, "app", named(8, 200), 0.4)
    paced(cluster, "rival", key(200, 6000), 0.13, 1.1)
    cluster.run(16)
    assert share_fulfilled(sets) > 0.85


def test_large_orders_cost_sparse_named_starts_little(cluster):
    sets = paced(cluster, "app", named(4, 120), 0.5)
    paced(cluster, "rival", stored(150, 1200), 4, 1.1)
    cluster.run(16)
    assert share_fulfilled(sets) > 0.85


def test_the_limit_soon_ends_after_a_single_refusal(cluster):
    paced(cluster, "app", named(1, 50), 0.07, until_s=5)
    later = paced(cluster, "app", named(1, 50), 0.07, 5.04, 8)
    once = paced(cluster, "rival", SENSING, 100, 1.1)
    cluster.run(9)
    assert once[0].declined
    assert share_fulfilled(later) > 0.9

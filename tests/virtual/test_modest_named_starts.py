"""A modest application's named starts get in, whatever another application orders."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import SENSING, audited, key, link
from tests.virtual.test_full_machine import share_fulfilled
from tests.virtual.test_standing_orders import periods_of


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


def test_a_divisible_order_that_is_too_tight_claims_no_gap(cluster):
    sets = paced(cluster, "app", named(4, 120), 0.15)
    tight = paced(cluster, "rival", key(85, 550), 1, 1.1)
    cluster.run(16)
    assert any(order.declined for order in tight)
    assert share_fulfilled(sets) > 0.9


def test_the_limit_soon_ends_after_a_single_refusal(cluster):
    paced(cluster, "app", named(1, 50), 0.07, until_s=5)
    later = paced(cluster, "app", named(1, 50), 0.07, 5.04, 8)
    once = paced(cluster, "rival", SENSING, 100, 1.1)
    cluster.run(9)
    assert once[0].declined
    assert share_fulfilled(later) > 0.9


def test_ordinary_orders_take_nothing_of_the_limit_on_named_starts(cluster):
    paced(cluster, "app", named(1, 50), 0.07, until_s=0.7)
    once = paced(cluster, "rival", SENSING, 100, 0.68)
    paced(cluster, "rival", stored(1, 500), 0.5, 1.5)
    paced(cluster, "app", stored(8, 900), 0.1, 1.5)
    sets = paced(cluster, "app", named(1, 300), 0.5, 5)
    cluster.run(16)
    assert once[0].declined
    assert share_fulfilled(sets) > 0.9


@pytest.mark.parametrize("terms", [stored(60, 600), key(60, 600)], ids=["stored", "measured"])
def test_a_divisible_order_is_served_around_named_starts(cluster, terms):
    sets = paced(cluster, "app", named(4, 120), 0.3)
    large = paced(cluster, "rival", terms, 1.37, 1)
    cluster.run(16)
    assert share_fulfilled(sets) > 0.9 and share_fulfilled(large) > 0.9
    audited(cluster)


@pytest.mark.parametrize("mode", ["keep", "measure"])
def test_an_order_is_promised_no_time_that_named_starts_take(cluster, mode):
    orders = []
    for index, pairs in enumerate(range(60, 180, 10)):
        paced(cluster, "app", named(8, 200), 0.2, 5 * index, 5 * index + 1.5)
        terms = stored(pairs, 1000) if mode == "keep" else key(pairs, 1000)
        orders.append(paced(cluster, "rival", terms, 100, 5 * index + 0.55, 60))
    cluster.run(60)
    admitted = [order for (order,) in orders if not order.declined]
    assert 4 <= len(admitted) < len(orders)
    assert share_fulfilled(admitted) == 1


def test_named_and_ordinary_sets_get_in_beside_a_dense_standing_order(cluster):
    sets = paced(cluster, "app", named(4, 120), 0.513)
    ordinary = paced(cluster, "third", Terms("keep", 4, 0.85, 120, True, 10), 0.47)
    standing = paced(cluster, "rival", Terms.standing(8, 0.8, 100, 150), 100, 1.1)
    cluster.run(20)
    assert share_fulfilled(sets) > 0.75 and share_fulfilled(ordinary) > 0.75
    assert periods_of(audited(cluster), standing[0]).served >= 150 * standing[0].chance


CANNOT_WAIT = pytest.mark.xfail(strict=True, reason="even one such order keeps a third of them out")


@pytest.mark.parametrize("least", [0.5, pytest.param(0.8, marks=CANNOT_WAIT)])
def test_named_starts_get_in_beside_a_flood_of_short_standing_orders(cluster, least):
    sets = paced(cluster, "app", named(8, 200), 0.5, until_s=8)
    paced(cluster, "rival", Terms.standing(2, 0.8, 200, 10), 0.13, 1.1, 8)
    cluster.run(9)
    assert share_fulfilled(sets) > least


def test_a_tight_pair_named_far_ahead_gets_in_beside_a_flood_of_keys(cluster):
    sets = paced(cluster, "app", Terms("keep", 1, 0.85, 960, True, 10, start_ms=900), 0.5)
    paced(cluster, "rival", key(200, 6000), 0.13, 1.1)
    cluster.run(16)
    assert share_fulfilled(sets) > 0.8


def test_standing_orders_that_start_soon_get_in_beside_sparse_named_starts(cluster):
    paced(cluster, "app", named(4, 120), 0.5)
    terms = replace(Terms.standing(4, 0.8, 200, 5, deadline_ms=5000), start_ms=300)
    orders = paced(cluster, "rival", terms, 1.63, 1.1)
    cluster.run(16)
    assert sum(not order.declined for order in orders) > 0.8 * len(orders)

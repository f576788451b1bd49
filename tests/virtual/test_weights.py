"""Each application gets the share that its weight gives it, whatever kind of order it places."""

import pytest
from msgspec.structs import replace

from entlink.model.orders import Terms
from tests.support.answers import answered, refusal, started, weigh
from tests.support.virtual import SENSING, audited, delivered, key
from tests.support.windows import fulfilled, poisson
from tests.virtual.test_limits import limit
from tests.virtual.test_modest import MARGINAL
from tests.virtual.test_modest_named_starts import paced

LONG_KEY = key(100_000, 36_000_000)


def sets(deadline_ms, pairs=8):
    return Terms("keep", pairs, 0.8, deadline_ms, hold_ms=20)


def pairs_in(cluster, for_s, *apps):
    """How many each application gets from now on."""

    def so_far():
        orders = [order for _, order, _ in delivered(cluster, "a")]
        return [sum(order.startswith(f"a/{app}/") for order in orders) for app in apps]

    before = so_far()
    cluster.run(for_s)
    return [now - then for now, then in zip(so_far(), before, strict=True)]


def share_of_app(cluster, for_s):
    own, other = pairs_in(cluster, for_s, "app", "flood")
    return own / (own + other)


def test_long_key_orders_are_served_by_their_weights():
    cluster = started()
    weigh(cluster, "app", 9)
    for app in "app", "flood":
        answered(cluster, LONG_KEY, app)
    cluster.run(12)
    assert share_of_app(cluster, 20) > 0.8


@pytest.mark.parametrize("deadline_ms", [3000, 10_000])
def test_floods_of_measured_orders_are_served_by_their_weights(deadline_ms):
    cluster = started()
    weigh(cluster, "app", 9)
    for app in "app", "flood":
        poisson(cluster, "a", app, key(50, deadline_ms), 8, 32)
    cluster.run(12)
    assert 0.8 < share_of_app(cluster, 20) < 0.95


@pytest.mark.parametrize(("deadline_ms", "per_s"), [(3000, 0.7), (3000, 20), (6000, 20)])
def test_a_steady_third_of_the_link_is_served_in_measured_orders(deadline_ms, per_s):
    cluster = started()
    orders = paced(cluster, "app", key(50, deadline_ms), 0.7, 0, 50)
    poisson(cluster, "a", "flood", key(50, deadline_ms), per_s, 50)
    cluster.run(57)
    assert fulfilled(orders[20:]) > 0.92 * len(orders[20:])


@pytest.mark.parametrize("is_hurried", [False, True])
def test_a_weight_holds_whatever_the_deadlines(is_hurried):
    cluster = started()
    weigh(cluster, "app", 3)
    for app, is_short in ("app", is_hurried), ("flood", not is_hurried):
        poisson(cluster, "a", app, sets(200 if is_short else 4000), 40, 22)
    cluster.run(10)
    assert 0.65 < share_of_app(cluster, 12) < 0.85


@pytest.mark.parametrize("restarts", ["", "a", "b"])
@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_a_new_weight_reaches_a_running_key_order(node, peer, restarts):
    cluster = started()
    orders = [cluster.app(node, app).order(peer, LONG_KEY) for app in ("app", "flood")]
    cluster.run(1)
    weigh(cluster, "app", 9, node)
    if restarts:
        cluster.inject("kill", restarts, for_s=0.1)
    cluster.run(8)
    before = [len(delivered(cluster, node, order)) for order in orders]
    cluster.run(20)
    own, other = (len(delivered(cluster, node, o)) - n for o, n in zip(orders, before, strict=True))
    assert own > 3 * other


FLOODS = {
    "short sets": (sets(200), 50),
    "sets": (sets(900, 20), 20),
    "large sets": (sets(5200, 200), 4),
    "measured": (key(50, 3000), 10),
    "bookings": (key(300, 10_000), 3),
}


@pytest.mark.parametrize("kind", FLOODS)
def test_a_key_order_gets_its_share_beside_a_flood(kind):
    cluster = started()
    answered(cluster, key(50_000, 3_600_000))
    poisson(cluster, "a", "flood", *FLOODS[kind], 25)
    cluster.run(5)
    own, other = pairs_in(cluster, 20, "app", "flood")
    assert own > 0.4 * (own + other) and other > 0.3 * 200 * 20 and own + other > 0.8 * 200 * 20
    audited(cluster)


def test_a_heavier_key_order_gets_more_beside_a_flood():
    cluster = started()
    weigh(cluster, "app", 3)
    answered(cluster, key(50_000, 3_600_000))
    poisson(cluster, "a", "flood", sets(200), 50, 15)
    cluster.run(5)
    assert 0.7 < share_of_app(cluster, 10) < 0.87


def test_a_key_order_keeps_out_no_application_that_is_within_its_share():
    cluster = started()
    answered(cluster, key(50_000, 3_600_000))
    orders = paced(cluster, "flood", replace(sets(3000, 60), hold_ms=0), 0.7, 0, 30)
    cluster.run(33)
    assert fulfilled(orders) == len(orders)


def test_it_keeps_out_no_batch_of_patient_orders_nor_the_small_ones_after_them():
    cluster = started()
    answered(cluster, key(50_000, 3_600_000))
    assert not any(refusal(cluster, sets(3_000_000, 5000), "flood") for _ in range(8))
    small = paced(cluster, "flood", sets(500), 1, 11, 21)
    cluster.run(22)
    assert fulfilled(small) == len(small)


@pytest.mark.parametrize("how", ["is done", "has lost its reader"])
def test_a_flood_has_the_link_again_once_the_key_order(how):
    cluster = started()
    weigh(cluster, "app", 100)
    answered(cluster, key(1000 if how == "is done" else 50_000, 3_600_000))
    poisson(cluster, "a", "flood", sets(900, 20), 20, 15)
    cluster.run(6)
    if how != "is done":
        cluster.inject("kill_app", "a/app", for_s=100)
    cluster.run(2)
    assert pairs_in(cluster, 5, "flood")[0] > 0.7 * 200 * 5


def test_a_limited_key_order_gets_no_more_of_the_gaps_than_its_limit():
    cluster = started()
    limit(cluster, "a", max_share=0.1)
    for app in "app", "flood":
        answered(cluster, LONG_KEY, app)
    cluster.run(5)
    assert 0.07 < share_of_app(cluster, 20) < 0.13


@pytest.mark.parametrize("floods", [False, True])
def test_only_a_modest_applications_standing_order_may_keep_another_ones_sets_out(floods):
    cluster = started(MARGINAL)
    paced(cluster, "app", SENSING, 0.5, 0, 6)
    poisson(cluster, "a", "flood", sets(900, 20), 20 if floods else 0.5, 5)
    cluster.run(5)
    refused = refusal(cluster, Terms.standing(2, 0.7, 100, 30), "flood")
    assert (refused and refused.cause) == ("share" if floods else None)

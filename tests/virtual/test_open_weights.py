"""Where an application does not get the share that its weight gives it. Each is a known issue."""

from entlink.model.orders import Terms
from tests.support.answers import answered, started, weigh
from tests.support.open_bugs import fails_if
from tests.support.virtual import delivered, key
from tests.support.windows import fulfilled, poisson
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


@fails_if("are_long", "whoever asks first gets the calendar's time as it frees")
def test_floods_of_measured_orders_are_served_by_their_weights(are_long):
    cluster = started()
    weigh(cluster, "app", 9)
    for app in "app", "flood":
        if are_long:
            poisson(cluster, "a", app, key(50, 3000), 8, 32)
        else:
            answered(cluster, LONG_KEY, app)
    cluster.run(12)
    assert share_of_app(cluster, 20) > 0.8


@fails_if("is_beside_a_flood", "a flood takes the calendar's time as it frees")
def test_a_steady_third_of_the_link_is_served_in_measured_orders(is_beside_a_flood):
    cluster = started()
    orders = paced(cluster, "app", key(50, 3000), 0.7, 0, 50)
    poisson(cluster, "a", "flood", key(50, 3000), 20 if is_beside_a_flood else 0.7, 50)
    cluster.run(54)
    assert fulfilled(orders[20:]) > 0.92 * len(orders[20:])


@fails_if("is_hurried", "a flood is owed no room, even if it has had less than its share")
def test_a_weight_holds_whatever_the_deadlines(is_hurried):
    cluster = started()
    weigh(cluster, "app", 3)
    for app, is_short in ("app", is_hurried), ("flood", not is_hurried):
        poisson(cluster, "a", app, sets(200 if is_short else 4000), 40, 22)
    cluster.run(10)
    assert share_of_app(cluster, 12) > 0.65


@fails_if("comes_later", "an order keeps the weight of its admission")
def test_a_new_weight_reaches_a_running_key_order(comes_later):
    cluster = started()
    weigh(cluster, "app", 1 if comes_later else 9)
    for app in "app", "flood":
        answered(cluster, LONG_KEY, app)
    weigh(cluster, "app", 9)
    cluster.run(5)
    assert share_of_app(cluster, 20) > 0.75


@fails_if("is_a_flood", "a booking gets only the queue's gaps, and shows no demand")
def test_a_key_order_gets_its_share_beside_stored_orders(is_a_flood):
    cluster = started()
    answered(cluster, key(50_000, 3_600_000))
    poisson(cluster, "a", "flood", sets(900, 20), 20 if is_a_flood else 2, 15)
    cluster.run(5)
    assert share_of_app(cluster, 10) > 0.35

"""A link stays full, and shares itself out, whoever came first."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.scenario.capacity import physical_limit
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cost import cost_of
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Reason, Terms
from tests.support.virtual import SENSING, audited, delivered, key, link, occupied, run_to_end

GOOD = link(success_prob=1e-4, decay_ms=690)
CAPACITY = physical_limit(GOOD.calibration, SENSING).sets_per_s
HOUR_MS = 3_600_000


def offer(cluster, app, terms, per_s, for_s):
    """A list that gets the orders as they are placed."""
    rng, orders, at_s = Random(app), [], 0.0
    while (at_s := at_s + rng.expovariate(per_s)) < for_s:
        place = cluster.app("a", app).order
        cluster.at(cluster.now_s + at_s, lambda place=place: orders.append(place("b", terms)))
    return orders


def fulfilled(orders):
    return sum(str(order.outcome) == "fulfilled" for order in orders)


def overloaded(policy, seed=0):
    """The share of the capacity that is fulfilled, and the share kept."""
    cluster = Cluster([GOOD], policy=policy, seed=seed)
    orders = offer(cluster, "app", SENSING, 3 * CAPACITY, 30)
    cluster.run(30.3)
    admitted = sum(order.outcome is not None for order in orders)
    return fulfilled(orders) / 30 / CAPACITY, fulfilled(orders) / admitted


def test_three_times_the_capacity_fills_the_link_and_unlike_a_plain_queue_keeps_its_word():
    runs = [overloaded("entlink", seed) for seed in range(3)]
    goodput, kept = (sum(figures) / len(runs) for figures in zip(*runs, strict=True))
    assert goodput > 0.95 and kept > 0.97
    assert overloaded("fcfs")[1] < 0.5


RIVALS = {
    "a flood": (SENSING, 60),
    "a flood with time to wait": (replace(SENSING, deadline_ms=5000), 60),
    "a flood of small orders": (Terms("keep", 2, 0.9, 400, hold_ms=5), 130),
    "long measured orders": (key(300, 4000), 3),
    "a hoarder": (Terms("keep", 8, 0.6, 1000, together=True, hold_ms=800), 5),
    "bookings": (key(30_000, HOUR_MS), 3),
}


@pytest.mark.parametrize("rival", RIVALS)
def test_a_modest_application_is_hardly_affected_by(rival):
    cluster = Cluster([GOOD], ("modest", "rival"))
    offer(cluster, "rival", *RIVALS[rival], for_s=23)
    cluster.run(3)
    orders = offer(cluster, "modest", SENSING, 2, 20)
    cluster.run(20.3)
    assert fulfilled(orders) >= 0.9 * len(orders)
    audited(cluster)


def test_an_application_that_orders_once_a_minute_gets_in_beside_a_flood():
    cluster, orders = Cluster([link(success_prob=2e-5, decay_ms=3500)], ("rare", "flood")), []
    terms = replace(SENSING, deadline_ms=1000)
    for minute in range(6):
        orders.append(cluster.app("b", "rare").order("a", terms))
        offer(cluster, "flood", terms, 8 + minute / 100, 60)
        cluster.run(60)
    assert fulfilled(orders) == 6


def test_a_rival_that_crashed_and_left_its_key_orders_booked_is_not_in_the_way():
    cluster = Cluster([GOOD], ("new", "gone"))
    cluster.app("a", "gone").habits = Habits(resumes=False)
    for _ in range(32):
        cluster.app("a", "gone").order("b", key(16_000, HOUR_MS))
    cluster.run(1)
    cluster.app("a", "gone").kill()
    long = cluster.app("b", "new").order("a", key(16_000, HOUR_MS))
    orders = offer(cluster, "new", SENSING, 2, 10)
    cluster.run(10.3)
    assert long.chance and fulfilled(orders) >= 0.9 * len(orders)


def test_a_key_order_meets_its_deadline_through_a_flood():
    cluster = Cluster([GOOD], ("key", "flood"))
    order = cluster.app("b", "key").order("a", key(1500, 15_000))
    flood = offer(cluster, "flood", SENSING, 60, 15)
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert fulfilled(flood) > 0.35 * CAPACITY * cluster.now_s
    audited(cluster)


def test_floods_are_served_by_their_weights():
    cluster = Cluster([GOOD], ("light", "heavy"))
    config = cluster.nodes["a"].config
    heavy = replace(config.applications["heavy"], weight=3)
    cluster.nodes["a"].reload(replace(config, applications=config.applications | {"heavy": heavy}))
    light, heavy = (offer(cluster, app, SENSING, 40, 30) for app in ("light", "heavy"))
    cluster.run(30.3)
    assert 2 < fulfilled(heavy) / fulfilled(light) < 4
    assert fulfilled(light + heavy) > 0.93 * CAPACITY * 30


def test_a_crowd_of_applications_makes_no_answer_dearer_and_keeps_the_link_full():
    def crowd(count):
        cluster, rng, orders = Cluster([GOOD], [f"app{n}" for n in range(count)]), Random(1), []
        for tick in range(1, 2400):
            place = cluster.app("a", f"app{rng.randrange(count)}").order
            cluster.at(tick / 200, lambda place=place: orders.append(place("b", SENSING)))
        cluster.run(11)
        cost = cost_of(cluster, lambda: cluster.run(1))
        return cost.bytecodes, fulfilled(orders) / 12 / CAPACITY

    (few_cost, _), (many_cost, goodput) = crowd(3), crowd(1000)
    assert many_cost < 2 * few_cost
    assert goodput > 0.9


def test_a_slower_disk_costs_orders_with_time_to_spare_nothing():
    cluster = Cluster([GOOD])
    cluster.inject("disk_slow", "*", for_s=10, value=10)
    orders = offer(cluster, "app", replace(SENSING, deadline_ms=1000), 5, 12)
    cluster.run(13)
    assert fulfilled(orders) == len(orders)


def test_an_order_right_after_a_full_memory_is_released_gets_in():
    cluster = Cluster([link(qubits=4, success_prob=1e-3)])
    terms = Terms("keep", 4, 0.9, 200, together=True, hold_ms=900)
    for _ in range(5):
        order = cluster.app("b").order("a", terms)
        assert run_to_end(cluster, order) == ["fulfilled"]
        pairs = [pair for pair, _, _ in delivered(cluster, "a", order)]
        for app in (cluster.app("a"), cluster.app("b")):
            app.post(app.session.release, pairs, app.now())


def test_qubits_are_free_once_both_applications_have_gone():
    cluster = Cluster([link(qubits=4, success_prob=1e-3)])
    order = cluster.app("a").order("b", Terms("keep", 3, 0.9, 200, together=True, hold_ms=50_000))
    assert run_to_end(cluster, order) == ["fulfilled"]
    for node in "ab":
        cluster.app(node).post(cluster.app(node).session.close, cluster.loop.now)
    cluster.run(0.5)
    assert occupied(cluster) == (0, 0)


@pytest.mark.parametrize("decay_ms", range(280, 440, 20))
def test_an_order_that_is_called_hopeless_is_never_admitted(decay_ms):
    cluster = Cluster([link(success_prob=1e-4, decay_ms=decay_ms)], ("app", "other"))
    offer(cluster, "other", replace(SENSING, pairs=2), 2, 3)
    orders = offer(cluster, "app", SENSING, 10, 3)
    cluster.run(3.3)
    reasons = {order.declined and order.declined.reason for order in orders}
    assert reasons == {Reason.HOPELESS} or Reason.HOPELESS not in reasons


@pytest.mark.parametrize(
    ("weight", "deadline_s", "orders", "ratio"),
    [(10, 3600, 1, 5.6), (1, 36_000, 1, 0.88), (1, 600, 1, 2.1), (1, 36_000, 5, 0.93)],
)
def test_key_orders_get_what_they_booked_and_share_the_rest_by_weight(
    weight, deadline_s, orders, ratio
):
    """Bronze books 7% of the link. Gold books that times 3,600 s over its deadline, an order."""
    cluster = Cluster([link(success_prob=1e-4)], ("gold", "bronze"))
    lead = cluster.nodes["a"]
    apps = lead.config.applications
    apps = apps | {"gold": replace(apps["gold"], weight=weight)}
    lead.reload(replace(lead.config, applications=apps))
    cluster.run(0.1)
    bronze = cluster.app("a", "bronze").order("b", key(50_000, 3_600_000))
    gold = [
        cluster.app("a", "gold").order("b", key(50_000, 1000 * deadline_s)) for _ in range(orders)
    ]
    cluster.run(60)
    pairs = sum(len(delivered(cluster, "a", order)) for order in gold)
    assert pairs / len(delivered(cluster, "a", bronze)) == pytest.approx(ratio, rel=0.2)

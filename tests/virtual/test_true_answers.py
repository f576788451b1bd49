"""What an idle link, or one with two or three applications, admits and says."""

from collections import Counter
from itertools import pairwise, product
from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Span, Timing
from entlink.link import knowledge
from entlink.model.orders import Cause, Terms
from entlink.model.time import MS, SECOND
from tests.support.virtual import SENSING, key, link, recorded, run_to_end

LINK = link(success_prob=1e-4, fidelity=0.97, decay_ms=600)


def flow(cluster, node, app, terms, per_s, seconds, skip_s=0):
    """A list that gets the orders that are placed after `skip_s`."""
    rng, orders, peer = Random(app), [], "b" if node == "a" else "a"
    for at in sorted(cluster.now_s + rng.random() * seconds for _ in range(round(per_s * seconds))):
        into = orders if at >= skip_s else []
        cluster.at(at, lambda into=into: into.append(cluster.app(node, app).order(peer, terms)))
    return orders


def fulfilled(orders):
    return Counter(str(order.outcome) for order in orders)["fulfilled"]


def test_weights_hold_beside_a_slow_stream():
    cluster = Cluster([LINK], ("light", "heavy", "key"), seed=2, timing=Timing(local_devices=True))
    for node in cluster.nodes.values():
        apps = node.config.applications
        heavier = apps | {"heavy": replace(apps["heavy"], weight=3)}
        node.reload(replace(node.config, applications=heavier))
    cluster.app("b", "key").order("a", Terms("measure", 200, 0.9, 600_000))
    terms = Terms("keep", 8, 0.9, 400)
    light = flow(cluster, "a", "light", terms, 40, 40, 5)
    heavy = flow(cluster, "b", "heavy", terms, 40, 40, 5)
    cluster.run(41)
    assert fulfilled(heavy) >= 2 * fulfilled(light) > 0
    times = [batch.t for batch in recorded(cluster, records.Measured, "b")]
    assert max(b - a for a, b in pairwise(times)) <= 7 * SECOND


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_modest_application_gets_in_beside_a_hoarder_of_single_qubits(seed):
    cluster = Cluster([LINK], ("modest", "hoarder"), seed=seed)
    modest = flow(cluster, "a", "modest", SENSING, 2, 50, 12)
    flow(cluster, "b", "hoarder", Terms("keep", 1, 0.5, 10_000, hold_ms=10_000), 10, 50)
    cluster.run(51)
    assert fulfilled(modest) >= 0.85 * len(modest)


def test_an_application_that_was_slow_only_while_it_connected_is_served():
    hardware = replace(link(qubits=14, success_prob=1e-4, decay_ms=431), km=17)
    cluster = Cluster([hardware], seed=1, timing=Timing(sync=Span(2 * MS, 3 * MS)))
    cluster.inject("delay", "*", 1000, 1.3)
    cluster.inject("disconnect", "b/app", 0)
    for _ in range(3):
        cluster.run(0.00005)
        cluster.inject("pause_app", "b/app", 0.07)
        cluster.run(0.07)
    cluster.run(5)
    orders = flow(cluster, "a", "app", Terms("keep", 8, 0.9, 200, hold_ms=5), 0.5, 40)
    cluster.run(41)
    assert fulfilled(orders) >= 0.85 * len(orders)


@pytest.mark.parametrize(("qubits", "pairs", "hold_ms"), [(4, 4, 900), (20, 16, 500)])
def test_two_hoarders_that_take_turns_both_get_in(qubits, pairs, hold_ms):
    cluster, orders = Cluster([link(qubits=qubits, success_prob=1e-3)], ("x", "y")), []
    for app in "xy" * 10:
        terms = Terms("keep", pairs, 0.9, 300, True, hold_ms)
        orders.append(cluster.app("a", app).order("b", terms))
        cluster.run(1)
    assert fulfilled(orders) == len(orders)


def test_a_flood_of_cancelled_orders_leaves_places_for_a_bystander():
    cluster = Cluster([LINK], ("flood", "bystander"))
    cluster.inject("cut", "a:b", 0.05)
    for _ in range(4200):
        flood = cluster.app("b", "flood")
        flood.cancel(flood.order("a", SENSING))
    cluster.run(0.02)
    order = cluster.app("b", "bystander").order("a", replace(SENSING, deadline_ms=2000))
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_parked_cancellations_cost_in_proportion_to_their_number(monkeypatch):
    looks, lacks_word = [], knowledge.lacks_word
    monkeypatch.setattr(knowledge, "lacks_word", lambda *args: looks.append(1) or lacks_word(*args))
    cluster = Cluster([LINK], ("flood",))
    cluster.inject("cut", "a:b", 0.05)
    flood = cluster.app("b", "flood")
    for _ in range(1400):
        flood.cancel(flood.order("a", SENSING))
    cluster.run(0.02)
    assert len(looks) < 20 * 1400


def test_a_warm_memory_makes_way_for_a_measured_order():
    cluster = Cluster([link(success_prob=0.005, decay_ms=20_000)])
    run_to_end(cluster, cluster.app("a").order("b", Terms("keep", 1, 0.9, 200, hold_ms=5)))
    for _ in range(6):
        cluster.run(0.02)
        assert run_to_end(cluster, cluster.app("a").order("b", key(100, 50))) == ["fulfilled"]


def test_an_order_that_needs_a_warm_memory_is_told_so_and_gets_in_when_told():
    cluster = Cluster([link(qubits=20, success_prob=1e-4, decay_ms=431)])
    terms = Terms("keep", 4, 0.9, 30, True, 50)
    run_to_end(cluster, first := cluster.app("a").order("b", terms))
    assert first.declined.cause is Cause.COLD
    cluster.run(first.declined.retry_after_ms / 1000)
    assert run_to_end(cluster, cluster.app("a").order("b", terms)) == ["fulfilled"]


@pytest.mark.parametrize(
    ("hardware", "deadline_ms", "is_possible"),
    [
        (link(qubits=4, success_prob=1e-4), 2900, True),
        (link(qubits=20, emitters=1, success_prob=0.01), 205, False),
    ],
)
def test_pairs_that_wait_for_held_qubits_get_their_true_chance(hardware, deadline_ms, is_possible):
    cluster = Cluster([hardware])
    order = cluster.app("a").order("b", Terms("keep", 50, 0.9, deadline_ms, False, 100))
    run_to_end(cluster, order)
    assert ((order.chance or order.declined.chance) > 0.95) == is_possible


@pytest.mark.parametrize("emitters", [1, 8])
def test_a_final_refusal_has_a_counter_offer_that_gets_in(emitters):
    cluster = Cluster([link(qubits=8, emitters=emitters, success_prob=1e-4, decay_ms=900)])
    shapes = product((True, False), (1, 8, 24), (30, 200), (0.5, 0.8, 0.95))
    offers = 0
    for together, pairs, deadline_ms, confidence in shapes:
        terms = Terms("keep", pairs, 0.95, deadline_ms, together, 5, confidence)
        run_to_end(cluster, order := cluster.app("a").order("b", terms))
        if order.declined and order.declined.retry_after_ms is None:
            cluster.run(0.1)
            offered = cluster.app("a").order("b", order.declined.counter_offers[0].terms)
            run_to_end(cluster, offered)
            assert offered.chance, (terms, offered.declined)
            offers += 1
        cluster.run(0.1)
    assert offers > 10


def test_a_quiet_link_remembers_that_its_follower_is_far():
    cluster = Cluster([replace(link(success_prob=1e-4, decay_ms=430.8), km=33)])
    cluster.inject("delay", "b", 2000, 1.3)
    orders = []
    for _ in range(300):
        orders.append(cluster.app("a").order("b", SENSING))
        cluster.run(2)
    admitted = [order for order in orders if order.chance]
    stated = sum(1 - order.chance for order in admitted)
    assert len(admitted) > 100
    assert len(admitted) - fulfilled(admitted) < stated + 3 * stated**0.5 + 1

"""Nodes that wait for a CPU at every turn, while their stations and applications run."""

from random import Random

import pytest

from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cpus import Cpus
from entlink.model.orders import Terms
from entlink.model.time import MS
from entlink.wire import client_messages as wire
from tests.support.virtual import ONE_PAIR, SENSING, audited, key, link, run_to_end
from tests.virtual import test_full_machine as full_machine

HASTY_PAIR = Terms("keep", 1, 0.9, 300, hold_ms=5)
IDLE_TIMERS_S = 4


def starved(nodes, turn_ms, seed=1):
    cluster = Cluster([link()], seed=seed)
    for name in nodes:
        cluster.nodes[name].cpus = Cpus(1, turn_ms * MS)
    cluster.run(IDLE_TIMERS_S)
    return cluster


def offer(cluster, terms, per_s, for_s):
    random, orders = Random(1), []

    def place(node, peer):
        orders.append(cluster.app(node).order(peer, terms))

    for at_s in arrivals(random, for_s, per_s):
        cluster.at(cluster.now_s + at_s, place, *random.sample("ab", 2))
    cluster.run(for_s)
    run_to_end(cluster, *orders)
    return orders


def refusals(orders):
    return {(order.declined.reason, order.declined.cause) for order in orders if order.declined}


@pytest.mark.parametrize("nodes", ["a", "b", "ab"])
def test_chances_are_true_for_as_long_as_it_lasts(nodes):
    cluster = starved(nodes, turn_ms=50)
    offer(cluster, HASTY_PAIR, per_s=4, for_s=40)
    cluster.finish()
    assert {str(each.kind) for each in cluster.audit().violations} <= {"share_denied"}


@pytest.mark.parametrize("nodes", ["a", "b", "ab"])
def test_refusals_blame_neither_the_disk_nor_the_messages(nodes):
    orders = offer(starved(nodes, turn_ms=30), SENSING, per_s=4, for_s=20)
    assert refusals(orders) == {("overloaded", "cpu")}


def test_a_link_whose_parts_all_answer_late_is_not_down():
    orders = offer(starved("ab", turn_ms=50), key(10, 20_000), per_s=2, for_s=60)
    assert not [reason for reason, _ in refusals(orders) if reason == "link_down"]
    assert {str(order.outcome) for order in orders if order.chance} == {"fulfilled"}


@pytest.mark.parametrize("seed", range(1, 7))
def test_syncs_that_wait_for_a_cpu_are_no_disk_trouble(seed):
    orders = offer(starved("ab", turn_ms=700, seed=seed), key(10, 20_000), per_s=1, for_s=60)
    assert {cause for _, cause in refusals(orders)} == {"cpu"}


def test_a_dead_peer_is_still_found_out():
    cluster = starved("a", turn_ms=30)
    cluster.inject("kill", "b", for_s=600)
    offer(cluster, key(10, 5000), per_s=1, for_s=15)
    assert refusals(offer(cluster, key(10, 5000), per_s=4, for_s=5)) == {("link_down", None)}


def test_so_is_a_slow_disk():
    cluster = starved("a", turn_ms=30)
    cluster.inject("disk_slow", "a", for_s=600, value=2000)
    offer(cluster, key(10, 5000), per_s=1, for_s=15)
    assert refusals(offer(cluster, key(10, 5000), per_s=4, for_s=5)) == {("disk_trouble", None)}


@pytest.mark.parametrize("node", "ab")
def test_the_link_serves_again_soon_after(node):
    cluster = starved(node, turn_ms=50)
    offer(cluster, SENSING, per_s=4, for_s=5)
    cluster.nodes[node].cpus = None
    cluster.run(2)
    orders = offer(cluster, HASTY_PAIR, per_s=10, for_s=1)
    assert {str(order.outcome) for order in orders} == {"fulfilled"}


def test_brief_stalls_do_not_take_the_blame_for_a_slow_disk():
    cluster, terms = starved("a", turn_ms=10), Terms("keep", 1, 0.8, 300)
    cluster.inject("disk_slow", "b", for_s=600, value=400)
    offer(cluster, terms, per_s=4, for_s=4)
    assert refusals(offer(cluster, terms, per_s=4, for_s=8)) == {("overloaded", "disk")}


def without_station(pairs, deadline_s, for_s):
    """A stored order that has had no pair yet, and is planned anew when the station is back."""
    cluster = Cluster([link(success_prob=1e-4)], seed=1)
    cluster.run(3)
    order = cluster.app("a").order("b", Terms("keep", pairs, 0.8, 1000 * deadline_s, hold_ms=5))
    cluster.run(0.003)
    cluster.inject("kill_station", "a:b", for_s=for_s)
    cluster.run(0.05)
    return cluster, order


def pause_four_times(cluster, node, for_s):
    for _ in range(4):
        cluster.inject("pause", node, for_s=for_s)
        cluster.run(for_s + 0.05)


@pytest.mark.parametrize("node", "ab")
def test_pauses_do_not_stay_in_a_restored_orders_plan(node):
    cluster, order = without_station(100, deadline_s=24, for_s=20)
    pause_four_times(cluster, node, for_s=5)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


@pytest.mark.parametrize("node", "ab")
def test_a_second_after_pauses_a_restored_order_lets_newcomers_in(node):
    cluster, order = without_station(2000, deadline_s=120, for_s=4)
    pause_four_times(cluster, node, for_s=1)
    cluster.run(0.95)
    small = Terms("keep", 2, 0.8, 500, together=True)
    for _ in range(5):
        assert run_to_end(cluster, cluster.app("b").order("a", small)) == ["fulfilled"]
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


def test_slow_messages_do_not_stay_in_a_restored_orders_plan():
    cluster, order = without_station(2000, deadline_s=38, for_s=6)
    cluster.inject("delay", "a:b", for_s=8, value=100)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


@pytest.mark.parametrize("node", "ab")
def test_waits_too_short_to_thin_its_orders_are_still_named(node):
    cluster = Cluster([link(decay_ms=120, success_prob=3e-4)], seed=1)
    cluster.nodes[node].cpus = Cpus(1, 3 * MS)
    offer(cluster, SENSING, per_s=8, for_s=3)
    causes = {cause for _, cause in refusals(offer(cluster, SENSING, per_s=8, for_s=8))}
    assert "cpu" in causes and "delay" not in causes


@pytest.mark.parametrize("peer", "ab")
def test_a_peer_that_is_too_late_for_one_hasty_order_is_not_down(peer):
    cluster, node = Cluster([link()], seed=1), "ab".replace(peer, "")
    cluster.run(1)
    cluster.inject("pause", peer, for_s=0.09)
    order = cluster.app(node).order(peer, Terms("keep", 1, 0.9, 100))
    run_to_end(cluster, order)
    assert order.declined.reason == "overloaded"
    cluster.run(1)
    assert cluster.app(node).ask(wire.LookUp, order=order.name).reason in ("overloaded", None)
    audited(cluster)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("for_s", [3, 3.7, 4.4])
def test_an_idle_node_forgets_a_short_spell_within_a_second(node, for_s):
    cluster = Cluster([link()], seed=1)
    cluster.nodes[node].cpus = Cpus(1, 30 * MS)
    cluster.app(node).order("ab".strip(node), ONE_PAIR)  # An idle node may have no late timer.
    cluster.run(for_s)
    load = cluster.nodes[node].node.load
    assert load.strain.waits.slow_ns
    cluster.nodes[node].cpus = None
    cluster.run(1)
    assert not load.strain.waits.slow_ns


@pytest.mark.parametrize(("turn_ms", "per_s"), [(5, 0), (30, 0), (1, 40), (30, 40)])
@pytest.mark.parametrize("for_s", [2, 6, 20])
def test_soon_after_a_machine_was_full_each_link_admits_its_first_order(turn_ms, per_s, for_s):
    links = full_machine.LINKS[:4]
    cluster = Cluster(links, seed=1)
    cpus = cluster.confine(1, turn_ms * MS)
    full_machine.offer(cluster, per_s, for_s, links)
    cpus.turn_ns = MS // 50
    cluster.run(1.2)
    orders = [cluster.app(each.a).order(each.b, full_machine.FOUR_PAIRS) for each in links]
    assert run_to_end(cluster, *orders) == ["fulfilled"] * len(links)


@pytest.mark.parametrize("first_life", range(0, 64, 16))
def test_a_lead_hears_the_lags_that_a_full_machine_held_back(first_life):
    """A lead that kept its follower's old report refused an order in one life of 20."""
    links = full_machine.LINKS[:4]
    for life in range(first_life, first_life + 16):
        cluster = Cluster(links, seed=life)
        cpus = cluster.confine(1, MS)
        full_machine.offer(cluster, 40, 6, links)
        cpus.turn_ns = MS // 50
        cluster.run(1.2)
        orders = [cluster.app(each.a).order(each.b, full_machine.FOUR_PAIRS) for each in links]
        run_to_end(cluster, *orders)
        assert not refusals(orders), life


@pytest.mark.parametrize("turn_ms", [100, 400])
def test_long_stalls_do_not_take_the_blame_for_a_slow_disk(turn_ms):
    causes, terms = [], key(10, 20_000)
    for seed in range(8):
        cluster = starved("a", turn_ms, seed)
        cluster.inject("disk_slow", "a", for_s=600, value=1500)
        offer(cluster, terms, per_s=2, for_s=8)
        orders = offer(cluster, terms, per_s=2, for_s=15)
        causes += [order.declined.cause for order in orders if order.declined]
    # Such turns get a quarter of the orders refused even with a sound disk.
    assert causes.count("cpu") < len(causes) * (0.5 if turn_ms == 400 else 0.1)

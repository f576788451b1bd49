"""Nodes, stations and applications that share too few CPUs."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.model.time import MS, US
from tests.support.virtual import SENSING, audited, key, link, run_to_end

FOUR_PAIRS = Terms("keep", 4, 0.9, 200, hold_ms=5)
LINKS = [link(f"n{n}", f"n{n + 1}", decay_ms=260) for n in range(8)]
"""Their pairs last 30 ms."""


def offer(cluster, per_link_s, for_s, links=LINKS):
    """Returns the orders, from either end of each link, once they are over."""
    random, orders = Random(1), []

    def place(node, peer):
        orders.append(cluster.app(node).order(peer, FOUR_PAIRS))

    for _ in range(round(per_link_s * for_s * len(links))):
        each = random.choice(links)
        at_s = cluster.now_s + random.uniform(0, for_s)
        cluster.at(at_s, place, *random.sample((each.a, each.b), 2))
    cluster.run(for_s + 0.3)
    return orders


def share_fulfilled(orders):
    return sum(str(order.outcome) == "fulfilled" for order in orders) / len(orders)


def test_a_full_machine_refuses_more_and_keeps_what_it_admits():
    cluster = Cluster(LINKS)
    cpus = cluster.confine(2, turn_ns=600 * US)
    orders = offer(cluster, 40, for_s=3)
    admitted = [order for order in orders if order.chance]
    assert len(admitted) > 50
    assert share_fulfilled(admitted) > 0.95
    assert run_to_end(cluster, cluster.app("n0").order("n1", key(20))) == ["fulfilled"]

    cpus.turn_ns = 20 * US
    cluster.run(2)
    assert share_fulfilled(offer(cluster, 20, for_s=0.5)) > 0.95
    audited(cluster, unverified=["owed_orders_refused_for_cpu"])


def test_a_sudden_flood_fails_hardly_any_of_the_first_orders():
    links = [link(f"n{n:02}", f"n{n + 1:02}", decay_ms=260) for n in range(60)]
    admitted = []
    for life in range(12):
        cluster = Cluster(links, seed=life)
        cluster.confine(2, turn_ns=200 * US)
        admitted += [order for order in offer(cluster, 60, for_s=0.7, links=links) if order.chance]
        audited(cluster, unverified=["owed_orders_refused_for_cpu"])
    assert len(admitted) > 12 * 50
    assert share_fulfilled(admitted) >= 0.98


def test_it_refuses_the_heaviest_users_first():
    cluster, random = Cluster(LINKS, ("modest", "flood")), Random(0)
    cluster.confine(2, turn_ns=400 * US)
    orders = {"modest": [], "flood": []}

    def place(each, app):
        orders[app].append(cluster.app(each.a, app).order(each.b, FOUR_PAIRS))

    for each in LINKS:
        for app, per_s in (("modest", 1), ("flood", 40)):
            for at_s in arrivals(random, 8, per_s):
                cluster.at(at_s, place, each, app)
    cluster.run(8.3)
    assert share_fulfilled(orders["modest"]) > 0.85
    assert 0.1 < share_fulfilled(orders["flood"]) < 0.6
    assert not any(order.declined and order.declined.cause == "cpu" for order in orders["modest"])
    audited(cluster, unverified=["owed_orders_refused_for_cpu"])


def modest_and_flood(hardware, per_s, ends=("n0", "n1"), turn_ns=600 * US, for_s=40, seed=0):
    """Returns two applications' orders, on one slow CPU that may refuse some of the flood."""
    cluster, random = Cluster([hardware], ("modest", "flood"), seed=seed), Random(0)
    cluster.confine(1, turn_ns)
    orders = {"modest": [], "flood": []}

    def place(app):
        orders[app].append(cluster.app(ends[0], app).order(ends[1], SENSING))

    for app, rate in (("modest", 2), ("flood", per_s)):
        for at_s in arrivals(random, for_s, rate):
            cluster.at(at_s, place, app)
    cluster.run(for_s + 1)
    return orders["modest"], orders["flood"]


def is_refused_for_cpu(orders):
    return any(order.declined and order.declined.cause == "cpu" for order in orders)


def beside_a_flood(*arguments, is_thinned=True):
    modest, flood = modest_and_flood(*arguments)
    assert is_refused_for_cpu(flood) == is_thinned
    return modest


@pytest.mark.parametrize(
    ("ends", "turn_us", "per_s"),
    [
        ("ab", 300, 50),
        ("ba", 300, 50),
        ("ab", 600, 50),
        ("ba", 600, 50),
        ("ab", 900, 50),
        ("ab", 900, 150),
        ("ba", 900, 150),
    ],
)
def test_a_flood_on_a_crowded_machine_leaves_room_whether_or_not_it_is_thinned(
    ends, turn_us, per_s
):
    modest = beside_a_flood(link(), per_s, ends, turn_us * US, is_thinned=turn_us > 300)
    assert share_fulfilled(modest) > 0.95
    assert not any(order.declined and order.declined.cause == "cpu" for order in modest)


def share_shut_out(orders):
    causes = [order.declined and order.declined.cause for order in orders]
    return sum(cause in ("cpu", "cold", "delay") for cause in causes) / len(causes)


@pytest.mark.parametrize(("per_s", "must_be_thinned"), [(50, False), (70, True)])
def test_no_sound_disk_is_blamed_and_no_old_delay_shuts_an_application_out(per_s, must_be_thinned):
    """The lesser flood just about fits the machine."""
    runs = [modest_and_flood(LINKS[0], per_s, seed=seed) for seed in range(4)]
    assert any(is_refused_for_cpu(flood) for _, flood in runs) or not must_be_thinned
    orders = [order for modest, _ in runs for order in modest]
    assert not any(order.declined and order.declined.cause == "disk" for order in orders)
    assert share_shut_out(orders) < 0.07
    assert max(share_shut_out(modest) for modest, _ in runs) < 1 / 5


def test_a_slow_link_closes_none_of_its_nodes_others():
    slow, quick = link("a", "b"), link("a", "c")
    cluster = Cluster([slow, quick])
    cluster.confine(4, turn_ns=100 * US)
    cluster.inject("delay", "a:b", for_s=10, value=12)
    offer(cluster, 20, for_s=1, links=[slow])
    orders = offer(cluster, 20, for_s=1, links=[slow, quick])
    assert share_fulfilled([order for order in orders if "c" in (order.name[0], order.peer)]) == 1


@pytest.mark.parametrize("weight", [1e-320, 1e308])
def test_an_extreme_weight_on_a_full_machine_harms_no_other_application(weight):
    cluster, random = Cluster(LINKS[:1], ("odd", "app")), Random(0)
    for node in cluster.nodes.values():
        apps = node.config.applications
        changed = apps | {"odd": replace(apps["odd"], weight=weight)}
        node.reload(replace(node.config, applications=changed))
    cpus = cluster.confine(1, turn_ns=600 * US)
    for at_s in arrivals(random, 2, 200):
        cluster.at(at_s, cluster.app("n0", "odd").order, "n1", FOUR_PAIRS)
    cluster.run(2)
    cpus.turn_ns = 20 * US
    cluster.run(3)
    assert share_fulfilled(offer(cluster, 20, for_s=1, links=LINKS[:1])) == 1


def failures_and_stated(orders):
    admitted = [order for order in orders if order.chance]
    failures = sum(str(order.outcome) != "fulfilled" for order in admitted)
    return failures, sum(1 - order.chance for order in admitted)


def test_quiet_links_allow_for_the_stalls_that_their_machine_has_seen():
    links = [link(f"n{n:02}", f"n{n + 1:02}", decay_ms=260) for n in range(40)]
    orders = []
    for life in range(6):
        cluster, random = Cluster(links, seed=life), Random(life)
        cpus = cluster.confine(2, turn_ns=200 * US)
        for at_ms in random.sample(range(6000), 200):  # a third of both CPUs' time
            cluster.at(at_ms / 1000, cpus.book, "host", 20 * MS, cluster.start_ns + at_ms * MS)
        orders += offer(cluster, 1, for_s=6, links=links)
    failures, stated = failures_and_stated(orders)
    assert failures < 3 * stated
    assert share_fulfilled(orders) > 0.5


def flood_after_light_traffic(life):
    links = [link(f"n{n:02}", f"n{n + 1:02}", decay_ms=260) for n in range(40)]
    cluster = Cluster(links, seed=life)
    cluster.confine(2, turn_ns=200 * US)
    offer(cluster, 3, for_s=3, links=links)
    return offer(cluster, 60, for_s=0.7, links=links)


def test_a_flood_after_light_traffic_fails_few_orders():
    orders = [order for life in range(6) for order in flood_after_light_traffic(life)]
    failures, stated = failures_and_stated(orders)
    assert failures < 0.025 * sum(bool(order.chance) for order in orders)
    assert failures < 2 * stated + 3

"""What a hub or a machine still loses when its CPU time falls short. Each is a known issue."""

from random import Random

import pytest

from entlink.lab.audit.promises.chances import tail
from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cpus import Cpus
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.time import MS, SECOND, US
from tests.support.open_bugs import fails_if
from tests.support.virtual import ONE_PAIR, link, run_to_end
from tests.virtual.test_full_machine import FOUR_PAIRS, LINKS, offer, share_fulfilled

SPOKES = [link("h", f"n{n:02}", decay_ms=390) for n in range(12)]


def assert_failures_as_stated(orders):
    admitted = [order for order in orders if order.chance]
    failures = sum(str(order.outcome) != "fulfilled" for order in admitted)
    assert tail([1 - order.chance for order in admitted], failures) > 1e-3


def orders_at_a_hub(seed, stall_ms, per_link_s):
    """Stalls of this mean length, if it is not 0, take a quarter of the hub's core."""
    cluster, rng = Cluster(SPOKES, seed=seed), Random(seed)
    core = cluster.nodes["h"].cpus = Cpus(1, 400 * US)
    for at_s in list(arrivals(rng, 3, 250 / stall_ms)) if stall_ms else ():
        stall_ns = int(rng.expovariate(1 / stall_ms) * MS)
        cluster.at(at_s, core.book, "host", stall_ns, cluster.start_ns + round(at_s * SECOND))
    return offer(cluster, per_link_s, 3, SPOKES)


@pytest.mark.parametrize("is_withheld", [False, True])
def test_a_hub_with_time_to_spare_serves_its_orders(is_withheld):
    for life in range(8 if is_withheld else 1):
        assert share_fulfilled(orders_at_a_hub(life, 10 * is_withheld, 12)) > 0.9


@pytest.mark.parametrize("is_withheld", [False, True])
def test_a_busy_hub_fails_as_few_orders_as_stated(is_withheld):
    lives = (orders_at_a_hub(life, 3 * is_withheld, 40) for life in range(8 if is_withheld else 1))
    assert_failures_as_stated([order for orders in lives for order in orders])


@fails_if("turn_slow", "only late timers show it")
def test_orders_fail_as_seldom_as_stated_whatever_becomes_of_the_cpus(turn_slow):
    for life in range(8 if turn_slow else 1):
        cluster = Cluster(LINKS, seed=life)
        cpus = cluster.confine(2, turn_ns=100 * US)
        cluster.at(1, setattr, cpus, "turn_ns", (1000 if turn_slow else 100) * US)
        assert_failures_as_stated(offer(cluster, 30, for_s=2))


@pytest.mark.parametrize("is_full", [False, True])
def test_the_audit_finds_the_chances_of_a_crowded_machine_true(is_full):
    links = [link(f"n{n}", f"n{n + 1}", decay_ms=260) for n in range(24)]
    for life in range(4 if is_full else 1):
        cluster = Cluster(links, seed=life)
        cluster.confine(2, turn_ns=(600 if is_full else 200) * US)
        offer(cluster, 40, 3, links)
        cluster.finish()
        assert "all links" not in [each.link for each in cluster.audit().violations]


@fails_if("takes_over", "the new links' orders get as much of the CPU as its own")
def test_a_busy_host_goes_on_serving_its_own_links(takes_over):
    """Links that were idle stand for those of a lost host."""
    cluster, own, adopted = Cluster(LINKS), LINKS[:5], LINKS[5:]
    cluster.confine(2, turn_ns=360 * US)
    before = share_fulfilled(offer(cluster, 30, 2, own))
    for each in adopted * takes_over:
        for at_s in arrivals(Random(each.name), 2, 120):
            cluster.at(cluster.now_s + at_s, cluster.app(each.a).order, each.b, FOUR_PAIRS)
    assert share_fulfilled(offer(cluster, 30, 2, own)) > 0.93 * before


@fails_if("is_in_a_crowd", "an order does not wait for its receiver to return")
def test_a_restarted_hub_serves_an_order_that_can_wait_for_its_receiver(is_in_a_crowd):
    redial_ns = (500 if is_in_a_crowd else 20) * MS
    cluster = Cluster(SPOKES[:2], timing=Timing(workers=2, redial=Span(redial_ns, redial_ns)))
    cluster.inject("kill", "h", for_s=0.05)
    cluster.run(0.3)
    assert run_to_end(cluster, cluster.app("n00").order("h", ONE_PAIR)) == ["fulfilled"]

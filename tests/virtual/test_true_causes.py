"""A quote says what an order would hear, and a refusal names what really stood in the way."""

import pytest
from msgspec.structs import replace

from entlink import Refused
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import Reason, Terms
from entlink.model.time import US
from entlink.wire import client_messages as wire
from tests.support.groups import group_terms, star
from tests.support.virtual import ONE_PAIR, audited, key, link, run_to_end

HOUR_MS = 3_600_000


def quote(cluster, terms):
    return cluster.app("a").ask(wire.GetQuote, peer="b", terms=terms).quote


@pytest.mark.parametrize("fault", [("kill", "b"), ("kill_station", "a:b")])
@pytest.mark.parametrize("idle_s", [0.3, 1, 3])
def test_the_first_quote_after_a_death_on_an_idle_link_admits_nothing(fault, idle_s):
    cluster = Cluster([link()])
    cluster.run(2)
    assert quote(cluster, key(40)).reason is None
    cluster.inject(*fault, for_s=20)
    cluster.run(idle_s)
    assert quote(cluster, key(40)).reason is Reason.LINK_DOWN


def test_the_wait_for_a_sign_of_life_is_not_counted_against_the_quoted_order():
    cluster, terms = Cluster([link()]), replace(ONE_PAIR, deadline_ms=15, confidence=0.1)
    cluster.run(2)
    first, second = quote(cluster, terms), quote(cluster, terms)
    assert first.chance == pytest.approx(second.chance, abs=0.01)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize(("dark_ms", "deadline_ms"), [(30, 200), (30, HOUR_MS), (300, 2000)])
def test_an_order_that_can_outlast_a_short_darkness_is_served(node, dark_ms, deadline_ms):
    cluster = Cluster([link()])
    cluster.inject("dark", "a:b", for_s=dark_ms / 1000)
    cluster.run(0.01)
    terms = replace(ONE_PAIR, deadline_ms=deadline_ms)
    order = cluster.app(node).order("b" if node == "a" else "a", terms)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize(("since_s", "deadline_ms", "within_s"), [
    (0.01, 50, 0.04), (0.01, HOUR_MS, 0.65), (1, HOUR_MS, 0.005),
])  # fmt: skip
def test_any_other_order_hears_that_the_link_is_dark(node, since_s, deadline_ms, within_s):
    cluster = Cluster([link()])
    cluster.inject("dark", "a:b", for_s=5)
    cluster.run(since_s)
    terms = replace(ONE_PAIR, deadline_ms=deadline_ms)
    order = cluster.app(node).order("b" if node == "a" else "a", terms)
    cluster.run(within_s)
    assert order.declined.reason is Reason.LINK_DARK


def test_a_start_that_has_passed_is_hopeless_and_is_offered_a_later_one():
    cluster = Cluster([link()])
    terms = replace(Terms.standing(1, 0.9, 100, 5), start_ms=0)
    order = cluster.app("a").order("b", terms)
    run_to_end(cluster, order)
    assert (order.declined.reason, order.declined.cause) == (Reason.HOPELESS, None)
    (offer,) = order.declined.counter_offers
    assert run_to_end(cluster, cluster.app("a").order("b", offer.terms)) == ["fulfilled"]


@pytest.mark.parametrize("turn_us", [300, 600])
@pytest.mark.parametrize(("count", "seed"), [(2, 1), *((5, seed) for seed in range(1, 21, 4))])
def test_groups_that_come_at_once_are_told_that_the_links_are_taken(count, seed, turn_us):
    cluster, peers = star(2, seed=seed)
    cluster.confine(8, turn_ns=turn_us * 1000)
    cluster.run(1)
    terms = group_terms(8, 60_000 if count > 2 else 1500, 0.95)  # Two patient ones both get in.
    groups = [cluster.app("h").group(peers, terms) for _ in range(count)]
    cluster.run(2)
    causes = {each.result.cause for each in groups if isinstance(each.result, Refused)}
    assert causes and causes <= {"queue", "qubits"}


def test_a_quote_for_a_brief_order_can_wait_for_a_late_sign_of_life():
    cluster = Cluster([link()])
    cluster.run(2)
    cluster.inject("pause", "b", for_s=0.02)
    assert quote(cluster, Terms("keep", 500, 0.9, 10)).reason is Reason.HOPELESS


@pytest.mark.parametrize(("sync_us", "cause"), [(1300, "delay"), (5000, "disk")])
def test_only_a_slow_disk_is_blamed_for_a_short_order(sync_us, cause):
    hop, sync = Span(30 * US, 40 * US), Span(sync_us * US, sync_us * US)
    cluster = Cluster([link()], timing=Timing(hop, stream=hop, sync=sync, local_devices=True))
    run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR))
    cluster.run(1)
    assert quote(cluster, replace(ONE_PAIR, deadline_ms=6, confidence=0.95)).cause == cause

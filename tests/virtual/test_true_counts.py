"""A node counts each order once, under its true cause, and recalls what its client heard."""

import numpy as np
import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Reason
from entlink.monitor.events import Events
from entlink.monitor.overview import assess
from entlink.wire import client_messages as wire
from tests.monitor.test_overview import PAIR
from tests.support.scripted_node import MEASURE, Script
from tests.support.virtual import ONE_PAIR, key, link, run_to_end


@pytest.fixture
def cluster():
    cluster = Cluster([link()])
    for here, there in ("ab", "ba"):
        assert run_to_end(cluster, cluster.app(here).order(there, ONE_PAIR)) == ["fulfilled"]
    cluster.run(1)
    return cluster


def setbacks(cluster, node="a"):
    (end,) = cluster.inspect(node).links
    return {(each.outcome, each.reason): each.count for each in end.setbacks}


def recalled(cluster, node, order):
    return cluster.operator(node).ask(wire.LookUp, order=order.name).refusal


def test_a_wait_does_not_grow_with_the_deadline(cluster):
    before_ms = cluster.inspect("a").wait_ms_sum
    order, began_s = (
        cluster.app("a").order("b", replace(ONE_PAIR, deadline_ms=3.6e6)),
        cluster.now_s,
    )
    run_to_end(cluster, order)
    took_ms = 1000 * (cluster.now_s - began_s)
    cluster.run(1)
    assert cluster.inspect("a").wait_ms_sum - before_ms == pytest.approx(took_ms, abs=0.5)


def test_a_node_s_waits_outlive_its_links():
    cluster = Cluster([link(), link(a="b", b="c")])
    run_to_end(cluster, *(cluster.app("b").order(peer, ONE_PAIR) for peer in "ac"))
    cluster.run(1)
    cluster.reload("b", without=["b:c"])
    report = cluster.inspect("b")
    assert len(report.links) == 1 and sum(report.wait_ms_buckets.values()) == 2


def test_an_order_that_is_refused_for_want_of_an_answer_is_counted_once(cluster):
    cluster.inject("pause", "b", 3)
    order = cluster.app("a").order("b", ONE_PAIR)
    cluster.run(10)
    assert order.declined.reason is Reason.LINK_DOWN
    assert setbacks(cluster) == {("refused", Reason.LINK_DOWN): 1}


def test_orders_that_a_paused_node_reads_too_late_are_not_blamed_on_its_machine(cluster):
    cluster.inject("pause", "a", 2)
    for _ in range(5):
        cluster.app("a").order("b", replace(ONE_PAIR, deadline_ms=300))
        cluster.run(0.1)
    cluster.run(5)
    assert setbacks(cluster) == {("failed", Reason.DEADLINE): 5}


def test_a_refusal_is_recalled_while_the_lead_is_still_down(cluster):
    cluster.inject("kill", "a", 60)
    order = cluster.app("b").order("a", ONE_PAIR)
    cluster.run(5)
    assert recalled(cluster, "b", order) == order.declined
    assert order.declined.reason is Reason.LINK_DOWN


def test_a_receiver_s_refusal_is_recalled_with_its_time_to_retry(cluster):
    cluster.app("b").accept_orders(accepting=False)
    cluster.run(0.1)
    order = cluster.app("a").order("b", ONE_PAIR)
    cluster.run(5)
    assert recalled(cluster, "a", order) == order.declined and order.declined.retry_after_ms


@pytest.mark.parametrize(
    ("fault", "event"),
    [(("kill", "a"), ("a", "restarted")), (("kill_station", "a:b"), ("a:b", "station_restarted"))],
)
def test_a_restart_is_an_event_however_long_ago_it_was(cluster, fault, event):
    events, old = Events(), cluster.inspect("a")
    cluster.inject(*fault, 0.01)
    cluster.run(100)
    events.compare_reports(old, cluster.inspect("a"), 0)
    assert [(each.subject, each.kind) for each in events.latest] == [event]


@pytest.mark.parametrize("station_restarts", [False, True])
@pytest.mark.parametrize("poll_s", [0.02, 1])
def test_a_stations_restart_is_an_event_though_its_lead_restarts_too(
    cluster, station_restarts, poll_s
):
    events, old = Events(), cluster.inspect("a")
    cluster.inject("kill", "a", 0.01)
    if station_restarts:
        cluster.inject("kill_station", "a:b", 0.5)
    for wait_s in (poll_s, 5, 1):
        cluster.run(wait_s)
        events.compare_reports(old, old := cluster.inspect("a"), 0)
    kinds = [each.kind for each in reversed(events.latest)]
    assert kinds == ["restarted", *["station_restarted"] * station_restarts]


@pytest.mark.parametrize("poll_s", [0.01, 5])
def test_a_link_that_is_added_again_has_a_new_station_and_not_a_restarted_one(cluster, poll_s):
    events, old = Events(), cluster.inspect("a")
    for removal in ("a>b", "b>a"):
        cluster.inject("unlink", removal, 0.1)
    for kinds in ([], ["station_restarted"]):
        cluster.inject("kill_station", "a:b", 0.2)  # The first stands for its closing the link.
        for wait_s in (*[poll_s] * 20, 5):
            cluster.run(wait_s)
            events.compare_reports(old, old := cluster.inspect("a"), 0)
        assert [each.kind for each in events.latest] == kinds


def test_a_dead_station_is_named(cluster):
    cluster.inject("kill_station", "a:b", 100)
    cluster.run(50)
    (view,) = assess(PAIR, {node: cluster.inspect(node) for node in "ab"}).links
    assert (view.state, view.why) == ("down", "a and b cannot reach the station")


def test_a_numpy_deadline_is_kept_in_full():
    script = Script()
    script.acknowledged(replace(MEASURE, deadline_ms=np.int32(10_000)))
    script.wait(9 * 10**9)
    assert script.outcomes() == []


def test_a_dark_link_shows_no_rate_until_it_is_lit(cluster):
    def shown():
        return cluster.inspect("a").links[0].measured.pairs_per_s

    run_to_end(cluster, cluster.app("a").order("b", key(2000)))
    cluster.run(12)
    assert shown() == pytest.approx(400, rel=0.2)
    cluster.inject("dark", "a:b", for_s=5)
    cluster.run(3)
    assert shown() == 0
    cluster.run(5)
    assert shown() == pytest.approx(400, rel=0.2)

"""A slow link says that it serves only if it admits orders."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.monitor.overview import SERVING, assess
from tests.monitor.test_overview import PAIR
from tests.support.virtual import key, link


def shown(cluster):
    return assess(PAIR, {node: cluster.inspect(node) for node in "ab"}).links[0]


@pytest.mark.parametrize("ends", ["ab", "ba"])
@pytest.mark.parametrize(
    ("delay_ms", "sync_ms", "admits"),
    [(400, 0, True), (100, 300, True), (700, 0, False), (2000, 0, False), (200, 400, False)],
)
def test_a_slow_link_admits_easy_orders_or_is_down_until_it_is_quick(
    ends, delay_ms, sync_ms, admits
):
    cluster, orders, views = Cluster([link()], seed=1), [], []
    cluster.inject("delay", "a:b", 60, delay_ms)
    for node in "ab" if sync_ms else "":
        cluster.inject("disk_slow", node, 60, sync_ms)
    for _ in range(25):
        terms = replace(key(1, 3_600_000), confidence=0.01)
        orders.append(cluster.app(ends[0]).order(ends[1], terms))
        cluster.run(1)
        views.append(shown(cluster))
    assert any(order.chance for order in orders[15:]) == admits
    assert {view.state in SERVING for view in views[15:]} == {admits}
    assert admits or any("too slow" in view.why for view in views[15:])
    cluster.run(45)
    assert shown(cluster).state in SERVING


@pytest.mark.parametrize("restarted", "ab")
def test_an_idle_link_recovers_although_no_operator_asks(restarted):
    def states():
        ends = cluster.nodes.values()
        return {state for end in ends for state in end.node.link_states(end.now()).values()}

    cluster = Cluster([link()], seed=1)
    cluster.inject("delay", "a:b", 8, 520)
    cluster.inject("kill", restarted, for_s=0.1)
    cluster.run(7)
    assert "down" in states()
    cluster.run(6)
    assert states() == {"idle"}


@pytest.mark.parametrize("ends", ["ab", "ba"])
@pytest.mark.parametrize("sync_ms", [300, 900])
def test_a_link_whose_disk_makes_it_refuse_every_order_is_not_well(ends, sync_ms):
    cluster = Cluster([link()], seed=1)
    cluster.inject("disk_slow", "a", 40, sync_ms)
    for _ in range(15):
        order = cluster.app(ends[0]).order(ends[1], key(1, 200))
        cluster.run(2)
    assert order.declined
    view = shown(cluster)
    assert view.state not in SERVING and "disk" in view.why
    cluster.run(60)
    assert shown(cluster).state == "idle"


def test_hopeless_orders_leave_a_link_well():
    cluster = Cluster([link()], seed=1)
    for _ in range(15):
        cluster.app("a").order("b", key(10_000, 200))
        cluster.run(2)
    assert shown(cluster).state == "idle"

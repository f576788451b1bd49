"""Where monitoring, drains, usage and upgrades still fall short. Each is a known issue."""

from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.link.usage import meter
from entlink.storage import shelf
from tests.support.open_bugs import fails_if
from tests.support.virtual import key, link
from tests.virtual.test_usage import DAY_NS, fulfil, total


@fails_if("is_too_slow", "no state stands for a round trip that admits nothing")
def test_a_slow_link_admits_an_easy_order_or_says_that_it_does_not_serve(is_too_slow):
    cluster, orders = Cluster([link()], seed=1), []
    cluster.inject("delay", "a:b", 600, 700 if is_too_slow else 100)
    states = []
    for _ in range(25):
        orders.append(cluster.app("a").order("b", replace(key(1, 3_600_000), confidence=0.01)))
        cluster.run(1)
        states.append(cluster.inspect("a").links[0].state)
    serving = sum(state in ("idle", "busy", "overloaded") for state in states[15:])
    assert any(order.chance for order in orders[15:]) or serving <= 5


@fails_if("clock_jumps", "the lead opens a new day on its own clock's word")
def test_usage_keeps_the_orders_of_the_last_minute(monkeypatch, clock_jumps):
    monkeypatch.setattr(shelf, "MAX_UNWRITTEN_BYTES", 0)
    monkeypatch.setattr(meter, "KEPT_DAYS", 4)
    cluster = Cluster([link()], seed=1)
    for day in range(6):
        cluster.nodes["a"].skews_ns[:] = [day * DAY_NS * clock_jumps]
        fulfil(cluster)
        cluster.run(5)
    assert total(cluster, "a").fulfilled == 6

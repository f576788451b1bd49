"""A node keeps nothing for an application that it no longer has."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.growth import census
from tests.support.virtual import ONE_PAIR, key, link

BY_APPLICATION = (
    "Clients._wildcards",
    "Lags._apps",
    "Lags.by_app",
    "Placing._by_flow",
    "Tally._refusals",
    "Waits._by_app",
)


def test_removed_applications_leave_no_rows_behind():
    passing = [f"passing{number}" for number in range(20)]
    cluster = Cluster([link("a", "b")], ["app", *passing], seed=1, retention_s=5)
    for name in passing:
        app = cluster.app("a", name)
        for terms in (ONE_PAIR, Terms("keep", 1, 0.999, 100), Terms("measure", 500, 0.85, 20_000)):
            order = app.order("b", terms)
            cluster.run(0.03)
        app.cancel(order)
        cluster.run(0.1)
    cluster.reload("a", without=passing)
    cluster.run(15)
    objects, _ = census(cluster.nodes["a"].node)
    assert {table: objects[table] for table in BY_APPLICATION if objects[table] >= 20} == {}


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize(
    "terms",
    [
        Terms("keep", 8, 0.85, 3_100_000, together=True, hold_ms=5, period_ms=100, periods=30_000),
        key(700_000, 3_000_000),
    ],
    ids=["standing", "measured"],
)
def test_their_orders_give_up_their_part_of_the_link(node, terms):
    cluster = Cluster([link()], ["app", "old"], seed=1)

    def refusal():
        return cluster.app("a").ask(wire.GetQuote, peer="b", terms=terms).quote.reason

    orders = [cluster.app("a", "old").order("b", terms) for _ in range(3)]
    cluster.run(2)
    assert refusal() is not None
    cluster.reload(node, without=["old"])
    cluster.run(6)
    found = cluster.operator("b").ask(wire.LookUp, order=orders[0].name)
    assert (refusal(), found.state, found.reason) == (None, "failed", "cancelled")


@pytest.mark.parametrize("node", "ab")
def test_their_orders_are_cancelled_though_they_are_added_again_at_once(node):
    cluster = Cluster([link()], ["app", "old"], seed=1)
    order = cluster.app("a", "old").order("b", key(700_000, 3_000_000))
    cluster.run(2.5)
    cluster.reload(node, without=["old"])
    cluster.run(0.01)
    cluster.reload(node)
    cluster.run(6)
    found = cluster.operator("b").ask(wire.LookUp, order=order.name)
    assert (found.state, found.reason) == ("failed", "cancelled")

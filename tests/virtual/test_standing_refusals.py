"""A full node names each flow's next turn, and until then the client spares it further orders."""

import pytest

from entlink.lab.audit.records import CpuLoad
from entlink.lab.virtual.cluster import Cluster
from entlink.link.load import CALM
from entlink.model.time import MS, SECOND
from entlink.node.api.ordering import Ordering
from entlink.wire.peer_messages import Strain
from tests.support.virtual import ONE_PAIR, audited, link, run_to_end


@pytest.fixture
def seen(monkeypatch):
    """The names of the orders that reach a node."""
    names, place = [], Ordering.place
    monkeypatch.setattr(Ordering, "place", lambda *given: names.append(given[1]) or place(*given))
    return names


@pytest.fixture
def cluster():
    """Node `b` has asked for a long gap, and the flow has just had its turn and one refusal."""
    cluster = Cluster([link("a", "b"), link("a", "c")], seed=1)
    tell(cluster, Strain(60 * SECOND, MS))
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]
    cluster.app("a").session._holdback.lift("b")
    order = cluster.app("a").order("b", ONE_PAIR)
    cluster.run(0.01)
    assert order.declined.cause == "cpu"
    return cluster


def tell(cluster, strain):
    node = cluster.nodes["a"]
    node.post(lambda: node.node.links.get("a:b").end.ration.peer_says(strain, node.now()))
    cluster.run(0)


def test_a_flood_does_not_reach_the_node_which_still_counts_every_refusal(cluster, seen):
    orders = []
    for _ in range(200):
        orders.append(cluster.app("a").order("b", ONE_PAIR))
        cluster.run(0.01)
    assert {(order.declined.reason, order.declined.cause) for order in orders} == {
        ("overloaded", "cpu")
    }
    assert not seen and all(order.declined.retry_after_ms <= 2001 for order in orders)
    cluster.run(14)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]
    (series,) = cluster.nodes["a"].node.links.get("a:b").tally.setbacks.values()
    assert series.count == 1 + len(orders)
    pretended = CpuLoad(0, cluster.loop.now, 1, ("b",), is_foreign=True)  # as `tell` has it
    cluster.history.append(pretended)
    audited(cluster)


def test_orders_for_another_peer_go_through(cluster):
    assert run_to_end(cluster, cluster.app("a").order("c", ONE_PAIR)) == ["fulfilled"]


def test_an_id_that_may_have_been_admitted_is_put_to_the_node(cluster):
    app = cluster.app("a")
    fresh = app.session.place("b", "app", ONE_PAIR, app.now())
    repeat = app.session.place("b", "app", ONE_PAIR, app.now(), id="old", may_repeat=True)
    assert fresh.declined and not repeat.declined
    assert app.session.data_to_send().count(b'"type":"order"') == 1


def test_the_end_of_the_gap_ends_the_wait(cluster):
    tell(cluster, CALM)
    cluster.run(0.01)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]

"""A refusal for `cpu` stands for a time, in which the client spares its node further orders."""

import pytest

from entlink.lab.audit.records import CpuLoad
from entlink.lab.virtual.cluster import Cluster
from entlink.link.load import CALM
from entlink.model.time import SECOND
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
    """Node `b` has asked for a long gap, and `a` has just refused an order for that."""
    cluster = Cluster([link("a", "b"), link("a", "c")], seed=1)
    tell(cluster, Strain(60 * SECOND))
    order = cluster.app("a").order("b", ONE_PAIR)
    cluster.run(0.01)
    assert order.declined.cause == "cpu"
    return cluster


def tell(cluster, strain):
    node = cluster.nodes["a"]
    node.node.links.get("a:b").end.ration.peer_says(strain, node.now())


def test_a_flood_hardly_reaches_the_node_which_still_counts_every_refusal(cluster, seen):
    orders = []
    for pause_s in [0.01] * 199 + [1.1, 0.01]:
        tell(cluster, Strain(60 * SECOND))
        orders.append(cluster.app("a").order("b", ONE_PAIR))
        cluster.run(pause_s)
    assert {(order.declined.reason, order.declined.cause) for order in orders} == {
        ("overloaded", "cpu")
    }
    assert len(seen) <= 5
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


def test_a_brief_gap_leaves_only_a_brief_refusal(cluster):
    tell(cluster, CALM)
    cluster.run(0.3)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]

"""One application cannot read, cancel or take another's order."""

import pytest

from entlink.client import events
from entlink.client.stream import Cursor
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Reason, Terms
from entlink.model.physics import Z
from entlink.wire import client_messages as wire
from tests.support.virtual import ONE_PAIR, delivered, key, link, run_to_end

PEER = {"a": "b", "b": "a"}


@pytest.fixture
def cluster():
    return Cluster([link()], ("owner", "other"), seed=1)


@pytest.fixture
def order(cluster):
    order = cluster.app("a", "owner").order("b", key(1000), id="key")
    cluster.run_until(lambda: order.chance)
    return order


def assert_undisturbed(cluster, order):
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert len(delivered(cluster, "a", order)) == len(delivered(cluster, "b", order)) == 1000


@pytest.mark.parametrize("node", "ab")
def test_it_looks_like_an_order_that_does_not_exist(cluster, order, node):
    other = cluster.app(node, "other")
    for name in (order.name, "a/owner/no-such-order"):
        status = other.ask(wire.LookUp, order=name)
        assert status == wire.Status(name, "unknown", status.ref)
    assert cluster.app(node, "owner").ask(wire.LookUp, order=order.name).state == "running"
    assert other.ask(wire.Inspect).code == "denied"


@pytest.mark.parametrize("node", "ab")
def test_it_cannot_be_cancelled(cluster, order, node):
    assert isinstance(cluster.app(node, "other").ask(wire.Cancel, order=order.name), wire.Error)
    assert_undisturbed(cluster, order)


def test_its_receiver_and_the_operator_can_cancel_it(cluster):
    for canceller in (cluster.app("b", "owner"), cluster.operator("a"), cluster.operator("b")):
        order = cluster.app("a", "owner").order("b", key(1000))
        cluster.run(0.1)
        assert isinstance(canceller.ask(wire.Cancel, order=order.name), wire.Ok)
        assert run_to_end(cluster, order) == ["failed: cancelled"]


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("who", ["other", "operator"])
def test_its_stream_cannot_be_taken_or_acknowledged(cluster, order, node, who):
    thief = cluster.operator(node) if who == "operator" else cluster.app(node, who)
    seen = thief.watch()
    thief.post(lambda: thief.session.accept(["*"], thief.now()))
    thief.post(lambda: thief.session.resume(Cursor(order.name, PEER[node], 500), thief.now()))
    assert_undisturbed(cluster, order)
    assert not any(isinstance(e, events.PairsReported | events.OrderIncoming) for e in seen)


def test_the_same_id_is_another_order(cluster, order):
    namesake = cluster.app("a", "other").order("b", key(10), id="key")
    assert run_to_end(cluster, namesake) == ["fulfilled"]
    assert_undisturbed(cluster, order)


def test_a_receiver_gets_only_the_orders_that_it_accepts(cluster):
    order = cluster.app("a", "other").order("b", ONE_PAIR, receiver="owner")
    run_to_end(cluster, order)
    assert order.declined.reason == Reason.NOT_ACCEPTING


@pytest.mark.parametrize("node", "ab")
def test_its_qubits_cannot_be_measured_or_released(cluster, node):
    run_to_end(cluster, cluster.app("a", "owner").order("b", Terms("keep", 1, 0.9, 500, True, 900)))
    ((pair, _, _),) = delivered(cluster, node)
    measure, other = [wire.Measurement(pair, Z)], cluster.app(node, "other")
    other.post(lambda: other.session.release([pair], other.now()))
    assert other.ask(wire.Operate, actions=measure).results == [None]
    assert cluster.app(node, "owner").ask(wire.Operate, actions=measure).results in ([0], [1])

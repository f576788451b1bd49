"""Cancelling an order that was never admitted."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.wire import client_messages as wire
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import key, link, run_to_end

PEER = {"a": "b", "b": "a"}


@pytest.fixture
def cluster():
    return Cluster([link()], ("raw", "other"), seed=1)


def order(client, peer, id="o", **changes):
    fields = {"peer": peer, "receiver": "raw", "submitted": client.cluster.loop.now}
    return client.line("order", id=id, terms=terms(**changes), **fields)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("reason", ["fidelity_unreachable", "no_such_link"])
def test_a_cancel_that_crosses_the_refusal_succeeds(cluster, node, reason):
    client = RawClient(cluster, node, "raw")
    hopeless = order(client, "z" if reason == "no_such_link" else PEER[node], min_fidelity=0.999)
    client.write(hopeless + client.line("cancel", ref=1, order=f"{node}/raw/o"))
    cluster.run(0.1)
    refused, answer = client.events[-2:]
    assert refused["quote"]["reason"] == reason
    assert answer == {"type": "ok", "ref": 1, "unknown": True, "asked": [PEER[node]]}


@pytest.mark.parametrize(("id", "answer"), [("raw~1", "ok"), ("raw-1", "busy"), ("o", "busy")])
def test_a_cancel_after_a_refusal_does_not_wait_for_a_silent_lead(cluster, id, answer):
    """Another client may have used an ID that does not start with this client's."""
    client = RawClient(cluster, "b", "raw")
    cluster.inject("pause", "a", for_s=60)
    assert client.answer_to(order(client, "a", id))["quote"]["reason"] == "link_down"
    told = client.answer_to(client.line("cancel", ref=1, order=f"b/raw/{id}"))
    assert told.get("code", told["type"]) == answer


def test_only_those_who_may_see_a_refusal_learn_of_it_by_cancelling(cluster):
    client = RawClient(cluster, "a", "raw")
    assert client.answer_to(order(client, "b", min_fidelity=0.999))["type"] == "refused"
    assert cluster.app("a", "other").ask(wire.Cancel, order="a/raw/o").code == "invalid"
    assert isinstance(cluster.operator("a").ask(wire.Cancel, order="a/raw/o"), wire.Ok)
    assert cluster.operator("a").ask(wire.Cancel, order="a/raw/mistyped").code == "invalid"


def test_a_node_that_has_lost_its_disk_does_not_claim_to_have_cancelled(cluster):
    running = cluster.app("a", "raw").order("b", key(4000))
    cluster.run_until(lambda: running.chance)
    cluster.inject("pause", "b", for_s=3)
    cluster.inject("kill_app", "a/raw", for_s=60)
    cluster.inject("wipe", "a", for_s=0.1)
    cluster.run(1)
    client = RawClient(cluster, "a", "raw")
    assert client.answer_to(client.line("cancel", ref=1, order=running.name))["code"] == "busy"


def test_a_receiver_can_cancel_an_order_that_its_node_has_yet_to_learn_of_again():
    cluster = Cluster([link()], ("app", "raw"))
    order = cluster.app("a", "raw").order("b", key(100_000, deadline_ms=3_600_000))
    cluster.run(0.5)
    cluster.inject("pause", "a", for_s=2)
    cluster.inject("kill_app", "b/raw", for_s=5)
    cluster.inject("wipe", "b", for_s=0)
    cluster.run(0.5)
    receiver = RawClient(cluster, "b", "raw")
    assert receiver.answer_to(receiver.line("cancel", ref=1, order=order.name))["type"] == "ok"
    assert run_to_end(cluster, order) == ["failed: cancelled"]

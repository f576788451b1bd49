"""Bits flip on a node's disk. It mends itself from its peer, and is never wrong meanwhile."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from tests.support.disks import acknowledged, copy_disks, restart
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import audited, key, link, run_to_end

ORDERS = 400
PEER = {"a": "b", "b": "a"}


@pytest.fixture(scope="module")
def past():
    """Both disks after many orders from each end, of which most are in the archive."""
    cluster, names = Cluster([link()], seed=1), []
    for number in range(ORDERS):
        node = "ab"[number % 2]
        order = cluster.app(node).order(PEER[node], key(1), id=str(number))
        assert run_to_end(cluster, order) == ["fulfilled"]
        names.append(order.name)
    cluster.run(20)
    return copy_disks(cluster), names


@pytest.fixture
def cluster(past, request):
    cluster = Cluster([link()], seed=request.node.callspec.params.get("seed", 0))
    restart(cluster, past[0])
    cluster.run(2)
    return cluster


def look_up(client, name):
    """The first answer that is not `catching_up`, which must come soon."""
    for _ in range(20):
        answer = client.answer_to(client.line("look_up", ref=1, order=name))
        if answer.get("state") != "catching_up":
            return answer.get("state") or answer["message"]
        client.cluster.run(0.1)
    raise TimeoutError(name)


def states(cluster, node, names):
    client = RawClient(cluster, node, "app")
    found = [look_up(client, name) for name in names]
    assert not client.closed
    return found


@pytest.mark.parametrize("stopped", [False, True])
@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("seed", range(10))
def test_every_order_is_still_known(cluster, past, seed, node, stopped):
    if stopped:
        cluster.inject("kill", node, for_s=0.1)
    cluster.inject("rot", node, for_s=0, value=(1, 30)[seed % 2])
    cluster.run(0.3)
    assert states(cluster, node, past[1]) == ["fulfilled"] * ORDERS

    cluster.run(70)  # for a checkpoint, after which its disk alone must do
    restart(cluster, {node: copy_disks(cluster)[node], PEER[node]: None})
    cluster.run(1)
    assert states(cluster, PEER[node], past[1]) == ["fulfilled"] * ORDERS


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("seed", range(3))
def test_no_retry_places_a_damaged_order_again(cluster, past, seed, node):
    cluster.inject("rot", node, for_s=0, value=100)
    client, own = RawClient(cluster, node, "app"), [n for n in past[1] if n[0] == node]
    for name in own:
        placing = {"id": name.split("/")[2], "receiver": "app", "submitted": cluster.loop.now}
        client.send("order", peer=PEER[node], terms=terms(pairs=1), **placing)
        client.send("resume", order=name, peer=PEER[node], through=1)
        client.send("cancel", ref=1, order=name)
    cluster.run(3)
    assert [event["state"] for event in client.of_type("status")] == ["fulfilled"] * 2 * len(own)
    assert len(client.of_type("ok")) == len(own) and not client.closed


@pytest.mark.parametrize("node", "ab")
def test_a_running_order_outlives_the_repair(cluster, past, node):
    order = acknowledged(cluster, "a", "b", key(1000))
    cluster.inject("rot", node, for_s=0, value=30)
    assert states(cluster, node, past[1]) == ["fulfilled"] * ORDERS
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


@pytest.mark.parametrize("seed", range(3))
def test_an_order_that_is_damaged_at_both_ends_is_said_to_be_so(cluster, past, seed):
    cluster.inject("rot", "*", for_s=0, value=200)
    for node in "ab":
        found = states(cluster, node, past[1])
        assert set(found) == {"fulfilled", "both nodes' records of this order cannot be read"}
        assert found.count("fulfilled") > 0.8 * ORDERS
    assert run_to_end(cluster, cluster.app("a").order("b", key(1))) == ["fulfilled"]

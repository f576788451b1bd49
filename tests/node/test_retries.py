"""An order's retry gets the answer that the order got."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import link


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
@pytest.mark.parametrize("reconnects", [False, True])
def test_a_refusal_stands_for_a_retry_but_not_for_a_new_submission(node, peer, reconnects):
    cluster = Cluster([link()], ("app", "raw"))
    client = RawClient(cluster, node, "raw")
    cluster.inject("dark", "a:b", for_s=0.8)
    cluster.run(0.7)
    order = {"id": "o", "peer": peer, "receiver": "raw", "terms": terms()}
    submitted = cluster.loop.now
    refused = client.answer_to(client.line("order", submitted=submitted, **order))
    assert refused["quote"]["reason"] == "link_dark"

    cluster.run(0.5)
    if reconnects:
        client = RawClient(cluster, node, "raw")
    assert client.answer_to(client.line("order", submitted=submitted, **order)) == refused
    anew = client.answer_to(client.line("order", submitted=cluster.loop.now, **order))
    assert anew["type"] == "acknowledged"


@pytest.mark.parametrize("peers", ["ac", "ca"])
def test_one_id_placed_with_two_peers_at_once_makes_one_order(peers):
    cluster = Cluster([link("a", "b"), link("b", "c")], ("app", "raw"))
    clients = [RawClient(cluster, "b", "raw", client=peer) for peer in peers]
    cluster.run(0.1)
    for client, peer in zip(clients, peers, strict=True):
        now = cluster.loop.now
        client.send("order", id="o", peer=peer, receiver="raw", terms=terms(), submitted=now)
        cluster.run(0.0001)
    cluster.run(0.1)
    first, second = clients
    assert len(first.of_type("acknowledged")) == 1
    assert [refused["quote"]["reason"] for refused in second.of_type("refused")] == ["id_in_use"]

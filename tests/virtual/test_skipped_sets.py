"""Before a stop or a move, standing orders miss their periods, so that no set loses its qubits."""

from random import Random

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.runtime import leaving
from entlink.wire import client_messages as wire
from tests.support.virtual import audited, delivered, link, run_to_end


def in_use(cluster, node):
    report = cluster.inspect(node)
    return leaving.obstacles(report, is_move=False) + leaving.standing_sets(report)


@pytest.mark.parametrize("seed", range(30))
def test_a_node_that_skips_sets_comes_to_rest_and_spoils_none(seed):
    rng = Random(seed)
    (node, _), (requester, receiver) = rng.sample("ab", 2), rng.sample("ab", 2)
    cluster = Cluster([link()], seed=seed)
    orders = [
        cluster.app(requester).order(receiver, Terms.standing(1, 0.5, ms, 40, hold_ms=ms))
        for ms in (200, 230)
    ]
    cluster.run(rng.uniform(1, 2))
    assert all(order.chance for order in orders)
    since = cluster.loop.now
    cluster.operator(node).ask(wire.Drain, **{rng.choice(("skip_sets", "pause")): True})
    while in_use(cluster, node):
        cluster.run(0.002)
        assert cluster.loop.now < since + 1e9
    had = len(delivered(cluster, requester))
    for _ in range(100):
        cluster.run(0.02)
        assert not any(cluster.inspect(each).links[0].held_qubits for each in "ab")
    assert len(delivered(cluster, requester)) == len(delivered(cluster, receiver)) == had
    cluster.operator(node).ask(wire.Drain, draining=False)
    cluster.history.append(records.Fault(since, cluster.loop.now, "drain_link", "a:b"))
    run_to_end(cluster, *orders)
    assert len(delivered(cluster, requester)) > had + 30
    assert not any(order.void for order in orders)
    audited(cluster)


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_it_does_not_wait_for_the_sets_of_a_dead_neighbour(node, peer):
    cluster = Cluster([link()])
    cluster.app(node).order(peer, Terms.standing(1, 0.5, 200, 400, hold_ms=5))
    cluster.run(1)
    cluster.inject("kill", peer, for_s=60)
    cluster.operator(node).ask(wire.Drain, skip_sets=True)
    assert in_use(cluster, node)
    for _ in range(30):
        cluster.run(0.1)
        left = in_use(cluster, node)
    assert not left

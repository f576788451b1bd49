"""Before a stop or a move, standing orders miss their periods, so that no set loses its qubits."""

from random import Random

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.runtime import leaving
from entlink.wire import client_messages as wire
from tests.support.virtual import audited, delivered, link, run_to_end
from tests.virtual.test_archive_copy import end_of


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


@pytest.mark.parametrize("node", "ab")
def test_a_set_that_is_on_its_way_when_the_drain_begins_is_awaited_and_arrives_whole(node):
    """The drain begins at each point of a period in turn, and the node stops once it may."""
    for step in range(40):
        cluster = Cluster([link()], seed=step)
        cluster.inject("delay", "a:b", for_s=10, value=4)
        order = cluster.app("a").order("b", Terms.standing(2, 0.5, 100, 20, hold_ms=30))
        cluster.run(0.5 + step * 0.0025)
        cluster.operator(node).ask(wire.Drain, skip_sets=True)
        while in_use(cluster, node):
            cluster.run(0.0005)
        for _ in range(40):
            assert not any(end_of(cluster, each).qubits.by_pair for each in "ab"), step
            cluster.run(0.005)
        record = end_of(cluster, "a").book.open[order.name].record
        assert not any(cursor.lost for cursor in record.cursors), step

"""A link is called down only when a part has been asked in vain for long."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.link import troubles
from entlink.model.orders import Terms
from tests.support.virtual import audited, link, run_to_end

HASTY = Terms("keep", 1, 0.9, 200, hold_ms=1)
PATIENT = Terms("keep", 1, 0.9, 5000, hold_ms=1)
OF_NODES = [("pause", "a"), ("pause", "b"), ("cut", "a:b")]
SILENCES = [*OF_NODES, ("pause_station", "a:b")]


def order_for(cluster, seconds, terms=HASTY):
    orders = []
    for _ in range(round(seconds / 0.05)):
        orders += [cluster.app(node).order(peer, terms) for node, peer in ("ab", "ba")]
        cluster.run(0.05)
    return orders


def refusals(orders):
    return {(order.declined.reason, order.declined.cause) for order in orders if order.declined}


@pytest.mark.parametrize(("action", "target"), SILENCES)
def test_a_short_silence_is_a_delay(action, target):
    cluster = Cluster([link()], seed=1)
    cluster.inject(action, target, for_s=0.5)
    orders = order_for(cluster, 1)
    run_to_end(cluster, *orders)
    assert ("overloaded", "delay") in refusals(orders)
    assert {reason for reason, _ in refusals(orders)} == {"overloaded"}
    assert orders[-1].outcome.fulfilled
    audited(cluster)


@pytest.mark.parametrize(("action", "target"), SILENCES)
def test_a_long_silence_is_a_link_that_is_down(action, target):
    cluster = Cluster([link()], seed=1)
    cluster.inject(action, target, for_s=3)
    order_for(cluster, 1.1)
    assert refusals(order_for(cluster, 1)) == {("link_down", None)}


@pytest.mark.parametrize(("action", "target"), OF_NODES)
def test_a_patient_order_outwaits_a_short_silence(action, target):
    cluster = Cluster([link()], seed=1)
    cluster.inject(action, target, for_s=0.4)
    assert set(run_to_end(cluster, *order_for(cluster, 0.35, PATIENT))) == {"fulfilled"}


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
@pytest.mark.parametrize("pause_s", [2, 30])
def test_a_nodes_own_pause_is_not_held_against_its_peer(node, peer, pause_s):
    cluster = Cluster([link()], seed=1)
    process = cluster.nodes[node]
    end = process.node.links.get("a:b").end
    cluster.app(node).order(peer, HASTY)
    cluster.run_until(lambda: end.peer.backlog)
    end.peer.probe()
    end.peer.transmit(process.now(), [])
    assert troubles.of_link(end, process.now() + pause_s * 10**9) is None


def test_an_earlier_pause_does_not_make_a_cut_look_like_a_lack_of_cpu():
    cluster = Cluster([link()], seed=1)
    lead = cluster.nodes["a"]
    lead.post(lambda: lead.node.load.note_long_step(40_000_000, lead.now()))
    cluster.inject("cut", "a:b", for_s=0.5)
    assert refusals(order_for(cluster, 0.45)) == {("overloaded", "delay")}

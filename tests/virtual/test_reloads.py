"""Links and applications are taken away and given back, whatever the nodes are doing."""

from random import Random

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, copy_disks, restart
from tests.support.hostile import Hostile
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import ONE_PAIR, key, link, run_to_end

EITHER_END = pytest.mark.parametrize("node", "ab")


def fulfil(cluster, then_s=40):
    order = cluster.app("a").order("b", ONE_PAIR)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(then_s)
    return order


def states(cluster, order):
    return [cluster.operator(node).ask(wire.LookUp, order=order.name).state for node in "ab"]


def with_a_past(**options):
    """A link that has been through several epochs."""
    cluster = Cluster([link()], seed=1, **options)
    for _ in range(3):
        cluster.inject("kill", "b", for_s=0.1)
        cluster.run(1)
    return cluster


def remove_link(cluster):
    for node in "ab":
        cluster.reload(node, without=["a:b"])
    cluster.run(1)


def add_link(cluster):
    for node in "ab":
        cluster.reload(node)
    cluster.run(5)


@EITHER_END
def test_an_old_disk_catches_up_on_a_link_that_was_added_again(node):
    cluster = with_a_past()
    before = fulfil(cluster)
    remove_link(cluster)
    add_link(cluster)
    old = copy_disks(cluster)[node]
    after = fulfil(cluster)
    restart(cluster, {node: old})
    cluster.run(3)
    assert states(cluster, before) == states(cluster, after) == ["fulfilled"] * 2


@EITHER_END
def test_a_disk_from_before_both_were_emptied_catches_up(node):
    cluster = with_a_past()
    fulfil(cluster)
    old = copy_disks(cluster)[node]
    restart(cluster, {"a": None, "b": None})
    cluster.run(3)
    order = fulfil(cluster)
    restart(cluster, {node: old})
    cluster.run(3)
    assert states(cluster, order) == ["fulfilled"] * 2


@EITHER_END
@pytest.mark.parametrize("past_ends_by", ["removal", "wipe"])
def test_what_an_earlier_history_has_pruned_ends_no_running_order(node, past_ends_by):
    cluster = with_a_past(retention_s=5)
    for _ in range(3):
        fulfil(cluster, then_s=70)
    old = copy_disks(cluster)[node]
    if past_ends_by == "wipe":
        restart(cluster, {"a": None, "b": None})
        cluster.run(3)
    else:
        remove_link(cluster)
        add_link(cluster)
    order = acknowledged(cluster, "a", "b", key(2000))
    restart(cluster, {node: old})
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_finished_orders_outlive_a_start_without_their_link():
    cluster = with_a_past()
    fulfil(cluster, then_s=70)
    order = fulfil(cluster, then_s=20)
    cluster.inject("kill", "*", for_s=0.5)
    remove_link(cluster)
    cluster.run(70)
    add_link(cluster)
    assert states(cluster, order) == ["fulfilled"] * 2


@ENDS
@EITHER_END
def test_a_restart_revives_no_order_that_ended_with_its_link(requester, receiver, node):
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, requester, receiver, key(10_000))
    remove_link(cluster)
    assert run_to_end(cluster, order) == ["failed: no_such_link"]
    add_link(cluster)
    cluster.inject("kill", node, for_s=0.1)
    cluster.run(3)
    assert states(cluster, order) == ["failed"] * 2


def test_an_application_is_removed_while_its_request_waits():
    cluster = Cluster([link()], ("app", "other"), seed=1)
    client = RawClient(cluster, "b", "other")
    cluster.run(0.1)
    cluster.inject("pause", "a", for_s=0.002)
    now = cluster.loop.now
    client.send("order", id="1", peer="a", receiver="other", submitted=now, terms=terms())
    client.send("cancel", ref=1, order="b/other/1")
    cluster.run(0.001)
    cluster.inject("pause", "b", for_s=0.005)
    cluster.run(0.004)
    cluster.reload("b", without=["other"])
    cluster.run(1)
    assert client.closed and "withdrawn" in client.events[-1]["message"]
    assert run_to_end(cluster, cluster.app("b").order("a", ONE_PAIR)) == ["fulfilled"]


@pytest.mark.parametrize("seed", range(20))
def test_no_reload_crashes_a_node_or_disturbs_another_link(seed):
    rng = Random(seed)
    cluster = Cluster([link(), link("b", "c")], ("app", "rogue"), seed=seed)
    order = acknowledged(cluster, "c", "b", key(3000))
    hostile, clients = Hostile(rng, [""]), {}
    for _ in range(400):
        node = rng.choice("ab")
        if node not in clients or clients[node].closed:
            clients[node] = RawClient(cluster, node, "rogue")
            clients[node].send("accept", ref=0, senders=["*"])
        clients[node].write(hostile.request(clients[node]))
        while clients[node].events:
            hostile.learn(clients[node].events.pop())
        if rng.random() < 0.2:
            cluster.inject("pause", rng.choice("ab"), for_s=rng.choice((0.001, 0.01)))
        if rng.random() < 0.1:
            cluster.reload(node, without=rng.choice(([], [], [], ["rogue"], ["rogue"], ["a:b"])))
        cluster.run(rng.choice((0, 0, 0.001, 0.005, 0.1)))
    assert run_to_end(cluster, order) == ["fulfilled"]
    add_link(cluster)
    later = cluster.app("a").order("b", key(10, deadline_ms=120_000))
    assert run_to_end(cluster, later, within_s=120) == ["fulfilled"]

"""A refusal for a disk's sake names it, at either end."""

import pytest

from entlink.virtual.cluster import Cluster
from tests.support.disks import copy_disks, restart
from tests.support.virtual import key, link, run_to_end

EITHER_DISK = pytest.mark.parametrize("node", "ab")


def answers(cluster, count=4):
    found = set()
    for requester, receiver in ["ab", "ba"] * count:
        order = cluster.app(requester).order(receiver, key(1, 10_000))
        run_to_end(cluster, order)
        quote = order.declined
        found.add((quote.reason, quote.cause) if quote else str(order.outcome))
        cluster.run(0.3)
    return found


@EITHER_DISK
@pytest.mark.parametrize("restarts", [False, True])
def test_a_full_disk(node, restarts):
    cluster = Cluster([link()])
    cluster.inject("disk_full", node, for_s=20)
    if restarts:
        cluster.inject("kill", node, for_s=0.1)
        cluster.run(1)
    assert answers(cluster) - {("link_down", "disk")} == {("disk_trouble", None)}
    cluster.run(21)
    assert answers(cluster) == {"fulfilled"}


@EITHER_DISK
def test_a_slow_disk(node):
    cluster = Cluster([link()])
    cluster.inject("disk_slow", node, for_s=40, value=1200)
    answers(cluster, 2)
    assert answers(cluster) == {("disk_trouble", None)}
    cluster.run(45)
    assert answers(cluster) == {"fulfilled"}


@EITHER_DISK
def test_a_node_that_dies_with_a_full_disk_is_down(node):
    cluster, other = Cluster([link()]), "ba"[node == "b"]
    cluster.inject("disk_full", node, for_s=60)
    answers(cluster, 1)
    cluster.inject("kill", node, for_s=60)
    cluster.run(15)
    order = cluster.app(other).order(node, key(1))
    run_to_end(cluster, order)
    assert (order.declined.reason, order.declined.cause) == ("link_down", None)


def test_a_lead_that_lacks_unreadable_orders_admits_no_repeat_of_them():
    cluster = Cluster([link()])
    first = cluster.app("a").order("b", key(1), id="job")
    run_to_end(cluster, first)
    cluster.run(70)
    assert any(name.startswith("archive-") for name in copy_disks(cluster)["b"])
    cluster.nodes["b"].disk.failing_reads = range(10**9)
    restart(cluster, {"a": None})
    cluster.inject("kill_app", "a", for_s=0.1)
    cluster.run(2)
    repeat = cluster.app("a").order("b", key(1), id="job")
    run_to_end(cluster, repeat)
    assert repeat.declined.reason == "catching_up"
    cluster.nodes["b"].disk.failing_reads = range(0)
    cluster.run(3)
    assert answers(cluster, 1) == {"fulfilled"}

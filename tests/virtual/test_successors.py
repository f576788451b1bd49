"""The client that last read an order keeps its place across its node's restart."""

import pytest

from entlink.client.stream import Cursor
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.wire.records import RECEIVER, REQUESTER
from tests.support.disks import acknowledged
from tests.support.virtual import key, link, recorded, run_to_end


def resumed_by(cluster, client, order, peer):
    client.player.handle = lambda _: None
    resumed = client.session.resume(Cursor(order.name, peer), client.now())
    client.nudge()
    cluster.run_until(lambda: resumed.stream.seen)
    cluster.run(0.1)


def last_client(cluster, node, order, side):
    book = cluster.nodes[node].node.links.get("a:b").end.book
    return book.find(order.name).record.seat(side).client


@pytest.mark.parametrize("lifelines", [False, True])
@pytest.mark.parametrize(("node", "peer", "side"), [("a", "b", REQUESTER), ("b", "a", RECEIVER)])
def test_an_earlier_client_that_is_back_first_only_watches(node, peer, side, lifelines):
    cluster = Cluster([link()], seed=1, timing=Timing(lifelines=lifelines))
    first = cluster.app(node)
    order = acknowledged(cluster, "a", "b", key(3000, 20_000))
    first.player.handle = lambda _: None
    cluster.run_until(lambda: order.stream.seen)
    if side == REQUESTER:
        first.session.cancel(order, first.now())
        first.nudge()
        cluster.run(0.5)
    heir = first.second_client(lambda _: None)
    resumed_by(cluster, heir, order, peer)
    named = last_client(cluster, node, order, side)
    heir.pause()
    cluster.inject("kill", node, for_s=0.1)
    cluster.run(2)
    assert last_client(cluster, node, order, side) == named


def test_a_holder_that_let_go_and_reads_the_rest_is_waited_for():
    cluster = Cluster([link()], seed=1, retention_s=10, timing=Timing(lifelines=True))
    holder = cluster.app("a")
    order = acknowledged(cluster, "a", "b", key(400, 3000))
    holder.player.handle = lambda _: None
    cluster.run_until(lambda: order.stream.seen)
    holder.session.detach(order, holder.now())
    holder.nudge()
    cluster.run(6)
    resumed_by(cluster, holder, order, "b")
    holder.pause()
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(100)
    assert not recorded(cluster, records.Void, "b")


def replaced_unawares(cluster):
    """The first receiver was cut off when the heir came. Both are paused and disconnected."""
    first = cluster.app("b")
    order = acknowledged(cluster, "a", "b", key(3000, 20_000))
    cluster.run(0.5)
    first.disconnect(0)
    first.pause()
    heir = first.second_client(lambda _: None)
    resumed_by(cluster, heir, order, "a")
    heir.disconnect(0)
    heir.pause()
    return first, heir, order


@pytest.mark.parametrize("restarted", ["", "b", "*"])
@pytest.mark.parametrize("lifelines", [False, True])
def test_a_receiver_that_never_heard_of_its_successor_leaves_it_time_to_return(
    lifelines, restarted
):
    cluster = Cluster([link()], seed=1, timing=Timing(lifelines=lifelines))
    first, heir, order = replaced_unawares(cluster)
    if restarted:
        cluster.inject("kill", restarted, for_s=0.1)
    first.resume()
    cluster.run(1 if restarted else 0.3)
    assert first.session.connected
    assert last_client(cluster, "b", order, RECEIVER) == heir.session.client_id
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert last_client(cluster, "b", order, RECEIVER) == first.session.client_id


def test_a_successor_that_lives_keeps_the_rest_of_an_order_through_a_longer_break():
    cluster = Cluster([link()], seed=1, timing=Timing(lifelines=True))
    first = cluster.app("a")
    order = acknowledged(cluster, "a", "b", key(3000, 20_000))
    first.player.handle = lambda _: None
    cluster.run_until(lambda: order.stream.seen)
    first.session.cancel(order, first.now())
    first.nudge()
    cluster.run(0.5)
    heir = first.second_client(lambda _: None)
    resumed_by(cluster, heir, order, "b")
    heir.disconnect(0)
    heir.pause()
    cluster.run(1)
    first.disconnect(0)
    cluster.run(1)
    assert last_client(cluster, "a", order, REQUESTER) == heir.session.client_id

"""A client's report of a loss is no proof, where its application may have had the pairs before."""

import pytest

from entlink.client.session import Session
from entlink.client.stream import Cursor
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Lost, Terms
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, copy_disks, restart
from tests.support.raw_client import RawClient, pair_ids
from tests.support.virtual import key, link


@pytest.fixture
def cluster():
    return Cluster([link()], seed=1)


def connect(cluster, node, client):
    raw = RawClient(cluster, node, "app", client)
    raw.answer_pings()
    return raw


def first_reader(cluster, requester, receiver, terms):
    cluster.app(receiver).kill()
    first = connect(cluster, receiver, "first")
    first.send("accept", ref=1, senders=["*/*"], max_periods=1000)
    cluster.run(0.1)
    return first, acknowledged(cluster, requester, receiver, terms)


def handed_over(client):
    lines = client.of_type("measured_pairs") + client.of_type("stored_pairs")
    return {line["position"] + index for line in lines for index in range(len(line["seqs"]))}


def returns_and_reports(cluster, order, node, *, take_over=False, accepts=False):
    """The first client connects again, and reports all that it is told is lost."""
    first = connect(cluster, node, "first")
    if accepts:
        first.send("accept", ref=1, senders=["*/*"], max_periods=1000)
    else:
        place = {"order": order.name, "peer": order.name[0], "through": 0}
        first.send("resume", **place, claim=1, take_over=take_over)
    cluster.run(3)
    ids, lines = pair_ids(first), first.of_type("lost_pairs")
    assert lines[0]["position"] == 0
    end = lines[-1]["position"] + len(lines[-1]["seqs"])
    run = {"position": 0, "count": end, "first_pair": ids[0], "last_pair": ids[end - 1]}
    first.send("ack", order=order.name, through=end, lost=[run])
    cluster.run(1)


def surely_void(cluster, order):
    status = cluster.operator(order.name[0]).ask(wire.LookUp, order=order.name)
    assert status.void
    sure = set(status.void) - set(status.void_in_doubt)
    return {position for run in sure for position in range(run.position, run.end)}


@ENDS
def test_the_only_client_may_have_had_measured_pairs_before_it_let_go(cluster, requester, receiver):
    first, order = first_reader(cluster, requester, receiver, key(400))
    cluster.run(3)
    first.send("let_go", order=order.name, peer=requester)
    cluster.run(0.1)
    restart(cluster, {receiver: None})
    cluster.run(1)
    returns_and_reports(cluster, order, receiver, take_over=True)
    assert len(handed_over(first)) == 400
    assert not surely_void(cluster, order)


@ENDS
def test_a_lost_disk_may_have_been_alone_in_knowing_a_second_client(cluster, requester, receiver):
    first, order = first_reader(cluster, requester, receiver, key(400))
    cluster.run(3)
    first.close()  # It has read nothing.
    cluster.inject("cut", f"{receiver}>{requester}", for_s=1)
    second = connect(cluster, receiver, "second")
    second.send("resume", order=order.name, peer=requester, through=0, claim=1, take_over=True)
    cluster.run(0.5)
    restart(cluster, {receiver: None})
    cluster.run(3)
    returns_and_reports(cluster, order, receiver)
    assert len(handed_over(second)) == 400
    assert not surely_void(cluster, order)


@ENDS
@pytest.mark.parametrize("is_wiped", [True, False])
def test_a_second_client_gets_no_stored_pair_that_a_lost_disk_could_hide(
    cluster, requester, receiver, is_wiped
):
    ordered = Terms("keep", 15, 0.9, 10_000, hold_ms=5)
    first, order = first_reader(cluster, requester, receiver, ordered)
    cluster.run_until(lambda: handed_over(first))
    disk = None if is_wiped else copy_disks(cluster)[receiver]
    cluster.inject("cut", f"{receiver}>{requester}", for_s=1)
    second = connect(cluster, receiver, "second")
    second.send("resume", order=order.name, peer=requester, through=0, claim=1, take_over=True)
    cluster.run(0.8)
    restart(cluster, {receiver: disk})
    cluster.run(2)
    returns_and_reports(cluster, order, receiver)
    assert not surely_void(cluster, order) & handed_over(second)


@pytest.mark.parametrize("says_so", [True, False])
def test_a_cursor_s_voids_are_sure_only_if_it_says_so(cluster, says_so):
    """A cursor of 0.3.0 does not."""
    order, app = acknowledged(cluster, "a", "b", key(4000)), cluster.app("a")
    saved = {"order": order.name, "peer": "b", "void": (Lost(0, 2, "x", "y"),)}
    cursor = Cursor(**saved, void_in_doubt=()) if says_so else Cursor(**saved)
    resumed = Session(app.credential, "heir").resume(cursor, 0)
    assert resumed.cursor.void_in_doubt == (() if says_so else cursor.void)


@ENDS
@pytest.mark.parametrize("comes_by", ["resume", "accept"])
def test_the_only_client_may_have_had_sets_before_it_let_go(cluster, requester, receiver, comes_by):
    first, order = first_reader(cluster, requester, receiver, Terms.standing(2, 0.8, 100, 100))
    cluster.run_until(lambda: handed_over(first))
    cluster.inject("cut", f"{receiver}>{requester}", for_s=0.5)
    first.send("ack", order=order.name, through=2)
    first.send("let_go", order=order.name, peer=requester)
    cluster.run(0.01)
    restart(cluster, {receiver: None})
    cluster.run(2)
    returns_and_reports(cluster, order, receiver, take_over=True, accepts=comes_by == "accept")
    assert not surely_void(cluster, order) & handed_over(first)

"""What waits for a link that is away never costs a client its connection, or its last words."""

import pytest

from entlink.client.unrecorded import Unrecorded
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.node.api import parking
from entlink.wire import client_messages as wire
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import link
from tests.virtual.test_hub_as_one_node import node_of
from tests.virtual.test_workers import HUB

ROOM = 40


@pytest.fixture(params=["catching up", "cut off"])
def cluster(request):
    """Node b is away for 10 s."""
    cluster = Cluster([link()], seed=1)
    cluster.run(1)
    cluster.inject("kill", "b", for_s=10)
    if request.param == "catching up":
        cluster.inject("kill", "a", for_s=0)
    cluster.run(3)
    return cluster


@pytest.fixture(params=[("MAX_PARKED", ROOM), ("MAX_PARKED_BYTES", 700 * ROOM)], ids=str)
def little_room(request, monkeypatch):
    monkeypatch.setattr(parking, *request.param)


def failed(client, number):
    client.send("verdict", order=f"a/app/{number}", peer="b", outcome="failed")


def test_the_excess_is_shed_until_the_peer_is_back(cluster, little_room):
    client = RawClient(cluster, "a", "app")
    for number in range(5 * ROOM):
        failed(client, number)
    cluster.run(1)
    assert client.answer_to(client.line("sync", ref=1))["behind"] == ["b"]
    assert client.answer_to(client.line("cancel", ref=2, order="a/app/0"))["code"] == "busy"
    (queue,) = cluster.nodes["a"].node.links.parking.orders.values()
    assert not client.closed and 0 < len(queue.by_order) <= ROOM
    cluster.run(10)
    assert client.closed and "repeat" in client.of_type("error")[-1]["message"]
    assert not cluster.nodes["a"].node.links.parking.orders


def test_the_library_has_every_verdict_recorded_in_the_end(little_room):
    cluster = Cluster([link()], seed=1)
    cluster.run(1)
    app, told = cluster.app("a"), cluster.app("a").watch()
    cluster.inject("kill", "b", for_s=10)
    cluster.inject("pause", "a", for_s=1.5)
    for _ in range(5 * ROOM):
        app.order("b", Terms("keep", 1, 0.9, 200))
    cluster.run(1)
    cluster.inject("kill", "a", for_s=0)
    cluster.run(1)
    told.clear()
    cluster.run(5)
    assert app.session.connected and not (told or app.session.settled)
    cluster.run(10)
    assert app.session.settled


def test_a_report_that_is_handed_in_again_takes_no_more_room(cluster):
    app, name = cluster.app("a"), "a/app/1"
    verdict = wire.Verdict(name, "b", "failed", client="gone", now=0)
    reports = [Unrecorded(name, "b", "a/app", wire.Ack(name, 1, now=0), verdict=verdict)]
    for _ in range(20):
        app.post(lambda: app.session.hand_in(reports, app.now()))
        cluster.run(0.1)
    (queue,) = cluster.nodes["a"].node.links.parking.orders.values()
    assert len(queue.by_order[name]) <= 2 and app.session.still_unrecorded(reports)


def test_a_hub_serves_its_other_links_meanwhile(little_room):
    cluster = node_of(workers=3)
    cluster.run(1)
    cluster.inject("kill", "z", for_s=10)
    client = RawClient(cluster, HUB, "app")
    for number in range(5 * ROOM):
        client.send("verdict", order=f"{HUB}/app/{number}", peer="z", outcome="failed")
    cluster.run(1)
    assert client.answer_to(client.line("sync", ref=1))["behind"] == ["z"]
    line = client.line("get_quote", ref=2, peer="a", terms=terms())
    assert client.answer_to(line)["ref"] == 2 and not client.closed
    cluster.run(10)
    assert client.closed and "repeat" in client.of_type("error")[-1]["message"]

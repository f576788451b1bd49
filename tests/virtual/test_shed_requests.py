"""What waits for a link that is away never costs a client its connection, or its last words."""

from collections import Counter

import pytest

from entlink.client.unrecorded import Unrecorded
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.node.api import agenda, parking
from entlink.wire import client_messages as wire
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import link, run_to_end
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


def handled_at(cluster):
    """The time and name of each parked request that node a handles from now on."""
    lot, seen = cluster.nodes["a"].node.links.parking, []

    def handle(connection, request, now, arrived, inner=lot.handle):
        seen.append((now, request.order))
        inner(connection, request, now, arrived)

    lot.handle = handle
    return seen


@pytest.mark.parametrize("hangs_up", [False, True])
def test_a_peers_return_is_worked_off_in_slices(cluster, hangs_up):
    client, seen = RawClient(cluster, "a", "app"), handled_at(cluster)
    for number in range(2000):
        failed(client, number)
    cluster.run(1)
    if hangs_up:
        client.close()
    cluster.run(10)
    assert len({name for _, name in seen}) == 2000
    assert max(Counter(at for at, _ in seen).values()) <= 2 * agenda.MOST_AWAKE
    assert hangs_up or len(client.of_type("recorded")) == 2000
    assert not cluster.nodes["a"].node.links.parking.orders


def test_one_applications_backlog_keeps_no_other_waiting():
    cluster = Cluster([link()], ("app", "modest"), seed=1)
    cluster.run(1)
    cluster.inject("kill", "b", for_s=5)
    cluster.run(2)
    flood, modest = RawClient(cluster, "a", "app"), RawClient(cluster, "a", "modest")
    for number in range(2000):
        failed(flood, number)
    cluster.run(0.5)
    modest.send("verdict", order="a/modest/1", peer="b", outcome="failed")
    cluster.run_until(lambda: modest.of_type("recorded"))
    assert len(flood.of_type("recorded")) < 200


def test_a_cancel_in_the_backlog_spares_a_later_order_of_its_name():
    cluster = Cluster([link()], seed=1)
    cluster.run(1)
    cluster.inject("kill", "b", for_s=5)
    cluster.inject("kill", "a", for_s=0)
    cluster.run(2)
    client, seen = RawClient(cluster, "a", "app"), handled_at(cluster)
    for number in range(3000):
        failed(client, number)
    client.send("cancel", ref=1, order="a/app/job", peer="b")
    cluster.run(0.5)
    client.close()
    cluster.run_until(lambda: len(seen) > 2500)
    assert "a/app/job" not in (name for _, name in seen)
    order = cluster.app("a").order("b", Terms("measure", 100, 0.9, 20_000), id="job")
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_shed_clients_repeat_in_turn_so_that_none_is_closed_twice(monkeypatch, caplog):
    monkeypatch.setattr(parking, "MAX_PARKED_BYTES", 700 * 3 * ROOM)
    cluster = Cluster([link()], seed=1)
    cluster.run(1)
    clients = [cluster.app("a").second_client(lambda _: None) for _ in range(30)]
    cluster.run(0.1)
    cluster.inject("kill", "b", for_s=10)
    cluster.inject("pause", "a", for_s=1.5)
    for client in clients * ROOM:
        client.order("b", Terms("keep", 1, 0.9, 200))
    cluster.run(1)
    cluster.inject("kill", "a", for_s=0)
    cluster.run(20)
    assert all(client.session.settled for client in clients)
    assert 0 < caplog.text.count("dropped a client") <= len(clients)

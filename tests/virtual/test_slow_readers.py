"""An application that acknowledges nothing is refused new orders, and nobody else is."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.link.lead import admissions, backlogs
from entlink.model.limits import MAX_UNSAVED_ORDERS, MAX_UNSAVED_PAIRS, WINDOW
from entlink.node.service import crowding
from entlink.wire import client_messages as wire
from tests.support.backlogs import idle_reader
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import key, link, run_to_end


@pytest.fixture
def cluster():
    return Cluster([link(success_prob=5e-2)], ("app", "other"))


def others_order(cluster):
    return run_to_end(cluster, cluster.app("a", "other").order("b", key(10)))


def leave_unsaved(cluster, pairs):
    """Returns the order, which has failed unless it was refused."""
    order = cluster.app("a").order("b", key(pairs))
    cluster.run_until(lambda: order.is_over or order.stream.seen == pairs)
    if not order.is_over:
        cluster.app("a").cancel(order)
        run_to_end(cluster, order)
    return order


def test_a_receivers_failed_orders_do_not_fill_the_link(cluster, monkeypatch):
    monkeypatch.setattr(admissions, "MAX_OPEN_PER_LINK", MAX_UNSAVED_ORDERS + 20)
    idle_reader(cluster)
    orders = [leave_unsaved(cluster, 1) for _ in range(MAX_UNSAVED_ORDERS + 30)]
    assert others_order(cluster) == ["fulfilled"]
    assert not orders[MAX_UNSAVED_ORDERS - 1].declined
    assert orders[-1].declined.reason == "over_receiver_limit"


def test_many_such_receivers_together_do_not_fill_it(monkeypatch):
    for module in admissions, backlogs:
        monkeypatch.setattr(module, "MAX_OPEN_PER_LINK", 128, raising=False)
    monkeypatch.setattr(backlogs, "MAX_UNSAVED_ORDERS", 8)
    receivers = [f"idle{number}" for number in range(24)]
    cluster = Cluster([link(success_prob=5e-2)], ("app", "other", *receivers))
    for name in receivers:
        cluster.app("b", name).kill()
        RawClient(cluster, "b", name).send("accept", ref=1, senders=["*/*"])
        cluster.run(0.02)
        orders = [cluster.app("a").order("b", key(1), receiver=name) for _ in range(8)]
        cluster.run(0.1)
        for order in orders:
            cluster.app("a").cancel(order)
    assert len(cluster.nodes["a"].node._links.get("a:b").end.book.open) > 96
    assert others_order(cluster) == ["fulfilled"]


def test_a_receivers_unsaved_pairs_are_bounded_until_it_saves_them(cluster):
    reader = idle_reader(cluster)
    *admitted, last = [
        leave_unsaved(cluster, WINDOW) for _ in range(MAX_UNSAVED_PAIRS // WINDOW + 1)
    ]
    assert not any(order.declined for order in admitted)
    assert last.declined.reason == "over_receiver_limit"
    assert others_order(cluster) == ["fulfilled"]
    assert run_to_end(cluster, cluster.app("b").order("a", key(10))) == ["fulfilled"]
    reader.send("ack", order=admitted[0].name, through=WINDOW)
    cluster.run(3)
    assert not leave_unsaved(cluster, 1).declined


def test_what_one_sender_leaves_with_a_receiver_does_not_bar_another(cluster):
    reader = idle_reader(cluster)
    orders = [leave_unsaved(cluster, 1) for _ in range(MAX_UNSAVED_ORDERS + 1)]
    assert orders[-1].declined.retry_after_ms
    order = cluster.app("a", "other").order("b", key(10), receiver="app")
    cluster.run(1)
    assert order.chance and reader.of_type("incoming")[-1]["order"] == order.name


def test_a_requesters_unsaved_pairs_are_bounded(cluster):
    requester = RawClient(cluster, "a", "app")
    for number in range(MAX_UNSAVED_PAIRS // WINDOW + 1):
        placing = {"id": str(number), "receiver": "app", "submitted": cluster.loop.now}
        requester.send("order", peer="b", terms=terms(pairs=WINDOW), **placing)
        cluster.run(2)
    (refused,) = requester.of_type("refused")
    assert refused["quote"]["reason"] == "too_many_orders"
    assert others_order(cluster) == ["fulfilled"]


def test_a_backlog_is_sent_as_fast_as_it_is_read(cluster):
    first = idle_reader(cluster)
    for _ in range(4):
        leave_unsaved(cluster, WINDOW)
    first.close()
    later = idle_reader(cluster, client="later")
    sent = []
    for _ in range(3):
        cluster.run(3)
        sent.append(sum(len(event.get("outcomes", ())) for event in later.events))
        later.send("pong")
    assert sent[0] < 3 * WINDOW and sent[-1] == 4 * WINDOW


@pytest.mark.parametrize(("limit", "size"), [("MAX_LATE_ORDERS", 2), ("MAX_LATE_PAIRS", 20)])
def test_all_clients_of_an_application_share_the_room_for_late_pairs(
    cluster, monkeypatch, limit, size
):
    monkeypatch.setattr(crowding, limit, size)
    clients = [
        RawClient(cluster, "a", app, str(n)) for n, app in enumerate(["other"] + 4 * ["app"])
    ]
    for number, (client, app) in enumerate(zip(clients, ["other"] + 4 * ["app"], strict=True)):
        placing = {"id": str(number), "receiver": app, "submitted": cluster.loop.now}
        client.send("order", peer="b", terms=terms(pairs=10, deadline_ms=500), **placing)
        cluster.run(0.1)

    def asked():
        for client in clients:
            client.events.clear()
        cluster.run(3)
        return [any(void.get("crowded") for void in each.of_type("void")) for each in clients]

    assert asked() == asked() == [False, True, True, False, False]
    clients[-1].send("ack", order="a/app/4", through=10)
    cluster.run(0.01)
    assert asked() == [False, True, False, False, False]


@pytest.mark.parametrize("how", ["closed", "crashed", "was followed"])
def test_late_pairs_make_room_only_if_their_last_client_has_allowed_it(cluster, monkeypatch, how):
    monkeypatch.setattr(crowding, "MAX_LATE_ORDERS", 1)
    for number in "01":
        client, name = RawClient(cluster, "a", "app", number), f"a/app/{number}"
        placing = {"id": number, "receiver": "app", "submitted": cluster.loop.now}
        client.send("order", peer="b", terms=terms(pairs=10, deadline_ms=500), **placing)
        cluster.run(0.5)
        client.send("verdict", order=name, peer="b", outcome="failed", reason="deadline")
        client.send("ack", order=name, through=4, last=how != "crashed")
        client.close()
        cluster.run(0.1)
        if how == "was followed":
            heir = RawClient(cluster, "a", "app", f"heir{number}")
            heir.send("resume", order=name, peer="b", through=4, claim=1)
            cluster.run_until(lambda heir=heir: heir.of_type("measured_pairs"))
            heir.close()
    cluster.run(5)
    found = [cluster.operator("b").ask(wire.LookUp, order=f"a/app/{n}") for n in "01"]
    voids = [[(run.position, run.end) for run in each.void] for each in found]
    assert voids == [[(4, 10)] * (how == "closed"), []]
    assert len(cluster.nodes["a"].node.links.get("a:b").end.book.open) == 2 - (how == "closed")

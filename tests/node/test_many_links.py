"""What spans the links of one node."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.time import MS
from entlink.wire import client_messages as wire
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import SENSING, audited, key, link, run_to_end

PEERS = "abcxyz"
HUB = "m"
"""It leads half of its links, and follows on the others."""
LINKS = [link(*sorted((HUB, peer))) for peer in PEERS]


@pytest.fixture
def cluster():
    cluster = Cluster(LINKS, ("app", "raw"))
    cluster.app(HUB, "raw").kill()
    return cluster


@pytest.fixture
def client(cluster):
    return RawClient(cluster, HUB, "raw")


def order_line(client, order_id, peer, pairs=10):
    fields = {"receiver": "raw", "terms": terms(pairs=pairs), "submitted": client.cluster.loop.now}
    return client.line("order", id=order_id, peer=peer, **fields)


def refusals(client):
    return [refused["quote"]["reason"] for refused in client.of_type("refused")]


def test_orders_are_served_on_every_link_both_ways(cluster):
    orders = [cluster.app(HUB).order(peer, SENSING) for peer in PEERS]
    orders += [cluster.app(peer).order(HUB, key(50)) for peer in PEERS]
    assert run_to_end(cluster, *orders) == ["fulfilled"] * len(orders)
    for order in orders:
        assert cluster.app(HUB).ask(wire.LookUp, order=order.name).state != "unknown"
    assert cluster.app(HUB).ask(wire.LookUp, order="m/app/never").state == "unknown"
    audited(cluster)


@pytest.mark.parametrize("state", ["open", "archived", "archived before a restart"])
def test_an_id_is_used_on_one_link_only(cluster, state):
    first = cluster.app(HUB).order("a", key(100_000 if state == "open" else 5, 1e6), id="once")
    cluster.run(1 if state == "open" else 70)
    if "restart" in state:
        cluster.inject("kill", HUB, for_s=0.1)
        cluster.run(1)
    assert first.chance
    other = RawClient(cluster, HUB, "app")
    for peer in PEERS[1:]:
        assert other.answer_to(order_line(other, "once", peer))["type"] == "refused"
    assert refusals(other) == ["id_in_use"] * 5


def test_an_id_sent_to_several_links_at_once_is_admitted_once():
    cluster = Cluster(LINKS, ("raw",))
    client = RawClient(cluster, HUB, "raw")
    client.write(b"".join(order_line(client, "once", peer) for peer in PEERS))
    cluster.run(1)
    assert len(client.of_type("acknowledged")) == 1
    assert refusals(client) == ["id_in_use"] * (len(PEERS) - 1)


@pytest.mark.parametrize("peer", PEERS)
def test_a_cancel_does_not_overtake_its_order(cluster, client, peer):
    cancel = client.line("cancel", ref=1, order="m/raw/1")
    client.write(order_line(client, "1", peer, pairs=5000) + cancel)
    cluster.run(1)
    assert client.of_type("ok") == [{"type": "ok", "ref": 1}]
    assert [ended["reason"] for ended in client.of_type("ended")] + refusals(client) == [
        "cancelled"
    ]


def test_what_a_client_says_just_before_it_hangs_up_is_heard(cluster, client):
    for order_id in "12":
        client.answer_to(order_line(client, order_id, "a", pairs=5000))
    verdict = {"order": "m/raw/2", "peer": "a", "outcome": "failed", "reason": "cancelled"}
    client.write(
        client.line("cancel", ref=1, order="m/raw/1")
        + client.line("look_up", ref=2, order="m/raw/2")
        + client.line("verdict", **verdict)
    )
    client.close()
    cluster.run(0.1)
    assert cluster.app("a", "raw").ask(wire.LookUp, order="m/raw/2").reason == "cancelled"
    cluster.run(3)  # until its node gives up on the first order's verdict
    found = [cluster.app("a", "raw").ask(wire.LookUp, order=f"m/raw/{n}") for n in "12"]
    assert [status.reason for status in found] == ["cancelled", "cancelled"]


@pytest.mark.parametrize("peer", PEERS)
def test_a_look_up_finds_a_refusal_and_doubts_while_any_link_catches_up(cluster, client, peer):
    assert client.answer_to(order_line(client, "1", peer, pairs=10**8))["type"] == "refused"
    assert client.answer_to(client.line("look_up", ref=1, order="m/raw/1"))["peer"] == peer
    cluster.inject("pause", peer, for_s=5)
    cluster.inject("kill", HUB, for_s=0.1)
    cluster.run(1)
    assert cluster.app(HUB).ask(wire.LookUp, order="m/app/1").state == "catching_up"
    assert cluster.app(HUB).ask(wire.Cancel, order="m/app/1").code == "busy"


def test_another_applications_look_ups_do_not_hold_an_order_up(cluster, client):
    client.write(client.line("look_up", ref=1, order="m/app/mine") * 2000)
    cluster.run_until(lambda: client.of_type("status"))
    assert run_to_end(cluster, cluster.app(HUB).order("a", SENSING, id="mine")) == ["fulfilled"]
    cluster.run(1)
    assert len(client.of_type("status")) == 2000


@pytest.mark.parametrize("requester", [HUB, "a"])
def test_naming_anothers_order_on_a_dead_link_does_it_no_harm(cluster, requester):
    dead = "x"
    cluster.inject("pause", dead, for_s=30)
    cluster.inject("kill", HUB, for_s=0.1)
    cluster.run(1)
    RawClient(cluster, HUB, "raw").send("resume", order=f"{requester}/app/1", peer=dead, through=0)
    cluster.run(0.1)
    order = cluster.app(requester).order("a" if requester == HUB else HUB, key(50), id="1")
    assert run_to_end(cluster, order, within_s=20) == ["fulfilled"]


def test_a_client_that_does_not_say_hello_is_dismissed(cluster):
    stranger = RawClient(cluster, HUB)
    cluster.run(5.01)
    assert stranger.closed


def test_a_receivers_limit_counts_every_link(cluster, client):
    assert client.answer_to(client.line("accept", ref=1, senders=["*"], max_open=2))["type"] == "ok"
    for _ in range(2):  # the places are free again once their orders have ended
        orders = [cluster.app(peer, "raw").order(HUB, key(5000)) for peer in PEERS]
        cluster.run(1)
        admitted = [order for order in orders if order.chance]
        assert len(admitted) == 2
        assert {order.declined.reason for order in orders if order.declined} == {
            "over_receiver_limit"
        }
        for order in admitted:
            client.send("cancel", ref=2, order=order.name)
        cluster.run(1)


def test_accept_is_answered_once_and_before_the_orders_that_it_adopts(cluster):
    first = RawClient(cluster, HUB, "raw", "first")
    first.answer_to(first.line("accept", ref=1, senders=["*"]))
    orders = [cluster.app(peer, "raw").order(HUB, key(5000)) for peer in PEERS]
    cluster.run_until(lambda: all(order.chance for order in orders))
    first.close()
    cluster.run(0.001)  # or the next connection's lines can overtake the close
    second = RawClient(cluster, HUB, "raw", "second")
    second.send("accept", ref=1, senders=["*"])
    cluster.run(0.1)
    kinds = [e["type"] for e in second.events if e["type"] in ("welcome", "ok", "incoming")]
    assert kinds == ["welcome", "ok"] + ["incoming"] * len(PEERS)


def test_one_answer_covers_all_links(cluster, client):
    client.write(client.line("get_links", ref=1) * 2)
    cluster.run(0.1)
    answers = [[each["peer"] for each in links["links"]] for links in client.of_type("links")]
    assert answers == [list(PEERS)] * 2
    assert client.answer_to(client.line("inspect", ref=2))["code"] == "denied"

    cluster.operator(HUB).ask(wire.Drain)
    report = cluster.inspect(HUB)
    assert [each.peer for each in report.links] == list(PEERS)
    assert report.draining and report.clients == 3
    for peer in PEERS:
        client.answer_to(order_line(client, peer, peer))
    assert refusals(client) == ["draining"] * len(PEERS)


def test_one_release_frees_qubits_on_several_links(cluster, client):
    held = terms("keep", 1, 1000, hold_ms=50_000)
    for peer in PEERS:
        now = cluster.loop.now
        client.send("order", id=peer, peer=peer, receiver="raw", terms=held, submitted=now)
    cluster.run(0.05)
    pairs = [f"{e['prefix']}{e['seqs'][0]:012x}" for e in client.of_type("stored_pairs")]
    assert [each.held_qubits for each in cluster.inspect(HUB).links] == [1] * len(PEERS)
    client.send("release", pairs=pairs)
    cluster.run(0.05)
    assert [each.held_qubits for each in cluster.inspect(HUB).links] == [0] * len(PEERS)


def test_a_link_goes_and_comes_back(cluster, client):
    node = cluster.nodes[HUB]
    for links, answer in ((node.config.links[1:], "refused"), (node.config.links, "acknowledged")):
        config = replace(node.config, links=links)
        node.post(lambda c=config: node.node.reconfigure(c, node.now()))
        cluster.run(3)
        assert client.answer_to(order_line(client, "1", PEERS[0]))["type"] == answer
    assert refusals(client) == ["no_such_link"]


@pytest.mark.parametrize("seed", range(12))
def test_a_drain_reaches_a_node_that_has_just_hung_up_on_the_operator(seed):
    cluster = Cluster(LINKS, seed=seed, timing=Timing(stream=Span(0, 2 * MS)))
    cluster.operator("a")
    cluster.run(0.1)
    cluster.operator(HUB).order("a", key(10_000))
    cluster.run(0.1)
    cluster.inject("recalibrate", HUB, for_s=0)
    cluster.operator(HUB).ask(wire.Drain)
    cluster.run(1)
    orders = [cluster.app(HUB).order(peer, SENSING) for peer in PEERS]
    run_to_end(cluster, *orders)
    assert {order.declined and order.declined.reason for order in orders} == {"draining"}

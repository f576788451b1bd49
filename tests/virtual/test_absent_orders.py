"""A node decides no outcome from an order's absence without its peer's fresh word."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.client.live_order import LiveOrder
from entlink.client.stream import Cursor
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.node import NodeProcess
from entlink.lab.virtual.player import Habits
from entlink.link.history import stray_verdicts
from entlink.model.config import LinkEnd
from entlink.model.orders import Reason
from entlink.storage.ledger import CHECKPOINT_BYTES
from entlink.wire import client_messages as wire
from entlink.wire.records import StrayVerdict
from tests.support.disks import ENDS, acknowledged, restart, states
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import ONE_PAIR, key, link, run_to_end


@pytest.fixture
def cluster():
    return Cluster([link(), link("a", "c")], ["app", "other"], seed=1)


def replace_while_frozen(cluster, name):
    """A new process takes the node's address. Returns the old one, which gets no datagrams."""
    old, network = cluster.nodes[name], cluster.network
    new = NodeProcess(old.config, network, CHECKPOINT_BYTES, cluster.loop, old.timing, Random(1))
    old.datagrams_arrived = new.datagrams_arrived
    cluster.inject("pause", name, for_s=3)
    cluster.nodes[name] = new
    for app in cluster.applications.values():
        if app._node is old:
            app._node = new
            app.disconnect(0)
    new.start()
    cluster.run(1)
    return old


def client_of(cluster, process, client="raw"):
    present, cluster.nodes[process.name] = cluster.nodes[process.name], process
    raw = RawClient(cluster, process.name, "app", client)
    cluster.nodes[process.name] = present
    return raw


def told(client):
    return [event for event in client.events if event["type"] not in ("welcome", "ping")]


def thawed(cluster, requester, receiver):
    """The old process, and an order that only its successor has. The old one runs again in 2 s."""
    old = replace_while_frozen(cluster, requester)
    return old, acknowledged(cluster, requester, receiver, key(4000))


@ENDS
@pytest.mark.parametrize("kind", ["resume", "verdict"])
def test_a_replaced_node_does_not_call_a_running_order_unknown(cluster, requester, receiver, kind):
    old, order = thawed(cluster, requester, receiver)
    client = client_of(cluster, old)
    about = {"through": 0} if kind == "resume" else {"outcome": "failed", "reason": "cancelled"}
    client.send(kind, order=order.name, peer=receiver, **about)
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert client.of_type("welcome") and told(client) == []


@ENDS
def test_a_replaced_node_does_not_call_newer_pairs_unknown(cluster, requester, receiver):
    order = acknowledged(cluster, requester, receiver, key(4000))
    client = client_of(cluster, replace_while_frozen(cluster, requester))
    cluster.run_until(lambda: order.cursor.through > 100)
    place = {"through": order.cursor.through, "take_over": True}
    client.send("resume", order=order.name, peer=receiver, **place)
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert client.of_type("welcome") and told(client) == []


@ENDS
@pytest.mark.parametrize("names_peer", [False, True])
def test_a_replaced_node_accepts_no_cancel(cluster, requester, receiver, names_peer):
    old, order = thawed(cluster, requester, receiver)
    client = client_of(cluster, old)
    cancel = client.line("cancel", ref=1, order=order.name, peer=receiver if names_peer else None)
    answer = client.answer_to(cancel)
    assert answer["code"] == "busy" and receiver in answer["message"].split()
    assert run_to_end(cluster, order) == ["fulfilled"]


@ENDS
def test_a_replaced_node_refuses_a_repeated_id_but_not_for_good(cluster, requester, receiver):
    old, order = thawed(cluster, requester, receiver)
    client = client_of(cluster, old)
    cluster.run(5)
    asked = {"peer": receiver, "receiver": "app", "submitted": cluster.loop.now}
    repeat = client.line("order", id=order.name.split("/")[2], terms=terms(pairs=4000), **asked)
    answer = client.answer_to(repeat)
    assert answer["quote"]["reason"] == "link_down" and "final" not in answer
    assert client.answer_to(client.line("cancel", ref=1, order=order.name))["code"] == "busy"
    assert client.answer_to(client.line("order", id="raw~1", terms=terms(), **asked))["final"]
    assert run_to_end(cluster, order) == ["fulfilled"]


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_a_node_from_before_its_link_was_added_fails_no_order(cluster, is_reloaded):
    order = acknowledged(cluster, "a", "b", key(4000))
    cluster.run(1)
    node = cluster.nodes["a"]
    present = node.config
    restart(cluster, {"a": None})
    node.reload(replace(present, links=tuple(end for end in present.links if end.peer != "b")))
    cluster.run(5)
    assert not order.is_over
    assert cluster.app("a").ask(wire.Cancel, order=order.name, peer="b").code == "busy"
    if not is_reloaded:
        cluster.inject("kill", "a", for_s=0.1)
    node.reload(present)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(0.1)
    assert states(cluster, order) == {"fulfilled"}


def test_a_link_that_the_node_never_had_is_catching_up_and_records_nothing(cluster):
    client = RawClient(cluster, "a", "app")
    about = {"order": "a/app/k", "peer": "z"}
    client.send("verdict", outcome="failed", reason="deadline", **about)
    answer = client.answer_to(client.line("resume", through=0, claim=7, **about))
    assert (answer["state"], answer["claim"]) == ("catching_up", 7)


@pytest.mark.parametrize("node", "ab")
def test_with_a_peer_that_answers_the_absence_is_told_in_a_round_trip(cluster, node):
    client, started = RawClient(cluster, node, "app"), cluster.now_s
    about = {"order": f"{node}/app/k", "peer": "ba"[node == "b"]}
    client.send("resume", through=0, **about)
    client.send("verdict", outcome="failed", reason="deadline", **about)
    client.send("cancel", ref=1, order=about["order"])
    cluster.run_until(lambda: len(told(client)) == 3)
    assert [event["type"] for event in told(client)] == ["status", "recorded", "ok"]
    assert told(client)[0]["state"] == "unknown" and cluster.now_s - started < 0.005


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_the_answer_follows_when_the_peer_is_back(cluster, fault):
    cluster.inject(fault, "b", for_s=2)
    app = cluster.app("a")
    order = app.session.resume(Cursor("a/app/k", "b"), app.now())
    app.nudge()
    cluster.run(1.9)
    assert not order.is_over
    assert run_to_end(cluster, order, within_s=2) == ["unconfirmed: history_lost"]


def test_an_answer_from_before_the_question_does_not_count(cluster):
    client = RawClient(cluster, "a", "app")
    assert client.answer_to(client.line("cancel", ref=1, order="a/app/k"))["type"] == "ok"
    cluster.inject("pause", "b", for_s=10)
    assert client.answer_to(client.line("cancel", ref=2, order="a/app/k"))["code"] == "busy"


def test_one_dead_neighbour_stops_no_look_up_and_no_cancel_on_another_link(cluster):
    cluster.inject("kill", "b", for_s=1000)
    app = cluster.app("a")
    assert app.ask(wire.LookUp, order="a/app/k").state == "unknown"
    assert isinstance(app.ask(wire.Cancel, order="a/app/k", peer="c"), wire.Ok)
    trouble = app.ask(wire.Cancel, order="a/app/k").message.split()
    assert "b" in trouble and "c" not in trouble


def test_another_applications_order_waits_as_one_that_does_not_exist(cluster):
    order = acknowledged(cluster, "b", "a", key(4000))
    cluster.inject("pause", "b", for_s=1)
    eve = RawClient(cluster, "a", "other")
    for name in (order.name, "b/app/none"):
        eve.send("resume", order=name, peer="b", through=0)
        eve.send("verdict", order=name, peer="b", outcome="failed")
    cluster.run(0.9)
    assert told(eve) == []
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert [event.get("state") for event in told(eve)] == ["unknown", None] * 2


def test_ordinary_and_refused_orders_ask_the_peer_nothing(cluster, monkeypatch):
    monkeypatch.setattr("entlink.link.peer_word.PeerWord.want", pytest.fail)
    app = cluster.app("b")
    assert (
        run_to_end(cluster, app.order("a", ONE_PAIR), app.order("a", key(50))) == ["fulfilled"] * 2
    )
    cluster.run(1)
    cluster.inject("kill", "a", for_s=1000)
    run_to_end(cluster, app.order("a", ONE_PAIR, id="first"))
    waiting = set(app.session._orders.unrecorded)
    run_to_end(cluster, *(app.order("a", ONE_PAIR) for _ in range(20)))
    cluster.run(0.1)
    assert set(app.session._orders.unrecorded) == waiting == {"b/app/first"}


@pytest.mark.parametrize("seed", range(12))
def test_no_answer_from_absence_comes_while_the_peer_is_frozen(seed):
    """Questions come at random, among pauses and lost datagrams. Each is answered in the end."""
    cluster, rng = Cluster([link()], seed=seed), Random(seed)
    node, peer = rng.sample("ab", 2)
    client, asked = RawClient(cluster, node, "app"), 0
    cluster.inject("loss", "a:b", for_s=1000, value=0.2)
    for _ in range(8):
        pause_s = rng.choice([0, 0.02, 0.5])
        cluster.inject(rng.choice(["pause", "kill"]), peer, for_s=pause_s)
        cluster.run(min(pause_s, 0.001))
        first = asked
        for asked in range(first + 1, first + rng.randrange(2, 6)):
            client.send(
                "resume", order=f"{node}/app/{asked % 3}", peer=peer, through=0, claim=asked
            )
        cluster.run(0.9 * pause_s)
        assert all(answer["claim"] <= first for answer in told(client))
        cluster.run(0.1 * pause_s + rng.choice([0.0005, 0.2]))
    cluster.run_until(lambda: len(told(client)) >= asked, within_s=10)
    assert sorted(answer["claim"] for answer in told(client)) == list(range(1, asked + 1))


@ENDS
@pytest.mark.parametrize("file_counts_a_removal", [False, True])
def test_a_link_that_only_seems_removed_calls_no_later_order_unknown(
    cluster, requester, receiver, file_counts_a_removal
):
    """The node comes back with an old disk, and with a file from when the link did not exist."""
    assert run_to_end(cluster, acknowledged(cluster, requester, receiver, key(50))) == ["fulfilled"]
    node, present = cluster.nodes[requester], cluster.nodes[requester].config
    disk = node.disk.snapshot()
    order = acknowledged(cluster, requester, receiver, key(4000))
    links = tuple(end for end in present.links if end.peer != receiver)
    removed = (LinkEnd.removed(receiver, 1),) * file_counts_a_removal
    restart(cluster, {requester: disk})
    node.config = replace(present, links=links, removed_links=removed)
    cluster.run(5)
    assert order.outcome is None
    node.reload(present)
    assert run_to_end(cluster, order) == ["fulfilled"]


@pytest.mark.parametrize("emptied", ["", "a", "b", "ab"])
def test_a_verdict_on_an_order_that_both_ends_lack_counts_when_a_disk_brings_it_back(
    cluster, emptied
):
    cluster.inject("pause", "b", for_s=0.2)
    order = cluster.app("a").order("b", key(20, 1000))
    cluster.run(0.1)
    only_copy, disk = (cluster.nodes[node].disk.snapshot() for node in "ab")
    cluster.inject("kill_station", "a:b", for_s=0.1)
    restart(cluster, {"a": None, "b": disk})
    cluster.run(3)
    assert order.outcome.state == "failed" and not order.unrecorded
    cluster.app("a").habits = Habits(resumes=False)
    cluster.inject("kill_app", "a/app", for_s=0.1)
    for node in emptied:
        restart(cluster, {node: None})
        cluster.run(70)
    restart(cluster, {"a": only_copy})
    cluster.run(1)
    for node in "ab":
        found = cluster.operator(node).ask(wire.LookUp, order=order.name)
        assert (found.state, found.reason) == ("failed", order.outcome.reason)
    cluster.run(10)
    assert not cluster.nodes["a"].node.links.get("a:b").end.book.open


def test_one_applications_stray_verdicts_crowd_out_no_others():
    names = ["a/modest/1", *(f"a/flood/{n}" for n in range(300))]
    said = tuple(StrayVerdict(name, "client", 0, 1, Reason.DEADLINE, 1) for name in names)
    assert stray_verdicts.joined((), said) == (said[0], *said[1 - stray_verdicts.MAX_STRAYS :])


@ENDS
@pytest.mark.parametrize("gives_verdict", [False, True])
def test_an_order_that_was_admitted_and_then_refused_is_not_unconfirmed(
    cluster, monkeypatch, requester, receiver, gives_verdict
):
    if not gives_verdict:
        monkeypatch.setattr(LiveOrder, "send_verdict", lambda *_: None)
    cluster.run(0.5)
    cluster.inject("disk_slow", receiver, for_s=1, value=1500)
    order = cluster.app(requester).order(receiver, key(50))
    cluster.run_until(lambda: order.declined)
    cluster.run(1)
    cluster.app(requester).habits = Habits(resumes=False)
    cluster.inject("kill_app", f"{requester}/app", for_s=0.1)
    cluster.inject("kill_station", "a:b", for_s=0.1)
    cluster.inject("kill", "*", for_s=0.1)
    cluster.run(130)
    found = cluster.operator(requester).ask(wire.LookUp, order=order.name)
    assert found.state == ("failed" if gives_verdict else "unknown")
    assert (found.refusal or found).reason is order.declined.reason is Reason.OVERLOADED

"""Both ends sync a verdict at once, and it is told only once it is safe."""

import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.link.order import LinkOrder
from entlink.wire import client_messages as wire
from entlink.wire.records import Notes
from tests.support.disks import ENDS
from tests.support.raw_client import RawClient
from tests.support.virtual import ONE_PAIR, audited, link, recorded, run_to_end

PROMPT_S = 0.005
EITHER_NODE = pytest.mark.parametrize("node", "ab")


@pytest.fixture
def cluster():
    cluster = Cluster([link()], seed=1)
    cluster.run(5)
    return cluster


def fulfilled(cluster, requester, receiver, for_s=0.02):
    order = cluster.app(requester).order(receiver, ONE_PAIR)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(for_s)
    return order


def heard(cluster, node, order):
    return [each.state for each in recorded(cluster, records.Outcome, node, order)]


@ENDS
def test_both_clients_hear_at_once_that_a_verdict_is_safe(cluster, requester, receiver):
    order = fulfilled(cluster, requester, receiver)
    assert heard(cluster, receiver, order) == ["fulfilled"]
    assert cluster.app(requester).session.settled


@ENDS
@pytest.mark.parametrize("seed", range(6))
def test_a_verdict_outlives_a_power_cut_that_takes_its_holder(requester, receiver, seed):
    cluster = Cluster([link()], seed=seed)
    order = fulfilled(cluster, requester, receiver)
    cluster.inject("kill_app", requester, for_s=1000)
    cluster.inject("power_cut", "*", for_s=0.1)
    cluster.run(1)
    assert cluster.operator(receiver).ask(wire.LookUp, order=order.name).state == "fulfilled"


def test_the_library_sends_a_verdict_without_waiting_for_the_release(cluster):
    order = cluster.app("a").order("b", replace(ONE_PAIR, hold_ms=20))
    cluster.run_until(lambda: order.outcome)
    cluster.run(0.001)
    cluster.inject("kill_app", "a", for_s=1000)
    cluster.run(PROMPT_S)
    assert heard(cluster, "b", order) == ["fulfilled"]


def test_a_client_may_still_say_that_it_is_patient(cluster):
    client = RawClient(cluster, "a")
    token = cluster.app("a").session.credential.token
    client.send("hello", version=wire.VERSION, app="app", token=token, client="c", patient=True)
    client.send("hurry")
    cluster.run(0.01)
    assert client.answer_to(client.line("sync", ref=1))["type"] == "ok"


@ENDS
@EITHER_NODE
def test_a_look_up_tells_the_verdict_at_once(cluster, requester, receiver, node):
    order = fulfilled(cluster, requester, receiver)
    asked_s = cluster.now_s
    assert cluster.operator(node).ask(wire.LookUp, order=order.name).state == "fulfilled"
    assert cluster.now_s - asked_s < PROMPT_S
    cluster.inject("kill_app", requester, for_s=1000)
    cluster.inject("power_cut", "*", for_s=0.1)
    cluster.run(1)
    assert cluster.operator(receiver).ask(wire.LookUp, order=order.name).state == "fulfilled"


@ENDS
def test_nobody_is_told_while_the_verdict_cannot_be_made_safe(cluster, requester, receiver):
    order = fulfilled(cluster, requester, receiver, for_s=0)
    cluster.inject("cut", "a:b", for_s=4)
    asked_s = cluster.now_s
    assert cluster.operator(receiver).ask(wire.LookUp, order=order.name).state == "running"
    assert cluster.now_s - asked_s < 0.2
    cluster.run(3)
    assert heard(cluster, receiver, order) == []
    cluster.run(2)
    assert heard(cluster, receiver, order) == ["fulfilled"]
    audited(cluster)


@ENDS
def test_a_verdict_outlives_the_holder_s_whole_machine(cluster, requester, receiver):
    order = fulfilled(cluster, requester, receiver)
    cluster.inject("wipe", requester, for_s=0.1)
    cluster.inject("kill_app", requester, for_s=1000)
    cluster.run(1)
    assert heard(cluster, receiver, order) == ["fulfilled"]


@ENDS
def test_the_holder_repeats_a_verdict_that_both_nodes_lose(cluster, requester, receiver):
    order = fulfilled(cluster, requester, receiver, for_s=0)
    cluster.inject("power_cut", "*", for_s=0.1)
    cluster.run(3)
    assert heard(cluster, receiver, order) == ["fulfilled"]
    audited(cluster)


@ENDS
def test_a_holder_that_closes_does_not_wait_for_the_rest_to_end(cluster, requester, receiver):
    fulfilled(cluster, requester, receiver)
    app = cluster.app(requester)
    app.post(lambda: app.session.close(app.now()))
    cluster.run(PROMPT_S)
    assert app.session.settled


@ENDS
def test_a_verdict_outlives_every_process(cluster, requester, receiver):
    order = fulfilled(cluster, requester, receiver)
    cluster.inject("kill", "*", for_s=0.1)
    cluster.inject("kill_app", requester, for_s=1000)
    cluster.run(1)
    assert heard(cluster, receiver, order) == ["fulfilled"]
    audited(cluster)


@ENDS
@pytest.mark.parametrize("hindrance", ["cut", "disk_full"])
def test_a_start_tells_a_written_verdict_only_once_safe(cluster, requester, receiver, hindrance):
    order = fulfilled(cluster, requester, receiver, for_s=0)
    cluster.inject("cut", "a:b", for_s=0.05)
    cluster.run(0.02)
    cluster.inject("kill", "*", for_s=0.1)
    cluster.inject("kill_app", requester, for_s=1000)
    cluster.inject(hindrance, "a:b" if hindrance == "cut" else requester, for_s=10)
    cluster.run(1)
    assert cluster.operator(receiver).ask(wire.LookUp, order=order.name).state != "fulfilled"
    assert heard(cluster, receiver, order) == []
    cluster.run(12)
    assert heard(cluster, receiver, order) == ["fulfilled"]


def test_only_a_fulfilment_is_told_as_one(cluster, monkeypatch):
    monkeypatch.setattr(LinkOrder, "inflate", lambda _: None)
    order = cluster.app("a").order("b", replace(ONE_PAIR, pairs=8))
    cluster.run_until(lambda: order.chance)
    end = cluster.nodes["b"].node.links.use("a:b").end
    end.replica.note(end.book.open[order.name], Notes(released=1))
    cluster.inspect("b")
    cluster.run(PROMPT_S)
    assert not order.outcome and heard(cluster, "b", order) == []


def ask_after(cluster, order, node, peer, how):
    """Another client asks about the order in one of the ways that there are."""
    asker, name = RawClient(cluster, node, "app"), order.name
    if how == "order":
        place = {"id": name.rpartition("/")[2], "peer": peer, "receiver": "app"}
        asker.send(how, **place, terms=to_builtins(ONE_PAIR), submitted=cluster.loop.now)
    elif how in ("resume", "take_over"):
        asker.send("resume", order=name, peer=peer, through=1, take_over=how == "take_over")
    elif how == "sync":  # It covers only what came before it, so it must not overtake the verdict.
        cluster.run(Timing().stream.longest_ns / 1e9)
        asker.send(how, ref=1)
    elif how == "get_orders":
        asker.send(how, ref=1, peer=peer)
    elif how == "accept":
        asker.send(how, ref=1, senders=["*/*"])
    elif how:
        asker.send(how, ref=1, order=name, peer=peer)
    return asker


@ENDS
@EITHER_NODE
@pytest.mark.parametrize(
    "how", ["", "look_up", "get_orders", "cancel", "order", "resume", "take_over", "accept", "sync"]
)
def test_two_power_cuts_take_only_a_verdict_that_nobody_was_told(requester, receiver, node, how):
    lost = answered = 0
    cases = enumerate([0, 300, 600, 900, 5000] * 2 + [0, 100, 200] * 2)
    for seed, after_us in [*cases, *enumerate([150, 450, 1200], 10)]:
        cluster = Cluster([link()], seed=seed, timing=Timing(lifelines=True))
        cluster.run(0.5)
        order = fulfilled(cluster, requester, receiver, for_s=0)
        asker = ask_after(cluster, order, node, "ab".replace(node, ""), how)
        cluster.run(after_us / 1e6)
        cluster.inject("power_cut", "*", for_s=0.1)
        cluster.run(0.01)  # What the nodes had sent still arrives.
        is_told = cluster.app(requester).session.settled or heard(cluster, receiver, order)
        is_told = is_told or any("fulfilled" in line.values() for line in asker.events)
        is_told = is_told or (how == "sync" and node == requester and asker.of_type("ok"))
        assert not any("failed" in line.values() for line in asker.events)
        answered += any(line.get("ref") == 1 and line["type"] != "error" for line in asker.events)
        asker.close()
        cluster.inject("kill_app", requester, for_s=1000)
        cluster.run(8)
        state = cluster.operator(receiver).ask(wire.LookUp, order=order.name).state
        assert state == "fulfilled" or (state == "unconfirmed" and not is_told)
        lost += state == "unconfirmed"
    assert lost
    assert answered or how in ("", "order", "resume", "take_over")  # Those have no `ref`.

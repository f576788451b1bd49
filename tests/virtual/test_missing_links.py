"""A network file that lacks a link may only be older than it, so the node decides nothing."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.model.config import LinkEnd
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, restart, states
from tests.support.raw_client import RawClient
from tests.support.virtual import key, link, run_to_end
from tests.virtual.test_last_words import FORGOTTEN_S, forgetful

FILES = pytest.mark.parametrize("removals", [0, 1], ids=["before-it", "while-it-was-removed"])


def give_old_file(cluster, name, peer, removals=0):
    """Returns the node's present configuration."""
    node, present = cluster.nodes[name], cluster.nodes[name].config
    links = tuple(end for end in present.links if end.peer != peer)
    removed = (LinkEnd.removed(peer, removals),) if removals else ()
    node.reload(replace(present, links=links, removed_links=removed))
    return present


def cluster_after(removals):
    cluster = Cluster([link()], seed=1)
    for without in [["a:b"], []] * removals:
        for node in "ab":
            cluster.reload(node, without)
        cluster.run(2)
    return cluster


@ENDS
@FILES
@pytest.mark.parametrize("restarts", [False, True])
def test_an_old_file_fails_no_order_that_an_heir_can_fulfil(
    requester, receiver, removals, restarts
):
    cluster = cluster_after(removals)
    order = acknowledged(cluster, requester, receiver, key(4000))
    cluster.inject("cut", f"{requester}>{receiver}", for_s=3)
    if restarts:
        cluster.inject("kill", requester, for_s=0.1)
    present = give_old_file(cluster, requester, receiver, removals)
    cluster.run(2)
    assert order.outcome is None
    cluster.app(requester).kill()
    cluster.nodes[requester].reload(present)
    restart(cluster, {requester: None})
    cluster.run(3)
    heir = RawClient(cluster, requester, "app")
    resume = heir.line("resume", order=order.name, peer=receiver, through=0, take_over=True)
    status = heir.answer_to(resume)
    assert status["state"] == "running" and status["holding"]


@ENDS
@FILES
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("node", "ab")
def test_an_order_goes_on_once_the_file_is_mended(requester, receiver, removals, restarts, node):
    cluster = cluster_after(removals)
    order = acknowledged(cluster, requester, receiver, key(4000))
    if restarts:
        cluster.inject("kill", node, for_s=0.1)
    present = give_old_file(cluster, node, "ba"[node == "b"], removals)
    cluster.run(3)
    cluster.nodes[node].reload(present)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(0.1)
    assert states(cluster, order) == {"fulfilled"}


@ENDS
@FILES
@pytest.mark.parametrize("names_peer", [False, True])
@pytest.mark.parametrize("is_disk_old", [False, True])
def test_a_missing_link_accepts_no_cancel(requester, receiver, removals, names_peer, is_disk_old):
    cluster = cluster_after(removals)
    assert run_to_end(cluster, acknowledged(cluster, requester, receiver, key(50))) == ["fulfilled"]
    disk = cluster.nodes[requester].disk.snapshot()
    order = acknowledged(cluster, requester, receiver, key(4000))
    if is_disk_old:
        restart(cluster, {requester: disk})
    present = give_old_file(cluster, requester, receiver, removals)
    cluster.run(3)
    client = RawClient(cluster, requester, "app")
    client.send("cancel", ref=1, order=order.name, peer=receiver if names_peer else None)
    cluster.run(4)
    assert not client.of_type("ok")
    cluster.nodes[requester].reload(present)
    cluster.run(2)
    client.send("cancel", ref=2, order=order.name)
    assert run_to_end(cluster, order) == ["failed: cancelled"]
    cluster.run(0.1)
    assert client.of_type("ok")[-1]["ref"] == 2


def back_in_the_time_of_a_removal(requester, receiver):
    """The requester's disk and file both say that the link is removed, but it has a new order."""
    cluster = Cluster([link()], seed=1)
    for node in "ab":
        cluster.reload(node, without=["a:b"])
    cluster.run(2)
    disk = cluster.nodes[requester].disk.snapshot()
    for node in "ab":
        cluster.reload(node)
    cluster.run(2)
    order = acknowledged(cluster, requester, receiver, key(4000))
    restart(cluster, {requester: disk})
    present = give_old_file(cluster, requester, receiver, removals=1)
    cluster.run(3)
    return cluster, order, present


@ENDS
def test_a_link_that_was_once_removed_accepts_no_cancel_of_a_later_order(requester, receiver):
    cluster, order, present = back_in_the_time_of_a_removal(requester, receiver)
    about = {"order": order.name, "peer": receiver, "opened": order.cursor.opened}
    assert cluster.app(requester).ask(wire.Cancel, **about).code == "busy"
    cluster.nodes[requester].reload(present)
    assert run_to_end(cluster, order) == ["fulfilled"]


@ENDS
@pytest.mark.parametrize("names_peer", [False, True])
def test_a_cancel_by_name_does_not_speak_for_a_removed_link(requester, receiver, names_peer):
    cluster, order, _ = back_in_the_time_of_a_removal(requester, receiver)
    peer = receiver if names_peer else None
    answer = cluster.app(requester).ask(wire.Cancel, order=order.name, peer=peer)
    assert (answer.unknown, answer.asked) == (True, ())


@ENDS
@pytest.mark.parametrize("kind", ["resume", "verdict"])
def test_a_holder_that_sends_no_opened_is_not_told_that_its_order_is_gone(
    requester, receiver, kind
):
    cluster, order, present = back_in_the_time_of_a_removal(requester, receiver)
    client = RawClient(cluster, requester, "app")
    about = {"through": 0} if kind == "resume" else {"outcome": "failed", "reason": "cancelled"}
    client.send(kind, order=order.name, peer=receiver, **about)
    cluster.run(2)
    assert not client.of_type("status") + client.of_type("recorded")
    client.close()
    cluster.nodes[requester].reload(present)
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_a_cancel_that_finds_no_order_names_the_links_that_it_speaks_for():
    cluster = Cluster([link(), link("a", "c")], seed=1)
    order = acknowledged(cluster, "a", "b", key(4000))
    restart(cluster, {"a": None})
    give_old_file(cluster, "a", "b")
    cluster.run(5)
    answer = cluster.app("a").ask(wire.Cancel, order=order.name)
    assert (answer.unknown, answer.asked) == (True, ("c",))
    cluster.reload("a")
    cluster.run(2)
    assert cluster.app("a").ask(wire.Cancel, order="a/app/unused").asked == ("b", "c")
    assert not cluster.app("a").ask(wire.Cancel, order=order.name).unknown
    assert run_to_end(cluster, order) == ["failed: cancelled"]


@pytest.mark.parametrize("seed", range(12))
def test_old_files_that_come_and_go_cost_no_order(seed):
    rng = Random(seed)
    removals = rng.randrange(3)
    cluster, (requester, receiver) = cluster_after(removals), rng.sample("ab", 2)
    order = acknowledged(cluster, requester, receiver, key(4000, 120_000))
    for _ in range(4):
        nodes = rng.sample("ab", rng.choice([1, 2]))
        present = {
            node: give_old_file(cluster, node, "ba"[node == "b"], rng.randint(0, removals))
            for node in nodes
        }
        cluster.run(rng.choice([0, 0.01, 1.5]))
        if rng.random() < 0.5:
            cluster.inject("kill", rng.choice("ab"), for_s=0.1)
            cluster.run(rng.choice([0.2, 1.5]))
        for node, config in present.items():
            cluster.nodes[node].reload(config)
        cluster.run(1.5)
    assert run_to_end(cluster, order) == ["fulfilled"]


@ENDS
@pytest.mark.parametrize("restarts", [False, True])
def test_a_link_that_stays_missing_counts_as_removed_once_its_orders_are_over(
    requester, receiver, restarts
):
    cluster = forgetful()
    order = acknowledged(cluster, requester, receiver, key(400, 10_000))
    if restarts:
        cluster.inject("kill", requester, for_s=0.1)
    give_old_file(cluster, requester, receiver)
    cluster.run(9)
    assert order.outcome is None
    cluster.run(1 + FORGOTTEN_S)
    assert order.outcome.state == "failed"
    for _ in range(2):
        app = cluster.app(requester)
        assert isinstance(app.ask(wire.Cancel, order=f"{requester}/app/k"), wire.Ok)
        assert app.ask(wire.LookUp, order=f"{requester}/app/k").state == "unknown"
        cluster.inject("kill", requester, for_s=0.1)
        cluster.run(3)

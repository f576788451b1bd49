"""Removing a link fails its open orders for good, and its finished ones still answer."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.wire import client_messages as wire
from tests.support.backlogs import unread_order
from tests.support.disks import ENDS, acknowledged, copy_disks, restart
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import ONE_PAIR, key, link, run_to_end

FAILED = ("failed", "no_such_link")


def network(**options):
    return Cluster([link(), link("a", "c"), link("b", "c")], seed=1, **options)


def remove(cluster, nodes="ab"):
    for node in nodes:
        cluster.reload(node, without=["a:b"])


def add(cluster):
    for node in "ab":
        cluster.reload(node)
    cluster.run(5)


def told(cluster, order, nodes="ab"):
    found = [cluster.app(node).ask(wire.LookUp, order=order.name) for node in nodes]
    return {(each.state, each.reason) for each in found}


def epoch(cluster):
    return next(each.epoch for each in cluster.inspect("a").links if each.peer == "b")


def running(cluster, requester, receiver):
    order = acknowledged(cluster, requester, receiver, key(100_000, 600_000))
    cluster.run(2)
    return order


@ENDS
@pytest.mark.parametrize("restarts", [False, True])
def test_orders_answer_after_their_link_is_removed(requester, receiver, restarts):
    cluster = network()
    done = cluster.app(requester).order(receiver, key(10), id="done")
    assert run_to_end(cluster, done) == ["fulfilled"]
    cluster.run(70)
    events, order = cluster.app(receiver).watch(), running(cluster, requester, receiver)
    remove(cluster)
    assert run_to_end(cluster, order, within_s=2) == ["failed: no_such_link"]
    cluster.run(70)
    assert [str(e.outcome) for e in events if hasattr(e, "outcome")] == ["failed: no_such_link"]
    if restarts:
        restart(cluster, copy_disks(cluster))
        cluster.run(1)
    assert (told(cluster, done), told(cluster, order)) == ({("fulfilled", None)}, {FAILED})
    client = RawClient(cluster, requester, "app")
    placing = {"id": "done", "receiver": "app", "submitted": cluster.loop.now, "terms": terms()}
    assert client.answer_to(client.line("order", peer=receiver, **placing))["state"] == "fulfilled"
    elsewhere = client.answer_to(client.line("order", peer="c", **placing))
    assert elsewhere["quote"]["reason"] == "id_in_use"


@ENDS
@pytest.mark.parametrize("unaware", "ab")
@pytest.mark.parametrize("is_stopped", [False, True])
@pytest.mark.parametrize("expires", [False, True])
def test_an_end_that_missed_the_removal_revives_nothing(
    requester, receiver, unaware, is_stopped, expires
):
    cluster = network(retention_s=30)
    order, away_s = running(cluster, requester, receiver), 40 if expires else 3
    if is_stopped:
        cluster.inject("kill", unaware, for_s=away_s)
    remove(cluster, set("ab") - {unaware})
    cluster.run(away_s)
    add(cluster)
    assert run_to_end(cluster, order, within_s=1)[0].startswith("failed")
    may_hold = unaware == requester  # until its deadline
    assert told(cluster, order) == {("unknown", None) if expires and not may_hold else FAILED}
    assert run_to_end(cluster, cluster.app(requester).order(receiver, key(10))) == ["fulfilled"]


def test_unsaved_outcomes_outlast_their_link():
    cluster = network()
    reader, order = unread_order(cluster, 300, cancel=False)
    cluster.run(1)
    had = [bit for event in reader.events for bit in event.get("outcomes", ())]
    remove(cluster)
    cluster.run(70)
    restart(cluster, copy_disks(cluster))
    cluster.run(1)
    later = RawClient(cluster, "b", "app")
    later.send("resume", order=order.name, peer="a", through=100)
    cluster.run(0.1)
    assert [bit for event in later.events for bit in event.get("outcomes", ())] == had[100:]


@ENDS
@pytest.mark.parametrize("first", "ab")
@pytest.mark.parametrize("ordered", [ONE_PAIR, key(1, 1000)], ids=["stored", "measured"])
def test_no_two_reports_differ_whenever_the_link_is_removed(requester, receiver, first, ordered):
    outcomes = set()
    for delay_ms in (0.2, 0.5, 1, 1.5, 2, 3, 4, 5, 6, 8, 12, 20, 50, 900):
        cluster = Cluster([link()], seed=1)
        order = cluster.app(requester).order(receiver, ordered)
        cluster.run(delay_ms / 1000)
        remove(cluster, first)
        cluster.run(0.002)
        remove(cluster)
        run_to_end(cluster, order)
        cluster.run(1)
        said = {state for state, _ in told(cluster, order, requester)}
        said |= {state for state, _ in told(cluster, order, receiver)} - {"running"}
        add(cluster)
        said |= {state for state, _ in told(cluster, order)}
        own = order.outcome.state if order.outcome else "failed"
        assert said - {"unknown"} <= {own}, delay_ms
        outcomes.add(own)
    assert outcomes == {"failed", "fulfilled"}


@ENDS
def test_an_old_disk_does_not_fail_an_order_of_a_link_that_is_gone(requester, receiver):
    cluster = network(retention_s=30)
    order = acknowledged(cluster, requester, receiver, key(1000))
    old = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(3)
    remove(cluster)
    restart(cluster, {receiver: old[receiver]})
    cluster.run(59)
    assert told(cluster, order, receiver) == {("catching_up", None)}  # Its peer may yet be back.
    cluster.run(3)
    assert told(cluster, order, receiver) == {("unconfirmed", None)}


def test_a_removal_is_told_only_once_it_is_on_the_disk():
    cluster = network()
    order = running(cluster, "a", "b")
    cluster.inject("disk_slow", "a", for_s=5, value=500)
    remove(cluster)
    run_to_end(cluster, order, within_s=3)
    cluster.inject("power_cut", "a", for_s=0.1)
    cluster.run(6)
    assert told(cluster, order) == {FAILED}


def test_epochs_count_on_although_the_other_end_has_lost_its_disk():
    cluster = network()
    for _ in range(3):
        cluster.inject("kill", "b", for_s=0.1)
        cluster.run(1)
    before = epoch(cluster)
    remove(cluster)
    cluster.run(70)
    restart(cluster, {"b": None})
    cluster.run(1)
    add(cluster)
    assert epoch(cluster) > before

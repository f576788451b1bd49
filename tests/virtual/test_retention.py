"""A node keeps what it must for the retention time, and then frees it, however full its disk."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.wire import client_messages as wire
from tests.support.backlogs import idle_reader, unread_order
from tests.support.disks import acknowledged, restart
from tests.support.raw_client import RawClient
from tests.support.virtual import key, link, run_to_end

FAST = link(success_prob=2e-2)


def look_up(cluster, node, name):
    return cluster.operator(node).ask(wire.LookUp, order=name)


def fulfil(cluster, peer="b", **options):
    order = cluster.app("a").order(peer, key(1), **options)
    assert run_to_end(cluster, order) == ["fulfilled"]
    return order


def on_disk(cluster, node, secret):
    return any(secret in data for data in cluster.nodes[node].disk.snapshot().values())


def outcomes(reader):
    return max((e for e in reader.events if "outcomes" in e), key=lambda block: len(block["seqs"]))


@pytest.mark.parametrize("paused", "ab")
def test_a_pause_does_not_use_up_the_time_for_unsaved_outcomes(paused):
    cluster = Cluster([FAST], retention_s=30)
    reader, order = unread_order(cluster, 1000)
    reader.answer_pings()
    cluster.run(4)
    cluster.inject("pause", paused, for_s=40)
    cluster.run(40 + 15)
    assert cluster.nodes["b"].node._links.get("a:b").end.book.open[order.name].outcomes
    cluster.run(20)
    assert not cluster.nodes["b"].node._links.get("a:b").end.book.open


def test_outcomes_that_are_given_up_leave_the_disk_while_the_other_application_is_paused():
    cluster = Cluster([FAST], retention_s=5)
    reader = idle_reader(cluster)
    order = acknowledged(cluster, "a", "b", key(1000, 3000))
    cluster.inject("pause_app", "a", for_s=1000)
    cluster.run(4)
    secret = bytes(outcomes(reader)["outcomes"])
    assert len(secret) > 50 and on_disk(cluster, "b", secret)
    reader.close()
    cluster.run(40 + 65)
    assert look_up(cluster, "b", order.name).lost and not on_disk(cluster, "b", secret)


def test_a_pause_does_not_use_up_the_time_of_a_finished_order():
    cluster = Cluster([FAST], retention_s=80)
    order = fulfil(cluster)
    cluster.run(65)  # for the checkpoint that archives it
    cluster.inject("pause", "a", for_s=100)
    cluster.run(100 + 1)
    fulfil(cluster)
    cluster.run(15)
    assert look_up(cluster, "a", order.name).state == "fulfilled"


def test_a_reload_does_not_change_the_retention_time_that_clients_are_told():
    cluster = Cluster([FAST], retention_s=2)
    cluster.nodes["a"].reload(replace(cluster.nodes["a"].config, retention_s=3600))
    cluster.run(0.01)
    client = RawClient(cluster, "a", "app")
    cluster.run(0.01)
    assert client.of_type("welcome")[0]["retention_ms"] == 2000


def test_an_idle_node_drops_its_archive():
    cluster = Cluster([FAST], retention_s=80)
    order = fulfil(cluster)
    cluster.run(60 + 80 + 5)
    for name, node in cluster.nodes.items():
        assert look_up(cluster, name, order.name).state == "unknown"
        assert sorted(node.disk.names()) == ["log.0", "log.1", "synced"]


@pytest.mark.parametrize("crashes", [False, True])
def test_acknowledged_outcomes_leave_the_disk_while_their_order_is_open(crashes):
    cluster = Cluster([FAST])
    reader, order = unread_order(cluster, 4000, cancel=False)
    cluster.run(3)
    block = outcomes(reader)
    secret = bytes(block["outcomes"][:-1])
    assert len(secret) > 50 and on_disk(cluster, "b", secret)
    cluster.inject("pause_app", "a", for_s=100)
    through = 4000 if crashes else block["position"] + len(secret)
    reader.send("ack", order=order.name, through=through)
    if crashes:
        cluster.run(0.5)
        cluster.inject("power_cut", "b", for_s=0.1)
    cluster.run(65)
    assert not on_disk(cluster, "b", secret)


def is_refused(cluster):
    return run_to_end(cluster, cluster.app("a").order("b", key(1, 2000))) != ["fulfilled"]


@pytest.mark.parametrize("capacity", [140_000, 270_000, 300_000])
def test_a_disk_that_is_full_of_expired_orders_frees_itself(capacity):
    cluster = Cluster([FAST], retention_s=100, checkpoint_bytes=8000)
    cluster.nodes["b"].disk.capacity = capacity
    for _ in range(5000):
        if is_refused(cluster) and is_refused(cluster):
            break
        cluster.run(0.02)
    assert is_refused(cluster)
    cluster.run(100 + 10)
    assert not is_refused(cluster)


@pytest.mark.parametrize("capacity", range(300_000, 1_200_000, 200_000))
def test_so_does_one_that_is_full_of_outcomes_once_they_are_saved(capacity):
    cluster = Cluster([FAST])
    cluster.nodes["b"].disk.capacity = capacity
    fulfil(cluster)
    reader = idle_reader(cluster)
    while not cluster.nodes["b"].node._log.trouble:
        cluster.app("a").order("b", key(20_000, 5000))
        cluster.run(1)
    cluster.run(10)
    secret = bytes(outcomes(reader)["outcomes"])
    assert on_disk(cluster, "b", secret)
    for _ in range(70):
        ends = {b["order"]: b["position"] + len(b["seqs"]) for b in reader.events if "seqs" in b}
        for name, through in ends.items():
            reader.send("ack", order=name, through=through)
        cluster.run(1)
    reader.close()
    cluster.app("b").accept_orders(accepting=True)
    cluster.run(0.1)
    assert not on_disk(cluster, "b", secret) and not is_refused(cluster)


@pytest.mark.parametrize("first", "bc")
def test_of_namesakes_on_two_links_the_later_answers(first):
    cluster = Cluster([FAST, link("a", "c")], retention_s=10, checkpoint_bytes=200)
    old = acknowledged(cluster, "a", "b", key(10**6))
    cluster.app("a").cancel(old)
    cluster.run(35)
    cluster.inject("kill", "b", for_s=135)
    cluster.run(130)
    cluster.inject("kill_app", "a", for_s=0.1)
    cluster.run(1)
    new = fulfil(cluster, "c", id=old.name.split("/")[2])
    cluster.run(5)
    cluster.inject("pause", "c" if first == "b" else "b", for_s=1)
    restart(cluster, {"a": None})
    cluster.run(3)
    found = look_up(cluster, "a", new.name)
    assert (found.state, found.peer) == ("fulfilled", "c")

"""A request that was delayed or given up never overrides a later one."""

import pytest

from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged
from tests.support.raw_client import RawClient
from tests.support.virtual import ONE_PAIR, key, run_to_end
from tests.virtual.test_hub_as_one_node import ANY_NODE, node_of
from tests.virtual.test_stalled_workers import worker
from tests.virtual.test_workers import HUB, client_at, how


def running(cluster, app, name):
    client = RawClient(cluster, HUB, app, name)
    client.answer_pings()
    cluster.run(0.01)
    return client


def take_over(client, order, through=0):
    return client.line(
        "resume", order=order.name, peer="a", through=through, take_over=True, claim=1
    )


def reader_of(cluster, order):
    links = (core.links.by_peer.get("a") for core in cluster.nodes[HUB].cores)
    link = next(filter(None, links))
    reader = link.readers.connection_of(link.end.book.open[order.name])
    return reader and reader.client


@ANY_NODE
@pytest.mark.parametrize("ends", [(HUB, "a"), ("a", HUB)], ids=["requester", "receiver"])
@pytest.mark.parametrize("then", ["waits", "lets_go", "hangs_up"])
def test_a_late_take_over_leaves_the_order_with_the_later_client(workers, ends, then):
    """If the client gives up, even its `hello` is late, so the node cannot date its lines."""
    cluster = node_of(workers)
    order, token = acknowledged(cluster, *ends, key(4000)), cluster.app(HUB).credential.token
    first = running(cluster, "app" if then == "waits" else None, "first")
    hello = first.line("hello", version=wire.VERSION, app="app", token=token, client="first")
    late = hello * (then != "waits") + take_over(first, order)
    late += first.line("let_go", order=order.name, peer="a") * (then == "lets_go")
    second = running(cluster, "app", "second")
    assert second.answer_to(take_over(second, order))["holding"]
    first.write(late)
    if then == "hangs_up":
        first.close()
        first._pongs = False
    cluster.run(0.2)
    assert reader_of(cluster, order) == "second"
    told = [(each.get("holding"), each["attended"]) for each in first.of_type("status")]
    assert told == [(None, True)] * (then == "waits")
    if then != "hangs_up":
        assert first.answer_to(take_over(first, order))["holding"]


@ANY_NODE
def test_a_take_over_loses_to_one_that_was_made_early_in_its_long_delay(workers):
    cluster = node_of(workers)
    order = acknowledged(cluster, HUB, "a", key(4000))
    first = running(cluster, "app", "first")
    late = take_over(first, order)
    second = running(cluster, "app", "second")
    assert second.answer_to(take_over(second, order))["holding"]
    cluster.run(1)
    assert not first.answer_to(late).get("holding")
    assert reader_of(cluster, order) == "second"
    assert first.answer_to(take_over(first, order))["holding"]


@ANY_NODE
@pytest.mark.parametrize("lets_go", [False, True])
@pytest.mark.parametrize("is_read", [False, True])
def test_a_sync_saves_the_cursor_of_a_waiting_take_over_or_says_so(workers, lets_go, is_read):
    cluster = node_of(workers)
    order = acknowledged(cluster, HUB, "a", key(4000))
    second = running(cluster, "app", "second")
    second.write(take_over(second, order))
    cluster.run_until(lambda: second.of_type("measured_pairs"))
    block = second.of_type("measured_pairs")[0]
    saved = block["position"] + len(block["seqs"])
    if not is_read:
        second.close()
    third = RawClient(cluster, HUB, "app", "third")
    cluster.run(0.01)
    lines = take_over(third, order, saved)
    lines += third.line("let_go", order=order.name, peer="a") * lets_go
    answer = third.answer_to(lines + third.line("sync", ref=1))
    assert (answer["type"], answer.get("behind", [])) == ("ok", ["a"] * is_read)
    last = running(cluster, "app", "last")
    last.write(take_over(last, order))
    cluster.run_until(lambda: last.of_type("measured_pairs"))
    assert last.of_type("measured_pairs")[0]["position"] == (
        block["position"] if is_read else saved
    )


@ANY_NODE
@pytest.mark.parametrize("peer", [None, "a"])
def test_a_late_drain_does_not_undo_its_undoing(workers, peer):
    cluster = node_of(workers)
    first, second = (running(cluster, "operator", name) for name in ("first", "second"))
    late = first.line("drain", ref=1, peer=peer)
    cluster.run(0.01)
    assert how(second.answer_to(second.line("drain", ref=1, peer=peer, draining=False))) == "ok"
    assert first.answer_to(late).get("code") == "busy"
    orders = [cluster.app(HUB).order(each, ONE_PAIR) for each in "az"]
    assert run_to_end(cluster, *orders) == ["fulfilled"] * 2


def test_a_paused_worker_ends_up_as_drained_as_the_others_whichever_lane_it_reads_first():
    cluster, unread = node_of(3), []
    home, paused = worker(cluster, "z").index, worker(cluster, "a")
    first, second = (client_at(cluster, home, name, app="operator") for name in "12")
    paused.stream_data = lambda *arrival: unread.append(arrival)
    for client in first, second:
        client.send("drain", ref=1, draining=client is first)
        cluster.run(0.01)
    del paused.stream_data
    for arrival in sorted(unread, key=lambda arrival: -arrival[0].number):
        paused.stream_data(*arrival)
    cluster.run(0.01)
    assert second.of_type("ok")
    assert run_to_end(cluster, cluster.app(HUB).order("a", ONE_PAIR)) == ["fulfilled"]


def test_a_drain_reaches_a_worker_whose_lane_has_failed():
    cluster = node_of(3)
    client, deaf = (
        client_at(cluster, worker(cluster, "z").index, app="operator"),
        worker(cluster, "a"),
    )
    cluster.run(5)
    deaf.stream_data = lambda *_: None
    client.send("drain", ref=1)
    cluster.run(2)
    assert all(core._host.draining for core in cluster.nodes[HUB].cores)


@ANY_NODE
@pytest.mark.parametrize("gives_up", [False, True])
def test_a_drain_whose_hello_is_as_late_does_not_undo_its_undoing(workers, gives_up):
    cluster = node_of(workers)
    first, token = RawClient(cluster, HUB), cluster.operator(HUB).credential.token
    late = first.line("hello", version=wire.VERSION, app="operator", token=token, client="first")
    late += first.line("drain", ref=1)
    cluster.run(1)
    cluster.operator(HUB).ask(wire.Drain, draining=False)
    if gives_up:
        first.write(late)
        first.close()
        cluster.run(0.1)
    else:
        first.answer_pings()
        assert first.answer_to(late).get("code") == "busy"
    assert not cluster.inspect(HUB).draining
    assert not any(core._console.waiting for core in cluster.nodes[HUB].cores)


@ANY_NODE
def test_a_drain_that_waited_for_a_pong_is_in_force_at_every_worker_once_it_is_confirmed(workers):
    cluster = node_of(workers)
    idle = running(cluster, "operator", "idle")
    idle._pongs = False
    cluster.run(3)
    cluster.operator(HUB).ask(wire.Drain, draining=False)
    cluster.run(0.1)
    idle.send("drain", ref=1)
    cluster.run(0.02)
    assert not idle.of_type("ok")
    idle.answer_pings()
    cluster.run_until(lambda: idle.of_type("ok"))
    assert all(core._host.draining for core in cluster.nodes[HUB].cores)


@ANY_NODE
@pytest.mark.parametrize("is_read", [False, True])
def test_a_sync_names_the_link_of_an_ack_that_another_reader_keeps_out(workers, is_read):
    cluster = node_of(workers)
    order = acknowledged(cluster, HUB, "a", key(4000))
    reader, other = running(cluster, "app", "reader"), running(cluster, "app", "other")
    reader.write(take_over(reader, order))
    cluster.run_until(lambda: reader.of_type("measured_pairs"))
    saved = reader.of_type("measured_pairs")[0]["position"] + 1
    if not is_read:
        reader.close()
        cluster.run(0.01)
    ack = other.line("ack", order=order.name, peer="a", through=saved)
    assert other.answer_to(ack + other.line("sync", ref=1)).get("behind", []) == ["a"] * is_read
    found = cluster.operator(HUB).ask(wire.LookUp, order=order.name)
    assert (found.acknowledged[0] < saved) == is_read

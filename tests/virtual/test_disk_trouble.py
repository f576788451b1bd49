"""A refusal for a disk's sake names it, at either end."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.time import MS
from entlink.monitor.overview import assess
from entlink.runtime.setup import plan_network
from entlink.storage.interface import DiskError
from entlink.storage.ledger import DiskLedger
from entlink.wire import client_messages as wire
from tests.support.disks import copy_disks, restart
from tests.support.virtual import ONE_PAIR, key, link, run_to_end

EITHER_DISK = pytest.mark.parametrize("node", "ab")


def answers(cluster, count=4):
    found = set()
    for requester, receiver in ["ab", "ba"] * count:
        order = cluster.app(requester).order(receiver, key(1, 10_000))
        run_to_end(cluster, order)
        quote = order.declined
        found.add((quote.reason, quote.cause) if quote else str(order.outcome))
        cluster.run(0.3)
    return found


@EITHER_DISK
@pytest.mark.parametrize("restarts", [False, True])
def test_a_full_disk(node, restarts):
    cluster = Cluster([link()])
    cluster.inject("disk_full", node, for_s=20)
    if restarts:
        cluster.inject("kill", node, for_s=0.1)
        cluster.run(1)
    assert answers(cluster) - {("overloaded", "disk")} == {("disk_trouble", None)}
    cluster.run(21)
    assert answers(cluster) == {"fulfilled"}


@EITHER_DISK
def test_a_slow_disk(node):
    cluster = Cluster([link()])
    cluster.inject("disk_slow", node, for_s=40, value=1200)
    answers(cluster, 2)
    assert answers(cluster) == {("disk_trouble", None)}
    cluster.run(45)
    assert answers(cluster) == {"fulfilled"}


@EITHER_DISK
def test_a_slow_disk_is_named_to_the_operator(node, caplog):
    cluster = Cluster([link()])
    cluster.inject("disk_slow", node, for_s=40, value=2000)
    answers(cluster, 4)
    assert "too slow" in cluster.inspect(node).disk_trouble
    assert cluster.inspect("ba"[node == "b"]).disk_trouble is None
    cluster.run(45)
    assert cluster.inspect(node).disk_trouble is None
    assert [line.split(":")[0] for line in caplog.messages] == [
        "refusing orders",
        "the disk works again",
    ]


@EITHER_DISK
@pytest.mark.parametrize("write", ["sync", "checkpoint"])
def test_a_write_that_does_not_end_is_named_at_both_ends(node, write, caplog):
    cluster = Cluster([link()])
    process = cluster.nodes[node]
    assert answers(cluster, 1) == {"fulfilled"}
    cluster.run(15)
    process.slow_syncs_ns.append(200_000 * MS)
    if write == "sync":
        answers(cluster, 1)
    cluster.run(3 if write == "sync" else 50)
    assert answers(cluster, 2) == {("disk_trouble", None)}
    assert "has not ended" in cluster.inspect(node).disk_trouble and "has not ended" in caplog.text
    process.slow_syncs_ns.clear()
    cluster.run_until(lambda: "works again" in caplog.text, within_s=200)
    cluster.run(1)
    assert cluster.inspect(node).disk_trouble is None
    assert answers(cluster, 1) == {"fulfilled"}


def test_a_disk_error_does_not_drop_the_stations_later_messages():
    cluster, handled = Cluster([link()]), []
    end = cluster.nodes["a"].node.links.get("a:b").end

    def handle(message, _):
        handled.append(message)
        raise DiskError("the archive cannot be read")

    end._handlers[int] = handle
    with pytest.raises(DiskError):
        end.receive(end.hardware.station, [1, 2], 0)
    assert handled == [1, 2]


@pytest.mark.parametrize("stalled", "ac")
def test_a_neighbours_stalled_disk_holds_up_no_chosen_id_on_another_link(stalled):
    cluster = Cluster([link(), link("b", "c")])
    cluster.nodes[stalled].slow_syncs_ns.append(200_000 * MS)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(4)
    order = cluster.app("b").order("ac".replace(stalled, ""), key(1, 1000), id="chosen")
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_a_pause_during_a_sync_is_not_blamed_on_the_disk(caplog):
    cluster = Cluster([link()])
    cluster.inject("disk_slow", "a", for_s=0.05, value=100)
    cluster.app("a").order("b", ONE_PAIR)
    cluster.run(0.02)
    cluster.inject("pause", "a", for_s=5)
    cluster.run(6)
    assert "disk" not in caplog.text


@EITHER_DISK
@pytest.mark.parametrize("sync_ms", [1500, 4000, 30_000])
def test_a_disk_that_was_very_slow_serves_a_second_after_its_last_slow_sync(node, sync_ms):
    cluster = Cluster([link()])
    process = cluster.nodes[node]
    process.slow_syncs_ns.append(sync_ms * MS)
    answers(cluster, 2)
    cluster.run(20 * sync_ms / 1000)
    assert answers(cluster, 1) == {("disk_trouble", None)}
    begun = process.syncs
    cluster.run_until(lambda: process.syncs > begun, within_s=200)
    process.slow_syncs_ns.clear()
    cluster.run(sync_ms / 1000 + 1)
    assert answers(cluster, 1) == {"fulfilled"}


@EITHER_DISK
def test_a_node_that_dies_with_a_full_disk_is_down(node):
    cluster, other = Cluster([link()]), "ba"[node == "b"]
    cluster.inject("disk_full", node, for_s=60)
    answers(cluster, 1)
    cluster.inject("kill", node, for_s=60)
    cluster.run(15)
    order = cluster.app(other).order(node, key(1))
    run_to_end(cluster, order)
    assert (order.declined.reason, order.declined.cause) == ("link_down", None)


def test_a_lead_that_lacks_unreadable_orders_admits_no_repeat_of_them():
    cluster = Cluster([link()])
    first = cluster.app("a").order("b", key(1), id="job")
    run_to_end(cluster, first)
    cluster.run(70)
    assert any(name.startswith("archive-") for name in copy_disks(cluster)["b"])
    cluster.nodes["b"].disk.failing_reads = range(10**9)
    restart(cluster, {"a": None})
    cluster.inject("kill_app", "a", for_s=0.1)
    cluster.run(2)
    repeat = cluster.app("a").order("b", key(1), id="job")
    run_to_end(cluster, repeat)
    assert repeat.declined.reason == "catching_up"
    cluster.nodes["b"].disk.failing_reads = range(0)
    cluster.run(3)
    assert answers(cluster, 1) == {"fulfilled"}


@pytest.mark.parametrize("seed", range(4))
def test_an_order_that_a_peer_lacks_is_sent_soon_after_it_can_be_read(seed):
    cluster = Cluster([link()], seed=seed)
    run_to_end(cluster, cluster.app("a").order("b", key(1)))
    cluster.run(70)
    cluster.nodes["b"].disk.failing_reads = range(10**9)
    restart(cluster, {"a": None})
    cluster.run(2)
    cluster.nodes["b"].disk.failing_reads = range(0)
    cluster.run(0.7)
    assert answers(cluster, 1) == {"fulfilled"}


def start_with_an_unreadable_archive(cluster, node, monkeypatch):
    """Returns an order that is in it."""
    order = cluster.app("a").order("b", key(1))
    run_to_end(cluster, order)
    cluster.run(70)
    restart_with_an_unreadable_archive(cluster, node, monkeypatch)
    return order


def restart_with_an_unreadable_archive(cluster, node, monkeypatch):
    disk, read = cluster.nodes[node].disk, cluster.nodes[node].disk.read

    def read_all_but_the_archive(name, *span):
        if name == "archive-0000000000000000":
            raise DiskError("I/O error")
        return read(name, *span)

    monkeypatch.setattr(disk, "read", read_all_but_the_archive)
    cluster.inject("kill", node, for_s=0.1)


def look_ups(cluster, name):
    return {cluster.operator(node).ask(wire.LookUp, order=name).state for node in "ab"}


@EITHER_DISK
@pytest.mark.parametrize("restarts_again", [False, True])
def test_the_only_archive_is_read_once_it_can_be(node, restarts_again, monkeypatch):
    cluster = Cluster([link()])
    order = start_with_an_unreadable_archive(cluster, node, monkeypatch)
    restart(cluster, {"ba"[node == "b"]: None})
    cluster.run(70)
    if restarts_again:
        cluster.inject("kill", "*", for_s=0.1)
        cluster.run(2)
    assert look_ups(cluster, order.name) == {"catching_up"}
    monkeypatch.undo()
    cluster.run(0.7)
    assert look_ups(cluster, order.name) == {"fulfilled"}
    assert answers(cluster, 1) == {"fulfilled"}


@pytest.mark.parametrize("nodes", ["ab", "ba"])
@pytest.mark.parametrize("later_s", [0, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.8, 1, 1.5])
def test_two_unreadable_archives_are_merged_whenever_they_can_be_read(nodes, later_s):
    cluster, faults = Cluster([link()]), {node: pytest.MonkeyPatch() for node in nodes}
    start_with_an_unreadable_archive(cluster, "a", faults["a"])
    restart_with_an_unreadable_archive(cluster, "b", faults["b"])
    cluster.inject("delay", "a:b", for_s=8, value=150)  # so that a disk recovers during a catch-up
    cluster.run(2)
    for fault in faults.values():
        fault.undo()
        cluster.run(later_s)
    cluster.run(10)
    assert answers(cluster, 1) == {"fulfilled"}


def test_one_of_two_unreadable_archives_is_enough_once_it_can_be_read(monkeypatch):
    cluster = Cluster([link()])
    with monkeypatch.context() as passing:
        start_with_an_unreadable_archive(cluster, "a", passing)
        restart_with_an_unreadable_archive(cluster, "b", monkeypatch)
        cluster.run(2)
    cluster.run(10)
    assert answers(cluster, 1) == {"fulfilled"}


@EITHER_DISK
def test_an_archive_that_is_never_read_again_is_made_up_for_by_the_peer(node, monkeypatch):
    cluster = Cluster([link()])
    order = start_with_an_unreadable_archive(cluster, node, monkeypatch)
    cluster.run(2)
    assert look_ups(cluster, order.name) == {"fulfilled"}
    assert look_ups(cluster, "a/app/other") == {"unknown"}
    assert answers(cluster, 1) == {"fulfilled"}


@EITHER_DISK
def test_an_unreadable_archive_is_asked_for_from_its_start(node, monkeypatch):
    cluster, asked, read = Cluster([link()]), [], DiskLedger.filed_after

    def filed_after(ledger, link, position, limit):
        asked.append(position)
        return read(ledger, link, position, limit)

    start_with_an_unreadable_archive(cluster, node, monkeypatch)
    monkeypatch.setattr(DiskLedger, "filed_after", filed_after)
    cluster.run(2)
    assert min(asked) == 0


@EITHER_DISK
def test_a_peer_that_lacks_only_later_orders_makes_up_for_an_unreadable_archive(node, monkeypatch):
    cluster, peer = Cluster([link()]), "ba"[node == "b"]
    start_with_an_unreadable_archive(cluster, node, monkeypatch)
    with monkeypatch.context() as mended:
        disk = cluster.nodes[node].disk
        mended.delattr(disk, "read")
        cluster.run(5)  # past the checkpoint that follows a start
        older = copy_disks(cluster)[peer]
        answers(cluster, 1)
        cluster.run(3)
    restart(cluster, {peer: older, node: disk.snapshot()})
    cluster.run(1)
    assert answers(cluster, 1) == {"fulfilled"}


@EITHER_DISK
def test_an_archive_that_nobody_can_make_up_for_expires(node, monkeypatch):
    cluster = Cluster([link()], retention_s=100)
    order = start_with_an_unreadable_archive(cluster, node, monkeypatch)
    restart(cluster, {"ba"[node == "b"]: None})
    cluster.run(250)
    assert look_ups(cluster, order.name) == {"unknown"}
    assert answers(cluster, 1) == {"fulfilled"}


@pytest.mark.parametrize(
    ("action", "value", "state", "why"),
    [("disk_slow", 2000, "down", "b's disk is"), ("drain", 0, "draining", "b refuses")],
)
def test_the_lead_alone_can_say_what_stops_its_follower(action, value, state, why):
    cluster = Cluster([link()])
    cluster.inject(action, "b", for_s=60, value=value)
    answers(cluster)
    network = plan_network({("a", "b"): link().calibration}, {})
    (seen,) = assess(network, {"a": cluster.inspect("a")}).links
    assert seen.state == state and seen.why.startswith(why)


def test_the_follower_alone_can_say_that_its_lead_is_draining():
    cluster, network = Cluster([link()]), plan_network({("a", "b"): link().calibration}, {})

    def seen():
        cluster.run(2)
        (found,) = assess(network, {"b": cluster.inspect("b")}).links
        return found.state, found.why

    cluster.operator("a").ask(wire.Drain, draining=True)
    assert seen() == ("draining", "a refuses new orders")
    cluster.inject("kill", "b", for_s=0.1)
    assert seen()[0] == "draining"
    cluster.operator("a").ask(wire.Drain, draining=False)
    assert seen()[0] == "idle"
    cluster.operator("a").ask(wire.Drain, draining=True)
    assert seen()[0] == "draining"
    cluster.inject("kill", "a", for_s=0.1)
    assert seen()[0] == "idle"

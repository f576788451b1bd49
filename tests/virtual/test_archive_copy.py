"""An end with an empty disk serves before it has the archive, and says nothing false meanwhile."""

import pytest
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.sweep import sweep
from entlink.lab.virtual.timing import Timing
from entlink.link.history import deferral, untold
from entlink.link.history.book import Book
from entlink.model.names import ends_of, link_name
from entlink.model.orders import Reason
from entlink.model.time import SECOND
from entlink.node.api import reports
from entlink.runtime.setup import plan_network
from entlink.runtime.takeover.rules import waiting_links
from entlink.wire import client_messages as wire
from entlink.wire.records import Notes
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import ONE_PAIR, audited, key, link, run_to_end

either_end = pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])


@pytest.fixture(autouse=True)
def slow_copies(monkeypatch):
    """An idle node copies one order in ten seconds."""
    monkeypatch.setattr(deferral, "BOUNDS", deferral.CopyBounds(2, 1, 10 * SECOND))


def end_of(cluster, node, name="a:b"):
    cores = cluster.nodes[node].cores
    return next(found.end for core in cores if (found := core.links.get(name)))


def archive(cluster, node):
    return end_of(cluster, node).book.filed_after(0, 1000)


def finish_orders(cluster, requester, receiver, ids="0123"):
    orders = [cluster.app(requester).order(receiver, ONE_PAIR, id=each) for each in ids]
    assert run_to_end(cluster, *orders) == ["fulfilled"] * len(ids)
    filed(cluster, link_name(requester, receiver))
    return orders


def filed(cluster, name="a:b"):
    cluster.run(3)
    end_of(cluster, name[0], name).peer.probe()
    cluster.run_until(lambda: not any(end_of(cluster, n, name).book.open for n in ends_of(name)))


def emptied(cluster, node, action="wipe"):
    cluster.inject(action, node, for_s=0.01)
    cluster.run(1)
    assert all(e.is_copying_archive and e.state == "idle" for e in cluster.inspect(node).links)


def copied(cluster, node):
    cluster.run_until(lambda: end_of(cluster, node).book.is_whole, within_s=600)


def state(cluster, node, name, **fields):
    return cluster.app(node).ask(wire.LookUp, order=name, **fields).state


def repeated(cluster, requester, receiver, order_id):
    """Another client uses the ID, and must get no pair."""
    seen = []
    order = cluster.app(requester).second_client(seen.append).order(receiver, ONE_PAIR, id=order_id)
    cluster.run(1.5)
    assert not any(isinstance(record, records.Stored) for record in seen)
    return order


@either_end
@pytest.mark.parametrize("ends", ["ab", "ba"])
def test_an_emptied_end_serves_new_orders_and_knows_old_ones_before_it_has_them(node, peer, ends):
    cluster = Cluster([link()])
    orders = finish_orders(cluster, *ends)
    emptied(cluster, node)
    assert archive(cluster, node) == []
    finish_orders(cluster, *ends, ids="n")
    repeated(cluster, *ends, "3")
    assert state(cluster, node, orders[2].name) == "fulfilled"
    assert state(cluster, node, f"{ends[0]}/app/never", peer=peer) == "unknown"
    assert not cluster.app(node).ask(wire.Cancel, order=orders[1].name).unknown
    assert cluster.app(node).ask(wire.Cancel, order=f"{node}/app/other").asked == (peer,)
    assert not cluster.inspect(node).links[0].has_whole_history
    copied(cluster, node)
    assert archive(cluster, node) == archive(cluster, peer) and len(archive(cluster, node)) == 5
    assert cluster.inspect(node).links[0].has_whole_history
    audited(cluster)


@pytest.mark.parametrize("busy", ["b", "c"])
def test_a_copy_is_half_as_fast_while_either_node_has_orders_on_any_link(busy):
    cluster = Cluster([link("a", busy, success_prob=5e-6), link("b", "c")])
    finish_orders(cluster, "b", "c")
    cluster.app("a").order(busy, key(1000, 300_000))
    cluster.run(1)
    cluster.inject("wipe", "c", for_s=0.01)
    cluster.run(45)
    assert len(end_of(cluster, "c", "b:c").book.filed_after(0, 10)) == 2


def test_a_small_archive_comes_before_the_link_serves():
    cluster = Cluster([link()])
    finish_orders(cluster, "a", "b", ids="0")
    cluster.inject("wipe", "a", for_s=0.01)
    cluster.run(1)
    assert cluster.inspect("a").links[0].has_whole_history


@either_end
def test_without_its_peer_a_copying_end_says_nothing_of_an_unfamiliar_name(node, peer):
    cluster = Cluster([link()])
    order = finish_orders(cluster, node, peer)[3]
    emptied(cluster, node)
    cluster.inject("cut", "a:b", for_s=5)
    assert state(cluster, node, order.name) == "catching_up"
    assert state(cluster, node, order.name, peer=peer) == "catching_up"
    for asker in cluster.app(node), cluster.operator(node):
        assert asker.ask(wire.Cancel, order=order.name).code == "busy"
    assert repeated(cluster, node, peer, "3").declined.reason is Reason.LINK_DOWN
    assert state(cluster, node, order.name) == "catching_up"


@pytest.mark.parametrize("workers", [1, 2])
def test_an_id_from_one_links_uncopied_archive_makes_no_order_on_another(workers):
    cluster = Cluster([link("a", "b"), link("b", "c")], timing=replace(Timing(), workers=workers))
    finish_orders(cluster, "b", "a", ids="01")
    finish_orders(cluster, "b", "c", ids="23")
    emptied(cluster, "b")
    assert len(cluster.nodes["b"].cores) == workers
    assert repeated(cluster, "b", "c", "1").declined.reason is Reason.ID_IN_USE
    assert repeated(cluster, "b", "a", "3").declined.reason is Reason.ID_IN_USE
    cluster.inject("kill", "c", for_s=30)
    finish_orders(cluster, "b", "a", ids="n")


@pytest.mark.parametrize("workers", [1, 2])
def test_an_id_that_starts_with_its_client_s_is_checked_on_every_link_too(workers):
    def answer_to(client, number, peer):
        place = {"id": f"raw-{number}", "peer": peer, "receiver": "app", "terms": terms(pairs=1)}
        return client.answer_to(client.line("order", **place, submitted=cluster.loop.now))

    cluster = Cluster([link("a", "b"), link("b", "c")], timing=replace(Timing(), workers=workers))
    finish_orders(cluster, "b", "a", ids=["raw-0", "raw-1"])
    finish_orders(cluster, "b", "c", ids="23")
    emptied(cluster, "b")
    assert answer_to(RawClient(cluster, "b", "app"), 1, "c")["quote"]["reason"] == "id_in_use"


def start_with_one_link_behind(cluster, *hindrance):
    cluster.run(0.001)
    cluster.run_until(lambda: cluster.nodes["b"].cores)
    cluster.inject(*hindrance)
    cluster.run(0.025)
    assert end_of(cluster, "b", "b:c").replica.caught_up
    assert not end_of(cluster, "b").replica.caught_up


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("hindrance", [("cut", "a:b", 0.04), ("disk_slow", "a", 1, 100)])
def test_an_id_makes_no_order_while_its_own_link_is_still_catching_up(workers, disk, hindrance):
    cluster = Cluster([link("a", "b"), link("b", "c")], timing=replace(Timing(), workers=workers))
    struck_s = cluster.now_s + 10
    if disk == "old":
        cluster.inject("rollback", "b", for_s=0.01, value=10)
    finish_orders(cluster, "b", "a", ids="01")
    cluster.run(struck_s - cluster.now_s)
    if disk == "empty":
        cluster.inject("wipe", "b", for_s=0.01)
    start_with_one_link_behind(cluster, *hindrance)
    assert repeated(cluster, "b", "c", "1").declined.reason is Reason.ID_IN_USE


def test_an_id_that_its_client_calls_new_waits_for_no_other_link():
    cluster = Cluster([link("a", "b"), link("b", "c")])
    cluster.inject("wipe", "b", for_s=0.01)
    start_with_one_link_behind(cluster, "disk_slow", "a", 1, 200)
    client = RawClient(cluster, "b", "app")
    for number, new_id in enumerate([False, True]):
        place = {"id": f"raw~{number}", "peer": "c", "receiver": "app", "terms": terms(pairs=1)}
        client.send("order", **place, submitted=cluster.loop.now, new_id=new_id)
    cluster.run(0.05)
    assert [each["order"] for each in client.of_type("acknowledged")] == ["b/app/raw~1"]


@pytest.mark.parametrize("fault", ["pause", "kill", "disk_full"])
def test_a_catch_up_that_stalls_holds_up_no_other_link_for_long(fault):
    cluster = Cluster([link("a", "b"), link("b", "c")])
    cluster.inject("wipe", "b", for_s=0.01)
    start_with_one_link_behind(cluster, "disk_slow", "a", 1, 100)
    cluster.inject(fault, "a", for_s=30)
    order = cluster.app("b").second_client(id).order("c", ONE_PAIR, id="n")
    assert run_to_end(cluster, order, within_s=0.4) == ["fulfilled"]


@either_end
@pytest.mark.parametrize("victims", ["a", "b", "ab"])
def test_a_copy_goes_on_after_power_cuts_and_the_link_does_not_wait_for_it(node, peer, victims):
    cluster = Cluster([link()])
    finish_orders(cluster, "a", "b")
    emptied(cluster, node)
    cluster.run(14)
    uncopied = end_of(cluster, node).book.lacks.uncopied
    assert uncopied.after == archive(cluster, peer)[0].position
    for victim in victims:
        cluster.inject("power_cut", victim, for_s=0.01)
    cluster.run(1)
    finish_orders(cluster, "a", "b", ids="n")
    assert end_of(cluster, node).book.lacks.uncopied == uncopied
    copied(cluster, node)
    assert archive(cluster, node) == archive(cluster, peer)
    audited(cluster)


@either_end
@pytest.mark.parametrize("is_in_session", [True, False])
def test_news_of_an_uncopied_order_reaches_both_archives(node, peer, is_in_session):
    cluster = Cluster([link()])
    name = finish_orders(cluster, "a", "b")[3].name
    emptied(cluster, node)
    end = end_of(cluster, peer)
    before = end.book.filed(name)
    if not is_in_session:
        cluster.inject("kill", node, for_s=0.5)
    end.replica.note(end.book.find(name), Notes(expired=True))
    cluster.run(7)
    assert end_of(cluster, node).book.filed(name) == end.book.filed(name) != before
    assert not (end.book.open or end_of(cluster, node).book.open)


@either_end
@pytest.mark.parametrize("restarts", [False, True])
def test_an_old_disk_does_not_bring_an_uncopied_order_back_to_life(node, peer, restarts):
    cluster = Cluster([link()])
    finish_orders(cluster, "a", "b")
    order = cluster.app("a").order("b", key(1000))
    cluster.run(1)
    old_disk = cluster.nodes[peer].disk.snapshot()
    assert run_to_end(cluster, order) == ["fulfilled"]
    filed(cluster)
    emptied(cluster, node)
    lineage = end_of(cluster, node).book.marks.lineage
    for victim in (peer, node) if restarts else peer:
        cluster.inject("kill", victim, for_s=0.1)
    cluster.nodes[peer].disk.restore(old_disk)
    cluster.run(1)
    for book in end_of(cluster, "a").book, end_of(cluster, "b").book:
        assert book.is_whole and book.marks.lineage != lineage and not book.has(order.name)
    finish_orders(cluster, "a", "b", ids="n")
    assert archive(cluster, node) == archive(cluster, peer)


@either_end
@pytest.mark.parametrize("is_copied", [False, True])
def test_a_moved_end_vouches_for_a_moved_peer_only_once_it_has_the_archive(node, peer, is_copied):
    cluster = Cluster([link()])
    cluster.moves.on_waiting = None
    finish_orders(cluster, "a", "b")
    emptied(cluster, node, "move")
    if is_copied:
        copied(cluster, node)
    for action in "wipe", "move":
        cluster.inject(action, peer, for_s=0.01)
        cluster.run(1)
        assert cluster.inspect(node).links[0].awaits_operator != is_copied


def test_a_node_that_has_served_without_the_archive_is_not_sent_back_to_its_old_disk():
    cluster = Cluster([link()])
    network = plan_network({("a", "b"): link().calibration}, {"a": ["app"], "b": ["app"]})
    network.links["a:b"].founders = 1, 1
    finish_orders(cluster, "a", "b")
    emptied(cluster, "a")
    served = replace(cluster.inspect("a").links[0], awaits_operator=True)
    assert waiting_links(network, "a", [served]) == []
    assert waiting_links(network, "a", [replace(served, is_copying_archive=False)]) == ["a:b"]


@either_end
def test_both_ends_tell_a_restore_to_wait_for_the_copy(node, peer):
    def histories():
        links = (cluster.nodes[each].node.links.get("a:b") for each in (node, peer))
        return {reports.history(each, 0, each.end.peer.heard_at) for each in links}

    cluster = Cluster([link()])
    finish_orders(cluster, "a", "b")
    emptied(cluster, node)
    assert histories() == {"catching_up"}
    copied(cluster, node)
    assert "catching_up" in histories()  # The last part has yet to be synced.
    cluster.run(0.1)
    assert "catching_up" not in histories()


@either_end
def test_an_entry_that_the_peer_cannot_read_is_neither_skipped_nor_called_unknown(node, peer):
    cluster = Cluster([link()], checkpoint_bytes=200)
    order = finish_orders(cluster, node, peer)[3]
    cluster.run(70)
    emptied(cluster, node)
    disk = cluster.nodes[peer].disk
    disk.failing_reads = range(disk.reads, disk.reads + 10**9)
    for _ in range(3):
        assert state(cluster, node, order.name) == "catching_up"
        repeated(cluster, node, peer, "3")
        cluster.run(20)
    disk.failing_reads = range(0)
    copied(cluster, node)
    assert state(cluster, node, order.name) == "fulfilled"


def test_copied_orders_do_not_crowd_out_the_outcomes_of_newer_ones(monkeypatch):
    monkeypatch.setattr(untold, "MAX_UNTOLD", 2)
    monkeypatch.setattr(deferral, "BOUNDS", deferral.CopyBounds(2, 8, 10 * SECOND))
    cluster = Cluster([link()])
    finish_orders(cluster, "a", "b")
    emptied(cluster, "b")
    (order,) = finish_orders(cluster, "a", "b", ids="n")
    copied(cluster, "b")
    assert [record.ticket.name for record in end_of(cluster, "b").book.untold] == [order.name]


@pytest.mark.parametrize("split", [False, True])
def test_seeds_that_strike_during_a_copy_break_no_promise(split):
    assert [r.failures for r in sweep(range(10), 1, "archives", split) if r.failures] == []


def test_the_search_notices_an_end_that_takes_uncopied_orders_for_absent(monkeypatch):
    monkeypatch.setattr(Book, "may_lack", lambda *_: False)
    unseen = {"served_twice", "order_forgotten"}
    for result in sweep(range(100), 1, "archives"):
        if not (unseen := unseen - {failure.kind for failure in result.failures}):
            break
    assert not unseen


@either_end
def test_the_lenders_host_knows_of_a_loan_until_its_end(node, peer):
    cluster, loans = Cluster([link()]), {}
    for core in cluster.nodes[peer].cores:
        core.use_loan_notes(loans.__setitem__, loans.get)
    finish_orders(cluster, "a", "b")
    emptied(cluster, node)
    cluster.inject("kill", node, for_s=30)
    cluster.run(29)
    assert loans == {"a:b": True} and cluster.inspect(peer).links[0].is_lending_archive
    cluster.run(2)
    copied(cluster, node)
    cluster.run(2)
    assert loans == {"a:b": False}


@pytest.mark.parametrize("turn_us", [300, 900])
def test_a_copy_leaves_most_of_a_slow_cpu_to_the_nodes_orders(turn_us, monkeypatch):
    monkeypatch.setattr(deferral, "BOUNDS", deferral.CopyBounds(2, 1, SECOND // 1000))
    cluster = Cluster([link(success_prob=2e-3)])
    for batch in range(10):
        finish_orders(cluster, "a", "b", ids=[f"{batch}-{n}" for n in range(15)])
    cluster.confine(8, turn_ns=turn_us * 1000)
    cluster.inject("wipe", "b", for_s=0.01)
    cluster.run(0.02)
    cluster.run_until(lambda: cluster.nodes["b"].cores and end_of(cluster, "b").replica.caught_up)
    cluster.app("a").order("b", replace(ONE_PAIR, deadline_ms=1000))
    cluster.run(0.1)
    began, spent_ns = cluster.loop.now, cluster.nodes["b"].cpu_ns
    assert not end_of(cluster, "b").book.is_whole
    copied(cluster, "b")
    assert (cluster.nodes["b"].cpu_ns - spent_ns) / (cluster.loop.now - began) < 0.35

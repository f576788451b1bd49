"""A node knows what only its disk has, so that no planned step leaves that behind."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.link.history import deferral
from entlink.model.time import SECOND
from entlink.runtime import leaving
from entlink.runtime.setup import plan_network
from entlink.runtime.takeover import returns, rules
from entlink.wire import client_messages as wire
from tests.support.virtual import key, link
from tests.virtual.test_archive_copy import emptied, end_of, finish_orders

either_end = pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])


@pytest.fixture
def network():
    """The links to c wait for the operator."""
    links = dict.fromkeys(map(tuple, ("ab", "ac", "bc")), link().calibration)
    network = plan_network(links, {node: ["app"] for node in "abc"})
    network.links["a:c"].founders = network.links["b:c"].founders = 9, 9
    return network


def with_waiting_link(cluster, node):
    report = cluster.inspect(node)
    (end,) = report.links + report.removed_links
    report.links.append(replace(end, peer="c", awaits_operator=True))
    return report


def leave_unsaved(cluster, node, peer):
    order = cluster.app(peer).order(node, key(100_000, 3_000_000))
    cluster.run(1)
    cluster.inject("pause_app", node, for_s=30)
    cluster.run_until(lambda: end_of(cluster, node).book.open[order.name].outcomes)
    cluster.run(0.1)
    return order


def remove(cluster, *, with_peer=False):
    for one, other in "ab", "ba":
        cluster.nodes[one].unlink(cluster.nodes[other], with_peer=with_peer)
    cluster.run(3)


@either_end
@pytest.mark.parametrize("ending", ["none", "cancel", "removal"])
def test_a_move_waits_for_unsaved_outcomes_however_their_order_has_ended(node, peer, ending):
    cluster = Cluster([link()])
    order = leave_unsaved(cluster, node, peer)
    if ending == "cancel":
        cluster.app(peer).cancel(order)
    elif ending == "removal":
        remove(cluster)
    cluster.run(1)
    assert leaving.obstacles(cluster.inspect(node), is_move=True)
    assert not leaving.obstacles(cluster.inspect(node), is_move=False)
    cluster.app(peer).cancel(order)
    cluster.run(30)
    assert not leaving.obstacles(cluster.inspect(node), is_move=True)


def test_a_move_does_not_wait_for_outcomes_that_are_lost_already():
    cluster = Cluster([link()])
    cluster.app("a").cancel(leave_unsaved(cluster, "b", "a"))
    cluster.run(1)
    cluster.inject("wipe", "b", for_s=0.01)
    cluster.run(1)
    assert end_of(cluster, "b").book.open and not leaving.unsaved_outcomes(cluster.inspect("b"))


@either_end
def test_a_node_stays_until_its_neighbours_disk_has_the_archive(node, peer, network, monkeypatch):
    def may_return():
        return bool(rules.waiting_links(network, node, with_waiting_link(cluster, node).links))

    monkeypatch.setattr(deferral, "BOUNDS", deferral.CopyBounds(2, 10, 10 * SECOND))
    cluster = Cluster([link()])
    finish_orders(cluster, "a", "b")
    assert may_return()
    network.incarnations[peer] = 1
    assert not may_return()
    emptied(cluster, peer, "move")
    assert not may_return()
    cluster.inject("disk_full", peer, for_s=30)
    cluster.run(20)
    assert end_of(cluster, peer).book.is_whole and not may_return()
    cluster.run(20)
    assert may_return()


@pytest.mark.parametrize("is_removed", [False, True])
def test_two_nodes_that_share_orders_return_in_turn(network, is_removed):
    cluster = Cluster([link()])
    finish_orders(cluster, "a", "b")
    if is_removed:
        remove(cluster)
        del network.links["a:b"]
    reports = [with_waiting_link(cluster, node) for node in "ab"]
    ends = {report.node: report.links + report.removed_links for report in reports}
    assert rules.returning(network, ends) == {"a": ["a:c"]}


def test_a_return_is_put_off_for_outcomes_that_stay_unsaved(network, monkeypatch, caplog):
    cluster, sender = Cluster([link()]), returns.Returns(None, "")
    order = leave_unsaved(cluster, "b", "a")
    sender._leaving["b"] = 0
    monkeypatch.setattr(returns, "DRAIN_FOR_S", 0)
    cluster.operator("b").ask(wire.Drain, pause=True)
    report = with_waiting_link(cluster, "b")
    assert not (sender._is_idle(report) or sender._may_leave(network, report))
    assert "outcomes that no application has saved" in caplog.text
    cluster.app("a").cancel(order)
    cluster.run(30)
    assert sender._may_leave(network, with_waiting_link(cluster, "b"))


def test_the_usage_of_a_node_that_has_left_is_named_until_the_store_has_it(network):
    def left():
        return [*leaving.unshared_records(network, "a", cluster.inspect("a").removed_links, ())]

    cluster = Cluster([link()], retention_s=20, stores=1)
    cluster.recorders[0].kill()
    finish_orders(cluster, "a", "b")
    remove(cluster, with_peer=True)
    del network.nodes["b"]
    why = "of a:b behind, as b has left the network"
    assert left() == [f"a would leave 4 orders and the usage {why}"]
    cluster.run(130)
    assert left() == [f"a would leave the usage {why}"]
    cluster.recorders[0].revive()
    cluster.run(1)
    assert left() == []


@pytest.mark.xfail(reason="its former neighbour is gone", raises=AssertionError, strict=True)
def test_a_node_returns_if_its_former_disk_has_the_removed_link_too(network):
    cluster = Cluster([link()])
    finish_orders(cluster, "a", "b")
    remove(cluster)
    cluster.inject("move", "b", for_s=0.01)
    cluster.run(10)
    network.incarnations["b"] = 1
    del network.links["a:b"], network.links["a:c"], network.nodes["a"]
    assert returns.Returns(None, "")._may_leave(network, with_waiting_link(cluster, "b"))


@either_end
@pytest.mark.parametrize("is_move", [False, True])
def test_a_planned_stop_lets_a_short_measured_order_finish(node, peer, is_move):
    cluster = Cluster([link()])
    order = cluster.app(peer).order(node, key(300, 3000))
    cluster.run_until(lambda: order.chance)
    cluster.operator(node).ask(wire.Drain, pause=is_move)
    cluster.run(0.5)
    waited_for = leaving.obstacles(cluster.inspect(node), is_move=is_move)
    assert f"1 orders to finish on the link to {peer}" in waited_for
    cluster.run(2)
    assert order.is_over and order.outcome.fulfilled
    assert not leaving.obstacles(cluster.inspect(node), is_move=is_move)


@either_end
def test_a_drain_outlasts_an_order_whose_deadline_the_node_cannot_read(node, peer):
    cluster = Cluster([link()])
    order = cluster.app(peer).order(node, key(300, 3000))
    cluster.run_until(lambda: order.chance)
    cluster.inject("pause", peer, for_s=100)
    cluster.inject("kill", node, for_s=0.1)
    cluster.run(0.5)
    cluster.operator(node).ask(wire.Drain)
    waiting = f"1 orders to finish on the link to {peer}"
    assert waiting in leaving.obstacles(cluster.inspect(node), is_move=False)
    cluster.run(3.1)
    assert waiting not in leaving.obstacles(cluster.inspect(node), is_move=False)


def test_a_planned_stop_waits_until_the_holder_hears_that_its_order_is_complete():
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", key(100, 3000))
    cluster.run_until(lambda: order.chance)
    cluster.operator("a").ask(wire.Drain)
    cluster.inject("disk_slow", "b", for_s=2, value=30)
    while leaving.obstacles(cluster.inspect("a"), is_move=False):
        cluster.run(0.001)
    cluster.inject("restart", "a", for_s=4)
    cluster.run(6)
    assert order.outcome.fulfilled


def states_at_both_ends(cluster, orders):
    operators = map(cluster.operator, "ab")
    return {at.ask(wire.LookUp, order=order.name).state for at in operators for order in orders}


@pytest.mark.parametrize(("gone", "back"), [("a", ""), ("ab", "a"), ("ab", "b"), ("ab", "ab")])
def test_any_one_disk_brings_a_removed_links_records_back_to_both_ends(gone, back):
    cluster = Cluster([link()])
    orders = finish_orders(cluster, "a", "b")
    remove(cluster)
    for action, nodes in ("move", gone), ("move_back", back):
        for node in nodes:
            cluster.inject(action, node, for_s=0.01)
        cluster.run(10)
    assert states_at_both_ends(cluster, orders) == {"fulfilled"}


@either_end
def test_a_move_back_makes_up_for_a_disk_that_was_lost_during_the_copy(node, peer, monkeypatch):
    monkeypatch.setattr(deferral, "BOUNDS", deferral.CopyBounds(2, 1, 10 * SECOND))
    cluster = Cluster([link()])
    orders = finish_orders(cluster, "a", "b")
    emptied(cluster, node, "move")
    later = cluster.app("a").order("b", key(20, 3000))
    cluster.run_until(lambda: later.is_over)
    cluster.run(0.5)
    assert cluster.inspect(node).links[0].is_copying_archive
    for action, victim in ("wipe", peer), ("move_back", node):
        cluster.inject(action, victim, for_s=0.01)
        cluster.run(5)
    assert states_at_both_ends(cluster, [*orders, later]) == {"fulfilled"}

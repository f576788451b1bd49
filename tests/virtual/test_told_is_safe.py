"""What a node tells an application outlives a restart, and is checked against its record."""

import pytest

from entlink.client import events
from entlink.client.stream import Cursor
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from entlink.model.physics import X, Z
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, copy_disks, restart
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import SENSING, key, link, run_to_end


@pytest.fixture
def cluster():
    return Cluster([link()], seed=1)


def state_at(cluster, node, name):
    return cluster.operator(node).ask(wire.LookUp, order=name).state


def cut_power(cluster, *, station=False):
    for node in "ab":
        cluster.inject("power_cut", node, for_s=0.1)
    if station:
        cluster.inject("power_cut_station", "a:b", for_s=0.1)


def raw_order(cluster, node, peer, **wanted):
    holder = RawClient(cluster, node, "app", "holder")
    asked = {"terms": terms(**wanted), "submitted": cluster.loop.now}
    holder.send("order", id="k", peer=peer, receiver="app", **asked)
    cluster.run_until(lambda: holder.of_type("measured_pairs"))
    return f"{node}/app/k"


@ENDS
def test_a_cancel_is_confirmed_only_once_both_disks_have_it(cluster, requester, receiver):
    order = acknowledged(cluster, requester, receiver, key(5000))
    cluster.inject("cut", "a:b", for_s=4)
    assert cluster.app(receiver).ask(wire.Cancel, order=order.name).code == "busy"
    cluster.run(2)
    assert isinstance(cluster.app(receiver).ask(wire.Cancel, order=order.name), wire.Ok)
    cluster.inject("wipe", receiver, for_s=0.1)
    assert run_to_end(cluster, order) == ["failed: cancelled"]


@ENDS
@pytest.mark.parametrize("wanted", [key(50), SENSING], ids=["measured", "stored"])
def test_an_outcome_that_the_receiver_has_heard_outlives_a_power_cut(
    cluster, requester, receiver, wanted
):
    seen = cluster.app(receiver).watch()
    order = acknowledged(cluster, requester, receiver, wanted)
    cluster.run_until(lambda: any(isinstance(each, events.OrderEnded) for each in seen))
    cluster.inject("kill_app", requester, for_s=1000)
    cut_power(cluster)
    cluster.run(2)
    assert [state_at(cluster, node, order.name) for node in "ab"] == ["fulfilled"] * 2


def test_an_order_that_no_receiver_took_is_not_acknowledged_after_a_power_cut(cluster):
    cluster.app("b").accept_orders(accepting=False)
    cluster.run(0.1)
    cluster.inject("cut", "b>a", for_s=0.15)
    order = cluster.app("a").order("b", Terms("keep", 4, 0.9, 10_000, together=True))
    cluster.run(0.08)
    cut_power(cluster, station=True)
    run_to_end(cluster, order)
    assert order.chance is None


def test_a_new_client_learns_the_last_pair_from_a_restarted_node(cluster):
    seen = cluster.app("b").watch()
    order = acknowledged(cluster, "a", "b", Terms.standing(1, 0.9, 200, 100))
    cluster.run(2)
    cluster.inject("dark", "a:b", for_s=100)
    cluster.run(3)
    last = [each.block for each in seen if isinstance(each, events.PairsReported)][-1]
    cluster.inject("kill_app", "b", for_s=1000)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(1)
    heir = RawClient(cluster, "b", "app")
    answer = heir.answer_to(heir.line("resume", order=order.name, peer="a", through=0))
    assert answer["last_seen"] == [last.end - 1, last.ids[-1]]


def test_a_receiver_that_came_back_short_disproves_a_later_fulfilled(cluster):
    name = raw_order(cluster, "a", "b", pairs=100_000, deadline_ms=3_600_000)
    cluster.run(3)
    cut_power(cluster)
    cluster.run(3)
    cluster.inject("kill", "a", for_s=0.1)  # which must not make it forget
    cluster.run(1)
    RawClient(cluster, "a", "app", "holder").send(
        "verdict", order=name, peer="b", outcome="fulfilled"
    )
    cluster.run(1)
    assert state_at(cluster, "b", name) == "unconfirmed"


def test_a_new_receiver_that_lacks_pairs_does_not_disprove_a_true_fulfilled(cluster):
    order = acknowledged(cluster, "a", "b", key(400, 10_000))
    disks = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(1)
    cluster.app("b").habits = Habits(resumes=False)
    cluster.inject("kill_app", "b", for_s=0.1)
    restart(cluster, disks)
    cluster.run(5)
    cluster.app("b").disconnect(0)
    cluster.run(20)
    assert state_at(cluster, "b", order.name) == "fulfilled"


@pytest.mark.parametrize("reason", ["deadline", "node_unreachable", "link_down"])
def test_a_restart_does_not_make_a_node_believe_a_false_reason(cluster, reason):
    name = raw_order(cluster, "a", "b", pairs=100_000, deadline_ms=3_600_000)
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(1)
    liar = RawClient(cluster, "a", "app", "holder")
    liar.send("verdict", order=name, peer="b", outcome="failed", reason=reason)
    cluster.run(1)
    assert cluster.operator("b").ask(wire.LookUp, order=name).reason == "cancelled"


def test_measured_pairs_come_with_the_bases_that_they_were_measured_in(cluster):
    bob = cluster.app("b")
    bob.post(lambda: bob.session.accept(["*/app"], bob.now(), bases=(Z,)))
    cluster.run(0.1)
    seen = bob.watch()
    order = cluster.app("a").order("b", key(2000))
    cluster.run_until(lambda: any(isinstance(each, events.OrderIncoming) for each in seen))
    bob.post(lambda: bob.session.accept(["*/app"], bob.now(), bases=(X,)))
    cluster.inject("power_cut", "a", for_s=0.1)
    cluster.inject("wipe", "b", for_s=0.1)
    assert run_to_end(cluster, order) == ["fulfilled"]
    told = {each.block.basis_set for each in seen if isinstance(each, events.PairsReported)}
    assert told == {cluster.operator("b").ask(wire.LookUp, order=order.name).bases} == {(X,)}


@ENDS
def test_a_doubted_order_that_nobody_returns_to_ends(cluster, requester, receiver):
    cluster.inject("kill_app", receiver, for_s=1000)
    cluster.run(0.1)
    bob = RawClient(cluster, receiver, "app", "bob")
    bob.answer_to(bob.line("accept", ref=1, senders=["*/app"]))
    name = raw_order(cluster, requester, receiver, pairs=10, deadline_ms=12_000)
    cluster.run(1)
    RawClient(cluster, requester, "app", "holder").send("ack", order=name, through=10)
    cluster.run(2.5)
    cluster.inject("kill", requester, for_s=2.6)
    bob.send("ack", order=name, through=10)
    cluster.run(2.5)
    cluster.inject("kill", receiver, for_s=0.3)
    cluster.run(85)
    assert [state_at(cluster, node, name) for node in "ab"] == ["unconfirmed"] * 2


def test_clients_remember_an_order_that_two_old_disks_bring_back_much_later(cluster):
    seen = cluster.app("b").watch()
    order = acknowledged(cluster, "a", "b", key(400, 5000))
    cluster.run(0.7)
    disks = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    for _ in range(300):
        run_to_end(cluster, cluster.app("a").order("b", Terms("keep", 1, 0.9, 1000)))
    cluster.run(3)
    restart(cluster, disks)
    cluster.run(70)
    offers = [each for each in seen if isinstance(each, events.OrderIncoming)]
    assert [each.order.name for each in offers].count(order.name) == 1
    assert state_at(cluster, "a", order.name) == "fulfilled"


@pytest.mark.parametrize("accepts", [True, False])
def test_an_order_that_a_restart_left_unaccepted_is_answered(cluster, accepts):
    cluster.inject("kill_app", "b", for_s=1000)
    cluster.inject("kill", "b", for_s=0.1)
    order = cluster.app("a").order("b", key(500, 600_000))
    cluster.run(0.5)
    if accepts:
        RawClient(cluster, "b", "app").send("accept", ref=1, senders=["*/app"], max_open=1)
    cluster.run(6)
    assert order.chance if accepts else order.declined.reason == "not_accepting"


def heir_after_old_disks(cluster, order, disks):
    """Both applications and both nodes restart. Returns what a new holder is told."""
    for node in "ab":
        app = cluster.app(node)
        app.habits = Habits(resumes=False)
        cluster.inject("kill_app", node, for_s=0.1)
    restart(cluster, disks)
    cluster.run(1)
    app = cluster.app(order.name[0])
    heir = app.session.resume(Cursor(order.name, order.peer), app.now())
    app.nudge()
    return run_to_end(cluster, heir)


@ENDS
@pytest.mark.parametrize("station_restarts", [False, True])
def test_the_store_recalls_a_failure_that_two_old_disks_lack(requester, receiver, station_restarts):
    cluster = Cluster([link()], seed=1, stores=1)
    order = acknowledged(cluster, requester, receiver, key(3000))
    cluster.run(0.1)
    disks = copy_disks(cluster)
    cluster.operator(receiver).ask(wire.Cancel, order=order.name)
    if station_restarts:
        cluster.inject("kill_station", "a:b", for_s=0.1)
    cluster.run(1)
    assert heir_after_old_disks(cluster, order, disks) == ["failed: cancelled"]


@ENDS
@pytest.mark.parametrize("cancels", [False, True])
def test_an_heir_gets_no_outcome_from_two_disks_that_are_known_to_be_old(
    cluster, requester, receiver, cancels
):
    order = acknowledged(cluster, requester, receiver, key(3000))
    cluster.run(0.1)
    disks = copy_disks(cluster)
    if cancels:
        cluster.app(requester).cancel(order)
    run_to_end(cluster, order)
    for node in cluster.nodes.values():
        node.is_restored = True
    cluster.inject("kill_station", "a:b", for_s=0.1)
    assert heir_after_old_disks(cluster, order, disks) == ["unconfirmed: history_lost"]


def test_an_acknowledged_order_waits_for_its_receiver_although_its_acceptance_is_lost(cluster):
    order = acknowledged(cluster, "a", "b", key(2000))
    cluster.inject("pause_app", "b", for_s=10)
    cluster.inject("power_cut", "a", for_s=0.1)
    cluster.inject("wipe", "b", for_s=0.1)
    assert run_to_end(cluster, order) == ["fulfilled"]

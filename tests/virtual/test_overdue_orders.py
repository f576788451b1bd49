"""A node says `running`, or blames lost disks, only if it knows that to be true."""

import pytest

from entlink.client.stream import Cursor
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from entlink.monitor.story import piece_together
from entlink.monitor.wording import tell
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, copy_disks, restart, states
from tests.support.virtual import audited, key, link, recorded, run_to_end


@pytest.fixture
def cluster():
    return Cluster([link()], seed=1)


def look_up(cluster, node, order):
    return cluster.operator(node).ask(wire.LookUp, order=order.name)


def kill_holder(cluster, node):
    cluster.app(node).habits = Habits(resumes=False)
    cluster.inject("kill_app", node, for_s=0.1)


@ENDS
@pytest.mark.parametrize(("alive", "dead"), ["ab", "ba"])
def test_a_node_whose_peer_is_down_cannot_tell_once_the_deadline_has_passed(
    cluster, requester, receiver, alive, dead
):
    order = acknowledged(cluster, requester, receiver, key(1000, 10_000))
    cluster.inject("kill", dead, for_s=30)
    for for_s, state in ((14, "running"), (2, "catching_up")):
        cluster.run(for_s)
        found = look_up(cluster, alive, order)
        assert (found.state, found.terms) == (state, order.terms)
        listed = cluster.app(alive).ask(wire.GetOrders, peer=dead).orders
        assert [each.state for each in listed] == [state]
    cluster.run(20)
    assert states(cluster, order) == {"failed"}
    audited(cluster)


def test_a_node_that_has_never_read_the_links_clock_does_not_say_running_for_ever(cluster):
    order = acknowledged(cluster, "a", "b", key(1000, 10_000))
    kill_holder(cluster, "a")
    cluster.inject("kill_station", "a:b", for_s=1000)
    cluster.inject("kill", "*", for_s=0.1)
    for for_s, state in ((10, "running"), (7, "catching_up")):
        cluster.run(for_s)
        assert {look_up(cluster, node, order).state for node in "ab"} == {state}


def test_a_cancelled_order_that_may_have_been_fulfilled_waits_for_a_client_that_knows(cluster):
    order, app = acknowledged(cluster, "a", "b", key(3000)), cluster.app("a")
    kill_holder(cluster, "a")
    cluster.inject("kill_station", "a:b", for_s=0.1)
    cluster.inject("kill", "*", for_s=0.1)
    cluster.run(1)
    cluster.operator("a").ask(wire.Cancel, order=order.name)
    cluster.run(10)
    answers = {node: look_up(cluster, node, order) for node in "ab"}
    assert {found.state for found in answers.values()} == {"catching_up"}
    story = tell(piece_together(order.name, answers))
    assert story.startswith(f"{order.name}: undecided") and "cannot tell" in story
    heir = app.session.resume(Cursor(order.name, "b"), app.now())
    app.nudge()
    assert run_to_end(cluster, heir) == ["failed: cancelled"]


@ENDS
@pytest.mark.parametrize("is_restored", [False, True])
def test_only_restored_disks_are_blamed_for_an_unknown_outcome(
    cluster, requester, receiver, is_restored
):
    order = acknowledged(cluster, requester, receiver, Terms.standing(1, 0.8, 50, 20))
    cluster.run(0.5)
    kill_holder(cluster, requester)
    cluster.inject("kill_station", "a:b", for_s=0.1)
    cluster.inject("kill", "*", for_s=3)  # Its last period passes meanwhile.
    for node in cluster.nodes.values():
        node.is_restored = is_restored
    cluster.run(5)
    app = cluster.app(requester)
    heir = app.session.resume(Cursor(order.name, receiver, period=0), app.now())
    app.nudge()
    run_to_end(cluster, heir)
    cluster.run(1)
    told = {(o.state, o.reason) for o in recorded(cluster, records.Outcome, order=order)}
    assert told == {("unconfirmed", "history_lost" if is_restored else None)}


def test_a_holder_that_has_detached_from_its_ended_order_is_still_asked_after_two_restores(cluster):
    order, app = acknowledged(cluster, "a", "b", key(200)), cluster.app("a")
    old = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    app.session.detach(order, app.now())
    app.nudge()
    cluster.run(1)
    for node in cluster.nodes.values():
        node.is_restored = True
    restart(cluster, old)
    cluster.run(5)
    assert look_up(cluster, "b", order).state == "fulfilled"


@pytest.mark.parametrize(("mode", "state"), [("keep", "failed"), ("measure", "unknown")])
def test_a_holder_that_returns_after_its_order_has_expired_blames_no_disk(mode, state):
    """Another client could have taken a measured order over."""
    cluster = Cluster([link()], seed=1, retention_s=10)
    order = acknowledged(cluster, "a", "b", Terms(mode, 100_000, 0.8, 3_000_000))
    cluster.inject("dark", "a:b", for_s=1)  # With a pair, its node would remember the order.
    cluster.inject("disconnect", "a", for_s=0.001)
    cluster.inject("pause_app", "a", for_s=300)
    cluster.run(1)
    cluster.app("b").ask(wire.Cancel, order=order.name)
    assert run_to_end(cluster, order, within_s=310) == [f"{state}: forgotten"]

"""A cancel reaches an order that still waits, and a window that is still on its way."""

import pytest

from entlink.client.errors import Unanswered
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Reason
from entlink.model.time import SECOND
from entlink.wire import client_messages as wire
from tests.support.answers import answered, started
from tests.support.virtual import audited, key
from tests.support.windows import DAY_S, HOUR_S, Desk, network, other
from tests.virtual.test_waiting import finish

TERMS = key(20, 60_000)


@pytest.mark.parametrize(("node", "workers"), [("a", 1), ("b", 1), ("b", 3)])
@pytest.mark.parametrize("who", ["operator", "second client"])
def test_a_cancel_ends_the_calls_that_wait_under_that_name(node, workers, who):
    cluster = network(timing=Timing(workers=workers))
    app, peer = cluster.app(node), other(node)
    cluster.inject("dark", "a:b", for_s=8)
    app.order(peer, key(1, 1000))
    cluster.run(3)
    calls = [app.wait(peer, TERMS, id) for id in ("first", "behind", "spared")]
    cluster.run(1)
    canceller = cluster.operator(node) if who == "operator" else app.second_client(lambda _: None)
    assert canceller.ask(wire.LookUp, order=f"{node}/app/first").waits
    for id in "first", "behind":
        canceller.ask(wire.Cancel, order=f"{node}/app/{id}")
    assert finish(cluster, calls) == {str(Reason.CANCELLED): 2, "fulfilled": 1}
    assert all(isinstance(call.result, Unanswered) for call in calls[:2])
    status = canceller.ask(wire.LookUp, order=f"{node}/app/first")
    assert status.refusal.reason is Reason.CANCELLED and not status.waits
    assert finish(cluster, [app.wait(peer, TERMS, "first")]) == {"fulfilled": 1}


def waiting_call(workers=1):
    cluster = network(timing=Timing(workers=workers))
    cluster.inject("dark", "a:b", for_s=8)
    cluster.app("a").order("b", key(1, 1000))
    cluster.run(3)
    call = cluster.app("a").wait("b", key(20), "job")
    cluster.run(0.02)
    return cluster, call


def cancel(cluster, id="job"):
    cluster.operator("a").ask(wire.Cancel, order=f"a/app/{id}")


@pytest.mark.parametrize("workers", [1, 3])
@pytest.mark.parametrize("fault", ["kill", "power_cut", "wipe"])
@pytest.mark.parametrize("has_reconnected", [False, True])
def test_a_cancel_of_a_waiting_call_outlives_the_node(has_reconnected, fault, workers):
    cluster, call = waiting_call(workers)
    if has_reconnected:
        cluster.inject("kill", "a", for_s=0.1)
        cluster.run(1)
    cancel(cluster)
    cluster.inject(fault, "a", for_s=0.1)
    assert finish(cluster, [call]) == {str(Reason.CANCELLED): 1}


def test_later_cancels_leave_that_cancel_in_force():
    cluster, call = waiting_call()
    cluster.app("a").pause()
    for id in "job", *range(1100):
        cancel(cluster, id)
    cluster.app("a").resume()
    assert finish(cluster, [call]) == {str(Reason.CANCELLED): 1}


def test_a_client_hears_of_the_cancels_that_came_while_it_was_away():
    cluster, call = waiting_call()
    behind = cluster.app("a").wait("b", key(20), "behind")
    cluster.run(0.02)
    cluster.app("a").pause()
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(1)
    cancel(cluster, "behind")
    cluster.app("a").resume()
    cluster.run(1)
    cluster.inject("kill", "a", for_s=0.1)
    assert finish(cluster, [call, behind]) == {"fulfilled": 1, str(Reason.CANCELLED): 1}


def test_another_application_cancels_no_call_that_waits():
    cluster = network()
    cluster.inject("cut", "a:b", for_s=6)
    cluster.app("a").order("b", key(1, 1000))
    cluster.run(3)
    call = cluster.app("a").wait("b", TERMS, "job")
    cluster.run(0.1)
    assert cluster.app("a").ask(wire.LookUp, order="a/app/job").waits
    cluster.app("a", "key").ask(wire.Cancel, order="a/app/job")
    assert finish(cluster, [call]) == {"fulfilled": 1}


@pytest.mark.parametrize("fault", [("pause", "a"), ("cut", "a:b")])
@pytest.mark.parametrize("pairs_per_s", [20, 2000], ids=["granted", "refused"])
def test_no_cancel_or_list_is_answered_while_the_lead_may_yet_grant_a_window(fault, pairs_per_s):
    cluster = network()
    desk = Desk(cluster, "b")
    cluster.inject(*fault, for_s=7)
    cluster.run(0.01)
    assert desk.reserve("w", pairs_per_s).code == "busy"
    assert cluster.app("b").ask(wire.GetWindows, peer="a").code == "busy"
    assert cluster.app("b").ask(wire.CancelWindow, peer="a", window="b/app/w").code == "busy"
    ended = [Reason.CANCELLED] * (pairs_per_s == 20)
    cluster.run(0.5)
    assert [each.ended for each in desk.cancel("b/app/w")] == ended
    cluster.run(3)
    assert [each.ended for each in desk.look_up("b/app/w")] == ended
    audited(cluster)


def test_a_request_that_a_killed_lead_never_read_holds_up_no_later_answer():
    cluster = network()
    desk = Desk(cluster, "b")
    cluster.inject("kill", "a", for_s=3)
    assert desk.reserve().code == "busy"
    cluster.run(3)
    assert desk.cancel("b/app/w") == []


@pytest.mark.parametrize("node", "ab")
def test_a_cancel_does_not_overtake_a_request_that_waits_for_its_turn(node):
    cluster = network()
    desk = Desk(cluster, node)
    for id in "uvw":
        desk.secretary.reserve(id, 10, 0, 0, HOUR_S)
    assert [each.ended for each in desk.cancel(f"{node}/app/w")] == [Reason.CANCELLED]


def take_over(cluster, node, *, back=False):
    """The node starts on another host, and its neighbours and its application follow."""
    moves = cluster.moves
    moves.move(node, back=back).start()
    for neighbour in moves.neighbours(node):
        moves.reload(neighbour)
    for client in moves.clients(node):
        moves.redirect(client)
    cluster.run(2)


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("peer_restarts", [False, True])
def test_a_window_that_only_a_replaced_lead_had_does_not_return_with_it(is_repeated, peer_restarts):
    cluster = network()
    desk, operator = Desk(cluster), Desk(cluster, "b", "operator")
    cluster.inject("cut", "a:b", for_s=1)
    cluster.run(0.001)
    cluster.nodes["a"].skews_ns.append(60 * SECOND)  # Its copy then seems the later.
    desk.secretary.reserve("w", 120, 0, DAY_S, DAY_S + HOUR_S)
    cluster.run(0.1)
    cluster.nodes["a"].kill()
    if not is_repeated:  # Its client would ask the successor.
        cluster.app("a").kill()
    take_over(cluster, "a")
    windows = operator.cancel("a/app/w")
    windows += Desk(cluster, "b", "key").reserve("w", 120, 0, DAY_S, DAY_S + HOUR_S).windows
    assert len(windows) == 1 + is_repeated
    if peer_restarts:
        cluster.inject("kill", "b", for_s=0.1)
        cluster.run(1)
    take_over(cluster, "a", back=True)
    for node in "ab":
        assert {*cluster.operator(node).ask(wire.GetWindows, peer=other(node)).windows} == {
            *windows
        }


@pytest.mark.parametrize("node", "ab")
def test_a_node_that_may_have_been_replaced_says_nothing_about_windows(node):
    cluster = network()
    desk, app, peer = Desk(cluster, node), cluster.app(node), other(node)
    assert desk.reserve().windows
    cluster.inject("cut", "a:b", for_s=7)
    cluster.run(0.01)
    assert desk.reserve().code == app.ask(wire.GetWindows, peer=peer).code == "busy"
    assert app.ask(wire.CancelWindow, peer=peer, window=f"{node}/app/new").code == "busy"
    cluster.run(1)
    assert desk.reserve().windows


@pytest.mark.parametrize("logs_a_cancel", [False, True])
def test_an_order_runs_on_when_its_node_moves_back(logs_a_cancel):
    cluster = started()
    holder, order = cluster.app("a"), answered(cluster, key(20_000, 3_600_000))
    cluster.run(1)
    cluster.inject("cut", "a:b", for_s=1)
    cluster.run(0.001)
    if logs_a_cancel:
        holder.cancel(order)
    cluster.run(0.3)
    holder.kill()
    cluster.nodes["a"].kill()
    take_over(cluster, "a")
    holder.revive()
    cluster.run(2)
    states = [cluster.operator("b").ask(wire.LookUp, order=order.name).state]
    take_over(cluster, "a", back=True)
    states.append(cluster.operator("b").ask(wire.LookUp, order=order.name).state)
    assert states == ["running", "running"]


@pytest.mark.parametrize("node", "ab")
def test_a_backup_keeps_a_cancel_if_the_link_has_not_served_since(node):
    cluster = started()
    holder = cluster.app(node)
    order = holder.order(other(node), key(20_000, 3_600_000))
    cluster.run(1)
    cluster.inject("cut", "a:b", for_s=3)
    cluster.run(0.001)
    holder.cancel(order)
    cluster.run(1)
    holder.kill()
    cluster.nodes[node].is_restored = True
    cluster.inject("kill", node, for_s=0.1)
    cluster.run(4)
    assert cluster.nodes[other(node)].node.links.to(node).end.book.find(order.name).record.ended

"""A cancel reaches an order that still waits, and a window that is still on its way."""

import pytest

from entlink.client.errors import Unanswered
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Reason
from entlink.wire import client_messages as wire
from tests.support.virtual import audited, key
from tests.support.windows import HOUR_S, Desk, network, other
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
    assert cluster.app("b", "key").ask(wire.GetWindows, peer="a").windows == []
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

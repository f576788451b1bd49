"""A holder that is paused or cut off is not lost, and tells the same story as everyone else."""

import pytest

from entlink.client.stream import Cursor
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, states
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import audited, key, link, recorded, run_to_end

ONE = Terms("keep", 1, 0.9, 1000)


@pytest.fixture
def cluster():
    return Cluster([link(), link("a", "c")], seed=1)


def look_up(cluster, node, name):
    return cluster.operator(node).ask(wire.LookUp, order=name)


@ENDS
@pytest.mark.parametrize("ordered", [key(1000, 5000), Terms("keep", 1000, 0.9, 5000, hold_ms=0)])
def test_a_holder_that_is_away_until_its_deadline_gives_the_reason_that_others_heard(
    cluster, requester, receiver, ordered
):
    order = acknowledged(cluster, requester, receiver, ordered)
    cluster.inject("pause_app", requester, for_s=10)
    cluster.app(receiver).ask(wire.Cancel, order=order.name)
    run_to_end(cluster, order)
    assert order.outcome.reason == look_up(cluster, receiver, order.name).reason == "cancelled"


def test_a_holder_that_is_paused_for_over_a_minute_is_not_taken_for_lost(cluster):
    order = acknowledged(cluster, "a", "b", ONE)
    cluster.inject("pause_app", "a", for_s=1000)
    cluster.run(990)
    assert look_up(cluster, "b", order.name).state == "catching_up"
    cluster.run(15)
    assert states(cluster, order) == {"failed"}
    assert recorded(cluster, records.Outcome, "b", order)
    audited(cluster)


def test_one_that_dies_in_its_pause_is(cluster):
    order = acknowledged(cluster, "a", "b", ONE)
    cluster.inject("pause_app", "a", for_s=1000)
    cluster.run(100)
    cluster.inject("kill_app", "a", for_s=1000)
    cluster.run(6)
    assert look_up(cluster, "b", order.name).state == "unconfirmed"


def sealed_for_a_raw_holder(cluster, client, lives):
    cluster.nodes["a"].node.use_lifelines(lives.get)
    holder = RawClient(cluster, "a", "app", client)
    asked = {"terms": terms(deadline_ms=1000), "submitted": cluster.loop.now, "lifeline": "first"}
    holder.send("order", id="k", peer="b", receiver="app", **asked)
    cluster.run(0.7)
    holder.send("ack", order="a/app/k", through=10)
    cluster.run_until(lambda: holder.of_type("complete"))
    return holder


def test_one_that_is_cut_off_is_waited_for_while_its_lifeline_holds(cluster):
    lives = {"first": True}
    sealed_for_a_raw_holder(cluster, "raw", lives).close()
    cluster.run(300)
    assert look_up(cluster, "b", "a/app/k").state == "catching_up"
    lives["first"] = False
    cluster.run(3)
    assert look_up(cluster, "b", "a/app/k").state == "unconfirmed"


def test_one_that_lives_but_has_forgotten_its_order_lets_go(cluster):
    sealed_for_a_raw_holder(cluster, "raw", {"first": True}).close()
    cluster.app("a").session.client_id = "raw"
    cluster.inject("disconnect", "a", for_s=0.001)
    cluster.run(10)
    assert look_up(cluster, "b", "a/app/k").state == "unconfirmed"


def test_one_that_was_replaced_in_its_pause_does_not_say_failed(cluster):
    order = acknowledged(cluster, "a", "b", key(400, 3000))
    cluster.inject("pause_app", "a", for_s=10)
    second = cluster.app("a").second_client(lambda _: None)
    heir = second.session.resume(Cursor(order.name, "b"), second.now())
    second.nudge()
    assert run_to_end(cluster, heir) == ["fulfilled"]
    assert run_to_end(cluster, order) != ["failed: deadline"]


def test_one_that_runs_and_never_gives_its_verdict_is_given_up(cluster):
    """As the library of 0.2.0 does with an order that it has detached."""
    sealed_for_a_raw_holder(cluster, "raw", {"first": True}).answer_pings()
    cluster.run(61)
    assert look_up(cluster, "b", "a/app/k").state == "unconfirmed"


def test_a_restarted_node_lets_a_holder_that_timed_out_give_its_own_reason():
    cluster = Cluster([link(emitters=1)], seed=1)
    order = acknowledged(cluster, "a", "b", Terms("keep", 8, 0.9, 1500, hold_ms=0))
    cluster.inject("kill", "a", for_s=2)
    cluster.run(0.001)
    RawClient(cluster, "b", "app").send("cancel", ref=1, order=order.name)
    cluster.run(1.9)
    cluster.inject("pause_app", "a", for_s=0.4)
    cluster.run(3)
    assert [told.reason for told in recorded(cluster, records.Outcome)] == ["deadline"] * 2

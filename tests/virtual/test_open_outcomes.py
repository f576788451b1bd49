"""Where an order's outcome still falls short of the promises. Each is a limit or a known issue."""

import pytest

from entlink.client.stream import Cursor
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import key, link, run_to_end

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@pytest.fixture
def cluster():
    return Cluster([link(), link("a", "c")], seed=1)


def look_up(cluster, node, order):
    return cluster.operator(node).ask(wire.LookUp, order=order.name)


def restart_applications(cluster):
    for node in "ab":
        cluster.app(node).habits = Habits(resumes=False)
        cluster.inject("kill_app", node, for_s=0.1)


def cut_off(cluster, node, for_s):
    """The node cannot test the application's lifeline."""
    cluster.inject("disconnect", node, for_s=0.001)
    cluster.inject("pause_app", node, for_s=for_s)


def test_an_id_is_in_use_although_its_link_has_yet_to_catch_up(cluster):
    acknowledged(cluster, "a", "b", key(3000))
    cluster.inject("pause", "b", for_s=10)
    cluster.inject("wipe", "a", for_s=0.1)
    cluster.run(1)
    other = RawClient(cluster, "a", "app")
    asked = {"terms": terms(), "submitted": cluster.loop.now}
    line = other.line("order", id="o1", peer="c", receiver="app", **asked)
    assert other.answer_to(line)["type"] == "refused"


def test_a_holder_that_is_cut_off_on_another_machine_is_not_taken_for_lost():
    for life in range(12):  # In half of the lives, the nodes know that the order has failed.
        cluster = Cluster([link()], seed=life)
        order = acknowledged(cluster, "a", "b", Terms("keep", 1, 0.9, 1000))
        cut_off(cluster, "a", for_s=100)
        cluster.run(70)
        assert look_up(cluster, "b", order).state != "unconfirmed"


def test_a_holder_that_is_cut_off_until_its_deadline_gives_the_reason_that_others_heard(cluster):
    order = acknowledged(cluster, "a", "b", key(1000, 5000))
    cut_off(cluster, "a", for_s=10)
    cluster.app("b").ask(wire.Cancel, order=order.name)
    run_to_end(cluster, order)
    assert order.outcome.reason == look_up(cluster, "b", order).reason


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_living_holder_that_is_replaced_has_the_outcome_of_its_heir(cluster, is_cut_off):
    order = acknowledged(cluster, "a", "b", key(400, 3000))
    if is_cut_off:
        cut_off(cluster, "a", for_s=10)
    second = cluster.app("a").second_client(lambda _: None)
    heir = second.session.resume(Cursor(order.name, "b"), second.now())
    second.nudge()
    assert run_to_end(cluster, order, heir) == ["fulfilled"] * 2


def test_no_pair_of_a_fulfilled_order_is_reported_lost_after_a_crash_of_all(cluster):
    order = cluster.app("a").order("b", Terms("keep", 1, 0.9, 60_000))
    cluster.run_until(lambda: order.outcome)
    cluster.inject("kill_app", "a", for_s=100)
    cluster.inject("power_cut", "*", for_s=0.1)
    cluster.run(1)
    heir = RawClient(cluster, "a", "app")
    cluster.run(125)
    heir.send("resume", order=order.name, peer="b", through=0, claim=1)
    cluster.run(1)
    assert not (order.outcome.fulfilled and heir.of_type("lost_pairs"))

"""A new calibration ends a link's epoch, whatever its clients are waiting for."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.virtual import ONE_PAIR, key, link, recorded, run_to_end


@pytest.fixture
def cluster():
    return Cluster([link()])


def test_a_verdict_that_was_not_yet_on_disk_is_recorded(cluster):
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]
    for _ in range(2):  # the second time, the order is filed and has no reader to hang up on
        cluster.run(0.15)
        cluster.inject("recalibrate", "a", for_s=0)
    cluster.run(15)
    assert cluster.app("a").session.settled


def test_a_resumption_that_was_waiting_for_the_peer_is_answered(cluster):
    order = cluster.app("b").order("a", key(400))
    cluster.run(0.1)
    cluster.inject("kill", "a", for_s=1)
    cluster.inject("kill", "b", for_s=0)
    cluster.run(0.5)
    cluster.inject("recalibrate", "b", for_s=0)
    assert run_to_end(cluster, order, within_s=61) == ["fulfilled"]


def test_an_order_that_was_with_the_lead_is_answered(cluster):
    cluster.inject("cut", "b>a", for_s=0.05)
    order = cluster.app("b").order("a", key(10))
    cluster.run(0.01)
    cluster.inject("recalibrate", "b", for_s=0)
    cluster.run(1)
    assert order.chance or order.declined


def test_an_operation_that_was_with_the_device_is_answered(cluster):
    cluster.app("b").order("a", Terms("keep", 1, 0.9, 1000, hold_ms=60_000))
    cluster.run(30)  # until it is filed, and has no reader to hang up on
    (stored,) = recorded(cluster, records.Stored, "b")
    cluster.inject("device_loss", "b", for_s=1, value=1)
    cluster.at(cluster.now_s + 0.002, cluster.nodes["b"].recalibrate)
    turn = wire.Rotation(f"{stored.prefix}{stored.seqs[0]:012x}", "x", 1.0)
    assert cluster.app("b", "app").ask(wire.Operate, actions=[turn]).results == [0]


def test_a_corrupt_archive_does_not_end_the_node(cluster):
    order = cluster.app("b").order("a", key(400))
    cluster.run(0.1)
    cluster.inject("corrupt", "a", for_s=1, value=30)
    cluster.inject("recalibrate", "a", for_s=0)
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_a_holder_that_dies_while_its_resumption_waits_is_known_to_be_lost(cluster):
    order = cluster.app("b").order("a", key(4000))
    cluster.run(0.1)
    cluster.inject("cut", "b>a", for_s=0.5)
    cluster.inject("recalibrate", "b", for_s=0)
    cluster.run(0.3)
    cluster.inject("kill_app", "b", for_s=100)
    cluster.run(1)
    cluster.operator("b").ask(wire.Cancel, order=order.name)
    cluster.run(4)
    assert [told.reason for told in recorded(cluster, records.Outcome, "a")] == ["cancelled"]


def test_a_cancel_and_the_loss_of_the_holder_are_remembered(cluster):
    order = cluster.app("b").order("a", key(4000))
    cluster.run(0.1)
    cluster.inject("kill_app", "b", for_s=100)
    cluster.inject("cut", "b>a", for_s=0.5)
    cluster.operator("b").ask(wire.Cancel, order=order.name)
    cluster.inject("recalibrate", "b", for_s=0)
    cluster.run(4)
    assert [told.reason for told in recorded(cluster, records.Outcome, "a")] == ["cancelled"]


def test_a_request_in_the_same_turn_does_not_wait_for_the_old_link(cluster):
    order = cluster.app("b").order("a", key(4000))
    operator = cluster.operator("b")
    cluster.run(0.1)
    cluster.inject("cut", "b>a", for_s=0.5)
    cluster.inject("recalibrate", "b", for_s=0)
    cluster.run(0.3)  # the holder's resumption now waits for the link
    cluster.inject("pause", "b", for_s=0.01)
    cluster.nodes["b"].recalibrate()
    assert isinstance(operator.ask(wire.Cancel, order=order.name), wire.Ok)
    assert run_to_end(cluster, order) == ["failed: cancelled"]

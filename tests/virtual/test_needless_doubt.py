"""Pairs are not called in doubt where a node or the station can tell what became of them."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.link.hardware.fences import Fences
from entlink.model.orders import Terms
from entlink.station.station import Station
from entlink.wire import client_messages as wire
from entlink.wire.client_messages import LostPairs
from tests.support.disks import acknowledged
from tests.support.virtual import key, link, run_to_end


@pytest.mark.parametrize("after_s", [2, 0.27])
def test_a_void_is_sure_if_the_receiver_only_ever_had_one_client(after_s):
    """The sooner order is admitted before its receiver has reconnected, and so has no reader."""
    orders = []
    for seed in range(8):
        cluster = Cluster([link()], seed=seed)
        cluster.run(1)
        cluster.inject("kill", "b", for_s=0.3)
        cluster.run(after_s)
        orders.append(cluster.app("a").order("b", Terms("keep", 24, 0.67, 3000)))
        cluster.run_until(lambda: orders[-1].chance or orders[-1].declined)
        cluster.run(0.02)
        cluster.inject("kill", "b", for_s=0.3)
        cluster.run(4)
    assert any(order.void for order in orders)
    assert not any(order.voids.in_doubt(order.void) for order in orders)


def test_a_new_station_rules_out_a_grant_that_was_made_before_its_first_report(monkeypatch):
    cluster = Cluster([link()])
    with monkeypatch.context() as patch:
        patch.setattr(Station, "_send_health", lambda *_: None)
        patch.setattr(Station, "_arm", lambda *_: None)
        cluster.inject("kill_station", "a:b", for_s=0.01)
        cluster.run(0.5)
        order = acknowledged(cluster, "a", "b", Terms("keep", 4, 0.9, 5000))
        cluster.inject("kill", "b", for_s=0.1)
        cluster.run(0.05)
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_a_void_is_sure_if_the_only_holder_gave_up_before_it_heard_the_answer():
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", key(100, 2000))
    cluster.run(0.0002)
    cluster.inject("pause_app", "a", for_s=3)
    cluster.run(5)
    status = cluster.operator("b").ask(wire.LookUp, order=order.name)
    assert status.void and not status.void_in_doubt


def test_a_receiver_that_resumes_is_not_taken_for_its_own_successor(monkeypatch):
    """A long turn can have the node's housekeeping just after an inherited grant has closed."""
    cluster, has_just_closed, lost = Cluster([link()], seed=1), Fences.has_just_closed, []

    def close_and_keep_house(fences, order, *, is_open):
        if has_closed := has_just_closed(fences, order, is_open=is_open):
            (core,) = cluster.nodes["b"].cores
            core.links.get("a:b").receiving.adopt_orphans(cluster.nodes["b"].now())
        return has_closed

    def note(*fields):
        lost.append(LostPairs(*fields))
        return lost[-1]

    monkeypatch.setattr(Fences, "has_just_closed", close_and_keep_house)
    monkeypatch.setattr("entlink.node.service.handover.LostPairs", note)
    cluster.run(1)
    cluster.app("a").order("b", Terms.standing(1, 0.9, 250, 40))
    cluster.run(1.1)
    cluster.inject("wipe", "b", for_s=1)
    cluster.inject("delay", "a:b", for_s=3, value=100)  # The client is back before the close.
    cluster.run(4)
    assert lost and not any(each.in_doubt for each in lost)

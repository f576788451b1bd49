"""A draining node knows what is held at its links' other ends."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from tests.support.virtual import delivered, link


def draining_beside(terms):
    cluster = Cluster([link(decay_ms=1e6)])
    cluster.app("b").habits = Habits(hoard=1)
    cluster.app("a").order("b", terms)
    cluster.run_until(lambda: delivered(cluster, "b"))
    cluster.inject("drain", "a", for_s=100)
    return cluster


def polled(cluster, for_s):
    for _ in range(round(for_s * 10)):
        cluster.run(0.1)
        (report,) = cluster.inspect("a").links
    return report


def test_a_standing_orders_set_counts():
    cluster = draining_beside(Terms.standing(2, 0.8, 10_000, 3, hold_ms=6000))
    assert polled(cluster, 0.5).far_standing_qubits == 2


@pytest.mark.parametrize("has_answered", [False, True])
def test_a_pause_of_the_peer_hides_no_hold_and_its_silence_outlasts_none(has_answered):
    cluster = draining_beside(Terms("keep", 2, 0.8, 1000, together=True, hold_ms=5000))
    if has_answered:
        assert polled(cluster, 0.5).far_qubits == 2
    cluster.inject("pause", "b", for_s=60)
    assert polled(cluster, 1.5).far_qubits == (2 if has_answered else None)
    assert polled(cluster, 5).far_qubits == 0


def test_the_last_set_of_a_standing_order_counts_like_stored_pairs():
    cluster = draining_beside(Terms.standing(2, 0.8, 10_000, 1, hold_ms=6000))
    near = polled(cluster, 0.5)
    (far,) = cluster.inspect("b").links
    assert (near.far_qubits, near.far_standing_qubits) == (2, 0)
    assert (far.held_qubits, far.standing_qubits) == (2, 0)


def test_a_second_drain_asks_anew_and_still_waits_for_the_holds_that_it_knew_of():
    cluster = draining_beside(Terms("keep", 2, 0.8, 1000, together=True, hold_ms=5000))
    assert polled(cluster, 0.5).far_qubits == 2
    cluster.inject("pause", "b", for_s=60)
    cluster.run(0.1)
    cluster.inject("drain", "a", for_s=100)
    assert polled(cluster, 3).far_qubits is None
    assert polled(cluster, 3).far_qubits == 0


@pytest.mark.parametrize("has_answered", [False, True])
def test_a_peer_that_falls_silent_while_an_order_is_open_hides_no_hold(has_answered):
    cluster = Cluster([link(decay_ms=1e6, qubits=100, success_prob=1e-6)], seed=1)
    cluster.app("b").habits = Habits(hoard=1)
    order = cluster.app("a").order("b", Terms("keep", 10, 0.8, 6000, hold_ms=20_000, confidence=0))
    cluster.run_until(lambda: delivered(cluster, "b"))
    cluster.inject("drain", "a", for_s=100)
    if has_answered:
        assert polled(cluster, 0.3).stored_orders
    cluster.inject("pause", "b", for_s=60)
    report = polled(cluster, 15)
    assert order.is_over
    assert (report.stored_orders, report.far_qubits) == (0, None if has_answered else 0)
    assert polled(cluster, 12).far_qubits == 0

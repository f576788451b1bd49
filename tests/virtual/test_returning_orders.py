"""An order that is restored has what it was admitted with, and nothing that others were."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import delivered, key, link, run_to_end
from tests.virtual.test_lines import LINK, keep
from tests.virtual.test_workloads import restart_with


def test_a_key_order_that_was_admitted_on_a_dim_link_keeps_its_part_through_a_restart():
    cluster = Cluster([link(success_prob=4e-4)], ["first", "later"])
    cluster.inject("dim", "a:b", for_s=200, value=0.25)
    cluster.run(8)
    first = cluster.app("a", "first").order("b", key(4800, 40_000))
    cluster.run(1)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(2)
    later = cluster.app("a", "later").order("b", key(3600, 35_000))
    run_to_end(cluster, first, later)
    assert first.outcome.fulfilled and later.declined


def test_a_rationed_order_keeps_its_ration_when_the_reserve_is_raised():
    cluster = Cluster([link(success_prob=1e-3, decay_ms=2000)])
    order = cluster.app("a").order("b", keep(150, 25_000, hold_ms=900))
    cluster.run(0.4)
    restart_with(cluster, 0.8)
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_a_holder_that_was_away_waits_for_the_order_that_was_promised_its_qubits():
    cluster = Cluster([LINK], ["holder", "key"])
    holder = cluster.app("a", "holder").order("b", Terms("keep", 15, 0.5, 60_000, True, 40_000))
    cluster.run(0.02)
    cluster.app("b", "holder").kill()
    cluster.run(2)
    later = cluster.app("a", "key").order("b", key(4000, 30_000))
    cluster.run(1)
    cluster.app("b", "holder").revive()
    assert run_to_end(cluster, later, holder) == ["fulfilled"] * 2


def restart_in_the_dark(cluster, node):
    """So that no pair is lost."""
    cluster.inject("dark", "a:b", for_s=0.6)
    cluster.run(0.3)
    cluster.inject("kill", node, for_s=0.05)


@pytest.mark.parametrize("node", "ab")
def test_a_hold_that_was_held_back_still_waits_after_a_restart(node):
    cluster = Cluster([link(success_prob=1e-4, decay_ms=1e5)], ["first", "later"])
    cluster.inject("delay", "a:b", for_s=100, value=5)
    cluster.run(1)
    first = cluster.app("a", "first").order("b", keep(1500, 16_000, hold_ms=1))
    cluster.run(0.1)
    later = cluster.app("a", "later").order("b", keep(15, 45_000, hold_ms=60_000))
    cluster.run(2)
    restart_in_the_dark(cluster, node)
    assert run_to_end(cluster, first, later) == ["fulfilled"] * 2


def test_a_newcomer_is_not_given_the_qubits_of_an_order_that_is_being_restored():
    cluster = Cluster([link(emitters=1, success_prob=2e-5, decay_ms=1e6)], ["first", "later"])
    cluster.inject("delay", "a:b", for_s=100, value=5)
    cluster.run(1)
    first = cluster.app("a", "first").order("b", keep(15, 45_000, together=True, hold_ms=10_000))
    cluster.run(0.5)
    cluster.inject("kill", "b", for_s=0.05)
    for _ in range(300):
        cluster.app("a", "later").order("b", keep(15, 45_000, together=True, hold_ms=60_000))
        cluster.run(0.005)
    assert run_to_end(cluster, first) == ["fulfilled"]


def test_an_order_whose_reader_does_not_return_after_a_restart_soon_loses_its_place():
    cluster = Cluster([LINK], ["gone", "later"])
    cluster.app("a", "gone").order("b", keep(3000, 40_000))
    cluster.run(0.5)
    restart_in_the_dark(cluster, "b")
    cluster.app("b", "gone").kill()
    cluster.run(3)
    later = cluster.app("a", "later").order("b", keep(2, 60_000, hold_ms=1000))
    assert run_to_end(cluster, later, within_s=1) == ["fulfilled"]


RESTARTS = [("kill_station", "a:b"), ("kill", "a"), ("kill", "b")]


@pytest.mark.parametrize(("fault", "target"), RESTARTS)
def test_an_order_that_lost_its_place_does_not_get_it_back_from_a_restart(fault, target):
    cluster = Cluster([link(success_prob=1e-4, decay_ms=1e6)], ["holder", "key"])
    holder = cluster.app("a", "holder").order("b", Terms("keep", 15, 0.5, 90_000, True, 60_000))
    cluster.run(0.02)
    cluster.app("b", "holder").kill()
    cluster.run(2)
    later = cluster.app("b", "key").order("a", key(4000, 35_000))
    cluster.run(1)
    cluster.app("b", "holder").revive()
    cluster.run(2)
    cluster.inject(fault, target, for_s=0.1)
    assert run_to_end(cluster, later, holder) == ["fulfilled"] * 2


@pytest.mark.parametrize("node", "ab")
def test_an_order_that_came_back_last_is_still_last_after_a_restart(node):
    cluster = Cluster([link(success_prob=1e-4, decay_ms=1e6)], ["away", "later"])
    cluster.app("a", "away").order("b", keep(700, 6000, hold_ms=1))
    cluster.inject("dark", "a:b", for_s=0.3)
    cluster.run(0.02)
    cluster.app("b", "away").kill()
    cluster.run(2)
    later = cluster.app("a", "later").order("b", key(600, 5000))
    cluster.run(0.3)
    cluster.app("b", "away").revive()
    cluster.run(0.7)
    restart_in_the_dark(cluster, node)
    assert run_to_end(cluster, later) == ["fulfilled"]


@pytest.mark.parametrize(("fault", "target"), RESTARTS)
@pytest.mark.parametrize("terms", [key(50, 5000), keep(50, 5000, hold_ms=1)], ids=["key", "keep"])
def test_an_order_that_had_passed_a_long_one_is_still_first_after_a_restart(terms, fault, target):
    cluster = Cluster([link(qubits=8, success_prob=6.25e-5)], ["long", "small"])
    cluster.app("a", "long").order("b", Terms("keep", 620, 0.6, 20_000, False, 1))
    cluster.run(1.5)
    small = cluster.app("b", "small").order("a", terms)
    cluster.run(0.05)
    cluster.inject("dark", "a:b", for_s=0.6)  # So that no pair is lost.
    cluster.run(0.1)
    cluster.inject(fault, target, for_s=0.3)
    assert run_to_end(cluster, small) == ["fulfilled"]


@pytest.mark.parametrize(("fault", "target"), RESTARTS)
def test_a_hold_that_could_not_pass_an_order_is_still_behind_it_after_a_restart(fault, target):
    cluster = Cluster([link(success_prob=1e-4, decay_ms=1e6)], ["first", "later"])
    first = cluster.app("a", "first").order("b", key(500, 5000))
    cluster.run(0.1)
    later = cluster.app("a", "later").order("b", Terms("keep", 15, 0.5, 4800, True, 9000))
    cluster.run(0.1)
    cluster.inject(fault, target, for_s=0.1)
    assert run_to_end(cluster, first, later) == ["fulfilled"] * 2


@pytest.mark.parametrize(("fault", "target"), RESTARTS)
def test_no_newcomer_fails_behind_the_place_of_an_order_whose_reader_is_gone(fault, target):
    cluster = Cluster([link(success_prob=1e-4, decay_ms=1e6)], ["gone", "later"])
    cluster.app("a", "gone").order("b", Terms("keep", 15, 0.5, 6000, True, 1))
    cluster.run(0.02)
    cluster.app("b", "gone").kill()
    cluster.run(3.5)
    cluster.inject(fault, target, for_s=0.1)
    cluster.run(0.6)
    later = cluster.app("b", "later").order("a", Terms("keep", 150, 0.5, 2200, False, 30))
    assert run_to_end(cluster, later) == ["fulfilled"]


@pytest.mark.parametrize(("fault", "target"), RESTARTS)
@pytest.mark.parametrize("others", [0, 16], ids=["alone", "planned in a later turn"])
def test_a_restart_does_not_give_a_hold_the_qubits_of_a_standing_order(others, fault, target):
    cluster = Cluster([link(success_prob=1e-4, decay_ms=1e5)], ["holder", "loop"])
    holder = cluster.app("a", "holder").order("b", Terms("keep", 15, 0.8, 90_000, True, 30_000))
    cluster.run(0.02)
    cluster.app("b", "holder").kill()
    cluster.run(2)
    for _ in range(others):
        other = cluster.app("b", "loop").order("a", Terms.standing(1, 0.8, 5000, 3))
        cluster.run(0.1)
        assert other.chance
    standing = cluster.app("a", "loop").order("b", Terms.standing(8, 0.8, 250, 48))
    cluster.run(1)
    cluster.app("b", "holder").revive()
    cluster.run(2)
    cluster.inject(fault, target, for_s=0.1)
    assert run_to_end(cluster, standing, holder) == ["fulfilled"] * 2
    assert len(delivered(cluster, "a", standing)) >= 8 * 44

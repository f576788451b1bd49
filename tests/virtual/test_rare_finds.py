"""What the search found once in thousands of seeds, as scripts. See journal/seed-search.md."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.delays import Delay, Delays
from entlink.model.orders import Terms
from entlink.model.time import MS, US
from entlink.policy.margins import EASY
from entlink.policy.plans import plan_for
from tests.support.disks import ENDS
from tests.support.virtual import ONE_PAIR, audited, delivered, key, link, run_to_end


def state(cluster):
    return cluster.inspect("a").links[0].state


@ENDS
def test_a_measured_order_goes_on_although_the_last_command_to_a_device_is_lost(
    requester, receiver
):
    cluster = Cluster([link(success_prob=5e-5)])
    measured = cluster.app(requester).order(receiver, key(150))
    stored = cluster.app(requester).order(receiver, Terms("keep", 100, 0.9, 20_000))
    cluster.run_until(lambda: delivered(cluster, requester, stored))
    cluster.inject("device_loss", "a:b", 0.5, 1)
    cluster.app(requester).cancel(stored)
    cluster.run(7)
    assert str(measured.outcome) == "fulfilled"


@pytest.mark.parametrize("at_s", [0.5, 1, 1.5, 2])
def test_a_set_is_soon_gathered_although_the_devices_rule_is_lost(at_s):
    cluster = Cluster([link()])
    cluster.run(at_s)
    cluster.inject("device_loss", "a:b", 0.05, 1)
    order = cluster.app("a").order("b", Terms("keep", 8, 0.9, 10_000, together=True))
    cluster.run(2.2)
    assert str(order.outcome) == "fulfilled"


def test_a_long_lived_pair_is_not_handed_over_at_the_end_of_an_earlier_cut_off():
    """No ping or hand-over has shown yet that the application can be slow."""
    ends = []
    for seed in range(20):
        cluster = Cluster([link(qubits=4, success_prob=2.5e-3, decay_ms=300)], seed=seed)
        run_to_end(cluster, cluster.app("a").order("b", Terms("keep", 2, 0.95, 1000, True)))
        cluster.run(0.2)
        cluster.app("a").habits = Habits(dawdle=1, dawdle_ns=7 * MS)
        orders = [cluster.app("b").order("a", Terms("keep", 1, 0.25, 10_000)) for _ in range(3)]
        ends += run_to_end(cluster, *orders)
    assert set(ends) == {"fulfilled"}


@ENDS
def test_a_standing_order_is_planned_anew_when_its_hand_overs_prove_slower(requester, receiver):
    tunable = replace(link(qubits=4, success_prob=5e-4, decay_ms=300), best_fidelity=0.99)
    cluster = Cluster([tunable])
    cluster.app(receiver).habits = Habits(dawdle=1, dawdle_ns=3 * MS)
    order = cluster.app(requester).order(receiver, Terms.standing(1, 0.93, 60, 40))
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert len(delivered(cluster, receiver, order)) >= 35


@pytest.mark.parametrize(("taking_ms", "keeps_warm"), [(1, True), (100, False)])
def test_no_memory_is_kept_warm_with_a_cut_off_that_would_starve_the_tests(taking_ms, keeps_warm):
    hardware = link(qubits=2, success_prob=5e-4, decay_ms=1e9).calibration
    delays = Delays(taking=Delay(taking_ms * MS, 2 * taking_ms * MS))
    assert plan_for(hardware, 1.0, ONE_PAIR, delays, EASY).recipe.keeps_warm is keeps_warm


def test_a_warm_memory_does_not_hide_a_link_s_recovery():
    cluster = Cluster([link(qubits=4, success_prob=5e-4, decay_ms=1e9, fidelity=0.93)])
    cluster.inject("noisy", "a:b", 1000, 0.08)
    cluster.run(999)
    order = cluster.app("a").order("b", replace(ONE_PAIR, min_fidelity=0.5))
    assert (state(cluster), run_to_end(cluster, order)) == ("noisy", ["fulfilled"])
    cluster.run(60)
    assert state(cluster) == "idle"
    audited(cluster)


def test_the_chance_of_a_set_that_lives_for_three_hand_overs_allows_for_its_age():
    hardware = link(qubits=400, success_prob=1e-4, decay_ms=35)
    hops = Timing(datagram=Span(20 * US, 2 * MS), local_devices=True)
    cluster, orders = Cluster([hardware], timing=hops), []
    for _ in range(200):
        orders.append(cluster.app("a").order("b", Terms("keep", 8, 0.9, 100, True, confidence=0)))
        cluster.run(0.1)
    admitted = [order for order in orders if order.chance]
    stated = sum(order.chance for order in admitted)
    assert run_to_end(cluster, *admitted).count("fulfilled") > stated - 5 > 100

"""A reload keeps a link's holds, orders and counts, and its parts serve only while they agree."""

from itertools import combinations, permutations

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.model.names import pair_id
from entlink.model.orders import Cause, Reason, Terms
from entlink.model.physics import Z
from entlink.simulator.midpoint import HardwareConditions
from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged
from tests.support.virtual import ONE_PAIR, key, link, recorded, run_to_end

PARTS = "a", "b", "a:b"
FAIR_PAIR = Terms("keep", 1, 0.7, 1000, hold_ms=5)


def report(cluster, node="a"):
    return cluster.inspect(node).links[0]


def quote(cluster, terms):
    return cluster.app("a").ask(wire.GetQuote, peer="b", terms=terms).quote


def held_set(cluster, pairs, hold_ms=10_000):
    terms = Terms("keep", pairs, 0.8, 1000, together=True, hold_ms=hold_ms)
    assert run_to_end(cluster, cluster.app("a").order("b", terms)) == ["fulfilled"]
    stored = recorded(cluster, records.Stored, "a")[-1]
    return [pair_id(stored.prefix, seq) for seq in stored.seqs]


@pytest.mark.parametrize("first", [*combinations(PARTS, 1), *combinations(PARTS, 2)], ids=str)
def test_a_link_serves_only_while_its_parts_agree(first, caplog):
    cluster, poorer = Cluster([link()]), link(fidelity=0.8)
    cluster.recalibrate(poorer, first)
    cluster.run(2)
    for node, peer in ("ab", "ba"):
        cluster.app(node).order(peer, FAIR_PAIR)
    cluster.run(2)
    assert not recorded(cluster, records.Stored)
    assert report(cluster).state == "down"
    assert "the calibrations differ" in caplog.text
    cluster.recalibrate(poorer, [part for part in PARTS if part not in first])
    cluster.run(1)
    assert run_to_end(cluster, cluster.app("b").order("a", FAIR_PAIR)) == ["fulfilled"]
    assert quote(cluster, ONE_PAIR).reason is Reason.FIDELITY_UNREACHABLE


def noisy_link():
    cluster = Cluster([link(success_prob=2e-3)], seed=1)
    mend = cluster.stations["a:b"].impair(HardwareConditions(fidelity_loss=0.18))
    cluster.run(20)
    assert report(cluster).state == "noisy"
    return cluster, mend


@pytest.mark.parametrize("parts", [*permutations(PARTS)], ids=str)
def test_a_new_fidelity_clears_the_loss_in_any_order_of_reloads(parts):
    cluster, mend = noisy_link()
    for part in parts:
        cluster.recalibrate(link(success_prob=2e-3, fidelity=0.8), [part])
        cluster.run(0.05)
    mend()
    cluster.run(0.5)
    assert [report(cluster, node).state for node in "ab"] == ["idle", "idle"]
    assert not report(cluster).measured.fidelity_loss


def test_another_change_keeps_the_loss():
    cluster, _ = noisy_link()
    cluster.recalibrate(link(success_prob=2e-3, decay_ms=800))
    cluster.run(0.3)
    assert quote(cluster, ONE_PAIR).reason is Reason.LINK_NOISY


def test_a_reload_with_no_change_marks_no_link_noisy():
    cluster = Cluster([link()])
    cluster.recalibrate(link(), "ab")
    assert [report(cluster, node).state for node in "ab"] == ["idle", "idle"]


def test_held_qubits_stay_held_and_counted():
    cluster = Cluster([link(qubits=4)])
    pairs = held_set(cluster, 3)
    cluster.recalibrate(link(qubits=4, decay_ms=800))
    cluster.run(3)
    assert quote(cluster, Terms("keep", 2, 0.8, 1000, together=True)).cause is Cause.QUBITS
    for node in "ab":
        actions = [wire.Measurement(pair, Z) for pair in pairs]
        assert None not in cluster.app(node).ask(wire.Operate, actions=actions).results


def test_waiting_stored_orders_have_no_pair_in_doubt():
    cluster = Cluster([link()])
    cluster.inject("dim", "a:b", for_s=1, value=0)
    orders = [cluster.app("a").order("b", Terms("keep", 2, f, 20_000)) for f in (0.95, 0.6)]
    cluster.run(0.02)
    cluster.recalibrate(link(fidelity=0.9))
    assert run_to_end(cluster, *orders) == ["failed: fidelity_unreachable", "fulfilled"]


def test_an_order_with_no_holder_fails_if_it_is_out_of_reach():
    cluster = Cluster([link()])
    order = acknowledged(cluster, "a", "b", key(9000))
    cluster.inject("kill_app", "a", for_s=100)
    cluster.recalibrate(link(fidelity=0.85))
    cluster.run(5)
    status = cluster.operator("a").ask(wire.LookUp, order=order.name)
    assert (status.state, status.reason) == ("failed", Reason.FIDELITY_UNREACHABLE)


def test_a_deadline_outlives_new_hardware_with_a_new_clock():
    cluster = Cluster([link()])
    order = acknowledged(cluster, "a", "b", key(3000, deadline_ms=15_000))
    cluster.inject("kill_app", "a", for_s=100)
    cluster.run(10)
    cluster.inject("power_cut_station", "a:b", for_s=0.1, value=3_600_000)
    cluster.recalibrate(link(decay_ms=800))
    cluster.run(1)
    assert 3000 < cluster.operator("a").ask(wire.LookUp, order=order.name).remaining_ms < 4000


def test_qubits_that_were_freed_on_an_earlier_clock_are_free():
    cluster = Cluster([link(qubits=4)])
    held_set(cluster, 3, hold_ms=500)
    cluster.inject("kill", "b", for_s=0)
    cluster.run(2)
    cluster.inject("power_cut_station", "a:b", for_s=0.1, value=-3_600_000)
    cluster.stations["a:b"].replace_hardware()
    cluster.run(2)
    held_set(cluster, 1, hold_ms=500)
    cluster.inject("kill", "b", for_s=0)
    cluster.run(3)
    held_set(cluster, 3)


def test_the_counters_go_on():
    cluster = Cluster([link()])
    held_set(cluster, 1)
    cluster.run(1)
    cluster.recalibrate(link(decay_ms=800))
    assert report(cluster).counters["fulfilled"] == 1

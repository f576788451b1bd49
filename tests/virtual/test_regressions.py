"""What the seed search has found, each cut down to a script. See journal/seed-search.md."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.process import Step
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.virtual import (
    ONE_PAIR,
    audited,
    delivered,
    key,
    link,
    occupied,
    recorded,
    run_to_end,
)

ENDS = pytest.mark.parametrize(("requester", "receiver"), ["ab", "ba"])


def state(cluster, node, order):
    return cluster.app(node).ask(wire.LookUp, order=order.name).state


@ENDS
@pytest.mark.parametrize("killed", [False, True])
def test_an_order_sent_into_a_half_open_connection_finds_its_receiver(requester, receiver, killed):
    cluster = Cluster([link()])
    cluster.inject("disconnect", receiver, for_s=1)
    order = cluster.app(requester).order(receiver, key(100))
    cluster.run(0.005)
    if killed:
        cluster.inject("kill_app", receiver, for_s=0.1)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


def test_an_order_refused_after_both_ends_restart_does_not_stay_running():
    cluster = Cluster([link()])
    cluster.inject("power_cut", "b", for_s=0.5, step=Step.RECEIVED)
    order = cluster.app("a").order("b", key(100, deadline_ms=5000))
    cluster.run(0.1)
    cluster.inject("power_cut", "a", for_s=0.1)
    cluster.inject("pause_app", "b", for_s=10)
    run_to_end(cluster, order)
    cluster.run(15)
    assert [state(cluster, node, order) for node in "ab"] == ["failed", "failed"]
    audited(cluster)


@pytest.mark.parametrize("wall_clock_error_ms", [-3_600_000, 3_600_000])
def test_a_station_that_reboots_with_a_wrong_wall_clock_fails_no_order(wall_clock_error_ms):
    cluster = Cluster([link()])
    order = cluster.app("b").order("a", key(1000))
    cluster.run(0.5)
    cluster.inject("power_cut_station", "a:b", for_s=0.5, value=wall_clock_error_ms)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


@ENDS
def test_a_late_report_of_lost_pairs_still_voids_them_at_the_other_end(requester, receiver):
    cluster = Cluster([link()], retention_s=0.2)
    cluster.inject("pause_app", receiver, for_s=5)
    run_to_end(cluster, cluster.app(requester).order(receiver, ONE_PAIR))
    cluster.run(5)
    assert (
        len(delivered(cluster, requester)) == len(recorded(cluster, records.Void, requester)) == 1
    )
    audited(cluster)


def test_a_new_client_is_told_where_its_pairs_start():
    cluster = Cluster([link()])
    order = cluster.app("b").order("a", ONE_PAIR)
    cluster.run_until(lambda: recorded(cluster, records.Incoming))
    cluster.inject("kill_app", "a", for_s=0, step=Step.DECIDED)
    assert run_to_end(cluster, order) == ["failed: handover_missed"]
    assert [resumed.through for resumed in recorded(cluster, records.Resumed)] == [0]
    audited(cluster)


@pytest.mark.parametrize("victim", "ab")
def test_a_restart_frees_both_memories_though_no_order_follows(victim):
    cluster = Cluster([link(decay_ms=60_000, success_prob=2e-5)], seed=2)
    terms = Terms("keep", 12, 0.9, 10_000, together=True)
    orders = [cluster.app("a").order("b", terms) for _ in range(2)]
    cluster.run(0.15)
    cluster.inject("kill", victim, for_s=11)
    cluster.run_until(lambda: any(occupied(cluster)), within_s=2)
    run_to_end(cluster, *orders)
    cluster.run(3)
    assert occupied(cluster) == (0, 0)


@pytest.mark.parametrize(("away_s", "outcome"), [(1, "fulfilled"), (5, "unconfirmed")])
def test_a_take_over_that_comes_too_late_does_not_put_off_the_outcome(away_s, outcome):
    cluster = Cluster([link()])
    cluster.inject("pause_app", "b", for_s=1)
    order = cluster.app("a").order("b", key(2, deadline_ms=5000))
    cluster.run(0.5)
    cluster.inject("kill_app", "a", for_s=away_s)
    cluster.run(10)
    assert state(cluster, "a", order) == outcome
    audited(cluster)


@ENDS
def test_an_application_that_reconnects_before_the_acknowledgement_is_served(requester, receiver):
    cluster = Cluster([link()])
    cluster.inject("disk_full", "a", for_s=0.3, step=Step.WRITTEN)
    order = cluster.app(requester).order(receiver, key(100))
    cluster.run(0.01)
    cluster.inject("disconnect", "b", for_s=0)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


def test_an_acknowledged_order_outlives_the_only_record_that_it_was_accepted():
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", key(100))
    cluster.run_until(lambda: order.chance)
    cluster.inject("kill", "a", for_s=0.1)
    cluster.inject("wipe", "b", for_s=0.5)
    cluster.inject("pause_app", "b", for_s=1)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


def test_an_idle_link_forgets_a_long_delay_within_a_second():
    cluster = Cluster([link()])
    cluster.inject("delay", "*", for_s=3, value=300)
    cluster.app("a").order("b", Terms("keep", 6, 0.5, 2500))
    cluster.run(4)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]


def test_a_receiver_hears_an_outcome_that_comes_by_catching_up():
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", key(10))
    cluster.run_until(lambda: delivered(cluster, "a") and delivered(cluster, "b"))
    cluster.inject("disk_full", "a", for_s=0.01)
    cluster.run(0.1)
    cluster.inject("cut", "a>b", for_s=0.5)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(0.01)
    cluster.inject("rekey", "b", for_s=0)
    cluster.run(2)
    assert [told.state for told in recorded(cluster, records.Outcome, "b")] == ["fulfilled"]


def test_a_hello_that_a_paused_node_read_late_costs_no_pairs():
    cluster = Cluster([link()])
    cluster.inject("pause", "b", for_s=1)
    cluster.inject("disconnect", "b", for_s=0)
    cluster.run(1.5)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]


def test_a_take_over_that_waits_long_for_its_answer_keeps_the_deadline():
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", key(400, deadline_ms=20_000))
    cluster.run(0.1)
    cluster.inject("kill", "b", for_s=12)
    cluster.inject("kill_app", "a", for_s=0)
    cluster.run(20)
    assert state(cluster, "a", order) == "fulfilled"
    audited(cluster)


def test_a_pair_that_follows_the_verdict_is_reported_after_a_restart():
    cluster = Cluster([link()])
    order = cluster.app("b").order("a", key(1, deadline_ms=1100))
    cluster.run_until(lambda: order.chance)
    cluster.run(0.0005)
    cluster.inject("device_loss", "b", for_s=15, value=1)
    assert run_to_end(cluster, order) == ["failed: deadline"]
    cluster.run_until(lambda: cluster.app("b").session.settled, within_s=14)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(16)
    assert len(delivered(cluster, "a")) == len(recorded(cluster, records.Lost, "b")) == 1
    audited(cluster)


@ENDS
def test_an_order_is_not_filed_while_an_end_awaits_its_outcomes(requester, receiver):
    cluster = Cluster([link()], retention_s=0.2)
    order = cluster.app(requester).order(receiver, key(1, deadline_ms=1100))
    cluster.run_until(lambda: order.chance)
    cluster.run(0.0005)
    cluster.inject("device_loss", "b", for_s=60, value=1)
    assert run_to_end(cluster, order) == ["failed: deadline"]
    cluster.run(80)
    assert len(delivered(cluster, "a")) == len(delivered(cluster, "b")) == 1
    audited(cluster)


def test_the_first_arm_of_an_epoch_is_repeated_though_its_streams_are_the_same():
    for seed in range(30):
        cluster = Cluster([link(success_prob=1e-5)], seed=seed)
        order = cluster.app("a").order("b", key(4))
        cluster.run(0.01)
        cluster.inject("kill_station", "a:b", for_s=0)
        cluster.inject("loss", "a>*", for_s=1, value=0.5)
        assert run_to_end(cluster, order, within_s=4) == ["fulfilled"]


def test_a_corrupt_archive_does_not_set_off_a_storm_of_handshakes():
    cluster = Cluster([link()])
    cluster.inject("corrupt", "b", for_s=3, value=30)
    run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR))
    before = cluster.network.datagrams_sent
    cluster.run(1)
    assert cluster.network.datagrams_sent - before < 200
    cluster.run(3)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]


def test_a_holder_repeats_a_verdict_that_both_disks_have_lost():
    cluster = Cluster([link()])
    cluster.inject("pause_app", "b", for_s=1.2)
    order = cluster.app("a").order("b", ONE_PAIR)
    cluster.run(0.5)
    for node in "ab":
        cluster.inject("rollback", node, for_s=0.1, value=15)
    cluster.run(17)
    assert [state(cluster, node, order) for node in "ab"] == ["failed", "failed"]


def test_a_lost_arm_that_stops_storing_does_not_starve_a_measured_order():
    for seed in range(30):
        cluster = Cluster([link(qubits=1, success_prob=1e-3)], seed=seed)
        measured = cluster.app("a").order("b", key(50))
        cluster.run(0.01)
        stored = cluster.app("a").order("b", ONE_PAIR)
        cluster.run_until(lambda stored=stored: stored.chance)
        cluster.inject("loss", "b>*", for_s=0.1, value=0.5)
        assert run_to_end(cluster, measured, within_s=4) == ["fulfilled"]


@ENDS
@pytest.mark.parametrize("forgetful", "ab")
def test_a_qubit_that_is_never_released_soon_serves_the_next_pair(requester, receiver, forgetful):
    cluster = Cluster([link(qubits=1, success_prob=2e-3, decay_ms=1e9)])
    cluster.app(forgetful).habits = Habits(hoard=1)
    order = cluster.app(requester).order(receiver, Terms("keep", 8, 0.9, 400, hold_ms=5))
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


def test_a_retry_of_an_order_that_its_node_gave_up_on_is_refused_too():
    cluster = Cluster([link()])
    cluster.run(0.5)
    cluster.inject("disk_slow", "b", for_s=1, value=1500)
    order = cluster.app("a").order("b", key(50))
    cluster.run(0.5)
    cluster.inject("pause_app", "a", for_s=3)
    cluster.inject("disconnect", "a", for_s=0)  # so the refusal at 1 s goes nowhere
    run_to_end(cluster, order)
    assert order.chance is None
    assert (order.declined.reason, order.declined.cause) == ("overloaded", "delay")
    audited(cluster)


@pytest.mark.parametrize("late", ["a", "b", "ab"])
def test_a_pair_that_is_lost_does_not_keep_its_qubit_from_the_next_order(late):
    cluster = Cluster([link(qubits=1, success_prob=1e-2, decay_ms=1e9)], ["slow", "next"])
    lost = cluster.app("a", "slow").order("b", Terms("keep", 1, 0.9, 30))
    cluster.run_until(lambda: lost.chance)
    for node in late:
        cluster.inject("pause_app", f"{node}/slow", for_s=0.04)
    cluster.run(0.045)
    assert run_to_end(cluster, lost) != ["fulfilled"]
    order = cluster.app("a", "next").order("b", Terms("keep", 1, 0.9, 30))
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


@ENDS
@pytest.mark.parametrize("has_pairs", [False, True])
def test_a_receiver_repeats_a_failure_that_both_disks_have_lost(requester, receiver, has_pairs):
    cluster = Cluster([link()])
    cluster.run(1)
    order = cluster.app(requester).order(receiver, key(20))
    cluster.run_until(lambda: order.chance)
    cluster.inject("pause_app", requester, for_s=3)
    if not has_pairs:
        cluster.inject("dark", "a:b", for_s=1)
    cluster.run(0.5)
    old_disks = {node: cluster.nodes[node].disk.snapshot() for node in "ab"}
    cluster.app(receiver).ask(wire.Cancel, order=order.name)
    cluster.run_until(lambda: recorded(cluster, records.Outcome, receiver))
    cluster.inject("disconnect", requester, for_s=0)  # so the holder never reads of it
    for node in "ab":
        cluster.inject("kill", node, for_s=0.1)
        cluster.run(0.001)
        cluster.nodes[node].disk.restore(old_disks[node])
    run_to_end(cluster, order)
    cluster.run(5)
    assert {told.state for told in recorded(cluster, records.Outcome)} == {"failed"}


@pytest.mark.parametrize("requester", "ab")
def test_an_admitted_order_that_is_refused_as_overloaded_gets_its_holders_verdict(requester):
    """Seed 880042: with no verdict, it was `unconfirmed` once every part had restarted."""
    cluster, receiver = Cluster([link()]), "ab".replace(requester, "")
    cluster.run(0.5)
    cluster.inject("disk_slow", receiver, for_s=1, value=1500)
    order = cluster.app(requester).order(receiver, key(50))
    run_to_end(cluster, order)
    assert order.declined.reason == "overloaded"
    cluster.run(1)
    cluster.inject("kill_station", "a:b", for_s=0.1)
    cluster.inject("kill", "*", for_s=0.1)
    cluster.run(130)
    for node in "ab":
        found = cluster.operator(node).ask(wire.LookUp, order=order.name)
        assert (found.state, found.reason) == ("failed", "overloaded")
    audited(cluster)

"""Hardware that is dim, noisy or served late, from the applications down to the simulator."""

import pytest
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Cause, Reason, Terms
from tests.support.virtual import (
    ONE_PAIR,
    SENSING,
    audited,
    delivered,
    key,
    link,
    recorded,
    run_to_end,
    tunable,
)


def is_admitted(cluster):
    order = cluster.app("a").order("b", SENSING)
    run_to_end(cluster, order)
    assert order.declined is None or order.declined.cause is Cause.DIM
    return order.declined is None


@pytest.mark.parametrize("has_served", [False, True])
@pytest.mark.parametrize(("brightness", "noticed_s"), [(0.05, 0.3), (0.5, 2)])
def test_a_dim_link_refuses_and_admits_again_once_it_is_bright(brightness, noticed_s, has_served):
    cluster = Cluster([link(success_prob=1e-4)])
    assert not has_served or is_admitted(cluster)
    cluster.inject("dim", "a:b", 5, brightness)
    cluster.run(noticed_s)
    assert not is_admitted(cluster)
    cluster.run(7 - noticed_s)
    assert is_admitted(cluster)
    audited(cluster)


def test_overlapping_noise_adds_up_and_the_audit_reports_the_pairs_apart():
    cluster = Cluster([link(fidelity=0.98)])
    cluster.inject("noisy", "a:b", 1, 0.125)
    cluster.inject("noisy", "*", 2, 0.25)
    for _ in range(3):
        run_to_end(cluster, *(cluster.app("a").order("b", terms) for terms in (ONE_PAIR, key(5))))
        cluster.run(1.2)
    for kind in (records.Born, records.MeasuredBatch):
        fidelities = [record.fidelity for record in cluster.truth if isinstance(record, kind)]
        assert fidelities == [0.98 - 0.375, 0.98 - 0.25, None]
    assert audited(cluster).pairs_off_calibration == 12


@pytest.mark.parametrize(
    ("hold_ms", "outcome", "sets"), [(5, "fulfilled", 2), (1000, "failed: handover_missed", 0)]
)
def test_a_station_that_stops_before_reading_a_keep_cuts_no_hold_short(hold_ms, outcome, sets):
    """Only a short hold is safe without the device's answer."""
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", replace(SENSING, hold_ms=hold_ms))
    cluster.run_until(lambda: any(isinstance(record, records.Born) for record in cluster.truth))
    cluster.inject("pause_station", "a:b", 0.5)
    assert run_to_end(cluster, order) == [outcome]
    cluster.run(0.7)
    assert len(recorded(cluster, records.Stored)) == sets
    assert cluster.stations["a:b"].occupied() == (0, 0)
    audited(cluster)


def test_a_set_is_kept_though_the_station_stops_as_it_is_handed_over():
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", replace(SENSING, hold_ms=1000))
    cluster.run_until(lambda: recorded(cluster, records.Stored))
    cluster.inject("pause_station", "a:b", 0.5)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(0.7)
    assert cluster.stations["a:b"].occupied() == (8, 8)
    audited(cluster)


RESTARTS = {
    "none": [],
    "station": [("kill_station", "a:b")],
    "lead": [("kill", "a")],
    "follower": [("wipe", "b")],
    "one after another": [("kill", "a"), ("kill_station", "a:b"), ("kill_station", "a:b")],
}


def restart(cluster, which):
    for action, target in RESTARTS[which]:
        cluster.inject(action, target, 0.1)
        cluster.run(0.5)


def at_lead(cluster):
    return cluster.inspect("a").links[0]


def noisy_cluster(hardware, for_s=1000):
    """Its fidelity has fallen by 0.17, and it knows."""
    cluster = Cluster([hardware])
    cluster.inject("noisy", "a:b", for_s, 0.17)
    cluster.run(200)
    assert at_lead(cluster).state == "noisy"
    return cluster


def test_a_station_that_restarts_is_reminded_that_its_link_is_dim():
    cluster = Cluster([link(success_prob=1e-4)])
    cluster.inject("dim", "a:b", 20, 0.5)
    cluster.run(5)
    for _ in range(20):
        cluster.inject("kill_station", "a:b", 0.05)
        cluster.run(0.4)
        assert not is_admitted(cluster)
    assert at_lead(cluster).measured.pairs_per_s == pytest.approx(100, rel=0.3)
    cluster.run(12)
    assert is_admitted(cluster)
    audited(cluster)


@pytest.mark.parametrize("which", RESTARTS)
@pytest.mark.parametrize("hardware", [link(success_prob=1e-4), tunable()], ids=["fixed", "tunable"])
def test_a_noisy_link_refuses_what_it_cannot_make_and_lowers_the_bounds_of_the_rest(
    hardware, which
):
    cluster = noisy_cluster(hardware, for_s=300)
    restart(cluster, which)
    refused = [cluster.app("b").order("a", terms) for terms in (SENSING, key(100))]
    run_to_end(cluster, *refused)
    assert {(o.declined.reason, o.declined.retry_after_ms) for o in refused} == {
        (Reason.LINK_NOISY, 5000)
    }
    offers = [cluster.app("b").order("a", o.declined.counter_offers[0].terms) for o in refused]
    modest = cluster.app("a").order("b", replace(ONE_PAIR, min_fidelity=0.6))
    assert run_to_end(cluster, modest, *offers) == ["fulfilled"] * 3
    assert max(max(batch.bounds) for batch in recorded(cluster, records.Stored)) < 0.83
    assert at_lead(cluster).measured.fidelity == pytest.approx(0.81, abs=0.06)
    cluster.run(130)
    assert at_lead(cluster).state == "idle" and is_admitted(cluster)
    assert audited(cluster).pairs_off_calibration == 0


@pytest.mark.parametrize(
    "faults",
    [{"a": "kill"}, {"a": "wipe"}, {"a": "kill", "b": "kill"}, {"a": "wipe", "b": "kill"}],
    ids=str,
)
def test_a_loss_outlives_the_station_and_the_lead_together_until_the_link_is_sound(faults):
    cluster = noisy_cluster(link(success_prob=1e-4), for_s=300)
    for _ in range(3):
        loss = at_lead(cluster).measured.fidelity_loss
        cluster.inject("kill_station", "a:b", 0.1)
        for node, action in faults.items():
            cluster.inject(action, node, 0.1)
        cluster.run(0.5)
        assert (at_lead(cluster).state, at_lead(cluster).measured.fidelity_loss) == ("noisy", loss)
        cluster.run(1.5)  # A new sample may have refined it by now.
        assert at_lead(cluster).state == "noisy"
        assert at_lead(cluster).measured.fidelity_loss == pytest.approx(loss, abs=0.03)
        cluster.run(20)
    cluster.run(64)
    assert at_lead(cluster).state == "idle" and is_admitted(cluster)
    audited(cluster)


def test_a_station_that_saw_the_link_recover_is_not_reminded_of_its_own_finding():
    cluster = noisy_cluster(link(success_prob=1e-4), for_s=201)
    old_disks = {name: node.disk.snapshot() for name, node in cluster.nodes.items()}
    cluster.run(30)
    for name, node in cluster.nodes.items():
        cluster.inject("kill", name, 0.1)
        cluster.run(0.001)
        node.disk.restore(old_disks[name])
    cluster.run(1)
    assert at_lead(cluster).state == "idle"


def test_a_loss_is_not_carried_over_to_another_calibration():
    cluster = noisy_cluster(link(success_prob=1e-4), for_s=201)
    cluster.inject("kill_station", "a:b", 1)
    cluster.recalibrate(link(success_prob=1e-4, fidelity=0.81))
    cluster.run(2)
    assert at_lead(cluster).state == "idle"


@pytest.mark.parametrize(
    "terms", [key(2000, 900_000), replace(ONE_PAIR, pairs=2000, deadline_ms=900_000)]
)
def test_an_admitted_order_waits_out_the_noise(terms):
    def noisy_from_the_start():
        cluster = Cluster([link(success_prob=1e-4)])
        cluster.inject("noisy", "a:b", 120, 0.5)
        return cluster

    trial = noisy_from_the_start()
    while at_lead(trial).state != "noisy":
        trial.run(0.2)
    cluster = noisy_from_the_start()
    cluster.run(trial.now_s - cluster.now_s - 0.8)
    order = cluster.app("a").order("b", terms)
    cluster.run(30)
    before = len(delivered(cluster, "a"))
    assert at_lead(cluster).state == "noisy" and before < terms.pairs and order.chance
    cluster.run(30)
    assert len(delivered(cluster, "a")) == before
    assert run_to_end(cluster, order, within_s=200) == ["fulfilled"]
    audited(cluster)


def test_a_refusal_for_pairs_that_last_too_briefly_names_the_noise():
    cluster = noisy_cluster(link(success_prob=1e-4))
    best = 0.98 - at_lead(cluster).measured.fidelity_loss
    order = cluster.app("a").order("b", replace(ONE_PAIR, min_fidelity=best - 0.0002))
    run_to_end(cluster, order)
    assert order.declined.cause is Cause.NOISY


@pytest.mark.parametrize(("action", "value", "for_s"), [("loss", 0.3, 1000), ("delay", 300, 1000)])
def test_noise_is_noticed_through_bad_messages(action, value, for_s):
    cluster = Cluster([link(success_prob=1e-3)])
    cluster.inject(action, "*", for_s, value)
    cluster.inject("noisy", "a:b", for_s, 0.17)
    cluster.run(100)
    assert at_lead(cluster).measured.fidelity_loss > 0.17


@pytest.mark.parametrize(
    "faults",
    [
        [(0, "loss", "*", 149, 0.6)],
        [(at_s, "kill_station", "a:b", 0.05) for at_s in (20, 80, 140)],
        [(140, "kill_station", "a:b", 0.05), (140, "kill", "a", 0.05)],
    ],
    ids=["loss", "station", "station and lead"],
)
def test_no_poor_pair_is_delivered_after_150_s_of_noise_and_faults(faults):
    cluster = Cluster([link(success_prob=1e-4)])
    start_s = cluster.now_s
    cluster.inject("noisy", "a:b", 160, 0.17)
    for at_s, *fault in faults:
        cluster.at(start_s + at_s, cluster.inject, *fault)
    cluster.run(152)
    run_to_end(cluster, cluster.app("a").order("b", SENSING))
    assert audited(cluster).pairs_off_calibration == 0


def test_a_memory_that_hardly_decays_is_tested_too():
    cluster = Cluster([link(success_prob=1e-4, decay_ms=1e9)])
    assert is_admitted(cluster)
    cluster.inject("noisy", "a:b", 1000, 0.17)
    cluster.run(150)
    assert at_lead(cluster).state == "noisy"


@pytest.mark.parametrize("qubits", [1, 2, 20])
def test_a_link_whose_last_orders_took_stale_pairs_is_tested_too(qubits):
    cluster = Cluster([link(qubits=qubits, success_prob=2e-3 / qubits, decay_ms=30)])
    stale = replace(ONE_PAIR, pairs=5, min_fidelity=0.3)
    run_to_end(cluster, *(cluster.app("a").order("b", stale) for _ in range(10)))
    cluster.inject("noisy", "a:b", 1000, 0.17)
    cluster.run(150)
    assert at_lead(cluster).state == "noisy"


def test_a_noisy_link_gives_no_final_reason_but_the_calibrated_links():
    cluster = noisy_cluster(link(success_prob=1e-4))
    too_many = key(100_000, 1000), Terms.standing(20, 0.9, 10, 100)
    refused = [cluster.app("a").order("b", terms) for terms in too_many]
    run_to_end(cluster, *refused)
    assert {(o.declined.reason, o.declined.chance) for o in refused} == {(Reason.HOPELESS, 0)}

"""Hardware that is dim, noisy or served late, from the applications down to the simulator."""

import pytest
from msgspec.structs import replace

from entlink.audit import records
from entlink.model.orders import Cause
from entlink.virtual.cluster import Cluster
from tests.support.virtual import ONE_PAIR, SENSING, audited, key, link, run_to_end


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


def test_a_keep_counts_though_the_station_stops_before_reading_it():
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", replace(SENSING, hold_ms=1000))
    cluster.run_until(lambda: any(isinstance(record, records.Born) for record in cluster.truth))
    cluster.inject("pause_station", "a:b", 0.5)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(0.7)
    assert cluster.stations["a:b"].occupied() == (8, 8)
    audited(cluster)

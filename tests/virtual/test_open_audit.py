"""The audit blames the service for what a fault has done. Each is, or was, a known issue."""

import pytest
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case
from entlink.model.orders import Terms
from tests.support.virtual import audited, key, link, recorded


@pytest.mark.parametrize("lets_a_few_through", [False, True])
def test_a_half_may_be_dropped_once_its_peers_restart_is_heard_of(lets_a_few_through):
    for seed in range(4):
        cluster = Cluster([link(success_prob=2e-6, fidelity=1.0, decay_ms=1e12)], seed=seed)
        cluster.app("b").order("a", Terms("keep", 12, 0.6, 30_000, hold_ms=5000, confidence=0.5))
        cluster.run(0.1)
        cluster.inject("loss", "a>*", 3, 0.999999 if lets_a_few_through else 1)
        cluster.inject("kill", "a", 0.05)
        cluster.run(40)
        audited(cluster)


@pytest.mark.parametrize(("is_removed", "wait_s"), [(False, 0), (True, 0), (True, 25)])
def test_an_heir_may_hear_unconfirmed_at_once_of_an_order_that_a_removal_stopped(
    is_removed, wait_s
):
    for seed in range(40):
        cluster = Cluster([link()], seed=seed)
        cluster.app("b").order("a", key(1, 20_000))
        cluster.run_until(lambda cluster=cluster: recorded(cluster, records.Measured, "b"))
        cluster.inject("kill", "b", for_s=0.4)
        cluster.inject("wipe", "a", for_s=0.06)
        if is_removed:
            cluster.inject("unlink", "b>a", for_s=0.03)
        cluster.inject("kill_app", "b", for_s=0.004)
        cluster.run(wait_s)
        cluster.finish()
        assert cluster.audit().violations == []


def test_orders_that_a_drained_node_holds_up_are_excused():
    case = case_of(seed := 1200010019, "waits", True)
    for life in seed, *range(4):
        found = {each.kind for each in run_case(replace(case, seed=life)).failures}
        assert not found & {"chances_overstated", "standstill"}, life

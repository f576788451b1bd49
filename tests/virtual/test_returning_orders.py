"""An order that is planned anew has what it was admitted with, and nothing that others were."""

from entlink.model.orders import Terms
from entlink.virtual.cluster import Cluster
from tests.support.virtual import key, link, run_to_end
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

"""A cut delays one herald, which must not count against orders once the cut is over."""

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.disks import acknowledged
from tests.support.virtual import link, run_to_end


def test_an_idle_link_admits_its_first_order_half_a_second_after_a_cut():
    cluster = Cluster([link(decay_ms=1e6)], seed=1)
    patient = Terms("keep", 8, 0.9, 5000, together=True)
    first = acknowledged(cluster, "a", "b", patient)
    cluster.run(0.003)
    cluster.inject("cut", "a:b", for_s=0.12)
    run_to_end(cluster, first)
    cluster.run(0.5)
    assert run_to_end(cluster, cluster.app("a").order("b", patient)) == ["fulfilled"]

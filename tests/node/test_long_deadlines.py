"""A long deadline costs nothing once its order is over."""

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cost import cost_of
from entlink.model.orders import Terms
from tests.support.virtual import link, run_to_end


def test_a_patient_order_that_is_served_wakes_no_node_later():
    def turns_after(deadline_ms):
        cluster = Cluster([link()], seed=1)
        order = cluster.app("a").order("b", Terms("keep", 1, 0.9, deadline_ms, hold_ms=5))
        assert run_to_end(cluster, order) == ["fulfilled"]
        cluster.run(0.1)
        return cost_of(cluster, lambda: cluster.run(60)).node_turns

    assert turns_after(600_000) <= turns_after(200)

"""An order that waits, with its client's `hello`, in the socket of a paused node."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import link, run_to_end


@pytest.mark.xfail(reason="the node's only reading of the clock is stale", raises=AssertionError)
def test_a_standing_order_is_refused_if_its_periods_no_longer_fit():
    """The periods take 3 s, and the node wakes about 1 s before the deadline."""
    cluster = Cluster([link()], seed=1)
    cluster.inject("pause", "a", for_s=5)
    cluster.inject("disconnect", "a/app", for_s=0.01)
    order = cluster.app("a").order("b", Terms.standing(3, 0.9, 100, 30))
    run_to_end(cluster, order)
    assert order.declined

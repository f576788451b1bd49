"""An order that is admitted before its receiver has reconnected starts with no known reader."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import link


@pytest.mark.parametrize(
    "after_s", [2, pytest.param(0.27, marks=pytest.mark.xfail(reason="see docs/known-issues.md"))]
)
def test_a_void_is_sure_if_the_receiver_only_ever_had_one_client(after_s):
    orders = []
    for seed in range(8):
        cluster = Cluster([link()], seed=seed)
        cluster.run(1)
        cluster.inject("kill", "b", for_s=0.3)
        cluster.run(after_s)
        orders.append(cluster.app("a").order("b", Terms("keep", 24, 0.67, 3000)))
        cluster.run_until(lambda: orders[-1].chance or orders[-1].declined)
        cluster.run(0.02)
        cluster.inject("kill", "b", for_s=0.3)
        cluster.run(4)
    assert any(order.void for order in orders)
    assert not any(order.voids.in_doubt(order.void) for order in orders)

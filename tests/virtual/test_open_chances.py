"""Chances that are known to be wrong. Each is a bug with no fix yet."""

import pytest

from entlink.virtual.cluster import Cluster
from tests.support.virtual import key, link, run_to_end


@pytest.mark.xfail(reason="A measured order's plan counts a sync and a round trip too many")
@pytest.mark.parametrize(
    ("action", "targets", "ms"), [("disk_slow", "ab", 30), ("delay", ["a:b"], 10)]
)
def test_a_short_measured_order_with_a_tenth_of_its_time_to_spare_gets_in(action, targets, ms):
    cluster = Cluster([link(success_prob=2e-3)])
    for target in targets:
        cluster.inject(action, target, for_s=100, value=ms)
    for _ in range(20):
        run_to_end(cluster, order := cluster.app("b").order("a", key(10, 1000)))
    took_ms = (order.outcome.at_ns - order.submitted_ns) / 1e6
    assert run_to_end(cluster, cluster.app("b").order("a", key(10, 1.1 * took_ms))) == ["fulfilled"]

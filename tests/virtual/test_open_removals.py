"""Where removing a node still falls short of the promises."""

import pytest

from entlink.model.orders import Terms
from entlink.virtual.cluster import Cluster
from tests.support.disks import acknowledged
from tests.support.virtual import delivered, link
from tests.virtual.test_last_words import voided
from tests.virtual.test_settling_removed_links import remove


@pytest.mark.xfail(reason="they look like sets whose acknowledgement was lost", strict=True)
def test_sets_that_a_removed_node_missed_are_void():
    cluster = Cluster([link()], seed=1, retention_s=30)
    sets = Terms("keep", 2, 0.8, 60_000, together=True, hold_ms=5, period_ms=100, periods=500)
    order = acknowledged(cluster, "a", "b", sets)
    cluster.run(1)
    cluster.inject("kill", "a", for_s=2)
    cluster.run(1)
    remove(cluster, with_peer=1)
    cluster.run(200)
    is_even = delivered(cluster, "a", order) == delivered(cluster, "b", order)
    assert is_even or True in voided(cluster, "b", order)

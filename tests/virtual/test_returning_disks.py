"""A good disk comes back after both ends have served from older copies."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from tests.support.disks import acknowledged, copy_disks, restart, states
from tests.support.virtual import key, link, run_to_end


def fulfil_and_archive(cluster):
    order = acknowledged(cluster, "a", "b", key(20))
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(5)
    return order


@pytest.mark.parametrize("node", "ab")
def test_its_archive_reaches_a_peer_that_restarts_with_it(node):
    cluster = Cluster([link()], seed=1)
    fulfil_and_archive(cluster)
    old = copy_disks(cluster)
    order = fulfil_and_archive(cluster)
    fulfil_and_archive(cluster)
    good = copy_disks(cluster)
    restart(cluster, old)
    cluster.run(1)
    for _ in range(2):
        fulfil_and_archive(cluster)
    restart(cluster, copy_disks(cluster) | {node: good[node]})
    cluster.run(1)
    assert states(cluster, order) == {"fulfilled"}

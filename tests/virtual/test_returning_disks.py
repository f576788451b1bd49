"""A good disk comes back after both ends have served from older copies."""

from random import Random

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.sweep import run_seed
from tests.support.bills import total
from tests.support.disks import acknowledged, copy_disks, restart, states
from tests.support.virtual import key, link, run_to_end
from tests.virtual.test_open_outcomes import restart_applications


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


@pytest.mark.parametrize("seed", range(24))
def test_an_order_that_both_histories_have_archived_counts_once(seed):
    """Restarts of one node decide which history's row has the higher version."""

    def restart_at_random():
        for _ in range(rng.choice([0, 1, 6])):
            cluster.inject("kill", "b", for_s=0.1)
            cluster.run(0.5)

    rng, cluster = Random(seed), Cluster([link()], seed=seed, stores=1)
    orders = [acknowledged(cluster, "a", "b", key(n, 100 * n)) for n in (100, 400)[: 1 + seed % 2]]
    old = copy_disks(cluster)
    for order in orders:
        assert run_to_end(cluster, order) == ["fulfilled"]
        cluster.run(rng.choice([0, 5]))
        restart_at_random()
    fulfil_and_archive(cluster)
    good, node = copy_disks(cluster), rng.choice("ab")
    restart_applications(cluster)
    for each in cluster.nodes.values():
        each.is_restored = seed % 4 < 2
    restart(cluster, old)
    for _ in range(2):
        cluster.run(rng.choice([0.5, 20]))
        restart_at_random()
    cluster.run(120)
    restart(cluster, rng.choice([copy_disks(cluster), {}]) | {node: good[node]})
    cluster.run(0.1 + rng.uniform(0, 0.02))
    if rng.random() < 0.5:
        cluster.inject("kill", rng.choice("ab"), for_s=0.1)
    cluster.run(20)
    assert total(cluster)[:5] == (len(orders) + 1, 0, 0, 0, 0)


def test_a_receiver_is_not_offered_the_earlier_admission_of_its_order():
    assert run_seed(88000030, "turmoil", split=False).failures == []

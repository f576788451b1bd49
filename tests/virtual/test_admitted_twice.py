"""A disk loses an unanswered order, the client's retry is admitted, and that disk comes back."""

import pytest

from entlink.client.book import MAX_FINISHED
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.disks import copy_disks, restart, states
from tests.support.virtual import key, link, run_to_end

KINDS = pytest.mark.parametrize(
    "terms", [Terms("keep", 3, 0.9, 3000, hold_ms=5), key(20, 3000)], ids=["stored", "measured"]
)


def fulfilled_at_the_second_admission(terms, seed=0):
    """Returns the cluster, the order, and the disks from when only `a` had its first admission."""
    cluster = Cluster([link()], seed=seed)
    before = copy_disks(cluster)
    cluster.inject("cut", "a>b", for_s=0.05)
    order = cluster.app("a").order("b", terms)
    cluster.run(0.01)
    first = copy_disks(cluster)
    restart(cluster, {"a": before["a"]})
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(0.1)
    return cluster, order, first


@KINDS
@pytest.mark.parametrize("seed", range(4))
def test_one_old_disk_does_not_displace_the_admission_that_was_served(terms, seed):
    cluster, order, first = fulfilled_at_the_second_admission(terms, seed)
    restart(cluster, copy_disks(cluster))  # This begins a new history.
    cluster.run(0.5)
    cluster.inject("kill_app", "a", for_s=0.1)
    restart(cluster, copy_disks(cluster) | {"a": first["a"]})
    cluster.run(1)
    assert states(cluster, order) == {"fulfilled"}


@KINDS
@pytest.mark.parametrize("station_restarts", [True, False])
def test_a_holder_is_heard_if_only_the_first_admission_is_left(terms, station_restarts):
    cluster, order, first = fulfilled_at_the_second_admission(terms)
    cluster.run(3)
    if station_restarts:
        cluster.inject("kill_station", "a:b", for_s=0.1)
    restart(cluster, first)
    cluster.run(10)
    assert states(cluster, order) == {"fulfilled"}


def test_a_holder_is_heard_about_the_first_admission_after_many_other_orders():
    cluster, order, first = fulfilled_at_the_second_admission(key(20, 3000))
    for _ in range(MAX_FINISHED + 1):
        run_to_end(cluster, cluster.app("a").order("b", key(1)))
    restart(cluster, first)
    cluster.run(10)
    assert states(cluster, order) == {"fulfilled"}

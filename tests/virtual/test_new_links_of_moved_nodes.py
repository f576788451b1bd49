"""Two empty disks are no loss on a link that is added to a node that has moved."""

import pytest
from msgspec.structs import replace

from tests.support.bills import fulfil, recorded_cluster
from tests.support.disks import restart
from tests.support.virtual import key
from tests.virtual.test_witnesses_of_old_disks import restart_with_station


def link_with_empty_disks(*, has_moved, is_new=True):
    """Its ends are its founders, and its store is away and empty."""
    cluster = recorded_cluster(seed=1)
    if has_moved:
        cluster.inject("move", "b", for_s=0.1)
    cluster.run(3)
    moves = cluster.moves
    if is_new:
        first_ends = {"a:b": moves.placement.counted_ends("a:b")}
        moves.placement = replace(moves.placement, first_ends=first_ends)
    moves.vouch("a:b")
    cluster.inject("kill_station", "a:b", for_s=0.1)
    cluster.recorders[0].kill()
    for node in cluster.nodes.values():
        node.has_run = False
    restart(cluster, dict.fromkeys("ab"))
    cluster.recorders[0].replace_store()
    return cluster


def admits_own_ids(cluster):
    order = cluster.app("a").order("b", key(20), id="new")
    cluster.run(1)
    return not order.declined


@pytest.mark.parametrize("has_moved", [False, True])
def test_a_new_link_admits_own_ids_before_any_store_has_answered(has_moved):
    cluster = link_with_empty_disks(has_moved=has_moved)
    cluster.run(5)
    assert admits_own_ids(cluster)


def test_a_link_that_is_only_vouched_for_does_not():
    cluster = link_with_empty_disks(has_moved=True, is_new=False)
    cluster.run(5)
    assert not admits_own_ids(cluster)


@pytest.mark.parametrize("has_moved", [False, True])
def test_a_new_link_needs_no_store_after_a_power_cut(has_moved):
    cluster = link_with_empty_disks(has_moved=has_moved)
    cluster.recorders[0].revive()
    cluster.run(5)
    fulfil(cluster)
    cluster.run(8)
    cluster.recorders[0].kill()
    restart_with_station(cluster, "ab")
    assert admits_own_ids(cluster)

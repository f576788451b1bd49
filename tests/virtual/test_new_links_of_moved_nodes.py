"""Links that are added to a node that has moved."""

import pytest

from tests.support.bills import fulfil, recorded_cluster
from tests.support.disks import restart
from tests.support.virtual import key
from tests.virtual.test_witnesses_of_old_disks import restart_with_station


@pytest.mark.parametrize("has_moved", [False, True])
def test_a_new_link_needs_no_store_after_a_power_cut(has_moved):
    cluster = recorded_cluster(seed=1)
    if has_moved:
        cluster.inject("move", "b", for_s=0.1)
    cluster.run(3)
    cluster.moves.vouch("a:b")  # A new link has its present ends as founders, and no past.
    cluster.inject("kill_station", "a:b", for_s=0.1)
    cluster.recorders[0].kill()
    restart(cluster, dict.fromkeys("ab"))
    cluster.recorders[0].replace_store()
    cluster.recorders[0].revive()
    cluster.run(5)
    fulfil(cluster)
    cluster.run(8)
    cluster.recorders[0].kill()
    restart_with_station(cluster, "ab")
    order = cluster.app("a").order("b", key(20), id="new")
    cluster.run(1)
    assert not order.declined

"""A link can be wrong about whether it has lost orders. Each is a known issue."""

from tests.support.bills import recorded_cluster
from tests.support.disks import copy_disks, restart
from tests.support.open_bugs import fails_if
from tests.support.virtual import key, run_to_end
from tests.virtual.test_open_outcomes import restart_applications


@fails_if("station_restarts", "with no word from the station, a store that is behind looks sound")
def test_a_store_that_is_behind_frees_no_id_after_a_restore(station_restarts):
    cluster = recorded_cluster(stores=2, seed=1)
    cluster.run(8)
    cluster.recorders[0].kill()
    copies, order = copy_disks(cluster), cluster.app("a").order("b", key(20), id="mine")
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(12)
    restart_applications(cluster)
    cluster.recorders[1].kill()
    if station_restarts:
        cluster.inject("kill_station", "a:b", for_s=0.1)
    for node in cluster.nodes.values():
        node.is_restored = True
    restart(cluster, copies)
    cluster.recorders[0].revive()
    cluster.run(8)
    repeat = cluster.app("a").order("b", key(20), id="mine")
    cluster.run(1)
    assert repeat.declined and repeat.id_may_be_in_use


@fails_if("has_moved", "two empty disks count as lost once an end has been elsewhere")
def test_a_new_link_admits_own_ids_before_any_store_has_answered(has_moved):
    cluster = recorded_cluster(seed=1)
    if has_moved:
        cluster.inject("move", "b", for_s=0.1)
    cluster.run(3)
    cluster.moves.vouch("a:b")  # A new link has its present ends as founders, and no past.
    cluster.inject("kill_station", "a:b", for_s=0.1)
    cluster.recorders[0].kill()
    restart(cluster, dict.fromkeys("ab"))
    cluster.run(5)
    order = cluster.app("a").order("b", key(20), id="new")
    cluster.run(1)
    assert not order.declined

"""After a known loss of both disks, a power cut lets no store that is behind pass for sound."""

import pytest

from entlink.wire import client_messages as wire
from tests.support.bills import recorded_cluster
from tests.support.disks import restart
from tests.support.virtual import key, run_to_end
from tests.virtual.test_open_outcomes import restart_applications


def lose_what_the_first_store_lacks(cluster):
    cluster.run(8)
    cluster.recorders[0].kill()
    assert run_to_end(cluster, cluster.app("a").order("b", key(20), id="mine")) == ["fulfilled"]
    cluster.run(12)
    restart_applications(cluster)
    for recorder in cluster.recorders[1:]:
        recorder.kill()
    restart(cluster, dict.fromkeys("ab"))
    cluster.recorders[0].revive()
    cluster.run(5)


def cut_power(cluster, *, with_station):
    if with_station:
        cluster.inject("kill_station", "a:b", for_s=0.1)
    for node in "ab":
        cluster.inject("power_cut", node, for_s=0.1)
    cluster.run(5)


@pytest.mark.parametrize("station_restarts", [False, True])
def test_a_store_that_is_behind_frees_no_lost_id_after_a_power_cut(station_restarts):
    lose_what_the_first_store_lacks(cluster := recorded_cluster(stores=2, seed=1))
    cut_power(cluster, with_station=station_restarts)
    repeat = cluster.app("a").order("b", key(20), id="mine")
    cluster.run(1)
    assert repeat.declined and repeat.id_may_be_in_use


@pytest.mark.parametrize("station_restarts", [False, True])
def test_a_store_that_is_behind_denies_no_lost_order_after_a_power_cut(station_restarts):
    lose_what_the_first_store_lacks(cluster := recorded_cluster(seed=1))
    cut_power(cluster, with_station=station_restarts)
    assert cluster.operator("a").ask(wire.LookUp, order="a/app/mine").state == "catching_up"

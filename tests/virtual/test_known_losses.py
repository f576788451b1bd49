"""After a known loss of both disks, no store that is behind passes for sound."""

import pytest

from entlink.lab.virtual.bills import bill
from entlink.lab.virtual.timing import Timing
from entlink.link.usage import counting
from entlink.wire import client_messages as wire
from tests.support.bills import recorded_cluster
from tests.support.disks import copy_disks, restart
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


def go_back_past_what_the_first_store_lacks(disks, *, station_restarts):
    """Only the second store has the order `mine`, and it stays away."""
    cluster = recorded_cluster(stores=2, seed=1)
    cluster.run(8)
    copies = copy_disks(cluster)
    if disks == "old":  # Only the first store's word shows that they are.
        assert run_to_end(cluster, cluster.app("a").order("b", key(20))) == ["fulfilled"]
        cluster.run(12)
    cluster.recorders[0].kill()
    assert run_to_end(cluster, cluster.app("a").order("b", key(20), id="mine")) == ["fulfilled"]
    cluster.run(12)
    restart_applications(cluster)
    cluster.recorders[1].kill()
    if station_restarts:
        cluster.inject("kill_station", "a:b", for_s=0.1)
    for node in cluster.nodes.values():
        node.is_restored = disks == "restored"
    restart(cluster, copies)
    return cluster


@pytest.mark.parametrize("cut", [None, "before it answers", "afterwards"])
@pytest.mark.parametrize("station_restarts", [False, True])
@pytest.mark.parametrize("disks", ["restored", "old"])
def test_a_store_that_is_behind_frees_no_id_after_a_restore(disks, station_restarts, cut):
    cluster = go_back_past_what_the_first_store_lacks(disks, station_restarts=station_restarts)
    if cut == "before it answers":
        cluster.run(5)
        cut_power(cluster, with_station=False)
    cluster.recorders[0].revive()
    cluster.run(8)
    if cut == "afterwards":
        cut_power(cluster, with_station=False)
    repeat = cluster.app("a").order("b", key(20), id="mine")
    cluster.run(1)
    assert repeat.declined and repeat.id_may_be_in_use
    assert cluster.operator("a").ask(wire.LookUp, order="a/app/mine").state == "catching_up"
    cluster.recorders[1].revive()
    cluster.run(3)
    repeat, new = (cluster.app("a").order("b", key(20), id=id) for id in ("mine", "new"))
    assert run_to_end(cluster, new) == ["fulfilled"] and repeat.declined.state == "fulfilled"


@pytest.mark.parametrize("bound_by", ["the station", "both stores"])
def test_one_store_speaks_for_both_once_a_loss_is_bounded(bound_by):
    is_stations = bound_by == "the station"
    cluster = go_back_past_what_the_first_store_lacks("restored", station_restarts=not is_stations)
    for recorder in cluster.recorders[is_stations:]:
        recorder.revive()
    cluster.run(5)
    cluster.recorders[0].kill()
    cut_power(cluster, with_station=True)
    assert run_to_end(cluster, cluster.app("a").order("b", key(20), id="new")) == ["fulfilled"]


@pytest.mark.parametrize("workers", [1, 2])
def test_nodes_that_find_their_disks_emptied_admit_no_lost_id(workers):
    cluster = recorded_cluster(seed=1, timing=Timing(workers=workers))
    assert run_to_end(cluster, cluster.app("a").order("b", key(20), id="mine")) == ["fulfilled"]
    cluster.run(12)
    restart_applications(cluster)
    cluster.recorders[0].kill()
    cluster.inject("kill_station", "a:b", for_s=0.1)
    restart(cluster, dict.fromkeys("ab"))
    cluster.run(5)
    repeat = cluster.app("a").order("b", key(20), id="mine")
    cluster.run(1)
    assert repeat.declined and repeat.id_may_be_in_use


@pytest.mark.parametrize("first_store", ["runs", "is paused", "restarts"])
def test_a_store_speaks_for_its_twin_only_if_it_has_followed_the_link_throughout(first_store):
    cluster = recorded_cluster(stores=2, seed=1)
    cluster.run(8)
    first, second = cluster.recorders
    if first_store != "runs":
        first.pause() if first_store == "is paused" else first.kill()
    for _ in range(5 if first_store != "restarts" else 1):
        assert run_to_end(cluster, cluster.app("a").order("b", key(20))) == ["fulfilled"]
        cluster.run(4)
    second.kill()
    cluster.inject("kill_station", "a:b", for_s=0.1)
    restart(cluster, dict.fromkeys("ab"))
    cluster.run(20 if first_store == "is paused" else 0.05)
    if first_store != "runs":
        first.resume() if first_store == "is paused" else first.revive()
    cluster.run(2)
    order = cluster.app("a").order("b", key(20), id="new")
    cluster.run(1)
    assert bool(order.declined) is (first_store != "runs")


@pytest.mark.parametrize("restarts_again", [False, True])
@pytest.mark.parametrize("after_s", [1, 2, 3, 4, 5, 6])
def test_an_order_that_a_store_has_is_not_repeated_before_its_milestone(after_s, restarts_again):
    cluster = recorded_cluster(seed=1)
    cluster.run(10)
    copies = copy_disks(cluster)
    assert run_to_end(cluster, cluster.app("a").order("b", key(20), id="mine")) == ["fulfilled"]
    cluster.run(after_s)
    restart_applications(cluster)
    restart(cluster, copies)
    cluster.run(3)
    is_billed = bool(bill(cluster).orders)
    if restarts_again:
        cluster.recorders[0].kill()
        cut_power(cluster, with_station=True)
    repeat = cluster.app("a").order("b", key(20), id="mine")
    cluster.run(2)
    assert bool(repeat.declined) or not is_billed
    assert is_billed or after_s < 4


def test_an_order_whose_count_has_been_dropped_is_not_taken_for_lost(monkeypatch):
    monkeypatch.setattr(counting, "MAX_ENTRIES", 2)
    cluster = recorded_cluster(seed=1)
    for is_made_up in False, True, True, True:
        order = cluster.app("a").order("b", key(20), is_made_up=is_made_up)
        assert run_to_end(cluster, order) == ["fulfilled"]
        cluster.run(8)
        cut_power(cluster, with_station=True)
    cluster.recorders[0].kill()
    cut_power(cluster, with_station=True)
    assert run_to_end(cluster, cluster.app("a").order("b", key(20), id="new")) == ["fulfilled"]


def test_two_stores_that_each_have_other_lost_orders_free_neither_id():
    cluster = recorded_cluster(stores=2, seed=1)
    cluster.run(8)
    copies = copy_disks(cluster)
    for away, id in zip(cluster.recorders, ("first", "second"), strict=True):
        away.kill()
        assert run_to_end(cluster, cluster.app("a").order("b", key(20), id=id)) == ["fulfilled"]
        cluster.run(12)
        next(each for each in cluster.recorders if each is not away).kill()
        cluster.inject("kill_station", "a:b", for_s=0.1)
        restart(cluster, copies)
        away.revive()
        cluster.run(3)
    cluster.recorders[0].revive()
    restart_applications(cluster)
    cluster.run(3)
    repeats = [cluster.app("a").order("b", key(20), id=id) for id in ("first", "second")]
    cluster.run(2)
    assert all(each.declined for each in repeats)


def test_the_station_vouches_for_no_store_that_may_lack_the_last_seconds():
    cluster = recorded_cluster(stores=2, seed=1)
    assert run_to_end(cluster, cluster.app("a").order("b", key(20))) == ["fulfilled"]
    cluster.run(12)
    cluster.recorders[1].kill()
    cluster.run(20)
    assert run_to_end(cluster, cluster.app("a").order("b", key(20), id="mine")) == ["fulfilled"]
    assert len(bill(cluster).orders) == 2
    restart_applications(cluster)
    cluster.recorders[0].kill()
    restart(cluster, dict.fromkeys("ab"))
    cluster.recorders[1].revive()
    cluster.run(5)
    assert cluster.operator("a").ask(wire.LookUp, order="a/app/mine").state == "catching_up"
    repeat = cluster.app("a").order("b", key(20), id="mine")
    cluster.run(1)
    assert repeat.declined and repeat.id_may_be_in_use

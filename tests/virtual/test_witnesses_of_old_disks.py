"""What follows when the station or a record store shows that both of a link's disks are old."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.bills import bill, proof_of
from entlink.lab.virtual.search.sweep import sweep
from entlink.lab.virtual.timing import Timing
from entlink.link.milestones import Milestones
from entlink.model.orders import Reason, Terms
from entlink.runtime.faults import Fault
from entlink.wire import client_messages as wire
from entlink.wire.queries import GetLevels
from entlink.wire.station_messages import Reached
from tests.support.bills import fulfil, recorded_cluster
from tests.support.disks import ENDS, acknowledged, copy_disks, restart
from tests.support.virtual import ONE_PAIR, audited, key, run_to_end
from tests.support.windows import Desk, network
from tests.virtual.test_open_outcomes import restart_applications
from tests.virtual.test_third_copy import any_workers, heir_of, states


def cancelled_after_a_copy(cluster, requester="a", receiver="b"):
    order = acknowledged(cluster, requester, receiver, key(3000))
    cluster.run(0.1)
    disks = copy_disks(cluster)
    cluster.app(requester).cancel(order)
    run_to_end(cluster, order)
    cluster.run(1.1)
    restart_applications(cluster)
    return order, disks


@ENDS
@any_workers
@pytest.mark.parametrize("store", ["down", "emptied", "restored"])
def test_the_station_alone_keeps_a_failed_order_from_being_fulfilled(
    requester, receiver, workers, store
):
    cluster = recorded_cluster(seed=1, timing=Timing(workers=workers))
    cluster.run(3)
    backup = (recorder := cluster.recorders[0]).backup()
    order, disks = cancelled_after_a_copy(cluster, requester, receiver)
    recorder.kill()
    restart(cluster, disks)
    if store != "down":
        recorder.replace_store(backup if store == "restored" else None)
        recorder.revive()
    assert heir_of(cluster, order, requester, receiver) == ["unconfirmed: history_lost"]


def test_running_ends_remind_a_station_that_has_restarted():
    cluster = recorded_cluster(stores=0, seed=1)
    order, disks = cancelled_after_a_copy(cluster)
    cluster.inject("kill_station", "a:b", for_s=0.1)
    cluster.run(5)
    restart(cluster, disks)
    assert heir_of(cluster, order, "a", "b") == ["unconfirmed: history_lost"]


def test_an_order_that_the_store_knows_no_more_of_carries_on():
    cluster = recorded_cluster(seed=1)
    idle = acknowledged(cluster, "a", "b", Terms.standing(1, 0.8, 20_000, 2, deadline_ms=100_000))
    cluster.run(3)
    cancelled, disks = cancelled_after_a_copy(cluster)
    restart(cluster, disks)
    cluster.run(7)
    assert states(cluster, cluster.operator("a"), [cancelled]) == {"failed"}
    assert states(cluster, cluster.operator("a"), [idle]) == {"running"}


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_without_a_store_windows_end_only_if_the_station_shows_lost_news(node, is_cancelled):
    cluster = network(stores=1)
    desk = Desk(cluster, node)
    (window,) = desk.reserve().windows
    cluster.run(0.1)
    for end in "ab":
        cluster.faults.schedule(Fault(cluster.now_s + 10, "rollback", end, 0.1, 9.9))
    cluster.run(0.2)
    if is_cancelled:
        desk.cancel(window.name)
    cluster.app(node).order("ab".replace(node, ""), ONE_PAIR)
    cluster.run(9)
    cluster.recorders[0].kill()
    cluster.run(3)
    assert [w.ended for w in desk.look_up(window.name)] == [
        Reason.HISTORY_LOST if is_cancelled else None
    ]
    cluster.recorders[0].revive()
    cluster.run(1)
    assert [w.ended for w in desk.look_up(window.name)] == [
        Reason.CANCELLED if is_cancelled else None
    ]
    audited(cluster)


def finished_after_a_copy(cluster, **options):
    cluster.run(3)
    disks, order = copy_disks(cluster), cluster.app("a").order("b", key(20), **options)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(12)
    restart_applications(cluster)
    return order, disks


@pytest.mark.parametrize("are_empty", [False, True])
@pytest.mark.parametrize("store", ["down", "paused", "emptied"])
def test_a_look_up_takes_no_silent_or_emptied_store_for_proof(store, are_empty):
    cluster = recorded_cluster(seed=1, retention_s=60)
    order, disks = finished_after_a_copy(cluster)
    recorder = cluster.recorders[0]
    recorder.pause() if store == "paused" else recorder.kill()
    restart(cluster, dict.fromkeys("ab") if are_empty else disks)
    if store == "emptied":
        recorder.replace_store()
        recorder.revive()
    cluster.run(10)
    for node in "ab":
        assert states(cluster, cluster.operator(node), [order]) == {"catching_up"}
    assert cluster.app("a").ask(wire.Cancel, order=order.name).code == "busy"
    cluster.run(60)
    cluster.inject("kill", "*", for_s=0.1)  # The loss is no longer news.
    cluster.run(3)
    assert states(cluster, cluster.operator("a"), [order]) == {"unknown"}


def test_a_look_up_waits_for_some_witness_after_a_restart_of_everything():
    cluster = recorded_cluster(seed=1)
    order, disks = finished_after_a_copy(cluster)
    cluster.recorders[0].kill()
    cluster.inject("kill_station", "a:b", for_s=0.1)
    restart(cluster, disks)
    cluster.run(10)
    assert states(cluster, cluster.operator("a"), [order]) == {"catching_up"}
    cluster.recorders[0].revive()
    cluster.run(1)
    assert states(cluster, cluster.operator("a"), [order]) == {"fulfilled"}
    assert cluster.operator("a").ask(wire.LookUp, order=order.name + "x").state == "unknown"


def test_a_look_up_from_the_store_lists_the_voids():
    cluster = recorded_cluster(seed=1)
    order = acknowledged(cluster, "a", "b", Terms.standing(2, 0.8, 100, 25))
    cluster.run(0.5)
    cluster.inject("pause_app", "b", for_s=1)
    run_to_end(cluster, order)
    cluster.run(10)
    before = [cluster.app(node).ask(wire.LookUp, order=order.name) for node in "ab"]
    restart(cluster, dict.fromkeys("ab"))
    cluster.run(3)
    after = [cluster.app(node).ask(wire.LookUp, order=order.name) for node in "ab"]
    assert before[0].void and before[1].lost
    assert [(s.void, s.lost) for s in after] == [(s.void, s.lost) for s in before]


@ENDS
@pytest.mark.parametrize("holder", ["gone", "runs", "runs while the store is away"])
def test_an_order_that_was_open_on_lost_disks_is_not_denied(requester, receiver, holder):
    cluster = recorded_cluster(seed=1)
    order = acknowledged(cluster, requester, receiver, key(30_000, 3_000_000))
    cluster.run(10)
    if holder == "gone":
        restart_applications(cluster)
    if holder.endswith("away"):
        cluster.recorders[0].kill()
        cluster.at(cluster.now_s + 4, cluster.recorders[0].revive)
    restart(cluster, dict.fromkeys("ab"))
    cluster.run(12)
    assert [row.outcome for row in bill(cluster).orders] == ["failed"]
    for node in "ab":
        found = cluster.app(node).ask(wire.LookUp, order=order.name)
        assert (found.state, found.reason) == ("failed", Reason.HISTORY_LOST)
    cancelled = cluster.app(requester).ask(wire.Cancel, order=order.name)
    assert cancelled == wire.Ok(cancelled.ref)


@any_workers
@pytest.mark.parametrize("are_empty", [False, True])
def test_a_repeated_id_gets_the_order_that_only_a_store_has(workers, are_empty):
    cluster = recorded_cluster(seed=1, timing=Timing(workers=workers))
    _, disks = finished_after_a_copy(cluster, id="mine")
    restart(cluster, dict.fromkeys("ab") if are_empty else disks)
    cluster.run(1)
    app = cluster.app("a")
    other_terms = app.order("b", key(21), id="mine")
    cluster.run(1)
    assert other_terms.declined.reason is Reason.ID_IN_USE
    restart_applications(cluster)
    cluster.run(1)
    repeat, new = (cluster.app("a").order("b", key(20), id=id) for id in ("mine", "new"))
    assert run_to_end(cluster, new) == ["fulfilled"] and repeat.declined.state == "fulfilled"
    cluster.run(10)
    assert len(bill(cluster).orders) == 2


def test_a_unique_id_is_refused_while_no_store_can_name_the_lost_orders():
    cluster = recorded_cluster(seed=1)
    finished_after_a_copy(cluster, id="mine")
    cluster.recorders[0].kill()
    restart(cluster, dict.fromkeys("ab"))
    cluster.recorders[0].replace_store()
    cluster.recorders[0].revive()
    cluster.run(3)
    app = cluster.app("a")
    repeat = app.session.place("b", "app", key(20), app.now(), id="mine", unique_id=True)
    app.nudge()
    cluster.run(1)
    assert repeat.declined.reason is Reason.CATCHING_UP
    assert run_to_end(cluster, cluster.app("a").order("b", key(20), id="new")) == ["fulfilled"]


def lost_while_the_store_is_away(requester="a", receiver="b", disks="empty"):
    cluster = recorded_cluster(seed=1)
    cluster.run(3)
    copies, order = copy_disks(cluster), cluster.app(requester).order(receiver, key(20), id="mine")
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(12)
    restart_applications(cluster)
    cluster.recorders[0].kill()
    if disks == "restored":  # The ends then need no station to tell them.
        cluster.inject("kill_station", "a:b", for_s=0.1)
        for node in cluster.nodes.values():
            node.is_restored = True
    restart(cluster, dict.fromkeys("ab") if disks == "empty" else copies)
    cluster.run(1)
    return cluster


@ENDS
@pytest.mark.parametrize("disks", ["empty", "old", "restored"])
def test_a_repeated_id_makes_no_order_while_no_store_answers(requester, receiver, disks):
    cluster = lost_while_the_store_is_away(requester, receiver, disks)
    app = cluster.app(requester)
    repeat = app.order(receiver, key(20), id="mine")
    unnamed = app.order(receiver, key(20), is_made_up=True)
    assert run_to_end(cluster, unnamed) == ["fulfilled"]
    assert repeat.declined.reason is Reason.CATCHING_UP and repeat.id_may_be_in_use
    cluster.recorders[0].revive()
    cluster.run(3)
    repeat, new = (app.order(receiver, key(20), id=id) for id in ("mine", "new"))
    assert run_to_end(cluster, new) == ["fulfilled"] and repeat.declined.state == "fulfilled"
    cluster.run(10)
    assert len(bill(cluster).orders) == 3


def restart_with_station(cluster, nodes):
    cluster.inject("kill_station", "a:b", for_s=0.1)
    for node in nodes:
        cluster.inject("power_cut", node, for_s=0.1)
    cluster.run(3)


@pytest.mark.parametrize("nodes", ["a", "b", "ab"])
@pytest.mark.parametrize("disks", ["empty", "old", "restored"])
def test_a_known_loss_outlives_a_restart(disks, nodes):
    cluster = lost_while_the_store_is_away(disks=disks)
    restart_with_station(cluster, nodes)
    app = cluster.app("a")
    repeat = app.order("b", key(20), id="mine")
    assert run_to_end(cluster, app.order("b", key(20), is_made_up=True)) == ["fulfilled"]
    assert repeat.declined.reason is Reason.CATCHING_UP and repeat.id_may_be_in_use


def test_a_station_that_has_only_heard_from_restored_disks_vouches_for_no_look_up():
    cluster = lost_while_the_store_is_away(disks="restored")
    cluster.run(5)
    for node in "ab":
        cluster.inject("kill", node, for_s=0.1)
    cluster.run(35)
    assert cluster.operator("a").ask(wire.LookUp, order="a/app/mine").state == "catching_up"


def test_a_power_cut_long_after_a_loss_leaves_no_order_needing_a_store():
    cluster = lost_while_the_store_is_away(disks="restored")
    cluster.run(cluster.nodes["a"].config.retention_s)
    restart_with_station(cluster, "ab")
    assert run_to_end(cluster, cluster.app("a").order("b", key(20), id="new")) == ["fulfilled"]


def test_no_refusal_after_a_restore_says_that_a_lost_id_is_free():
    cluster = lost_while_the_store_is_away(disks="restored")
    cluster.inject("drain", "a", for_s=10)
    cluster.run(1)
    repeat = cluster.app("a").order("b", key(20), id="mine")
    cluster.run(1)
    assert repeat.declined.reason is Reason.DRAINING and repeat.id_may_be_in_use


@pytest.mark.parametrize("store", ["sound", "emptied", "never had the link"])
def test_own_ids_wait_for_an_absent_twin_only_if_the_other_store_is_shown_to_be_behind(store):
    cluster = recorded_cluster(stores=2, seed=1)
    if store != "never had the link":
        finished_after_a_copy(cluster)
    else:  # as on new hosts
        for node in cluster.nodes.values():
            node.has_run = False
    for recorder in cluster.recorders:
        recorder.kill()
    restart(cluster, dict.fromkeys("ab"))
    if store != "sound":
        cluster.recorders[0].replace_store()
    cluster.recorders[0].revive()
    cluster.run(2)
    order = cluster.app("a").order("b", key(20), id="new")
    cluster.run(1)
    assert bool(order.declined) is (store == "emptied")


@pytest.mark.parametrize("before", [["recorder.0"], ["recorder.0", "recorder.1"]])
def test_own_ids_wait_for_no_store_that_has_left_the_network(before):
    cluster = recorded_cluster(stores=2, seed=1)
    finished_after_a_copy(cluster)
    everyone = cluster.nodes["a"].config.recorders

    def keep_only(names):
        for node in cluster.nodes.values():
            node.reload(replace(node.config, recorders={name: everyone[name] for name in names}))

    for recorder in cluster.recorders:
        recorder.kill()
    keep_only(before)
    restart(cluster, dict.fromkeys("ab"))
    cluster.recorders[1].replace_store()
    if "recorder.1" in before:
        cluster.recorders[1].revive()
    cluster.run(5)
    early = cluster.app("a").order("b", key(20), id="early")
    cluster.run(1)
    assert early.declined.reason is Reason.CATCHING_UP
    keep_only(["recorder.1"])
    if "recorder.1" not in before:
        cluster.recorders[1].revive()
    cluster.run(5)
    assert run_to_end(cluster, cluster.app("a").order("b", key(20), id="new")) == ["fulfilled"]


def test_a_refused_repeat_does_not_hide_the_lost_order_from_a_look_up():
    cluster = lost_while_the_store_is_away()
    repeat = cluster.app("a").order("b", key(20), id="mine")
    cluster.run(1)
    assert repeat.declined
    assert states(cluster, cluster.operator("a"), [repeat]) == {"catching_up"}
    cluster.recorders[0].revive()
    cluster.run(3)
    assert states(cluster, cluster.operator("a"), [repeat]) == {"fulfilled"}


@pytest.mark.parametrize("is_paused", [False, True], ids=["id_in_use", "catching_up"])
def test_the_refused_repeat_of_a_lost_order_is_counted(is_paused):
    cluster = lost_while_the_store_is_away()
    (recorder := cluster.recorders[0]).revive()
    cluster.run(3)
    if is_paused:
        recorder.pause()
        cluster.at(cluster.now_s + 2, recorder.resume)
    repeat = cluster.app("a").order("b", key(21), id="mine")
    cluster.run(12)
    assert repeat.declined.reason is (Reason.CATCHING_UP if is_paused else Reason.ID_IN_USE)
    assert sum(level.refused for level in recorder.ask(GetLevels(), proof_of(cluster)).levels) == 1


@ENDS
@pytest.mark.parametrize("after_us", range(1000, 9000, 2000))
def test_both_ends_get_an_order_of_a_returning_disk_though_its_catch_up_breaks_off(
    requester, receiver, after_us
):
    cluster = recorded_cluster(stores=0, seed=1)
    cluster.run(1)
    earlier, (order,) = copy_disks(cluster), fulfil(cluster)
    fulfil(cluster)  # Both disks then have the first in their archives.
    cluster.run(1)
    later = copy_disks(cluster)
    restart(cluster, earlier)
    cluster.run(1)
    fulfil(cluster), fulfil(cluster)
    cluster.run(3)
    cluster.inject("disk_slow", receiver, for_s=0.2, value=20)
    restart(cluster, {requester: later[requester]})
    cluster.run_until(lambda: cluster.nodes[requester].alive)
    cluster.run(after_us / 1e6)
    cluster.inject("power_cut", receiver, for_s=0.3)
    cluster.run(3)
    for node in "ab":
        assert states(cluster, cluster.operator(node), [order]) == {"fulfilled"}


def test_the_search_finds_a_station_that_is_no_witness(monkeypatch):
    says = Milestones.station_says
    monkeypatch.setattr(Milestones, "station_says", lambda m, _, now: says(m, Reached({}), now))
    results = sweep(range(99), 1, "histories")
    assert any(failure.kind == "contradiction" for each in results for failure in each.failures)


@pytest.mark.parametrize("is_added", [False, True])
def test_a_new_store_frees_no_id_that_restored_disks_have_lost(is_added):
    cluster = recorded_cluster(stores=2, seed=1)
    everyone = cluster.nodes["a"].config.recorders
    cluster.recorders[1].kill()
    for node in cluster.nodes.values():
        node.reload(replace(node.config, recorders={"recorder.0": everyone["recorder.0"]}))
    cluster.run(8)
    copies, order = copy_disks(cluster), cluster.app("a").order("b", key(20), id="mine")
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(12)
    restart_applications(cluster)
    cluster.recorders[0].kill()
    cluster.inject("kill_station", "a:b", for_s=0.1)
    for node in cluster.nodes.values():
        node.is_restored = True
    restart(cluster, copies)
    cluster.run(3)
    if is_added:
        for node in cluster.nodes.values():
            node.reload(replace(node.config, recorders=everyone))
        cluster.recorders[1].replace_store()
        cluster.recorders[1].revive()
    cluster.run(5)
    app = cluster.app("a")
    repeat = app.session.place("b", "app", key(20), app.now(), id="mine", unique_id=True)
    app.nudge()
    cluster.run(1)
    assert repeat.declined and repeat.id_may_be_in_use

"""The record stores make up for what both of a link's disks have lost, and hold no order up."""

import pytest
from msgspec.structs import replace

from entlink.client.book import OrderBook
from entlink.client.stream import Cursor
from entlink.lab.audit import records
from entlink.lab.virtual.bills import bill
from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case
from entlink.lab.virtual.timing import Timing
from entlink.link.history import deferral
from entlink.model.orders import Terms
from entlink.model.time import SECOND
from entlink.wire import client_messages as wire
from tests.support.bills import fulfil, recorded_cluster
from tests.support.disks import ENDS, acknowledged, copy_disks, restart
from tests.support.virtual import ONE_PAIR, audited, delivered, key, link, recorded, run_to_end
from tests.virtual.test_archive_copy import emptied, end_of, finish_orders
from tests.virtual.test_leaving import remove
from tests.virtual.test_open_outcomes import restart_applications

any_workers = pytest.mark.parametrize("workers", [1, 2])


def cancelled_and_revived(cluster, requester, receiver):
    """Neither disk, no client and not the station knows that the order has failed."""
    order = acknowledged(cluster, requester, receiver, key(3000))
    cluster.run(0.1)
    disks = copy_disks(cluster)
    cluster.app(requester).cancel(order)
    run_to_end(cluster, order)
    cluster.run(1.1)
    restart_applications(cluster)
    cluster.inject("kill_station", "a:b", for_s=0.1)
    restart(cluster, disks)
    return order


def heir_of(cluster, order, requester, receiver):
    cluster.run(0.5)
    app = cluster.app(requester)
    heir = app.session.resume(Cursor(order.name, receiver), app.now())
    app.nudge()
    return run_to_end(cluster, heir)


@ENDS
@any_workers
@pytest.mark.parametrize("twin", ["sound", "down", "lost", "alone and late"])
def test_a_failed_order_stays_failed_when_only_a_store_knows(requester, receiver, workers, twin):
    cluster = recorded_cluster(stores=2, seed=1, timing=Timing(workers=workers))
    order = cancelled_and_revived(cluster, requester, receiver)
    first, second = cluster.recorders
    if twin != "sound":
        first.kill()
    if twin == "lost":
        first.replace_store()
        first.revive()
    if twin in ("lost", "alone and late"):
        second.pause()
        cluster.at(cluster.now_s + 3, second.resume)
    assert heir_of(cluster, order, requester, receiver) == ["failed: cancelled"]
    assert not any(pair for pair in delivered(cluster, requester, order) if "00000002-" in pair[0])


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_failed_order_stays_failed_when_no_witness_is_left():
    cluster = recorded_cluster(seed=1)
    order = cancelled_and_revived(cluster, "a", "b")
    cluster.recorders[0].kill()
    assert heir_of(cluster, order, "a", "b") != ["fulfilled"]


@any_workers
@pytest.mark.parametrize(("late_s", "state"), [(0.02, "fulfilled"), (5, "catching_up")])
def test_a_look_up_waits_for_the_twin_of_a_store_that_lacks_the_order(workers, late_s, state):
    cluster = recorded_cluster(stores=2, seed=1, timing=Timing(workers=workers))
    cluster.run(1)
    disks, (emptied_store, twin) = copy_disks(cluster), cluster.recorders
    order = cluster.app("a").order("b", key(10))
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(5)
    emptied_store.kill()
    emptied_store.replace_store()
    restart(cluster, disks)
    emptied_store.revive()
    cluster.run(3)
    twin.pause()
    cluster.at(cluster.now_s + late_s, twin.resume)
    for node in "ab":
        cluster.app(node).player.look_up(order.name)
        cluster.app(node).nudge()
    cluster.run(1.1)
    assert [each.state for each in recorded(cluster, records.LookedUp)] == [state] * 2


def test_every_one_of_many_revived_orders_stays_failed():
    cluster = recorded_cluster(seed=1)
    orders = [acknowledged(cluster, "a", "b", key(3000, 3_000_000)) for _ in range(20)]
    cluster.run(0.1)
    disks = copy_disks(cluster)
    for order in orders[1::2]:
        cluster.app("a").cancel(order)
    cluster.run(1.1)
    restart_applications(cluster)
    restart(cluster, disks)
    cluster.run(1)
    assert states(cluster, cluster.operator("b"), orders[1::2]) == {"failed"}


def test_a_store_that_answers_too_late_still_stops_the_order():
    cluster = recorded_cluster(seed=1)
    order = cancelled_and_revived(cluster, "a", "b")
    cluster.recorders[0].kill()
    cluster.run(7)
    assert cluster.operator("a").ask(wire.LookUp, order=order.name).state == "running"
    cluster.recorders[0].revive()
    cluster.run(1)
    assert cluster.operator("a").ask(wire.LookUp, order=order.name).state == "failed"


@pytest.mark.parametrize("is_store_up", [False, True])
@pytest.mark.parametrize(("deadline_ms", "most_s"), [(10_000, 1), (600_000, 5)])
def test_after_a_power_cut_only_a_long_order_waits_and_not_for_long(
    is_store_up, deadline_ms, most_s
):
    cluster = recorded_cluster(seed=1)
    order = acknowledged(cluster, "a", "b", key(1000, deadline_ms))
    cluster.run(0.3)
    if not is_store_up:
        cluster.recorders[0].kill()
    cluster.inject("power_cut", "*", for_s=0.1)
    cluster.run_until(lambda: cluster.nodes["a"].alive and end_of(cluster, "a").replica.caught_up)
    served_s = cluster.now_s
    cluster.run_until(lambda: not any(end_of(cluster, node).awaits_stores for node in "ab"))
    waited_s = cluster.now_s - served_s
    assert waited_s < 0.3 if is_store_up else 0.8 * most_s < waited_s <= most_s
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


def test_new_orders_do_not_wait_for_the_store():
    cluster = recorded_cluster(seed=1)
    waiting = acknowledged(cluster, "a", "b", key(1000, 600_000))
    cluster.recorders[0].kill()
    cluster.inject("power_cut", "*", for_s=0.1)
    cluster.run(1)
    assert run_to_end(cluster, cluster.app("a").order("b", key(20))) == ["fulfilled"]
    fulfil(cluster)
    assert cluster.operator("a").ask(wire.LookUp, order=waiting.name).state == "catching_up"


@pytest.mark.parametrize("seed", range(12))
def test_no_power_cut_is_taken_for_two_old_disks(seed):
    cluster = recorded_cluster(seed=seed)
    terms = key(4000, 600_000), Terms.standing(1, 0.8, 100, 100, deadline_ms=600_000)
    orders = [acknowledged(cluster, "a", "b", each) for each in terms]
    cluster.inject("disk_slow", "ab"[seed % 2], for_s=20, value=3 * seed)
    for _ in range(3):
        cluster.run(1)
        cluster.recorders[0].post(cluster.recorders[0].hurry)
        cluster.run(0.005 * seed)
        cluster.recorders[0].core.commit(cluster.recorders[0].wall_s)
        cluster.inject("power_cut", "*", for_s=0.1)
    assert run_to_end(cluster, *orders) == ["fulfilled"] * 2


@pytest.mark.parametrize("disks_go_back", [False, True])
def test_a_successor_gets_no_pair_that_was_surely_void(disks_go_back):
    cluster = recorded_cluster(seed=1)
    order = acknowledged(cluster, "b", "a", key(100, 20_000))
    cluster.run(0.05)
    cluster.inject("pause", "b", for_s=0.55)
    cluster.run(0.5)
    disks = copy_disks(cluster)
    restart(cluster, {"b": None})
    cluster.run_until(lambda: order.is_over and recorded(cluster, records.Void, "b"))
    cluster.run(1)
    sure = [run for run in recorded(cluster, records.Void, "b") if not run.in_doubt]
    cluster.inject("kill_app", "a", for_s=0.1)
    restart(cluster, disks if disks_go_back else copy_disks(cluster))
    cluster.run(20)
    got = [pair for pair, *_ in delivered(cluster, "a")]
    assert not [pair for pair in got for run in sure if run.first_pair <= pair <= run.last_pair]


@pytest.mark.parametrize("life", [88000030, *range(60)])
def test_a_client_that_does_not_know_the_later_admission_gets_no_lower_ids(monkeypatch, life):
    """The patch stands for a client that never had the order."""
    monkeypatch.setattr(OrderBook, "declines_as_earlier", lambda *_: False)
    assert run_case(replace(case_of(88000030, "turmoil", False), seed=life)).failures == []


def states(cluster, who, orders):
    return {who.ask(wire.LookUp, order=order.name).state for order in orders}


@any_workers
@pytest.mark.parametrize("is_copying", [False, True])
def test_finished_orders_outlast_the_loss_of_each_disk_in_turn(monkeypatch, is_copying, workers):
    monkeypatch.setattr(deferral, "BOUNDS", deferral.CopyBounds(2, 1, 10 * SECOND))
    cluster = recorded_cluster(seed=1, timing=Timing(workers=workers))
    orders = finish_orders(cluster, "a", "b")
    emptied(cluster, "a")
    cluster.run(2 if is_copying else 120)
    restart(cluster, {"b": None})
    cluster.run(3)
    assert states(cluster, cluster.operator("a"), orders) == {"fulfilled"}
    cluster.recorders[0].kill()
    assert ("catching_up" in states(cluster, cluster.operator("a"), orders)) == is_copying
    assert "unknown" not in states(cluster, cluster.operator("a"), orders)


@pytest.mark.parametrize(("has_left", "moved"), [(False, "a"), (True, "a"), (False, "ab")])
def test_a_removed_link_s_orders_outlast_the_loss_of_its_hosts(has_left, moved):
    cluster = recorded_cluster()
    orders = finish_orders(cluster, "a", "b")
    remove(cluster, with_peer=has_left)
    for node in moved:
        cluster.inject("move", node, for_s=0.01)
    cluster.run(10)
    assert states(cluster, cluster.operator("a"), orders) == {"fulfilled"}


def test_only_an_order_s_own_applications_learn_of_it_from_the_store_and_only_until_it_expires():
    cluster = recorded_cluster(
        [link(), link("a", "c")], applications=("app", "other"), retention_s=60
    )
    order = cluster.app("a").order("b", ONE_PAIR)
    cluster.run(10)
    restart(cluster, dict.fromkeys("ab"))
    cluster.run(3)
    for node in "ab":
        found = cluster.app(node).ask(wire.LookUp, order=order.name)
        assert (found.state, found.terms, found.committed) == ("fulfilled", ONE_PAIR, 1)
        assert states(cluster, cluster.app(node, "other"), [order]) == {"unknown"}
    assert states(cluster, cluster.operator("c"), [order]) == {"unknown"}
    cluster.run(50)
    assert states(cluster, cluster.app("a"), [order]) == {"unknown"}


def finished_and_lost(cluster, requester, receiver, is_cancelled):
    order = acknowledged(cluster, requester, receiver, key(3000 if is_cancelled else 20))
    if is_cancelled:
        cluster.app(requester).cancel(order)
    run_to_end(cluster, order)
    cluster.run(10)
    restart_applications(cluster)
    restart(cluster, dict.fromkeys("ab"))
    cluster.run(3)
    return order


@ENDS
@any_workers
@pytest.mark.parametrize("outcome", ["fulfilled", "failed: cancelled"])
def test_an_heir_learns_an_outcome_that_only_a_store_has(requester, receiver, workers, outcome):
    cluster = recorded_cluster(seed=1, timing=Timing(workers=workers))
    order = finished_and_lost(cluster, requester, receiver, outcome != "fulfilled")
    assert heir_of(cluster, order, requester, receiver) == [outcome]


@any_workers
@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("names_peer", [False, True])
def test_a_cancel_finds_an_order_that_only_a_store_has(node, workers, names_peer):
    cluster = recorded_cluster(
        [link(), link("a", "c")], applications=("app", "other"), timing=Timing(workers=workers)
    )
    order = finished_and_lost(cluster, "a", "b", False)
    peer = {"peer": "ab".replace(node, "")} if names_peer else {}
    for who in cluster.app(node), cluster.operator(node):
        found = who.ask(wire.Cancel, order=order.name, **peer)
        assert found == wire.Ok(found.ref)
        found = who.ask(wire.Cancel, order=order.name + "x", **peer)
        assert found != wire.Ok(found.ref)
    assert cluster.app(node, "other").ask(wire.Cancel, order=order.name, **peer).code == "invalid"


def test_a_repeated_id_finds_an_order_that_only_a_store_has():
    cluster = recorded_cluster(seed=1)
    for _ in range(2):
        run_to_end(cluster, cluster.app("a").order("b", key(20), id="mine"))
        cluster.run(10)
        restart_applications(cluster)
        restart(cluster, dict.fromkeys("ab"))
        cluster.run(3)
    assert len(bill(cluster).orders) == 1


@ENDS
@any_workers
@pytest.mark.parametrize(("pairs", "outcome"), [(20, "fulfilled"), (3000, "failed")])
def test_a_holder_is_heard_though_its_node_returns_after_its_order_has_expired(
    requester, receiver, workers, pairs, outcome
):
    cluster = recorded_cluster(seed=1, retention_s=5, timing=Timing(workers=workers))
    order = acknowledged(cluster, requester, receiver, key(pairs, 30_000))
    give_up_s = cluster.now_s + 1
    cluster.run_until(lambda: order.outcome or cluster.now_s > give_up_s)
    back_s = cluster.now_s + 100
    cluster.inject("kill", requester, for_s=100)
    cluster.inject("kill", receiver, for_s=0.1)  # It can no longer rule a fulfilment out.
    cluster.inject("unlink", f"{receiver}>{requester}", for_s=100, value=1)
    cluster.run(90)
    assert [row.outcome for row in bill(cluster).orders] == ["unconfirmed"]
    assert not end_of(cluster, receiver).book.has(order.name)
    cluster.run(back_s + 3 - cluster.now_s)
    assert order.outcome.state == outcome
    assert [row.outcome for row in bill(cluster).orders] == [outcome]
    audited(cluster)


@ENDS
@any_workers
def test_pairs_that_a_store_s_answer_skips_are_never_claimed_as_had(requester, receiver, workers):
    cluster = recorded_cluster(seed=1, timing=Timing(workers=workers))
    order = acknowledged(cluster, requester, receiver, Terms.standing(1, 0.8, 50, 100))
    cluster.run(1)
    copy = cluster.app(receiver).session._orders.known[order.name]
    cluster.inject("wipe", receiver, for_s=0.4)
    cluster.inject("pause_app", receiver, for_s=1.7)
    cluster.run(0.2)
    remove(cluster, with_peer=True)
    cursor, had = copy.cursor, len(delivered(cluster, receiver, order))
    assert cursor.through - sum(run.count for run in cursor.lost) == had < cursor.through

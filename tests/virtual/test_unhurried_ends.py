"""While a node sheds load, the steps at a stored order's end share the wake-ups of other steps."""

from collections import Counter
from itertools import count

import pytest
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cost import cost_of
from entlink.lab.virtual.search.sweep import sweep
from entlink.link.history.replica import Replica
from entlink.link.ration import Ration
from entlink.model.orders import Terms
from entlink.model.time import MS
from entlink.wire import client_messages as wire
from tests.link import test_saved_verdicts as saved_verdicts
from tests.link.test_flat_path import first_difference
from tests.link.test_lost_messages import BRIGHT, LOSS_COSTS_MS, Loss
from tests.support.disks import ENDS
from tests.support.tickets import PEER, place, with_a_book
from tests.support.virtual import audited, link, recorded, run_to_end
from tests.virtual.test_one_pace import count_calls

LEEWAY_S = 0.1
HELD = Terms("keep", 1, 0.8, 500, hold_ms=5)
EITHER_NODE = pytest.mark.parametrize("node", "ab")


@pytest.fixture
def shedding(monkeypatch):
    monkeypatch.setattr(Ration, "sheds_load", True)


def heard(cluster, node, order):
    return [each.state for each in recorded(cluster, records.Outcome, node, order)]


def fulfilled(cluster, node, terms=HELD):
    order = place(cluster, node, terms)
    cluster.run_until(lambda: order.outcome)
    assert order.outcome.fulfilled
    return order


def order_around_a_ring(cluster, rounds):
    """Each node places an order every 40 ms, on each of its two links in turn."""
    orders = []
    for turn in range(rounds):
        for node, peer in ("ab", "bc", "ca") if turn % 2 else ("ac", "ba", "cb"):
            orders.append(cluster.app(node).order(peer, HELD, is_made_up=True))
            cluster.run(0.04 / 3)
    assert set(run_to_end(cluster, *orders)) == {"fulfilled"}


def busy_ring():
    cluster = Cluster([link(*ends, success_prob=2e-3) for ends in ("ab", "bc", "ac")], seed=1)
    order_around_a_ring(cluster, 10)
    return cluster


def test_an_order_takes_one_sync_and_few_wake_ups(shedding):
    cluster = busy_ring()
    cost = cost_of(cluster, lambda: order_around_a_ring(cluster, 40))
    assert cost.syncs / 120 <= 1.15
    assert cost.node_turns / 120 <= 15.3


def test_no_peer_is_told_that_an_archiving_is_synced(monkeypatch):
    cluster = busy_ring()
    words = count_calls(monkeypatch, Replica, "synced_there")
    order_around_a_ring(cluster, 40)
    assert 2 <= len(words) / 120 <= 2.5


@EITHER_NODE
def test_with_no_sync_to_share_both_clients_hear_after_the_leeway(shedding, node):
    cluster = with_a_book(node)
    cluster.run(0.2)
    order, session = fulfilled(cluster, node), cluster.app(node).session
    cluster.run(LEEWAY_S - 0.01)
    assert not (heard(cluster, PEER[node], order) or session.settled)
    cluster.run(0.02)
    assert heard(cluster, PEER[node], order) == ["fulfilled"] and session.settled
    audited(cluster)


@EITHER_NODE
def test_a_slow_disk_keeps_no_verdict_from_the_other_end(shedding, node):
    cluster = with_a_book(node)
    cluster.inject("disk_slow", "*", for_s=100, value=30)
    for _ in range(8):
        fulfilled(cluster, node)
        cluster.run(0.3)
    order = fulfilled(cluster, node)
    cluster.run(0.045)
    assert heard(cluster, PEER[node], order) == ["fulfilled"]


@EITHER_NODE
@pytest.mark.parametrize("fault", ["power_cut", "wipe"])
def test_a_verdict_outlives_its_holder_and_a_fault_within_the_leeway(shedding, node, fault):
    cluster = with_a_book(node)
    order = fulfilled(cluster, node)
    cluster.run(0.005)
    assert not heard(cluster, PEER[node], order)
    cluster.inject("kill_app", node, for_s=1000)
    cluster.inject(fault, "*" if fault == "power_cut" else node, for_s=0.1)
    cluster.run(1)
    assert cluster.operator(PEER[node]).ask(wire.LookUp, order=order.name).state == "fulfilled"


@ENDS
@EITHER_NODE
@pytest.mark.parametrize("how", ["", "look_up", "cancel", "resume", "take_over"])
def test_nobody_is_told_of_a_verdict_before_it_is_safe(shedding, requester, receiver, node, how):
    test = saved_verdicts.test_two_power_cuts_take_only_a_verdict_that_nobody_was_told
    test(requester, receiver, node, how)


def test_a_receiver_hears_of_an_order_that_gets_no_pair(shedding):
    cluster = Cluster([link()], seed=1)
    for _ in range(2):
        fulfilled(cluster, "b")
        cluster.run(0.2)
    order = place(cluster, "b", replace(HELD, pairs=8, together=True, fresh=True))
    cluster.run_until(lambda: order.chance)
    cluster.inject("dark", "a:b", for_s=2)
    cluster.run(0.005)
    assert not recorded(cluster, records.Incoming, "a", order), "it would come with the pairs"
    cluster.run(1)
    assert heard(cluster, "a", order) == ["failed"]
    audited(cluster)


@EITHER_NODE
def test_the_loss_of_any_message_costs_only_a_few_round_trips(shedding, node):
    def times_ms(hinder):
        cluster = Cluster([BRIGHT], seed=1, warm_up_ns=100 * MS)
        for _ in range(2):
            fulfilled(cluster, node)
            cluster.run(0.15)
        hinder(cluster)
        began_s, order = cluster.now_s, fulfilled(cluster, node)
        ended_s = cluster.now_s
        cluster.run_until(lambda: heard(cluster, PEER[node], order))
        return 1000 * (ended_s - began_s), 1000 * (cluster.now_s - began_s)

    ended_ms, told_ms = times_ms(lambda _: None)
    for nth in count(1):
        late_ended_ms, late_told_ms = times_ms(loss := Loss(nth))
        if loss.to_go > 0:
            break
        assert late_ended_ms < ended_ms + LOSS_COSTS_MS, nth
        assert late_told_ms < told_ms + HELD.hold_ms + LOSS_COSTS_MS, nth
    assert nth > 6


def test_the_flat_path_waits_just_as_the_general_one(shedding, monkeypatch):
    for seed in range(4):
        assert not first_difference(seed, "tickets", False, monkeypatch, Counter())


def test_the_seed_search_finds_nothing(shedding):
    assert not [result for result in sweep(range(30), 1, "tickets") if result.failures]

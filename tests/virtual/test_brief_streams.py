"""A measured order waits for few syncs, and no crash between them changes what anyone was told."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cost import cost_of
from entlink.lab.virtual.search.sweep import sweep
from entlink.link.history.replica import Replica
from entlink.link.lead.lead import Lead
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS
from tests.support.virtual import audited, delivered, key, link, recorded, run_to_end

QUICK, SLOW, SYNC_MS = link(success_prob=3e-3), link(), 10


def with_slow_disks(which, seed=0):
    cluster = Cluster([which], seed=seed)
    cluster.inject("disk_slow", "*", for_s=100, value=SYNC_MS)
    cluster.run(1)
    return cluster


@ENDS
@pytest.mark.parametrize(("which", "syncs"), [(QUICK, 6), (SLOW, 8)], ids=["quick", "slow"])
def test_it_takes_few_syncs(requester, receiver, which, syncs):
    cluster = Cluster([which])

    def place():
        for _ in range(30):
            order = cluster.app(requester).order(receiver, key(48, 1000))
            assert run_to_end(cluster, order) == ["fulfilled"]
            cluster.run(0.02)

    place()
    assert cost_of(cluster, place).syncs < 30 * (syncs + 0.5)
    audited(cluster)


@ENDS
def test_on_a_quick_link_it_waits_only_for_its_batch_and_its_seal(requester, receiver):
    cluster, waits_ms = with_slow_disks(QUICK), []
    for _ in range(9):
        run_to_end(cluster, order := cluster.app(requester).order(receiver, key(12, 1000)))
        waits_ms.append((order.outcome.at_ns - order.submitted_ns) / 1e6)
        cluster.run(0.05)
    assert 2 * SYNC_MS < sorted(waits_ms)[4] < 3.5 * SYNC_MS


@ENDS
@pytest.mark.parametrize("action", ["power_cut", "wipe"])
@pytest.mark.parametrize("victim", "ab")
def test_no_node_calls_it_failed_once_its_lost_holder_has_heard_complete(
    requester, receiver, action, victim
):
    cluster = with_slow_disks(QUICK)
    order = cluster.app(requester).order(receiver, key(12, 300))
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.inject("cut", "a:b", for_s=0.01)
    cluster.inject("kill_app", requester, for_s=1000)
    cluster.inject(action, victim, for_s=0.5)
    cluster.run(90)
    states = {cluster.operator(node).ask(wire.LookUp, order=order.name).state for node in "ab"}
    assert states in ({"fulfilled"}, {"unconfirmed"})


@ENDS
@pytest.mark.parametrize("seed", range(4))
def test_pairs_that_an_application_has_outlive_a_power_cut_of_both_ends(requester, receiver, seed):
    cluster = with_slow_disks(QUICK, seed)
    order = cluster.app(requester).order(receiver, key(12, 5000))
    cluster.run_until(lambda: recorded(cluster, records.Measured))
    for node in "ab":
        cluster.inject("power_cut", node, for_s=0.1)
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert delivered(cluster, "a") == delivered(cluster, "b")
    assert not recorded(cluster, records.Lost)
    audited(cluster)


@ENDS
@pytest.mark.parametrize("after_ms", [0, 0.2, 0.5, 1, 3, 8])
def test_an_order_that_a_cut_refuses_gives_the_receiver_no_pair(requester, receiver, after_ms):
    cluster = with_slow_disks(QUICK)
    order = cluster.app(requester).order(receiver, key(12, 400))
    cluster.run(after_ms / 1000)
    cluster.inject("cut", f"{receiver}>{requester}", for_s=0.35)
    run_to_end(cluster, order)
    audited(cluster)
    assert not (order.declined and delivered(cluster, receiver))


def test_an_order_that_its_node_has_refused_is_not_measured_when_it_gets_through():
    cluster = with_slow_disks(QUICK)
    cluster.inject("cut", "a>b", for_s=0.32)
    run_to_end(cluster, order := cluster.app("b").order("a", key(12, 400)))
    audited(cluster)
    assert order.declined
    assert not [each for each in cluster.truth if isinstance(each, records.MeasuredBatch)]


def test_the_seed_search_finds_a_holder_that_hears_of_a_seal_which_the_disks_lack(monkeypatch):
    def is_sealed_or_firm(replica, order):
        return (order.record.ended and not order.record.failure) or is_firm(replica, order)

    def run_and_tell(lead, order, now):
        run(lead, order, now)
        if order.record.ended:
            lead._end.changed(order, now)

    assert not [result for result in sweep(range(30), 1, "seals") if result.failures]
    is_firm, run = Replica.is_firm, Lead._run
    monkeypatch.setattr(Lead, "_run", run_and_tell)
    monkeypatch.setattr(Replica, "is_firm", is_sealed_or_firm)
    assert "contradiction" in (f.kind for r in sweep(range(600), 1, "seals") for f in r.failures)

"""While a node sheds load, a measured order's steps share the syncs that other orders need."""

from random import Random
from statistics import median

import pytest

from entlink.lab.audit import records
from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cpus import Cpus
from entlink.lab.virtual.search.sweep import sweep
from entlink.link import leeway
from entlink.link.ration import Ration
from entlink.model.time import MS, US
from tests.support.disks import ENDS
from tests.support.virtual import ONE_PAIR, audited, key, link, recorded, run_to_end
from tests.virtual.test_full_machine import LINKS, offer
from tests.virtual.test_one_pace import count_calls

QUICK = link(success_prob=3e-3)


@pytest.fixture
def shedding(monkeypatch):
    monkeypatch.setattr(Ration, "sheds_load", True)


def syncs(cluster):
    return sum(node.syncs for node in cluster.nodes.values())


def wait_ms(order):
    return (order.outcome.at_ns - order.submitted_ns) / MS


def syncs_beside_busy_links(requester, receiver, terms, measured_orders):
    cluster = Cluster([QUICK, link("a", "c"), link("b", "d")])
    before, orders = syncs(cluster), []
    for step in range(500):
        for node, peer in ("ac", "bd"):
            cluster.app(node).order(peer, ONE_PAIR, is_made_up=True)
        if step % 25 == 5 and len(orders) < measured_orders:
            orders.append(cluster.app(requester).order(receiver, terms))
        cluster.run(0.025)
    assert {str(order.outcome) for order in orders} <= {"fulfilled"}
    return syncs(cluster) - before


@ENDS
@pytest.mark.parametrize(("deadline_ms", "most"), [(500, 1.5), (10_000, 3.5)])
def test_only_the_opening_and_the_first_copy_of_the_verdict_need_their_own_syncs(
    shedding, requester, receiver, deadline_ms, most
):
    without, with_them = (
        syncs_beside_busy_links(requester, receiver, key(48, deadline_ms), count)
        for count in (0, 20)
    )
    assert (with_them - without) / 20 <= most


@ENDS
@pytest.mark.parametrize(
    ("deadline_ms", "least_ms", "most_ms"), [(270, 0, 30), (500, 60, 170), (60_000, 500, 1050)]
)
def test_with_no_sync_to_share_it_waits_for_a_small_part_of_its_spare_time(
    shedding, requester, receiver, deadline_ms, least_ms, most_ms
):
    cluster = Cluster([QUICK])
    cluster.run(3)
    order = cluster.app(requester).order(receiver, key(48, deadline_ms))
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert least_ms < wait_ms(order) < most_ms
    before = cluster.nodes[requester].syncs
    cluster.run(0.003)
    assert cluster.nodes[requester].syncs == before + 1, "the verdict is synced at once"
    cluster.run(0.26)
    assert recorded(cluster, records.Outcome, receiver, order)
    audited(cluster)


@ENDS
def test_no_stored_order_waits_behind_a_step_that_was_put_off(shedding, requester, receiver):
    cluster = Cluster([QUICK])
    measured, stored = cluster.app("a").order("b", key(48)), []
    while not measured.is_over:
        cluster.run(0.03)
        stored.append(cluster.app(requester).order(receiver, ONE_PAIR))
    assert set(run_to_end(cluster, *stored)) == {"fulfilled"}
    assert max(map(wait_ms, stored)) < 15


@ENDS
def test_a_lost_word_of_a_sync_is_asked_for_after_its_leeway(shedding, requester, receiver):
    for cut_ms in range(10, 400, 30):
        cluster = Cluster([QUICK])
        order = cluster.app(requester).order(receiver, key(48, 1000))
        cluster.run(cut_ms / 1000)
        cluster.inject("cut", "a:b", for_s=0.04)
        assert run_to_end(cluster, order) == ["fulfilled"]
        assert wait_ms(order) < 700


@pytest.mark.parametrize(("per_link_s", "shares"), [(2, False), (80, True)])
def test_only_a_node_that_sheds_load_puts_steps_off(monkeypatch, per_link_s, shares):
    leeways = count_calls(monkeypatch, leeway, "Leeway")
    cluster = Cluster(LINKS)
    cluster.confine(2, turn_ns=200 * US)
    order = cluster.app("n0").order("n1", key(600, 12_000))
    cluster.run(0.2)
    offer(cluster, per_link_s, for_s=3)
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert bool(leeways) == shares


def test_the_seed_search_finds_nothing(shedding):
    assert not [result for result in sweep(range(30), 1, "seals") if result.failures]


@pytest.mark.parametrize("idle", "bq")
@pytest.mark.parametrize("terms", [key(10, 3000), ONE_PAIR], ids=["measured", "stored"])
def test_a_flooded_node_s_idle_neighbour_waits_for_no_sync(idle, terms):
    quiet = link(*sorted((idle, "h")), success_prob=3e-3)
    cluster = Cluster([quiet, link("h", "z", success_prob=1e-2)], ("app", "flood"))
    cluster.nodes["h"].cpus = Cpus(1, MS)
    for at_s in arrivals(Random(1), 2.5, 500):
        cluster.at(at_s, lambda: cluster.app("h", "flood").order("z", ONE_PAIR, is_made_up=True))
    cluster.run(1)
    waits_s = []
    while cluster.now_s < 2.2:
        assert cluster.nodes["h"].node.load.strain.gap_ns
        began_s, order = cluster.now_s, cluster.app("h").order(idle, terms)
        if run_to_end(cluster, order) == ["fulfilled"]:
            while not recorded(cluster, records.Outcome, idle, order):
                cluster.run(0.01)
            waits_s.append(cluster.now_s - began_s)
        cluster.run(0.1)
    assert median(waits_s) < 0.06

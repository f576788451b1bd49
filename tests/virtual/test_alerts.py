"""The alerts that take many orders or pairs, on nodes that run for minutes of virtual time."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.monitor.metrics import exposition
from tests.support.alerts import assert_fired
from tests.support.backlogs import idle_reader
from tests.support.snapshots import snapshot_of
from tests.support.virtual import SENSING, key, link, run_to_end
from tests.virtual.test_starved_nodes import offer, starved


def scrapes_under_load(cluster, minutes):
    scrapes = []
    for _ in range(minutes):
        until_s = cluster.now_s + 60
        offer(cluster, SENSING, per_s=1, for_s=6)
        cluster.run(until_s - cluster.now_s)
        scrapes.append(exposition(snapshot_of(cluster), traffic=True).decode())
    return scrapes


def test_a_sound_link_under_load_fires_none(tmp_path):
    assert_fired(tmp_path, scrapes_under_load(Cluster([link()]), 20), [])


def test_nodes_that_wait_for_a_cpu_fire_only_that_alert(tmp_path):
    assert_fired(tmp_path, scrapes_under_load(starved("ab", turn_ms=30), 20), ["ShortOfCpu"])


@pytest.mark.parametrize("fulfilled_a_minute", [0, 1])
def test_orders_whose_receiver_keeps_crashing_fire_only_that_alert(tmp_path, fulfilled_a_minute):
    cluster, scrapes = Cluster([link()]), []
    for _ in range(20):
        for _ in range(fulfilled_a_minute):
            assert run_to_end(cluster, cluster.app("a").order("b", key(1))) == ["fulfilled"]
        for _ in range(6):
            order = cluster.app("a").order("b", key(200, 3000))
            cluster.run_until(lambda order=order: order.chance or order.declined)
            cluster.inject("kill_app", "b/app", for_s=4)
            cluster.run(10)
        scrapes.append(exposition(snapshot_of(cluster), traffic=True).decode())
    assert_fired(tmp_path, scrapes, ["OrdersFailing"])


def test_a_link_whose_test_pairs_are_poor_fires_only_that_alert(tmp_path):
    cluster = Cluster([link()], seed=1)
    cluster.inject("noisy", "a:b", 3600, 0.35)
    assert_fired(tmp_path, scrapes_under_load(cluster, 10), ["LinkNoisy"])


@pytest.mark.parametrize("max_open", [256, 4096])
def test_a_receiver_that_never_reads_fires_after_its_orders_have_stopped_failing(
    tmp_path, max_open
):
    cluster, scrapes = Cluster([link()]), []
    idle_reader(cluster).send("accept", ref=2, senders=["*"], max_open=max_open)
    for orders in [300] + [2] * 24:
        for _ in range(orders):
            cluster.app("a").order("b", key(1, 300))
            cluster.run(60 / orders)
        scrapes.append(exposition(snapshot_of(cluster), traffic=True).decode())
    assert_fired(tmp_path, scrapes, ["ReceiverNotReading"], within="1m")

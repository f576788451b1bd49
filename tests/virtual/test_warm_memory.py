"""A link that keeps its memory warm by itself, from the applications down to the simulator."""

import pytest

from entlink.audit import records
from entlink.model.time import MS
from entlink.station import station
from entlink.virtual.cluster import Cluster
from entlink.wire.station_messages import Light
from tests.support.virtual import SENSING, audited, key, link, occupied, run_to_end


def wait_ms(cluster, requester="a", receiver="b"):
    started = cluster.loop.now
    assert run_to_end(cluster, cluster.app(requester).order(receiver, SENSING)) == ["fulfilled"]
    return (cluster.loop.now - started) / MS


def births(cluster):
    return [record for record in cluster.truth if isinstance(record, records.Born)]


def warmed():
    """Its warm memory all but surely has a set, for which an empty one needs about 12 ms."""
    cluster = Cluster([link(success_prob=4e-4)])
    wait_ms(cluster)
    cluster.run(1)
    return cluster


@pytest.mark.parametrize("ends", ["ab", "ba"])
def test_later_orders_find_their_pairs_waiting_and_no_other_pair_is_heralded(ends):
    cluster = warmed()
    for _ in range(10):
        assert wait_ms(cluster, *ends) < 6
        cluster.run(3)
        assert occupied(cluster) == (0, 0)
    assert len(births(cluster)) == 88
    assert audited(cluster).heralds_for_orders == 80  # up to the last order


def test_a_link_that_is_left_alone_goes_cold():
    cluster = warmed()
    cluster.run(30)
    wait_ms(cluster)
    assert births(cluster)[-1].timed_ns == 0


def test_warmth_takes_nothing_from_a_measured_order():
    cluster = warmed()
    order, started = cluster.app("a").order("b", key(4000)), cluster.loop.now
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert cluster.loop.now - started < 1.1 * 5000 * MS


def test_a_station_without_timers_is_asked_for_none(monkeypatch):
    monkeypatch.setattr(station, "Light", lambda lit, has_cutoffs: Light(lit))
    cluster = warmed()
    wait_ms(cluster)
    assert {born.timed_ns for born in births(cluster)} == {0}
    audited(cluster)


@pytest.mark.parametrize("centre", ["a", "z"], ids=["leading", "following"])
def test_links_start_cold_while_a_node_gets_its_orders_in_bursts(centre):
    spokes = [f"n{n}" for n in range(20)]
    cluster = Cluster([link(*sorted((centre, spoke))) for spoke in spokes], workers=1)

    def share_made_before(batches):
        """Of the pairs of these orders: those that are older than their order."""
        early = []
        for batch in batches:
            known, started = len(births(cluster)), cluster.loop.now
            run_to_end(cluster, *[cluster.app(spoke).order(centre, SENSING) for spoke in batch])
            early += [born.t < started for born in births(cluster)[known:]]
            cluster.run(0.2)
        return sum(early) / len(early)

    singly = [[spoke] for spoke in spokes]
    share_made_before([spokes] * 2)
    assert share_made_before([spokes] * 2) == 0
    share_made_before(singly * 4)
    assert share_made_before(singly) > 0.9

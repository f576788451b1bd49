"""An order's reservation is on both disks, and only the loss of its place changes it."""

from random import Random

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.delays import Delay, Delays, Stalls, coarse
from entlink.model.orders import Terms
from entlink.model.reservation import Place, Reservation, pack
from entlink.policy.admission import Admission
from tests.support.virtual import key, link, run_to_end

SLOW = link(success_prob=1e-4, decay_ms=1e6)
RESTARTS = [("kill_station", "a:b"), ("kill", "a"), ("kill", "b"), ("power_cut", "a")]


def reservation(cluster, order):
    """Both ends must agree."""
    books = [cluster.nodes[n].node._links.get("a:b").end.book for n in "ab"]
    here, there = [book.find(order.name).record.reservation for book in books]
    assert here == there
    return here


def restart(cluster, fault, target):
    cluster.inject("dark", "a:b", for_s=0.6)  # So that no pair is lost.
    cluster.run(0.3)
    cluster.inject(fault, target, for_s=0.1)
    cluster.run(1)


@pytest.mark.parametrize(("fault", "target"), RESTARTS)
def test_a_restart_judges_no_order_and_changes_no_reservation(fault, target, monkeypatch):
    cluster = Cluster([SLOW], ["app", "other"])
    wanted = [
        Terms.standing(1, 0.8, 500, 30),
        key(600, 30_000),
        Terms("keep", 900, 0.8, 30_000, False, 1),
        Terms("keep", 12, 0.8, 60_000, True, 3000),
        key(300, 4900),
    ]
    orders = []
    for terms in wanted:
        orders.append(cluster.app("a").order("b", terms))
        cluster.run(0.03)
    before = [reservation(cluster, order) for order in orders]
    assert all(before)
    for judging in ("judge", "_place"):
        monkeypatch.setattr(Admission, judging, None)
    restart(cluster, fault, target)
    assert [reservation(cluster, order) for order in orders] == before
    assert set(run_to_end(cluster, *orders)) == {"fulfilled"}


@pytest.mark.parametrize(("fault", "target"), RESTARTS)
def test_a_place_is_vacated_lapses_and_is_held_again_whatever_restarts(fault, target):
    cluster = Cluster([SLOW], ["holder", "key"])
    holder = cluster.app("a", "holder").order("b", Terms("keep", 15, 0.5, 90_000, True, 60_000))
    cluster.run(0.02)
    cluster.app("b", "holder").kill()
    restart(cluster, fault, target)
    cluster.run(2)
    assert reservation(cluster, holder).place is Place.VACATED

    later = cluster.app("b", "key").order("a", key(2500, 22_000))
    cluster.run(0.5)
    cluster.app("b", "holder").revive()
    restart(cluster, fault, target)
    assert reservation(cluster, holder).place is Place.LAPSED

    places = set()
    while not holder.is_over:
        record = cluster.nodes["a"].node._links.get("a:b").end.book.find(holder.name).record
        places.add(record.reservation and record.reservation.place)
        cluster.run(0.02)
    assert Place.HELD in places
    assert run_to_end(cluster, later, holder) == ["fulfilled"] * 2
    cluster.run(1)
    assert reservation(cluster, holder) is None


def test_a_measured_order_gets_no_lost_place_back_from_a_restart_of_the_lead():
    cluster = Cluster([SLOW], ["away", "later"])
    away = cluster.app("a", "away").order("b", key(500, 4500))
    cluster.run(0.05)
    cluster.app("b", "away").kill()
    cluster.run(0.3)
    later = cluster.app("a", "later").order("b", key(500, 5000))
    cluster.run(0.05)
    cluster.app("b", "away").revive()
    restart(cluster, "kill", "a")
    assert (
        reservation(cluster, away).place is not Place.HELD or reservation(cluster, away).behind_ns
    )
    assert run_to_end(cluster, later) == ["fulfilled"]


@pytest.mark.parametrize("seed", range(20))
def test_packed_delays_come_back_nearly_as_they_were(seed):
    rng = Random(seed)

    def ns():
        return rng.choice([0, 1, coarse(10 ** rng.uniform(0, 11)), int(10 ** rng.uniform(2, 11))])

    def like(default):
        if isinstance(default, Delay):
            return Delay(ns(), ns())
        if isinstance(default, Stalls):
            return Stalls(rng.random(), ns())
        return rng.random() < 0.5 if isinstance(default, bool) else ns()

    delays = Delays._make(map(like, Delays()))
    packed = pack(delays)
    delays = delays._replace(opening=Delay(), closing=Delay(), stalls=Stalls())
    for was, back in zip(delays, Reservation(packed, 25, 0).delays, strict=True):
        assert type(back) is type(was)
        assert back == (was if isinstance(was, bool) else pytest.approx(was, rel=0.06, abs=1))
    assert len(packed) <= 18

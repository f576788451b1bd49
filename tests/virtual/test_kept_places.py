"""A restart costs no order its place, if its readers stay."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import link, run_to_end


def slow_link():
    cluster = Cluster([link(success_prob=5e-5, decay_ms=1e5)], ["first", "set", "last"], seed=1)
    cluster.run(1)
    return cluster


def test_a_set_that_waits_its_turn_keeps_it_through_a_restart_of_the_lead():
    cluster = slow_link()
    first = cluster.app("a", "first").order("b", Terms("keep", 500, 0.8, 10_000, False, 2))
    cluster.run(0.01)
    waiting = cluster.app("a", "set").order("b", Terms("keep", 12, 0.8, 14_000, True, 4000))
    cluster.run(0.01)
    last = cluster.app("a", "last").order("b", Terms("keep", 4, 0.8, 18_000, False, 30_000))
    cluster.run(1)
    cluster.inject("dark", "a:b", for_s=0.6)  # So that no pair is lost.
    cluster.run(0.3)
    cluster.inject("kill", "a", for_s=0.1)
    assert run_to_end(cluster, first, waiting, last) == ["fulfilled"] * 3


@pytest.mark.parametrize("change", ["station", "calibration"])
def test_an_acknowledgement_just_before_the_new_epoch_costs_no_place(change):
    cluster = slow_link()
    first = cluster.app("a", "first").order("b", Terms("keep", 600, 0.8, 20_000, False, 150))
    cluster.run(0.01)
    cluster.app("a", "last").order("b", Terms("keep", 14, 0.8, 25_000, False, 30_000))
    cluster.run(1)
    for number in range(1, 5):
        if change == "station":
            cluster.inject("kill_station", "a:b", for_s=0.02)
        else:
            cluster.recalibrate(link(success_prob=5e-5, decay_ms=1e5 + 1000 * number))
        cluster.run(1.2)
    assert run_to_end(cluster, first) == ["fulfilled"]

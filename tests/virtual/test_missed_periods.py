"""Seeds in which a standing order missed periods that nothing disturbed."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.draw import DRAWS
from entlink.lab.virtual.search.sweep import run_seed
from entlink.lab.virtual.search.trial import run_case
from entlink.model.orders import Terms
from tests.support.disks import acknowledged
from tests.support.restarts import shrink_bounds
from tests.support.virtual import delivered, link


@pytest.mark.parametrize(("draw", "seed"), [("turmoil", 23755), ("standing", 8400705)])
def test_a_memory_that_is_warm_for_another_order_holds_up_no_turn(draw, seed):
    assert run_seed(seed, draw).failures == []


def test_a_restarted_lead_does_not_plan_for_a_reader_that_has_turned_late():
    assert run_seed(881243, "standing").failures == []


def test_no_period_is_owed_after_a_removal_that_the_holder_did_not_live_to_hear_of():
    assert run_seed(30298, "removal").failures == []


def test_with_the_real_bounds_on_lost_runs_a_late_reader_gives_up_no_good_set():
    assert run_case(replace(DRAWS["lifecycle"](8240), listed_runs=None)).failures == []


def test_a_reader_whose_own_list_is_full_says_that_it_has_saved_a_single_void(monkeypatch):
    shrink_bounds(monkeypatch, 2, 3)
    cluster = Cluster([link(success_prob=1e-3)], seed=1)
    order = acknowledged(cluster, "a", "b", Terms.standing(1, 0.95, 20, 5000))
    cluster.run(0.2)
    cluster.inject("pause_app", "a", for_s=3)
    for _ in range(10):
        cluster.inject("pause_app", "b", for_s=0.1)
        cluster.run(0.2)
    cluster.run(3)
    before = len(delivered(cluster, "b", order))
    cluster.run(1)
    assert len(delivered(cluster, "b", order)) - before >= 45

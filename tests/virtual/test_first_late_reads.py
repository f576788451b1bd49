"""A hand-over lasts only as long as other applications' waiting orders can afford."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from tests.support.virtual import link, run_to_end
from tests.virtual.test_lines import LINK, keep


def fails_behind_a_late_reader(seed):
    cluster = Cluster([LINK], ["late", "prompt"], seed=seed)
    cluster.app("b", "late").habits = Habits(brink=1)
    cluster.app("a", "late").order("b", keep(16, 300, together=True))
    cluster.run(0.09)
    order = cluster.app("a", "prompt").order("b", keep(8, 240, together=True))
    run_to_end(cluster, order)
    return not (order.declined or order.outcome.fulfilled)


def test_an_application_s_first_late_read_seldom_fails_another_s_order():
    assert sum(map(fails_behind_a_late_reader, range(60))) <= 10


def test_an_application_s_own_orders_do_not_hurry_it():
    for seed in range(8):
        cluster = Cluster([LINK], seed=seed)
        first = cluster.app("a").order("b", keep(18, 500))
        cluster.app("a").order("b", keep(1, 501))
        cluster.run(0.005)
        cluster.inject("pause_app", "b/app", for_s=0.13)
        assert run_to_end(cluster, first) == ["fulfilled"]


@pytest.mark.parametrize(("pairs", "hold_ms"), [(8, 5), (8, 300), (12, 300)])
def test_a_tiny_standing_order_does_not_hurry_a_reader_that_costs_it_nothing(pairs, hold_ms):
    cluster = Cluster([link(success_prob=1e-3, decay_ms=2000)], ["app", "tiny"])
    cluster.app("a", "tiny").order("b", Terms.standing(1, 0.8, 100, 1000))
    cluster.run(3)
    order = cluster.app("a").order("b", keep(pairs, 5000, together=True, hold_ms=hold_ms))
    cluster.inject("pause_app", "b/app", for_s=0.08)
    assert run_to_end(cluster, order) == ["fulfilled"]

"""A hand-over lasts only as long as other applications' waiting orders can afford."""

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from tests.support.virtual import run_to_end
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

"""The station, both nodes and the holder restart together, so nobody knows how long that took."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged
from tests.support.virtual import key, link

DEADLINE_S = 300


ALIKE = pytest.mark.parametrize(
    ("for_s", "wall_clock_error_s"), [(1, DEADLINE_S), (1 + DEADLINE_S, 0)], ids=["jump", "outage"]
)
"""Every clock and disk reads the same after both, but only in one has the deadline passed."""


def after_an_outage(for_s, wall_clock_error_s):
    """An abandoned order, 70 s later."""
    cluster = Cluster([link()])
    order = acknowledged(cluster, "a", "b", key(50_000, 1000 * DEADLINE_S))
    cluster.app("a").habits = Habits(resumes=False)
    cluster.inject("kill_app", "a", for_s=for_s)
    cluster.inject("power_cut", "*", for_s=for_s)
    cluster.inject("power_cut_station", "a:b", for_s=for_s, value=1000 * wall_clock_error_s)
    cluster.run(for_s + 70)
    return cluster, order


def said(cluster, order):
    return {cluster.app(node).ask(wire.LookUp, order=order.name).state for node in "ab"}


@ALIKE
def test_nodes_say_that_they_cannot_tell_whether_the_order_still_runs(for_s, wall_clock_error_s):
    cluster, order = after_an_outage(for_s, wall_clock_error_s)
    assert said(cluster, order) == {"catching_up"}
    assert [each.open_orders for each in cluster.inspect("a").links] == [1]
    cluster.run(DEADLINE_S)
    assert said(cluster, order) == {"unconfirmed"}


def test_an_order_runs_on_after_a_short_outage_with_a_right_wall_clock():
    assert said(*after_an_outage(1, wall_clock_error_s=0)) == {"running"}

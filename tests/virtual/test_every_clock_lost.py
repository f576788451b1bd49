"""The station, both nodes and the holder restart together, so nobody knows how long that took."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged
from tests.support.virtual import key, link

DEADLINE_S = 300


def after_an_outage(for_s, wall_clock_error_s):
    """What the node says of an abandoned order, 70 s later."""
    cluster = Cluster([link()])
    order = acknowledged(cluster, "a", "b", key(50_000, 1000 * DEADLINE_S))
    cluster.app("a").habits = Habits(resumes=False)
    cluster.inject("kill_app", "a", for_s=for_s)
    cluster.inject("power_cut", "*", for_s=for_s)
    cluster.inject("power_cut_station", "a:b", for_s=for_s, value=1000 * wall_clock_error_s)
    cluster.run(for_s + 70)
    return cluster.app("a").ask(wire.LookUp, order=order.name).state


def test_a_wall_clock_that_jumps_ahead_fails_no_order_early():
    assert after_an_outage(1, wall_clock_error_s=DEADLINE_S) == "running"


@pytest.mark.xfail(strict=True, reason="every clock reads as in the test above")
def test_an_order_whose_deadline_passed_in_the_outage_ends():
    assert after_an_outage(1 + DEADLINE_S, wall_clock_error_s=0) != "running"

"""A standing order's timetable proves nothing while its link's clock may have jumped."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from tests.support.disks import ENDS, acknowledged, copy_disks, restart, states
from tests.support.virtual import link


@ENDS
@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("holders_fault", ["pause_app", "kill_app"])
def test_a_fulfilled_order_stays_so_when_old_disks_meet_a_clock_that_was_set_back(
    requester, receiver, is_restored, holders_fault
):
    cluster = Cluster([link()])
    cluster.inject("power_cut_station", "a:b", 0.05, 60_000)  # Its first host is a minute ahead.
    cluster.run(2)
    cluster.app(requester).habits = Habits(resumes=False, retries=False)
    order = acknowledged(cluster, requester, receiver, Terms.standing(1, 0.8, 100, 10))
    cluster.run(0.5)
    disks = copy_disks(cluster)
    cluster.run_until(lambda: order.outcome)
    assert order.outcome.fulfilled

    cluster.inject(holders_fault, requester, for_s=1)  # The receiver returns first.
    cluster.inject("pause_app", receiver, for_s=0.5)  # By then its node has read the new clock.
    cluster.inject("move_station", "a:b", 0.05)
    restart(cluster, disks)
    for node in cluster.nodes.values():
        node.is_restored = is_restored
    cluster.run(80)
    allowed = {"fulfilled", "unconfirmed"} if holders_fault == "kill_app" else {"fulfilled"}
    assert states(cluster, order) <= allowed

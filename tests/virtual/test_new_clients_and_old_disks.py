"""Old disks lack the last acknowledgements, and new clients cannot repeat them."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, copy_disks, restart
from tests.support.virtual import delivered, link, run_to_end


@pytest.mark.parametrize("replaced", ["", "a", "ab"])
def test_two_old_disks_leave_stored_pairs_of_a_fulfilled_order_at_most_in_doubt(replaced):
    cluster = Cluster([link()], seed=1, retention_s=30)
    order = acknowledged(cluster, "a", "b", Terms("keep", 400, 0.8, 4000, hold_ms=20))
    cluster.run_until(lambda: len(delivered(cluster, "a", order)) >= 345)
    old = copy_disks(cluster)
    if run_to_end(cluster, order) != ["fulfilled"]:
        pytest.fail("the order should be fulfilled first")
    cluster.run(0.2)
    for node in replaced:
        cluster.inject("kill_app", node, for_s=1)
    restart(cluster, old)
    for _ in range(8):
        cluster.run(10)
        for node in "ab":
            status = cluster.operator(node).ask(wire.LookUp, order=order.name)
            assert status.void == (status.void_in_doubt if replaced == "ab" else ())


@ENDS
def test_a_standing_order_that_old_disks_bring_back_to_an_heir_fails_by_its_timetable(
    requester, receiver
):
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, requester, receiver, Terms.standing(1, 0.8, 100, 100))
    cluster.run(0.3)
    old = copy_disks(cluster)
    cluster.inject("kill_app", requester, for_s=0.5)
    restart(cluster, {"a": None, "b": None})
    cluster.run(1.5)  # Both clients are told that the order is unknown.
    restart(cluster, old)
    cluster.run(5)
    for node in "ab":
        found = cluster.operator(node).ask(wire.LookUp, order=order.name)
        assert (found.state, found.reason) == ("failed", "history_lost")

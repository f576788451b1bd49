"""Where removing a node or a link still falls short of the promises."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.disks import acknowledged, restart
from tests.support.virtual import delivered, key, link
from tests.virtual.test_last_words import die_for_good, failed_unread, voided
from tests.virtual.test_settling_removed_links import remove


def still_open(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@pytest.mark.xfail(reason="they look like sets whose acknowledgement was lost", strict=True)
def test_sets_that_a_removed_node_missed_are_void():
    cluster = Cluster([link()], seed=1, retention_s=30)
    sets = Terms("keep", 2, 0.8, 60_000, together=True, hold_ms=5, period_ms=100, periods=500)
    order = acknowledged(cluster, "a", "b", sets)
    cluster.run(1)
    cluster.inject("kill", "a", for_s=2)
    cluster.run(1)
    remove(cluster, with_peer=1)
    cluster.run(200)
    is_even = delivered(cluster, "a", order) == delivered(cluster, "b", order)
    assert is_even or True in voided(cluster, "b", order)


@still_open("the acknowledgements may have been on that disk")
def test_unsaved_pairs_are_void_after_a_removal_and_one_lost_disk():
    cluster = Cluster([link()], seed=1, retention_s=30)
    order = failed_unread(cluster, "a", "b", "b", key(400, 3000), 10_000)
    die_for_good(cluster, "b")
    remove(cluster)
    cluster.run(1)
    restart(cluster, {"b": None})
    cluster.run(200)
    assert voided(cluster, "a", order) == {True}

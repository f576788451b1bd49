"""Old disks may lack the client that finished an order, while they name one that slept."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from tests.support.disks import restart
from tests.support.virtual import link, recorded
from tests.virtual.test_last_words import die_for_good
from tests.virtual.test_last_words_of_removed_links import finished_by_another_receiver


@pytest.mark.parametrize("is_restored", [True, False])
def test_two_old_disks_fail_no_order_that_another_receiver_finished(is_restored):
    cluster = Cluster([link()], seed=1)
    order, old = finished_by_another_receiver(cluster)
    cluster.run(0.5)
    die_for_good(cluster, "a")
    for node in cluster.nodes.values():
        node.is_restored = is_restored
    restart(cluster, old)
    cluster.run(200)
    told = recorded(cluster, records.Outcome, order=order)
    assert [each.state for each in told] == ["fulfilled", "unconfirmed"]

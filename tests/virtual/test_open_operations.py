"""Where a restore or a drain still falls short."""

import pytest

from entlink.model.orders import Reason
from entlink.virtual.cluster import Cluster
from entlink.wire import client_messages as wire
from tests.fixtures.write_ledger import pairs_read
from tests.support.disks import copy_disks
from tests.support.virtual import link
from tests.virtual.test_restores import begin_unsaved, hang_up, lose_both_disks, restore, resumed

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def with_raw_clients(**options):
    cluster = Cluster([link()], ("app", "key"), seed=1, **options)
    for node in "ab":
        cluster.app(node, "key").kill()
    return cluster


def test_running_ends_get_back_the_outcomes_that_only_the_later_backup_has():
    cluster = with_raw_clients()
    ends = begin_unsaved(cluster, 10_000)
    earlier, so_far = copy_disks(cluster), len(pairs_read(ends["b"]))
    cluster.run_until(lambda: len(pairs_read(ends["b"])) > so_far)
    unsaved = hang_up(cluster, ends)["b"]
    later = copy_disks(cluster)
    lose_both_disks(cluster)
    restore(cluster, earlier, "a")
    restore(cluster, later, "b")
    assert resumed(cluster, "b")[: len(unsaved)] == unsaved


def test_a_follower_reports_that_its_lead_is_draining():
    cluster = Cluster([link()])
    cluster.operator("a").ask(wire.Drain, draining=True)
    cluster.run(2)
    assert cluster.inspect("b").links[0].trouble is Reason.DRAINING

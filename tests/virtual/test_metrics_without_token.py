"""Without its token, the dashboard's metrics give nothing away about orders."""

from entlink.lab.virtual.cluster import Cluster
from entlink.monitor.metrics import exposition
from tests.support.disks import acknowledged
from tests.support.snapshots import snapshot_of
from tests.support.virtual import key, link


def open_metrics(*, has_order):
    cluster = Cluster([link()], seed=1)
    if has_order:
        acknowledged(cluster, "a", "b", key(100_000, 600_000))
    cluster.run(20)
    lines = exposition(snapshot_of(cluster), traffic=False).decode().splitlines()
    return [line for line in lines if "_seconds" not in line]


def test_the_open_metrics_are_the_same_with_and_without_an_order():
    assert open_metrics(has_order=True) == open_metrics(has_order=False)

"""Without its token, the dashboard's metrics give nothing away about orders."""

from entlink.lab.virtual.cluster import Cluster
from entlink.monitor.metrics import exposition
from entlink.monitor.overview import assess
from entlink.monitor.watch import NetworkSnapshot
from entlink.runtime.setup import plan_network
from tests.support.disks import acknowledged
from tests.support.virtual import key, link


def open_metrics(*, has_order):
    cluster, network = Cluster([link()], seed=1), plan_network({("a", "b"): link().calibration}, {})
    if has_order:
        acknowledged(cluster, "a", "b", key(100_000, 600_000))
    cluster.run(20)
    readings = {node: cluster.inspect(node) for node in "ab"}
    snapshot = NetworkSnapshot(0, 1, assess(network, readings), {}, (), readings, ())
    lines = exposition(snapshot, traffic=False).decode().splitlines()
    return [line for line in lines if "_seconds" not in line]


def test_the_open_metrics_are_the_same_with_and_without_an_order():
    assert open_metrics(has_order=True) == open_metrics(has_order=False)

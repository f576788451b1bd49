"""What a dashboard would make of a virtual cluster."""

from entlink.monitor.overview import assess
from entlink.monitor.watch import NetworkSnapshot
from entlink.runtime.setup import plan_network


def snapshot_of(cluster):
    network = plan_network({(k.a, k.b): k.calibration for k in cluster.links.values()}, {})
    readings = {node: cluster.inspect(node) for node in cluster.nodes}
    return NetworkSnapshot(0, 1, assess(network, readings), {}, (), readings, ())

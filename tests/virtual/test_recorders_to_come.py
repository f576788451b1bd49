"""Networks from before 0.6.0 that have yet to get their recorders."""

import pytest
from msgspec.structs import replace

from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.recorders import recorder_configs
from entlink.runtime.setup import create_network
from tests.support.bills import fulfil, recorded_cluster
from tests.support.cluster import FAST
from tests.support.disks import copy_disks, restart
from tests.support.virtual import key
from tests.virtual.test_open_outcomes import restart_applications


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_network_without_recorders_admits_own_ids(tmp_path, is_restored):
    network = load_network(create_network(tmp_path / "first", {("a", "b"): FAST}))
    network.recorders = {}
    cluster = recorded_cluster(stores=0, seed=1)
    for name, node in cluster.nodes.items():
        node.reload(replace(node.config, recorders=recorder_configs(network, name, {})))
    fulfil(cluster)
    restart_applications(cluster)
    for node in cluster.nodes.values():
        node.is_restored = is_restored
    restart(cluster, copy_disks(cluster))
    cluster.run(35)
    order = cluster.app("a").order("b", key(20), id="new")
    cluster.run(1)
    assert not order.declined

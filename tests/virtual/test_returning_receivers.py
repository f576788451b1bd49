"""Orders for a receiver that has yet to find its restarted node."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from tests.support.virtual import ONE_PAIR, audited, link, run_to_end


@pytest.mark.parametrize("fault", ["kill", "wipe"])
@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_a_receiver_is_not_said_to_refuse_until_it_has_had_time_to_return(node, peer, fault):
    cluster, reasons = Cluster([link()]), []
    cluster.inject("pause_app", peer, for_s=6)
    cluster.inject(fault, peer, for_s=0.1)
    for wait_s in 1, 3:
        cluster.run(wait_s)
        run_to_end(cluster, order := cluster.app(node).order(peer, ONE_PAIR))
        reasons.append(order.declined.reason)
    assert reasons == ["catching_up", "not_accepting"]
    cluster.run(3)
    assert run_to_end(cluster, cluster.app(node).order(peer, ONE_PAIR)) == ["fulfilled"]
    audited(cluster)

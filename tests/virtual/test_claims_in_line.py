"""A client whose `resume` waits behind another's is answered once that one has hung up."""

from entlink.lab.virtual.cluster import Cluster
from tests.support.disks import acknowledged
from tests.support.raw_client import RawClient
from tests.support.virtual import key, link


def test_a_claim_does_not_wait_behind_one_whose_client_has_gone():
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, "a", "b", key(3000))
    cluster.inject("pause", "b", for_s=10)  # A take-over needs both nodes.
    first, second = (RawClient(cluster, "a", "app", name) for name in ("first", "second"))
    first.send("resume", order=order.name, peer="b", through=0, take_over=True)
    cluster.run(0.1)
    second.send("resume", order=order.name, peer="b", through=0)
    cluster.run(0.1)
    assert not second.of_type("status")
    first.close()
    cluster.run(0.1)
    assert second.of_type("status")

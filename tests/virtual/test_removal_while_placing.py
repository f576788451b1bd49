"""An end that goes on alone acknowledges no order that the other disk may lack."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.time import SECOND
from tests.support.disks import ENDS
from tests.support.virtual import ONE_PAIR, key, link


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("ordered", [key(20, 30_000), ONE_PAIR])
@ENDS
def test_an_order_on_one_disk_is_not_acknowledged(requester, receiver, ordered, restarts):
    cluster = Cluster([link(), link(requester, "c")], seed=1)
    cluster.inject(
        "disk_slow", receiver, for_s=100, value=5
    )  # The order then leaves before a sync.
    for _ in range(4):
        cluster.app(requester).order(receiver, ordered)
        cluster.run(1)
    cluster.nodes[receiver].slow_syncs_ns.append(100 * SECOND)
    order = cluster.app(requester).order(receiver, ordered)
    cluster.run(0.05)
    assert order.name in cluster.nodes[requester].node.links.get("a:b").end.book.open
    cluster.inject("kill", receiver, for_s=1000)
    if restarts:
        cluster.inject("kill", requester, for_s=0.05)
    cluster.reload(requester, without=["a:b"])
    cluster.run(5)
    assert order.is_over and order.chance is None

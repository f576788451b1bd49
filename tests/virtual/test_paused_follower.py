"""What a follower tells its lead of a silent station is taken back once the station answers."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from tests.support.virtual import ONE_PAIR, link, run_to_end


@pytest.mark.parametrize("after_us", range(0, 500, 100))
def test_a_pause_as_an_epoch_opens_does_not_leave_the_link_down(after_us):
    cluster = Cluster([link()], seed=1)
    follower = cluster.nodes["b"]
    end = follower.node.links.get("a:b").end
    epoch = end.book.epoch
    cluster.inject("kill", "a", for_s=0.05)
    cluster.run_until(lambda: end.book.epoch > epoch)
    cluster.run(after_us / 1e6)
    follower.post(lambda: follower.node.links.use("a:b").end.hardware.station.probe())
    cluster.run(0.00001)
    cluster.inject("pause", "b", for_s=0.3)
    cluster.run(3)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]

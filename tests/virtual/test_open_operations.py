"""Where monitoring, drains, usage and upgrades still fall short. Each is a known issue."""

from entlink.lab.virtual.cluster import Cluster
from entlink.link.usage import meter
from entlink.storage import shelf
from tests.support.open_bugs import fails_if
from tests.support.virtual import link
from tests.virtual.test_usage import DAY_NS, fulfil, total


@fails_if("clock_jumps", "the lead opens a new day on its own clock's word")
def test_usage_keeps_the_orders_of_the_last_minute(monkeypatch, clock_jumps):
    monkeypatch.setattr(shelf, "MAX_UNWRITTEN_BYTES", 0)
    monkeypatch.setattr(meter, "KEPT_DAYS", 4)
    cluster = Cluster([link()], seed=1)
    for day in range(6):
        cluster.nodes["a"].skews_ns[:] = [day * DAY_NS * clock_jumps]
        fulfil(cluster)
        cluster.run(5)
    assert total(cluster, "a").fulfilled == 6

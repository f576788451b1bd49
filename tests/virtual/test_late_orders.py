"""An order that an outage has held up is refused for its true cause."""

from entlink.lab.virtual.cluster import Cluster
from tests.support.virtual import SENSING, link, run_to_end


def test_an_idle_machine_s_cpu_is_not_blamed():
    causes = set()
    for down_ms in range(60, 150, 10):
        cluster = Cluster([link()], seed=1)
        cluster.run(1)
        cluster.inject("kill", "b", down_ms / 1000)
        run_to_end(cluster, order := cluster.app("b").order("a", SENSING))
        causes.add(order.declined and order.declined.cause)
    assert causes - {None} == {"delay"}

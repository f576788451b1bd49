"""A node keeps nothing by the name of an application that it no longer has."""

from entlink.model.orders import Terms
from entlink.virtual.cluster import Cluster
from tests.support.growth import census
from tests.support.virtual import ONE_PAIR, link

BY_APPLICATION = (
    "Clients._wildcards",
    "Lags._apps",
    "Lags.by_app",
    "Placing._by_flow",
    "Tally._refusals",
    "Waits._by_app",
)


def test_removed_applications_leave_no_rows_behind():
    passing = [f"passing{number}" for number in range(20)]
    cluster = Cluster([link("a", "b")], ["app", *passing], seed=1, retention_s=5)
    for name in passing:
        app = cluster.app("a", name)
        for terms in (ONE_PAIR, Terms("keep", 1, 0.999, 100), Terms("measure", 500, 0.85, 20_000)):
            order = app.order("b", terms)
            cluster.run(0.03)
        app.cancel(order)
        cluster.run(0.1)
    cluster.reload("a", without=passing)
    cluster.run(15)
    objects, _ = census(cluster.nodes["a"].node)
    assert {table: objects[table] for table in BY_APPLICATION if objects[table] >= 20} == {}

"""Refusals with one reason and several causes, which need a virtual link to come on cue."""

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Cause, Reason
from entlink.monitor.setbacks import groups_in
from entlink.monitor.table import setbacks_as_text
from tests.support.virtual import SENSING, link


def test_refusals_are_grouped_and_counted_by_cause():
    cluster = Cluster([link()], seed=1)
    orders = [cluster.app("a").order("b", SENSING) for _ in range(12)]
    cluster.run(1)
    cluster.inject("dim", "a:b", for_s=60, value=0.05)
    for _ in range(20):
        orders.append(cluster.app("a").order("b", SENSING))
        cluster.run(0.5)
    causes = [order.declined.cause for order in orders if order.declined]

    report = cluster.inspect("a")
    groups = groups_in({"a": report}, [Reason.OVERLOADED])
    assert {group.cause: group.count for group in groups} == {c: causes.count(c) for c in causes}
    assert {Cause.QUEUE, Cause.DIM} <= set(causes)
    assert report.links[0].counters["refused:overloaded"] == len(causes)
    text = setbacks_as_text(groups, each=False, everything=False)
    assert "overloaded/dim: the link was making fewer pairs than its calibration says." in text
    assert "overloaded/queue: the link had already promised too much" in text

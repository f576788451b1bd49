"""A receiver stops accepting while a cut keeps an acknowledged order from it."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.time import MS
from tests.support.virtual import audited, key, link, recorded, run_to_end


@pytest.mark.parametrize(("for_s", "outcome"), [(0.1, "fulfilled"), (5, "failed: not_accepting")])
def test_the_order_fails_only_if_it_is_still_unwelcome_when_the_wait_ends(for_s, outcome):
    cluster = Cluster([link()], timing=Timing(sync=Span(10 * MS, 10 * MS)))
    cluster.run(1)
    order = cluster.app("b").order("a", key(20))
    cluster.run(0.008)
    cluster.inject("cut", "b>a", for_s=8)
    cluster.run(0.1)
    assert order.chance and not recorded(cluster, records.Incoming)
    cluster.inject("stop_accepting", "a/app", for_s)
    assert run_to_end(cluster, order) == [outcome]
    cluster.run(10)
    audited(cluster)

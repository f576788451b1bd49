"""Two checks of the search excuse only what the records explain."""

import pytest

from entlink.lab.audit import records as r
from entlink.lab.usage_check import disagreements
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search import checks
from entlink.wire.usage import Figures
from tests.support.histories import SENSING
from tests.support.virtual import ONE_PAIR, link


@pytest.mark.parametrize(
    ("target", "place", "is_found"),
    [("b>a", 1, False), ("a>c", 1, True), ("b>a", 0, True), ("b>a", 2, True)],
)
def test_usage_may_count_a_refusal_only_if_a_removal_cut_it_short(target, place, is_found):
    about = 0, "a", "x", "a/x/1"
    history = [r.Submitted(*about, "b", "x", SENSING), r.Refused(*about, "not_accepting", 0)]
    history.insert(place, r.Fault(0, 0, "unlink", target))
    usage = {("a:b", "a/x", "x"): Figures(failed_or_refused=1)}
    assert any(disagreements(history, usage)) == is_found


@pytest.mark.parametrize(
    ("late_s", "is_serving", "is_found"),
    [(0.11, True, False), (0.11, False, True), (0.4, True, True)],
)
def test_only_a_link_that_serves_others_may_admit_the_probe_late(late_s, is_serving, is_found):
    cluster = Cluster([link()], ["app", checks.PROBE], seed=1)
    cluster.faults.healed_at = cluster.loop.now
    if is_serving:
        cluster.at(0.92, cluster.app("a").order, "b", ONE_PAIR)
    cluster.at(0.9001, (probe := cluster.app("a", checks.PROBE)).pause)
    cluster.at(0.9 + late_s, probe.resume)
    kinds = {failure.kind for failure in checks.serves_again(cluster)}
    assert ("slow_recovery" in kinds) == is_found

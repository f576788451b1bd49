"""Cases on the virtual cluster that take too long for `make test`, each with its control."""

import pytest

from entlink.lab.virtual.timing import Span, Timing
from entlink.model.time import MS
from tests.support.groups import group_terms, make_busy, run_groups, star
from tests.support.open_bugs import fails_if
from tests.virtual.test_groups import assert_true_chances, beside_floods

pytestmark = pytest.mark.timeout(0)


@fails_if("syncs_are_slow", "a stated 0.5 is nearly a true 0.8")
def test_a_groups_chance_is_not_too_low(syncs_are_slow):
    timing = Timing(sync=Span(6 * MS, 6 * MS)) if syncs_are_slow else Timing()
    for seed in range(1, 4 if syncs_are_slow else 2):  # One life can be lucky.
        cluster, peers = star(3, seed=seed, timing=timing)
        results = run_groups(cluster, peers, group_terms(8, 200), 50, pause_s=0.08)
        assert_true_chances(results, most_too_low=0.06)


def beside_sparse_groups(terms, seed):
    cluster, peers = star(2, seed)
    others = make_busy(cluster, peers, 30, with_keys=False)
    run_groups(cluster, peers, terms, 31, pause_s=10)
    return sum(str(order.outcome) == "fulfilled" for order in others)


@fails_if("are_floods", "two such floods cost it an eighth of its orders")
def test_a_modest_application_is_served_beside_large_groups(are_floods):
    terms, seed = group_terms(8, 600), 4
    if are_floods:
        served, _ = beside_floods(["app", "key"], terms, seed)
    else:
        served = beside_sparse_groups(terms, seed)
    assert served > 0.94 * beside_floods([], None, seed)[0]

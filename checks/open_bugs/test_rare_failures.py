"""Cases on the virtual cluster that fail too seldom, or take too long, for `make test`.

Each is played with other luck until it fails, and has so many lives that all pass by chance less
than once in 500 times. No result depends on the machine's speed.
"""

import pytest
from msgspec.structs import replace

from benchmarks.policy.lines import play
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case
from tests.support.groups import group_terms, successes
from tests.virtual.test_full_machine import (
    LINKS,
    failures_and_stated,
    flood_after_light_traffic,
    modest_and_flood,
    share_shut_out,
)
from tests.virtual.test_goodput import figures, uneven_tallies
from tests.virtual.test_groups import beside_floods
from tests.virtual.test_large_orders import SLOWER, many_heralds
from tests.virtual.test_short_orders import FAST, UNEVEN, chance_of_so_many_failures, offer, pairs
from tests.virtual.test_true_chances import likelihood

pytestmark = [pytest.mark.timeout(0), pytest.mark.xfail(raises=AssertionError, strict=True)]

SEEDS = {
    "withdrawn secrets cut off heralds": (9111077, "removal", False),
    "a group's unused set keeps the only qubit": (4135526, "groups", True),
}


@pytest.mark.parametrize("cause", SEEDS)
def test_a_seed_breaks_no_promise_in_any_life(cause):
    """The rarest fails in 2 to 7 of 300 lives."""
    case = case_of(*SEEDS[cause])
    for life in case.seed, *range(2000):
        assert run_case(replace(case, seed=life)).failures == [], life


def test_six_uneven_links_keep_what_they_admit():
    """The mean is 0.983, so half of the seeds fail."""
    for seed in range(1, 17):
        assert figures(uneven_tallies(6, seed))["kept"] >= 0.983, seed


def test_a_flood_on_a_slow_cpu_shuts_out_no_tenth_of_a_modest_applications_orders():
    """One life in six does."""
    for seed in range(150):
        assert share_shut_out(modest_and_flood(LINKS[0], 70, seed=seed)[0]) < 0.1


def test_a_flood_of_large_groups_gets_over_20_in_every_life():
    """A third of all lives get 20 or less."""
    for seed in range(3, 27):
        _, (results,) = beside_floods(["app"], group_terms(8, 600), seed)
        assert successes(results) > 20


def test_slow_hand_overs_seldom_refuse_or_fail_a_large_order():
    """One life in four falls short."""
    for seed in range(1, 33):
        assert many_heralds(SLOWER, seed=seed)[1].count("fulfilled") >= 23


def test_an_application_that_saves_measured_pairs_late_is_told_true_chances():
    """Nothing times its saving."""
    assert likelihood(play(9100177, unruly=True)[2]["app3"]) > 0.001


def test_a_new_links_tightest_orders_fail_as_seldom_as_stated():
    """One in 60 gets in, and those fail three times as often as they were told."""
    orders = []
    for life in range(4000):
        cluster = Cluster([FAST], seed=life, timing=UNEVEN)
        orders += [o for o in offer(cluster, {"app": pairs(2, 9)}, 0.3, 30)["app"] if o.chance]
        assert life % 200 or chance_of_so_many_failures(orders) > 1e-3, life

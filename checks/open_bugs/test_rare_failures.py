"""Cases on the virtual cluster that fail too seldom, or take too long, for `make test`.

Each is played with other luck until it fails, and has so many lives that all pass by chance less
than once in 500 times. No result depends on the machine's speed.
"""

from functools import partial

import pytest
from msgspec.structs import replace

from benchmarks.policy.lines import violations_of
from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case
from entlink.lab.virtual.workers import worker_pool
from tests.virtual.test_goodput import figures, uneven_tallies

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

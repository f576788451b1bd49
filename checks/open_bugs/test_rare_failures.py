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

LIVES_AT_ONCE = 6
"""A mix's life takes up to 10 s, and dozens may pass before one fails."""
SEEDS = {
    "a first order gets a pair with too little time left": (600039414, "hosts", True),
    "withdrawn secrets cut off heralds": (9111077, "removal", False),
    "a restarted link's tests take over a second": (91500692, "turmoil", True),
}


@pytest.mark.parametrize("cause", SEEDS)
def test_a_seed_breaks_no_promise_in_any_life(cause):
    """Each fails in 2 to 7 of 300 lives."""
    case = case_of(*SEEDS[cause])
    for life in case.seed, *range(2000):
        assert run_case(replace(case, seed=life)).failures == [], life


@pytest.mark.parametrize(("mix", "lives"), [(50876, 32), (261900, 128), (9100177, 96)])
def test_a_slow_readers_tight_orders_get_their_share_and_their_chance(mix, lives):
    """They fail in 10 of 24 lives, 3 of 48 and 4 of 48."""
    pool = worker_pool(LIVES_AT_ONCE)
    try:
        for life, found in enumerate(pool.map(partial(violations_of, mix, True), range(lives))):
            assert found == [], life
    finally:
        pool.shutdown(cancel_futures=True)


def test_six_uneven_links_keep_what_they_admit():
    """The mean is 0.983, so half of the seeds fail."""
    for seed in range(1, 17):
        assert figures(uneven_tallies(6, seed))["kept"] >= 0.983, seed

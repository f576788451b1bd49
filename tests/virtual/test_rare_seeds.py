"""Seeds of the search that once failed in a few of their lives."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case


@pytest.mark.parametrize(
    ("seed", "draw", "split"),
    [
        (400038458, "turmoil", False),
        (600039414, "hosts", True),
        (91500692, "turmoil", True),
        (1000065291, "mixed", False),
        (910237, "seals", False),
        (46, "seals", False),
        (1000026671, "overdue", False),
        (1000055043, "waits", True),
        (1129, "waits", False),
    ],
)
def test_a_seed_that_seldom_failed_breaks_no_promise(seed, draw, split):
    case = case_of(seed, draw, split)
    for life in case.seed, *range(8):
        assert run_case(replace(case, seed=life)).failures == [], life

"""Seeds of the search that still fail. `entlink search` shows each one."""

import pytest

from entlink.virtual.search.sweep import run_seed

SEEDS = {
    ("mixed", 430305): "a sound link stays noisy for too long after a reboot",
    ("lifecycle", 8240): "a standing order misses 8 of 61 periods after its nodes restart",
    ("turmoil", 23755): "a standing order misses 19 periods after its requester restarts",
    ("removal", 30298): "a standing order misses 16 periods after its applications restart",
}


@pytest.mark.parametrize(
    ("draw", "seed"),
    [
        pytest.param(*case, marks=pytest.mark.xfail(reason=why, raises=AssertionError))
        for case, why in SEEDS.items()
    ],
)
def test_a_seed_breaks_no_promise(draw, seed):
    assert run_seed(seed, draw).failures == []

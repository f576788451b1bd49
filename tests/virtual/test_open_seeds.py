"""Seeds of the search that still fail, or once did. `entlink search` shows each one."""

import pytest

from entlink.lab.virtual.search.sweep import run_seed

SEEDS = {
    ("standing", 9161083): "after a restart of all its parts, a link needs a second sample",
    ("mixed", 882105): "after a restart of all its parts, a link's first tests take over a second",
    ("forgetful", 17006839): "a slow link waits for tests, and a key order misses its deadline",
    ("mixed", 11022507): "the audit takes orders behind one slow order to fail independently",
    ("removal", 9111077): "withdrawn secrets cut off three orders' heralds, which no chance covers",
    ("turmoil", 83300954): "a slow link waits for tests, and a key order misses its deadline",
    ("mixed", 122033268): "a grant names the station's earlier run, so its count is in doubt",
    ("turmoil", 122002097): "a slow link waits for tests, and a key order misses its deadline",
    ("mixed", 7400520): "after a restart of all its parts, a link's first tests take a second",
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


def test_a_void_that_two_old_disks_forget_breaks_no_promise():
    assert run_seed(91501282, "turmoil", split=True).failures == []


def test_an_order_that_only_a_second_old_disk_has_breaks_no_promise():
    assert run_seed(72140328, "turmoil", split=True).failures == []


@pytest.mark.parametrize(
    ("draw", "seed"),
    [
        *[("lifecycle", 8240), ("mixed", 9100080), ("moves", 31881), ("overdue", 51001380)],
        *[("standing", 9135787), ("standing", 52002717), ("archives", 76001651)],
        *[("turmoil", 8400485), ("turmoil", 12005685)],
        *[("turmoil", 12014129), ("turmoil", 71030364), ("moves", 72050784), ("mixed", 83300144)],
        *[("closing", 18015847), ("forgetful", 83000248), ("mixed", 77000382)],
        *[("turmoil", 71031028), ("turmoil", 83300569), ("archives", 74005096)],
        *[("turmoil", 12022686), ("moves", 121044132)],
        *[("archives", 74004378), ("mixed", 7400286), ("mixed", 7200272)],
    ],
)
def test_a_seed_that_once_failed_breaks_no_promise(draw, seed):
    assert run_seed(seed, draw).failures == []


@pytest.mark.xfail(reason="all its parts restart, and tests take a second", raises=AssertionError)
@pytest.mark.parametrize("seed", [91500692], ids=["slow_recovery"])
def test_a_seed_with_workers_breaks_no_promise(seed):
    assert run_seed(seed, "turmoil", split=True).failures == []

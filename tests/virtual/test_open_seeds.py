"""Seeds of the search that still fail. `entlink search` shows each one."""

import pytest

from entlink.lab.virtual.search.sweep import run_seed

SEEDS = {
    ("mixed", 9100080): "after a restart of all its parts, a link's first tests take over a second",
    ("standing", 9135787): "after a restart of all its parts, a link needs a second sample",
    ("standing", 9161083): "after a restart of all its parts, a link needs a second sample",
    ("mixed", 882105): "after a restart of all its parts, a link's first tests take over a second",
    ("turmoil", 8400485): "a slow link waits for tests, as its wall clock came back 22 min ahead",
    ("forgetful", 17006839): "a slow link waits for tests, and a key order misses its deadline",
    ("mixed", 11022507): "a burst of tight measured orders on a tunable link is told too much",
    ("turmoil", 12022686): "the audit wants pairs for an order that two lost disks have ended",
    ("closing", 18015847): "the audit wants an outcome for a receiver past the retention time",
    ("turmoil", 12014129): "after three old disks, a holder's verdict is about another opening",
    ("removal", 9111077): "withdrawn secrets cut off three orders' heralds, which no chance covers",
    ("lifecycle", 8240): "a client that may list only 2 lost runs gives up 8 good sets",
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

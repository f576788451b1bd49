"""A link that has lost track of its tests' age makes new ones as soon as both ends are back."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case
from tests.support.virtual import link
from tests.virtual.test_vouching import loss


@pytest.mark.parametrize(("seed", "draw"), [(7100133, "drains"), (95110257, "moves")])
def test_a_slow_link_serves_soon_after_its_station_and_then_an_end_have_moved(seed, draw):
    case = case_of(seed, draw, split=False)
    for life in range(3):
        assert run_case(replace(case, seed=life)).failures == []


@pytest.mark.parametrize("away_s", [27, 30, 33])
def test_an_end_s_long_absence_slows_no_test_after_its_return(away_s):
    cluster = Cluster([link(success_prob=5e-4, decay_ms=300)])
    cluster.inject("kill", "b", 150 + away_s)
    cluster.run(150 + away_s + 1.5)
    assert not loss(cluster)

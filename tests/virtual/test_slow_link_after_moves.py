"""A slow link that loses track of its tests' age waits long for new ones."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case


@pytest.mark.xfail(reason="it stands still for about 20 s", raises=AssertionError, strict=True)
def test_a_slow_link_serves_soon_after_its_station_and_then_an_end_have_moved():
    case = case_of(7100133, "drains", split=False)
    for life in range(3):
        assert run_case(replace(case, seed=life)).failures == []

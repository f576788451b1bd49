"""A standing order whose turn brings no set begins the next with room for new pairs."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case


@pytest.mark.parametrize("life", [71000127, 16, 20, 23])
def test_a_standing_order_with_a_late_reader_gets_sets_again_after_a_missed_turn(life):
    case = case_of(71000127, "standing", split=False)
    assert run_case(replace(case, seed=life)).failures == []

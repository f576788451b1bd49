"""Seeds in which a standing order missed periods that nothing disturbed."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.search.draw import DRAWS
from entlink.lab.virtual.search.sweep import run_seed
from entlink.lab.virtual.search.trial import run_case


@pytest.mark.parametrize(("draw", "seed"), [("turmoil", 23755), ("standing", 8400705)])
def test_a_memory_that_is_warm_for_another_order_holds_up_no_turn(draw, seed):
    assert run_seed(seed, draw).failures == []


def test_a_restarted_lead_does_not_plan_for_a_reader_that_has_turned_late():
    assert run_seed(881243, "standing").failures == []


def test_no_period_is_owed_after_a_removal_that_the_holder_did_not_live_to_hear_of():
    assert run_seed(30298, "removal").failures == []


def test_with_the_real_bounds_on_lost_runs_a_late_reader_gives_up_no_good_set():
    assert run_case(replace(DRAWS["lifecycle"](8240), listed_runs=None)).failures == []

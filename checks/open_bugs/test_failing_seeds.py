"""Cases of the seed search that still fail. Each is played with other luck until it does."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case

pytestmark = [pytest.mark.timeout(0), pytest.mark.xfail(raises=AssertionError, strict=True)]


def assert_never(kind, draw, seed, split=False):
    case = case_of(seed, draw, split)
    for life in seed, *range(1000):
        assert kind not in {each.kind for each in run_case(replace(case, seed=life)).failures}, life


def test_a_restored_store_counts_each_order_once_after_moves_back_and_forth():
    assert_never("wrong_usage", "moves", 6000474)


def test_a_late_reader_on_the_only_qubit_fails_no_orders_of_others():
    assert_never("chances_overstated", "lanes", 910015746, split=True)


def test_an_unreleased_only_qubit_costs_a_standing_order_no_more_periods_than_stated():
    assert_never("share_overstated", "archives", 1000007276)


@pytest.mark.parametrize(
    "failure",
    [
        ("contradiction", "windows", 1000030097, True),
        ("look_up_unanswered", "moves", 1000006927),
        ("share_denied", "windows", 1300007051),
        ("wrong_row", "windows", 1000040103, True),
        ("wrong_usage", "forgetful", 1000006141),
    ],
    ids=str,
)
def test_the_search_raises_no_alarm_for_what_the_limits_allow(failure):
    assert_never(*failure)

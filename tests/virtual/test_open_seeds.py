"""Seeds of the search that still fail, or once did. `entlink search` shows each one."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.search.sweep import case_of, run_seed
from entlink.lab.virtual.search.trial import run_case


@pytest.mark.parametrize(
    ("draw", "seed", "split"),
    [
        *[("programs", 400058901, True), ("overdue", 400045261, True), ("mixed", 400037913, False)],
        *[("drains", 500000425, False), ("programs", 500034741, False)],
        *[("drains", 500001400, False), ("drains", 500002432, False), ("mixed", 500018479, False)],
    ],
)
def test_a_seed_that_once_raised_an_alarm_breaks_no_promise(draw, seed, split):
    assert run_seed(seed, draw, split=split).failures == []


@pytest.mark.parametrize(("draw", "seed"), [("overdue", 600001717), ("starts", 600099517)])
def test_both_ends_report_an_order_that_one_nearly_missed(draw, seed):
    assert run_seed(seed, draw, split=True).failures == []


def test_a_void_that_two_old_disks_forget_breaks_no_promise():
    assert run_seed(91501282, "turmoil", split=True).failures == []


def test_an_order_whose_refusal_is_late_news_leaves_the_usage_only_once():
    assert run_seed(500033273, "overdue").failures == []


@pytest.mark.parametrize("case", [(140000011, "turmoil", False), (600008944, "archives", True)])
def test_usage_has_an_order_that_a_returning_disk_had_archived(case):
    assert run_case(case_of(*case)).failures == []


def test_usage_has_no_pair_that_a_store_s_answer_skipped():
    assert run_seed(1000046276, "removal", split=True).failures == []


def test_usage_takes_no_spare_qubit_for_one_of_a_later_grant():
    assert run_seed(400021071, "programs", split=True).failures == []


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
        *[("turmoil", 12022686), ("moves", 121044132), ("mixed", 122033268)],
        *[("archives", 74004378), ("mixed", 7400286), ("mixed", 7200272)],
        *[("forgetful", 17006839), ("turmoil", 83300954), ("turmoil", 122002097)],
        *[("mixed", 382263), ("attrition", 142000438)],
        *[("removal", 400042391), ("archives", 400098356)],
    ],
)
def test_a_seed_that_once_failed_breaks_no_promise(draw, seed):
    assert run_seed(seed, draw).failures == []


def test_a_slow_link_with_workers_is_tested_in_time_for_a_key_order():
    assert run_seed(137000021, "mixed", split=True).failures == []


def test_orders_that_fail_behind_one_slow_order_break_no_promise():
    """That happens in about one life in ten."""
    case = case_of(11022507, "mixed", split=False)
    assert [life for life in range(40) if run_case(replace(case, seed=life)).failures] == []


@pytest.mark.parametrize(
    ("draw", "seed", "split", "lives"),
    [
        *[("standing", 9161083, False, 8), ("mixed", 882105, False, 8)],
        *[("mixed", 7400520, False, 8), ("drains", 600045007, False, 16)],
        *[("hosts", 500039739, True, 8), ("turmoil", 400001723, True, 0)],
        ("hosts", 600088128, False, 0),
    ],
)
def test_a_seed_that_failed_in_some_lives_breaks_no_promise_in_several(draw, seed, split, lives):
    case = case_of(seed, draw, split)
    for life in seed, *range(lives):
        assert run_case(replace(case, seed=life)).failures == [], life


@pytest.mark.timeout(0)
def test_an_idle_link_serves_some_of_a_burst_of_tight_orders():
    """One order alone has a chance of 0.84, and asks for 0.5."""
    case = case_of(97002111, "mixed", True)
    for life in range(40):
        assert run_case(replace(case, seed=life)).failures == [], life


def test_moves_back_and_forth_beside_a_restart_leave_no_gap():
    case = case_of(7340040, "moves", split=False)
    for life in range(20, 120, 4):
        assert run_case(replace(case, seed=life)).failures == []


@pytest.mark.parametrize("life", [1000067267, 82, 165, 531])
def test_a_store_that_missed_two_lost_disks_gives_no_short_bill_as_complete(life):
    case = replace(case_of(1000067267, "moves", split=True), seed=life)
    assert {each.kind for each in run_case(case).failures} & {"wrong_usage", "unnamed_gap"} == set()

"""Promise 5."""

import cProfile
import math
import random
from itertools import product

import pytest
from msgspec import structs

from entlink.lab.audit import records as r
from entlink.lab.audit.evidence.links import MS, SECOND
from entlink.lab.audit.promises.chances import tail
from entlink.lab.audit.report import ChanceTally
from tests.support.histories import KEY, LINK, PREFIX, SENSING, Run
from tests.support.open_bugs import fails_if

FOREIGN_LOAD = r.CpuLoad(0, 100 * SECOND, 0.3, is_foreign=True)


def test_admission_below_the_confidence(run):
    run.sensing_order(chance=0.949)
    assert run.found() == {"chance_below_confidence"}


@pytest.mark.parametrize("seed", range(5))
def test_the_tail_agrees_with_enumeration(seed):
    rng = random.Random(seed)
    chances = [rng.random() ** 3 for _ in range(9)]
    for at_least in range(1, 10):
        exact = sum(
            math.prod(p if hit else 1 - p for p, hit in zip(chances, hits, strict=True))
            for hits in product((0, 1), repeat=9)
            if sum(hits) >= at_least
        )
        assert tail(chances, at_least) == pytest.approx(exact, rel=1e-9)


def hundred_orders(run, failures):
    """At a chance of 0.99, eight failures have p = 8.2e-6 and nine have p = 8.4e-7."""
    for i in range(100):
        (run.failed_order if i < failures else run.sensing_order)(SECOND + i * 300 * MS)


@pytest.mark.parametrize(("failures", "found"), [(8, set()), (9, {"chances_overstated"})])
def test_failures_against_the_stated_chances(run, failures, found):
    hundred_orders(run, failures)
    assert run.found() == found


@pytest.mark.parametrize(("is_leg", "has_set"), [*product((False, True), repeat=2)])
def test_only_a_leg_that_had_its_set_is_served_although_it_is_unmatched(run, is_leg, has_set):
    for at in range(SECOND, 4 * SECOND, 300 * MS):
        name = run.submit(at, structs.replace(SENSING, round=0 if is_leg else None))
        if has_set:
            run.store(at + 50 * MS, name, SENSING.pairs)
        run.end(at + 100 * MS, name, "failed", "unmatched")
    assert run.found() == (set() if is_leg and has_set else {"chances_overstated", "share_denied"})


@pytest.mark.parametrize(
    ("fault", "found"),
    [
        (("loss", "*", 0, 100, 0.01), {"chances_overstated"}),
        (("loss", "*", 0, 100, 0.02), set()),
        (("dark", "a:b", 1, 1.1), set()),
        (("cut", "a:b", 0, 0.9), {"chances_overstated"}),
        (("skew", "a", 0, 100, 5000), {"chances_overstated"}),
        (("duplicate", "*", 0, 100, 0.5), {"chances_overstated"}),
        (("disk_slow", "*", 0.95, 100, 3), set()),
        (("disk_slow", "*", 0.9, 100, 3), {"chances_overstated"}),
        (("delay", "*", 0.9, 100, 3), {"chances_overstated"}),
        (("delay", "*", 0.9, 100, 30), set()),
        (("kill", "c", 0, 100), {"chances_overstated"}),
    ],
)
def test_orders_that_a_fault_touched_are_left_out(run, fault, found):
    hundred_orders(run, 9)
    run.fault(*fault)
    assert run.found() == found
    assert run.audit().chances.all == ChanceTally(100, 9, pytest.approx(1))


@pytest.mark.parametrize(
    "excuse",
    [
        r.Cancelled(SECOND + 100 * MS, "b", "x", "a/x/1"),
        r.Frozen(SECOND + 100 * MS, "b", "x", SECOND + 150 * MS),
        r.Killed(SECOND + 100 * MS, "b", "x"),
        r.Fault(SECOND, SECOND + MS, "disk_full", "a"),
    ],
)
def test_an_order_that_was_cancelled_or_disturbed_is_left_out(run, excuse):
    hundred_orders(run, 9)
    run.history.append(excuse)
    assert run.found() == set()
    assert run.audit().chances.tested.orders == 99


def burst_fails(run, t, so_far, reason="deadline"):
    for _ in range(9):
        run.failed_order(t, reason=reason)
    run.truth.append(r.Attempted(t + 190 * MS, "a:b", so_far))


@pytest.mark.parametrize(
    ("so_far", "reason", "found"),
    [
        pytest.param((20, 8), "deadline", set(), id="luck of 0.002"),
        pytest.param((20, 11), "deadline", {"chances_overstated"}, id="commoner than their risk"),
        pytest.param((2, 1), "deadline", {"chances_overstated"}, id="the link hardly attempted"),
        pytest.param((20, 0), "deadline", {"chances_overstated"}, id="too bad to be luck"),
        pytest.param((20, 8), "handover_missed", {"chances_overstated"}, id="no lack of pairs"),
    ],
)
def test_orders_that_one_drought_fails_together_are_one_event(run, so_far, reason, found):
    burst_fails(run, SECOND, so_far, reason)
    assert run.found() == found


def test_only_one_drought_a_link_is_allowed_for(run):
    burst_fails(run, SECOND, (20, 8))
    burst_fails(run, 2 * SECOND, (40, 16))
    assert run.found() == {"chances_overstated"}


@pytest.mark.parametrize(
    ("front_pairs", "front_ms", "chance", "bursts", "apart_ms", "found"),
    [
        pytest.param(20, 190, 0.8, 1, 0, set(), id="one slow order fails those behind it"),
        pytest.param(0, 0, 0.8, 1, 0, {"chances_overstated"}, id="nothing was in front"),
        pytest.param(20, 60, 0.8, 1, 0, {"chances_overstated"}, id="the front was quick"),
        pytest.param(2, 190, 0.8, 1, 0, {"chances_overstated"}, id="the front needed little"),
        pytest.param(36, 190, 0.8, 1, 0, {"chances_overstated"}, id="they would never have fit"),
        pytest.param(20, 190, 0.8, 3, 0, {"chances_overstated"}, id="three times"),
        pytest.param(20, 190, 0.8, 1, 200, {"chances_overstated"}, id="one after another"),
        pytest.param(20, 190, 0.9, 1, 0, {"chances_overstated"}, id="too rare to take on trust"),
    ],
)
def test_doubtful_orders_that_fail_together_are_one_event(
    run, front_pairs, front_ms, chance, bursts, apart_ms, found
):
    for burst, place in product(range(bursts), range(12)):
        at = SECOND + (500 * burst + apart_ms * place) * MS
        terms = structs.replace(KEY, pairs=1, deadline_ms=200, confidence=0.5)
        if front_pairs and not place:
            front = run.submit(at, structs.replace(terms, pairs=front_pairs))
            run.measure(at + front_ms * MS, front, front_pairs)
            run.end(at + front_ms * MS, front)
        name = run.submit(at, terms, chance)
        run.end(at + 195 * MS, name, "failed", "deadline")
    assert run.found() - {"share_denied"} == found


@pytest.mark.parametrize("has_attempted", [False, True])
def test_a_front_that_gets_nothing_is_slow_only_if_the_link_attempted(run, has_attempted):
    for pairs in (20, *[1] * 12):
        terms = structs.replace(KEY, pairs=pairs, deadline_ms=200, confidence=0.5)
        run.end(SECOND + 195 * MS, run.submit(SECOND, terms, 0.8), "failed", "deadline")
    run.truth += [r.Attempted(SECOND + 190 * MS, "a:b", (20, 19))] * has_attempted
    assert ("chances_overstated" in run.found()) != has_attempted


def test_a_drought_does_not_explain_failures_after_it(run):
    run.truth.append(r.Attempted(SECOND // 2, "a:b", (20, 8)))
    burst_fails(run, SECOND, (40, 28))
    assert run.found() == {"chances_overstated"}


def key_order_with_a_gap(run, gap_s):
    name = run.submit(SECOND, KEY)
    run.measure(2 * SECOND, name, 20)
    run.measure((2 + gap_s) * SECOND, name, 20)
    run.end((2 + gap_s) * SECOND + MS, name)


@pytest.mark.parametrize(("gap_s", "found"), [(6, set()), (10, {"standstill"})])
def test_a_measured_order_on_an_idle_link(run, gap_s, found):
    key_order_with_a_gap(run, gap_s)
    assert run.found() == found


@pytest.mark.parametrize(("state", "found"), [("failed", set()), ("running", {"standstill"})])
def test_an_order_that_had_failed_before_its_take_over_does_not_stand_still(run, state, found):
    name = run.submit(SECOND, KEY)
    run.history += [
        r.Killed(2 * SECOND, "a", "x"),
        r.Resumed(5 * SECOND, "a", "x", name, 0),
        r.LookedUp(5 * SECOND, "a", "x", name, 5 * SECOND, state, "cancelled"),
    ]
    assert run.found() - {"no_outcome", "receiver_not_told"} == found


@pytest.mark.parametrize(
    ("removed_s", "answered_s", "is_found"),
    [(3, 5, False), (0.5, 5, True), (6, 5, True), (20, 21, True)],
)
def test_a_removal_excuses_only_the_standstill_after_it(run, removed_s, answered_s, is_found):
    name, at = run.submit(SECOND, KEY), answered_s * SECOND
    run.fault("unlink", "a:b", removed_s, removed_s + 0.1)
    run.history += [
        r.Killed(2 * SECOND, "a", "x"),
        r.Resumed(2 * SECOND + MS, "a", "x", name, 0),
        r.LookedUp(at, "a", "x", name, at, "unconfirmed"),
    ]
    assert ("standstill" in run.found()) == is_found


def test_a_slow_link_may_be_silent_for_longer(run):
    run.links["a:b"] = structs.replace(LINK, success_prob=1e-6)
    key_order_with_a_gap(run, 40)
    assert run.found() == set()


@pytest.mark.parametrize(("dark_until_s", "found"), [(20, set()), (5, {"standstill"})])
def test_a_fault_excuses_a_standstill_only_while_it_lasts(run, dark_until_s, found):
    key_order_with_a_gap(run, 20)
    run.fault("dark", "a:b", 2, dark_until_s)
    assert run.found() == found


@pytest.mark.parametrize(("action", "value"), [("skew", 5000), ("delay", 3), ("disk_slow", 3)])
def test_a_fault_that_leaves_the_link_serving_excuses_no_standstill(run, action, value):
    key_order_with_a_gap(run, 20)
    run.fault(action, "a", 0, 100, value)
    assert run.found() == {"standstill"}


@pytest.mark.parametrize(
    ("value", "until_s", "found"), [(1, 20, set()), (1, 5, {"standstill"}), (0, 20, {"standstill"})]
)
def test_only_a_moves_drain_of_a_node_excuses_a_standstill(run, value, until_s, found):
    key_order_with_a_gap(run, 20)
    run.fault("drain", "a", 2, until_s, value)
    assert run.found() == found


@fails_if("both_hosts_are_lost", "the audit does not know that the link waits for an operator")
def test_an_order_may_stand_still_on_a_link_that_cannot_serve(run, both_hosts_are_lost):
    run.measure(2 * SECOND, run.submit(SECOND, KEY), 20)
    if both_hosts_are_lost:
        run.fault("move", "a", 3, 5)
        run.fault("move", "b", 3, 5)
    else:
        run.fault("cut", "a:b", 3, 1000)
    assert "standstill" not in run.found()


def test_a_slow_reader_slows_its_own_order(run):
    key_order_with_a_gap(run, 20)
    run.history.append(r.NotReading(2 * SECOND, "b", "x", 22 * SECOND))
    assert run.found() == set()


def test_brief_stalls_and_cuts_do_not_hide_a_standstill(run):
    key_order_with_a_gap(run, 20)
    run.history += [r.Frozen(s * SECOND, "*", "*", s * SECOND + 2 * MS) for s in range(30)]
    run.history += [r.Fault(s * SECOND, s * SECOND + 4 * MS, "cut", "a:b") for s in range(30)]
    assert run.found() == {"standstill"}


def keep_the_link_busy(run, seconds):
    for i in range(5 * seconds):
        name = run.submit(t := SECOND + i * 200 * MS, SENSING)
        run.store(t + 190 * MS, name, 2)
        run.end(t + 191 * MS, name)


def test_a_measured_order_may_wait_for_stored_ones(run):
    key_order_with_a_gap(run, 20)
    keep_the_link_busy(run, 22)
    assert run.found() == set()


@pytest.mark.parametrize(
    ("each", "trouble", "found"),
    [
        (200, None, set()),
        (10, None, {"starved"}),
        (10, r.NotReading(3 * SECOND, "b", "x", 9 * SECOND), set()),
        (10, r.NotReading(3 * SECOND, "b", "other", 9 * SECOND), {"starved"}),
        (10, r.Fault(3 * SECOND, 9 * SECOND, "dark", "a:b"), set()),
    ],
)
def test_one_that_moves_must_also_keep_its_pace(run, each, trouble, found):
    name = run.submit(SECOND, structs.replace(KEY, pairs=2000, deadline_ms=20_000))
    for second in range(3, 21, 2):
        run.measure(second * SECOND, name, each)
    run.end(21 * SECOND - MS, name, "failed", "deadline")
    run.history += [trouble] if trouble else []
    assert run.found() == found


@pytest.mark.parametrize(
    ("set_s", "batches", "found"), [(1.5, 3, set()), (0.5, 3, {"starved"}), (1.5, 2, {"starved"})]
)
def test_one_that_is_fulfilled_may_first_wait_for_an_earlier_set(run, set_s, batches, found):
    earlier = run.submit(SECOND, structs.replace(SENSING, deadline_ms=5000))
    run.store(at := int((1 + set_s) * SECOND), earlier, 2)
    run.end(at + MS, earlier)
    name = run.submit(SECOND, structs.replace(KEY, pairs=3000, deadline_ms=6000))
    for batch in range(batches):
        run.measure(3700 * MS + batch * SECOND, name, 1000)
    run.end(6900 * MS, name, *(() if batches == 3 else ("failed", "deadline")))
    assert run.found() == found


@pytest.mark.parametrize(
    ("deadline_ms", "took_s", "found"),
    [(1800, 1.5, set()), (1800, 0.5, {"starved"}), (4000, 1.5, {"starved"})],
)
def test_or_for_a_short_measured_order(run, deadline_ms, took_s, found):
    earlier = run.submit(SECOND, structs.replace(KEY, deadline_ms=deadline_ms))
    run.measure(at := int((1 + took_s) * SECOND), earlier, 40)
    run.end(at + MS, earlier)
    name = run.submit(SECOND, structs.replace(KEY, pairs=3000, deadline_ms=6000))
    for batch in range(3):
        run.measure(3700 * MS + batch * SECOND, name, 1000)
    run.end(6900 * MS, name)
    assert run.found() == found


@pytest.mark.parametrize(("pairs", "is_found"), [(40, False), (39, True)])
def test_an_unconfirmed_order_stands_still_only_if_it_lacks_pairs(run, pairs, is_found):
    run.measure(2 * SECOND, name := run.submit(SECOND, KEY), pairs)
    about = 3 * SECOND, "a", "x", name
    run.history += r.Killed(2 * SECOND + MS, "a", "x"), r.Resumed(*about, pairs)
    run.history.append(r.LookedUp(*about, 3 * SECOND, "unconfirmed"))
    assert ("standstill" in run.found()) == is_found


@pytest.mark.parametrize(
    ("pairs", "last_pair_s", "state", "is_found"),
    [
        (40, 2, "unconfirmed", False),
        (39, 2, "unconfirmed", True),
        (40, 20, "unconfirmed", True),
        (40, 2, "running", True),
    ],
)
def test_so_does_one_whose_new_client_hears_that_late(run, pairs, last_pair_s, state, is_found):
    run.measure(at := last_pair_s * SECOND, name := run.submit(SECOND, KEY), pairs)
    run.history += r.Killed(at + MS, "a", "x"), r.Resumed(at + SECOND, "a", "x", name, pairs)
    run.history.append(r.LookedUp(30 * SECOND, "a", "x", name, 30 * SECOND, state))
    assert ("standstill" in run.found()) == is_found


def test_but_not_until_it_fails(run):
    name = run.submit(SECOND, structs.replace(KEY, pairs=1000, deadline_ms=20_000))
    run.end(21 * SECOND - MS, name, "failed", "deadline")
    keep_the_link_busy(run, 22)
    assert run.found() == {"standstill", "starved"}


@pytest.mark.parametrize(("pairs", "found"), [(40, {"abandoned"}), (11_000, set())])
def test_a_measured_order_survives_a_restart_if_its_deadline_allows(run, pairs, found):
    name = run.submit(SECOND, structs.replace(KEY, pairs=pairs))
    run.fault("kill", "a", 2, 8)
    run.end(8 * SECOND, name, "failed", "link_down")
    assert run.found() == found


@pytest.mark.parametrize(
    ("stall_ms", "doubtful", "found"),
    [(3, False, {"chances_overstated"}), (5, False, set()), (5, True, {"chances_overstated"})],
)
def test_a_brief_stall_leaves_an_order_in_the_test_of_chances(run, stall_ms, doubtful, found):
    run.history.append(FOREIGN_LOAD)
    for i in range(9):
        run.failed_order(t := SECOND + i * 200 * MS)
        run.history.append(r.Frozen(t + 50 * MS, "*", "*", t + (50 + stall_ms) * MS, doubtful))
    assert run.found() == found | {"share_denied"}


@pytest.mark.parametrize(("stall_at_ms", "found"), [(50, {"chances_overstated"}), (181, set())])
def test_only_a_stall_during_a_hand_over_excuses_its_miss(run, stall_at_ms, found):
    run.history.append(FOREIGN_LOAD)
    for seq in range(1, 10):
        name = run.submit(t := seq * 200 * MS, SENSING)
        run.truth.append(r.Born(t + 180 * MS, PREFIX, seq, 0))
        run.history += [
            r.Lost(t + 184 * MS, node, "x", name, PREFIX, [seq], b"\0") for node in "ab"
        ]
        run.end(t + 185 * MS, name, "failed", "handover_missed")
        run.history.append(r.Frozen(t + stall_at_ms * MS, "*", "*", t + (stall_at_ms + 2) * MS))
    assert run.found() == found | {"share_denied"}


@pytest.mark.parametrize(
    ("wiped", "reason", "is_found"),
    [("ab", "history_lost", False), ("a", "history_lost", True), ("ab", None, True)],
)
def test_no_pairs_are_owed_to_an_order_that_two_lost_disks_stopped(run, wiped, reason, is_found):
    name = run.submit(SECOND, structs.replace(KEY, pairs=1000, deadline_ms=90_000))
    for node in wiped:
        run.fault("wipe", node, 2, 2.1)
    about = 3 * SECOND, "a", "x", name
    run.history += r.Killed(2 * SECOND, "a", "x"), r.Resumed(*about, 0)
    run.history.append(r.LookedUp(*about, 3 * SECOND, "unconfirmed", reason))
    assert ("standstill" in run.found()) == is_found


def calls_to_audit(orders):
    run = Run()
    for at in range(SECOND, SECOND + orders * 200 * MS, 200 * MS):
        run.sensing_order(at)
        run.key_order(at)
        run.history.append(r.Frozen(at + 100 * MS, "a", "x", at + 101 * MS))
    with cProfile.Profile() as profile:
        run.audit()
    return sum(entry.callcount for entry in profile.getstats())


def test_the_audit_s_work_is_in_proportion_to_a_run_s_length():
    assert calls_to_audit(400) < 4.4 * calls_to_audit(100)


@pytest.mark.parametrize(
    ("stopped_s", "is_cut", "was_offered", "is_excused"),
    [
        (3, True, False, True),
        (1, True, False, False),
        (3, False, False, False),
        (3, True, True, False),
    ],
)
def test_an_order_is_turned_away_only_if_a_cut_hid_it_during_a_long_stop(
    run, stopped_s, is_cut, was_offered, is_excused
):
    name = run.submit(SECOND, structs.replace(KEY, deadline_ms=50_000))
    run.end(4 * SECOND, name, "failed", "not_accepting")
    if not was_offered:
        run.history[:] = [each for each in run.history if getattr(each, "node", "") != "b"]
    run.fault("stop_accepting", "b", 1.1, 1.1 + stopped_s)
    if is_cut:
        run.fault("cut", "a:b", 1, 3)
    assert (run.found() == set()) == is_excused

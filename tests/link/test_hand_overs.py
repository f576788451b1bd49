"""A machine's stalls, as its hand-overs show them."""

import math
from random import Random

import pytest

from entlink.link.hand_overs import HandOvers
from entlink.model.delays import STALL_NS, Stalls
from entlink.model.machine import SHARED_CELLS, Machine
from entlink.model.time import MS, SECOND


def record_of(nodes=40):
    return HandOvers(Machine(1, nodes, [0.0] * SHARED_CELLS))


def anywhere(random):
    return f"n{random.randrange(40)}", f"link{random.randrange(40)}"


def run(record, since, for_s, part, mean_ms=10, where=anywhere, seed=0, has_late_timers=True):
    """A herald is read every millisecond. Returns the time at the end."""
    random = Random(seed)
    for now in range(since, since + round(for_s * SECOND), MS):
        late_ns = STALL_NS + random.expovariate(1 / mean_ms / MS) if random.random() < part else 0
        if late_ns and has_late_timers:
            record.timer_ran_late(int(late_ns), now)
        record.heralded(int(late_ns), *where(random), now)
        if now % (50 * MS) == 0:
            record.review(now)
    return now + MS


@pytest.mark.parametrize(("part", "mean_ms"), [(0.02, 3), (0.02, 20), (0.1, 10)])
def test_it_finds_how_many_stall_for_how_long_and_soon_forgets_a_spell(part, mean_ms):
    for seed in range(3):
        now = run(record := record_of(), SECOND, 20, part, mean_ms, seed=seed)
        for means in 0, 1, 2:
            at_either_end = 2 * part * math.exp(-means)
            found = record.stalls.later_than(STALL_NS + means * mean_ms * MS)
            assert 0.6 < found / at_either_end < 2
        run(record, now, 1, 0)
        assert not record.stalls.part


def test_the_length_for_a_chance_is_the_inverse_of_the_chance_for_a_length():
    stalls = Stalls(0.2, 0.08, 0.02, 0.004, 5e-4, 4e-5)
    for ms in 5, 8, 23, 100:
        assert stalls.exceeded_by(stalls.later_than(ms * MS)) == pytest.approx(ms * MS)
    assert stalls.exceeded_by(0.3) == Stalls().exceeded_by(1e-9) == 0


@pytest.mark.parametrize(
    "where",
    [lambda random: ("n0", anywhere(random)[1]), lambda random: (anywhere(random)[0], "link0")],
    ids=["node", "link"],
)
def test_the_stalls_of_one_node_or_link_are_not_its_machines(where):
    run(record := record_of(), SECOND, 5, 0.3, 30, where)
    assert record.stalls.part < 0.002


@pytest.mark.parametrize("is_one_node", [False, True])
def test_late_timers_of_two_nodes_begin_the_record_with_a_small_guess(is_one_node):
    machine = Machine(1, 40, [0.0] * SHARED_CELLS)
    one = HandOvers(machine)
    for ms in range(1000, 2000, 10):
        (one if is_one_node else HandOvers(machine)).timer_ran_late(5 * MS, ms * MS)
    one.review(2 * SECOND)
    assert one.stalls.part < 0.011 and bool(one.stalls.part) != is_one_node


def test_slow_messages_are_no_stalls():
    run(record := record_of(), SECOND, 5, 0.3, has_late_timers=False)
    assert not record.stalls.part


@pytest.mark.parametrize("links", [1, 2])
def test_a_lone_node_counts_one_links_stalls_only_if_it_has_no_other(links):
    record = record_of(nodes=1)
    record.links = links
    run(record, SECOND, 5, 0.1, where=lambda _: ("n0", "link0"))
    assert (record.stalls.part > 0.05) == (links == 1)


@pytest.mark.parametrize("part", [0, 0.02])
def test_a_slow_application_counts_only_as_far_as_the_nodes_stall(part):
    now = run(record := record_of(), SECOND, 10, part, 30)
    before = record.stalls.later_than(30 * MS)
    for _ in range(10_000):
        record.taken(60 * MS)
    record.review(now)
    assert 1.5 * before <= record.stalls.later_than(30 * MS) <= 5 * before


def test_a_slow_application_cannot_make_brief_stalls_long():
    now = run(record := record_of(), SECOND, 10, 0.05, 1)
    for _ in range(1000):
        record.taken(60 * MS)
    record.review(now)
    assert record.stalls.later_than(50 * MS) < 2e-4


def test_stalls_count_for_more_while_more_orders_fail_than_were_stated():
    now = run(record := record_of(), SECOND, 10, 0.02)
    before = record.stalls.part
    for _ in range(20):
        record.failed()
    record.review(now)
    assert 3 * before < record.stalls.part < 6 * before
    for _ in range(1000):
        record.admitted(0.98)
    record.review(now)
    assert record.stalls.part < 1.5 * before


@pytest.mark.parametrize(("for_s", "is_forgotten"), [(0.3, True), (10, False)])
def test_while_only_timers_are_late_a_burst_fades_sooner_than_a_long_spell(for_s, is_forgotten):
    now = run(record := record_of(), SECOND, for_s, 0.5) + 2 * SECOND
    record.timer_ran_late(40 * MS, now)
    record.review(now)
    assert (record.stalls.part < 0.1) == is_forgotten


def test_each_punctual_hand_over_since_the_last_stall_lowers_the_risk():
    now = run(record := record_of(), SECOND, 0.3, 0.3)
    record.review(now)
    before = record.stalls.part
    for _ in range(2000):
        record.heralded(0, "n0", "link0", now)
    record.review(now)
    assert 0 < record.stalls.part < before / 4


@pytest.mark.parametrize(("every_ms", "is_forgotten"), [(50, True), (1000, False)])
def test_long_stalls_are_over_once_the_timers_miss_several_of_them(every_ms, is_forgotten):
    """One hand-over a second stalls, as nearly all orders are refused. Brief stalls go on."""
    record, random = record_of(), Random(0)
    for now in range(10 * SECOND, 15 * SECOND + 1, every_ms * MS):
        record.timer_ran_late(100 * MS, now)
        if now % SECOND == 0:
            record.heralded(100 * MS, *anywhere(random), now)
    record.review(now)
    assert record.stalls.later_than(50 * MS) > 0.05
    record.timer_ran_late(5 * MS, now := now + SECOND)
    record.review(now)
    assert (not record.stalls.part) == is_forgotten

"""A capacity finds the rate that fills its cores, whatever an order costs."""

from collections import Counter, deque
from heapq import heapreplace
from random import Random
from statistics import fmean

import pytest

from entlink.link.capacity import MACHINE, PROCESS, Capacity
from entlink.model.machine import SHARED_CELLS
from entlink.model.time import MS, SECOND, US

CORES = 8


def machine():
    return Capacity(MACHINE, CORES, [0.0] * SHARED_CELLS)


def timers_wait(capacity, wait_ns):
    capacity.timer_ran(wait_ns // 4, 1 / 30)


def flood(capacity, cost_ns, per_ms, for_ms, lateness=timers_wait, cores=1, note_work=int):
    """Returns how many orders began in each second. They are worked off by so many `cores`."""
    random, work, begun, backlog_ns = Random(1), Counter(), Counter(), 0
    for ms in range(for_ms):
        now, backlog_ns = SECOND + ms * MS, backlog_ns + work.pop(ms, 0)
        done_ns = min(backlog_ns, int(cores * MS))
        backlog_ns -= done_ns
        capacity.watch(now)
        capacity.spend(done_ns, now)
        note_work(done_ns)
        lateness(capacity, int(backlog_ns / cores))
        for _ in range(int(per_ms + random.random())):
            capacity.ask(1, now)
            if capacity.wait_ns(0, now) <= 0:
                capacity.book(1, now)
                capacity.begin()
                begun[ms // 1000] += 1
                for _ in range(8):
                    work[ms + random.randint(1, 60)] += cost_ns // 8
    return [begun[second] for second in range(for_ms // 1000)]


@pytest.mark.parametrize("cost_us", [200, 1000, 3000, 10_000])
@pytest.mark.parametrize("load", [2, 10])
def test_a_flooded_process_is_kept_nearly_full(cost_us, load):
    capacity = Capacity(PROCESS, 1, [0.0] * SHARED_CELLS)
    for begun in flood(capacity, cost_us * US, load * 1000 / cost_us, 4000)[2:]:
        assert 0.8 < begun * cost_us * US / SECOND < 0.97


@pytest.mark.parametrize("cost_us", [500, 1500, 4000])
@pytest.mark.parametrize("usable", [0.35, 0.7])
def test_a_machine_learns_how_much_of_it_the_nodes_can_have(cost_us, usable):
    def lateness(capacity, wait_ns):
        capacity.timer_ran(100 * US + wait_ns, 1 / 30)

    most = usable * CORES * SECOND / (cost_us * US)
    begun = flood(machine(), cost_us * US, 3 * most / 1000, 5000, lateness, usable * CORES)
    assert 0.75 < sum(begun[2:]) / 3 / most < 1


@pytest.mark.parametrize(("misses_per_s", "least_us", "most_us"), [(0, 1250, 1500), (20, 550, 800)])
def test_a_machine_that_misses_hand_overs_is_full_at_less_lateness(misses_per_s, least_us, most_us):
    capacity, waits_ns, used = machine(), [], deque([0], maxlen=100)

    def lateness(capacity, _):
        if len(waits_ns) * misses_per_s % 1000 < misses_per_s:
            capacity.missed()
        share = sum(used) / len(used) / MS / CORES
        waits_ns.append(int(MS * share / (1.01 - share)))  # as in a queue
        capacity.timer_ran(waits_ns[-1], 1 / 30)

    flood(capacity, 2 * MS, 8, 10_000, lateness, CORES, used.append)
    assert least_us < fmean(waits_ns[-3000:]) / US < most_us


def test_lateness_that_the_nodes_do_not_cause_holds_no_order_up():
    def lateness(capacity, _):
        capacity.timer_ran(5 * MS, 0.25)

    assert flood(machine(), MS, 1, 3000, lateness, CORES)[1:] == [1000, 1000]


def test_a_large_machine_whose_cores_are_slow_admits_no_more_than_they_can_do():
    capacity = Capacity(MACHINE, 32, [0.0] * SHARED_CELLS)
    ends = flood(capacity, 16 * MS, 8, 4000, cores=16)
    assert 400 < sum(ends[2:]) / 2 < 1000


def test_a_process_that_was_paused_within_a_call_does_not_end_the_gap():
    capacity, now = machine(), 1500 * MS
    flood(capacity, 5 * MS, 20, 500, cores=CORES)
    gap_ns = capacity.pace(now)[0]
    capacity.spend(MS, now - 400 * MS)
    capacity.ask(1, now - 400 * MS)
    assert capacity.pace(now)[0] > gap_ns / 2 > SECOND


def test_a_gap_is_gone_soon_after_the_other_work_that_caused_it():
    capacity, gaps = Capacity(PROCESS, 1, [0.0] * SHARED_CELLS), [0]
    for ms in range(1600):
        capacity.watch(now := SECOND + ms * MS)
        capacity.spend(MS if ms < 1000 else MS // 10, now)
        gaps.append(capacity.pace(now)[0])
        if ms < 1000 or ms % 25 == 0:
            capacity.ask(1, now)
            if capacity.wait_ns(0, now) <= 0:
                capacity.book(1, now)
                capacity.begin()
    assert gaps[1000] > SECOND // 2 and gaps[-1] == 0


@pytest.mark.parametrize("flows", [3, 300, 3000])
@pytest.mark.parametrize("gaps", [0.1, 1, 2, 20])
def test_flows_that_keep_to_their_turns_come_back_at_the_pace_of_the_cores(flows, gaps):
    """Nothing is spent, so an order has the guessed cost of 2.5 ms."""
    capacity, random, came = Capacity(PROCESS, 1, [0.0] * SHARED_CELLS), Random(1), Counter()
    due = sorted(SECOND + random.randrange(SECOND // 2) for _ in range(flows))
    while (now := due[0]) < 21 * SECOND:
        capacity.watch(now)
        capacity.ask(gaps, now)
        heapreplace(due, now + int(gaps * capacity.pace(now)[0]) + random.randrange(2 * MS))
        came[now // SECOND] += 1
    assert all(340 < came[second] < 420 for second in range(4, 21))


@pytest.mark.parametrize("is_excused", [False, True])
def test_the_work_of_a_restart_is_not_taken_for_the_cost_of_orders(is_excused):
    capacity = Capacity(PROCESS, 1, [0.0] * SHARED_CELLS)
    capacity.excuse(SECOND * is_excused)
    for now in range(700 * MS, SECOND, MS):
        capacity.watch(now)
        capacity.spend(MS, now)
        capacity.timer_ran(5 * MS, 1 / 30)
    assert (capacity.wait_ns(20, SECOND) < 50 * MS) == is_excused
    begun = flood(capacity, 5 * MS, 2, 3000)  # A real overload is still seen afterwards.
    assert 160 < begun[2] < 194


@pytest.mark.parametrize("given", [0.4, 0.6, 0.8])
def test_a_process_whose_host_withholds_time_keeps_its_orders_in_proportion(given):
    def lateness(capacity, wait_ns):
        assert wait_ns < 400 * MS  # The first guess admits too many, but no backlog lasts.
        capacity.timer_ran(3 * MS + wait_ns // 4, 1 / 30)

    capacity = Capacity(PROCESS, 1, [0.0] * SHARED_CELLS)
    for begun in flood(capacity, 2 * MS, 1, 10_000, lateness, given)[6:]:
        assert 0.65 < begun * 2 * MS / SECOND / given < 1.05


@pytest.mark.parametrize("idle_ms", [300, 900])
def test_the_idle_time_before_a_flood_does_not_make_its_orders_seem_cheap(idle_ms):
    capacity = Capacity(PROCESS, 1, [0.0] * SHARED_CELLS)
    capacity.watch(SECOND - idle_ms * MS)
    for _ in range(12):
        capacity.ask(1, SECOND - MS)
        capacity.begin()
    capacity.spend(24 * MS, SECOND)
    hundred_orders_ns = capacity.wait_ns(100, SECOND) - capacity.wait_ns(0, SECOND)
    assert hundred_orders_ns > 180 * MS


def test_a_burst_of_other_work_leaves_no_hole_one_gap_later():
    """The orders of 1,200 flows take 8 ms each. Other work takes three cores for 0.7 s."""
    capacity, begun = machine(), Counter()
    due = [SECOND + flow * MS // 2 for flow in range(1200)]
    for now in range(SECOND, 13 * SECOND, MS):
        capacity.watch(now)
        capacity.timer_ran(MACHINE.late_ns, 0.1)
        capacity.spend(3 * MS * (7000 * MS < now < 7700 * MS), now)
        while due[0] <= now:
            capacity.ask(1, now)
            heapreplace(due, now + max(capacity.pace(now)[0], 50 * MS))
            if capacity.wait_ns(0, now) <= 0:
                capacity.book(1, now)
                capacity.begin()
                capacity.spend(8 * MS, now)
                begun[now // (SECOND // 2)] += 1
    assert min(begun[half] for half in range(16, 26)) > 0.8 * begun[13] > 190


def test_what_was_booked_at_an_old_overload_s_price_shrinks_with_that_price():
    capacity = Capacity(PROCESS, 1, [0.0] * SHARED_CELLS)
    for now in range(SECOND, 4 * SECOND, 20 * MS):
        capacity.watch(now)
        capacity.ask(1, now)
        capacity.begin()
        capacity.spend(20 * MS, now)
    later = 7 * SECOND
    assert capacity.wait_ns(1, later) - capacity.wait_ns(0, later) > 15 * MS
    for _ in range(6):
        capacity.book(1, later)
    assert capacity.wait_ns(0, later) < 0

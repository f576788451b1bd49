"""A machine's stalls, as its nodes' timers show them."""

from random import Random

import pytest

from entlink.link.load import Load
from entlink.link.stalls import StallMeter
from entlink.model.delays import STALL_NS
from entlink.model.machine import SHARED_CELLS, Machine
from entlink.model.time import MS, SECOND
from entlink.wire.records import Ticket
from tests.support.virtual import ONE_PAIR


def meters_of(nodes):
    machine = Machine(1, nodes, [0.0] * SHARED_CELLS)
    return [StallMeter(machine) for _ in range(nodes)]


def run(meters, random, since, for_s, part, mean_ns):
    """One of the nodes has a timer every 2 ms. Returns the time at the end."""
    for now in range(since, since + for_s * SECOND, 2 * MS):
        late_ns = STALL_NS + random.expovariate(1 / mean_ns) if random.random() < part else 0
        meter = random.choice(meters)
        meter.timer_ran(int(late_ns), SECOND, now)
        if now % (100 * MS) == 0:
            for each in meters[:3]:
                each.review(now)
    return now + 2 * MS


@pytest.mark.parametrize(("part", "mean_ms"), [(0.02, 3), (0.02, 20), (0.05, 10)])
def test_it_finds_how_often_and_how_long_they_are_and_soon_forgets_a_spell(part, mean_ms):
    for seed in range(3):
        meters, random = meters_of(40), Random(seed)
        now = run(meters, random, SECOND, 20, part, mean_ms * MS)
        assert meters[0].stalls.part == pytest.approx(1 - (1 - part) ** 4, rel=0.5)
        assert meters[0].stalls.mean_ns == pytest.approx(mean_ms * MS, rel=0.5)
        run(meters, random, now, 2, 0, MS)
        assert not meters[0].stalls.part


def test_one_nodes_stalls_are_not_its_machines():
    meters = meters_of(40)
    now = run(meters[-1:], Random(1), SECOND, 5, 0.3, 10 * MS)
    assert not meters[0].review(now)


def test_the_time_since_the_last_stall_counts_too():
    meters, now = meters_of(40), SECOND
    for meter in meters[:5]:
        now = run(meters, Random(0), now, 1, 0, MS)
        meter.timer_ran(20 * MS, SECOND, now)
    meters[0].review(now)
    first = meters[0].stalls.part
    run(meters, Random(0), now, 8, 0, MS)
    assert 0 < meters[0].stalls.part < first / 2


@pytest.mark.parametrize("have_served", [False, True])
def test_nodes_that_start_together_are_no_spell_of_stalls(have_served):
    machine = Machine(1, 10, [0.0] * SHARED_CELLS)
    ticket = Ticket("a/app/1", "app", ONE_PAIR, (), 1.0)
    loads, now = [Load() for _ in range(machine.nodes)], SECOND
    for load in loads:
        load.share(machine)
        if have_served:
            load.order_came(ticket, True, now)
    for load in loads:
        for late_ms in 9, *[0] * 20:
            load.timer_ran(late_ms * MS, now := now + 10 * MS)
    loads[0].order_came(ticket, True, now)
    assert bool(loads[0].strain.stalls.part) == have_served

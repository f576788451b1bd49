"""What a node's load makes of orders and timers, on a clock and a stopwatch that the test moves."""

import pytest

from entlink.link.capacity import Capacity
from entlink.link.load import Load
from entlink.model.machine import SHARED_CELLS, Machine
from entlink.model.time import MS, SECOND, US
from entlink.wire.records import Ticket
from tests.support.virtual import ONE_PAIR


@pytest.mark.parametrize(("orders", "has_gap"), [(100, False), (400, True)])
def test_one_burst_on_an_idle_node_only_waits_in_line_but_a_flood_meets_a_gap(orders, has_gap):
    load, now, spent_ns = Load(), 100 * SECOND, MS
    load.cpu_ns = lambda: spent_ns
    for _ in range(3):
        now, spent_ns, gaps = now + 3 * SECOND, spent_ns + 30 * MS, []
        for _ in range(orders):
            now, spent_ns = now + 400 * US, spent_ns + 100 * US
            if load.order_came(Ticket("a/app/1", "app", ONE_PAIR, (), 1), True, now) <= 0:
                load.book(True, now)
            gaps.append(load.strain.gap_ns)
        assert any(gaps) == has_gap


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
        for late_ms in 9, 0, 0:
            load.timer_ran(late_ms * MS, now := now + 10 * MS)
    loads[0].order_came(ticket, True, now)
    assert bool(loads[0].strain.stalls.part) == have_served


@pytest.mark.parametrize("has_stalled", [False, True])
def test_only_an_order_that_a_stall_has_failed_tightens_the_pace(monkeypatch, has_stalled):
    load, told = Load(), set()
    load.share(Machine(0.5, 10, [0.0] * SHARED_CELLS))
    monkeypatch.setattr(Capacity, "missed", lambda capacity: told.add(capacity))
    load.order_failed(has_stalled=has_stalled)
    assert len(told) == 2 * has_stalled  # those of the process and of the machine

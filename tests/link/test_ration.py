"""A gap gives each flow the same part of the CPU time, whatever kind of order it places."""

from random import Random

import pytest

from entlink.link.load import Load
from entlink.link.ration import Ration
from entlink.model.machine import SHARED_CELLS, Machine
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.wire.peer_messages import Strain
from entlink.wire.records import Ticket
from tests.support.virtual import ONE_PAIR, SENSING

GAP_NS = 100 * MS
MEASURED = Terms("measure", 100, 0.9, 10_000)


def let_through(times, *kinds):
    """Returns the terms of one flow's orders that pass. Each is of a random one of the `kinds`."""
    ration, random, passed = Ration(Load(), None), Random(1), []
    for number, now in enumerate(times):
        ration.peer_says(Strain(GAP_NS, MS), now)
        ticket = Ticket(f"a/app/{number}", "app", random.choice(kinds), (), 1)
        if not ration.objection(ticket, now):
            passed.append(ticket.terms)
    return passed


@pytest.mark.parametrize(
    ("terms", "gaps"),
    [
        (ONE_PAIR, 1),
        (SENSING, 1),
        (Terms("keep", 5, 0.9, 200), 1.5),
        (Terms("keep", 500, 0.9, 10_000), 2),
        (MEASURED, 2),
        (Terms.standing(4, 0.9, 100, 20), 2),
    ],
)
def test_an_order_takes_as_many_gaps_as_it_makes_work(terms, gaps):
    flood = range(SECOND, SECOND + 300 * GAP_NS, 10 * MS)
    assert len(let_through(flood, terms)) == pytest.approx(300 / gaps, rel=0.05)


def test_a_flow_of_dear_orders_that_keeps_to_its_share_loses_none():
    times = range(SECOND, 20 * SECOND, 2 * GAP_NS)
    assert len(let_through(times, MEASURED)) == len(times)


def test_a_flows_cheap_orders_do_not_shut_out_its_dear_ones():
    passed = let_through(range(SECOND, SECOND + 600 * GAP_NS, 10 * MS), ONE_PAIR, MEASURED)
    assert passed.count(MEASURED) == pytest.approx(200, rel=0.15)
    assert passed.count(ONE_PAIR) == pytest.approx(200, rel=0.15)


def test_a_flow_that_is_put_off_with_turns_to_spare_is_not_told_to_retry_in_the_past():
    load, ticket = Load(), Ticket("a/app/1", "app", ONE_PAIR, (), 1)
    load.cpu_ns = lambda: 1
    ration = Ration(load, None)
    ration.peer_says(Strain(SECOND, MS), SECOND)
    ration.objection(ticket, SECOND)
    for _ in range(100):
        load.book(True, 10 * SECOND)
    assert ration.objection(ticket, 10 * SECOND).retry_after_ms > 0


@pytest.mark.parametrize(
    ("cores", "orders_ahead", "deadline_ms", "waits"),
    [(16, 10, 200, True), (16, 70, 200, False), (16, 70, 2000, True), (1, 12, 200, True)],
)
def test_a_modest_flow_joins_no_standing_line_that_would_take_much_of_its_deadline(
    cores, orders_ahead, deadline_ms, waits
):
    load, ticket = Load(), Ticket("a/app/1", "app", Terms("keep", 8, 0.9, deadline_ms), (), 1)
    load.cpu_ns = lambda: 1
    neighbour, machine = Load(), Machine(cores / 200, 200, [0.0] * SHARED_CELLS)
    neighbour.cpu_ns = load.cpu_ns
    for each in load, neighbour:
        each.share(machine)
    ration = Ration(load, None)
    ration.peer_says(Strain(GAP_NS, MS), SECOND)
    assert not ration.objection(ticket, SECOND)
    for _ in range(orders_ahead):
        neighbour.book(True, 10 * SECOND)
    assert (ration.objection(ticket, 10 * SECOND) is None) == waits

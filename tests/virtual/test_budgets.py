"""What each kind of order may cost. benchmarks/order_cost.py shows where it goes.

Each end syncs an order before anyone is told its outcome. Without a ticket, it also does so first.
"""

import sys

import pytest

from benchmarks.order_cost import each_order, each_set

BUDGETS = {  # bytecodes of the service, and of the simulator; wake-ups; datagrams; syncs
    "set": (30_790, 3_700, 22, 27.5, 2.1),
    "one by one": (33_390, 4_550, 25, 31.5, 2.1),
    "single": (29_540, 2_300, 20.5, 26, 2.1),
    "own ID": (33_090, 3_750, 24.5, 28, 4.1),
    "measured": (62_890, 8_750, 40.5, 36.5, 8.5),
    "refused": (5_130, 100, 2, 2, 0),
}
"""The datagrams include second copies, and the wake-ups a node's second pass after a sync."""


@pytest.mark.parametrize("kind", BUDGETS)
def test_an_order_keeps_to_its_budget(kind):
    service, simulator, wake_ups, datagrams, syncs = BUDGETS[kind]
    cost = each_order(kind)
    assert cost["node turns"] + cost["station turns"] <= wake_ups
    assert cost["datagrams"] <= datagrams
    assert cost["syncs"] <= syncs
    slack = 1 if sys.version_info < (3, 12) else 1.15  # Each version has its own bytecodes.
    assert 0 < cost["service"] <= service * slack
    assert cost["simulator"] <= simulator * slack


def test_a_standing_order_s_set_costs_far_less_than_a_single_order_s():
    standing, single = each_set(is_standing=True), each_set(is_standing=False)
    for name in ("service", "node turns", "syncs", "datagrams"):
        assert 0 < standing[name] < 0.7 * single[name]

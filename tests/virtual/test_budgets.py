"""What each kind of order may cost. benchmarks/order_cost.py shows where it goes.

An order is synced twice at each end: when it is admitted, and before anyone is told its outcome.
"""

import sys

import pytest

from benchmarks.order_cost import KINDS, each_order, each_set

BUDGETS = {  # bytecodes of the service, and of the simulator; wake-ups; syncs
    "set": (45_500, 8_000, 31, 4.1),
    "one by one": (50_000, 11_000, 33, 4.1),
    "single": (43_000, 7_000, 30, 4.1),
    "measured": (67_000, 22_000, 58, 8.5),
    "refused": (4_600, 100, 2, 0),
}
"""A stored order's include the device's answer to each `Keep`: 2 wake-ups and 2,500 bytecodes."""


@pytest.mark.parametrize("kind", KINDS)
def test_an_order_keeps_to_its_budget(kind):
    service, simulator, wake_ups, syncs = BUDGETS[kind]
    cost = each_order(KINDS[kind])
    assert cost["node turns"] + cost["station turns"] <= wake_ups
    assert cost["syncs"] <= syncs
    slack = 1 if sys.version_info < (3, 12) else 1.15  # Each version has its own bytecodes.
    assert 0 < cost["service"] <= service * slack
    assert cost["simulator"] <= simulator * slack


def test_a_standing_order_s_set_costs_far_less_than_a_single_order_s():
    standing, single = each_set(is_standing=True), each_set(is_standing=False)
    for name in ("service", "node turns", "syncs", "datagrams"):
        assert 0 < standing[name] < 0.7 * single[name]

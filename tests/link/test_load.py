"""When a node's load sets a gap between orders, on a clock and a stopwatch that the test moves."""

import pytest

from entlink.link.load import Load
from entlink.model.time import MS, SECOND, US


@pytest.mark.parametrize(("orders", "has_gap"), [(100, False), (400, True)])
def test_one_burst_on_an_idle_node_only_waits_in_line_but_a_flood_meets_a_gap(orders, has_gap):
    load, now, spent_ns = Load(), 100 * SECOND, MS
    load.cpu_ns = lambda: spent_ns
    for _ in range(3):
        now, spent_ns, gaps = now + 3 * SECOND, spent_ns + 30 * MS, []
        for _ in range(orders):
            now, spent_ns = now + 400 * US, spent_ns + 100 * US
            load.order_came("a/app", 1.0, True, now)
            gaps.append(load.strain.gap_ns)
        assert any(gaps) == has_gap

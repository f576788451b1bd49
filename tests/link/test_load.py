"""When a node's load sets a gap between orders, on a clock and a stopwatch that the test moves."""

import pytest

from entlink.link.load import Load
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

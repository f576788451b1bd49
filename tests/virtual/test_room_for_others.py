"""An order is refused for another application's sake only where that helps."""

import pytest
from msgspec.structs import replace

from entlink.model.orders import Terms
from tests.support.virtual import SENSING
from tests.virtual.test_workloads import Request, Run, traffic

HELD = replace(SENSING, hold_ms=50)


@pytest.mark.parametrize("deadline_ms", [60, 95])
def test_one_tight_order_does_not_empty_an_overloaded_link(deadline_ms):
    tight = Request(3, "tight", replace(SENSING, deadline_ms=deadline_ms))
    run = Run([tight, *traffic(10, flood=(HELD, 30))], 10)
    assert run.fulfilled("flood", after_s=4) > 6 * 9


def test_one_refused_order_does_not_shut_out_a_light_holder():
    holds = [Request(2 * n, "holder", Terms("keep", 1, 0.9, 1000, False, 1000)) for n in range(10)]
    run = Run([*holds, Request(3, "tight", replace(SENSING, deadline_ms=60))], 20)
    assert run.orders("tight")[0].declined
    assert run.share_fulfilled("holder") == 1


def test_an_application_that_orders_in_bursts_is_expected_back():
    bursts = [Request(8 * n + at_s, "rare", SENSING) for n in range(5) for at_s in (0, 0.3)]
    run = Run(bursts + traffic(34, flood=(replace(SENSING, deadline_ms=2000), 40)), 34)
    assert run.share_fulfilled("rare", after_s=8) > 0.7

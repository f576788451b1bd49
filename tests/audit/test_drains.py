"""A drain excuses the failure only of an order that it may hold up."""

import pytest
from msgspec import structs

from entlink.lab.audit.evidence.links import MS, SECOND
from tests.support.histories import KEY


@pytest.mark.parametrize(
    ("mode", "deadline_ms", "drained_s", "is_found"),
    [
        ("measure", 6000, 9, False),
        ("measure", 6000, 0.1, True),
        ("measure", 5000, 9, True),
        ("keep", 6000, 9, True),
    ],
)
def test_orders_that_fail_in_a_drain(run, mode, deadline_ms, drained_s, is_found):
    for _ in range(4):
        name = run.submit(SECOND, structs.replace(KEY, mode=mode, deadline_ms=deadline_ms))
        run.end(SECOND + (deadline_ms - 1) * MS, name, "failed", "deadline")
    run.fault("drain_link", "a:b", 1.1, 1.1 + drained_s)
    assert ("chances_overstated" in run.found()) == is_found

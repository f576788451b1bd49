"""When a node doubts a client's clock."""

import pytest

from entlink.model.time import MS, SECOND, US
from entlink.wire.client_clock import ClientClock


@pytest.mark.parametrize(
    ("gap_ns", "can_wait", "is_doubted"),
    [(300 * US, True, False), (300 * US, False, True), (SECOND, True, True)],
)
def test_a_line_that_came_with_a_release_is_no_reason_for_a_ping(gap_ns, can_wait, is_doubted):
    clock = ClientClock()
    assert not clock.heard(SECOND, SECOND, can_wait=False)
    assert clock.heard(SECOND - 6 * MS, SECOND + gap_ns, can_wait) == is_doubted

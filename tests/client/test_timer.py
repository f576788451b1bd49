"""How late the client's timer fires, by the rounding of asyncio's selector and then of epoll."""

import math

from entlink.client.connection import sleep_s
from entlink.model.time import MS, US


def test_rounding_makes_a_timer_at_most_a_millisecond_late():
    for wait_ns in range(50 * US, 3000 * MS, 370 * US):
        left_ns = wait_ns
        while left_ns > 0:
            selector_s = math.ceil(sleep_s(left_ns) * 1e3) * 1e-3
            left_ns -= math.ceil(selector_s * 1e3) * MS
        assert -left_ns <= MS

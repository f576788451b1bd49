"""A hub still admits orders for a receiver whose hang-up it has not read. It is a known issue."""

import pytest

from entlink.runtime.workers import streams
from tests.runtime.test_worker_streams import home
from tests.support.open_bugs import fails_if

__all__ = ["home"]


@pytest.mark.usefixtures("closed_sockets")
@fails_if("is_past_the_limit", "its application's limit holds a closed client up too")
def test_a_home_notices_a_hang_up_however_much_waits(home, is_past_the_limit):
    client, lane, _ = home.with_lane()
    waiting = 4 * streams.MAX_LANE_BYTES + streams.MAX_APPLICATION_BYTES * is_past_the_limit
    home.listener.write(lane, bytes(waiting))
    client.close()
    for _ in range(20):
        home.turn()
    assert home.closed

"""A client hangs up while a full lane holds it up. This is a known issue."""

import pytest

from entlink.runtime.workers import streams
from tests.runtime.test_worker_streams import home
from tests.support.open_bugs import fails_if

__all__ = ["home"]

pytestmark = pytest.mark.usefixtures("closed_sockets")


@fails_if("is_held_up", "a hang-up is ignored until the lane is empty")
def test_a_home_notices_that_its_client_has_hung_up(home, is_held_up):
    client, lane, _ = home.with_lane()
    home.listener.write(lane, bytes(4 * streams.MAX_LANE_BYTES if is_held_up else 1))
    client.close()
    for _ in range(20):
        home.turn()
    assert home.closed == [*home.lanes]

"""A client hangs up while a full lane holds it up."""

import pytest

from entlink.runtime.workers import streams
from tests.runtime.test_worker_streams import home

__all__ = ["home"]

pytestmark = pytest.mark.usefixtures("closed_sockets")


@pytest.mark.parametrize("is_held_up", [False, True])
def test_a_home_notices_that_its_client_has_hung_up(home, is_held_up):
    client, lane, _ = home.with_lane()
    home.listener.write(lane, bytes(4 * streams.MAX_LANE_BYTES if is_held_up else 1))
    client.close()
    for _ in range(20):
        home.turn()
    assert home.closed == [*home.lanes]


def test_hanging_up_gets_no_client_past_its_applications_limit(home):
    client, lane, _ = home.with_lane()
    home.listener.write(lane, bytes(streams.MAX_APPLICATION_BYTES + 4 * streams.MAX_LANE_BYTES))
    client.close()
    for _ in range(20):
        home.turn()
    assert not home.closed

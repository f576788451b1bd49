"""Where a drain still falls short."""

import pytest

from entlink.model.orders import Reason
from entlink.virtual.cluster import Cluster
from entlink.wire import client_messages as wire
from tests.support.virtual import link

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_a_follower_reports_that_its_lead_is_draining():
    cluster = Cluster([link()])
    cluster.operator("a").ask(wire.Drain, draining=True)
    cluster.run(2)
    assert cluster.inspect("b").links[0].trouble is Reason.DRAINING

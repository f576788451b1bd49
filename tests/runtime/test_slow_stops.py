"""A planned stop waits for a slow disk, as a kill would leave tickets in doubt."""

import pytest

from entlink import Client
from entlink.cli import main
from entlink.runtime.faults import Fault
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.control import STOP_GRACE_S


@pytest.mark.parametrize("stopper", ["supervisor", "command"])
def test_a_node_whose_last_sync_outlasts_the_grace_is_not_killed(cluster, stopper):
    slow = Fault(0, "disk_slow", "b", 600, 1000 * (STOP_GRACE_S + 1))
    cluster.supervisor.set_faults([slow], now_ns())
    with Client(cluster.credential("b", "bob")) as bob:
        bob.links()  # The node has now read the schedule.
    if stopper == "command":
        assert main(["stop", "b", "--now", "--dir", str(cluster.layout.directory)]) == 0
    else:
        cluster.supervisor.stop("b")
    assert cluster.layout.clean_stop("b", cluster.layout.node_disk("b")).exists()

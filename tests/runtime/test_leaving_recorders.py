"""A recorder that is down may have the only copy of the bills."""

import shutil

from tests.runtime.test_recorder import FIRST, PAIR, SECOND, assert_stored
from tests.support.cluster import eventually
from tests.support.commands import command
from tests.support.traffic import assert_serves


def test_a_recorder_that_is_down_stays_until_its_twin_has_filled_itself(make_cluster, capsys):
    cluster = make_cluster(PAIR)
    layout, supervisor = cluster.layout, cluster.supervisor
    assert_serves(layout)
    assert_stored(layout, 1)
    supervisor.kill(SECOND)
    supervisor.kill(FIRST)
    shutil.rmtree(layout.store_file(FIRST).parent)
    supervisor.start(FIRST)
    assert_stored(layout, 1, [FIRST])
    assert command(layout, "recorder", "remove", SECOND) == 2
    assert command(layout, "move", SECOND, "--to", "127.0.0.2") == 2
    assert capsys.readouterr().err.count(f"known to have the bills of {SECOND}") == 2
    supervisor.start(SECOND)
    eventually(lambda: command(layout, "recorder", "remove", SECOND) == 0)

"""Figures that lose their counts too. Those that fail are limits, as nothing is left to tell."""

import pytest

from entlink.lab.virtual.bills import bill, proof_of
from entlink.wire.queries import GetLevels
from tests.support.answers import TOO_GOOD
from tests.support.bills import DAY_NS, agreed, fulfil, recorded_cluster, step_clocks
from tests.support.disks import ENDS
from tests.support.open_bugs import fails_if
from tests.virtual.test_archive_copy import end_of
from tests.virtual.test_usage_proofs import restart_both, unsupervised


def assert_whole_or_in_doubt(cluster, orders):
    found = bill(cluster)
    billed = sum(row.fulfilled for row in found.rows)
    assert billed == orders or found.links["a:b"].state != "complete"


def lose_every_copy(*, station_restarts, are_hosts_new):
    cluster = recorded_cluster()
    fulfil(cluster, 2)
    agreed(cluster)
    (recorder,) = cluster.recorders
    recorder.kill()
    recorder.replace_store()
    if station_restarts:
        cluster.inject("kill_station", "a:b", for_s=0.1)
    for node in cluster.nodes.values():
        node.has_run = not are_hosts_new
    restart_both(cluster, "wipe", "wipe")
    cluster.run(2)
    recorder.revive()
    cluster.run(0.5)
    fulfil(cluster)
    return cluster


@pytest.mark.parametrize("station_restarts", [False, True])
def test_a_bill_shows_that_both_disks_were_lost(station_restarts):
    cluster = lose_every_copy(station_restarts=station_restarts, are_hosts_new=False)
    assert_whole_or_in_doubt(cluster, 3)


@fails_if("station_restarts", "the link is then a new one in every way")
def test_a_bill_shows_that_both_hosts_were_set_up_again(station_restarts):
    cluster = lose_every_copy(station_restarts=station_restarts, are_hosts_new=True)
    assert_whole_or_in_doubt(cluster, 3)


@fails_if("station_restarts", "a machine's snapshot has the note of its clean stop")
def test_a_bill_shows_that_both_machines_went_back_to_a_clean_stop(station_restarts):
    cluster = unsupervised()
    fulfil(cluster)
    agreed(cluster)
    step_clocks(cluster, DAY_NS)  # Another rule doubts any loss in a link's first hour.
    cluster.run(8)
    restart_both(cluster, "restart", "restart")
    machines = {node: (node.disk.snapshot(), node._last_mark) for node in cluster.nodes.values()}
    cluster.recorders[0].kill()
    cluster.run(2)
    fulfil(cluster)
    cluster.run(5)
    restart_both(cluster, "restart", "restart")
    for node, (disk, node._last_mark) in machines.items():
        node.disk.restore(disk)
    if station_restarts:
        cluster.inject("kill_station", "a:b", for_s=0.1)
    cluster.run(2)
    cluster.recorders[0].revive()
    assert_whole_or_in_doubt(cluster, 2)


@ENDS
@fails_if("is_unheard", "nobody else has heard of the refusal")
def test_levels_show_that_a_disk_was_lost_with_a_refusal(is_unheard, requester, receiver):
    cluster = recorded_cluster()
    fulfil(cluster)
    agreed(cluster)
    (recorder,) = cluster.recorders
    recorder.kill()
    cluster.run(10)
    cluster.app(requester).order(receiver, TOO_GOOD)
    cluster.run(0.1 if is_unheard else 7)
    cluster.inject("wipe", requester, for_s=0.1)
    cluster.run(1)
    recorder.revive()
    cluster.run(1)
    levels = recorder.ask(GetLevels(), proof_of(cluster)).levels
    assert any(level.refused == 1 or level.state != "complete" for level in levels)


@ENDS
def test_an_idle_link_s_peer_hears_of_a_refusal_within_seconds(requester, receiver):
    cluster = recorded_cluster()
    cluster.run(20)
    cluster.app(requester).order(receiver, TOO_GOOD)
    cluster.run(7)
    counts = end_of(cluster, receiver).book.counting.counts
    assert sum(counts.refused.values()) == 1

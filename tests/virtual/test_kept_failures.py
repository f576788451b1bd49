"""A station that keeps running forgets no failure that old disks could undo."""

import random

import pytest

from entlink.client.stream import Cursor
from entlink.lab.virtual.cluster import Cluster
from entlink.model.milestones import MAX_LINEAGES, Topic, beyond, joined
from tests.support.disks import acknowledged, copy_disks, restart
from tests.support.virtual import key, link, run_to_end
from tests.virtual.test_open_outcomes import restart_applications


def fail_others(cluster):
    for _ in range(2):
        cluster.app("a").cancel(acknowledged(cluster, "a", "b", key(3000)))
    cluster.run(0.5)


def test_a_failed_order_is_not_revived_after_any_number_of_others():
    cluster = Cluster([link()], seed=1)
    order, app = acknowledged(cluster, "a", "b", key(3000)), cluster.app("a")
    cluster.run(0.1)
    disks = copy_disks(cluster)
    app.cancel(order)
    run_to_end(cluster, order)
    fail_others(cluster)
    restart_applications(cluster)
    restart(cluster, disks)
    cluster.run(1)
    heir = app.session.resume(Cursor(order.name, "b"), app.now())
    app.nudge()
    assert run_to_end(cluster, heir) == ["unconfirmed: history_lost"]


def test_a_fulfilled_order_among_merged_failures_is_never_called_failed():
    cluster = Cluster([link()], seed=1)
    fail_others(cluster)
    order, app = acknowledged(cluster, "a", "b", key(3000)), cluster.app("a")
    cluster.run(0.1)
    disks = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(0.5)
    fail_others(cluster)
    restart_applications(cluster)
    restart(cluster, disks)
    cluster.run(1)
    heir = app.session.resume(Cursor(order.name, "b"), app.now())
    app.nudge()
    assert run_to_end(cluster, heir) == ["unconfirmed: history_lost"]


def test_an_order_among_merged_failures_survives_a_restart_of_both_nodes():
    cluster = Cluster([link()], seed=1)
    fail_others(cluster)
    order = acknowledged(cluster, "a", "b", key(3000))
    fail_others(cluster)
    assert not order.is_over
    cluster.inject("kill", "*", for_s=0.1)
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_a_range_of_a_lost_history_stops_no_order_of_the_next():
    cluster = Cluster([link()], seed=1)
    fail_others(cluster)
    disks = copy_disks(cluster)
    for _ in range(4):
        cluster.inject("kill", "b", for_s=0.1)
        cluster.run(1)
    fail_others(cluster)
    restart(cluster, disks)
    cluster.run(1)
    order = acknowledged(cluster, "a", "b", key(3000))
    cluster.run(0.1)
    restart(cluster, copy_disks(cluster))
    assert run_to_end(cluster, order) == ["fulfilled"]


@pytest.mark.parametrize("seed", range(5))
def test_a_witness_is_ahead_exactly_if_it_has_later_news_after_any_number_of_restarts(seed):
    rng, disks, copies = random.Random(seed), {}, []
    for ms in range(1, 200):
        lineage = ms // 3
        disks = joined(disks, {(rng.choice((Topic.OUTCOMES, Topic.WINDOWS)), lineage): ms})
        assert not any(beyond(copy, disks, topic) for copy in copies for topic in Topic)
        assert all(any(beyond(disks, copy, topic) for topic in Topic) for copy in copies)
        assert len(disks) <= 2 * MAX_LINEAGES
        copies.append(disks)

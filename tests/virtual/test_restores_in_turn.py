"""Whatever the order of two restores, and whatever runs meanwhile, a backup's orders come back."""

from random import Random

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged, copy_disks, restart
from tests.support.raw_client import RawClient
from tests.support.virtual import key, link
from tests.virtual.test_restores import IN_TURN, lose_both_disks, lose_history, restore

STANDING = Terms.standing(1, 0.8, 300, 1000, confidence=0.5)
ONE_BY_ONE = Terms("keep", 2000, 0.8, 60_000, hold_ms=1)
KINDS = {"standing": STANDING, "one by one": ONE_BY_ONE, "measured": key(10_000, 300_000)}


def look_up(cluster, node, order):
    return cluster.operator(node).ask(wire.LookUp, order=order.name)


def record_of(cluster, node, order):
    return cluster.nodes[node].node.links.get("a:b").end.book.find(order.name).record


@IN_TURN
@pytest.mark.parametrize("kind", KINDS)
def test_running_ends_keep_an_order_with_an_open_grant_or_no_pairs(turns, kind):
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, "a", "b", KINDS[kind])
    cluster.run(0.01)
    backups, record = copy_disks(cluster), record_of(cluster, "a", order)
    assert record.grant or not record.committed
    lose_both_disks(cluster)
    for node in turns:
        restore(cluster, backups, node)
        for end in "ab":
            assert record_of(cluster, end, order).failure == "history_lost"
            assert look_up(cluster, end, order).terms == order.terms


@IN_TURN
@pytest.mark.parametrize("is_station_restarted", [False, True])
def test_a_running_end_never_says_that_a_backups_grant_was_unused(turns, is_station_restarted):
    """It may have handed over any of those pairs before it lost its disk."""
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, "a", "b", STANDING)
    cluster.run(0.01)
    backups = copy_disks(cluster)
    cluster.run(1.5)
    had = record_of(cluster, "a", order).cursors[0].through
    assert had > 0
    for node in "ab":
        cluster.app(node).kill()
    if is_station_restarted:
        cluster.inject("kill_station", "a:b", for_s=0.1)
    restart(cluster, dict.fromkeys("ab"))
    cluster.run(1)
    for node in turns:
        restore(cluster, backups, node)
    for node, peer in ("ab", "ba"):
        heir = RawClient(cluster, node, "app", "heir")
        heir.send("resume", order=order.name, peer=peer, through=0, take_over=True, claim=1)
        cluster.run(1)
        lost = heir.of_type("lost_pairs")
        assert sum(len(block["seqs"]) for block in lost) >= had
        assert all(block["in_doubt"] for block in lost)


@pytest.mark.parametrize("seed", range(24))
def test_every_acknowledged_order_of_a_backup_comes_back_and_ends(seed):
    rng, cluster = Random(seed), Cluster([link()], ("app", "x", "y", "z"), seed=seed)
    earlier, orders = copy_disks(cluster), []
    for app, terms in zip("xyz", rng.sample([*KINDS.values()], 3), strict=True):
        node, peer = rng.sample("ab", 2)
        order = cluster.app(node, app).order(peer, terms)
        cluster.run_until(lambda order=order: order.chance or order.is_over)
        orders += [order] if order.chance else []
        cluster.run(rng.choice([0, 0.01, 1]))
    backups = copy_disks(cluster)
    cluster.run(rng.choice([0, 0.5, 3]))
    for who in rng.sample([(node, app) for node in "ab" for app in "xyz"], rng.randrange(4)):
        cluster.inject("kill_app", "/".join(who), for_s=rng.choice([0.1, 8]))
    if rng.random() < 0.5:
        cluster.inject("kill_station", "a:b", for_s=0.1)
    lose_history(cluster, earlier, forks=rng.random() < 0.3)
    for node, peer in rng.sample(["ab", "ba"], 2):
        if rng.random() < 0.3:
            cluster.inject("kill", peer, for_s=0.1)
        restore(cluster, backups, node)
    cluster.run(10)
    for order in orders:
        assert {look_up(cluster, node, order).terms for node in "ab"} == {order.terms}
        assert record_of(cluster, "a", order).ended

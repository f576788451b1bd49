"""An expired order that an old disk has open is billed once, wherever a catch-up breaks off."""

from random import Random

import pytest

from entlink.lab.virtual.bills import bill
from entlink.link.end import End
from entlink.link.history import catch_up
from tests.support.bills import (
    checkpointed,
    fulfil,
    recorded_cluster,
    restart,
    total,
)
from tests.support.disks import acknowledged
from tests.support.virtual import ONE_PAIR, key, run_to_end
from tests.virtual.test_archive_copy import end_of, filed


@pytest.fixture
def breaks(monkeypatch):
    """By node, how many of its peer's messages it hears in each session that begins from now on."""
    limits, left, receive = {}, {}, End.receive

    def receive_some(end, channel, messages, now):
        if channel is end.peer and (session := end.replica.catch_up):
            limit = left.setdefault(session, limits.get("a" if end.leads else "b"))
            if limit is not None:
                messages = messages[:limit]
                left[session] -= len(messages)
        receive(end, channel, messages, now)

    monkeypatch.setattr(catch_up, "_PAIRS_A_MESSAGE", 1)
    monkeypatch.setattr(End, "receive", receive_some)
    return limits


def orders_billed(cluster):
    return sum(sum(row[:5]) for row in bill(cluster).accounts.values())


def measured_and_stored(cluster):
    """How many orders of each kind are billed, if each stored one is `ONE_PAIR`."""
    figures = total(cluster)
    stored = figures.booked_us // round(2000 * ONE_PAIR.hold_ms)
    return sum(figures[:5]) - stored, stored


def disks_with_an_order_that_then_expires(cluster):
    order = acknowledged(cluster, "a", "b", key(200))
    disks = {node: checkpointed(cluster, node) for node in "ab"}
    run_to_end(cluster, order)
    books = [end_of(cluster, node).book for node in "ab"]
    cluster.run_until(lambda: not any(book.has(order.name) for book in books), within_s=300)
    return disks


@pytest.mark.parametrize("heard", range(1, 9))
@pytest.mark.parametrize("are_both_old", [False, True])
@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_an_expired_order_of_an_old_disk_counts_once(breaks, node, peer, are_both_old, heard):
    cluster = recorded_cluster(retention_s=5)
    old = disks_with_an_order_that_then_expires(cluster)
    fulfil(cluster, 3)
    filed(cluster)
    breaks[node] = heard
    restart(cluster, **{node: old[node]})
    breaks.clear()
    restart(cluster, **{peer: old[peer] if are_both_old else cluster.nodes[peer].disk.snapshot()})
    filed(cluster)
    measured, stored = measured_and_stored(cluster)
    assert measured == 1 and (stored == 3 or are_both_old)


@pytest.mark.parametrize("heard", range(1, 7))
def test_an_order_that_is_older_than_an_expired_one_and_still_runs_is_counted(breaks, heard):
    cluster = recorded_cluster(retention_s=1)
    long = acknowledged(cluster, "a", "b", key(2000, 100_000))
    old = checkpointed(cluster, "b")
    for _ in range(2):
        fulfil(cluster)
        for _ in range(2):
            cluster.run(1.2)
            checkpointed(cluster, "a")
    assert end_of(cluster, "a").book.marks.forgotten_through and not long.is_over
    breaks["b"] = heard
    restart(cluster, b=old)
    breaks.clear()
    restart(cluster, a=checkpointed(cluster, "a"))
    run_to_end(cluster, long)
    filed(cluster)
    assert orders_billed(cluster) == 3


@pytest.mark.parametrize("seed", [*range(30), 99, 272, 325, 654, 720, 992, 1016, 1088, 1479])
def test_no_history_of_old_disks_bills_more_orders_than_were_placed(breaks, seed):
    rng, cluster = Random(seed), recorded_cluster(seed=seed, retention_s=1)
    disks, orders = {"a": [], "b": []}, []

    def serve():
        for _ in range(rng.randrange(1, 4)):
            terms = rng.choice((ONE_PAIR, key(20, 3000), key(200, 9000)))
            orders.append(cluster.app("a").order("b", terms, id=str(len(orders))))
            cluster.run(rng.choice((0.002, 0.01, 0.05, 0.3, 1.5)))
            for node, copies in disks.items():
                if rng.random() < 0.7:  # Orders expire only at a checkpoint.
                    checkpointed(cluster, node)
                copies.append(cluster.nodes[node].disk.snapshot())

    serve()
    serve()
    for _ in range(rng.randrange(2, 6)):
        node, away_s = rng.choice("ab"), rng.choice((0.01, 0.3, 2))
        breaks.clear()
        cluster.inject("kill", node, for_s=away_s)
        if rng.random() < 0.6:
            cluster.nodes[node].disk.restore(rng.choice(disks[node]))
        if rng.random() < 0.6:
            breaks[rng.choice("ab")] = rng.randrange(1, 8)
            cluster.run(away_s + rng.choice((0.1, 0.5, 3)))
        else:
            cluster.run(away_s + 0.1)
            serve()
    breaks.clear()
    cluster.inject("kill", rng.choice("ab"), for_s=0.01)
    cluster.run(12)
    filed(cluster)
    assert orders_billed(cluster) <= len(orders)


@pytest.mark.parametrize("has_expired", [False, True])
def test_an_order_that_two_old_disks_have_open_counts_once_when_a_newer_disk_is_back(has_expired):
    cluster = recorded_cluster(retention_s=5 if has_expired else 3600)
    order = acknowledged(cluster, "a", "b", key(200, 60_000))
    old = {node: checkpointed(cluster, node) for node in "ab"}
    restart(cluster, b=old["b"])
    run_to_end(cluster, order)
    cluster.run(200)
    newer = checkpointed(cluster, "b")
    restart(cluster, **old)
    restart(cluster, b=newer)
    cluster.run(100)
    assert orders_billed(cluster) == 1


@pytest.mark.parametrize("has_expired", [False, True])
def test_an_order_counts_although_it_still_ran_on_a_newer_disk_that_comes_back(has_expired):
    cluster = recorded_cluster(retention_s=5)
    order = acknowledged(cluster, "a", "b", key(4000))
    cluster.run(0.5)
    old = {node: checkpointed(cluster, node) for node in "ab"}
    for _ in range(4):
        restart(cluster, b=checkpointed(cluster, "b"))
    newer = checkpointed(cluster, "a")
    restart(cluster, **old)
    run_to_end(cluster, order)
    filed(cluster)
    if has_expired:
        cluster.run_until(lambda: not end_of(cluster, "b").book.has(order.name), within_s=300)
    restart(cluster, a=newer)
    filed(cluster)
    assert orders_billed(cluster) == 1
    assert [row.outcome for row in bill(cluster).orders] == [order.outcome.state]


@pytest.mark.parametrize("breaks_off", [False, True])
def test_an_expired_order_that_only_the_second_old_disk_has_counts_once(breaks, breaks_off):
    cluster = recorded_cluster(retention_s=5)
    oldest = checkpointed(cluster, "b")
    old = disks_with_an_order_that_then_expires(cluster)
    fulfil(cluster, 3)
    filed(cluster)
    breaks["b"] = 2 if breaks_off else None
    restart(cluster, b=oldest)
    breaks.clear()
    restart(cluster, a=old["a"])
    filed(cluster)
    assert measured_and_stored(cluster)[0] == 1

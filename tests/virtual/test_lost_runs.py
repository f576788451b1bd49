"""A measured order survives any number of lost runs, with short lists and the same pairs."""

import re
from random import Random

import msgspec
import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.link.history import rules
from entlink.model import runs
from entlink.model.names import pair_id, pair_prefix
from entlink.model.orders import Lost
from entlink.model.time import MS, SECOND
from entlink.wire import client_messages as wire
from tests.support.restarts import PEER, WEEK_MS, LongOrder, shrink_bounds
from tests.support.virtual import audited, key, link

SLOW = link(success_prob=2e-6)
"""4 pairs a second, of which each lost run takes about 20 with it."""
ENDS = pytest.mark.parametrize("node", "ab")


@pytest.mark.parametrize("seed", range(24))
def test_both_ends_keep_the_same_pairs_through_any_restarts(seed, monkeypatch):
    rng = Random(seed)
    settle_at = rng.choice((2, 2, 3))
    shrink_bounds(monkeypatch, settle_at, settle_at + rng.choice((0, 1, 3)))
    cluster = Cluster([SLOW], seed=seed)
    for node in "ab":
        wait_ns = rng.choice((20 * MS, SECOND, 60 * SECOND))
        cluster.app(node).habits = Habits(dawdle=rng.choice((0, 0.1, 1)), dawdle_ns=wait_ns)
    takers = rng.choice(("", "a", "b", "ab"))
    order = LongOrder(cluster, rng.choice("ab"), key(800, WEEK_MS), takers=takers, seed=seed)
    while rules.missing(order.record()) > 100 and cluster.now_s < 150:
        order.lose_a_run(rng.choice("ab"))
        order.restart_something()
    assert len(order.finish()) == 800
    assert order.record().settled.lost and order.longest_list <= runs.MAX_LISTED
    cluster.finish()  # the audit leaves some reports undecided once an application is killed
    assert [str(violation) for violation in cluster.audit().violations] == []


def test_an_order_outlives_the_real_bound_and_a_taker_keeps_few_voids():
    cluster = Cluster([SLOW])
    order = LongOrder(cluster, "b", key(4000, WEEK_MS), takers="b")
    for _ in range(140):
        order.lose_a_run("a")
    assert len(order.finish()) == 4000
    assert len(order.void("b")) == 140 and len(order.ends["b"].void) < 20
    assert order.longest_list == 128
    audited(cluster)


@ENDS
@pytest.mark.parametrize("slow_is_loser", [False, True])
def test_runs_that_are_lost_while_an_application_saves_nothing(node, slow_is_loser, monkeypatch):
    shrink_bounds(monkeypatch, 3, 4)
    cluster = Cluster([SLOW])
    order = LongOrder(cluster, "a", key(600, WEEK_MS))
    slow = cluster.app(node if slow_is_loser else PEER[node])
    slow.habits = Habits(dawdle=1, dawdle_ns=10**6 * SECOND)
    for _ in range(12):
        order.lose_a_run(node)
    assert not order.record().settled.position
    slow.habits = Habits()
    assert len(order.finish()) == 600
    assert order.longest_list == 4
    audited(cluster)


@ENDS
def test_pairs_that_were_given_up_and_not_saved_are_not_void(node, monkeypatch):
    """Their outcomes are on the node's disk, so a later client gets them after a power cut."""
    shrink_bounds(monkeypatch, 2, 2)
    cluster = Cluster([SLOW])
    order = LongOrder(cluster, "a", key(300, WEEK_MS))
    cluster.app(PEER[node]).habits = Habits(dawdle=1, dawdle_ns=10**6 * SECOND)
    order.lose_a_run(node)
    order.lose_a_run(node)
    monkeypatch.setattr(cluster.app(node).player, "_save", lambda *_: None)
    saved = order.ends[node].stream.reported
    order.carry_on()
    assert order.ends[node].cursor.lost[-1].end > saved == order.void(PEER[node])[-1].end
    cluster.app(PEER[node]).habits = Habits()
    cluster.inject("power_cut", "*", for_s=0.01)
    cluster.inject("kill_app", node, for_s=0.01)
    assert len(order.finish()) == 300


@ENDS
@pytest.mark.parametrize("old", "ab")
def test_a_client_that_cannot_settle_fails_the_order_and_hears_every_void(node, old, monkeypatch):
    shrink_bounds(monkeypatch, 3, 5)
    cluster = Cluster([SLOW])
    session, data_to_send = cluster.app(old).session, cluster.app(old).session.data_to_send
    session.data_to_send = lambda: re.sub(rb',"void_saved":\d+', b"", data_to_send())
    order = LongOrder(cluster, "a", key(600, WEEK_MS))
    for _ in range(3):
        assert not order.is_over
        order.lose_a_run(node)
    cluster.run(1)
    assert [str(end.outcome) for end in order.ends.values()] == ["failed: handover_missed"] * 2
    assert len(order.void(PEER[node])) == 3 and order.kept("a") == order.kept("b")


@ENDS
def test_a_look_up_accounts_for_every_pair_of_a_settled_order(node, monkeypatch):
    shrink_bounds(monkeypatch, 3, 5)
    cluster = Cluster([SLOW])
    order = LongOrder(cluster, "a", key(300, WEEK_MS))
    for loser in "abbabab":
        order.lose_a_run(loser)
    order.finish()
    cluster.run(70)  # by when it is in the archive
    status = cluster.operator(node).ask(wire.LookUp, order=order.name)
    listed = runs.count_between(runs.union(status.lost, status.void), status.settled, 10**9)
    assert status.settled_lost and status.committed - status.settled_lost - listed == 300


def test_the_longest_list_fits_in_a_request():
    name, most = "n" * 64, 10**10 - 1
    pair = pair_id(pair_prefix(f"{name}:{name}", 1, 1), 1)
    lost = (Lost(most, most, pair, pair),) * runs.MAX_LISTED
    place = f"{name}/{name}/{name}", name, most, lost, most, True
    resume = wire.Resume(*place, 2**61, (most, pair), most, now=2**61)
    assert len(msgspec.json.encode(resume)) < wire.MAX_REQUEST_BYTES

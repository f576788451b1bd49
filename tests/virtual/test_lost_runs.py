"""A measured order survives any number of lost runs, with short lists and the same pairs."""

import re
from functools import partial
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from entlink.client.stream import PairStream
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.link.history import rules
from entlink.model import runs
from entlink.model.names import pair_id, pair_prefix
from entlink.model.orders import Lost, Terms
from entlink.model.time import MS, SECOND
from entlink.wire import client_messages as wire
from tests.support.defects import wrap
from tests.support.raw_client import RawClient, pair_ids, terms
from tests.support.restarts import PEER, WEEK_MS, LongOrder, shrink_bounds
from tests.support.virtual import audited, key, link

SLOW = link(success_prob=2e-6)
"""4 pairs a second, of which each lost run takes about 20 with it."""
ENDS = pytest.mark.parametrize("node", "ab")


@pytest.mark.parametrize("seed", range(24))
def test_both_ends_keep_the_same_pairs_through_any_restarts(seed, monkeypatch):
    rng = Random(seed)
    settle_at = rng.choice((2, 2, 3))
    shrink_bounds(monkeypatch, settle_at, settle_at + rng.choice((3, 3, 4)))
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
    """The link waits for that application, so the list has room and no good pair is given up."""
    shrink_bounds(monkeypatch, 3, 7)
    cluster = Cluster([SLOW])
    order = LongOrder(cluster, "a", key(600, WEEK_MS))
    slow = node if slow_is_loser else PEER[node]
    player, until = cluster.app(slow).player, cluster.loop.now + 220 * SECOND
    with monkeypatch.context() as patch:
        save = player._save
        patch.setattr(player, "_save", lambda *what: player._put_off(partial(save, *what), until))
        for _ in range(12):
            cluster.app(node).disconnect(node_notices_after_ns=60 * SECOND)
            cluster.app(node).pause()
            cluster.run(6)
            cluster.inject("wipe", node, for_s=0.01)
            wiped_through = order.record(PEER[node]).committed
            cluster.app(node).resume()
            cluster.run(12)
            assert order.ends[node].cursor.lost[-1].end <= wiped_through
    assert not order.record().settled.position and len(order.ends[node].cursor.lost) >= 3
    assert len(order.finish()) == 600
    assert order.longest_list <= 7
    audited(cluster)


@ENDS
@pytest.mark.parametrize("far_fault", ["pause_app", "cut", "unread"])
def test_a_standing_order_gives_up_no_set_while_its_runs_cannot_be_settled(
    node, far_fault, monkeypatch
):
    shrink_bounds(monkeypatch, 3, 9)
    cluster, given_up = Cluster([link()]), []
    cluster.app(node).habits = Habits(dawdle=0.4, dawdle_ns=200 * MS)
    lose = PairStream.lose

    def note_loss(stream, now):
        given_up.append(now < stream.expires_at)
        return lose(stream, now)

    monkeypatch.setattr(PairStream, "lose", note_loss)
    order = cluster.app("a").order("b", Terms.standing(1, 0.9, 100, 150, use_within_ms=10))
    cluster.run(0.5)
    if far_fault == "unread":
        cluster.app(PEER[node]).habits = Habits(dawdle=1, dawdle_ns=10**6 * SECOND)
    else:
        cluster.inject(far_fault, PEER[node], for_s=10)
    cluster.run(10)
    served = order.stream.reported
    for each in "ab":
        cluster.app(each).habits = Habits()
    cluster.run_until(lambda: order.is_over)
    assert given_up and not any(given_up)
    assert order.outcome.fulfilled and order.stream.reported > served + 30
    audited(cluster)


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


@pytest.mark.parametrize("losers", ["a", "b", "ab"])
def test_pairs_that_clients_lose_here_and_there_overflow_no_list(losers, monkeypatch):
    """A tenth of the pairs are lost, and later half, although nothing restarts."""

    def riddle(add, stream, pairs):
        if not (isinstance(pairs, wire.MeasuredPairs) and stream.owner[0] in losers):
            return add(stream, pairs)
        for index, at in enumerate(range(pairs.position, pairs.position + len(pairs.seqs))):
            columns = ("seqs", "bells", "bases", "outcomes")
            one = replace(pairs, position=at, **{c: [getattr(pairs, c)[index]] for c in columns})
            is_lost = at % (4 if at > 1500 else 20) in (0, 2 if stream.at_requester else 3)
            lost = wire.LostPairs(one.order, at, one.prefix, one.seqs, one.bells)
            add(stream, lost if is_lost else one)
        return "new"

    wrap(monkeypatch, PairStream, "add", riddle)
    order = LongOrder(Cluster([link()]), "a", key(2000, WEEK_MS), takers="b")
    order.cluster.run_until(lambda: order.is_over or order.longest_list > runs.MAX_LISTED)
    assert runs.SETTLE_AT <= order.longest_list <= runs.MAX_LISTED
    assert len(order.finish()) == 2000


def test_a_client_with_scattered_losses_may_still_acknowledge_seldom():
    cluster = Cluster([link()])
    holder, asked = RawClient(cluster, "a", "app"), terms(pairs=300)
    holder.send("order", id="o", peer="b", receiver="app", terms=asked, submitted=cluster.loop.now)
    cluster.run_until(lambda: len(pair_ids(holder)) == 300)
    lost = [msgspec.to_builtins(Lost(at, 1, "", "")) for at in range(0, 200, 2)]
    holder.send("ack", order="a/app/o", through=200, lost=lost, void_saved=0)
    cluster.run(10)
    assert len(pair_ids(holder)) == 400


def test_the_longest_list_fits_in_a_request():
    name, most = "n" * 64, 10**10 - 1
    pair = pair_id(pair_prefix(f"{name}:{name}", 1, 1), 1)
    lost = (Lost(most, most, pair, pair),) * runs.MAX_LISTED
    place = f"{name}/{name}/{name}", name, most, lost, most, True
    resume = wire.Resume(*place, 2**61, (most, pair), most, now=2**61)
    assert len(msgspec.json.encode(resume)) < wire.MAX_REQUEST_BYTES

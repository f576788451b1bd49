"""An order on a ticket starts from two memories, and only its outcome waits for the disks."""

from collections import Counter

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import USUAL, Span, Timing
from entlink.link.history.log import SharedLog
from entlink.link.history.replica import Replica
from entlink.model.orders import Terms
from entlink.model.time import MS, US
from entlink.wire import client_messages as wire
from entlink.wire.records import Epoch, OrderArchived, OrderOpened
from tests.support.defects import wrap
from tests.support.virtual import audited, link, recorded, run_to_end

PROMPT = Terms("keep", 2, 0.8, 100, together=True, hold_ms=1)
EITHER_END = pytest.mark.parametrize("node", "ab")


def place(cluster, node, terms=PROMPT):
    return cluster.app(node).order("b" if node == "a" else "a", terms, is_made_up=True)


def with_a_book(node, **options):
    cluster = Cluster([link(success_prob=2e-3)], seed=1, **options)
    cluster.run(1)
    for _ in range(3):
        assert run_to_end(cluster, place(cluster, node)) == ["fulfilled"]
        cluster.run(0.1)
    return cluster


def wait_ms(cluster, node, terms=PROMPT):
    began_s = cluster.now_s
    assert run_to_end(cluster, place(cluster, node, terms)) == ["fulfilled"]
    return 1000 * (cluster.now_s - began_s)


def end_at(cluster, node):
    return cluster.nodes[node].node.links.get("a:b").end


def mute_the_follower(cluster):
    send, to_lead = cluster.network.send, end_at(cluster, "b").peer.route
    cluster.network.send = lambda node, all: send(node, [d for d in all if d[0] != to_lead])
    return lambda: setattr(cluster.network, "send", send)


@EITHER_END
@pytest.mark.parametrize("stalled", ["a", "b", "ab"])
def test_a_stalled_disk_delays_no_order_and_uses_up_no_room(node, stalled):
    cluster = with_a_book(node)
    for each in stalled:
        cluster.nodes[each].slow_syncs_ns.append(300 * MS)
    waits = []
    for _ in range(100):
        waits.append(wait_ms(cluster, node))
        cluster.run(0.005)
    assert max(waits) < 10
    audited(cluster)


@EITHER_END
def test_the_receiver_and_look_ups_hear_an_outcome_only_from_both_disks(node):
    cluster, peer = with_a_book(node), "b" if node == "a" else "a"
    cluster.nodes[peer].slow_syncs_ns.append(300 * MS)
    assert run_to_end(cluster, order := place(cluster, node)) == ["fulfilled"]
    cluster.run(0.2)
    assert not recorded(cluster, records.Outcome, peer, order)
    assert cluster.app(peer).ask(wire.LookUp, order=order.name).state == "running"
    cluster.run(0.5)
    assert recorded(cluster, records.Outcome, peer, order)
    assert cluster.app(node).ask(wire.LookUp, order=order.name).state == "fulfilled"


@EITHER_END
def test_each_end_syncs_an_order_once(node):
    cluster = with_a_book(node)
    before = [each.syncs for each in cluster.nodes.values()]
    for _ in range(20):
        wait_ms(cluster, node)
        cluster.run(0.02)
    for each, syncs in zip(cluster.nodes.values(), before, strict=True):
        assert 20 <= each.syncs - syncs <= 21


@pytest.mark.parametrize(("node", "trips"), [("a", 4), ("b", 5)])
def test_a_wait_takes_so_many_trips_and_no_sync(node, trips):
    trip, hop = Span(2 * MS, 2 * MS), Span(10 * US, 10 * US)
    timing = Timing(trip, 0, hop, sync=Span(8 * MS, 8 * MS), local_devices=True)
    cluster = with_a_book(node, timing=timing)
    assert 2 * trips < wait_ms(cluster, node) < 2 * (trips + 1)


def test_a_herald_counts_as_the_follower_s_word():
    cluster = with_a_book("a")
    unmute = mute_the_follower(cluster)
    order = place(cluster, "a")
    cluster.run(0.01)
    assert recorded(cluster, records.Acknowledged, "a", order)
    assert recorded(cluster, records.Stored, "a", order)
    unmute()
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


def test_a_lead_that_has_armed_and_hears_nothing_does_not_refuse():
    cluster = with_a_book("a")
    order = place(cluster, "a")
    cluster.run_until(lambda: end_at(cluster, "a").grants.is_armed)
    cluster.run(0.0001)
    cluster.inject("pause", "a", for_s=0.08)
    run_to_end(cluster, order)
    assert recorded(cluster, records.Stored, "b", order) and order.declined is None
    audited(cluster)


def test_a_follower_that_declines_has_the_order_refused():
    cluster = with_a_book("a")
    cluster.app("b").accept_orders(accepting=False)
    cluster.run(0.01)
    run_to_end(cluster, order := place(cluster, "a"))
    assert order.declined.reason == "not_accepting"
    audited(cluster)


@EITHER_END
def test_an_epoch_opens_at_once_but_only_after_both_disks_have_the_orders(node, monkeypatch):
    def publish(usual, replica, fact, *rest):
        if type(fact) is Epoch:
            were_safe.append(all(map(replica.is_safe, replica.book.open.values())))
        return usual(replica, fact, *rest)

    cluster, were_safe = with_a_book(node), []
    wrap(monkeypatch, Replica, "publish", publish)
    order = place(cluster, node, Terms("keep", 16, 0.8, 1000, True, 1, fresh=True))
    cluster.run(0.003)
    assert recorded(cluster, records.Acknowledged, node, order)
    cluster.nodes["a"].recalibrate()
    cluster.run(0.1)
    assert were_safe and all(were_safe)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


@EITHER_END
def test_each_end_logs_an_order_once_before_it_is_archived(node, monkeypatch):
    def append(usual, log, link, entry, urgent):
        if getattr(entry, "name", ""):
            logged.append((type(entry), bool(entry.record.verdict)))
        usual(log, link, entry, urgent)

    cluster, logged = with_a_book(node), []
    cluster.run(10)
    wrap(monkeypatch, SharedLog, "append", append)
    wait_ms(cluster, node)
    cluster.run(10)
    assert Counter(logged) == {(OrderOpened, True): 2, (OrderArchived, True): 2}


@EITHER_END
@pytest.mark.parametrize("cut_ms", range(20, 52, 4))
def test_an_order_outlasts_a_cut_of_half_its_time(node, cut_ms):
    cluster = with_a_book(node)
    cluster.inject("cut", "a:b", for_s=cut_ms / 1000)
    assert wait_ms(cluster, node) < 1.3 * cut_ms + 12


def test_a_tight_order_takes_the_pairs_that_are_ready():
    """Its margin is so wide that old halves could be in its way."""
    cluster = Cluster([link(success_prob=5e-4, decay_ms=1000)], seed=1, timing=USUAL)
    tight, waits = Terms("keep", 8, 0.9, 50, together=True, hold_ms=3), []
    for _ in range(30):
        cluster.run(0.3)
        waits.append(wait_ms(cluster, "a", tight))
    assert sorted(waits)[15] < 6  # New pairs would take 10 ms to gather.
    audited(cluster)

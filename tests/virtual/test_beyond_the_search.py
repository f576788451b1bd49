"""Breaches that the seed search excused, or could not reach. See journal/seed-search.md."""

from random import Random

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.process import Step
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from entlink.wire.records import Forgotten
from tests.support.ledgers import checkpoint
from tests.support.raw_client import RawClient
from tests.support.virtual import (
    ONE_PAIR,
    SENSING,
    audited,
    delivered,
    key,
    link,
    recorded,
    run_to_end,
)


def outlast_retention(cluster, peer):
    """Orders from `a` for 10 s, so that it files and forgets those that ended before."""
    for _ in range(40):
        run_to_end(cluster, cluster.app("a").order(peer, ONE_PAIR))
        cluster.run(0.25)


def reconfigure(node, config):
    node.post(lambda: node.node.reconfigure(config, node.now()))


def test_chances_hold_beside_an_application_that_never_releases():
    cluster, rng = Cluster([link(success_prob=1e-4)], ["modest", "hoarder"]), Random(1)
    for node in "ab":
        cluster.app(node, "hoarder").habits = Habits(hoard=1)
    modest = []
    for turn in range(200):
        cluster.run(rng.expovariate(20))
        if turn % 7:
            cluster.app("b", "hoarder").order("a", Terms("keep", 8, 0.6, 300, True, hold_ms=1))
        else:
            modest.append(cluster.app("a", "modest").order("b", SENSING))
    assert run_to_end(cluster, *modest).count("fulfilled") > len(modest) / 2
    assert audited(cluster).chances.tested.orders > 100


@pytest.mark.parametrize("absence", ["kill", "cut"])
def test_a_receiver_that_is_away_past_the_retention_time_hears_the_outcome(absence):
    cluster = Cluster([link(), link("a", "c")], retention_s=1, checkpoint_bytes=200)
    order = cluster.app("a").order("b", ONE_PAIR)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.inject(absence, "b", for_s=15)
    outlast_retention(cluster, "c")
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(20)
    assert [told.state for told in recorded(cluster, records.Outcome, "b", order)] == ["fulfilled"]
    audited(cluster)


def test_an_end_that_lacks_an_order_older_than_the_retention_time_does_not_end_it():
    cluster = Cluster([link(success_prob=2e-5)], retention_s=1, checkpoint_bytes=2000)
    order = cluster.app("a").order("b", key(1500, deadline_ms=200_000))
    outlast_retention(cluster, "b")
    (only,) = cluster.nodes["b"].node._links
    only.end.replica.save(Forgotten(order.name), urgent=True)
    checkpoint(cluster, "b")
    cluster.inject("kill", "b", for_s=0.1)
    assert run_to_end(cluster, order, within_s=200) == ["fulfilled"]


def test_a_new_calibration_fails_the_orders_that_it_cannot_meet():
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", key(4000))
    cluster.run(1)
    cluster.recalibrate(link(fidelity=0.8))
    assert run_to_end(cluster, order) == ["failed: fidelity_unreachable"]


def test_a_refusal_after_admission_outlives_a_kill_and_a_lost_disk():
    cluster = Cluster([link()])
    cluster.inject("kill_app", "b", for_s=5)
    cluster.run(0.01)
    order = cluster.app("a").order("b", ONE_PAIR)
    cluster.run_until(lambda: order.is_over)
    assert order.declined.reason == "not_accepting"
    cluster.inject("wipe", "b", for_s=0.05)
    cluster.inject("kill", "a", for_s=0.05)
    cluster.run(8)
    assert cluster.app("a").ask(wire.LookUp, order=order.name).refusal.reason == "not_accepting"


@pytest.mark.parametrize("terms", [ONE_PAIR, key(1)])
def test_so_does_the_failure_of_an_order_that_both_ends_restarted_before_accepting(terms):
    cluster = Cluster([link()])
    cluster.inject("kill", "b", for_s=0.05)
    cluster.inject("kill_app", "b", for_s=5)
    cluster.inject("kill", "a", for_s=0.05, step=Step.SYNCED)
    order = cluster.app("a").order("b", terms)
    cluster.run(0.3)
    cluster.app("a").cancel(order)
    cluster.run_until(lambda: order.is_over)
    assert str(order.outcome) == "failed: cancelled"
    cluster.inject("wipe", "b", for_s=0.05)
    cluster.inject("kill", "a", for_s=0.05)
    cluster.run(8)
    assert cluster.app("a").ask(wire.LookUp, order=order.name).state == "failed"


@pytest.mark.parametrize("step", [Step.RECEIVED, Step.DECIDED, Step.SENDING, Step.SYNCED])
def test_a_node_that_wakes_from_a_long_pause_does_not_take_its_client_for_lost(step):
    cluster = Cluster([link()])
    order = cluster.app("b").order("a", SENSING)
    cluster.run_until(lambda: cluster.nodes["b"].syncs and order.chance)
    cluster.inject("pause", "b", for_s=70, step=step)
    cluster.run(80)
    state = "fulfilled" if step is Step.SYNCED else "failed"  # The next sync follows the verdict.
    assert [told.state for told in recorded(cluster, records.Outcome, "a", order)] == [state]
    audited(cluster)


@pytest.mark.parametrize(("requester", "receiver"), ["ab", "ba"])
def test_a_new_client_is_not_told_that_pairs_of_a_fulfilled_order_are_lost(requester, receiver):
    cluster = Cluster([link()])
    order = cluster.app(requester).order(receiver, ONE_PAIR)
    assert run_to_end(cluster, order) == ["fulfilled"]
    for node in "ab":  # before either has synced the receiver's acknowledgement
        cluster.inject("kill", node, for_s=0.1)
    cluster.inject("kill_app", receiver, for_s=0.1)
    cluster.inject("pause_app", requester, for_s=2)
    cluster.run(10)
    assert recorded(cluster, records.Lost) == []
    assert cluster.app(receiver).ask(wire.LookUp, order=order.name).state == "fulfilled"
    assert [each.open_orders for each in cluster.inspect(receiver).links] == [0]
    audited(cluster)


@pytest.mark.parametrize(("requester", "receiver"), ["ab", "ba"])
def test_a_new_client_is_told_of_lost_pairs_once_the_order_has_failed(requester, receiver):
    cluster = Cluster([link()])
    cluster.inject("pause_app", receiver, for_s=0.05)
    order = cluster.app(requester).order(receiver, ONE_PAIR)
    cluster.run_until(lambda: recorded(cluster, records.Stored))
    for node in "ab":
        cluster.inject("kill", node, for_s=0.1)
    cluster.inject("kill_app", receiver, for_s=0.1)
    cluster.run(10)
    assert order.outcome.state == "failed"
    assert len(recorded(cluster, records.Lost, receiver)) == 1
    assert len(recorded(cluster, records.Void, requester)) == 1
    audited(cluster)


def test_pairs_that_an_earlier_client_was_sent_are_left_alone_whatever_a_later_one_loses():
    cluster = Cluster([link(qubits=27, emitters=1, success_prob=5e-4, decay_ms=1e9)])
    cluster.app("b").kill()
    earlier, later = (RawClient(cluster, "b", "app", name) for name in ("earlier", "later"))
    earlier.answer_to(earlier.line("accept", ref=1, senders=["*"]))
    order = cluster.app("a").order("b", Terms("keep", 20, 0.9, 2000, hold_ms=1000))
    cluster.run_until(lambda: earlier.of_type("stored_pairs"))
    later.send("resume", order=order.name, peer="a", through=0)
    cluster.run_until(lambda: later.of_type("stored_pairs"))
    (sent,) = earlier.of_type("stored_pairs")
    for count in (len(sent["seqs"]), len(sent["seqs"]) + 1):  # the second run takes in the first
        run = {"position": 0, "count": count, "first_pair": "", "last_pair": ""}
        later.send("ack", order=order.name, through=count, lost=[run])
        cluster.run(0.01)
    assert cluster.inspect("b").links[0].held_qubits >= len(sent["seqs"])
    assert cluster.loop.now < sent["deliver_by"]


@pytest.mark.parametrize("absence", ["kill", "pause"])
def test_pairs_wait_for_a_node_that_is_away_past_the_retention_time(absence):
    cluster = Cluster([link(), link("a", "c")], retention_s=5, checkpoint_bytes=200)
    order = cluster.app("a").order("b", key(20, deadline_ms=500))
    cluster.run_until(lambda: order.chance)
    cluster.run(0.001)
    cluster.inject("pause_app", "b", for_s=3)
    cluster.inject("disconnect", "b", for_s=1)
    assert run_to_end(cluster, order) == ["failed: deadline"]
    cluster.run(2.2)  # so both disks have the verdict
    cluster.inject(absence, "b", for_s=40)
    for _ in range(3):
        outlast_retention(cluster, "c")
    cluster.run(15)
    assert delivered(cluster, "b", order) == delivered(cluster, "a", order) != []
    audited(cluster)

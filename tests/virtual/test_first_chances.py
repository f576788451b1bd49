"""Chances are true from the first order, on links that the lead knows little about."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.timing import IDEAL, Span, Timing
from entlink.model.orders import Terms
from entlink.model.time import MS, US
from tests.support.virtual import ONE_PAIR, audited, link, run_to_end

FAST = link(success_prob=5e-3)


def burst(cluster, deadline_ms):
    """Three orders, a millisecond apart. Returns whether each admitted one was fulfilled."""
    orders = []
    for requester, receiver in ("ab", "ba", "ab"):
        orders.append(cluster.app(requester).order(receiver, Terms("keep", 2, 0.9, deadline_ms)))
        cluster.run(0.001)
    run_to_end(cluster, *orders)
    return [order.outcome.fulfilled for order in orders if order.chance]


@pytest.mark.parametrize("quiet_s", [0, 100])
def test_slow_and_uneven_disks(quiet_s):
    fulfilled = []
    for seed in range(60):
        cluster = Cluster([FAST], seed=seed, timing=Timing(sync=Span(MS, 8 * MS)))
        cluster.run(quiet_s)
        fulfilled += burst(cluster, deadline_ms=28 + seed)
    assert len(fulfilled) > 60
    assert sum(fulfilled) >= 0.97 * len(fulfilled)


@pytest.mark.parametrize("slow_at", "ab")
def test_one_slow_disk_refuses_tight_orders_until_it_has_recovered(slow_at):
    cluster = Cluster([FAST])
    cluster.inject("disk_slow", slow_at, for_s=10, value=20)
    cluster.inject("kill", slow_at, for_s=0)
    cluster.run(5)
    assert burst(cluster, deadline_ms=28) == []
    cluster.run(10)
    assert burst(cluster, deadline_ms=28) == [True] * 3
    audited(cluster)


@pytest.mark.parametrize("slow_at", "ab")
def test_a_link_serves_within_a_second_of_its_disk_recovering(slow_at):
    cluster = Cluster([FAST])
    cluster.inject("disk_slow", slow_at, for_s=3, value=100)
    cluster.app("a").order("b", Terms("keep", 200, 0.5, 60_000))
    cluster.run(1)
    cluster.inject("kill", "a", for_s=0)
    cluster.run(3)
    assert burst(cluster, deadline_ms=28) == [True] * 3


FAR = Timing(stream=Span(2 * MS, 3 * MS))


@pytest.mark.parametrize(("requester", "receiver"), ["ab", "ba"])
def test_a_first_burst_allows_for_the_way_to_far_applications(requester, receiver):
    """Each order keeps the only qubit until it has been to both applications and back."""
    links = [link(qubits=1, success_prob=1e-2), link("a", "c"), link("b", "c")]
    cluster = Cluster(links, timing=FAR)
    orders = [cluster.app(requester).order(receiver, Terms("keep", 1, 0.9, 200)) for _ in range(40)]
    run_to_end(cluster, *orders)
    admitted = [order for order in orders if order.chance]
    assert len(admitted) >= 10
    assert all(order.outcome.fulfilled for order in admitted)


@pytest.mark.parametrize("paused_at", "ab")
def test_an_application_that_was_slow_only_while_it_dialled_is_not_held_to_be_far(paused_at):
    cluster = Cluster([link(decay_ms=50, success_prob=1e-3)])
    cluster.inject("disconnect", paused_at, for_s=0)
    for step in range(30):
        cluster.at(step * 0.01, lambda: cluster.inject("pause_app", paused_at, for_s=0.0099))
    cluster.run(2)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]


def bursts(links, timing, terms, habits, seeds=12):
    """Of first bursts: the orders admitted, those that failed, and the failures allowed for."""
    admitted = []
    for seed in range(seeds):
        cluster = Cluster(links, seed=seed, timing=timing)
        cluster.app("a").habits = cluster.app("b").habits = habits
        orders = [cluster.app("a").order("b", terms) for _ in range(30)]
        run_to_end(cluster, *orders)
        admitted += [order for order in orders if order.chance]
    failed = sum(not order.outcome.fulfilled for order in admitted)
    return len(admitted), failed, sum(1 - order.chance for order in admitted)


JITTERY = Timing(datagram=Span(20 * US, 2 * MS))
UNEVEN = Timing(stream=Span(20 * US, 2 * MS))
ONE_QUBIT = link(qubits=1, success_prob=1e-2)
ONE_EMITTER = link(qubits=4, emitters=1, success_prob=1e-2)
FLEETING = link(qubits=8, success_prob=1.25e-3, decay_ms=105)


@pytest.mark.parametrize(
    ("hardware", "timing", "terms"),
    [
        pytest.param(ONE_QUBIT, JITTERY, Terms("keep", 6, 0.9, 400), id="reused qubits"),
        pytest.param(FLEETING, JITTERY, Terms("keep", 5, 0.9, 380, True, 5), id="fleeting sets"),
        pytest.param(ONE_EMITTER, UNEVEN, Terms("keep", 1, 0.9, 46, True, 0, 0.5), id="bunched"),
    ],
)
def test_a_first_burst_fails_no_more_than_it_was_told(hardware, timing, terms):
    admitted, failed, allowed = bursts([hardware], timing, terms, Habits(measure=1))
    assert admitted >= 30
    assert failed <= 2 * allowed + 5  # a burst's orders fail together


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
@pytest.mark.parametrize("delay_ms", [0, 2.5])
def test_an_idle_link_times_its_messages_before_it_promises_brief_pairs(node, peer, delay_ms):
    for life in range(4):
        cluster = Cluster([link(decay_ms=40, success_prob=3e-4)], seed=life, timing=IDEAL)
        cluster.run(3)
        cluster.inject("delay", "*", for_s=2, value=delay_ms)
        order = cluster.app(node).order(peer, Terms("keep", 2, 0.9, 200, together=True, hold_ms=2))
        run_to_end(cluster, order)
        assert (delay_ms and order.declined) or order.outcome.fulfilled

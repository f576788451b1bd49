"""Faults that users of other quantum network stacks report."""

import math
from collections import Counter

import pytest

from entlink.lab.audit import records
from entlink.lab.scenario import Fault
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.computing import parity_of
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from entlink.model.physics import X, Z
from entlink.model.time import SECOND
from entlink.wire import client_messages as wire
from tests.support.virtual import (
    ONE_PAIR,
    audited,
    delivered,
    key,
    link,
    occupied,
    recorded,
    run_to_end,
)

PERFECT = link(fidelity=1.0, decay_ms=1e12, success_prob=1e-3)


def readings(cluster, node):
    """(Bell label, basis index, outcome) for each measured pair."""
    batches = recorded(cluster, records.Measured, node)
    return [row for b in batches for row in zip(b.bells, b.bases, b.bits, strict=True)]


def test_bell_labels_are_the_heralded_ones_and_mean_what_they_say():
    cluster = Cluster([PERFECT], seed=1)
    assert run_to_end(cluster, cluster.app("a").order("b", key(800), bases=(Z, X))) == ["fulfilled"]
    parities = Counter(
        (bell, basis, bit ^ other_bit)
        for (bell, basis, bit), (_, other_basis, other_bit) in zip(
            readings(cluster, "a"), readings(cluster, "b"), strict=True
        )
        if basis == other_basis
    )
    along_z = {(0, 0, 0), (1, 0, 0), (2, 0, 1), (3, 0, 1)}  # Ψ± differ
    along_x = {(0, 1, 0), (1, 1, 1), (2, 1, 0), (3, 1, 1)}  # Φ− and Ψ− differ
    assert set(parities) == along_z | along_x
    audited(cluster)


def test_a_second_run_finds_no_qubit_still_marked_in_use():
    cluster = Cluster([link(qubits=4, decay_ms=60_000)], seed=2)
    every_qubit = Terms("keep", 4, 0.9, 3000, together=True, hold_ms=100)
    for node in "ab":
        cluster.app(node).habits = Habits(hoard=1)
    assert run_to_end(cluster, cluster.app("a").order("b", every_qubit)) == ["fulfilled"]
    assert occupied(cluster) == (4, 4)
    cluster.run(0.01)
    cluster.inject("kill_app", "*", for_s=0)
    cluster.run(0.5)
    assert run_to_end(cluster, cluster.app("b").order("a", every_qubit)) == ["fulfilled"]
    cluster.run(30)
    assert occupied(cluster) == (0, 0)
    audited(cluster)


def test_concurrent_orders_do_not_mix_up_their_pairs():
    cluster = Cluster([link(success_prob=1e-3)], ("x", "y"), seed=3)
    shapes = key(50), Terms("keep", 5, 0.8, 3000), Terms("keep", 3, 0.8, 3000, together=True)
    orders = [
        cluster.app(node, app).order(peer, terms, id=f"same-{number}")
        for node, peer in ("ab", "ba")
        for app in "xy"
        for number, terms in enumerate(shapes)
    ]
    assert set(run_to_end(cluster, *orders)) == {"fulfilled"}
    for order in orders:
        assert delivered(cluster, "a", order) == delivered(cluster, "b", order)
        assert len(delivered(cluster, "a", order)) == order.terms.pairs
    pairs = [pair for pair, _, _ in delivered(cluster, "a")]
    assert len(set(pairs)) == len(pairs)
    audited(cluster)


def test_a_stale_message_does_not_hit_a_reused_memory_slot():
    cluster = Cluster([link(qubits=1, success_prob=2e-3, fidelity=1.0, decay_ms=1e12)], seed=4)
    cluster.inject("replay", "a:b", for_s=5, value=1)
    app = cluster.app("a")
    assert run_to_end(cluster, app.order("b", ONE_PAIR)) == ["fulfilled"]
    cluster.run(0.05)
    long_hold = Terms("keep", 1, 0.9, 1000, hold_ms=5000)
    assert run_to_end(cluster, app.order("b", long_hold)) == ["fulfilled"]
    (old, _, _), (new, _, bell) = delivered(cluster, "a")

    app.post(lambda: app.session.release([old], app.now()))
    stale = [wire.Rotation(old, "x", math.pi), wire.Measurement(old, Z)]
    assert app.ask(wire.Operate, actions=stale).results == [None, None]
    cluster.run(4)
    (here,), (there,) = (
        cluster.app(node).ask(wire.Operate, actions=[wire.Measurement(new, Z)]).results
        for node in "ab"
    )
    assert here ^ there == bell >> 1


def test_stored_pairs_decay():
    """After one decay time the fidelity is 1/4 + 3/4e, and ends disagree on 32% of the pairs."""
    cluster = Cluster([link(fidelity=1.0, decay_ms=100, success_prob=5e-3)], seed=5)
    for node in "ab":
        cluster.app(node).habits = Habits(measure=1)
    order = cluster.app("a").order("b", Terms("keep", 600, 0.5, 60_000, hold_ms=100))
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)
    here, there = (cluster.app(node).notebook.flipped_bits for node in "ab")
    errors = [
        here[pair] ^ there[pair] != parity_of(pair, bell)
        for pair, _, bell in delivered(cluster, "a")
    ]
    assert sum(errors) / 600 == pytest.approx((1 - math.exp(-1)) / 2, abs=0.07)


@pytest.mark.parametrize(("emitters", "success_prob"), [(1, 1e-4), (3, 7e-6), (20, 2.5e-3)])
def test_pairs_come_at_the_rate_that_the_calibration_says(emitters, success_prob):
    cluster = Cluster([link(emitters=emitters, success_prob=success_prob)], seed=6)
    order = cluster.app("a").order("b", key(1600, deadline_ms=3_000_000))
    assert run_to_end(cluster, order, within_s=3000) == ["fulfilled"]
    batches = [batch for batch in cluster.truth if isinstance(batch, records.MeasuredBatch)]
    took_s = (batches[-1].until - batches[0].t) / SECOND
    assert 1600 / took_s == pytest.approx(emitters * 100_000 * success_prob, rel=0.1)


def test_links_do_not_share_random_streams():
    def labels(busy_links):
        cluster = Cluster([link("a", "b"), link("c", "d")], seed=7)
        orders = [cluster.app(node).order(peer, key(200)) for node, peer in busy_links]
        run_to_end(cluster, *orders)
        return [[bell for _, _, bell in delivered(cluster, node)] for node in "ac"]

    first, second = labels(["ab", "cd"])
    assert len(first) == len(second) == 200
    assert sum(x == y for x, y in zip(first, second, strict=True)) < 80


@pytest.mark.parametrize("action", ["disconnect", "rekey"])
@pytest.mark.parametrize("after_us", range(0, 700, 100))
def test_a_rotation_that_is_repeated_after_a_break_is_done_once(action, after_us):
    cluster = Cluster([PERFECT], seed=8)
    run_to_end(cluster, cluster.app("a").order("b", Terms("keep", 1, 0.9, 1000, hold_ms=5000)))
    ((pair, _, bell),) = delivered(cluster, "a")
    cluster.at(cluster.now_s + after_us / 1e6, cluster.faults.schedule, Fault(0, action, "a", 0))
    flipped = cluster.app("a").ask(wire.Operate, actions=[wire.Rotation(pair, "x", math.pi)])
    assert flipped.results == [0]
    (here,), (there,) = (
        cluster.app(node).ask(wire.Operate, actions=[wire.Measurement(pair, Z)]).results
        for node in "ab"
    )
    assert here ^ there != bell >> 1

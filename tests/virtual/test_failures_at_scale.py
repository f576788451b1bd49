"""The failures that only appear at scale, each with its cure."""

from random import Random

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.process import Step
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import Terms
from tests.support.virtual import (
    SENSING,
    audited,
    delivered,
    key,
    link,
    occupied,
    recorded,
    run_to_end,
)


def filed_by_own_queue(cluster, node, pairs):
    """How an end would file pairs if it served orders in the order in which it heard of them."""
    sizes = {}
    for _, order, _ in pairs:
        sizes[order] = sizes.get(order, 0) + 1
    heard = recorded(cluster, records.Submitted | records.Incoming, node)
    return [record.order for record in heard for _ in range(sizes.get(record.order, 0))]


@pytest.mark.parametrize("loss", [0.01, 0.2])
def test_queues_do_not_drift_under_loss(loss):
    cluster, rng = Cluster([link(success_prob=1e-3)], seed=1), Random(1)
    cluster.inject("loss", "*", for_s=60, value=loss)
    orders = []
    for _ in range(100):
        for node, peer in ("ab", "ba"):
            terms = Terms("keep", rng.randint(1, 4), 0.8, 2000, hold_ms=1)
            orders.append(cluster.app(node).order(peer, terms))
            cluster.run(rng.expovariate(5000))
        cluster.run(0.02)
    assert run_to_end(cluster, *orders).count("fulfilled") >= 0.95 * len(orders)
    cluster.run(60)
    audited(cluster)

    at_a, at_b = sorted(delivered(cluster, "a")), sorted(delivered(cluster, "b"))
    # The hazard was there: the ends heard of the orders in different sequences.
    assert filed_by_own_queue(cluster, "a", at_a) != filed_by_own_queue(cluster, "b", at_a)
    # The cure: only the station binds a pair, to a grant that both ends have armed.
    assert at_a == at_b


@pytest.mark.parametrize("victim", ["a", "b"])
@pytest.mark.parametrize("is_bound", [False, True])
def test_halves_orphaned_by_a_restart_are_dropped_or_void(victim, is_bound):
    cluster = Cluster([link(decay_ms=60_000, success_prob=2e-5)], seed=2)
    order = cluster.app("a").order("b", Terms("keep", 12, 0.9, 10_000, together=True))
    cluster.run(0.15)
    cluster.inject("kill", victim, for_s=1)
    if not is_bound:
        cluster.inject("dark", "a:b", for_s=1.1)
    cluster.run(1)  # Given light, the station has bound the whole set.
    restarted_at = cluster.loop.now
    assert occupied(cluster)["ab".index(victim)] == 12 * is_bound, "they outlive the process"

    assert run_to_end(cluster, order) == ["failed: handover_missed" if is_bound else "fulfilled"]
    cluster.run(1)
    assert occupied(cluster) == (0, 0)
    audited(cluster)
    if is_bound:
        (lost,), (void,) = recorded(cluster, records.Lost), recorded(cluster, records.Void)
        assert (lost.node, len(lost.seqs)) == (victim, 12) and void.node != victim
    else:
        assert min(r.t for r in cluster.truth if isinstance(r, records.Born)) > restarted_at


@pytest.mark.parametrize("victim", ["a", "b"])
def test_a_restart_in_a_hand_over_spares_the_pair_that_the_other_end_got(victim):
    survivor = "b" if victim == "a" else "a"
    cluster = Cluster([link()], seed=3, timing=Timing(process_start=Span(0, 0)))
    order = cluster.app(survivor).order(victim, SENSING)
    cluster.run_until(lambda: order.chance)
    cluster.inject("pause_app", victim, for_s=0.3)
    cluster.run_until(lambda: delivered(cluster, survivor))
    killed_at = cluster.loop.now
    cluster.inject("kill", victim, for_s=0)
    assert run_to_end(cluster, order)[0].startswith("failed")
    audited(cluster)

    resets = [
        ended.t
        for ended in cluster.truth
        if isinstance(ended, records.HalvesEnded) and ended.node == victim and ended.t >= killed_at
    ]
    oldest = min(born.t for born in cluster.truth if isinstance(born, records.Born))
    assert min(resets) >= oldest + link().calibration.life_ns(SENSING.min_fidelity)
    assert sum(len(lost.seqs) for lost in recorded(cluster, records.Lost, victim)) == 8
    assert recorded(cluster, records.Void, survivor)


def test_the_key_order_finishes_at_its_literal_physics():
    """50,000 pairs at 10 a second take 83 minutes, in which clocks drift two seconds apart."""
    one_emitter = link(qubits=4, emitters=1, success_prob=1e-4)
    cluster = Cluster([one_emitter], seed=4, timing=Timing(max_drift_ppm=200))
    cluster.inject("loss", "*", for_s=20_000, value=0.01)
    name = cluster.app("b").order("a", key(50_000, deadline_ms=3 * 3600 * 1000)).name
    for action, target, value in [
        ("kill", "a", 0),
        ("power_cut", "b", 0),
        ("kill_station", "a:b", 0),
        ("wipe", "a", 0),
        ("kill_app", "b", 0),
        ("rollback", "b", 60),
        ("kill_app", "a", 0),
        ("dark", "a:b", 0),
    ]:
        cluster.run(500)
        cluster.inject(action, target, for_s=20, value=value, step=Step.DECIDED)
    cluster.run_until(lambda: not cluster.app("b").player.open_orders, within_s=2000)

    (facts,) = audited(cluster).orders
    assert (facts.name, facts.outcome, facts.pairs) == (name, "fulfilled", 50_000)
    assert 4900 < cluster.now_s < 5500

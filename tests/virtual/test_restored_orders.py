"""Nothing that a node has stored stops it, however long it was down or its link has changed."""

from random import Random

import pytest
from msgspec import convert, to_builtins
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.sweep import sweep
from entlink.model.orders import MAX_DEADLINE_MS, Terms
from entlink.policy import policies
from entlink.policy.schedule import Schedule
from entlink.wire import client_messages as wire
from tests.support.virtual import ONE_PAIR, key, link, recorded, run_to_end, tunable

APPS = ["app", "other"]


def random_terms(rng):
    fidelity = rng.choice([0.3, 0.8, 0.9, 0.9, 0.97, 0.989999])
    deadline_ms = rng.choice([900, 4000, 12_000, 3_600_000, MAX_DEADLINE_MS])
    confidence, kind = rng.choice([0, 0.5, 0.95]), rng.randrange(4)
    if kind == 0:
        period_ms, pairs = rng.choice([100, 500, 5000]), rng.choice([1, 4, 8])
        return Terms.standing(pairs, fidelity, period_ms, rng.choice([8, 10**5]))
    if kind == 1:
        return Terms("keep", rng.choice([8, 16, 20]), fidelity, deadline_ms, True, 5, confidence)
    pairs = rng.choice([1, 500, 9000, 10**6, 10**9])
    return Terms(("keep", "measure")[kind - 2], pairs, fidelity, deadline_ms, False, 0, confidence)


def changed(rng, old):
    qubits = rng.choice([1, 4, old.qubits, 40])
    return replace(
        old,
        qubits=qubits,
        emitters=rng.choice([1, qubits]),
        success_prob=old.success_prob * rng.choice([1e-7, 0.1, 1, 2]),
        fidelity=rng.choice([0.51, 0.8, 0.9, 0.9001, old.fidelity]),
        decay_ms=rng.choice([0.001, 20, old.decay_ms, 1e9]),
        km=rng.choice([0, old.km, 300]),
    )


@pytest.mark.parametrize("policy", policies.NAMES)
@pytest.mark.parametrize("seed", range(6))
def test_a_node_starts_again_whatever_it_has_stored(policy, seed):
    rng = Random(f"{policy}/{seed}")
    first = rng.choice([link(), link(success_prob=1e-3), tunable()])
    cluster = Cluster([first], APPS, seed=seed, policy=policy)
    for _ in range(10):
        node, peer = rng.sample("ab", 2)
        cluster.app(node, rng.choice(APPS)).order(peer, random_terms(rng))
        cluster.run(0.03)
    for _ in range(2):
        down_s = rng.choice([0.1, 5, 15])
        cluster.inject("kill", rng.choice("aab"), for_s=down_s)
        cluster.run(down_s + 0.5)
        cluster.recalibrate(changed(rng, first))
        cluster.run(0.5)
    cluster.recalibrate(first)
    cluster.finish()
    assert run_to_end(cluster, cluster.app("a").order("b", key(1, 600_000))) == ["fulfilled"]


def test_a_key_order_whose_deadline_passed_while_its_node_was_down_fails():
    cluster = Cluster([link(success_prob=2e-3)])
    cluster.app("a").order("b", key(100_000, 3_600_000))
    late = cluster.app("a").order("b", key(20_000, 10_000))
    cluster.run(0.2)
    cluster.inject("kill", "a", for_s=12)
    cluster.run(14)
    assert late.outcome.state == "failed"
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        ({"qubits": 4, "emitters": 4}, "too_few_qubits"),
        ({"fidelity": 0.9}, "fidelity_unreachable"),
        ({"fidelity": 0.9005}, "hopeless"),
    ],
)
def test_a_standing_order_that_its_link_can_no_longer_serve_fails_at_once(change, reason):
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", Terms.standing(8, 0.9, 200, 1000))
    cluster.run(1)
    cluster.recalibrate(replace(link(), **change))
    assert run_to_end(cluster, order, within_s=2) == [f"failed: {reason}"]


def test_so_does_one_that_would_take_the_reserve_of_a_smaller_memory():
    cluster = Cluster([link(success_prob=1e-3)])
    order = cluster.app("a").order("b", Terms.standing(8, 0.6, 100, 1000, hold_ms=80))
    cluster.run(1)
    cluster.recalibrate(link(qubits=8, success_prob=2.5e-3))
    assert run_to_end(cluster, order, within_s=2) == ["failed: over_share"]


def test_a_node_sleeps_while_a_failing_order_s_grant_is_being_closed():
    (result,) = sweep(range(92001112, 92001113), jobs=1, draw="standing")
    assert not result.failures


@pytest.mark.parametrize("best", [None, 0.99])
def test_an_order_waits_on_a_noisy_link_even_once_it_is_hopeless(best):
    fast = replace(link(success_prob=2e-3), best_fidelity=best)
    cluster = Cluster([fast])
    order = cluster.app("a").order("b", key(7_500_000, 3_600_000))
    cluster.inject("noisy", "a:b", for_s=1000, value=0.25)
    while cluster.inspect("a").links[0].state != "noisy":
        cluster.run(1)
    cluster.run(1)
    batches = len(recorded(cluster, records.Measured, "a"))
    cluster.recalibrate(replace(fast, success_prob=1e-4))
    cluster.run(6)
    assert len(recorded(cluster, records.Measured, "a")) == batches and not order.is_over


@pytest.mark.parametrize("policy", policies.NAMES)
def test_no_order_is_admitted_without_a_chance(policy):
    cluster = Cluster([replace(link(), best_fidelity=0.99)], policy=policy)
    hopeless = Terms("measure", 10**9, 0.989999998999999, 900, confidence=0)
    orders = [cluster.app("b").order("a", terms) for terms in (hopeless, hopeless, ONE_PAIR)]
    assert run_to_end(cluster, *orders)[2] == "fulfilled"
    assert [order.chance for order in orders[:2]] == [None, None]


@pytest.mark.parametrize(
    ("node", "peer", "terms", "emitters"),
    [
        ("a", "b", Terms.standing(8, 0.9, 20, 29_940_000, deadline_ms=MAX_DEADLINE_MS), 20),
        ("b", "a", Terms.standing(20, 0.9, 20, 29_940_435), 20),
        ("a", "b", Terms.standing(8, 0.9, 100, 600), 1),
    ],
)
def test_a_refused_standing_order_gets_offers_that_can_be_ordered(node, peer, terms, emitters):
    cluster = Cluster([link(success_prob=1e-4, emitters=emitters)])
    offers = cluster.app(node).ask(wire.GetQuote, peer=peer, terms=terms).quote.counter_offers
    assert offers
    for offer in offers:
        assert not convert(to_builtins(offer.terms), Terms).objection


@pytest.mark.parametrize("step", ["plan", "pace", "bound"])
def test_a_fault_in_planning_costs_no_admitted_order_and_is_logged(
    step, monkeypatch, planning_faults
):
    works = getattr(Schedule, step)

    def breaks(self, job, *args):
        if job.terms.pairs == 77:
            raise ZeroDivisionError
        return works(self, job, *args)

    monkeypatch.setattr(Schedule, step, breaks)
    cluster = Cluster([link()], APPS)
    terms = Terms("keep" if step == "bound" else "measure", 77, 0.9, 3000)
    orders = cluster.app("a").order("b", terms), cluster.app("a", "other").order("b", key(400))
    broken, other = run_to_end(cluster, *orders)
    assert "catching_up" in broken if step == "plan" else broken == "fulfilled"
    assert other == "fulfilled" and (orders[0].chance is None) == (step == "plan")
    assert planning_faults.pop().exc_info[0] is ZeroDivisionError
    planning_faults.clear()


@pytest.mark.parametrize("node", ["a", "b"])
def test_a_half_changed_policy_is_rebuilt(node, monkeypatch, planning_faults):
    works = Schedule.plan

    def breaks(self, job, *args):
        if job.terms.pairs == 7:
            self.queue.by_job[job.like(job.terms, 0)] = None
            raise ZeroDivisionError
        return works(self, job, *args)

    monkeypatch.setattr(Schedule, "plan", breaks)
    cluster = Cluster([link(success_prob=1e-4)], APPS)
    other = cluster.app("a", "other")
    orders = [other.order("b", key(400)), other.order("b", Terms.standing(1, 0.8, 100, 100))]
    for number in range(50):
        cluster.run(0.05)
        if number % 10 == 5:
            orders.append(other.order("b", Terms("keep", 20, 0.8, 3000)))
        cluster.app(node).order("b" if node == "a" else "a", Terms("keep", 7, 0.8, 500))
    assert set(run_to_end(cluster, *orders)) == {"fulfilled"}
    assert [fault.exc_info[0] for fault in planning_faults] == [ZeroDivisionError] * 50
    planning_faults.clear()

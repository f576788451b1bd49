"""The closed forms against a direct simulation of the memory."""

import math
from random import Random

import pytest

from benchmarks.planner.empty_link import KINDS, compare, simulate
from benchmarks.planner.link_model import Delays, LinkModel, Request
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.planner.chances.physics import Source
from tests.support.planning import hardware, job, kept, planner, view

RUNS = 4000


@pytest.mark.parametrize(
    ("qubits", "emitters", "pairs", "life_ms", "expiries_ms"),
    [
        (20, 20, 8, 77, ()),
        (20, 20, 8, 40, ()),
        (20, 20, 8, 57, (5, 20, 30, 45, 55)),
        (4, 4, 3, 30, ()),
        (12, 1, 2, 30, ()),
        (12, 1, 2, 60, (40,)),
        (64, 64, 20, 60, tuple(range(3, 48, 4))),
    ],
)
def test_a_set_is_late_about_as_often_as_computed(qubits, emitters, pairs, life_ms, expiries_ms):
    link, rng = hardware(qubits, emitters, life_ms), Random(1)
    work = Source(link).together(pairs, qubits, life_ms * MS, [ms * MS for ms in expiries_ms])
    times = [simulate(rng, link, pairs, life_ms, True, expiries_ms) for _ in range(RUNS)]
    limit = work.quantile(0.05)
    assert 0.03 < sum(time > limit for time in times) / RUNS < 0.065
    assert sum(times) / RUNS == pytest.approx(work.mean, rel=0.1)


@pytest.mark.parametrize(
    ("qubits", "emitters", "pairs", "away_ms"),
    [(10, 10, 8, 7), (4, 4, 20, 100), (4, 1, 12, 500), (4, 4, 9, 2000), (20, 5, 50, 300)],
)
def test_pairs_one_by_one_are_late_no_more_often_than_computed(qubits, emitters, pairs, away_ms):
    link, rng = hardware(qubits, emitters, 50), Random(1)
    limit = Source(link).one_by_one(pairs, qubits, away_ms * MS).quantile(0.05)
    times = sorted(simulate(rng, link, pairs, away_ms, False) for _ in range(RUNS // 2))
    assert 0.98 < limit / times[len(times) * 95 // 100] < 1.06


def test_an_order_that_must_reuse_long_held_qubits_is_admitted():
    link = hardware(20, 20, 80, emitter_rate=20)
    quote = planner(link).quote(job(Terms("keep", 24, 0.9, 200, hold_ms=100)), view())
    assert quote.reason is None


def test_the_last_round_waits_for_qubits_that_joined_late():
    link, terms = hardware(20, 20, 80, emitter_rate=500), Terms("keep", 50, 0.9, 275, hold_ms=100)
    # In 275 ms the qubits that are free make 3 pairs each, and those that are 80 ms late make 2.
    assert planner(link).quote(job(terms), view(held=[(80, 15)])).chance < 0.05
    assert planner(link).quote(job(terms), view(held=[(40, 15)])).chance > 0.95


def test_a_set_that_has_only_one_real_try_gets_the_chance_of_that():
    link = hardware(55, 24, 990)  # if the first half expires, the memory is never full again
    quote = planner(link).quote(job(Terms("keep", 55, 0.9, 600, together=True)), view())
    times = [simulate(Random(seed), link, 55, 990, True) for seed in range(1000)]
    assert quote.chance == pytest.approx(sum(time < 585 * MS for time in times) / 1000, abs=0.04)


def test_an_expired_half_seldom_keeps_the_last_qubit_from_a_set():
    link, terms = hardware(2, 1, 4, emitter_rate=200), Terms("keep", 2, 0.9, 220, together=True)
    assert planner(link).quote(job(terms), view()).chance > 0.97


def test_a_single_pair_has_every_attempt_that_returning_qubits_make():
    held = [(20, 1), (60, 1), (90, 1)]
    quote = planner(hardware(4, 4, 60)).quote(job(Terms("keep", 1, 0.9, 70)), view(held=held))
    attempts_ms = 64 + 44 + 4  # by the last commit that would be in time
    assert quote.chance == pytest.approx(1 - math.exp(-attempts_ms / 100), abs=0.05)


def test_a_queue_that_waits_for_its_qubits_allows_for_holds_that_all_run_late():
    policy, at = planner(hardware(2, 2, 300, 500)), view(handover_ms=4.4, slow_ms=7)
    terms = Terms("keep", 1, 0.9, 165, hold_ms=5)
    admitted = sum(policy.admit(job(terms), at).reason is None for _ in range(30))
    # Each qubit comes round in 14 ms as forecast, or in 17 ms if the delays are a third longer.
    assert 14 <= admitted <= 2 * 160 // 17


def on_an_idle_link(link, terms, *, cutoffs):
    """The mean quote, and the share fulfilled."""
    requests = [Request(i * SECOND, "a/app", terms) for i in range(500)]
    LinkModel(link, planner(link), 1, Delays(), cutoffs=cutoffs).run(requests, 501 * SECOND)
    return sum(r.quote.chance for r in requests) / len(requests), kept(requests)


def test_a_short_lived_set_that_lacks_one_pair_keeps_its_halves():
    terms = Terms("keep", 3, 0.9, 50, together=True, confidence=0)
    stated, achieved = on_an_idle_link(hardware(3, 3, 4.5, 494), terms, cutoffs=False)
    assert achieved > stated - 0.02 > 0.85


@pytest.mark.parametrize(
    ("pairs", "deadline_ms", "together"), [(24, 200, False), (8, 30, False), (1, 10, True)]
)
def test_the_quote_counts_the_halves_of_a_warm_memory(pairs, deadline_ms, together):
    terms = Terms("keep", pairs, 0.9, deadline_ms, together, hold_ms=100, confidence=0)
    stated, achieved = on_an_idle_link(hardware(20, 20, 61), terms, cutoffs=True)
    assert achieved - 0.15 < stated < achieved + 0.03


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("kind", KINDS)
def test_a_quote_on_an_empty_link_is_close_to_the_truth(kind, seed):
    case = compare(seed, kind, RUNS // 2)
    assert case.risk_at_threshold < 0.07, case
    assert case.chance_at_median < 0.6, case
    assert case.excess < (0.06 if case.link.emitters < case.link.qubits else 0), case

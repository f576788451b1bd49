"""Where a link cannot be sure of a chance, it states too little rather than too much."""

from statistics import fmean

from benchmarks.policy import calibration
from entlink.lab.scenario import Link
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import Terms
from entlink.model.time import MS, US
from tests.support.virtual import run_to_end


def burst(cluster, all_terms):
    """For each order that gets in, its stated chance and whether it is fulfilled."""
    orders = [cluster.app("a").order("b", terms) for terms in all_terms]
    run_to_end(cluster, *orders)
    return [(order.chance, order.outcome.fulfilled) for order in calibration.admitted(orders)]


def test_the_first_orders_of_applications_with_uneven_delays_are_not_told_too_much():
    link = Link("a", "b", 8, 5, 100, 100_000, 0.002, 0.98, 30)
    timing = Timing(stream=Span(20 * US, 3 * MS), local_devices=True)
    brief = Terms("keep", 1, 0.86, 150, True, 5, confidence=0.5, use_within_ms=1)
    results = [
        result
        for seed in range(300)
        for result in burst(Cluster([link], seed=seed, timing=timing), [brief] * 4)
    ]
    assert len(results) > 400
    assert all(fulfilled for stated, fulfilled in results if stated > 0.99)
    assert fmean(stated for stated, _ in results) < fmean(fulfilled for _, fulfilled in results)


def test_uneven_pings_refuse_first_orders_and_even_ones_cost_them_no_chance():
    def first_chances(least_us, most_us):
        link = Link("a", "b", 8, 5, 100, 100_000, 0.002, 0.98, 30)
        timing = Timing(stream=Span(least_us * US, most_us * US), local_devices=True)
        brief = Terms("keep", 1, 0.86, 150, True, 5, use_within_ms=1)
        lives = (Cluster([link], seed=seed, timing=timing) for seed in range(100))
        return [stated for cluster in lives for stated, _ in burst(cluster, [brief])]

    assert len(first_chances(20, 3000)) < 8
    assert len(even := first_chances(700, 800)) == 100 and min(even) > 0.96


def test_measured_orders_behind_a_slow_one_fail_together_but_no_more_often_than_stated():
    link = Link("a", "b", 8, 3, 100, 100_000, 1 / 3000, 0.98, 300, 0.99)
    slow, quick = (Terms("measure", 1, least, 50, confidence=0.5) for least in (0.985, 0.9))
    runs = [burst(Cluster([link], seed=seed), [slow] + [quick] * 8) for seed in range(150)]
    assert any(not any(fulfilled for _, fulfilled in run) for run in runs)
    assert min(map(len, runs)) >= 8
    for place in range(max(map(len, runs))):
        at_one_place = [run[place] for run in runs if place < len(run)]
        stated, fulfilled = map(fmean, zip(*at_one_place, strict=True))
        assert stated < fulfilled + 0.07  # That is 2.5 standard deviations at the first place.


def test_lone_pairs_that_a_warm_memory_would_serve_are_not_hopeless():
    trial = calibration.draw(880090, 1)
    trial = trial._replace(flows=[flow._replace(arrivals_s=[0]) for flow in trial.flows])
    assert list(calibration.wrongly_hopeless(trial, calibration.play(trial))) == []

"""Whole workloads on the link model."""

from random import Random

import pytest
from msgspec.structs import replace

from benchmarks.planner.calibration import KINDS, random_trial, surprise
from benchmarks.planner.fairness import RIVALS, motley
from benchmarks.planner.link_model import Delays, LinkModel, Request
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.planner import policies
from tests.support.planning import (
    CAPACITY,
    KEY,
    ONE_PAIR,
    SENSING,
    SERIAL,
    fulfilled,
    hardware,
    kept,
    planner,
    play,
    share_fulfilled,
    traffic,
)


def overloaded(name, load, seconds):
    requests = traffic(seconds, sense=(SENSING, load * CAPACITY))
    play(requests, seconds + 1, name=name)
    return fulfilled(requests) / seconds / CAPACITY, kept(requests)


def test_sharing_heralds_collapses_under_overload():
    assert overloaded("share", 0.3, 20)[1] > 0.7
    assert overloaded("share", 1.5, 20)[0] < 0.15


def test_admission_cures_the_collapse():
    goodput, share_kept = overloaded("entlink", 1.5, 100)
    assert goodput > 0.91
    assert share_kept > 0.975


@pytest.mark.parametrize("published", ["fcfs", "wfq"])
def test_three_times_the_capacity_is_served_twice_as_well_as_by_a_published_policy(published):
    assert overloaded("entlink", 3, 15)[0] > 2 * overloaded(published, 3, 15)[0]


def test_admitting_everything_fills_the_link_but_breaks_its_word():
    goodput, share_kept = overloaded("admit-all", 1.5, 20)
    assert goodput > 0.85
    assert share_kept < 0.7


@pytest.mark.parametrize("name", policies.NAMES)
def test_every_policy_serves_a_light_mix(name):
    stream, sample = replace(SENSING, together=False), Terms("measure", 5, 0.9, 2000)
    requests = traffic(20, a=(SENSING, 1), b=(stream, 1), c=(ONE_PAIR, 2), d=(sample, 1))
    play(requests, 23, name=name)
    assert fulfilled(requests) > 0.9 * len(requests)


@pytest.mark.parametrize("kind", KINDS)
def test_failures_stay_within_the_stated_chances_on_random_links(kind):
    count = 0
    for seed in range(4):
        trial = random_trial(kind, seed, orders=250)
        play(trial.requests, trial.seconds, trial.link, seed=seed)
        ended = [r for r in trial.requests if r.admitted and r.ended]
        assert all(r.terms.confidence <= r.quote.chance <= 0.999 for r in ended)
        assert surprise(ended)[0] < 3
        count += len(ended)
    assert count > 300


@pytest.mark.parametrize("rival", [name for name in RIVALS if name != "tiny urgent orders"])
def test_a_modest_application_is_hardly_affected_by(rival):
    rivals = {f"rival{i}": flow for i, flow in enumerate(RIVALS[rival])}
    requests = traffic(20, modest=(SENSING, 3), **rivals)
    play(requests, 21)
    late = [request for request in requests if request.at > 10 * SECOND]
    assert share_fulfilled(late, "modest") > 0.75


LARGE = Terms("keep", 50, 0.9, 400, hold_ms=5)
"""A link takes one of these at a time, about three a second, and cannot gather one beforehand."""


def test_a_link_does_not_stand_idle_for_a_flow_that_has_gone():
    requests = traffic(3, gone=(LARGE, 1)) + traffic(30, flood=(LARGE, 12))
    play(requests, 31)
    assert fulfilled([request for request in requests if request.at > 20 * SECOND]) > 25


def test_a_link_does_not_stand_mostly_idle_for_a_rare_flow():
    rare = [Request(at * SECOND, "rare", LARGE) for at in range(0, 30, 10)]
    flood = traffic(30, flood=(LARGE, 12))
    play(rare + flood, 31)
    assert fulfilled(flood) > 45


def test_a_key_order_that_is_ahead_leaves_a_busy_link_to_the_orders_that_it_refuses():
    link, sample = hardware(20, 20, 50), Terms("measure", 100, 0.9, 10_000)
    key, samples = Request(0, "key", KEY), [Request(at * SECOND, "b", sample) for at in (5, 15)]
    requests = traffic(30, sense=(SENSING, 28), stream=(replace(SENSING, together=False), 0.6))
    play([key, *samples, *requests], 30, link)
    assert 30 * KEY.pairs / 10_800 < key.pairs < 500
    assert fulfilled(requests, "sense") > 8 * 30


def test_floods_are_served_by_their_weights():
    requests = traffic(40, heavy=(SENSING, 25), light=(SENSING, 25))
    for request in requests:
        request.weight = 3 if request.flow == "heavy" else 1
    play(requests, 41)
    assert 2.2 < fulfilled(requests, "heavy") / fulfilled(requests, "light") < 3.5


def test_a_key_order_meets_its_deadline_through_a_flood():
    key = Request(0, "key", replace(KEY, pairs=720, deadline_ms=18_000))
    requests = traffic(20, flood=(SENSING, 3 * CAPACITY))
    play([key, *requests], 21)
    assert key.fulfilled
    assert fulfilled(requests) > 0.7 * CAPACITY * 20


def test_a_key_order_takes_turns_with_one_long_stored_order():
    key = Request(0, "key", replace(KEY, pairs=400_000))
    long = Request(SECOND, "long", Terms("keep", 2500, 0.8, 30_000))
    play([key, long], 31)
    assert long.fulfilled
    assert key.longest_standstill < 5 * SECOND


def test_long_measured_orders_all_keep_pace():
    keys = [Request(0, f"key{pairs}", replace(KEY, pairs=pairs)) for pairs in (10_000, 50_000)]
    play([*keys, *traffic(300, single=(ONE_PAIR, 2))], 300, SERIAL)
    for key in keys:
        assert key.pairs / key.terms.pairs > 300 * SECOND / key.terms.deadline_ns


def test_a_modest_application_gets_through_a_crowd_of_every_shape():
    requests = traffic(30, modest=(SENSING, 2)) + motley(Random(1), 30)  # an eighth is its share
    play(requests, 31)
    assert share_fulfilled(requests, "modest") > 0.7


def test_a_modest_application_gets_through_that_crowd_on_a_link_that_barely_serves_it():
    requests = traffic(60, modest=(SENSING, 2)) + motley(Random(1), 60)
    play(requests, 61, hardware(20, 20, 61))
    assert share_fulfilled(requests, "modest") > 0.85


def test_a_link_that_takes_one_order_at_a_time_serves_a_flood_from_its_warm_memory():
    requests = traffic(40, modest=(SENSING, 2), flood=(SENSING, 50))
    play(requests, 41, hardware(20, 20, 55))
    assert share_fulfilled(requests, "modest") > 0.7
    assert fulfilled(requests) / 40 > 9


def test_a_flood_that_a_crowded_machine_has_thinned_still_leaves_room():
    def modest_share(stands_for):
        requests = traffic(150, modest=(SENSING, 2), flood=(SENSING, 10))
        for request in requests:
            request.stands_for = stands_for if "flood" in request.flow else 1
        play(requests, 151, hardware(20, 20, 61))
        return share_fulfilled(requests, "modest")

    assert modest_share(stands_for=5) > 0.88 > modest_share(stands_for=1)


def test_chances_allow_for_applications_that_are_slower_than_the_lead_can_see():
    link, slow = hardware(12, 12, 7, 50), Delays(unseen_ns=5 * MS // 4)
    requests = traffic(200, one=(ONE_PAIR, 3), eight=(replace(SENSING, together=False), 1))
    LinkModel(link, planner(link), 1, slow).run(requests, 201 * SECOND)
    assert surprise([r for r in requests if r.admitted and r.ended])[0] < 3


def test_the_same_seed_gives_the_same_answers():
    runs = [traffic(3, seed=Random(7).random(), a=(SENSING, 40), b=(ONE_PAIR, 9)) for _ in range(2)]
    for requests in runs:
        play(requests, 4)
    assert runs[0] == runs[1]

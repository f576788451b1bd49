"""No measured order stands still, and the other orders' chances allow for that."""

from random import Random

from msgspec.structs import replace

from benchmarks.planner.calibration import surprise
from benchmarks.planner.fairness import motley
from benchmarks.planner.link_model import Request
from entlink.model.orders import Reason, Terms
from entlink.model.time import MS, SECOND
from entlink.planner.scheduling.trickle import MAX_SILENCE_NS
from tests.support.planning import (
    KEY,
    NOW,
    ONE_PAIR,
    SERIAL,
    admitted,
    job,
    planner,
    play,
    traffic,
    view,
)

FAR = replace(KEY, pairs=2000)


def longest_silence(requests):
    return max(r.longest_standstill for r in requests if r.admitted and r.terms.mode == "measure")


def test_measured_orders_keep_moving_in_a_mixed_overload():
    keys = [Request(0, f"key{i}", FAR) for i in range(3)]
    nearer = traffic(30, nearer=(Terms("measure", 300, 0.9, 15_000), 1))
    requests = [*keys, *nearer, *motley(Random(1), 30)]
    play(requests, 31)
    assert all(key.admitted for key in keys)
    assert longest_silence(requests) < MAX_SILENCE_NS + 200 * MS
    assert surprise([r for r in requests if r.admitted and r.ended])[0] < 3


def test_a_starved_order_does_not_wait_for_a_measured_one_that_goes_before_stored_pairs():
    keys = [Request(0, f"key{i}", FAR) for i in range(5)]
    stored = Request(MS, "stored", Terms("keep", 500, 0.8, 60_000))
    urgent = Request(2 * MS, "urgent", Terms("measure", 2500, 0.9, 14_000))
    play([*keys, stored, urgent], 20)
    assert urgent.fulfilled and stored.fulfilled
    assert longest_silence(keys) < MAX_SILENCE_NS + 200 * MS


def test_measured_orders_keep_moving_on_a_flooded_slow_link():
    keys = [Request(0, f"key{i}", FAR) for i in range(5)]
    flood = traffic(120, flood=(ONE_PAIR, 20), samples=(Terms("measure", 15, 0.9, 10_000), 0.5))
    play([*keys, *flood], 121, SERIAL)
    assert longest_silence(keys) < MAX_SILENCE_NS + 2 * SECOND
    assert surprise([r for r in flood if r.admitted and r.ended])[0] < 3


def test_a_silent_order_goes_first_for_one_pair():
    policy = planner()
    key = admitted(policy, FAR)
    assert policy.decide(view()).wake_at == NOW + MAX_SILENCE_NS
    later = view(NOW + MAX_SILENCE_NS)
    assert policy.decide(later).shares[0].first == 1
    key.remaining -= 1
    assert policy.decide(later).shares[0].first == 0


def test_time_without_room_at_the_readers_is_no_silence():
    policy = planner()
    key = admitted(policy, FAR)
    key.credit = 0
    policy.decide(view())
    key.credit = key.remaining
    assert policy.decide(view(NOW + 2 * MAX_SILENCE_NS)).shares[0].first == 0


def test_a_chance_allows_for_a_pair_that_will_go_first():
    policy = planner(SERIAL)
    admitted(policy, FAR)
    policy.decide(view())
    hurried = replace(ONE_PAIR, deadline_ms=600, confidence=0.5)
    early, late = NOW + SECOND, NOW + MAX_SILENCE_NS - 100 * MS
    before, during = (policy.quote(job(hurried, at), view(at)).chance for at in (early, late))
    assert during < before - 0.01


def test_a_measured_order_is_refused_if_its_least_pairs_would_sink_another():
    policy = planner(SERIAL)
    admitted(policy, Terms("measure", 570, 0.9, 60_000, confidence=0.6))
    assert policy.admit(job(FAR, flow="a/other"), view()).reason is Reason.OVERLOADED

"""Plans are reused while the delays only wobble, and chances stay what they would have been."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.model.delays import Delay
from entlink.model.orders import Cause, Reason, Terms
from entlink.model.time import MS, US
from entlink.policy import offers
from entlink.policy.plans import plan_for
from tests.policy.test_admission import NOW, QUICK, SERIAL, job, policy_for
from tests.support.virtual import ONE_PAIR, SENSING, link


def wobbling(rng, most_ns):
    steps = [rng.randrange(200 * US, most_ns) for _ in range(4)]
    herald, taking, overstay, sync = (Delay(2 * ns // 3, ns) for ns in steps)
    return QUICK._replace(herald=herald, taking=taking, overstay=overstay, sync=sync)


@pytest.mark.parametrize(("hardware", "terms"), [(link(), SENSING), (SERIAL, SENSING)])
def test_wobbling_delays_cost_a_calm_link_no_new_plan_or_counter_offer(hardware, terms):
    policy, rng = policy_for(hardware), Random(1)
    policy.quote(job(terms), NOW)
    planned = plan_for.cache_info().misses
    for _ in range(50):
        policy.quote(job(terms, delays=wobbling(rng, 450 * US)), NOW)
    assert plan_for.cache_info().misses == planned


@pytest.mark.parametrize(
    ("decay_ms", "terms"), [(450, SENSING), (700, SENSING), (40, ONE_PAIR), (150, ONE_PAIR)]
)
def test_a_link_that_remembers_quotes_nearly_what_a_fresh_one_does(decay_ms, terms):
    hardware, rng = link(success_prob=1e-4, decay_ms=decay_ms), Random(decay_ms)
    policy = policy_for(hardware)
    for _ in range(150):
        delays = wobbling(rng, rng.choice((MS, 2 * MS, 6 * MS)))
        remembered, fresh = (
            each.quote(job(terms, delays=delays), NOW).chance
            for each in (policy, policy_for(hardware))
        )
        assert 1 - remembered == pytest.approx(1 - fresh, rel=0.5, abs=0.002)


def test_a_hopeless_order_is_told_the_chance_of_the_memory_as_it_is():
    policy = policy_for(link(success_prob=1e-4, decay_ms=1500))
    terms = replace(SENSING, deadline_ms=50, confidence=0.9999)
    cold = policy.quote(job(terms), NOW)
    assert cold.reason is Reason.HOPELESS and 0.3 < cold.chance < 0.5
    policy.queue.warm_for(policy.plan(job(terms), 30).recipe.warmth, NOW)
    assert policy.quote(job(terms), NOW).chance > 0.95


def test_a_long_shot_on_a_slow_link_loses_only_the_reserve_of_its_chance():
    policy = policy_for(link(qubits=4, emitters=1, success_prob=1.2e-7))
    quote = policy.quote(job(Terms("keep", 1, 0.9, 120_000, confidence=0.1)), NOW)
    assert 0.65 < quote.chance < 0.67  # 0.012 pairs a second, for three quarters of the time


def test_repeated_refusals_for_slow_hand_overs_share_their_counter_offers(monkeypatch):
    policy, searches, later = policy_for(link(decay_ms=25)), [], offers.later
    monkeypatch.setattr(offers, "later", lambda *given: searches.append(1) or later(*given))
    for ms in range(0, 500, 10):
        delays = QUICK._replace(taking=Delay(2 * MS, 3 * MS + ms))
        quote = policy.admit(job(ONE_PAIR, now=NOW + ms * MS, delays=delays), NOW + ms * MS)
        assert quote.cause is Cause.DELAY and quote.counter_offers
    assert len(searches) == 3


def test_a_measured_order_that_came_too_late_is_not_refused_as_cold():
    late = job(Terms("measure", 5, 0.9, 36), now=NOW - 9 * MS)
    late.late_ns = 9 * MS
    assert policy_for(link()).quote(job(late.terms), NOW).reason is None
    assert policy_for(link()).quote(late, NOW).cause is Cause.DELAY


def test_nor_is_a_stored_one_that_needs_no_warm_memory():
    late = job(Terms("keep", 5, 0.5, 36), now=NOW - 9 * MS)
    late.late_ns = 9 * MS
    assert policy_for(link()).quote(late, NOW).cause is Cause.DELAY

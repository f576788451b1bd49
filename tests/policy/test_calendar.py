"""The calendar's sums, and what it leaves beside one large promise."""

from random import Random

import pytest

from entlink.model.orders import Cause, Terms
from entlink.policy.timeline import Claim, Timeline, stretches
from tests.policy.test_admission import LASTING, NOW, job, policy_for


@pytest.mark.parametrize("seed", range(20))
def test_the_steps_add_up_the_claims_of_each_moment(seed):
    rng, claims = Random(seed), []
    for _ in range(rng.randrange(12)):
        starts = rng.randrange(40)
        claims.append(
            Claim(rng.choice("ab"), rng.randrange(9), starts + rng.randint(1, 20), starts)
        )
    span = Claim("a", 0, rng.randint(21, 50), rng.randrange(20))

    def at(time):
        open = [each for each in claims if each.starts <= time < each.ends]
        return tuple(sum(each.amount for each in open if each.flow == flow) for flow in "ab")

    moments = [at(time) for time in range(span.starts, span.ends)]
    found = [each[2:] for each in stretches(claims, span) for _ in range(each.starts, each.ends)]
    assert found == moments
    assert sum(Timeline().peak(claims, span)) == max(map(sum, moments))


def loop(part):
    return Terms.standing(8, 0.7, 55 / part, int(65_000 * part), confidence=0.5)


@pytest.mark.parametrize("first", [LASTING["measured"], LASTING["stored"], loop])
@pytest.mark.parametrize("second", LASTING)
def test_a_modest_long_order_gets_in_beside_the_largest_of_any_kind(first, second):
    policy = policy_for()
    parts = (percent / 100 for percent in range(80, 30, -1))
    assert any(not policy.admit(job(first(part), "a/first"), NOW).reason for part in parts)
    assert policy.admit(job(LASTING[second](0.03), "a/second"), NOW).reason is None


def test_a_standing_order_that_is_too_large_to_last_is_told_so_and_may_be_brief():
    def standing(periods):
        return job(Terms.standing(2, 0.7, 17, periods, confidence=0.5))

    refused = standing(200_000)
    quote = policy_for().admit(refused, NOW)
    assert (quote.cause, quote.retry_after_ms) == (Cause.RESERVE, None)
    offer = next(filter(None, refused.search))
    assert policy_for().admit(job(offer.terms), NOW).reason is None
    assert policy_for().admit(standing(1000), NOW).reason is None


@pytest.mark.parametrize("seed", range(20))
def test_a_timeline_finds_what_a_walk_does(seed):
    rng, timeline = Random(seed), Timeline()

    def claims(count):
        starts = [rng.randrange(5000) for _ in range(count)]
        return [
            Claim(rng.choice("ab"), rng.randrange(9), n + rng.randint(1, 300), n) for n in starts
        ]

    windows, gone, orders = claims(rng.choice([0, 1, 30, 600])), claims(20), claims(5)
    for claim, sign in [(c, 1) for c in gone + windows] + [(c, -1) for c in gone]:
        timeline.add(claim._replace(starts=claim.starts - 7, ends=claim.ends - 7), sign)
    timeline.lag_ns = 7
    for _ in range(20):
        since, until = sorted(rng.sample(range(-10, 5500), 2))
        span, limits = Claim(rng.choice("abc"), 0, until, since), rng.sample(range(99), 2)
        walk = list(stretches(windows + orders, span))
        assert sum(timeline.peak(orders, span)) == max(each.own + each.others for each in walk)
        assert timeline.own_peak(orders, span) == max(each.own for each in walk)
        over = [each for each in walk if each.own > limits[0] or sum(each[2:]) > limits[1]]
        assert list(timeline.beyond(orders, span, *limits)) == over
        assert merged(timeline.full(orders, span, *limits, 40), 40) == merged(over, 40)


def merged(times, apart):
    runs = []
    for starts, ends, *_ in times:
        runs.append((runs.pop()[0] if runs and starts - runs[-1][1] < apart else starts, ends))
    return runs

import math
from random import Random

import pytest

from entlink.policy.duration import Wait, quantile, risk, stages_hazard


def poisson_below(count, mean):
    return sum(math.exp(i * math.log(mean) - mean - math.lgamma(i + 1)) for i in range(count))


@pytest.mark.parametrize("stages", [1, 2, 3, 8, 50, 1024])
@pytest.mark.parametrize("stated", [0.1, 0.01, 0.001])
def test_a_count_of_poisson_successes_has_about_its_true_risk(stages, stated):
    true = poisson_below(stages, quantile(stages, stages, 2 * stages, stated))
    assert 0.88 * stated < true < 1.02 * stated


def test_a_fixed_time_is_sure():
    assert (risk(5, 0, 0, 5), risk(5, 0, 0, 4.9), quantile(5, 0, 0, 0.01)) == (0, 1, 5)


@pytest.mark.parametrize("chance", [1, 0.9, 0.5, 0.2, 0.01])
def test_a_wait_that_may_be_over_already_has_about_its_true_risk(chance):
    cumulants = Wait([(0, 0)], 1).left(0, chance)
    for limit in 1, 2, 4:
        assert risk(*cumulants, limit) == pytest.approx(chance * math.exp(-limit), rel=0.12)


def test_the_quantile_is_the_inverse_of_the_risk():
    rng = Random(1)
    for _ in range(2000):
        spread, stated = 10 ** rng.uniform(0, 20), 10 ** rng.uniform(-6, -1)
        cumulants = 3 * spread, spread**2, rng.uniform(-1, 6) * spread**3
        assert risk(*cumulants, quantile(*cumulants, stated)) == pytest.approx(stated, rel=1e-6)


@pytest.mark.parametrize("elapsed", [0, 0.5, 1, 2.5, 7])
def test_what_is_left_of_a_wait_agrees_with_its_risks(elapsed):
    wait = Wait([(0, 0), (1, 0), (2, 1e-4), (3, 2)], 0.5)
    step = 0.005
    tail = [(time, wait.risk(time, elapsed)) for time in (step * (i + 0.5) for i in range(10_000))]
    m1, m2, m3 = (sum(n * time ** (n - 1) * p * step for time, p in tail) for n in (1, 2, 3))
    expected = m1, m2 - m1**2, m3 - 3 * m1 * m2 + 2 * m1**3
    assert wait.left(elapsed) == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize("count", [1, 2, 7, 100])
@pytest.mark.parametrize("of_mean", [0.3, 0.8, 1, 1.0001, 1.5])
def test_stages_have_their_true_chances_at_both_ends(count, of_mean):
    summed = stages_hazard([1.0] * count, count * of_mean)
    assert math.exp(-summed) == pytest.approx(poisson_below(count, count * of_mean), rel=0.01)
    # The last of `count` emitters, each of which succeeds once.
    limit = of_mean * sum(1 / rate for rate in range(1, count + 1))
    summed = stages_hazard(range(1, count + 1), limit)
    assert -math.expm1(-summed) == pytest.approx((-math.expm1(-limit)) ** count, rel=0.02)

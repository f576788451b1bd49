import math

import pytest

from entlink.planner.chances.duration import FOREVER, Duration, mixture, stages


def poisson_below(count, mean):
    return sum(math.exp(i * math.log(mean) - mean - math.lgamma(i + 1)) for i in range(count))


@pytest.mark.parametrize("count", [1, 2, 8, 50, 300])
@pytest.mark.parametrize("sigmas", [-0.9, 0, 1, 3, 5])
def test_a_count_of_poisson_successes_has_its_exact_tail(count, sigmas):
    limit = count + sigmas * math.sqrt(count)
    assert stages(count, 1).exceeds(limit) == pytest.approx(poisson_below(count, limit), rel=1e-5)


def test_the_tail_of_a_large_count_errs_on_the_late_side():
    exact = poisson_below(5000, 5200)
    assert exact <= stages(5000, 1).exceeds(5200) < 1.5 * exact


def test_an_exponential_wait_forgets_its_past():
    chance, late = stages(1, 0.5).past(6)
    assert chance == pytest.approx(math.exp(-3))
    assert late == pytest.approx(stages(1, 0.5).plus(6))


def test_a_mixture_can_take_a_case_back_out():
    quick, slow = stages(2, 1), stages(9, 0.5)
    both = mixture([(0.75, quick), (0.25, slow)])
    assert mixture([(4 / 3, both), (-1 / 3, slow)]) == pytest.approx(quick)


@pytest.mark.parametrize("risk", [0.5, 0.05, 1e-5])
def test_a_quantile_is_safe_and_close(risk):
    duration = stages(8, 1e-7)
    assert 0.9 * risk < duration.exceeds(duration.quantile(risk)) <= risk


@pytest.mark.parametrize("duration", [FOREVER, Duration(0.0), Duration(1e24, 4e11), Duration(-5.0)])
def test_a_duration_with_next_to_no_spread_has_a_quantile(duration):
    assert duration.quantile(0.05) == pytest.approx(duration.mean)

"""Chances on random links and order shapes. `benchmarks/policy/calibration.py` is the long run."""

import pytest

from benchmarks.policy.calibration import KINDS, admitted, draw, overstated, play, wrongly_hopeless

SEEDS = range(4 * len(KINDS))


def check_chances(seed, count):
    """Returns how many orders were admitted."""
    trial = draw(seed, count)
    placed = play(trial)
    orders = [order for each in placed for order in admitted(each)]
    assert all(order.terms.confidence <= order.chance <= 0.999 for order in orders)
    assert list(overstated(trial, placed)) == [], seed
    return len(orders)


@pytest.mark.parametrize("kind", KINDS)
def test_failures_stay_within_the_stated_chances(kind):
    seeds = SEEDS[list(KINDS).index(kind) :: len(KINDS)]
    assert sum(check_chances(seed, 150) for seed in seeds) > 180


NEEDS_WARMTH = pytest.mark.xfail(strict=True, reason="Only a set's chance counts a warm memory")


@pytest.mark.parametrize("seed", [pytest.param(s, marks=[NEEDS_WARMTH] * (s == 11)) for s in SEEDS])
def test_what_is_feasible_is_not_called_hopeless(seed):
    trial = draw(seed, 1)
    trial = trial._replace(flows=[flow._replace(arrivals_s=[0]) for flow in trial.flows])
    assert list(wrongly_hopeless(trial, play(trial))) == []

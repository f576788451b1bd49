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


@pytest.mark.parametrize(
    ("seed", "orders"), [(94, 400), (6148, 1000), (6377, 200), (20015, 400), (990095, 600)]
)
def test_they_do_so_where_orders_of_unlike_shapes_meet(seed, orders):
    """Another's stale halves, a batch that cannot fill, a set that is passed, a burst, and a
    large set among halves that are reset too soon for it.
    """
    assert check_chances(seed, orders) > 20


@pytest.mark.parametrize("seed", SEEDS)
def test_what_is_feasible_is_not_called_hopeless(seed):
    trial = draw(seed, 1)
    trial = trial._replace(flows=[flow._replace(arrivals_s=[0]) for flow in trial.flows])
    assert list(wrongly_hopeless(trial, play(trial))) == []

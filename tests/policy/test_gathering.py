import math
from functools import partial
from random import Random

import numpy as np
import pytest

from benchmarks.policy.gathering import Link, limit_for, simulate
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy import duration
from entlink.policy.gathering import Gathering

LINKS = [
    Link(20, 20, 10, 8, 77 * MS, 80 * MS),
    Link(12, 12, 10, 8, 80 * MS, 80 * MS),
    Link(8, 8, 100, 8, 44 * MS, 45 * MS),
    Link(12, 2, 200, 8, 22 * MS, 25 * MS),
    Link(6, 6, 35, 2, 3 * MS, 4 * MS),
    Link(4, 2, 30, 1, 2 * MS, 3 * MS),
]


@pytest.mark.parametrize("link", LINKS)
@pytest.mark.parametrize("idle_lives", [0, 0.4, 5])
def test_stated_times_are_those_of_a_simulation(link, idle_lives):
    model, idle_ns = link.gathering(), idle_lives * link.usable_ns
    waits = simulate(link, 20_000, np.random.default_rng(1), idle_ns)
    assert waits.mean() == pytest.approx(model.left(0, idle_ns)[0], rel=0.07)
    for elapsed in 0, np.median(waits[waits > 0]):
        rest = waits[waits > elapsed] - elapsed if elapsed else waits
        limit = limit_for(partial(model.risk, elapsed=elapsed, idle_ns=idle_ns), 0.1)
        assert 0.08 < np.mean(rest > limit) < 0.112


def test_halves_that_never_expire_take_a_sum_of_stages():
    mean, variance, third = Link(1024, 1, SECOND, 500, NEVER, NEVER).gathering().left()
    assert mean == pytest.approx(500, rel=1e-3)
    assert variance == pytest.approx(500, rel=0.02)
    assert third == pytest.approx(1000, rel=0.3)


def test_one_pair_is_an_exponential_wait():
    model = Gathering([0.5], 1, 1.5, [])
    assert model.risk(6, elapsed=3) == pytest.approx(math.exp(-3))
    assert model.left(3) == pytest.approx((2, 4, 16))


def test_an_order_that_has_waited_did_not_find_its_set_ready():
    model = LINKS[0].gathering()
    for idle_ns in 60 * MS, SECOND:
        assert model.risk(0, 0, idle_ns) < 0.5
        assert model.risk(0, 1, idle_ns) == 1


@pytest.mark.parametrize(("rates", "usable_ns"), [([1e-6], 0), ([1e-6], -5), ([1e-6, 0], MS)])
def test_an_impossible_set_takes_forever(rates, usable_ns):
    model = Gathering(rates, usable_ns, MS, [])
    assert model.risk(SECOND, 0, SECOND) == pytest.approx(1)
    assert model.left()[0] == pytest.approx(duration.FOREVER)


def test_extreme_links_give_sound_answers():
    rng = Random(2)
    for _ in range(1500):
        free = round(2 ** rng.uniform(0, 10))
        usable = rng.choice((NEVER, 10 ** rng.uniform(0, 18), 10 ** rng.uniform(5, 10)))
        cutoff = usable * rng.choice((1, 1.05, 1.5, 100))
        emitters, pairs = rng.choice((1, rng.randint(1, free), free)), rng.randint(1, free)
        model = Link(free, emitters, 10 ** rng.uniform(-6, 6), pairs, usable, cutoff).gathering()
        for _ in range(4):
            elapsed, idle_ns = (rng.choice((0, 10 ** rng.uniform(0, 19))) for _ in range(2))
            risks = [model.risk(10.0**power, elapsed, idle_ns) for power in range(0, 20, 2)]
            assert risks == sorted(risks, reverse=True)
            assert 0 <= risks[-1] <= risks[0] <= 1
            left = model.left(elapsed, idle_ns)
            assert all(map(math.isfinite, left)) and min(left[:2]) >= 0
            assert 0 <= duration.risk(*left, SECOND) <= 1
            assert math.isfinite(duration.quantile(*left, 0.05))

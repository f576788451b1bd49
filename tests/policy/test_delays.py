"""A delay's constant part is told from its spread, and its figures are steady until it changes."""

from random import Random

import pytest

from entlink.model.delays import Samples
from entlink.model.time import MS, US


def feed(samples, draw, count):
    """Returns how often the figures changed."""
    return sum(samples.add(int(draw()), max(samples.at, 0) + 50 * MS) for _ in range(count))


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("constant_ns", [0, MS, 10 * MS])
def test_a_constant_part_adds_nothing_to_the_spread(constant_ns, seed):
    samples, random = Samples(in_spells=True), Random(seed)
    feed(samples, lambda: constant_ns + random.uniform(100 * US, 300 * US), 300)
    assert samples.delay.usual_ns == pytest.approx(constant_ns + 200 * US, abs=100 * US)
    assert samples.delay.spread_ns < 120 * US


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("in_spells", [False, True])
def test_luck_seldom_changes_the_figures_and_a_slow_spell_soon_does(in_spells, seed):
    samples, random = Samples(in_spells=in_spells), Random(seed)
    feed(samples, lambda: 500 * US * random.lognormvariate(0, 0.4), 200)
    assert feed(samples, lambda: 500 * US * random.lognormvariate(0, 0.4), 2000) < 60
    feed(samples, lambda: 5 * MS, 3)
    assert samples.delay.slow_ns == 5 * MS

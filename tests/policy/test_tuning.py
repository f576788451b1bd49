import math
from functools import partial
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.policy.gathering import limit_for
from benchmarks.policy.tuning import by_ramp, hardware, simulate
from entlink.model.physics import Calibration, werner_fidelity
from entlink.model.time import MS, SECOND
from entlink.policy.tuning import tune


def waits(link, free, pairs, ramp, idle_ns=0.0, **more):
    rng = np.random.default_rng(1)
    return simulate(link, free, pairs, by_ramp(ramp), ramp.last, 20_000, rng, idle_ns, **more)


def test_a_good_link_makes_over_68_sets_a_second():
    link = hardware(20, 80)
    ramp, _ = tune(link, 8, 0.9, 3 * MS)
    assert SECOND / waits(link, 20, 8, ramp, hold_ns=5 * MS).mean() > 68


def test_a_weak_link_can_serve_the_sensing_order():
    _, model = tune(hardware(12, 40), 8, 0.9, 3 * MS)
    assert model.risk(195 * MS) < 0.012


@pytest.mark.parametrize(
    ("free", "emitters", "life_ms", "pairs"), [(20, 20, 80, 8), (12, 12, 40, 8), (4, 1, 30, 2)]
)
@pytest.mark.parametrize("dead_ns", [0, 3 * MS])
def test_stated_times_are_those_of_a_simulation(free, emitters, life_ms, pairs, dead_ns):
    link = replace(hardware(free, life_ms), emitters=emitters)
    ramp, model = tune(link, pairs, 0.9, 3 * MS, dead_ns)
    assert waits(link, free, pairs, ramp, dead_ns=dead_ns).mean() == pytest.approx(
        model.left()[0], rel=0.03
    )
    for rounds, least in (0, 0.088), (0.5, 0.088), (1.5, 0):
        idle_ns = rounds * ramp.rise_ns
        limit = limit_for(partial(model.risk, idle_ns=idle_ns), 0.1)
        true = np.mean(waits(link, free, pairs, ramp, idle_ns, dead_ns=dead_ns) > limit)
        assert least < true < 0.11


def test_single_pairs_get_the_highest_setting_that_lasts_the_margin():
    link = hardware(20, 80)
    assert link.highest_setting(0.9, 0) == pytest.approx(5)
    ramp, _ = tune(link, 1, 0.9, 3 * MS)
    assert ramp.first == ramp.last == pytest.approx(link.highest_setting(0.9, 3 * MS))
    assert link.at(ramp.last).life_ns(0.9) == pytest.approx(3 * MS, abs=10)


def test_no_setting_serves_an_impossible_order():
    link = hardware(20, 80)
    assert tune(link, 21, 0.9, MS) is None
    assert tune(link, 8, 1.0, MS) is None
    assert tune(link, 8, 0.9, SECOND) is None


def test_any_link_gets_a_safe_ramp_and_sound_times():
    rng = Random(3)
    for _ in range(1500):
        free, best = round(2 ** rng.uniform(0, rng.choice((5, 5, 10)))), rng.uniform(0.9, 1)
        link = Calibration(
            qubits=free,
            km=1,
            emitters=rng.choice((1, rng.randint(1, free), free)),
            attempt_hz=10 ** rng.uniform(0, 6),
            success_prob=10 ** rng.uniform(-6, 0),
            fidelity=best - rng.choice((0, 0.001, 0.02, 0.3)),
            best_fidelity=best,
            decay_ms=10 ** rng.uniform(0, 9),
        )
        least, margin_ns = rng.choice((0, 0.25, 0.3, 0.6, 0.9)), rng.choice((0, MS))
        found = tune(link, rng.randint(1, free), least, margin_ns, rng.choice((0, MS)))
        if found is None:
            continue
        ramp, model = found
        assert 0 < ramp.first <= ramp.last <= 1 / link.success_prob
        for part in 0, rng.random(), 1:
            setting = ramp.first + part * (ramp.last - ramp.first)
            fresh = best - setting * (best - link.fidelity)
            age_ns = (1 - part) * ramp.rise_ns + margin_ns
            assert fresh > 0.5
            assert werner_fidelity(fresh, link.decay_ms, age_ns) >= least
        elapsed, idle_ns = (rng.choice((0, 10 ** rng.uniform(0, 19))) for _ in range(2))
        risks = [model.risk(10.0**power, elapsed, idle_ns) for power in range(0, 20, 2)]
        assert risks == sorted(risks, reverse=True)
        assert 0 <= risks[-1] <= risks[0] <= 1
        left = model.left(elapsed, idle_ns)
        assert all(map(math.isfinite, left)) and min(left[:2]) >= 0

"""The closed forms against a direct simulation of the memory."""

import math
from collections import deque
from random import Random

import pytest

from entlink.model.time import MS
from entlink.planner.physics import Source
from tests.support.planning import hardware

RUNS = 4000


def simulate(rng, link, pairs, stays_ms, together, expiries_ms=()):
    now, made, leaving = 0.0, 0, deque(expiries_ms)
    while (len(leaving) if together else made) < pairs:
        free = min(link.emitters, link.qubits - len(leaving))
        success = now + rng.expovariate(free * link.emitter_rate / 1000) if free else math.inf
        if leaving and leaving[0] < success:
            now = leaving.popleft()
        else:
            now, made = success, made + 1
            leaving.append(now + stays_ms)
    return now * MS


@pytest.mark.parametrize(
    ("qubits", "emitters", "pairs", "life_ms", "expiries_ms"),
    [
        (20, 20, 8, 77, ()),
        (20, 20, 8, 40, ()),
        (20, 20, 8, 57, (5, 20, 30, 45, 55)),
        (4, 4, 3, 30, ()),
        (12, 1, 2, 30, ()),
        (12, 1, 2, 60, (40,)),
        (64, 64, 20, 60, tuple(range(3, 48, 4))),
    ],
)
def test_a_set_is_late_about_as_often_as_computed(qubits, emitters, pairs, life_ms, expiries_ms):
    link, rng = hardware(qubits, emitters, life_ms), Random(1)
    work = Source(link).together(pairs, qubits, life_ms * MS, [ms * MS for ms in expiries_ms])
    times = [simulate(rng, link, pairs, life_ms, True, expiries_ms) for _ in range(RUNS)]
    limit = work.quantile(0.05)
    assert 0.03 < sum(time > limit for time in times) / RUNS < 0.065
    assert sum(times) / RUNS == pytest.approx(work.mean, rel=0.1)


@pytest.mark.parametrize(
    ("qubits", "emitters", "pairs", "away_ms"),
    [(10, 10, 8, 7), (4, 4, 20, 100), (4, 1, 12, 500), (4, 4, 9, 2000), (20, 5, 50, 300)],
)
def test_pairs_one_by_one_are_late_no_more_often_than_computed(qubits, emitters, pairs, away_ms):
    link, rng = hardware(qubits, emitters, 50), Random(1)
    limit = Source(link).one_by_one(pairs, qubits, away_ms * MS).quantile(0.05)
    times = sorted(simulate(rng, link, pairs, away_ms, False) for _ in range(RUNS // 2))
    assert 0.98 < limit / times[len(times) * 95 // 100] < 1.25

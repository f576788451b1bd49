"""Timed halves against a qubit-by-qubit simulation, and against closed forms."""

import math
from random import Random
from statistics import fmean

import pytest

from entlink.model.time import MS, NEVER, SECOND
from entlink.simulator.cutoff import TimedHalves

QUBITS, RATE, CUTOFF_NS = 12, 10.0, 70 * MS
TRIALS = 3000


def timed(seed, emitters=QUBITS, rate=RATE):
    halves = TimedHalves([min(free, emitters) * rate for free in range(QUBITS + 1)], seed << 50)
    halves.change(CUTOFF_NS, QUBITS, 0)
    return halves


def plain_successes(random, until):
    """Each qubit attempts, holds its half for the cut-off, and starts again."""
    times = []
    for _ in range(QUBITS):
        at = -CUTOFF_NS
        while (at := at + CUTOFF_NS + random.expovariate(RATE / SECOND)) <= until:
            times.append(at)
    return sorted(times)


def assert_same_mean(ours, theirs):
    def variance_of_mean(values):
        mean = fmean(values)
        return fmean((value - mean) ** 2 for value in values) / len(values)

    spread = math.sqrt(variance_of_mean(ours) + variance_of_mean(theirs))
    assert abs(fmean(ours) - fmean(theirs)) < 4 * spread


@pytest.mark.parametrize("after_ms", [30, 70, 120, 600, 3000])
def test_the_count_and_ages_are_those_of_independent_qubits(after_ms):
    now, random = after_ms * MS, Random(1)
    ours = [timed(seed).take(NEVER, now) for seed in range(TRIALS)]
    theirs = [
        [at for at in plain_successes(random, now) if at > now - CUTOFF_NS] for _ in range(TRIALS)
    ]
    for measure in (len, lambda halves: len(halves) ** 2, lambda h: sum(now - at for at in h)):
        assert_same_mean([*map(measure, ours)], [*map(measure, theirs)])


def test_a_set_comes_as_soon_as_from_independent_qubits():
    def first_set(times):
        sets = zip(times, times[5:], strict=False)
        return next((last for first, last in sets if last - first < CUTOFF_NS), SECOND)

    random = Random(2)
    ours = [min(timed(seed).time_of(6, 0, SECOND), SECOND) for seed in range(TRIALS)]
    assert_same_mean(ours, [first_set(plain_successes(random, SECOND)) for _ in range(TRIALS)])


@pytest.mark.parametrize("after_ms", [700, 60_000], ids=["played", "settled"])
def test_one_emitter_fills_the_memory_as_in_erlangs_loss_system(after_ms):
    load = 150 * CUTOFF_NS / SECOND
    weights = [load**count / math.factorial(count) for count in range(QUBITS + 1)]
    expected = Random(3).choices(range(QUBITS + 1), weights, k=TRIALS)
    counts = [len(timed(seed, 1, 150).take(NEVER, after_ms * MS)) for seed in range(TRIALS)]
    assert_same_mean(counts, expected)
    assert_same_mean([n == QUBITS for n in counts], [n == QUBITS for n in expected])


def test_a_change_keeps_the_halves_that_are_young_enough():
    before, halves = timed(4).take(NEVER, 200 * MS), timed(4)
    halves.change(30 * MS, QUBITS, 200 * MS)
    young = [at for at in before if at > 170 * MS]
    assert 0 < len(young) < len(before)
    assert halves.take(NEVER, 200 * MS) == young

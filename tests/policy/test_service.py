"""The time of pairs one by one, against playing them out."""

import heapq
from random import Random
from statistics import fmean, pstdev

import pytest

from entlink.policy.service import Emitters, gathering, one_by_one_work, set_work


def played(source, pairs, kept, random):
    at, held = 0.0, []
    for _ in range(pairs):
        luck = random.expovariate(1)
        while held and (used := source.rate_beside(len(held)) * (held[0] - at)) <= luck:
            luck, at = luck - used, heapq.heappop(held)
        at += luck / source.rate_beside(len(held))
        heapq.heappush(held, at + kept)
    return at


@pytest.mark.parametrize(
    ("qubits", "emitters", "pairs", "kept"), [(8, 2, 14, 4), (8, 1, 24, 8), (4, 4, 50, 1)]
)
def test_the_mean_is_right_where_pairs_wait_both_for_luck_and_for_qubits(
    qubits, emitters, pairs, kept
):
    source, random = Emitters(qubits, emitters, 1.0), Random(1)
    times = [played(source, pairs, kept, random) for _ in range(3000)]
    mean = one_by_one_work(source, pairs, kept, []).time[0]
    assert mean == pytest.approx(fmean(times), abs=0.2 * pstdev(times))


@pytest.mark.parametrize(
    ("qubits", "emitters", "pairs", "kept"),
    [(100, 100, 95, 50), (100, 100, 1000, 0.2), (300, 300, 450, 1), (300, 40, 700, 2)],
)
def test_so_it_is_where_pairs_are_reckoned_with_in_lots(qubits, emitters, pairs, kept):
    source, random = Emitters(qubits, emitters, 1.0), Random(1)
    times = [played(source, pairs, kept, random) for _ in range(300)]
    mean, variance, _ = one_by_one_work(source, pairs, kept, []).time
    assert -0.2 < (mean - fmean(times)) / pstdev(times) < 0.5
    assert 0.9 < variance**0.5 / pstdev(times) < 1.4


@pytest.mark.parametrize("held", range(3, 88, 7))
def test_a_set_beside_many_held_qubits_takes_as_long_as_in_a_smaller_memory(held):
    source, life_ns = Emitters(100, 100, 5e-8), 20_000_000
    mean = set_work(source, 8, life_ns, life_ns, 0, [(1e15, held)]).time[0]
    assert mean == pytest.approx(gathering(source, held, 8, life_ns, life_ns).left()[0], rel=0.01)

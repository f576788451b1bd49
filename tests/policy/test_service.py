"""The time of pairs one by one, against playing them out."""

import heapq
from random import Random
from statistics import fmean, pstdev

import pytest

from entlink.policy.service import Emitters, one_by_one_work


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

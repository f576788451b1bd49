import math
import random
from bisect import bisect_left
from collections import Counter

import pytest

from entlink.monitor.activity import between, quantile, sample
from entlink.wire.client_messages import WAIT_BUCKETS, WAIT_EDGES_MS
from tests.support.monitor import link_report, report


def at(uptime_s, waits=None, sum_ms=0, **counters):
    return report(
        "b", link_report("a", counters=counters, waits=waits, sum_ms=sum_ms), uptime_s=uptime_s
    )


def test_rates_are_timed_by_the_nodes_own_clock():
    activity = between(at(10, fulfilled=5, pairs=7), at(14, fulfilled=25, pairs=7))
    assert activity.by_link == {"a:b": {"fulfilled": 5}}


def test_a_restart_never_makes_a_negative_rate():
    assert between(at(99, fulfilled=500), at(2, fulfilled=6)).by_link == {"a:b": {"fulfilled": 3}}
    assert between(at(1, fulfilled=500), at(3, fulfilled=6)).by_link == {"a:b": {"fulfilled": 3}}


def test_a_sample_holds_only_what_happened_in_its_interval():
    old = at(1, {"500": 1000}, fulfilled=1000)
    new = at(2, {"500": 1000, "20": 10}, sum_ms=200, fulfilled=1010, **{"refused:overloaded": 4})
    whole = sample(0, [between(old, new)] * 2)
    assert (whole.fulfilled, whole.refused, whole.failed) == (20, {"overloaded": 8}, {})
    assert whole.wait_ms == pytest.approx((15, 19, 19.9))
    assert sample(0, [between(new, at(3, {"500": 1000, "20": 10}, sum_ms=200))]).wait_ms is None


@pytest.mark.parametrize("seed", range(20))
def test_no_percentile_is_above_the_longest_real_wait(seed):
    rng = random.Random(seed)
    waits = [rng.lognormvariate(5, 1) for _ in range(rng.choice([1, 3, 300]))]
    buckets = Counter(WAIT_BUCKETS[bisect_left(WAIT_EDGES_MS, wait)] for wait in waits)
    new = at(2, buckets, sum(waits), fulfilled=len(waits))
    median, _, p99 = sample(0, [between(at(1), new)]).wait_ms
    assert min(waits) / 2 <= median <= p99 <= max(waits)


@pytest.mark.parametrize("seed", range(20))
def test_a_quantile_lies_in_the_bucket_of_the_true_one(seed):
    rng, edges = random.Random(seed), [*WAIT_EDGES_MS, math.inf]
    waits = sorted(rng.lognormvariate(rng.uniform(0, 9), 1) for _ in range(301))
    counts = Counter(bisect_left(edges, wait) for wait in waits)
    for fraction in (0.5, 0.9, 0.99):
        estimate = quantile([(edge, counts[i]) for i, edge in enumerate(edges)], fraction)
        bucket = bisect_left(edges, waits[int(fraction * len(waits))])
        assert [0, *edges][bucket] <= estimate <= edges[bucket] and math.isfinite(estimate)


def test_a_link_that_is_added_again_has_no_rate_until_its_second_report():
    assert between(report("b", uptime_s=10), at(11, fulfilled=300)).by_link == {}

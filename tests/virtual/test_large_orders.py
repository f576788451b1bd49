"""Orders of thousands of lone pairs, on fast links. Work is counted, not timed."""

import sys

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import as_measured
from entlink.model.orders import Terms
from entlink.policy.admission import Admission
from tests.support.virtual import audited, link, recorded, run_to_end

BRIGHT = link(qubits=100, success_prob=5e-4, decay_ms=345)
"""5,000 pairs a second, each above fidelity 0.9 for 40 ms."""
SET = Terms("keep", 8, 0.9, 60, together=True, hold_ms=2)
SLOWER = as_measured(3, 6, 9)


def beside_sets(cluster, pairs):
    """Returns a large order, which comes while a set is held and is then passed by more."""
    for number in range(20):
        cluster.at(cluster.now_s + number / 50, cluster.app("a").order, "b", SET)
    cluster.run(0.001)
    return cluster.app("a").order("b", Terms("keep", pairs, 0.9, 3000, hold_ms=2))


def count_lines(monkeypatch, name):
    """How many lines of Python each call of this method of the policy runs."""
    counts, method = [], getattr(Admission, name)

    def trace(*_):
        counts[-1] += 1
        return trace

    def counted(*arguments):
        earlier = sys.gettrace()
        counts.append(0)
        sys.settrace(trace)
        try:
            return method(*arguments)
        finally:
            sys.settrace(earlier)

    monkeypatch.setattr(Admission, name, counted)
    return counts


@pytest.mark.parametrize(("qubits", "emitters"), [(100, 100), (1000, 1000), (1000, 200)])
def test_planning_takes_little_longer_for_a_large_memory(monkeypatch, qubits, emitters):
    cluster = Cluster([link(qubits=qubits, emitters=emitters, success_prob=5e-4, decay_ms=345)])
    judged, replanned = count_lines(monkeypatch, "admit"), count_lines(monkeypatch, "bound")
    assert run_to_end(cluster, beside_sets(cluster, 10 * qubits)) == ["fulfilled"]
    assert max(judged) < 45_000
    assert max(replanned) < 4000


def test_pairs_that_come_faster_than_they_can_be_handed_over_share_heralds():
    cluster = Cluster([BRIGHT])
    order = beside_sets(cluster, 1000)
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert len(recorded(cluster, records.Stored, "a", order)) < 100
    audited(cluster)


def many_heralds(timing, pause_s=0, seed=1):
    """How 25 large orders in a row end."""
    cluster, ends = Cluster([BRIGHT], seed=seed, timing=timing), []
    for _ in range(25):
        cluster.run(pause_s)
        ends += run_to_end(cluster, beside_sets(cluster, 1000))
    return cluster, ends


def test_slow_hand_overs_seldom_refuse_or_fail_an_order_of_many_heralds():
    cluster, ends = many_heralds(as_measured(2.5, 4.5, 8), pause_s=0.5)
    assert ends.count("fulfilled") >= 23
    audited(cluster)


def test_slower_ones_with_no_pause_break_no_promise():
    counts = []
    for seed in range(1, 6):
        cluster, ends = many_heralds(SLOWER, seed=seed)
        counts.append(ends.count("fulfilled"))
        assert sum(end.startswith("failed") for end in ends) <= 4
        audited(cluster)
    worst, _, median, *_ = sorted(counts)
    assert worst >= 14 and median >= 21

"""The lead learns from every late hand-over, whichever application missed it."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from tests.support.virtual import link, run_to_end

FLEETING = link(decay_ms=70, success_prob=1e-3)
"""A pair stays above 0.9 for 8 ms."""


@pytest.mark.parametrize("slow_at", "ab")
@pytest.mark.parametrize(("requester", "receiver"), ["ab", "ba"])
def test_an_application_that_keeps_missing_its_pairs_is_refused(requester, receiver, slow_at):
    cluster = Cluster([FLEETING])
    cluster.app(slow_at).habits = Habits(dawdle=1, dawdle_ns=10**9)
    orders = []
    for _ in range(12):
        orders.append(cluster.app(requester).order(receiver, Terms("keep", 1, 0.9, 200)))
        cluster.run(1.5)
    ends = run_to_end(cluster, *orders)
    assert 2 <= ends.count("failed: handover_missed") <= 5
    assert "overloaded" in ends[-1]

"""Nothing that a process keeps grows with time. `benchmarks/growth.py` is the long version."""

import os

import pytest

from entlink.client.failures import HeardFailures
from entlink.model.recent import Recent
from tests.support.growth import FAULTS, LOWERED_LIMITS, SURVIVORS, Churn, grown, overfull

KEEP_EPOCHS = [fault for fault in FAULTS if fault[0] in ("kill_app", "pause_app", "disconnect")]
SEEDS = range(1, 1 + int(os.environ.get("ENTLINK_GROWTH_SEEDS", "3")))


@pytest.fixture(autouse=True)
def lowered_limits(monkeypatch):
    for name, limit in LOWERED_LIMITS.items():
        monkeypatch.setattr(name, limit)


def left_behind(seed):
    """The attributes that a busy spell leaves larger, or past their caps."""
    churn = Churn(seed)
    churn.run(15, orders_per_s=10, faults_per_s=0.5)
    churn.rest()
    before = churn.census()
    churn.run(40, orders_per_s=10, faults_per_s=0.5)
    churn.run(40, orders_per_s=10, faults_per_s=0.2, faults=KEEP_EPOCHS)  # or the policy is new
    churn.rest()
    after = churn.census()
    assert churn.orders > 800
    assert before.keys() >= set(SURVIVORS) <= after.keys()
    return grown(before, after, slack=40) | overfull(after)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_busy_spell_leaves_nothing_behind(seed):
    assert left_behind(seed) == {}


def test_planted_leaks_are_found(monkeypatch):
    """One table has no cap at all, and those of one kind do not keep to theirs."""
    add, start = HeardFailures.add, Recent.__init__

    def add_for_ever(self, name, *arguments, **named):
        vars(self).setdefault("leak", []).extend([name] for _ in range(5))
        add(self, name, *arguments, **named)

    monkeypatch.setattr(HeardFailures, "add", add_for_ever)
    monkeypatch.setattr(Recent, "__init__", lambda self, limit: start(self, 10 * limit))
    found = {holder for _, holder in left_behind(seed=1)}
    assert found >= {"HeardFailures.leak", "TrackRecord._counted"}

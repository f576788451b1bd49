"""Nothing that a process keeps grows with time. `benchmarks/growth.py` is the long version."""

from tests.support.growth import FAULTS, SURVIVORS, Churn, grown

KEEP_EPOCHS = [fault for fault in FAULTS if fault[0] in ("kill_app", "pause_app", "disconnect")]


def test_a_busy_spell_leaves_nothing_behind():
    churn = Churn(seed=1)
    churn.run(15, orders_per_s=10, faults_per_s=0.5)
    churn.rest()
    before = churn.census()
    churn.run(40, orders_per_s=10, faults_per_s=0.5)
    churn.run(40, orders_per_s=10, faults_per_s=0.2, faults=KEEP_EPOCHS)  # or the policy is new
    churn.rest()
    after = churn.census()
    assert churn.orders > 800
    assert before.keys() >= set(SURVIVORS) <= after.keys()
    assert grown(before, after, slack=40) == {}

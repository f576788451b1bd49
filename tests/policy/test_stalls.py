"""A calm link keeps life in hand for a process that stalls, where a set can afford that."""

import pytest

from entlink.model.delays import Delay, Delays, Stalls
from entlink.model.orders import Terms
from entlink.model.time import MS, US
from entlink.policy.margins import EASY, FAIR
from entlink.policy.plans import plan_for
from tests.support.virtual import link

QUICK = Delays(herald=Delay(300 * US, 400 * US), taking=Delay(200 * US, 300 * US))


@pytest.mark.parametrize(
    ("deadline_ms", "confidence", "worth", "is_wide"),
    [
        (300, 0.95, EASY, True),
        (100, 0.95, EASY, False),
        (200, 0.999, EASY, False),
        (300, 0.95, FAIR, False),
    ],
)
def test_only_a_set_with_time_to_spare_outlasts_a_stall(deadline_ms, confidence, worth, is_wide):
    calibration = link(qubits=16, decay_ms=400).calibration
    terms = Terms("keep", 8, 0.9, deadline_ms, together=True, confidence=confidence)
    margin_ns = plan_for(calibration, 1.0, terms, QUICK, worth).recipe.margin_ns
    assert margin_ns > 7 * MS if is_wide else margin_ns < 4 * MS


FULL = Delays(Delay(1650 * US, 3300 * US), Delay(1650 * US, 3300 * US), is_cpu_short=True)
ONE_BY_ONE = Terms("keep", 8, 0.9, 200, hold_ms=5)


@pytest.mark.parametrize(("decay_ms", "least_ms"), [(260, 5), (345, 12), (780, 40)])
def test_lone_pairs_share_heralds_on_a_full_machine(decay_ms, least_ms):
    plan = plan_for(link(qubits=16, decay_ms=decay_ms).calibration, 1.0, ONE_BY_ONE, FULL, FAIR)
    assert plan.recipe.patience_ns > least_ms * MS
    assert plan.miss < 0.01


def test_a_full_machines_stalls_count_in_full():
    stalling = FULL._replace(stalls=Stalls(0.6, 0.6, 0.6, 0.4, 0.2, 0.05, 0.005, 5e-4))
    assert plan_for(link(decay_ms=260).calibration, 1.0, ONE_BY_ONE, stalling, FAIR).miss > 0.1

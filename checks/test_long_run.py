"""Two runs of the independent check that enforce every rule, also those that time the service.

They need cores that nothing else uses. `make long-run` starts them.
"""

import gc
import os

import pytest

from checks.independent.checker import files
from checks.independent.checker.verdict import judge
from checks.independent.recorder import run
from tests.test_independent_check import NEED_A_QUIET_MACHINE, SO_DO_THESE_WITH_HEIRS

FEWEST_CORES = 8
FAULTS_S, FAULT_GAP_S, CALM_S = 120, 2, 100
BY_CHANCE = "2.9", "5.2", "5.5", "5.19", "11.12"

pytestmark = [
    pytest.mark.timeout(1800),
    pytest.mark.skipif(
        len(os.sched_getaffinity(0)) < FEWEST_CORES and not os.environ.get("CI"),
        reason="a run itself would fill these cores",
    ),
]


def enforce(folder, timed_rules, **options):
    """A run is repeated once if stalls of these cores leave a rule open. A broken rule is final."""
    if unsettled_in_a_run(folder / "first", timed_rules, options):
        unsettled = unsettled_in_a_run(folder / "second", timed_rules, options)
        assert not unsettled, "other work or the host stalled these cores in both runs"


def unsettled_in_a_run(folder, timed_rules, options):
    seed = int(os.environ.get("ENTLINK_LONG_RUN_SEED", "1"))
    run.whole_network(folder, seed, FAULTS_S, FAULT_GAP_S, watch_host=True, **options)
    gc.disable()  # It would take most of the time.
    print(findings := judge(files.read([folder])))
    gc.enable()
    left_to_the_other_run = set(NEED_A_QUIET_MACHINE) - set(timed_rules)
    broken = [check for check in findings.broken if check.split()[0] not in left_to_the_other_run]
    assert not broken, f"the records are in {folder}"

    judged = {check.split()[0] for check in findings.passed + findings.undecided}
    assert judged >= set(timed_rules)
    by_chance = set(BY_CHANCE) & set(timed_rules)
    return [check for check in +findings.undecided if check.split()[0] in by_chance]


def test_every_promise_holds_on_a_quiet_machine(tmp_path):
    enforce(tmp_path, NEED_A_QUIET_MACHINE, calm_s=CALM_S)


def test_so_does_every_promise_to_heirs(tmp_path):
    """Its applications crowd one link, so the other run judges their shares and chances."""
    enforce(tmp_path, SO_DO_THESE_WITH_HEIRS, calm_s=10, link_count=1, heirs=True)

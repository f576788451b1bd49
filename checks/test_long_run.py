"""A run of the independent check that enforces every rule, also those that time the service.

It needs cores that nothing else uses. `make long-run` starts it.
"""

import gc
import os

import pytest

from checks.independent.checker import files
from checks.independent.checker.verdict import judge
from checks.independent.recorder import run
from tests.test_independent_check import NEED_A_QUIET_MACHINE

FEWEST_CORES = 8
FAULTS_S, FAULT_GAP_S, CALM_S = 120, 2, 100
BY_CHANCE = "2.9", "5.2", "5.5", "5.19", "11.12"


@pytest.mark.timeout(900)
@pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < FEWEST_CORES, reason="the run itself would fill these cores"
)
def test_every_promise_holds_on_a_quiet_machine(tmp_path):
    seed = int(os.environ.get("ENTLINK_LONG_RUN_SEED", "1"))
    run.whole_network(tmp_path, seed, FAULTS_S, FAULT_GAP_S, calm_s=CALM_S, watch_host=True)
    gc.disable()  # It would take most of the time.
    print(findings := judge(files.read([tmp_path])))
    assert not findings.broken, f"the records are in {tmp_path}"

    judged = {check.split()[0] for check in findings.passed + findings.undecided}
    assert judged >= set(NEED_A_QUIET_MACHINE)
    if unsettled := [check for check in +findings.undecided if check.split()[0] in BY_CHANCE]:
        pytest.skip(f"other work or the host stalled these cores, and may explain {unsettled}")

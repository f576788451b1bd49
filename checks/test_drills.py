"""The drills of the independent check in which orders, windows or bills could be lost.

They leave out the rules that time the service, which test_long_run.py enforces. `make drills`
starts them.
"""

import pytest

from checks.independent.checker import files
from checks.independent.checker.verdict import judge
from checks.independent.recorder import drills
from checks.independent.recorder.hosts.run import whole_site
from tests.support.sites import need_etcd
from tests.test_independent_check import NEED_A_QUIET_MACHINE

pytestmark = pytest.mark.timeout(900)


def assert_sound(folder, *exercised):
    print(findings := judge(files.read([folder])))
    broken = [check for check in findings.broken if check.split()[0] not in NEED_A_QUIET_MACHINE]
    assert not broken, f"the records are in {folder}"
    assert {check.split()[0] for check in +findings.passed} >= set(exercised)


@pytest.mark.parametrize(
    ("names", "exercised"),
    [
        pytest.param(("window-rules", "window-both", "window-wrong"), "12.15", id="windows"),
        pytest.param(("patience-",), "12.1", id="waiting"),
        pytest.param(("rollbacks", "verdict-lost", "doubted-holder"), "8.7", id="rollbacks"),
        pytest.param(("stores-",), "11.4", id="lost stores"),
    ],
)
def test_a_drill_breaks_no_promise(tmp_path, names, exercised):
    drills.run(tmp_path / "out", list(names), seed=1)
    assert_sound(tmp_path / "out", exercised)


def test_nor_do_lost_hosts(tmp_path):
    need_etcd()
    whole_site(tmp_path / "out", 1, ["host", "two_hosts"], split=False)
    assert_sound(tmp_path / "out", "H1")

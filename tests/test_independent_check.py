"""One short run of the black-box check in checks/independent."""

from checks.independent.checker import doctor, files
from checks.independent.checker.verdict import judge
from checks.independent.recorder import run

# These depend on how promptly the machine runs the processes, so only the long runs judge them.
NEED_A_QUIET_MACHINE = ("3.2 ", "5.2 ", "5.3 ", "5.5 ", "5.6 ", "6.2 ")


def test_promises_hold_under_faults_and_forgeries_are_caught(tmp_path):
    run.whole_network(tmp_path, seed=1, seconds=6, fault_gap_s=0.7, link_count=1, calm_s=5)
    records = files.read([tmp_path])

    findings = judge(records)
    broken = [check for check in findings.broken if not check.startswith(NEED_A_QUIET_MACHINE)]
    assert not broken, str(findings)
    assert findings.passed["1.3 ends agree"] and findings.passed["2.1 above the minimum"]

    forgeries = [name for name, (check, _) in doctor.FORGERIES.items() if check < "2.4"]
    results = doctor.trial(records, forgeries)
    assert "caught" in results.values()
    assert "MISSED" not in results.values(), results

"""benchmarks/targets.py reads real reports, and calls a miss a miss."""

import json

import pytest

from benchmarks.targets import CORES, NO_VIOLATION, RUNS, judge, kept
from entlink.cli import main
from entlink.lab.scenario import write_scenario
from entlink.lab.scenario.builtin import build

ONLY_ON_REAL_PROCESSES = {"cores": {"generator": 1}}


@pytest.mark.parametrize("run", [run for run in RUNS if run.load == 1], ids=lambda run: run.name)
def test_every_target_can_be_read_from_a_report(run, tmp_path):
    write_scenario(build(run.scenario, seconds=1.2, scale=0.02), tmp_path / "scenario")
    main(["bench", str(tmp_path / "scenario"), "--out", str(tmp_path / "out"), "--virtual"])
    report = json.loads((tmp_path / "out/report.json").read_text()) | ONLY_ON_REAL_PROCESSES
    verdicts = [judge(target, [report], [report])[0] for target in run.targets]
    assert {"met", "MISSED"} & set(verdicts)


def test_a_figure_is_judged_by_its_median_and_violations_by_the_worst_run():
    reports = [
        {"orders": {"kept_share": share}, "violations": violations}
        for share, violations in ((0.5, 1), (0.99, 0), (1, 0))
    ]
    assert judge(kept(0.99), reports, [])[0] == "met"
    assert judge(kept(0.995), reports, [])[0] == "MISSED"
    assert judge(NO_VIOLATION, reports, [])[0] == "MISSED"


def test_a_ratio_is_unknown_without_its_reference():
    assert judge(CORES, [{"service_cores": 0.1}], [])[0] == "unknown"
    assert judge(CORES, [{"service_cores": 2}], [{"service_cores": 5}])[0] == "met"
    assert judge(CORES, [{"service_cores": 2}], [{"service_cores": 4}])[0] == "MISSED"

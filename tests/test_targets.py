"""benchmarks/targets.py reads real reports, and calls a miss a miss."""

import json

import pytest

from benchmarks.storms import keys_going_on, untouched_share
from benchmarks.targets import CORES, NO_VIOLATION, RUNS, judge, kept
from entlink.cli import main
from entlink.lab.audit.records import Acknowledged, Cancelled, Measured, Outcome
from entlink.lab.scenario import write_scenario
from entlink.lab.scenario.builtin import build

ONLY_ON_REAL_PROCESSES = {"cores": {"generator": 1}}
ADDED_TO_A_STORM = {"untouched_share": None, "keys_going_on": None}


@pytest.mark.parametrize("run", [run for run in RUNS if run.load == 1], ids=lambda run: run.name)
def test_every_target_can_be_read_from_a_report(run, tmp_path):
    write_scenario(build(run.scenario, seconds=1.2, scale=0.02), tmp_path / "scenario")
    main(["bench", str(tmp_path / "scenario"), "--out", str(tmp_path / "out"), "--virtual"])
    report = json.loads((tmp_path / "out/report.json").read_text()) | ONLY_ON_REAL_PROCESSES
    report |= ADDED_TO_A_STORM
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


def test_links_that_a_fault_names_are_left_out_of_the_untouched():
    def report(*counts):
        rows = zip(("a:b", "b:c", "c:d", "d:e"), counts, strict=True)
        return {"by_link": {link: {"fulfilled": count} for link, count in rows}}

    faults = {
        "faults": [{"target": "a"}, {"target": "c:b"}],
        "impairments": [{"target": "*"}, {"target": "e"}],
    }
    assert untouched_share(report(0, 0, 9, 0) | faults, report(10, 10, 10, 10)) == 0.9


@pytest.mark.parametrize(
    ("peers_last_block_s", "reason", "share"),
    [(13, "cancelled", 1), (9, "cancelled", 0), (13, "history_lost", 0)],
)
def test_a_key_order_that_stalls_at_one_end_or_fails_does_not_go_on(
    peers_last_block_s, reason, share
):
    def at(seconds, node):
        return seconds * 10**9, node, "key-a-b", "a/key-a-b/0"

    block = "a:b/1/", [1], b"\0", b"\0", b"\0"
    history = [
        Acknowledged(*at(0, "a"), chance=1),
        Measured(*at(13, "a"), *block),
        Cancelled(*at(15, "a")),
        Measured(*at(peers_last_block_s, "b"), *block),
        Outcome(*at(15, "b"), "failed", reason),
    ]
    assert keys_going_on(history) == share

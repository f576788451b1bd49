"""benchmarks/targets.py reads real reports, and calls a miss a miss."""

import json

import pytest

from benchmarks.conditions import under
from benchmarks.storms import keys_going_on, untouched_share
from benchmarks.targets import CORES, NO_VIOLATION, RUNS, judge, kept, settled
from entlink.cli import main
from entlink.lab.audit.records import Acknowledged, Cancelled, Measured, Outcome
from entlink.lab.scenario import Fault, write_scenario
from entlink.lab.scenario.builtin import build

ONLY_ON_REAL_PROCESSES = {"cores": {"generator": 1, "recorders": 1}, "service_cores": 2}
ADDED_TO_A_STORM = {"untouched_share": None, "keys_going_on": None}


@pytest.mark.parametrize("run", [run for run in RUNS if run.load == 1], ids=lambda run: run.name)
def test_every_target_can_be_read_from_a_report(run, tmp_path):
    scenario = under(run.condition, build(run.scenario, seconds=1.2, scale=0.02), seed=1)
    write_scenario(scenario, tmp_path / "scenario")
    main(["bench", str(tmp_path / "scenario"), "--out", str(tmp_path / "out"), "--virtual"])
    report = json.loads((tmp_path / "out/report.json").read_text()) | ONLY_ON_REAL_PROCESSES
    report |= ADDED_TO_A_STORM | {"settled": settled(scenario, tmp_path / "out/results.csv", 0)}
    verdicts = [judge(target, [report], [report])[0] for target in run.targets]
    assert {"met", "MISSED"} & set(verdicts)


def test_the_settled_figures_leave_out_the_start_and_count_refusals(tmp_path):
    scenario = build("overload", seconds=2, scale=0.01)
    early = [order for order in scenario.orders if order.at_s < 1]
    late = len(scenario.orders) - len(early)
    rows = ["fulfilled,90"] * len(early) + ["refused,1"] + ["fulfilled,5"] * (late - 1)
    (tmp_path / "results.csv").write_text("\n".join(["outcome,outcome_ms", *rows]))
    assert settled(scenario, tmp_path / "results.csv", from_s=1) == {
        "sense": {"share": 1 - 1 / late, "p50": 5, "p99": 5}
    }


def test_a_conditions_loss_replaces_the_scenarios():
    scenario = build("overload", seconds=2, scale=0.01)
    lasting_s = scenario.last_order_s + 10
    assert under("sync8+loss5", scenario, seed=1).faults == [
        Fault(0, "disk_slow", "*", lasting_s, 8),
        Fault(0, "loss", "*", lasting_s, 0.05),
    ]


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
    assert judge(CORES, [{"service_cores": 2.5}], [{"service_cores": 3}])[0] == "MISSED"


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

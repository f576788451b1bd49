"""Runs every check."""

from . import (
    doubts,
    fidelity,
    hosts,
    lines,
    outcomes,
    reports,
    same_pair,
    service,
    store,
    succession,
    tickets,
    voids,
)
from .files import Records
from .findings import Findings
from .history import History
from .truth import Truth

WITHOUT_HISTORY = (
    "1.2",
    "1.3",
    "1.17",
    "2.1",
    "2.4",
    "2.14",
    "3.1",
    "3.2",
    "3.4",
    "3.6",
    "3.7",
    "4.1",
    "4.3",
    "9.1",
)
"""The checks that still hold for an order whose two ends both got old disks."""
WITH_A_REUSED_NAME = ("1.2",)
"""Those that hold if its name then made another order."""


def _check(history: History, truth: Truth, findings: Findings) -> None:
    for checks in (same_pair, fidelity):
        checks.check(history, truth, findings)
    for checks in (voids, doubts, outcomes, reports, succession, lines, tickets):
        checks.check(history, findings)


def judge_the_store(records: Records) -> Findings:
    store.check(records.parts, History(records.parts), findings := Findings())
    return findings


def judge(records: Records, calm: bool = False) -> Findings:
    """`calm` vouches that there was no fault, for records that have no conductor's part."""
    history, truth, findings = History(records.parts, calm), Truth(records.truth), Findings()
    _check(history, truth, findings)
    service.check(history.of([o for o in history.orders if not o.is_passed_on]), truth, findings)
    for is_reused, kept in ((False, WITHOUT_HISTORY), (True, WITH_A_REUSED_NAME)):
        if orders := [o for o in history.forgotten if succession.is_reused(o) == is_reused]:
            _check(history.of(orders), truth, limited := Findings())
            findings.adopt(limited, kept)
    store.check(records.parts, history, findings)
    hosts.check(records.parts, history, truth, findings)
    for seen in history.observations:
        findings.expect(seen["check"], seen["holds"], seen["detail"])
    fulfilled = any(o.outcome and o.outcome["state"] == "fulfilled" for o in history.orders)
    if {part[0]["role"] for part in records.parts} != {"drill"}:  # drills have no load
        findings.expect("0.1 the run did some work", fulfilled, "no order was fulfilled")
    findings.figures["faults"] = len(history.faults)
    return findings

"""Runs every check."""

from . import fidelity, outcomes, same_pair, service, voids
from .files import Records
from .findings import Findings
from .history import History
from .truth import Truth


def judge(records: Records, calm: bool = False) -> Findings:
    """`calm` vouches that there was no fault, for records that have no conductor's part."""
    history, truth, findings = History(records.parts, calm), Truth(records.truth), Findings()
    same_pair.check(history, truth, findings)
    voids.check(history, findings)
    fidelity.check(history, truth, findings)
    outcomes.check(history, findings)
    service.check(history, truth, findings)
    for seen in history.observations:
        findings.expect(seen["check"], seen["holds"], seen["detail"])
    fulfilled = any(o.outcome and o.outcome["state"] == "fulfilled" for o in history.orders)
    if {part[0]["role"] for part in records.parts} != {"drill"}:  # drills have no load
        findings.expect("0.1 the run did some work", fulfilled, "no order was fulfilled")
    findings.figures["faults"] = len(history.faults)
    return findings

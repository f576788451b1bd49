"""Promise 3 over time: reasons agree, no outcome is taken back, and a confirmed cancel holds."""

from .findings import Findings
from .history import SECOND, Client, History, Order

FINAL = ("fulfilled", "failed")
LOSES_DISK = ("wipe", "rollback", "corrupt")


def check(history: History, findings: Findings) -> None:
    for order in history.orders:
        finals = [
            entry
            for entry in order.reports
            if entry["state"] in FINAL and entry["t"] >= order.since and not entry.get("unanswered")
        ]
        if order.answer == "acknowledged" and order.is_passed_on:
            _one_reason(order, finals, history, findings)
            _own_cancel_is_the_reason(order, history, findings)
        _nothing_is_taken_back(order, finals, history, findings)
        _confirmed_cancel_holds(order, findings)
        if not order.is_stored:
            missed = any(entry.get("reason") == "handover_missed" for entry in order.reports)
            findings.expect(
                "5.4 measured orders survive", not missed, (order.id, "handover_missed")
            )


def _one_reason(order: Order, finals: list[dict], history: History, findings: Findings) -> None:
    """A holder that is cut off from its node cannot hear the reason, and gives one of its own."""
    failures = [entry for entry in finals if entry["state"] == "failed"]
    own = next((e for e in failures if e is order.outcome and e["client"] is order.client), None)
    reasons = {entry["reason"] for entry in failures}
    excused = False
    if own and len(reasons) > 1:
        faults = history.faults_on(order, order.placing["t"], own["t"])
        is_held_up = any(
            fault["action"] == "pause" and fault.get("node", fault["target"]) == order.client.node
            for fault in faults
        )
        is_cut_off = is_held_up or not order.client.was_connected(order.placing["t"], own["t"])
        others = {entry["reason"] for entry in failures if entry["client"] is not order.client}
        is_its_own = own["reason"] in ("deadline", "handover_missed") or (
            own["reason"] == "cancelled"
            and (order.client.closed_at < own["t"] or order.requester["cancel"])
        )
        excused = is_cut_off and is_its_own and len(others) < 2
    findings.expect("3.23 one reason", len(reasons) < 2, (order.id, reasons), excused)


def _binds(order: Order, told: dict, asker: Client) -> bool:
    has_decided = any(e["client"] is told["client"] for e in order.requester["outcome"])
    return asker is told["client"] or not has_decided


def _echo_may_be_lost(order: Order, told: dict, later: dict, history: History) -> bool:
    """One disk alone may have had an unanswered order, as its node echoed the holder's verdict."""
    is_echo = order.answer == "unanswered" and told["client"] is order.client
    faults = history.faults_during(order.link, order.client.clock, told["t"], later["t"])
    is_lost = any(f["target"] == order.client.node and f["action"] in LOSES_DISK for f in faults)
    return is_echo and is_lost and later["state"] == "unknown"


def _nothing_is_taken_back(
    order: Order, finals: list[dict], history: History, findings: Findings
) -> None:
    """A holder's own outcome is not yet its node's word, nor is the node's echo of that to it."""
    for node, end, _ in order.ends:
        own = (entry for entry in finals if entry["client"].node == node)
        said = [e for e in own if e["kind"] == "lookup" or end is order.receiver]
        for entry in end["lookup"] if said else ():
            told = next((e for e in said if _binds(order, e, entry["client"])), None)
            if (
                told
                and entry.get("asked", 0) > told["t"]
                and entry["client"].clock == told["client"].clock
            ):
                holds = entry["state"] in (*FINAL, "catching_up") or entry.get("refused")
                holds = holds or _echo_may_be_lost(order, told, entry, history)
                evidence = order.id, node, told["state"], entry["state"]
                findings.expect("3.24 nothing is taken back", holds, evidence)
    # A verdict with `submitted` may be about a repeat that was refused, and not about the order.
    verdicts = [e for e in order.lines_of("verdict") if "submitted" not in e["line"]]
    is_recorded = any(
        said["connection"] == answer["connection"] and said["t"] < answer["t"]
        for said in verdicts
        for answer in order.lines_of("recorded")
    )
    if order.answer == "acknowledged" and is_recorded:
        lasting = all(entry["state"] in FINAL for entry in order.reports if entry.get("final"))
        findings.expect("3.24 nothing is taken back", lasting, (order.id, "it was recorded"))


def _confirmed_cancel_holds(order: Order, findings: Findings) -> None:
    """One that came after the acknowledgement, and before the last pair, rules fulfilment out."""
    for _, end, _ in order.ends:
        for entry in end["lookup"]:
            if (
                entry.get("after_cancel")
                and order.answer == "acknowledged"
                and not order.is_standing
            ):
                short = entry["state"] == "running" and entry["committed"] < order.terms["pairs"]
                in_time = short and any(
                    order.placing["t"] < e["t"] < entry["t"] for e in end["cancel"]
                )
                fulfilled = any(entry["state"] == "fulfilled" for entry in order.reports)
                findings.expect(
                    "3.22 a confirmed cancel holds", not (in_time and fulfilled), order.id
                )


def _own_cancel_is_the_reason(order: Order, history: History, findings: Findings) -> None:
    outcome = order.outcome
    for cancel in (entry for entry in order.requester["cancel"] if entry["client"] is order.client):
        if not outcome or outcome["state"] != "failed" or outcome["client"] is not order.client:
            return
        if cancel["t"] < min(outcome["t"], order.deadline - SECOND // 4):
            faults = history.faults_on(order, order.submit["t"], outcome["t"])
            excused = outcome["reason"] == "handover_missed" and bool(faults)
            holds, evidence = outcome["reason"] == "cancelled", (order.id, outcome["reason"])
            findings.expect("3.25 its own cancel is the reason", holds, evidence, excused)

"""What a node does not know, it must not state. What a closing client has said must be kept."""

from .findings import Findings
from .history import FOREVER, SECOND, End, History, Order
from .outcomes import HARMLESS
from .reports import FINAL, LOSES_DISK

OVERDUE = 6 * SECOND  # the 5 s of the manual, and one for an order that was slow to arrive


def check(history: History, findings: Findings) -> None:
    for order in history.orders:
        _nothing_overdue_runs(order, history, findings)
        for side, (node, end, other) in enumerate(order.ends):
            _sure_voids_are_true(order, node, end, other, findings)
            _doubt_has_a_cause(order, history, end, other, findings)
            _acknowledgements_are_kept(order, history, side, findings)
        _verdict_is_kept(order, history, findings)


def _told_of_voids(end: End) -> list[dict]:
    return end["void"] + end["saved"] + end["lookup"]


def _sure_voids_are_true(order: Order, node: str, end: End, other: End, findings: Findings) -> None:
    """No life of the other application got such a pair, whoever was killed."""
    runs = {tuple(run) for entry in _told_of_voids(end) for run in entry.get("sure", ())}
    for position, count, first, last in sorted(runs):
        had = [
            (pair["position"], pair["client"].name)
            for pair_id, pair in other.got.items()
            if position <= pair["position"] < position + count and first <= pair_id <= last
        ]
        findings.expect("1.17 a sure void is true", not had, (order.id, node, had[:3]))


def _doubt_has_a_cause(
    order: Order, history: History, end: End, other: End, findings: Findings
) -> None:
    """The other end's only client says for sure what it has lost, unless a process has ended."""
    for entry in _told_of_voids(end):
        if len(entry.get("sure", entry.get("void", ()))) < len(entry.get("void", ())):
            faults = history.faults_on(order, order.submit["t"], entry["t"])
            may = len(other.clients) > 1 or any(f["action"] not in HARMLESS for f in faults)
            evidence = order.id, entry["client"].name
            findings.expect(
                "1.18 a void's doubt has a cause", may, evidence, not history.faults_known
            )


def _has_lost_its_disk(order: Order, history: History, node: str, since: int) -> bool:
    """A `sync` covers only the client's own node."""
    faults = history.faults_during(order.link, order.client.clock, since, FOREVER)
    return any(fault["target"] == node and fault["action"] in LOSES_DISK for fault in faults)


def _acknowledgements_are_kept(
    order: Order, history: History, side: int, findings: Findings
) -> None:
    node, end, _ = order.ends[side]
    finals = [e for _, each, _ in order.ends for e in each["lookup"] if e.get("final")]
    heard = [entry["acknowledged"][side] for entry in finals if "acknowledged" in entry]
    for entry in end["handed_in"] if heard else ():
        findings.expect(
            "1.19 a handed-in ack is kept",
            min(heard) >= entry["through"],
            (order.id, node, entry["through"], heard),
            _has_lost_its_disk(order, history, node, entry["t"]),
        )


def _verdict_is_kept(order: Order, history: History, findings: Findings) -> None:
    """A holder that has closed was not lost, if what `close` returned was handed in."""
    outcome, end, holder = order.outcome, order.requester, order.client
    if order.answer != "acknowledged" or not outcome or outcome["state"] not in FINAL:
        return
    left = {entry["saved"] for entry in end["unrecorded"] if entry["client"] is holder}
    is_told = holder.has_closed and left <= {entry["saved"] for entry in end["handed_in"]}
    if is_told and outcome["client"] is holder:
        finals = {entry["state"] for entry in order.reports if entry.get("final")}
        findings.expect(
            "3.28 a close keeps the verdict",
            finals <= {outcome["state"]},
            (order.id, outcome["state"], finals),
            _has_lost_its_disk(order, history, holder.node, outcome["t"]),
        )


def _nothing_overdue_runs(order: Order, history: History, findings: Findings) -> None:
    """A node that has restarted may lack the link's clock, and so may not know the deadline."""
    if order.answer != "acknowledged":
        return
    for node, end, _ in order.ends:
        for entry in end["lookup"]:
            is_timed = entry["client"].clock == order.client.clock
            if is_timed and entry.get("asked", 0) > order.deadline + OVERDUE:
                since = entry["asked"] - OVERDUE - round(order.terms["deadline_ms"] * 1e6)
                faults = history.faults_during(order.link, order.client.clock, since, entry["t"])
                restarted = any(f["action"] not in HARMLESS and "app" not in f for f in faults)
                findings.expect(
                    "3.29 nothing overdue is running",
                    entry["state"] != "running",
                    (order.id, node, (entry["asked"] - order.deadline) / SECOND),
                    restarted or not history.faults_known,
                )

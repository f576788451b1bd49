"""Tickets: the IDs that a client makes up for short stored orders, whether it uses them or not."""

import re

from .findings import Findings
from .history import MS, RESTARTS, History, Order
from .rows import ms_of

TICKET = re.compile(r"(?P<node>[^/]+)/(?P<app>[^/]+)/[^~]+~(?P<peer>[^~]+)~\d+\.\d+")
IN_DOUBT = "in_doubt"


def check(history: History, findings: Findings) -> None:
    for order in (order for order in history.orders if TICKET.fullmatch(order.id)):
        _one_order(order, findings)
        _doubts(order.id, order.reports, order.submit["t"], history, findings)
        _restored(order, findings)
    for name, lookups in unused(history).items():
        _doubts(name, lookups, None, history, findings)
        _stays_unused(name, lookups, findings)


def unused(history: History) -> dict[str, list[dict]]:
    """What look-ups said of them. An application records each order before it places it."""
    return {
        name: end["lookup"]
        for (name, node, _), end in history.ends.items()
        if TICKET.fullmatch(name) and name.startswith(f"{node}/") and not end["submit"]
    }


def restarted_together(link: str, history: History, faults: list[dict], since: int = 0) -> bool:
    """Or one before an acknowledgement had shown that the other had caught up."""
    served = [
        (order.submit["t"], order.placing["t"])
        for order in history.orders + history.forgotten
        if order.link == link and order.answer == "acknowledged"
    ]
    restarts = [fault for fault in faults if fault["action"] in RESTARTS]
    lead, follower = ([f for f in restarts if f["target"] == end] for end in link.split(":"))
    pairs = (sorted((a, b), key=lambda fault: fault["t"]) for a in lead for b in follower)
    return any(
        not any(first["end"] < placed and answered < second["t"] for placed, answered in served)
        for first, second in pairs
        if max(first["end"], second["end"]) >= since
    )


def _one_order(order: Order, findings: Findings) -> None:
    pairs = order.requester.got.keys() | order.receiver.got.keys()
    holds = len(pairs) <= order.terms["pairs"]
    findings.expect("3.32 a ticket makes one order", holds, (order.id, len(pairs), "pairs"))


def _doubts(
    name: str, reports: list[dict], placed: int | None, history: History, findings: Findings
) -> None:
    """An order that was placed can also be `unconfirmed` as its holder was lost."""
    form = TICKET.fullmatch(name)
    link = ":".join(sorted((form["node"], form["peer"])))
    for entry in reports:
        is_doubt = entry.get("reason") == IN_DOUBT
        is_doubt |= placed is None and entry["state"] == "unconfirmed"
        crashes = [f for f in history.faults if f["t"] < entry["t"] and not f.get("planned")]
        holds = not is_doubt or restarted_together(link, history, crashes, placed or 0)
        findings.expect("3.33 doubt needs two crashes", holds, name, not history.faults_known)


def _restored(order: Order, findings: Findings) -> None:
    if order.client.finished and order.answer:
        own = order.outcome["state"] if order.outcome else "failed"
        allowed = {own} if order.answer == "acknowledged" else {own, "unknown"}
        said = {entry["state"] for entry in order.reports if entry.get("final")}
        findings.expect("3.34 a holder's verdict stands", said <= allowed, (order.id, own, said))


def _stays_unused(name: str, lookups: list[dict], findings: Findings) -> None:
    """Only the life that made it up asks about it, so at the end its client has returned."""
    for entry in lookups:
        allowed = {"unknown"} if entry.get("final") else {"unknown", "unconfirmed", "catching_up"}
        holds = entry["state"] in allowed
        findings.expect("3.35 unused tickets stay so", holds, (name, entry["state"]))


def check_bills(reading: dict, history: History, findings: Findings) -> None:
    billed = {row["order"] for row in reading["orders"] if row["billed"]}
    gaps = {link["link"]: link["gaps"] for link in reading["usage"]["links"]}
    for order in (order for order in history.orders if TICKET.fullmatch(order.id)):
        if any(entry.get("final") and entry.get("reason") == IN_DOUBT for entry in order.reports):
            placed = reading["wall_ms"] + order.submit["t"] / MS
            due = reading["wall_ms"] + order.deadline / MS
            periods = ((ms_of(gap["from"]), ms_of(gap["to"])) for gap in gaps.get(order.link, ()))
            is_named = any(start <= due and placed <= end for start, end in periods)
            holds = order.id not in billed and (is_named or order.answer != "acknowledged")
            findings.expect(
                "11.13 doubt is a gap, not a bill", holds, (reading["source"], order.id)
            )

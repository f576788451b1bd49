"""Tickets: the IDs that a client makes up for short stored orders, whether it uses them or not."""

import re
from collections import Counter

from .findings import Findings
from .history import MS, RESTARTS, Client, History, Order
from .rows import ms_of

TICKET = re.compile(r"(?P<node>[^/]+)/(?P<app>[^/]+)/[^~]+~(?P<peer>[^~]+)~\d+\.\d+")
IN_DOUBT = "in_doubt"
UNSYNCED = 10_000 * MS  # for so long, overlapping faults can keep an order from the disks


def check(history: History, findings: Findings) -> None:
    for order in (order for order in history.orders if TICKET.fullmatch(order.id)):
        _one_order(order, findings)
        _doubts(order.id, order.reports, order.submit["t"], history, findings)
        _restored(order, findings)
    for name, lookups in unused(history).items():
        _doubts(name, lookups, None, history, findings)
        _stays_unused(name, lookups, findings)
    for client in history.clients:
        _notices(client, history, findings)


def may_be_in_doubt(order: Order, history: History) -> bool:
    """Whether it is a ticket, and both ends may have crashed before a disk had it."""
    if not TICKET.fullmatch(order.id):
        return False
    crashes = [f for f in _crashes(history) if f["t"] < order.deadline + UNSYNCED]
    is_hit = restarted_together(order.link, history, crashes, order.submit["t"])
    return is_hit or not history.faults_known


def is_doubt_seen(link: str, history: History) -> bool:
    """Whether any application was told of a ticket in doubt on it."""
    names = [name for c in history.clients for notice in c.notices for name in notice["orders"]]
    for (name, _, _), end in history.ends.items():
        if any(e.get("reason") == IN_DOUBT for e in end["lookup"] + end["outcome"]):
            names.append(name)
    return any(_link_of(name) == link for name in names)


def _crashes(history: History) -> list[dict]:
    return [fault for fault in history.faults if not fault.get("planned")]


def _link_of(name: str) -> str | None:
    form = TICKET.fullmatch(name)
    return form and ":".join(sorted((form["node"], form["peer"])))


def _notices(client: Client, history: History, findings: Findings) -> None:
    """Every application of the load orders from its namesakes."""
    told = Counter()
    for notice in client.notices:
        forms = [TICKET.fullmatch(name) for name in notice["orders"]]
        senders = {form and form.group("node", "app", "peer") for form in forms}
        told.update((name, span[0]) for name, span in notice["orders"].items())
        holds = senders == {(notice["peer"], client.app, client.node)} and max(told.values()) == 1
        evidence = client.name, min(notice["orders"], default=None), senders
        findings.expect("3.36 one notice, to its receiver", holds, evidence)
        link = ":".join(sorted((client.node, notice["peer"])))
        crashes = [fault for fault in _crashes(history) if fault["t"] < notice["t"]]
        holds = restarted_together(link, history, crashes)
        findings.expect("3.33 doubt needs two crashes", holds, evidence, not history.faults_known)


def unused(history: History) -> dict[str, list[dict]]:
    """What look-ups said of them. An application records each order before it places it."""
    return {
        name: end["lookup"]
        for (name, node, _), end in history.ends.items()
        if TICKET.fullmatch(name) and name.startswith(f"{node}/") and not end["submit"]
    }


def restarted_together(link: str, history: History, faults: list[dict], since: int = 0) -> bool:
    """Or one before an acknowledgement had shown that the other had caught up."""
    restarts = [fault for fault in faults if fault["action"] in RESTARTS]
    lead, follower = ([f for f in restarts if f["target"] == end] for end in link.split(":"))
    pairs = (sorted((a, b), key=lambda fault: fault["t"]) for a in lead for b in follower)
    return any(
        not history.has_served(link, first["end"], second["t"])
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
    link = _link_of(name)
    for entry in reports:
        is_doubt = entry.get("reason") == IN_DOUBT
        is_doubt |= placed is None and entry["state"] == "unconfirmed"
        crashes = [fault for fault in _crashes(history) if fault["t"] < entry["t"]]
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

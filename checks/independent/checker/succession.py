"""Orders that pass between clients: what a repeated ID gets, and what a successor is owed."""

from collections import Counter

from .findings import Findings
from .history import FOREVER, MS, RESTARTS, SECOND, Client, History, Order
from .outcomes import IN_TIME, in_time

LONGEST_CALL = 14 * SECOND
TRIP = SECOND // 10
GIVES_UP_WITHIN = 100 * MS  # a timer and a turn of the event loop, on a busy machine


def check(history: History, findings: Findings) -> None:
    _resumed_in_time(history, findings)
    for order in history.orders:
        if order.is_passed_on:
            _successors_get_an_outcome(order, history, findings)
            _unconfirmed_needs_a_lost_holder(order, findings)
            _repeats_are_answered(order, findings)
            _no_repeat_fails_a_fulfilled_order(order, findings)
            _refused_in_time(order, findings)
            for reply in order.requester["reply"]:
                _repeat_gets_the_same_order(order, reply, findings)


def is_reused(order: Order) -> bool:
    """Its name was acknowledged twice, as can happen once both disks have forgotten it."""
    answers = sum(answer["state"] == "acknowledged" for answer in order.requester["answer"])
    return answers + sum(retry["placed"] for retry in order.requester["retry"]) > 1


def _outcome_of(order: Order, client: Client) -> dict | None:
    return next((e for e in order.requester["outcome"] if e["client"] is client), None)


def _first(kind: str, order: Order, client: Client, default: int = FOREVER) -> int:
    return min((e["t"] for e in order.requester[kind] if e["client"] is client), default=default)


def _has_let_go(order: Order, client: Client) -> bool:
    return _first("detached", order, client) < FOREVER


def _resumed_in_time(history: History, findings: Findings) -> None:
    """A successor with a cursor has the first holder's deadline, unless it came too late."""
    bound = []
    for order in (o for o in history.orders if o.answer != "refused" and not o.is_passed_on):
        for entry in order.requester["outcome"]:
            client = entry["client"]
            if client is order.client or client.clock != order.client.clock:
                continue
            if entry["t"] <= order.deadline or not _came_too_late(order, client, history):
                bound.append((order, entry))
                continue
            # Its outcome is then due once it has the order, and the link has had a calm second.
            due = max(_first("took_over", order, client), order.deadline) + SECOND
            excused = not history.is_calm(order, due - SECOND, due)
            excused = excused or client.stalled_for(due - SECOND, entry["t"]) >= entry["t"] - due
            evidence = order.id, client.name, "after a late take-over"
            findings.expect(IN_TIME, entry["t"] <= due, evidence, excused)
    in_time(bound, history, findings)


def _came_too_late(order: Order, client: Client, history: History) -> bool:
    """It had just started, or had yet to ask, or its `resume` gave up for want of the peer."""
    deadline, peer = order.deadline, order.submit["peer"]
    if client.started > deadline - SECOND or _first("resumed", order, client, 0) > deadline:
        return True
    faults = history.faults_during(order.link, client.clock, deadline, deadline)
    return (
        _first("took_over", order, client, 0) > deadline
        and _first("detached", order, client) <= deadline + GIVES_UP_WITHIN
        and any(fault["action"] in RESTARTS and fault["target"] == peer for fault in faults)
    )


def _successors_get_an_outcome(order: Order, history: History, findings: Findings) -> None:
    for _, end, _ in order.ends:
        counts = Counter(e["client"].name for e in end["outcome"] if not e.get("unanswered"))
        findings.expect(
            "3.1 exactly one outcome", max(counts.values(), default=0) < 2, (order.id, counts)
        )
    for entry in order.receiver["incoming"]:
        told = any(e["client"] is entry["client"] for e in order.receiver["outcome"])
        findings.expect("3.11 the receiver learns it", told, order.id, not entry["client"].finished)
    # A successor's deadline is later by as long as the first `order` took to arrive.
    due, began = order.deadline + TRIP + 5 * MS, order.submit["t"]
    if order.answer != "acknowledged" or history.faults_on(order, began, began + TRIP):
        return
    for entry in order.requester["took_over"]:
        client, outcome = entry["client"], _outcome_of(order, entry["client"])
        if entry["t"] < order.deadline - TRIP and not _has_let_go(order, client):
            if outcome:
                excused = client.stalled_for(order.deadline - TRIP // 2, outcome["t"]) > 0
            else:
                excused = client.left_at < due + 6 * SECOND
            holds = bool(outcome) and outcome["t"] <= due
            findings.expect("3.2 by the deadline", holds, (order.id, client.name), excused)


def _unconfirmed_needs_a_lost_holder(order: Order, findings: Findings) -> None:
    """While the last holder runs, nobody hears `unconfirmed`. A mere reader is no holder."""
    reading, holding = (
        {entry["client"] for entry in order.lines_of("status") if entry["line"].get(word)}
        for word in ("reading", "holding")
    )
    holders = [order.placing] if order.answer == "acknowledged" else []
    for entry in order.requester["took_over"]:
        outcome = _outcome_of(order, entry["client"])
        had_ended = outcome and outcome["t"] < entry["t"] + 2 * TRIP
        if not had_ended and entry["client"] not in reading - holding:
            holders.append(entry)
    if holders and not _has_let_go(order, holder := max(holders, key=lambda e: e["t"])["client"]):
        doubts = [
            e for e in order.reports if e["state"] == "unconfirmed" and e["t"] < holder.left_at
        ]
        evidence = order.id, holder.name, [entry["client"].name for entry in doubts]
        findings.expect("3.5 unconfirmed only if lost", not doubts, evidence)


def _repeats_are_answered(order: Order, findings: Findings) -> None:
    replies = {(e["client"], e["asked"]): e["t"] for e in order.requester["reply"]}
    limit = max(LONGEST_CALL, round(order.terms["deadline_ms"] * MS) + 2 * SECOND)
    for call in (call for call in order.requester["call"] if call["how"] == "repeat"):
        client = call["client"]
        ended = replies.get((client, call["asked"]), min(client.left_at, client.last_seen))
        frozen = client.stalled_for(ended - SECOND // 2, ended) > 0
        findings.expect("3.26 a repeat is answered", ended < call["t"] + limit, order.id, frozen)


def _no_repeat_fails_a_fulfilled_order(order: Order, findings: Findings) -> None:
    """A repeat that gets no answer raises `Unanswered`, and has no outcome of its own."""
    is_fulfilled = any(entry["state"] == "fulfilled" for entry in order.reports)
    failed = {
        entry["client"]
        for entry in order.requester["outcome"]
        if entry["state"] == "failed" and not entry.get("unanswered")
    }
    for reply in order.requester["reply"]:
        if reply["how"] == "repeat" and reply["t"] >= order.since:
            contradicts = is_fulfilled and reply["client"] in failed
            findings.expect("3.4 no contradiction", not contradicts, (order.id, "a repeat failed"))


def _refused_in_time(order: Order, findings: Findings) -> None:
    """The call may take a moment to return after the library has the refusal."""
    if order.answer == "refused":
        late = order.placing["t"] - order.deadline
        frozen = order.client.stalled_for(order.submit["t"], order.placing["t"]) > 0
        evidence = order.id, f"refused {late / MS:.2f} ms late"
        findings.expect("3.2 by the deadline", late < 10 * MS, evidence, frozen)


def _repeat_gets_the_same_order(order: Order, reply: dict, findings: Findings) -> None:
    how, result, client = reply["how"], reply["result"], reply["client"]
    known = [
        e["t"]
        for e in order.requester["took_over"] + order.requester["answer"]
        if e.get("state", "acknowledged") == "acknowledged"
    ]
    wrong = {
        "again": result in ("acknowledged", "Unanswered"),
        "other terms": result in ("acknowledged", "resumed"),
        "repeat": reply["reason"] == "id_in_use"
        or (result == "acknowledged" and reply["asked"] > min(known, default=FOREVER)),
    }
    if how in wrong:
        evidence = order.id, how, result, reply["reason"]
        findings.expect("3.9 a retry places nothing", not wrong[how], evidence)
    if how != "repeat" or order.answer != "acknowledged" or client is order.client:
        return
    if order.is_stored:
        handed = [p for p in order.requester.reports if p["client"] is client and not p["lost"]]
        findings.expect("3.27 a stored repeat gets no pairs", not handed, order.id)
        return
    holder, outcome = order.client, _outcome_of(order, order.client)
    ran_on = not outcome or outcome["t"] > reply["t"] + SECOND // 2
    ran_on = ran_on or (outcome["state"] == "unconfirmed" and outcome["t"] > reply["asked"])
    was_there = order.placing["t"] < reply["asked"] and reply["t"] + SECOND < holder.left_at
    if ran_on and was_there and holder.was_connected(reply["asked"] - TRIP, reply["t"] + TRIP):
        findings.expect("3.21 a repeat spares a live holder", result != "resumed", order.id)

"""The lines between the heirs and their nodes, against docs/client-protocol.md."""

from .findings import Findings
from .history import FOREVER, SECOND, History, Order

ANSWERS = {"verdict": "recorded", "resume": "status"}
ANSWERED_WITHIN = 12_500 * SECOND // 1000
SEEMS_LOST = 2900 * SECOND // 1000
TRIP = SECOND // 10


def check(history: History, findings: Findings) -> None:
    for order in history.orders:
        if order.lines:
            _one_answer_to_a_request(order, findings)
            _complete_is_true(order, history, findings)
            _questions_are_answered(order, history, findings)
            _only_the_abandoned_are_taken(order, findings)
            _the_holder_speaks_first(order, findings)


def _one_answer_to_a_request(order: Order, findings: Findings) -> None:
    """A request that was refused is refused again, and for the same reason."""
    submitted, first_answers = {}, {}
    for entry in order.lines:
        line, client = entry["line"], entry["client"]
        if line["type"] == "order":
            submitted[client] = line["submitted"]
        elif line["type"] in ("refused", "acknowledged") and client in submitted:
            answer = line.get("quote", {}).get("reason", line["type"])
            first = first_answers.setdefault((client, submitted[client]), answer)
            findings.expect(
                "10.1 a refusal stands",
                first in (answer, "acknowledged"),
                (order.id, first, answer),
            )


def _complete_is_true(order: Order, history: History, findings: Findings) -> None:
    """A standing order runs to its end without a receiver that is away or held up."""
    for entry in order.lines_of("complete"):
        # The library acknowledges a stored pair just before its application writes it down.
        had = {
            p["position"]
            for p in order.receiver.reports
            if p.get("delivered", p["t"]) < entry["t"] or p["lost"]
        }
        missing = set(range(entry["line"]["through"])) - had
        excused = order.is_standing and bool(
            history.faults_on(order, order.submit["t"], entry["t"])
        )
        excused |= order.receiver.was_killed and order.terms["mode"] == "keep"
        findings.expect("10.2 complete is true", not missing, (order.id, len(missing)), excused)


def _questions_are_answered(order: Order, history: History, findings: Findings) -> None:
    for asked, answered in ANSWERS.items():
        for entry in (entry for entry in order.lines_of(asked) if entry["passed"]):
            until, connection = entry["t"] + ANSWERED_WITHIN, entry["connection"]
            replies = (e for e in order.lines_of(answered) if e["connection"] == connection)
            holds = any(entry["t"] <= reply["t"] < until for reply in replies)
            excused = history.hung_up.get(connection, FOREVER) < until
            excused |= bool(history.faults_on(order, until - 9 * SECOND, until))
            findings.expect("10.3 questions are answered", holds, (order.id, asked), excused)


def _only_the_abandoned_are_taken(order: Order, findings: Findings) -> None:
    for claim in (entry for entry in order.lines_of("resume") if entry["line"].get("if_abandoned")):
        replies = (e for e in order.lines_of("status") if e["connection"] == claim["connection"])
        reply, holder = next((e for e in replies if e["t"] > claim["t"]), None), order.client
        if reply and reply["line"].get("holding") and holder is not claim["client"]:
            there = holder.left_at > reply["t"] and holder.was_connected(
                claim["t"] - SECOND, reply["t"] + TRIP
            )
            there &= order.answer == "acknowledged" and len(order.requester["took_over"]) < 2
            findings.expect("10.4 only the abandoned are taken", not there, order.id)


def _the_holder_speaks_first(order: Order, findings: Findings) -> None:
    """Nobody else hears of a failure before the holder's verdict, unless the holder seems lost."""
    if order.answer != "acknowledged" or len(order.requester["call"]) > 1:
        return
    others = (
        e for e in order.reports if e["state"] == "failed" and e["client"] is not order.client
    )
    if first := next(others, None):
        spoke = any(  # A later client that hands the verdict in names the holder.
            e["t"] <= first["t"]
            and e["line"].get("client", e["client"].session) == order.client.session
            for e in order.lines_of("verdict")
        )
        silent_since = first["t"] - SEEMS_LOST
        seems_lost = silent_since > order.submit["t"] and not order.client.was_connected(
            order.submit["t"], silent_since
        )
        holds = spoke or seems_lost or first["t"] > order.deadline - TRIP // 2
        findings.expect("10.5 the holder speaks first", holds, (order.id, first["client"].name))

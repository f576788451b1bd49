"""The record store has what the clients recorded, or names the gap, and is in nobody's way."""

from collections import Counter, defaultdict

from . import hosts, odds, rows, service, tickets
from .findings import Findings
from .history import FOREVER, MS, RESTARTS, SECOND, History, Order
from .rows import OUTCOMES, UNBILLED, Claim

EXIT_STATUS = {"complete": 0, "presumed": 3}
UNSENT = 8 * SECOND  # the "last few seconds" of refusals that a node's restart may lose
LOSES_DISK = ("wipe", "rollback", "corrupt")
RAW = "raw"
NOT_COUNTED = ("id_in_use", "no_such_link")


def check(parts: list[list[dict]], history: History, findings: Findings) -> None:
    apps = {client.app for client in history.clients}
    for reading in history.readings:
        claims = {o.id: _claim(o, history, reading["wall_ms"]) for o in history.orders}
        claims |= hosts.claims(parts, reading["wall_ms"])
        for order in history.forgotten:
            claims[order.id] = claim = _claim(order, history, reading["wall_ms"])
            claim.forgotten_calls = (len(order.requester["call"]) or 1) + len(
                order.requester["retry"]
            )
        rows.check(reading, claims, apps, findings)
        tickets.check_bills(reading, history, findings)
        _refusals_are_counted(reading, apps, history, findings)
        if reading["nodes_run"]:
            _states_are_true(reading, history, findings)
        if "feed" in reading:
            _feed_misses_nothing(reading, findings)
            _applications_read_their_own(reading, history, findings)
    _no_order_waits(history, findings)


def _claim(order: Order, history: History, wall_ms: float) -> Claim:
    is_acknowledged, outcome = order.answer == "acknowledged", order.outcome
    is_timed = order.is_stored and outcome and outcome["state"] == "fulfilled" and not order.since
    is_timed = is_timed and order.client.app != RAW  # That one records an outcome before it tells.
    return Claim(
        link=order.link,
        receiver=order.client.app,
        terms=order.terms,
        chance=order.placing.get("chance") if is_acknowledged else None,
        is_acknowledged=is_acknowledged,
        placed_ms=wall_ms + order.submit["t"] / MS,
        answered_ms=wall_ms + (order.placing["t"] if is_acknowledged else FOREVER) / MS,
        waited_ms=(outcome["t"] - order.submit["t"]) / MS if is_timed else None,
        outcomes=_outcomes(order, history),
        reasons={e["reason"] for e in order.reports if e.get("final") and e.get("reason")},
        shared=len(order.requester.got.keys() & order.receiver.got.keys()),
        is_calm=history.is_calm(order, order.submit["t"], order.deadline),
        unanswered_calls=_unanswered_calls(order),
        may_be_restored=tickets.may_be_in_doubt(order, history),
    )


def _unanswered_calls(order: Order) -> int:
    """Those whose answers are not on record."""
    repeats = len(order.requester["retry"]) + len(order.requester["call"][1:])
    return repeats + (order.answer in (None, "unanswered"))


def _outcomes(order: Order, history: History) -> set[str]:
    """Those that its row may have. The last look-ups decide, where there are any."""
    finals = [entry for entry in order.reports if entry.get("final")]
    said = {"unknown" if e.get("reason") == tickets.IN_DOUBT else e["state"] for e in finals}
    is_calm = history.is_calm(order, order.submit["t"], order.deadline)
    own = {order.outcome["state"]} if order.outcome else set()
    if said and said <= {"fulfilled", "failed", "unconfirmed", "unknown"}:
        columns = {UNBILLED if state == "unknown" else state for state in said}
    elif order.answer == "refused":
        columns = {UNBILLED} if is_calm else {UNBILLED, "failed", "unconfirmed"}
    else:
        columns = {UNBILLED, "unconfirmed", "running", *(own or OUTCOMES)}
    if order.answer == "acknowledged":
        columns = columns - {UNBILLED} or own
    elif order.answer == "refused":  # A look-up calls it failed if it had been admitted.
        columns.add(UNBILLED)
    if "failed" in columns and not (is_calm and order.answer == "acknowledged"):
        columns.add("failed_or_refused")
    is_only_call = not order.since and not order.requester["took_over"]
    has_said_so = order.answer == "unanswered" and order.client.finished
    has_said_so &= all(answer.get("tells_node", True) for answer in order.requester["answer"])
    if is_only_call and (order.answer == "refused" or has_said_so):
        columns.discard("failed")
    return columns


def _states_are_true(reading: dict, history: History, findings: Findings) -> None:
    """No run restores both ends from backups, and all nodes have been up for seconds."""
    check, usage, where = "11.3 usage knows its state", reading["usage"], reading["source"]
    links = {link["link"]: link for link in usage["links"]}
    for link in history.calibrations:
        is_cold = tickets.restarted_together(link, history, history.faults)
        allowed = {"complete", "presumed"} if is_cold else {"complete"}
        state = links.get(link, {}).get("state")
        is_doubt = is_cold and _has_gaps_of_crashes(links.get(link, {}), reading, history)
        holds = state in allowed or (is_doubt and tickets.is_doubt_seen(link, history))
        # A notice can go to a life that is then killed, or wait for a receiver that takes none.
        lives = (client for client in history.clients if client.node in link.split(":"))
        is_unseen = is_doubt and not all(life.takes_notices and life.finished for life in lives)
        findings.expect(check, holds, (where, link, links.get(link)), is_unseen)
    statuses = {EXIT_STATUS.get(link["state"], 1) for link in links.values()}
    status = min(statuses - {0}, default=0)
    holds = reading["status"] == status and usage["complete"] == (status == 0)
    findings.expect(check, holds, (where, "exit status", reading["status"]))


def _has_gaps_of_crashes(link: dict, reading: dict, history: History) -> bool:
    """Whether its first gap takes in a restart of an end, as that of a doubt does.

    The instant at which the link's records begin again can come later, and is a gap too.
    """
    restarts = [
        (reading["wall_ms"] + fault["t"] / MS, reading["wall_ms"] + fault["end"] / MS)
        for fault in history.faults
        if fault["action"] in RESTARTS and fault["target"] in link.get("link", "").split(":")
    ]
    gaps = [(rows.ms_of(gap["from"]), rows.ms_of(gap["to"])) for gap in link.get("gaps", ())]
    return any(a <= end and start <= b for start, end in sorted(gaps)[:1] for a, b in restarts)


def _refusals_are_counted(
    reading: dict, apps: set[str], history: History, findings: Findings
) -> None:
    """A request whose answer is not on record may have been refused too, for any cause."""
    least, most, unknown, stated = Counter(), Counter(), Counter(), Counter()
    for order in history.orders + history.forgotten:
        account = order.link, order.client.node, order.client.app
        unknown[account] += _unanswered_calls(order)
        if order.answer == "refused" and order.is_passed_on:  # An heir records no cause.
            unknown[account] += 1
        elif order.answer == "refused" and order.placing["reason"] not in NOT_COUNTED:
            kind = ":".join(filter(None, (order.placing["reason"], order.placing.get("cause"))))
            most[*account, kind] += 1
            least[*account, kind] += not _refusal_may_be_lost(order, history)
    for level in (level for level in reading["levels"] if level["app"] in apps):
        for kind, count in level["refused_by"].items():
            stated[level["link"], level["node"], level["app"], kind] += count
    check, where, excess = "11.9 refusals are counted", reading["source"], defaultdict(Counter)
    for key in sorted({*most, *stated}):
        evidence = where, key, f"{stated[key]}, not {least[key]} to {most[key]}"
        findings.expect(check, stated[key] >= least[key], evidence)
        excess[key[:3]][key[3]] = stated[key] - most[key]
    for account, kinds in excess.items():
        evidence = where, account, "too many:", +kinds, "unknown:", unknown[account]
        findings.expect(check, (+kinds).total() <= unknown[account], evidence)


def _refusal_may_be_lost(order: Order, history: History) -> bool:
    """Its node restarted before it had saved that, or lost its disk before a store had it."""
    client, at = order.client, order.placing["t"]

    def comes_soon(actions: tuple[str, ...], hindrances: list[dict]) -> bool:
        until = at + UNSENT
        for fault in (f for f in hindrances if at < f["end"]):
            if fault["t"] >= until:
                break
            if fault["target"] == client.node and fault["action"] in actions:
                return True
            until += fault["end"] - max(fault["t"], at)
        return client.left_at < until  # A client repeats some refusals, and tells its node later.

    own = [fault for fault in history.faults if fault["target"] == client.node]
    with_the_stores = [f for f in history.faults if f["target"] == client.node or not f["links"]]
    return comes_soon(RESTARTS, own) or comes_soon(LOSES_DISK, with_the_stores)


def _feed_misses_nothing(reading: dict, findings: Findings) -> None:
    """A reader that followed the changes throughout ends up with each row as it is."""
    fed = {rows.key_of(row): row for row in reading["feed"]}
    for row in reading["orders"]:
        last = fed.get(rows.key_of(row), {})
        wrong = {
            key: (last.get(key), value) for key, value in row.items() if last.get(key) != value
        }
        findings.expect("11.10 the feed misses nothing", not wrong, (row["order"], wrong))


def _applications_read_their_own(reading: dict, history: History, findings: Findings) -> None:
    """A receiver takes part once it has accepted an order. A lost disk can hide that."""
    check = "11.11 only its own rows"
    received = {
        order.id
        for order in history.orders
        if order.receiver.got and not history.faults_on(order, order.submit["t"], order.deadline)
    }
    for who, read in reading["own"].items():
        node, app = who.split("/")

        def takes_part(row: dict, node: str = node, app: str = app) -> bool:
            role = "app" if row["node"] == node else "receiver"
            return node in row["link"].split(":") and row[role] == app

        for row in read["rows"] + read["usage"]:
            findings.expect(check, takes_part(row), (who, "read", row))
        names = {row["order"] for row in read["rows"]}
        for row in filter(takes_part, reading["orders"]):
            if row["node"] == node or row["order"] in received:
                findings.expect(check, row["order"] in names, (who, "lacks", row["order"]))


def _no_order_waits(history: History, findings: Findings) -> None:
    """Promise 5 counts no fault of the store as a fault. This looks at its outages alone."""
    outages = [fault for fault in history.faults if fault.get("stops_all_stores")]
    answered = [
        order
        for order in history.orders
        if any(fault["t"] < order.submit["t"] < fault["end"] for fault in outages)
        and order.placing
        and order.terms["deadline_ms"] >= service.PATIENT_MS
        and history.is_calm(order, order.submit["t"], order.placing["t"])
    ]
    slow = [
        order
        for order in answered
        if order.placing["t"] - order.submit["t"] > service.LONGEST_WAIT + service.TRIP
        or order.placing.get("reason") in service.LINK_IS_OUT
    ]
    if answered:
        check, summary = (
            "11.12 no order waits for it",
            f"{len(slow)} of {len(answered)} were held up",
        )
        unexplained = sum(not history.met_a_stall(order, order.placing["t"]) for order in slow)
        holds, excused = (
            odds.is_few_enough(count, 0.02, len(answered)) for count in (len(slow), unexplained)
        )
        findings.figures[check] = summary
        findings.expect(check, holds, (summary, [order.id for order in slow[:5]]), excused)

"""Usage equals what the clients recorded, or says that it may not."""

from collections import Counter, defaultdict

from .findings import Findings
from .history import RECOVERY, RESTARTS, History, Order

UNCOUNTED = ""
FAILURES = frozenset({"failed", "failed_or_refused"})
COLUMNS = FAILURES | {"fulfilled", "unconfirmed", "running"}
SUMS = [*({column} for column in sorted(COLUMNS)), FAILURES, COLUMNS]
EXIT_STATUS = {"complete": 0, "presumed": 3}
ROUNDING_S = 1e-5


def check(history: History, findings: Findings) -> None:
    accounts = defaultdict(list)
    for order in history.orders + history.forgotten if history.usage else ():
        account = order.link, order.client.node, order.client.app, order.client.app
        accounts[account].append((order, _columns(order, history)))
    apps, forgotten = {c.app for c in history.clients}, {order.id for order in history.forgotten}
    for report in history.usage:
        states = {link["link"]: link["state"] for link in report["links"]}
        _states_are_true(report, states, history, findings)
        rows = defaultdict(Counter)
        for row in (row for row in report["rows"] if row["app"] in apps):
            figures = {key: value for key, value in row.items() if not isinstance(value, str)}
            rows[row["link"], row["node"], row["app"], row["receiver"]].update(figures)
        for account in sorted(each for each in {*accounts, *rows} if each[0] in states):
            excused = set() if states[account[0]] == "complete" else forgotten
            where = report["at"], *account
            _orders_count_once(rows[account], accounts[account], excused, where, findings)
            _pairs_count_once(rows[account], accounts[account], excused, where, findings)


def _states_are_true(report: dict, states: dict, history: History, findings: Findings) -> None:
    """No run restores both ends from backups, and all nodes have been up for seconds."""
    check = "11.3 usage knows its state"
    for link in report["expected"]:
        allowed = {"complete", "presumed"} if _restarted_together(link, history) else {"complete"}
        findings.expect(check, states.get(link) in allowed, (report["at"], link, states.get(link)))
    statuses = {EXIT_STATUS.get(state, 1) for state in states.values()}
    status = min(statuses - {0}, default=0)
    holds = report["status"] == status and report["complete"] == (status == 0)
    findings.expect(check, holds, (report["at"], states, "exit status", report["status"]))


def _restarted_together(link: str, history: History) -> bool:
    """Or one before the other could catch up, which any fault between them can delay."""
    ends, restarted, calm_at = {*link.split(":")}, set(), 0
    for fault in (f for f in history.faults if link in f["links"] and "app" not in f):
        if fault["t"] > calm_at:
            restarted.clear()
        calm_at = max(calm_at, fault["end"] + RECOVERY)
        if fault["action"] in RESTARTS:
            restarted.add(fault["target"])
        if restarted >= ends:
            return True
    return False


def _columns(order: Order, history: History) -> set[str]:
    """Those in which the order may count. The last look-ups decide, where there are any."""
    said = {entry["state"] for entry in order.reports if entry.get("final")}
    is_calm = history.is_calm(order, order.submit["t"], order.deadline)
    own = {order.outcome["state"]} if order.outcome else set()
    if said and said <= {"fulfilled", "failed", "unconfirmed", "unknown"}:
        columns = {UNCOUNTED if state == "unknown" else state for state in said}
    elif order.answer == "refused":
        columns = {UNCOUNTED} if is_calm else {UNCOUNTED, "failed", "unconfirmed"}
    else:
        columns = {UNCOUNTED, "unconfirmed", "running", *(own or COLUMNS)}
    if order.answer == "acknowledged":
        columns = columns - {UNCOUNTED} or own
    elif order.answer == "refused":  # A look-up calls it failed if it had been admitted.
        columns.add(UNCOUNTED)
    if "failed" in columns and not (is_calm and order.answer == "acknowledged"):
        columns.add("failed_or_refused")
    is_only_call = not order.since and not order.requester["took_over"]
    has_said_so = order.answer == "unanswered" and order.client.finished
    has_said_so &= all(answer.get("tells_node", True) for answer in order.requester["answer"])
    if is_only_call and (order.answer == "refused" or has_said_so):
        columns.discard("failed")
    return columns


def _orders_count_once(
    row: Counter, orders: list, excused: set[str], where: tuple, findings: Findings
) -> None:
    """An order that two old disks forgot may be missing, and each repeat may have made another."""
    kept = [columns for order, columns in orders if order.id not in excused]
    spare = sum(len(o.requester["call"]) or 1 for o, _ in orders if o.id in excused)
    for summed in SUMS:
        least = sum(columns <= summed for columns in kept)
        most = sum(bool(columns & summed) for columns in kept) + spare
        counted = sum(row[column] for column in summed)
        evidence = *where, f"{' + '.join(sorted(summed))} is {counted}, not {least} to {most}"
        findings.expect("11.1 usage counts orders once", least <= counted <= most, evidence)


def _pairs_count_once(
    row: Counter, orders: list, excused: set[str], where: tuple, findings: Findings
) -> None:
    """An application records a pair before it acknowledges it, so the nodes may know less."""
    least, most = Counter(), Counter()
    for order, columns in orders:
        shared = len(order.requester.got.keys() & order.receiver.got.keys())
        pair_s = 2 * order.terms["hold_ms"] / 1000 if order.terms["mode"] == "keep" else 0
        most.update(pairs=shared, qubit_s_booked=shared * pair_s)
        if order.id not in excused:
            least["shared"] += shared
            if columns == {"fulfilled"} and not order.is_standing:
                pairs = order.terms["pairs"]
                least.update(pairs=pairs, qubit_s_booked=pairs * pair_s)
    check = "11.2 usage counts pairs once"
    for name in ("pairs", "qubit_s_booked"):
        holds = least[name] - ROUNDING_S <= row[name] <= most[name] + ROUNDING_S
        evidence = *where, f"{name} is {row[name]}, not {least[name]} to {most[name]}"
        findings.expect(check, holds, evidence)
    possible = row["pairs"] + row["pairs_in_doubt"]
    evidence = *where, f"both had {least['shared']} pairs, and usage allows for {possible}"
    findings.expect(check, possible >= least["shared"], evidence)

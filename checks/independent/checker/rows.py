"""The record store's rows, compared by name with what the clients recorded, and with its sums."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime

from .findings import Findings

UNBILLED = "unbilled"
"""The order has no row, or none that is usage."""
OUTCOMES = frozenset({"fulfilled", "failed", "failed_or_refused", "unconfirmed", "running"})
PAIRS = "pairs", "pairs_in_doubt", "pairs_lost", "qubit_s_booked"
ROUNDING_S = 1e-5
CLOCKS_MS = 1000  # between a client's times and the lead's wall clock


@dataclass
class Claim:
    """What the clients' records allow for one order. Its times are on the wall clock."""

    link: str
    receiver: str
    terms: dict | None
    chance: float | None  # if its acknowledgement stated one
    is_acknowledged: bool
    placed_ms: float
    answered_ms: float
    waited_ms: float | None  # until its holder had it fulfilled
    outcomes: set[str]
    reasons: set[str]  # those that the last look-ups gave
    shared: int  # pairs that both applications recorded
    is_calm: bool = False  # A fault may leave its wait unknown.
    unanswered_calls: int = 0
    forgotten_calls: int = 0  # if two old disks forgot it, each may have made an order
    may_be_restored: bool = False  # It is a ticket that met a double crash.


def key_of(row: dict) -> tuple:
    return row["link"], row["opened"], row["order"]


def check(reading: dict, claims: dict[str, Claim], apps: set[str], findings: Findings) -> None:
    """`claims` has, by name, every order that these applications may have placed."""
    where, by_name = reading["source"], defaultdict(list)
    for row in reading["orders"]:
        by_name[row["order"]].append(row)
        if row["app"] in apps:
            findings.expect("11.5 no row without an order", row["order"] in claims, (where, row))
    links = {link["link"]: link for link in reading["usage"]["links"]}
    for name, claim in claims.items():
        billed = [row for row in by_name[name] if row["billed"]]
        if claim.is_acknowledged:
            is_named = _lies_in_a_gap(claim, links.get(claim.link, {}))
            findings.expect("11.4 each order has its row", billed or is_named, (where, name))
        holds = len(billed) <= max(claim.forgotten_calls, 1)
        findings.expect("11.1 an order counts once", holds, (where, name, len(billed), "rows"))
        if claim.forgotten_calls or (claim.is_acknowledged and not billed):
            continue
        was_refused = not claim.is_acknowledged and any(
            r["outcome"] == "refused" for r in by_name[name]
        )
        for outcome, reason in [(r["outcome"], r["reason"]) for r in billed] or [(UNBILLED, None)]:
            # A look-up says `failed` of an order that its link admitted, and its node refused.
            holds = outcome in claim.outcomes
            holds |= not billed and was_refused and "failed_or_refused" in claim.outcomes
            holds &= outcome != "failed" or not claim.reasons or reason in claim.reasons
            evidence = where, name, outcome, reason, "is not", claim.outcomes, claim.reasons
            findings.expect("11.1 an order counts once", holds, evidence)
        for row in billed:
            _pairs_are_true(row, claim, where, findings)
            _terms_are_true(row, claim, where, findings)
    _usage_equals_rows(reading, findings)
    _levels_equal_rows(reading, claims, findings)


def _lies_in_a_gap(claim: Claim, link: dict) -> bool:
    """`presumed` says that only old disks can have lost an order."""
    kinds = ("gaps", "presumed") if claim.forgotten_calls else ("gaps",)
    periods = (period for kind in kinds for period in link.get(kind, ()))
    return any(
        ms_of(p["from"]) <= claim.answered_ms and claim.placed_ms <= ms_of(p["to"]) for p in periods
    )


def ms_of(moment: str) -> float:
    return datetime.fromisoformat(moment).timestamp() * 1000


def _pairs_are_true(row: dict, claim: Claim, where: str, findings: Findings) -> None:
    """An application records a pair before it acknowledges it, so the nodes may know less."""
    terms, pairs = row["terms"], row["pairs"]
    holds = pairs <= claim.shared <= pairs + row["pairs_in_doubt"]
    if terms.get("periods"):
        holds &= pairs // terms["pairs"] == row["periods_served"] <= row["periods_due"]
        holds &= row["periods_due"] <= terms["periods"]
    elif row["outcome"] == "fulfilled":
        holds = pairs == terms["pairs"]
    pair_s = 2 * terms["hold_ms"] / 1000 if terms["mode"] == "keep" else 0
    holds &= abs(row["qubit_s_booked"] - pairs * pair_s) <= ROUNDING_S * max(pairs, 1)
    figures = {key: row[key] for key in ("outcome", *PAIRS, "periods_due", "periods_served")}
    evidence = where, row["order"], f"both had {claim.shared}", figures
    findings.expect("11.2 a pair counts once", holds, evidence)


def _terms_are_true(row: dict, claim: Claim, where: str, findings: Findings) -> None:
    node, app, _ = row["order"].split("/", 2)
    due = {"link": claim.link, "node": node, "app": app, "receiver": claim.receiver}
    wrong = {key: row[key] for key, value in due.items() if row[key] != value}
    if claim.terms and any(row["terms"].get(key) != due for key, due in claim.terms.items()):
        wrong["terms"] = row["terms"]
    # Its holder's verdict has no chance, and a restored order is dated when that verdict came.
    is_restored = claim.may_be_restored and row["doubted"] and row["chance"] == 0
    if claim.chance is not None and not is_restored and abs(row["chance"] - claim.chance) > 1e-6:
        wrong["chance"] = row["chance"], claim.chance
    admitted_ms = row["admitted_ms"]
    latest_ms = math.inf if is_restored else claim.answered_ms + CLOCKS_MS
    if not claim.placed_ms - CLOCKS_MS <= admitted_ms <= latest_ms:
        wrong["admitted_ms"] = admitted_ms, claim.placed_ms
    if row["hour"] != admitted_ms // 3_600_000:
        wrong["hour"] = row["hour"]
    is_stated = row["wait_ms"] is not None or (claim.is_calm and not is_restored)
    if claim.waited_ms and is_stated and not 0 < (row["wait_ms"] or 0) <= claim.waited_ms:
        wrong["wait_ms"] = row["wait_ms"], claim.waited_ms
    findings.expect("11.6 a row's terms are true", not wrong, (where, row["order"], wrong))


def _usage_equals_rows(reading: dict, findings: Findings) -> None:
    due, stated = defaultdict(Counter), defaultdict(Counter)
    for row in (row for row in reading["orders"] if row["billed"]):
        figures = {row["outcome"]: 1} | {key: row[key] for key in PAIRS}
        due[row["link"], row["node"], row["app"], row["receiver"]].update(figures)
    for row in reading["usage"]["rows"]:
        figures = {key: row[key] for key in (*OUTCOMES, *PAIRS)}
        stated[row["link"], row["node"], row["app"], row["receiver"]].update(figures)
    _compare("11.7 usage equals the rows", reading["source"], due, stated, findings)


def _levels_equal_rows(reading: dict, claims: dict[str, Claim], findings: Findings) -> None:
    """An order that got no answer may count as failed, whether or not it has a row.

    A running standing order may have missed periods that its row does not show yet.
    """
    columns = "fulfilled", "failed", "unconfirmed", "running", "periods_due", "periods_served"
    due, stated = defaultdict(Counter), defaultdict(Counter)
    to_come = Counter()
    for row in _one_for_each_call(row for row in reading["orders"] if row["billed"]):
        if row["outcome"] == "running" and (terms := row["terms"]).get("periods"):
            age_ms = reading["wall_ms"] + reading["t"] / 1e6 - row["admitted_ms"]
            past = min(terms["periods"], int(age_ms // terms["period_ms"]))
            to_come[row["link"], row["node"], row["app"]] += max(past - row["periods_due"], 0)
        figures = {key: row.get(key, 0) for key in columns}
        figures[row["outcome"].removesuffix("_or_refused")] = 1
        due[row["link"], row["node"], row["app"]].update(figures)
    for level in reading["levels"]:
        stated[level["link"], level["node"], level["app"]].update({k: level[k] for k in columns})
    billed = {row["order"] for row in reading["orders"] if row["billed"]}
    for name, claim in claims.items():
        account = claim.link, *name.split("/")[:2]
        spare = max(claim.unanswered_calls - (name in billed and not claim.is_acknowledged), 0)
        due[account]["failed"] += min(
            spare, max(stated[account]["failed"] - due[account]["failed"], 0)
        )
    for account, most in to_come.items():
        more = stated[account]["periods_due"] - due[account]["periods_due"]
        due[account]["periods_due"] += min(most, max(more, 0))
    _compare("11.8 levels equal the rows", reading["source"], due, stated, findings)


def _one_for_each_call(rows: Iterable[dict]) -> list[dict]:
    """A group counts once on each link, by its best leg."""
    ranks, calls = {"fulfilled": 3, "unconfirmed": 2, "running": 1}, {}
    for number, row in enumerate(sorted(rows, key=lambda row: ranks.get(row["outcome"], 0))):
        is_leg = row["terms"].get("round") is not None
        calls[(row["link"], row["order"].rpartition(".")[0]) if is_leg else number] = row
    return list(calls.values())


def _compare(check: str, where: str, due: dict, stated: dict, findings: Findings) -> None:
    for account in sorted({*due, *stated}):
        ours, theirs = due[account], stated[account]
        wrong = {
            key: f"{theirs[key]}, not {ours[key]}"
            for key in {*ours, *theirs}
            if abs(ours[key] - theirs[key]) > ROUNDING_S * max(ours["pairs"], 1) * ("_s_" in key)
        }
        findings.expect(check, not wrong, (where, account, wrong))

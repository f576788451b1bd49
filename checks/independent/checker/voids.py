"""Promise 1 for measured orders that lose pairs: what both ends keep, and what the nodes settle."""

import json

from .findings import Findings
from .history import End, History, Order

MAX_RUNS = 150


def check(history: History, findings: Findings) -> None:
    for order in history.orders:
        if order.terms["mode"] != "measure":
            continue
        _lists_are_bounded(order, findings)
        said = (e for _, end, _ in order.ends for e in end["outcome"] + end["lookup"])
        if any(entry["state"] == "fulfilled" for entry in said):
            _both_keep_the_same(order, findings)
            if not order.is_passed_on:
                _look_ups_add_up(order, findings)
                _saved_voids_are_whole(order, findings)


def positions(runs) -> set[int]:
    return {position for first, count in runs for position in range(first, first + count)}


def _lost(end: End) -> set[int]:
    """A later life's report replaces that of an earlier one, which did not acknowledge it."""
    return {pair["position"] for pair in end.reported.values() if pair["lost"]}


def _final_look_ups(end: End) -> list[dict]:
    return [e for e in end["lookup"] if e.get("final") and e["state"] == "fulfilled"]


def _both_keep_the_same(order: Order, findings: Findings) -> None:
    """Less lost and void pairs, each has exactly the number ordered, whoever was killed."""
    kept = [
        {pair["position"] for pair in end.reported.values()} - _lost(end) - end.void_positions
        for _, end, _ in order.ends
    ]
    holds = kept[0] == kept[1] and len(kept[0]) == order.terms["pairs"]
    evidence = order.id, order.terms["pairs"], list(map(len, kept)), sorted(kept[0] ^ kept[1])[:5]
    unfinished = not all(_final_look_ups(end) for _, end, _ in order.ends)
    findings.expect("1.10 both keep the same pairs", holds, evidence, unfinished)


def _look_ups_add_up(order: Order, findings: Findings) -> None:
    """Each lost pair is counted if it is before `settled`, and listed if it is not."""
    for node, end, other in order.ends:
        own, theirs = _lost(end), _lost(other)
        for entry in (entry for entry in _final_look_ups(end) if "settled" in entry):
            settled = entry["settled"]
            counted = sum(position < settled for position in own | theirs)
            wrong = (own ^ positions(entry["lost"])) | (theirs ^ positions(entry["void"]))
            unlisted = sorted(position for position in wrong if position >= settled)
            holds = counted == entry["settled_lost"] and not unlisted
            evidence = order.id, node, settled, counted, entry["settled_lost"], unlisted[:5]
            findings.expect("1.11 look-ups add up", holds, evidence, not _final_look_ups(other))


def _saved_voids_are_whole(order: Order, findings: Findings) -> None:
    """A Python program needs neither events nor look-ups to have every void."""
    for node, end, other in order.ends:
        if not any("takes" in entry for entry in end["cursor"]):
            continue
        saved = positions(run for entry in end["saved"] for run in entry["void"])
        wrong = sorted(saved ^ _lost(other))
        fulfilled = any(entry["state"] == "fulfilled" for entry in end["awaited"])
        unsure = not (fulfilled and _final_look_ups(other))
        findings.expect(
            "1.12 saved voids are whole", not wrong, (order.id, node, wrong[:5]), unsure
        )


def _lists_are_bounded(order: Order, findings: Findings) -> None:
    for node, end, _ in order.ends:
        sizes = [
            len(e.get(key, ())) for e in end["void"] + end["lookup"] for key in ("lost", "void")
        ]
        for entry in end["cursor"]:
            cursor = json.loads(entry["cursor"])
            keys = ("lost", "void") if entry.get("takes") else ("lost",)
            sizes += [len(cursor.get(key, ())) for key in keys]
        most = max(sizes, default=0)
        findings.expect("1.13 lists of runs are bounded", most <= MAX_RUNS, (order.id, node, most))

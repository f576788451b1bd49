"""Promises 1 and 4: both ends report the same pairs, in the same order."""

from collections import defaultdict
from itertools import pairwise

from .findings import Findings
from .history import SECOND, History, Order
from .outcomes import HARMLESS
from .truth import Truth, link_of

SILENCES = ("pause", "cut", "lose", "jumble")
LONG_SILENCE = SECOND // 2  # an end waits 1 s for its station, and a handshake can take half


def check(history: History, truth: Truth, findings: Findings) -> None:
    findings.expect("1.1 no ID made twice", not truth.reused, truth.reused[:3])
    owners: dict[str, str] = {}
    for order in history.orders:
        for pair_id in order.requester.reported.keys() | order.receiver.reported.keys():
            owner = owners.setdefault(pair_id, order.id)
            findings.expect(
                "1.2 a pair has one order", owner == order.id, (pair_id, owner, order.id)
            )
        _ends_agree(order, findings)
        _matches_truth(order, history, truth, findings)
        _reported_at_both_ends(order, history, findings)
        _increasing(order, findings)
    _no_strays(history, findings)


def _ends_agree(order: Order, findings: Findings) -> None:
    at_position: dict[int, tuple] = {}
    for pair in order.requester.reports + order.receiver.reports:
        said = pair["id"], pair["bell"], pair["order"], link_of(pair["id"])
        first = at_position.setdefault(pair["position"], said)
        holds = said == first and said[2:] == (order.id, order.link)
        findings.expect("1.3 ends agree", holds, (order.id, pair["position"], first, said))
    for entry in order.receiver["incoming"]:
        holds = entry["terms"] == order.terms
        findings.expect("1.8 terms arrive intact", holds, (order.id, entry["terms"], order.terms))


def _matches_truth(order: Order, history: History, truth: Truth, findings: Findings) -> None:
    check = "1.4 true to the simulator"
    for node, end, _ in order.ends:
        side = order.link.split(":").index(node)
        bases = next((entry["bases"] for entry in end["submit"] + end["bases"]), None)
        for pair in end.reports:
            true = truth.pairs.get(pair["id"])
            if true is None:
                excused = not truth.closed.get(order.link) or _may_be_in_doubt(pair, order, history)
                findings.expect(check, False, (pair["id"], "was never made"), excused)
                continue
            holds = true.bell == pair["bell"]
            holds &= (true.readings is not None) == (order.terms["mode"] == "measure")
            if holds and "bit" in pair:
                basis, bit = true.readings[side]
                holds = bit == pair["bit"] and (not bases or bases[basis][:2] == pair["basis"])
            findings.expect(check, holds, None if holds else (node, pair["id"], pair["bell"], true))


def _may_be_in_doubt(pair: dict, order: Order, history: History) -> bool:
    """An end must have restarted, and a second part too, or been out of reach for long."""
    faults = history.faults_during(order.link, order.client.clock, order.submit["t"], pair["t"])
    parts = [fault for fault in faults if "app" not in fault]
    restarted = {fault["target"] for fault in parts if fault["action"] not in HARMLESS}
    silenced = any(
        fault["action"] in SILENCES and fault["end"] - fault["t"] >= LONG_SILENCE for fault in parts
    )
    is_hidden = not restarted.isdisjoint(order.link.split(":")) and (len(restarted) > 1 or silenced)
    return pair.get("in_doubt", False) and (is_hidden or not history.faults_known)


def _reported_at_both_ends(order: Order, history: History, findings: Findings) -> None:
    for node, end, other in order.ends:
        other_node = next(name for name in order.link.split(":") if name != node)
        lives = history.lives(other_node, order.client.app)
        # A client that was killed may have been handed a pair, and not yet have written it down.
        unseen = other.was_killed or (not other.entries and [c.finished for c in lives] != [True])
        for pair_id, pair in end.got.items():
            where = order.id, pair_id, f"got at {node}"
            reported = pair_id in other.reported
            findings.expect("1.5 reported at both ends", reported, where, unseen)
            if reported and pair_id not in other.got:
                told = pair["position"] in end.void_positions
                findings.expect("1.6 a lost pair is void", told, where, unseen)
        if end.void_positions:
            lost = {pair["position"] for pair in other.reports if pair["lost"]}
            wrong = sorted(end.void_positions - lost)
            findings.expect("1.7 only lost pairs are void", not wrong, (order.id, wrong), unseen)


def _increasing(order: Order, findings: Findings) -> None:
    for node, end, _ in order.ends:
        by_client = defaultdict(list)
        for pair in end.reports:
            by_client[pair["client"].name].append(pair)
        cursors = {entry["client"].name: entry["cursor"] for entry in end["resumed"]}
        for name, pairs in by_client.items():
            for a, b in pairwise(pairs):
                holds = a["id"] < b["id"] and a["position"] + 1 == b["position"]
                evidence = order.id, node, a["id"], a["position"], b["id"], b["position"]
                findings.expect("4.1 increasing, no gap or repeat", holds, evidence)
            if name in cursors:
                evidence = order.id, node, cursors[name], pairs[0]["position"]
                holds = pairs[0]["position"] == cursors[name]
                findings.expect("4.2 resumes at the cursor", holds, evidence)


def _no_strays(history: History, findings: Findings) -> None:
    """An order's pairs go to its two applications, and only if somebody placed it."""
    proper = {(o.id, node, o.client.app) for o in history.orders for node, _, _ in o.ends}
    recorded = {(client.node, client.app) for client in history.clients}
    for key, end in history.ends.items():
        if end["pairs"] or end["incoming"]:
            unrecorded = tuple(key[0].split("/")[:2]) not in recorded
            findings.expect("1.9 no stray order", key in proper, key, unrecorded)

"""Promises 1 and 4: both ends report the same pairs, in the same order."""

from collections import defaultdict
from itertools import pairwise

from .findings import Findings
from .history import RECOVERY, SECOND, End, History, Order
from .outcomes import HARMLESS
from .succession import is_reused
from .tickets import may_be_in_doubt
from .truth import Truth, link_of
from .voids import positions

SILENCES = ("pause", "cut", "lose", "jumble")
TIME_TO_REPORT = 15 * SECOND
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
        _voids_are_told(order, findings)
        _doubt_has_a_cause(order, history, findings)
        for _, end, _ in order.ends:
            _loops_miss_nothing(order, end, findings)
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
    # A new calibration starts the link afresh at its station.
    restarted |= {fault["target"] for fault in parts if fault["action"] == "recalibrate"}
    silenced = any(
        fault["action"] in SILENCES and fault["end"] - fault["t"] >= LONG_SILENCE for fault in parts
    )
    is_hidden = not restarted.isdisjoint(order.link.split(":")) and (len(restarted) > 1 or silenced)
    if pair.get("in_doubt") and not is_hidden:  # The first crash may precede a ticket's order.
        is_hidden = may_be_in_doubt(order, history)
    return pair.get("in_doubt", False) and (is_hidden or not history.faults_known)


def _reported_at_both_ends(order: Order, history: History, findings: Findings) -> None:
    for node, end, other in order.ends:
        other_node = next(name for name in order.link.split(":") if name != node)
        lives = history.lives(other_node, order.client.app)
        # A client that was killed may have been handed a pair, and not yet have written it down.
        unseen = other.was_killed or (not other.entries and [c.finished for c in lives] != [True])
        for pair_id, pair in end.got.items():
            where = order.id, pair_id, f"got at {node}"
            reported = pair_id in other.reported or history.is_noticed(order, other_node, pair_id)
            is_excused = not reported and (unseen or _may_miss_a_notice(order, other, history))
            findings.expect("1.5 reported at both ends", reported, where, is_excused)
            if reported and pair_id not in other.got:
                told = pair["position"] in end.void_positions
                told |= history.is_noticed(order, node, pair_id)
                is_excused = not told and (unseen or _may_miss_a_notice(order, end, history))
                findings.expect("1.6 a lost pair is void", told, where, is_excused)
        if end.void_positions:
            lost = {pair["position"] for pair in other.reports if pair["lost"]}
            wrong = sorted(end.void_positions - lost)
            if wrong and may_be_in_doubt(order, history):  # 1.17 judges those that are sure.
                wrong = []
            findings.expect("1.7 only lost pairs are void", not wrong, (order.id, wrong), unseen)


def _may_miss_a_notice(order: Order, end: End, history: History) -> bool:
    """It may have gone to a life that was killed, and one with an earlier manual gets none."""
    lives = history.lives(order.submit["peer"], order.client.app)
    is_deaf = any(not (life.takes_notices and life.finished) for life in lives)
    return end is order.receiver and is_deaf and may_be_in_doubt(order, history)


def _increasing(order: Order, findings: Findings) -> None:
    for node, end, _ in order.ends:
        by_client = defaultdict(list)
        for pair in end.reports:
            by_client[pair["client"].name].append(pair)
        cursors = {entry["client"].name: entry["cursor"] for entry in end["resumed"]}
        for name, pairs in by_client.items():
            for a, b in pairwise(pairs):
                gap = b["position"] - a["position"] - 1  # which another client may have read
                shared = order.is_passed_on and len(end.clients) > 1
                holds = a["id"] < b["id"] and (gap == 0 or (gap > 0 and shared))
                evidence = order.id, node, a["id"], a["position"], b["id"], b["position"]
                findings.expect("4.1 increasing, no gap or repeat", holds, evidence)
            if name in cursors:
                evidence = order.id, node, cursors[name], pairs[0]["position"]
                holds = pairs[0]["position"] == cursors[name]
                findings.expect("4.2 resumes at the cursor", holds, evidence)


def _voids_are_told(order: Order, findings: Findings) -> None:
    """A pair that the other end lost, and had time to say so, is listed and announced as void."""
    for node, end, other in order.ends:
        lost = {
            pair["position"]: pair["t"]
            for pair_id, pair in other.reported.items()
            if pair_id in end.got
            and pair_id not in other.got
            and pair["client"].left_at > pair["t"] + TIME_TO_REPORT
        }
        for entry in (entry for entry in end["lookup"] if lost and entry.get("final")):
            listed = positions(entry.get("void", ()))
            due = {at for at, reported in lost.items() if reported + RECOVERY < entry["t"]}
            omitted = {at for at in due if at >= entry.get("settled", 0)} - listed
            findings.expect("1.14 look-ups list voids", not omitted, (order.id, node, omitted))
        if lost and len(end.clients) == 1 and not end.was_killed and order.is_passed_on:
            untold = lost.keys() - positions(run for e in end["void"] for run in e["void"])
            findings.expect("1.15 a client hears its voids", not untold, (order.id, node, untold))


def _doubt_has_a_cause(order: Order, history: History, findings: Findings) -> None:
    """A lost pair is in doubt only after a restart, or at a client that may have a predecessor."""
    for node, end, _ in order.ends:
        for pair in (pair for pair in end.reports if pair.get("in_doubt")):
            faults = history.faults_on(order, order.submit["t"], pair["t"])
            may = len(end.clients) > 1 or any(
                f.get("action") in ("kill", "second") for f in faults if "app" in f
            )
            may = may or _may_be_in_doubt(pair, order, history)
            findings.expect("1.16 doubt has a cause", may, (order.id, node, pair["id"]))


def _loops_miss_nothing(order: Order, end: End, findings: Findings) -> None:
    """A reading loop gets every position and period once, from its cursor on."""
    for start in end["reading"]:
        own = [e for e in end["incoming"] + end["took_over"] if e["client"] is start["client"]]
        began = max((e["position"] for e in own if e["t"] < start["t"]), default=0)
        position, period = min(began, start["position"]), start["period"] or 0
        for block in (block for block in end["read"] if block["client"] is start["client"]):
            if block["end"] > block["position"]:
                evidence = order.id, start["client"].name, position, block["position"]
                findings.expect(
                    "4.3 a loop has each position", block["position"] == position, evidence
                )
                position = block["end"]
            if block["period"] is not None:
                evidence = order.id, start["client"].name, period, block["period"]
                findings.expect(
                    "9.1 each period once, in order", block["period"] == period, evidence
                )
                period = block["period"] + 1
        fulfilled = any(entry["state"] == "fulfilled" for entry in end["awaited"])
        if order.is_standing and fulfilled and len(end["reading"]) == 1 and not end["took_over"]:
            findings.expect(
                "9.1 each period once, in order",
                period == order.terms["periods"],
                (order.id, period),
            )


def _no_strays(history: History, findings: Findings) -> None:
    """An order's pairs go to its two applications, and only if somebody placed it."""
    orders = history.orders + history.forgotten
    proper = {(o.id, node, o.client.app) for o in orders for node, _, _ in o.ends}
    recorded = {(client.node, client.app) for client in history.clients}
    reused = {(o.id, o.client.app) for o in history.forgotten if is_reused(o)}  # with any peer
    for key, end in history.ends.items():
        if end["pairs"] or end["incoming"]:
            unrecorded = tuple(key[0].split("/")[:2]) not in recorded or key[::2] in reused
            findings.expect("1.9 no stray order", key in proper, key, unrecorded)

"""Promise 3: one outcome, by the deadline, and nothing later says otherwise."""

from collections import Counter, defaultdict
from itertools import chain

from . import odds
from .findings import Findings
from .history import FROZEN, MS, SECOND, History, Order
from .tickets import may_be_in_doubt

SILENT_HOLDER = 3 * SECOND  # a node takes a holder for lost after this long
HARMLESS = ("pause", "fill", "cut", "lose", "jumble", "dark", "slow", "reload", "recalibrate")
"""These faults end no process."""
STANDS_STILL = 600 * MS  # by when a node that is being paused surely does

REASONS = {
    *("fidelity_unreachable", "too_few_qubits", "hopeless", "overloaded", "over_share"),
    *("link_dark", "link_down", "catching_up", "disk_trouble", "draining", "too_many_orders"),
    *("no_such_link", "not_accepting", "over_receiver_limit", "id_in_use", "deadline"),
    *("handover_missed", "cancelled", "node_unreachable", "history_lost", "link_noisy"),
}
CANCELLED_WITHIN = SECOND
TIMER = 3 * MS
IN_TIME = "3.2 by the deadline"
LATE_BY_OWN_WORK = 0.02  # the share that may be, as the recorder works in its client's thread


def check(history: History, findings: Findings) -> None:
    for order in history.orders:
        _one_outcome(order, findings)
        _consistent(order, history, findings)
        _fulfilment(order, history, findings)
        _remembered(order, history, findings)
        _cancelling_works(order, history, findings)
        _waits_for_its_holder(order, history, findings)
        _fulfilled_loses_nothing(order, history, findings)
        _stopped_nodes_admit_nothing(order, history, findings)
        if order.answer not in ("acknowledged", None):
            handed = order.requester.got or (order.answer == "refused" and order.receiver.got)
            findings.expect("3.7 nothing unacknowledged", not handed, (order.id, order.answer))
        for entry in order.requester["retry"]:
            findings.expect("3.9 a retry places nothing", not entry["placed"], order.id)
    _unanswered_in_good_time(history, findings)
    findings.figures["orders"] = dict(Counter(map(_fate, history.orders)).most_common())


def _fate(order: Order) -> str:
    last = order.outcome or next(iter(order.requester["answer"]), {"state": "client killed"})
    return ":".join(filter(None, [last["state"], last.get("reason")]))


def _one_outcome(order: Order, findings: Findings) -> None:
    if order.answer == "refused":
        findings.expect(
            "3.3 a reason is given", order.requester["answer"][0]["reason"] in REASONS, order.id
        )
        return
    outcomes = order.requester["outcome"]
    own = [entry for entry in outcomes if entry["client"] is order.client]
    killed = not order.client.finished and order.client.last_seen < order.deadline + SECOND
    killed |= order.client.closed_at < order.deadline + SECOND
    holds = len(own) == 1 and own[0]["state"] in ("fulfilled", "failed")
    evidence = order.id, [entry["state"] for entry in own]
    findings.expect("3.1 exactly one outcome", holds, evidence, killed and not own)
    for entry in outcomes:
        if entry["state"] == "failed":
            findings.expect("3.3 a reason is given", entry["reason"] in REASONS, order.id)


def in_time(successors: list[tuple[Order, dict]], history: History, findings: Findings) -> None:
    """A process that had a CPU, and was late by its own work, is excused only now and then."""
    placed = (order for order in history.orders if order.answer != "refused")
    first = [(o, e) for o in placed for e in o.requester["outcome"] if e["client"] is o.client]
    pools = {
        whose: _late_by_own_work(told, history, findings)
        for whose, told in (("first holders", first), ("successors", successors))
    }
    pools["all"] = (
        [*chain(*(busy for busy, _ in pools.values()))],
        sum(n for _, n in pools.values()),
    )
    for whose, (busy, total) in pools.items():
        summary = f"{len(busy)} of {total} outcomes at a deadline were late by the process's work"
        findings.figures[f"{IN_TIME}, for {whose}"] = summary
        holds = odds.is_few_enough(len(busy), LATE_BY_OWN_WORK, total)
        findings.expect(IN_TIME, holds, (whose, summary, busy[:5]))


def _late_by_own_work(
    told: list[tuple[Order, dict]], history: History, findings: Findings
) -> tuple[list, int]:
    """Those outcomes, and the number of all that came at a deadline. Other late ones are judged."""
    at_deadline, busy = 0, []
    for order, entry in told:
        late, timer = entry["t"] - order.deadline, order.deadline - order.margin
        at_deadline += entry["t"] >= timer
        evidence = order.id, f"{entry['state']} {late / MS:.2f} ms late"
        excused = late > 0 and _could_not_run(order, entry, history)
        if late > 0 and not excused and entry["client"].stalled_for(timer, entry["t"]) >= late:
            busy.append(evidence)
            excused = True
        findings.expect(IN_TIME, late <= 0, evidence, excused)
    return busy, at_deadline


def _could_not_run(order: Order, outcome: dict, history: History) -> bool:
    """Whether the machine or a fault explains why a client had its outcome late."""
    client, told, timer = outcome["client"], outcome["t"], order.deadline - order.margin
    due = order.deadline + history.withheld(client.clock, timer, told)
    if told <= due or client.waits.explain(order.submit["t"], due, due - timer, told):
        return True
    who = f"{client.node}/{client.app}"
    pauses = (f for f in history.faults if (f["action"], f["target"]) == ("pause", who))
    may_be_paused = not history.faults_known or any(
        f["t"] < told and timer < f["end"] for f in pauses
    )
    return may_be_paused and client.stalled_for(timer, told) >= told - order.deadline


def _unanswered_in_good_time(history: History, findings: Findings) -> None:
    """A client with no node mostly gives up within 3 ms of the wider margin."""
    late = defaultdict(list)
    for order in history.orders:
        alone = order.answer == "unanswered" and order.outcome
        if alone and order.outcome["reason"] == "node_unreachable":
            gave_up = order.outcome["t"] - (order.deadline - order.unanswered_margin)
            # A node gives this reason too, after both have restarted.
            if gave_up > -TIMER and order.unanswered_margin > order.margin + TIMER:
                late[order.client.app].append(gave_up > TIMER)
    for app, slow in late.items():
        holds = odds.at_least(sum(slow), [0.5] * len(slow)) >= odds.SIGNIFICANCE
        evidence = f"{app}: {sum(slow)} of {len(slow)} were given up after their margin"
        findings.expect("3.18 unanswered in good time", holds, evidence)


def _consistent(order: Order, history: History, findings: Findings) -> None:
    said = [e for _, end, _ in order.ends for e in end["outcome"] + end["awaited"] + end["lookup"]]
    if order.is_passed_on:  # what was said before a repeat made the order is about an earlier call
        said = [e for e in said if e["t"] >= order.since and not e.get("unanswered")]
    states = {entry["state"] for entry in said}
    contradicts = "fulfilled" in states and ("failed" in states or order.answer == "refused")
    evidence = order.id, order.answer, [(e["client"].name, e["kind"], e["state"]) for e in said]
    findings.expect("3.4 no contradiction", not contradicts, evidence)

    final = {e["state"] for e in said if e.get("final")}
    if order.answer == "acknowledged" and order.client.finished:
        # While a living holder is out of touch, a node may take it for lost, but not for good.
        findings.expect("3.5 unconfirmed only if lost", "unconfirmed" not in final, evidence)
        if "unconfirmed" in states - final:
            window = order.submit["t"], order.deadline + SILENT_HOLDER
            disturbed = not history.is_calm(order, *window)
            findings.expect("3.5 unconfirmed only if lost", False, evidence, disturbed)


def _waits_for_its_holder(order: Order, history: History, findings: Findings) -> None:
    """`unconfirmed` waits for 1 s after the deadline, and 3 s after the holder's last sign."""
    if order.answer != "acknowledged":
        return
    # An heir's connection can be cut, and it can let go, while its process runs on.
    last_sign = 0 if order.is_passed_on else order.client.last_seen
    earliest = max(order.earliest_deadline + SECOND, last_sign + SILENT_HOLDER)
    for entry in (e for _, end, _ in order.ends for e in end["outcome"] + end["lookup"]):
        # A client that is replaced, or that has every pair of a forgotten order, hears at once.
        passed = order.is_passed_on and order.requester["took_over"]
        # So does an heir that came too late to take the order over, by its deadline.
        is_heir = any(e["client"] is entry["client"] for e in order.requester["took_over"])
        if entry["kind"] == "outcome" and is_heir and entry["t"] >= order.earliest_deadline - TIMER:
            continue
        if entry["state"] == "unconfirmed" and not (
            passed and (entry["kind"] == "outcome" or entry["reason"] == "history_lost")
        ):
            # Others' faults may break a connection or last a minute. The conductor's do neither.
            unknown = not history.faults_known or entry["client"].clock != order.client.clock
            evidence = (
                order.id,
                entry["client"].name,
                f"{(earliest - entry['t']) / MS:.0f} ms early",
            )
            findings.expect("3.12 unconfirmed waits", entry["t"] >= earliest, evidence, unknown)


def _cancelling_works(order: Order, history: History, findings: Findings) -> None:
    """Either application's cancel ends a calm order at once, and nothing else is called one."""
    if order.answer != "acknowledged" or not order.outcome:
        return
    asked, ended = order.requester["cancel"] + order.receiver["cancel"], order.outcome["t"]
    if order.outcome["reason"] == "cancelled":
        is_replaced = len(order.requester["call"]) > 1 or order.client.closed_at < ended
        findings.expect("3.16 cancelled means cancelled", asked or is_replaced, order.id)
    for entry in asked:
        give_up = entry["t"] + CANCELLED_WITHIN
        timed = entry["client"].clock == order.client.clock == order.outcome["client"].clock
        # An operator can ask before the order has arrived.
        timed &= entry["client"].app != "operator" or entry["t"] > order.placing["t"]
        if timed and history.is_calm(order, order.submit["t"], give_up):
            findings.expect("3.17 a cancel ends it", ended < give_up, order.id)


def _fulfilled_loses_nothing(order: Order, history: History, findings: Findings) -> None:
    """No later client is told that such stored pairs are lost, unless all who knew were lost."""
    if not order.is_stored or not order.outcome or order.outcome["state"] != "fulfilled":
        return
    for node, end, _ in order.ends:
        lost = next((pair for pair in end.reports if pair["lost"]), None)
        all_lost = False
        if lost and not order.client.finished:
            faults = history.faults_during(
                order.link, order.client.clock, order.submit["t"], lost["t"]
            )
            crashed = {f["target"] for f in faults if f["action"] not in HARMLESS}
            all_lost = not history.faults_known or crashed >= set(order.link.split(":"))
        evidence = order.id, node, lost and lost["client"].name
        findings.expect("3.13 fulfilled loses nothing", not lost, evidence, all_lost)


def _stopped_nodes_admit_nothing(order: Order, history: History, findings: Findings) -> None:
    """An order placed while its receiver's node is paused is not acknowledged during the pause."""
    placed = order.submit["t"]
    for fault in history.faults_during(order.link, order.client.clock, placed, placed):
        paused = fault["action"] == "pause" and fault["target"] == order.submit["peer"]
        paused = paused and order.link in fault.get("links_of_worker", fault["links"])
        timed = fault["clock"] == order.client.clock
        if paused and timed and fault["t"] + STANDS_STILL < placed < fault["end"]:
            # The end of a fault is written a moment after it.
            early = order.answer == "acknowledged"
            early = early and order.requester["answer"][0]["t"] < fault["end"] - FROZEN
            part = "worker" if "links_of_worker" in fault else "node"
            findings.expect(f"7.2 a paused {part} stands still", not early, order.id)


def _fulfilment(order: Order, history: History, findings: Findings) -> None:
    if order.is_standing:
        return
    requester, receiver = order.requester, order.receiver
    wanted = order.terms["pairs"]
    shared = requester.got.keys() & receiver.got.keys()
    void = requester.void_positions | receiver.void_positions
    usable = [pair_id for pair_id in shared if requester.got[pair_id]["position"] not in void]
    findings.expect("3.6 never too many", len(usable) <= wanted, (order.id, len(usable), wanted))
    said = [e for _, end, _ in order.ends for e in end["outcome"] + end["lookup"]]
    if any(entry["state"] == "fulfilled" for entry in said):
        # The library confirms a stored pair as it returns it, just before the recorder writes.
        unwritten = order.terms["mode"] == "keep" and (requester.was_killed or receiver.was_killed)
        evidence = order.id, f"{len(shared)} shared of {wanted}"
        unrecorded = not history.lives(order.submit["peer"], order.client.app)
        findings.expect(
            "3.6 fulfilled means full", len(shared) >= wanted, evidence, unwritten or unrecorded
        )
        late = [
            pair["id"]
            for pair in (end.got[pair_id] for pair_id in usable for end in (requester, receiver))
            if pair["client"].clock == order.client.clock
            and pair.get("delivered", pair["t"]) > order.deadline
        ]
        findings.expect("3.6 fulfilled in time", not late, (order.id, late[:3]))
    if order.terms["together"]:
        for node, end, _ in order.ends:
            sizes = [sum(not pair["lost"] for pair in entry["pairs"]) for entry in end["pairs"]]
            findings.expect("3.10 together", set(sizes) <= {0, wanted}, (order.id, node, sizes))


def _remembered(order: Order, history: History, findings: Findings) -> None:
    """Once all is quiet, both ends know how an acknowledged order ended."""
    if order.answer != "acknowledged":
        return
    for node, end, _ in order.ends:
        for entry in end["lookup"] + end["outcome"]:
            if entry.get("asked", entry["t"]) < order.placing["t"] and order.is_passed_on:
                continue  # An operator can ask before the order has arrived.
            is_lost = entry.get("reason") == "history_lost" and not may_be_in_doubt(order, history)
            known = entry["state"] != "unknown" and not is_lost
            if entry.get("final") and order.client.finished:
                known &= entry["state"] not in ("running", "catching_up")
            evidence = order.id, node, entry["kind"], entry["state"], entry.get("reason")
            findings.expect("3.8 never forgotten", known, evidence)
    for entry in order.receiver["incoming"]:
        if entry["client"].finished and order.client.finished:
            told = bool(order.receiver["outcome"])
            findings.expect("3.11 the receiver learns it", told, order.id)

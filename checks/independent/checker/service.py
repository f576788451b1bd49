"""Promise 5: admitted work is not starved."""

import math
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Callable
from itertools import pairwise

from . import odds
from .findings import Findings
from .history import MS, SECOND, History, Order
from .truth import Truth

STANDSTILL = 7 * SECOND  # batches may be 5 s apart
TRIP = 20 * MS
LONGEST_WAIT, MOST_OF_DEADLINE_WAITED = 150 * MS, 0.7
LINK_IS_OUT = ("link_down", "link_dark", "catching_up", "disk_trouble")
PATIENT_MS = 200  # a shorter order may run out of time before a healthy link answers
NEVER = ("fidelity_unreachable", "too_few_qubits", "hopeless")
NOT_NOW = ("overloaded", "over_share", "too_many_orders")
OFF_CALIBRATION = ("link_dark", "link_noisy", "dim", "noisy")
OWN_BAD_LUCK = (None, "deadline", "hopeless", "handover_missed")
HOLDS_END_MS = 1000  # by then, every qubit that was held is back
MODEST_APP, FLOOD_APP = "modest", "flood"
MODEST_SHARE_FULFILLED = 0.85


def check(history: History, truth: Truth, findings: Findings) -> None:
    by_link: dict[str, list[Order]] = defaultdict(list)
    modest: list[Order] = []
    for order in history.orders:
        last = order.outcome or next(iter(order.requester["answer"]), None)
        calm = (
            last is not None
            and not any(end["cancel"] or end["dawdled"] for _, end, _ in order.ends)
            and history.is_calm(order, order.submit["t"], last["t"])
        )
        if calm and order.client.app == MODEST_APP and order.submit["t"] > _warm(order):
            modest.append(order)
        if order.answer == "refused":
            _refusal_helps(order, findings)
        if order.answer == "refused" and calm:
            answer = order.requester["answer"][0]
            blamed = answer.get("cause") or answer["reason"]
            findings.expect(
                "5.23 sound hardware", blamed not in OFF_CALIBRATION, (order.id, blamed)
            )
        if order.answer != "acknowledged":
            continue
        holds = _chance(order) >= order.terms["confidence"]
        findings.expect("5.1 chance meets confidence", holds, (order.id, _chance(order)))
        if calm and order.outcome:
            by_link[order.link].append(order)
            _not_evicted(order, history, findings)
        if order.terms["mode"] == "measure" and order.outcome:
            _keeps_moving(order, history, truth, findings)
            _survives(order, findings)
            _not_given_up(order, history, findings)
    _hopeless_means_hopeless(history, findings)
    _links_come_back(history, findings)
    for link, orders in by_link.items():
        _rare("5.2 chances are true", link, orders, lambda o: 1 - _chance(o), history, findings)
    if modest:
        risk = 1 - MODEST_SHARE_FULFILLED
        _rare("5.5 modest beside a flood", MODEST_APP, modest, lambda _: risk, history, findings)
        _answered_promptly(modest, history, findings)
        answers = (order.requester["answer"][0] for order in modest if order.answer == "refused")
        refusals = Counter(answer.get("cause") or answer["reason"] for answer in answers)
        findings.figures["5.5 refusals, by their cause"] = dict(refusals.most_common())


def _answered_promptly(modest: list[Order], history: History, findings: Findings) -> None:
    """An order that waits for the one in front does so for at most 150 ms, or 70% of its time."""
    slow, unexplained = [], 0
    for order in modest:
        most = min(LONGEST_WAIT, MOST_OF_DEADLINE_WAITED * order.terms["deadline_ms"] * MS)
        for answer in order.requester["answer"]:
            if (late := answer["t"] - answer["submitted"] - TRIP - most) > 0:
                slow.append(order.id)
                unexplained += history.link_waited(order, answer["submitted"], answer["t"]) < late
    holds, excused = (odds.is_few_enough(n, 0.05, len(modest)) for n in (len(slow), unexplained))
    evidence = f"{len(slow)} of {len(modest)}", slow[:5]
    findings.expect("5.19 a wait is short", holds, evidence, excused)


def _hopeless_means_hopeless(history: History, findings: Findings) -> None:
    """Terms that a link admitted at a chance of 99% are not beyond it when it is idle."""

    def key(order: Order) -> tuple:
        return order.link, *sorted(order.terms.items())

    easy = {
        key(order)
        for order in history.orders
        if order.answer == "acknowledged"
        and _chance(order) >= 0.99
        and _needs_no_spares(order.terms, history.calibrations[order.link])
    }
    for order in history.orders:
        if order.answer == "refused" and order.requester["answer"][0]["reason"] == "hopeless":
            holds, evidence = key(order) not in easy, (order.id, key(order))
            excused = not holds and history.met_a_stall(order, order.placing["t"])
            findings.expect("5.6 hopeless is true", holds, evidence, excused)


def _not_evicted(order: Order, history: History, findings: Findings) -> None:
    """A calm order fails only for time or a hand-over, and not while it has ample time left."""
    reason, left_ms = order.outcome["reason"], (order.deadline - order.outcome["t"]) / MS
    findings.expect("5.11 no order is evicted", reason in OWN_BAD_LUCK, (order.id, reason))
    if order.terms["mode"] == "keep" and reason in ("deadline", "hopeless"):
        link = history.calibrations[order.link]
        rest = order.terms | {"deadline_ms": left_ms - HOLDS_END_MS}
        easy = order.terms["pairs"] <= link["qubits"] / 2 and _needs_no_spares(rest, link)
        findings.expect("5.12 stored is not given up", not easy, (order.id, f"{left_ms:.0f} ms"))


def _refusal_helps(order: Order, findings: Findings) -> None:
    """However full the machine, it says when to come back, or else what would work."""
    answer = order.requester["answer"][0]
    if "offers" in answer and answer["reason"] in NEVER + NOT_NOW:
        final = answer["retry_ms"] is None
        never = answer["reason"] in NEVER or (final and answer.get("cause") == "reserve")
        holds = final and answer["offers"] > 0 if never else not final
        evidence = order.id, answer["reason"], answer["retry_ms"], answer["offers"], order.terms
        findings.expect("5.9 a refusal helps", holds, evidence)


def _needs_no_spares(terms: dict, link: dict) -> bool:
    """Pairs that happen to be stored already can fill an order that is otherwise hopeless."""
    per_ms = link["emitters"] * link["attempt_hz"] * link["success_prob"] / 1000
    fall = (link["fidelity"] - 0.25) / max(terms["min_fidelity"] - 0.25, 1e-9)
    in_one_life = per_ms * (link["decay_ms"] * math.log(fall) - terms.get("use_within_ms", 0))
    in_time = per_ms * terms["deadline_ms"] >= 2 * terms["pairs"] + 10
    return in_time and (not terms["together"] or in_one_life >= terms["pairs"])


def _links_come_back(history: History, findings: Findings) -> None:
    """In a calm spell, no application is told for a whole second that its link is out."""
    out_since: dict[tuple[str, str], int] = {}
    for order in sorted(history.orders, key=lambda order: order.submit["t"]):
        key, at = (order.link, order.client.name), order.submit["t"]
        answers = order.requester["answer"]
        out = any(a.get("reason") in LINK_IS_OUT or a["state"] == "unanswered" for a in answers)
        if order.terms["deadline_ms"] < PATIENT_MS or not answers:
            continue
        if not out:
            out_since.pop(key, None)
        since = out_since.setdefault(key, at) if out else at
        if history.is_calm(order, since, answers[0]["t"]):
            holds = at - since < SECOND
            excused = not holds and at - since - history.link_waited(order, since, at) < SECOND
            findings.expect("5.7 links come back", holds, (order.id, order.link), excused)
        else:
            out_since.pop(key, None)


def _warm(order: Order) -> int:
    """Until its receivers have started, an application is rightly refused."""
    return order.client.started + SECOND


def _chance(order: Order) -> float:
    return order.requester["answer"][0]["chance"]


def _rare(
    check: str,
    group: str,
    orders: list[Order],
    risk: Callable[[Order], float],
    history: History,
    findings: Findings,
) -> None:
    """Too many failures are undecided only if the orders that met no stall had few enough."""

    def test(some: list[Order]) -> tuple[bool, str, list[str]]:
        failed = [o.id for o in some if not o.outcome or o.outcome["state"] != "fulfilled"]
        risks = [*map(risk, some)]
        summary = f"{len(failed)} of {len(some)} failed, {sum(risks):.1f} allowed for"
        return odds.at_least(len(failed), risks) >= odds.SIGNIFICANCE, summary, failed[:5]

    holds, of_all, _ = test(orders)
    ends = ((order, (order.outcome or order.placing)["t"]) for order in orders)
    excused, of_rest, examples = test([o for o, end in ends if not history.met_a_stall(o, end)])
    summary = f"of calm orders {of_all}; with no stall {of_rest}"
    findings.figures[f"{check} ({group})"] = summary
    findings.expect(check, holds, (group, summary, examples), excused)


def _keeps_moving(order: Order, history: History, truth: Truth, findings: Findings) -> None:
    """A long calm silence is wrong if the link made under a tenth of one emitter's pairs in it."""
    calibration = history.calibrations[order.link]
    times = [order.submit["t"], *(e["t"] for e in order.requester["pairs"]), order.outcome["t"]]
    for start, end in pairwise(times):
        silent = end - start > STANDSTILL and history.is_calm(order, end - STANDSTILL, end)
        if silent:
            made = sorted(truth.made_at[order.link])
            count = bisect(made, end) - bisect(made, end - STANDSTILL)
            possible = calibration["attempt_hz"] * calibration["success_prob"] * STANDSTILL / SECOND
            busy = count > possible / 10 or truth.clocks.get(order.link) != order.client.clock
        findings.expect("5.3 no standstill", not silent, (order.id, start, end), silent and busy)


def _survives(order: Order, findings: Findings) -> None:
    """Whatever restarts, only time or a cancellation ends a measured order."""
    reason = order.outcome["reason"]
    holds = reason in (None, "deadline", "hopeless") or any(
        end["cancel"] for _, end, _ in order.ends
    )
    # The client gives up a margin early, and one that took over on another clock a second earlier.
    margins = 1 if order.outcome["client"].clock == order.client.clock else 2
    near_deadline = order.outcome["t"] > order.deadline - margins * order.margin - TRIP
    evidence = order.id, reason
    findings.expect("5.4 measured orders survive", holds or near_deadline, evidence)


def _not_given_up(order: Order, history: History, findings: Findings) -> None:
    """It does not fail for time while the link could still make it all twice, and 1 s to spare."""
    outcome, link = order.outcome, history.calibrations[order.link]
    if (
        outcome["reason"] in ("deadline", "hopeless")
        and outcome["client"].clock == order.client.clock
    ):
        left_s = (order.deadline - outcome["t"]) / SECOND
        possible = link["emitters"] * link["attempt_hz"] * link["success_prob"] * (left_s - 1)
        holds = possible < 2 * order.terms["pairs"] + 10
        findings.expect("5.8 not given up early", holds, (order.id, f"{left_s:.2f} s left"))

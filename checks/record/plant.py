"""Plants one fault at a time in a record, and shows that the checker names the promise that it breaks.

    .venv/bin/python checks/record/run.py --seconds 60 --out FOLDER
    python checks/record/plant.py FOLDER

Exit 0: every planted fault was caught. 1: one was missed. 2: the record has no order to plant one in.
Each is planted in an order that had no violation.
"""

import copy
import sys

sys.dont_write_bytecode = True

from check import check
from record import FINAL, Order, Record, S, read

PLANTS = []


def plant(promise, suits):
    """The function changes the lines of an order that `suits`. It may return lines to add."""
    return lambda function: PLANTS.append((promise, suits, function))


def plain(order):
    """Fulfilled, with one client at each end, and with no loss, cancel or repeat."""
    quiet = (
        len(order.calls) == 1
        and not (order.of["cancel"] or any(order.lost))
        and len(order.ends) == 2
    )
    return (
        quiet
        and order.last
        and all(x["state"] == "fulfilled" for x in [*order.ends.values(), *order.last])
    )


def stream(order):
    return plain(order) and order.stored and len(blocks(order, 1)) > 2


def key(order):
    return plain(order) and order.terms["mode"] == "measure"


def voided(order):
    return (
        any(order.void[side] & order.got[side].keys() for side in (0, 1)) and len(order.calls) == 1
    )


def refused(order):
    return (
        len(order.calls) == 1
        and order.of["wire refused"]
        and not order.reports[:-2]
        and order.of["answer"]
    )


def cancelled(order):
    own = [x for x in order.of["cancel"] if x["client"] in order.holders]
    return (
        own
        and len(order.calls) == 1
        and all(x["reason"] == "cancelled" for x in order.ends.values())
        and len(order.ends) == 2
    )


def repeated(order):
    return (
        len(order.calls) == 2
        and order.calls[1]["how"] == "repeat"
        and len(order.of["answer"]) == 2
        and order.acknowledged
    )


def held(order):
    return (
        repeated(order) and not order.stored and order.of["answer"][1]["result"] == "HeldElsewhere"
    )


def blocks(order, side):
    return [x for x in order.of["PairsReported"] if order.side(x) == side]


def holders_end(order):
    return order.ends[order.acknowledged["client"]]


def drop(*lines):
    for line in lines:
        line["kind"] = "dropped"


def end_as(order, state, reason):
    for line in order.reports:
        if line["state"] in FINAL:
            line.update(state=state, reason=reason)


@plant("B1 ID", plain)
def one_end_has_another_label(order):
    blocks(order, 1)[0]["bells"][0] ^= 1


@plant("B1 ID", plain)
def one_end_has_another_id(order):
    blocks(order, 1)[-1]["seqs"][-1] += 10**9


@plant("B1", stream)
def one_end_never_reports_a_pair(order):
    drop(blocks(order, 1)[-1])


@plant("B2", stream)
def an_id_is_used_twice(order):
    for side in (0, 1):
        blocks(order, side)[-1]["seqs"][-1] = blocks(order, side)[0]["seqs"][0]


@plant("B4", cancelled)
def a_failure_has_no_reason(order):
    end_as(order, "failed", None)


@plant("B4", plain)
def an_order_never_ends_at_a_node(order):
    order.last[0]["state"] = "running"


@plant("B5", stream)
def two_blocks_change_places(order):
    first, second = blocks(order, 1)[:2]
    first["t"], second["t"] = second["t"], first["t"]


@plant("B5", plain)
def a_block_comes_twice(order):
    return [copy.deepcopy(blocks(order, 0)[-1])]


@plant("C6", repeated)
def a_repeat_makes_a_second_order(order):
    order.of["answer"][1]["result"] = "acknowledged"


@plant("C11", plain)
def one_end_does_not_know_the_order(order):
    order.last[-1]["state"] = "unknown"


@plant("C12", plain)
def a_confirmed_cancel_is_ignored(order):
    asked = order.last[0] | dict(
        t=order.acknowledged["t"] + 2, state="running", committed=0, last=False
    )
    return [
        asked | dict(kind="cancelled", t=asked["t"] - 1),
        asked | dict(after_cancel=True, asked=asked["t"]),
    ]


@plant("C12", plain)
def it_is_cancelled_by_nobody(order):
    end_as(order, "failed", "cancelled")


@plant("C14", voided)
def a_void_is_not_told(order):
    drop(*order.of["PairsVoided"])


@plant("C14", key)
def a_void_is_false(order):
    return [holders_end(order) | dict(kind="PairsVoided", start=0, stop=1)]


@plant("C17", plain)
def the_outcome_is_30_ms_late(order):
    holders_end(order)["at"] = order.deadline + 30 * 10**6


@plant("C17", plain)
def the_holder_has_no_outcome(order):
    drop(holders_end(order))


@plant("C17", plain)
def the_holder_has_two_outcomes(order):
    return [dict(holders_end(order))]


@plant("C17", key)
def it_is_fulfilled_with_a_pair_too_few(order):
    order.terms["pairs"] += 1


@plant("C18", plain)
def a_look_up_contradicts_the_holder(order):
    order.last[0].update(state="failed", reason="deadline")


@plant("C18 reason", cancelled)
def a_look_up_has_another_reason(order):
    order.last[0]["reason"] = "deadline"


@plant("C19", plain)
def it_is_unconfirmed_while_its_holder_runs(order):
    next(x for x in order.ends.values() if order.side(x) == 1)["state"] = "unconfirmed"


def succeeded(order, word):
    """Lines of a later client that its node calls `word`, and that is told `unconfirmed`."""
    end = order.ends[order.acknowledged["client"]]
    heir = end | dict(client="heir", t=end["t"] + 1)
    status = {"type": "status", "order": order.name, "state": "running", word: True}
    return [
        heir | dict(kind="wire", line=status, passed=True, connection="heir"),
        heir | dict(kind="OrderResumed", position=order.terms["pairs"]),
        heir | dict(t=end["t"] + S // 4, state="unconfirmed"),
    ]


@plant("C19", key)
def a_reader_is_told_unconfirmed_beside_the_holder(order):
    return succeeded(order, "reading")


@plant("C19", key)
def a_new_holder_is_told_unconfirmed(order):
    detached = order.acknowledged | dict(kind="OrderDetached", t=order.acknowledged["t"] + 1)
    return [detached, *succeeded(order, "holding")]


@plant("C20", plain)
def pairs_come_with_no_acknowledgement(order):
    drop(order.acknowledged)


@plant("D1", plain)
def a_node_takes_an_outcome_back(order):
    last = order.last[0]
    return [last | dict(t=last["t"] + 2, asked=last["t"] + 1, state="running", last=False)]


@plant("G3", key)
def a_measured_order_misses_a_hand_over(order):
    end_as(order, "failed", "handover_missed")


@plant("G3", stream)
def a_stored_order_is_fulfilled_with_a_lost_pair(order):
    blocks(order, 1)[0]["lost"] = True


@plant("G4", stream)
def a_pair_is_in_doubt_with_no_fault(order):
    blocks(order, 0)[0].update(lost=True, in_doubt=True)


@plant("G5", voided)
def a_look_up_omits_a_void(order):
    for line in order.last:
        line["void"] = []


@plant("G8", plain)
def unconfirmed_comes_before_the_deadline(order):
    return [
        order.last[0]
        | dict(t=order.acknowledged["t"] + 1, asked=order.began, state="unconfirmed", last=False)
    ]


@plant("G9", cancelled)
def the_holders_cancel_has_another_reason(order):
    end_as(order, "failed", "deadline")


@plant("L4", repeated)
def the_same_terms_are_in_use(order):
    order.of["answer"][1].update(result="Refused", reason="id_in_use")


@plant(
    "L4",
    lambda order: (
        any(call["how"] == "other terms" for call in order.calls) and len(order.of["answer"]) == 2
    ),
)
def other_terms_are_admitted(order):
    order.of["answer"][1]["result"] = "acknowledged"


@plant(
    "L5",
    lambda order: (
        repeated(order)
        and order.stored
        and order.got[0]
        and order.of["answer"][1]["result"] == "resumed"
    ),
)
def a_repeated_stored_order_gets_pairs(order):
    return [copy.deepcopy(blocks(order, 0)[0]) | dict(client=order.calls[1]["client"])]


@plant("L6", held)
def a_repeat_replaces_a_connected_holder(order):
    holders_end(order).update(state="unconfirmed", t=order.of["answer"][1]["t"])
    order.of["answer"][1]["result"] = "resumed"


@plant("J5", refused)
def a_refused_request_is_later_admitted(order):
    line = order.of["wire refused"][0]
    return [line | dict(t=line["t"] + 1, line=dict(type="acknowledged", order=order.name))]


@plant("J9", plain)
def complete_comes_before_the_receiver_has_all(order):
    order.of["wire complete"][0]["t"] = blocks(order, 1)[-1]["at"] - 1


@plant("J9", plain)
def a_verdict_is_never_recorded(order):
    drop(*order.of["wire recorded"])


@plant("J12", cancelled)
def others_hear_of_a_failure_before_the_verdict(order):
    next(x for x in order.ends.values() if order.side(x) == 1)["t"] = (
        order.of["wire verdict"][0]["t"] - 1
    )


@plant("J13", plain)
def a_resume_is_not_answered(order):
    return [order.of["wire acknowledged"][0] | dict(line=dict(type="resume", order=order.name))]


@plant("J13", key)
def if_abandoned_takes_over_from_a_connected_holder(order):
    line = order.of["wire acknowledged"][0] | dict(client="another", connection="another")
    claim, answer = dict(type="resume", if_abandoned=True), dict(type="status", holding=True)
    return [
        line | dict(t=line["t"] + i, line=x | dict(order=order.name))
        for i, x in enumerate([claim, answer], 1)
    ]


@plant("B3", stream)
def a_bound_is_below_the_minimum(order):
    blocks(order, 0)[0]["fidelity"] = 0.79


@plant("C3", lambda order: stream(order) and order.of["measured"])
def a_qubit_is_gone_within_its_hold(order):
    line = order.of["measured"][0]
    line.update(bits=[None], since=line["t"] - 1)


@plant("C8", key)
def a_pair_comes_again_with_another_bit(order):
    again = copy.deepcopy(blocks(order, 0)[0])
    again["outcomes"][0] ^= 1
    return [again | dict(client="another")]


@plant("C13", lambda order: key(order) and order.terms["pairs"] >= 500)
def one_ends_bits_are_shifted(order):
    for block in blocks(order, 0):
        block["outcomes"] = [*block["outcomes"][1:], 0]


@plant("L8", stream)
def a_loop_skips_a_block(order):
    drop(order.of["read"][0])


@plant("L14", lambda order: plain(order) and order.standing)
def a_period_is_not_reported(order):
    drop(order.of["read"][-1])


def main():
    lines = read(sys.argv[1])
    whole = Record(lines)
    broken = {name for _, name, _ in check(whole)}
    owned = {id(x) for order in whole.orders for x in order.lines}
    rest = [x for x in lines if id(x) not in owned]
    clean = [x for x in whole.orders if x.name not in broken and not x.is_forgotten]
    # The checker excuses much around a fault, so the calmest order comes first.
    clean.sort(key=lambda x: len(whole.faults(x, x.began - 3 * S, x.began + 14 * S)))
    results = []
    for promise, suits, function in PLANTS:
        caught, tried = False, [x for x in clean if suits(x)][:5]
        for count, original in enumerate(tried, 1):
            order = Order(original.name, copy.deepcopy(original.lines))
            added = function(order) or []
            record = sorted(
                (x for x in [*rest, *order.lines, *added] if x["kind"] != "dropped"),
                key=lambda x: x["t"],
            )
            if caught := any(
                p == promise and name == order.name for p, name, _ in check(Record(record))
            ):
                break
        results.append(0 if caught else 1 if tried else 2)
        verdict = f"caught (try {count})" if caught else "MISSED" if tried else "no order suits"
        print(f"{promise:10} {function.__name__.replace('_', ' '):52} {verdict}")
    print(f"{results.count(0)} of {len(results)} caught")
    return 1 if 1 in results else max(results)


if __name__ == "__main__":
    sys.exit(main())

"""The rules on how an order ends."""

from collections import Counter

from record import FINAL, NEVER, S, said


def deadline(record, order):
    """B4, C17: each running holder has one outcome in time, and `fulfilled` is true."""
    for client, count in Counter(x["client"] for x in order.of["OrderEnded"]).items():
        record.expect("C17", count == 1, order, f"one client had {count} outcomes")
    detached = {x["client"] for x in order.of["OrderDetached"]}
    for client, line in (order.holders | order.successors).items():
        end, due = order.ends.get(client), max(order.deadline, line["t"]) + S // 200
        if client in order.successors:
            due += S // 10  # J14: by as long as the first `order` took
            if (
                record.faults(order, order.began - S, order.began + S // 10)
                or line["t"] > order.deadline - S // 10
            ):
                continue
        if client in detached or (record.left_at(line) < due + 6 * S and not end):
            continue
        if end and record.stalled(line, order.deadline - S // 20, end["at"]):
            continue
        late = f"{(end['at'] - order.deadline) / 1e6:.0f} ms late" if end else "no outcome"
        record.expect(
            "C17", end and end["at"] <= due, order, f"its holder {line['process']}: {late}"
        )
    for line in order.reports:
        if line["state"] == "failed":
            record.expect("B4", line["reason"], order, "it failed with no reason")
    for line in order.of["OrderIncoming"]:
        if record.left_at(line) == NEVER:
            record.expect(
                "B4", line["client"] in order.ends, order, "its running receiver has no outcome"
            )
    for line in order.last if order.acknowledged else ():
        record.expect(
            "C11",
            line["state"] != "unknown",
            order,
            f"acknowledged, yet unknown at {line['node']}",
        )
        record.expect(
            "B4",
            line["state"] != "running",
            order,
            f"still running at {line['node']} in the end",
        )
    if not order.standing and any(x["state"] == "fulfilled" for x in order.reports):
        void = {at for x in order.last for run in x["void"] for at in range(*run)}
        good = [got.keys() - void for got in order.got]
        text = f"fulfilled with {len(good[0])} and {len(good[1])} of {order.terms['pairs']} pairs"
        record.expect(
            "C17", good[0] == good[1] and len(good[0]) == order.terms["pairs"], order, text
        )


def agreement(record, order):
    """C18, D1: no report contradicts another, and no node takes an outcome back."""
    heard = order.acknowledged["t"] if order.acknowledged else None
    if len([c for c in order.calls if c["how"] in ("new", "repeat")]) > 1:
        if heard is None:  # The first call may have made no order.
            heard = min((x["t"] for x in order.of["OrderResumed"]), default=NEVER)
    finals = [x for x in order.reports if x["state"] in FINAL and x["t"] >= (heard or 0)]
    never_held = {c["client"] for c in order.calls if c["how"] != "resume"}
    never_held -= {
        a["client"] for a in order.of["answer"] if a["result"] in ("acknowledged", "resumed")
    }
    if order.acknowledged:
        unanswered = [
            x
            for x in finals
            if x["kind"] != "look_up" and x["client"] in never_held - order.holders.keys()
        ]
        finals = [x for x in finals if x not in unanswered]
        if any(
            call["how"] == "repeat" and call["client"] == x["client"]
            for x in unanswered
            for call in order.calls
        ):
            holds = all(x["state"] == "failed" for x in finals)
            record.expect("C18", holds, order, "a repeat was told that it failed")
    if len(finals) > 1:
        first = {said(x): x for x in finals[::-1]}
        text = "; ".join(
            f"{x.get('process', 'look-up')} at {x['node']}: {words}" for words, x in first.items()
        )
        states = {x["state"] for x in finals}
        record.expect("C18", len(states) == 1, order, text)
        record.expect("C18 reason", len(first) == len(states), order, text)
    for node in order.nodes:
        told = [
            x
            for x in finals
            if x["node"] == node and (x["kind"] == "look_up" or node == order.nodes[1])
        ]
        for line in order.of["look_up"] if told else ():
            if (
                line["node"] == node
                and line["asked"] > told[0]["t"]
                and line["state"] != "catching_up"
            ):
                is_own = told[0].get("client") in order.holders | order.successors
                holds = line["state"] in FINAL or (
                    is_own and line.get("client") != told[0]["client"]
                )
                record.expect(
                    "D1",
                    holds or line["refused"],
                    order,
                    f"{node} said {said(told[0])}, and later {said(line)}",
                )
                if not holds:
                    break


def unconfirmed(record, order):
    """C19, G8: `unconfirmed` needs a lost holder, and comes 1 s after the deadline."""
    # A client that resumes an order which has ended only reads it.
    ended = {
        c
        for c, x in order.successors.items()
        if order.ends.get(c, {"t": NEVER})["t"] < x["t"] + S // 5
    }
    holders = [
        *order.holders.values(),
        *(x for c, x in order.successors.items() if c not in ended),
    ]
    if not holders or not order.reports:
        return
    # So does one whose node said `reading`, and never `holding`.
    reading, holding = (
        {x["client"] for x in order.of["wire status"] if x["line"].get(word)}
        for word in ("reading", "holding")
    )
    readers = reading - holding - order.holders.keys()
    holder = max(holders, key=lambda x: (x["client"] not in readers, x["t"]))
    doubts = [x for x in order.reports if x["state"] == "unconfirmed"]
    detached = any(x["client"] == holder["client"] for x in order.of["OrderDetached"])
    holds_on = not detached and holder["client"] not in readers
    living = [x for x in doubts if x["t"] < record.left_at(holder) and holds_on]
    text = (
        living
        and f"{living[0].get('process', 'a look-up')} was told `unconfirmed` while its holder ran"
    )
    record.expect("C19", not living, order, text)
    spoke_at = order.ends.get(holder["client"], {"t": NEVER})["t"]
    if any(
        x["client"] == holder["client"] and x["t"] > spoke_at for x in order.of["wire recorded"]
    ):
        lasting = [x for x in order.last if x["state"] not in FINAL and not x["refused"]]
        record.expect("D1", not lasting, order, "its verdict was `recorded`, and is gone")
    for line in doubts:
        # A successor that has every pair of a doubted order is told as soon as that fails.
        has_heir = any(order.successors[client]["t"] < line["t"] for client in order.successors)
        if line["kind"] == "look_up" and not (has_heir and line["reason"] == "history_lost"):
            early = (order.earliest_deadline + S - line["t"]) / S
            record.expect("G8", early < 0.1, order, f"`unconfirmed` came {early:.1f} s early")


def unanswered(record, order):
    """C20: with no acknowledgement, nothing is handed over at the requester, and it is not fulfilled."""
    if not (order.acknowledged or order.successors):
        record.expect(
            "C20", not order.got[0], order, "pairs were handed over with no acknowledgement"
        )
        record.expect(
            "C20",
            all(x["state"] != "fulfilled" for x in order.reports),
            order,
            "fulfilled with no acknowledgement",
        )
        answer = order.answers.get(order.first["call"])
        if answer and not record.stalled(answer, order.began, answer["t"]):
            late = answer["t"] - order.earliest_deadline
            record.expect(
                "C20", late < S // 100, order, f"it was answered {late / 1e6:.0f} ms late"
            )


def cancels(record, order):
    """C12, G9: a cancel that came in time holds, and only a cancel leads to `cancelled`."""
    fulfilled = any(x["state"] == "fulfilled" for x in order.reports)
    for line in order.of["look_up"]:
        in_time = line["state"] == "running" and line["committed"] < order.terms["pairs"]
        if line.get("after_cancel") and in_time and not order.standing:
            text = f"it was cancelled at {line['committed']} pairs, and then fulfilled"
            record.expect(
                "C12",
                not fulfilled or order.of["cancelled"][0]["t"] < (order.acknowledged or line)["t"],
                order,
                text,
            )
    for cancel in order.of["cancel"]:
        end = order.ends.get(cancel["client"])
        if (
            cancel["client"] not in order.holders
            or not end
            or end["t"] < cancel["t"]
            or end["state"] != "failed"
        ):
            continue
        if end["reason"] == "handover_missed" and record.faults(
            order, order.began - 2 * S, end["t"]
        ):
            continue  # The fault may have cost the pair.
        if cancel["t"] < order.deadline - S // 4:
            record.expect(
                "G9",
                end["reason"] == "cancelled",
                order,
                f"its holder cancelled it, and got {said(end)}",
            )
    if told := [x for x in order.reports if x["reason"] == "cancelled"]:
        closed = any(record.closing.get(call["process"]) for call in order.calls)
        repeated = any(
            call["how"] in ("repeat", "resume") for call in order.calls if order.side(call) == 0
        )
        text = (
            f"{told[0].get('process', 'a look-up')} was told `cancelled`, but nobody cancelled it"
        )
        record.expect("C12", order.of["cancel"] or closed or repeated, order, text)

"""The rules on repeated IDs, and on the lines between a client and its node."""

from record import NEVER, S


def repeats(record, order):
    """C6, L4, L5, L6: what a repeated ID gets."""
    known_at = min(
        (x["t"] for x in order.of["OrderAcknowledged"] + order.of["OrderResumed"]),
        default=NEVER,
    )
    for call in order.calls:
        answer, how = order.answers.get(call["call"]), call["how"]
        result, reason = (answer["result"], answer.get("reason")) if answer else (None, None)
        if how == "again" and result not in (None, "ClientClosed"):
            record.expect(
                "L4",
                result not in ("acknowledged", "Unanswered"),
                order,
                f"one client placed it twice: {result}",
            )
        if how == "other terms" and answer:
            record.expect(
                "L4",
                result not in ("acknowledged", "resumed"),
                order,
                f"other terms were {result}",
            )
        if how != "repeat":
            continue
        record.expect(
            "L4", reason != "id_in_use", order, "the same terms were refused as id_in_use"
        )
        if call["t"] > known_at:
            record.expect(
                "C6",
                result != "acknowledged",
                order,
                "a repeat was acknowledged as a new order",
            )
        ended = answer["t"] if answer else min(record.left_at(call), record.end)
        if not record.stalled(call, ended - S // 2, ended):
            limit = max(
                call["t"] + 14 * S, call["t"] + int(order.terms["deadline_ms"] * 1e6) + 2 * S
            )
            record.expect(
                "L6", ended < limit, order, f"a repeat took over {(ended - call['t']) / S:.0f} s"
            )
        for client, held in order.holders.items() if answer and not order.stored else ():
            end = order.ends.get(client, {"t": NEVER, "state": None})
            ran = end["t"] > answer["t"] + S // 2 or (
                end["state"] == "unconfirmed" and end["t"] > call["t"]
            )
            if (
                client != call["client"]
                and held["t"] < call["t"]
                and ran
                and answer["t"] + S < record.left_at(held)
            ):
                if not record.broke(client, call["t"] - S // 10, answer["t"] + S // 10):
                    record.expect(
                        "L6",
                        result != "resumed",
                        order,
                        "a repeat took the order from a connected holder",
                    )
        if order.stored and result == "resumed":
            mine = [
                x
                for x in order.of["PairsReported"]
                if x["client"] == call["client"] and not x["lost"]
            ]
            record.expect("L5", not mine, order, "a repeat of a stored order was given pairs")


def wire(record, order):
    """J5, J9, J12, J13: the lines between the clients and their nodes."""
    of, submitted, refusals = order.of, {}, {}
    for line in order.lines:
        kind = line["line"]["type"] if line["kind"] == "wire" else None
        if kind == "order":
            submitted[line["client"]] = line["client"], line["line"]["submitted"]
        elif kind in ("refused", "acknowledged") and (request := submitted.get(line["client"])):
            answer = line["line"].get("quote", {}).get("reason", kind)
            first, at = refusals.setdefault(request, (answer, line["t"]))
            if at < line["t"] and first != "acknowledged":
                record.expect(
                    "J5",
                    answer == first,
                    order,
                    f"one request was answered {first}, and then {answer}",
                )
    for line in of["wire complete"]:
        had = {
            at
            for side in (order.got, order.lost)
            for at, block in side[1].items()
            if block["at"] < line["t"]
        }
        missing = set(range(line["line"]["through"])) - had
        if order.standing and record.faults(order, order.began, line["t"]):
            continue  # It runs to its end without a receiver that is away or held up.
        record.expect(
            "J9",
            not missing,
            order,
            f"`complete` came while the receiver lacked {len(missing)} pairs",
        )
    for asked, answered, promise in (
        ("verdict", "recorded", "J9"),
        ("resume", "status", "J13"),
    ):
        for line in of[f"wire {asked}"]:
            until = line["t"] + 12.5 * S
            answers = [
                x
                for x in of[f"wire {answered}"]
                if x["connection"] == line["connection"] and line["t"] <= x["t"] < until
            ]
            is_calm = until < min(record.end, record.hung_up.get(line["connection"], NEVER))
            if answers or (
                line["passed"] and is_calm and not record.faults(order, until - 11 * S, until)
            ):
                record.expect(
                    promise,
                    answers,
                    order,
                    f"a `{asked}` of {line['who']} had no `{answered}` in 12 s",
                )
    for line in of["wire resume"]:
        taken = [
            x
            for x in of["wire status"]
            if x["connection"] == line["connection"] and x["t"] > line["t"]
        ][:1]
        if line["line"].get("if_abandoned") and taken and taken[0]["line"].get("holding"):
            there = [
                c
                for c, x in order.holders.items()
                if c != line["client"] and record.left_at(x) > taken[0]["t"]
            ]
            there = [
                c for c in there if not record.broke(c, line["t"] - S, taken[0]["t"] + S // 10)
            ]
            record.expect(
                "J13",
                not there or len(order.successors) > 1,
                order,
                "`if_abandoned` took it from a connected holder",
            )
    others = [
        x for x in order.reports if x["state"] == "failed" and x.get("client") not in order.holders
    ]
    if (
        others
        and len(order.holders) == 1
        and not order.successors
        and order.acknowledged["client"] == order.first["client"]
    ):
        first, holder = others[0], order.acknowledged
        spoke = any(x["t"] <= first["t"] for x in of["wire verdict"] if x["who"] == order.apps[0])
        seems_lost = (
            record.broke(holder["client"], order.began, first["t"] - 2.9 * S)
            and first["t"] - order.began > 2.9 * S
        )
        is_repeat = first.get("client") in {
            c["client"] for c in order.calls if c["how"] in ("repeat", "other terms")
        }
        may = (
            spoke
            or seems_lost
            or is_repeat
            or first["t"] > order.deadline - S // 20
            or any(c["how"] != "new" for c in order.calls)
        )
        record.expect(
            "J12",
            may,
            order,
            f"{first.get('process', 'a look-up')} heard of the failure before the holder's verdict",
        )

"""The rules on pairs: their IDs, labels, bits, holds and losses."""

import math

from record import NEVER, S


def too_many(wrong, total):
    """Whether that many errors are beyond chance, at p < 1e-7, for pairs of fidelity 0.8."""
    rate, seen = 2 * (1 - 0.8) / 3, wrong / max(total, 1)
    if seen <= rate:
        return False
    rest = (1 - seen) * math.log((1 - seen) / (1 - rate)) if seen < 1 else 0
    return total * (seen * math.log(seen / rate) + rest) > math.log(1e7)


def identity(record, order, owners):
    """B1, B2, B5: a position has one ID and label, an ID one position, and IDs increase."""
    pairs, reached, reused, differ = {}, {}, [], []
    for line in order.lines:
        if line["kind"] in ("OrderIncoming", "OrderResumed"):
            reached[line["client"]] = line["position"]
        if line["kind"] != "PairsReported":
            continue
        expected, position = reached.get(line["client"], 0), line["position"]
        reached[line["client"]] = position + len(line["seqs"])
        skips = position > expected and len(order.clients(order.side(line))) > 1
        text = f"{line['process']} was told of position {position} where {expected} was next"
        record.expect("B5", position == expected or skips, order, text)
        for at, (seq, bell) in enumerate(zip(line["seqs"], line["bells"]), position):
            id = line["prefix"], seq
            if owners.setdefault(id, (order.name, at)) != (order.name, at):
                reused.append((id, owners[id]))
            if pairs.setdefault(at, (id, bell)) != (id, bell):
                differ.append((at, pairs[at], (id, bell)))
    if pairs:
        record.checked["pairs"] += len(pairs)
        ids = [pairs[at][0] for at in sorted(pairs)]
        record.expect("B2", not reused, order, f"an ID is used again: {reused[:1]}")
        record.expect(
            "B1 ID", not differ, order, f"one position has two IDs or labels: {differ[:1]}"
        )
        record.expect(
            "B5", all(x < y for x, y in zip(ids, ids[1:])), order, "its IDs do not increase"
        )


def both_ends(record, order):
    """B1, C14, G5: a delivered pair is got or lost at the other end, and void here just if lost."""
    for side, other in ((0, 1), (1, 0)):
        if not (got := order.got[side]):
            continue
        unreported = got.keys() - order.got[other].keys() - order.lost[other].keys()
        text = f"{len(unreported)} pairs that {order.apps[side]} got were never reported at the other end"
        record.expect("B1", not unreported, order, text)
        lost = (got.keys() & order.lost[other].keys()) - order.got[other].keys()
        listed = {
            at
            for x in order.last
            if order.side(x) == side
            for run in x["void"]
            for at in range(*run)
        }
        lost = {
            at
            for at in lost
            if record.left_at(order.lost[other][at]) > order.lost[other][at]["t"] + 15 * S
        }
        if lost:
            record.expect(
                "G5",
                lost <= listed,
                order,
                f"a look-up omits {len(lost - listed)} of its voids",
            )
            here = {at for at in lost if record.left_at(got[at]) == NEVER and not order.successors}
            untold = here - order.void[side]
            record.expect(
                "C14",
                not untold,
                order,
                f"{order.apps[side]} was not told of {len(untold)} voids",
            )
        false = (order.void[side] | listed) - order.lost[other].keys()
        record.expect("C14", not false, order, f"{len(false)} voids that the other end never lost")


def bits(record, order):
    """B3, C8, C13: bounds meet the minimum, a bit never changes, and the ends' bits fit the label."""
    bits, bells, changed = ({}, {}), {}, 0
    for block in order.of["PairsReported"]:
        bells.update(enumerate(block["bells"], block["position"]))
        if block.get("fidelity") is not None:
            asked = order.calls if order.is_reused else [order.first]
            least = min(x["terms"]["min_fidelity"] for x in asked if x.get("terms"))
            holds = block["fidelity"] >= least
            record.expect("B3", holds, order, f"a pair's bound is {block['fidelity']}")
        if None in block.get("bases", ()):
            record.expect("C8", False, order, "a block has no `basis_set`")
        for i, result in enumerate(zip(block.get("bases", ()), block.get("outcomes", ()))):
            changed += bits[order.side(block)].setdefault(block["position"] + i, result) != result
    for line in order.of["measured"]:
        results = enumerate(line["bits"], line["position"])
        bits[order.side(line)].update((at, (0, bit)) for at, bit in results if bit is not None)
    fits = []
    for at in sorted(bits[0].keys() & bits[1].keys()):
        (basis, mine), (other, theirs) = bits[0][at], bits[1][at]
        if (
            basis == other
        ):  # A label's high bit says whether they differ along Z, and its low bit along X.
            fits.append(mine ^ theirs == (bells[at] & 1 if basis else bells[at] >> 1))
    if fits:
        record.agreements.update((order.terms["mode"], fit) for fit in fits)
        record.checked["bits"] += len(fits)
        record.expect(
            "C8", not changed, order, f"{changed} pairs came again with another basis or bit"
        )
        runs = [fits, *(fits[i : i + 50] for i in range(0, len(fits), 25))]
        holds = not any(too_many(run.count(False), len(run)) for run in runs)
        record.expect(
            "C13",
            holds,
            order,
            f"{fits.count(False)} of {len(fits)} bits contradict their label",
        )


def holds(record, order):
    """C3: outside a fault, a delivered qubit is there for its whole hold."""
    for line in order.of["measured"]:
        if line["t"] - line["since"] < order.terms["hold_ms"] * 1e6:
            faults = None in line["bits"] and record.faults(
                order, line["since"] - S // 10, line["t"]
            )
            if not faults or all(
                x["action"] in ("reload", "rotate", "recalibrate") for x in faults
            ):
                text = f"a qubit was gone {(line['t'] - line['since']) / 1e6:.1f} ms after its delivery"
                record.expect("C3", None not in line["bits"], order, text)


def loops(record, order):
    """L8, L14, L19: a reading loop gets every position and period once, from its cursor on."""
    places, starts = {}, {}
    for line in order.lines:
        if line["kind"] in ("OrderIncoming", "OrderResumed"):
            starts[line["client"]] = line["position"]
        elif line["kind"] == "reading":
            start = min(starts.get(line["client"], 0), line["position"])  # or its cursor's
            places[line["client"]] = [start, line["period"] or 0]
        elif line["kind"] == "read":
            place, who = places[line["client"]], line["process"]
            if line["end"] > line["position"]:
                text = (
                    f"the loop of {who} had position {line['position']} where {place[0]} was next"
                )
                record.expect("L8", line["position"] == place[0], order, text)
                place[0] = line["end"]
            if line["period"] is not None:
                text = f"the loop of {who} had period {line['period']} where {place[1]} was next"
                record.expect("L14", line["period"] == place[1], order, text)
                place[1] = line["period"] + 1
        elif line["kind"] == "outcome" and order.standing and line["state"] == "fulfilled":
            if [*order.clients(order.side(line))] == [line["client"]] and not order.successors:
                had = places[line["client"]][1]
                text = f"{line['process']} had {had} of {order.terms['periods']} periods"
                record.expect("L14", had == order.terms["periods"], order, text)


def losses(record, order):
    """G3, G4, C23: what a loss does to each kind of order, and when a pair may be in doubt."""
    if not order.stored:
        missed = any(x["reason"] == "handover_missed" for x in order.reports)
        record.expect(
            "G3", not missed, order, "a measured or standing order failed as handover_missed"
        )
    elif any(order.lost[side].keys() - order.got[side].keys() for side in (0, 1)):
        fulfilled = any(x["state"] == "fulfilled" for x in order.reports)
        record.expect("G3", not fulfilled, order, "a stored order lost a pair, and is fulfilled")
    for block in order.of["PairsReported"]:
        if block["lost"]:
            since, side = order.began - 2 * S, order.side(block)
            hidden = record.faults(
                order,
                since,
                block["t"],
                ("kill_station", "pause_station", "power_cut", "cut", "loss"),
            )
            is_new = len(order.clients(side)) > 1 or record.faults(
                order, since, block["t"], ("kill_app", "close_app", "second_receiver")
            )
            may = is_new or (hidden and record.restarts(order, since, block["t"]))
            record.expect(
                "G4", may or not block["in_doubt"], order, f"{block['process']} has pairs in doubt"
            )
    timed_out = any(x["reason"] == "deadline" for x in order.reports)
    if (
        order.acknowledged
        and not order.stored
        and order.terms["deadline_ms"] > 10_000
        and not order.of["cancel"]
    ):
        if not record.faults(order, order.deadline - 8 * S, order.deadline):
            moved = any(
                order.deadline - 6 * S < x["t"] < order.deadline for x in order.of["PairsReported"]
            )
            ended_early = all(
                x["t"] < order.deadline - S for x in order.ends.values() if order.side(x) == 1
            )
            record.expect(
                "C23",
                moved or ended_early or not timed_out,
                order,
                "it stood still for its last 6 s, with no fault",
            )

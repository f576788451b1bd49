"""Checks a record against the promises. It shares no code with entlink.

    python checks/record/check.py FOLDER [--ignore-known] [--order NAME]

`--order` prints one order's story. A violation is labelled with the listed bug that it looks like,
which is a guess from its circumstances. A rule that cannot tell whether it applies does not count.
"""

import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

S = 10**9
NEVER = 1 << 62
SILENT_HOLDER_S = 66
DOWN = ("link_down", "catching_up", "link_dark")
RESTARTS = (
    "kill_node",
    "stop_node",
    "kill_two",
    "power_cut",
    "wipe",
    "old_disk",
    "two_old_disks",
    "restore",
)
WITHOUT_HISTORY = ("B1 ID", "B2", "B3", "B5", "C8", "C13", "C17", "C18", "C20", "L8", "L14")
"""The promises that still hold for an order whose two ends have both lost their disks."""
FINAL = ("fulfilled", "failed")


def read(folder):
    lines = [x for path in Path(folder).glob("*.jsonl") for x in path.read_bytes().splitlines(True)]
    return sorted((json.loads(x) for x in lines if x.endswith(b"\n")), key=lambda x: x["t"])


def said(line):
    return f"{line['state']}: {line['reason']}" if line.get("reason") else line["state"]


def too_many(wrong, total):
    """Whether that many errors are beyond chance, at p < 1e-7, for pairs of fidelity 0.8."""
    rate, seen = 2 * (1 - 0.8) / 3, wrong / max(total, 1)
    if seen <= rate:
        return False
    rest = (1 - seen) * math.log((1 - seen) / (1 - rate)) if seen < 1 else 0
    return total * (seen * math.log(seen / rate) + rest) > math.log(1e7)


class Order:
    """All that the record has about one name."""

    def __init__(self, name, lines):
        self.name, self.lines, self.of = name, lines, defaultdict(list)
        for line in lines:
            self.of[
                "wire " + line["line"]["type"] if line["kind"] == "wire" else line["kind"]
            ].append(line)
        self.calls = self.of["call"]
        self.answers = {answer["call"]: answer for answer in self.of["answer"]}
        self.first = next(call for call in self.calls if call["how"] == "new")
        self.terms, self.nodes = self.first["terms"], (self.first["node"], self.first["peer"])
        self.apps = f"{self.nodes[0]}/alice", f"{self.nodes[1]}/bob"
        self.standing = "periods" in self.terms
        self.stored = self.terms["mode"] == "keep" and not self.standing
        self.acknowledged = next(iter(self.of["OrderAcknowledged"]), None)
        placed = [c for c in self.calls if c["how"] in ("new", "repeat")]
        span = int(self.terms["deadline_ms"] * 1e6)
        mine = [c for c in placed if self.acknowledged and c["t"] < self.acknowledged["t"]]
        mine = [c for c in mine if c["client"] == self.acknowledged["client"]]
        # If no client heard an acknowledgement, any of the calls may have made the order.
        self.earliest_deadline = (mine[-1] if mine else placed[0])["t"] + span
        self.deadline = (mine[-1] if mine else placed[-1])["t"] + span
        self.began = self.first["t"]
        self.holders = {x["client"]: x for x in self.of["OrderAcknowledged"][::-1]}
        self.successors = {x["client"]: x for x in self.of["OrderResumed"] if self.side(x) == 0}
        self.ends = {x["client"]: x for x in self.of["OrderEnded"][::-1]}
        self.last = [x for x in self.of["look_up"] if x.get("last")]
        self.reports = [x for x in lines if x["kind"] in ("OrderEnded", "outcome", "look_up")]
        self.got, self.lost, self.void = ({}, {}), ({}, {}), (set(), set())
        for block in self.of["PairsReported"]:
            into = (self.lost if block["lost"] else self.got)[self.side(block)]
            for i in range(len(block["seqs"])):
                into.setdefault(block["position"] + i, block)
        for void in self.of["PairsVoided"]:
            self.void[self.side(void)].update(range(void["start"], void["stop"]))

    def side(self, line):
        return 0 if line["node"] == self.nodes[0] else 1

    def clients(self, side):
        kinds = "OrderAcknowledged", "OrderIncoming", "OrderResumed", "PairsReported"
        return {x["client"]: x for kind in kinds for x in self.of[kind] if self.side(x) == side}


class Checker:
    def __init__(self, lines):
        self.violations, self.checked, self.of = [], Counter(), defaultdict(list)
        by_order, self.by_client = defaultdict(list), defaultdict(list)
        for line in lines:
            self.of[line["kind"]].append(line)
            name = line.get("order")
            if line["kind"] == "wire":
                message = line["line"]
                name = f"{line['who']}/{message['id']}" if "id" in message else message.get("order")
            if name:
                by_order[name].append(line)
            if line["kind"] in ("Connected", "Disconnected", "hung up"):
                self.by_client[line["client"]].append(line)
        self.end = self.of["end"][0]["t"]
        self.gone = {x["process"]: x["t"] for x in self.of["gone"]}
        self.closing = {x["process"]: x for x in self.of["closing"]}
        self.hung_up = {x["connection"]: x["t"] for x in self.of["hung up"][::-1]}
        self.orders = [Order(name, lines) for name, lines in by_order.items()]
        self.agreements = Counter()
        for order in self.orders:
            forgettings = [
                fault["since"] for fault in self.of["fault"]
                if fault["action"] == "two_old_disks" and {*fault["targets"]} == {*order.nodes}
                and order.began < fault["t"] and fault["copied"] < max(x["t"] for x in order.lines if not x.get("last")) + 70 * S
            ]  # fmt: skip
            order.is_forgotten = bool(forgettings)
            order.is_reused = len(order.holders) > 1 and any(
                since < holder["t"] for since in forgettings for holder in order.holders.values()
            )

    def expect(self, promise, holds, order, text, like=None):
        if getattr(order, "is_forgotten", False) and promise not in WITHOUT_HISTORY:
            return
        if getattr(order, "is_reused", False) and promise not in ("B2", "B3"):
            return  # Both disks lost the order, and its name then made another.
        self.checked[promise] += 1
        if not holds:
            self.violations.append((promise, like or None, getattr(order, "name", order), text))

    # Circumstances

    def faults(self, order, since, until, actions=None):
        """Those that touch the order's nodes, station or applications in that time."""
        own = {*order.nodes, *order.apps, "station"}
        return [
            fault
            for fault in self.of["fault"]
            if fault["since"] <= until and fault["t"] >= since and fault["action"] in (actions or [fault["action"]])
            and any(t in own or {*t.replace(">", ":").split(":")} - {"*"} <= own for t in fault["targets"])
        ]  # fmt: skip

    def restarts(self, order, since, until, node=None):
        found = self.faults(order, since, until, RESTARTS)
        return [fault for fault in found if node is None or node in fault["targets"]]

    def left_at(self, line):
        """When the process that wrote this line began to close, or was killed."""
        closing = self.closing.get(line["process"], {}).get("t", NEVER)
        return min(self.gone.get(line["process"], NEVER), closing)

    def broke(self, client, since, until):
        """Whether the client was without a connection at some point of that time."""
        changes = self.by_client[client]
        before = [x for x in changes if x["t"] < since and x["kind"] != "hung up"]
        within = [x for x in changes if since <= x["t"] <= until and x["kind"] != "Connected"]
        return bool(within) or not before or before[-1]["kind"] != "Connected"

    def stalled(self, line, since, until):
        mine = (x for x in self.of["stall"] if x["process"] == line["process"])
        return any(x["since"] <= until and x["t"] >= since for x in mine)

    def hint(self, order):
        """Listed bugs whose trigger is in the order's story, and which can break any promise."""
        if (
            len(
                {
                    x["peer"]
                    for x in order.of["look_up"]
                    if x["peer"] and order.side(x) == 0 and not x["refused"]
                }
            )
            > 1
        ):
            return "two-links-one-name"
        if (
            self.faults(order, order.began, order.deadline, ["second_receiver"])
            and len(order.clients(1)) > 1
        ):
            return "second-receiver-*"
        for call in order.calls:
            result = order.answers.get(call["call"], {}).get("result")
            if (
                call["how"] == "other terms"
                and result == "acknowledged"
                and call["peer"] != order.nodes[1]
            ):
                return "two-links-one-name"
            if call["how"] == "again" and result in ("acknowledged", "Unanswered", "Refused"):
                return "same-client-repeat"
            if call["how"] in ("repeat", "resume") and result == "NodeUnreachable":
                return "ghost-holder"
        return None

    # The rules

    def check(self):
        owners = {}
        for order in self.orders:
            found = len(self.violations)
            for rule in (self.identity, self.both_ends, self.deadline, self.agreement, self.unconfirmed,
                         self.unanswered, self.cancels, self.losses, self.repeats, self.wire,
                         self.bits, self.holds, self.loops):  # fmt: skip
                rule(order, owners) if rule == self.identity else rule(order)
            if hint := len(self.violations) > found and self.hint(order):
                self.violations[found:] = [
                    (p, like if like and hint == "ghost-holder" else hint, *r)
                    for p, like, *r in self.violations[found:]
                ]
        for probe in self.of["probe"]:
            text = f"18 s after the last fault it still refuses with {probe['reason']}"
            link = f"{probe['node']}>{probe['peer']}"
            self.expect("G14", probe["reason"] not in DOWN, link, text)
        for mode in ("measure", "keep"):
            wrong, total = (
                self.agreements[mode, False],
                self.agreements[mode, False] + self.agreements[mode, True],
            )
            self.expect(
                "C13",
                not too_many(wrong, total),
                mode,
                f"{wrong} of {total} bits contradict their label",
            )
        for crash in self.of["crash"]:
            self.expect("C27", False, crash.get("process", "a part"), crash["error"])
        return self.violations

    def identity(self, order, owners):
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
            self.expect("B5", position == expected or skips, order, text)
            for at, (seq, bell) in enumerate(zip(line["seqs"], line["bells"]), position):
                id = line["prefix"], seq
                if owners.setdefault(id, (order.name, at)) != (order.name, at):
                    reused.append((id, owners[id]))
                if pairs.setdefault(at, (id, bell)) != (id, bell):
                    differ.append((at, pairs[at], (id, bell)))
        if pairs:
            self.checked["pairs"] += len(pairs)
            ids = [pairs[at][0] for at in sorted(pairs)]
            self.expect("B2", not reused, order, f"an ID is used again: {reused[:1]}")
            self.expect(
                "B1 ID", not differ, order, f"one position has two IDs or labels: {differ[:1]}"
            )
            self.expect(
                "B5", all(x < y for x, y in zip(ids, ids[1:])), order, "its IDs do not increase"
            )

    def both_ends(self, order):
        """B1, C14, G5: a delivered pair is got or lost at the other end, and void here just if lost."""
        for side, other in ((0, 1), (1, 0)):
            if not (got := order.got[side]):
                continue
            there = order.clients(other)
            theirs_left = not there or any(self.left_at(x) < NEVER for x in there.values())
            has_restarted = self.faults(
                order, order.began - 5 * S, order.deadline, ("kill_app", "close_app")
            )
            unreported = got.keys() - order.got[other].keys() - order.lost[other].keys()
            crashed = other == 0 and theirs_left and has_restarted
            like = crashed and order.stored and "requester-crash-no-void"
            if other == 0 and any(
                x["process"] in self.closing for x in order.ends.values() if order.side(x) == 0
            ):
                like = "close-leaves-no-void"
            text = f"{len(unreported)} pairs that {order.apps[side]} got were never reported at the other end"
            self.expect("B1", not unreported, order, text, like)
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
                if self.left_at(order.lost[other][at]) > order.lost[other][at]["t"] + 15 * S
            }
            if lost:
                self.expect(
                    "G5",
                    lost <= listed,
                    order,
                    f"a look-up omits {len(lost - listed)} of its voids",
                )
                here = {
                    at for at in lost if self.left_at(got[at]) == NEVER and not order.successors
                }
                untold = here - order.void[side]
                self.expect(
                    "C14",
                    not untold,
                    order,
                    f"{order.apps[side]} was not told of {len(untold)} voids",
                )
            false = (order.void[side] | listed) - order.lost[other].keys()
            self.expect(
                "C14", not false, order, f"{len(false)} voids that the other end never lost"
            )

    def bits(self, order):
        """B3, C8, C13: bounds meet the minimum, a bit never changes, and the ends' bits fit the label."""
        bits, bells, changed = ({}, {}), {}, 0
        for block in order.of["PairsReported"]:
            bells.update(enumerate(block["bells"], block["position"]))
            if block.get("fidelity") is not None:
                asked = order.calls if order.is_reused else [order.first]
                least = min(x["terms"]["min_fidelity"] for x in asked if x.get("terms"))
                holds = block["fidelity"] >= least
                self.expect("B3", holds, order, f"a pair's bound is {block['fidelity']}")
            if None in block.get("bases", ()):
                self.expect(
                    "C8", False, order, "a block has no `basis_set`", "resumed-order-has-no-bases"
                )
            for i, result in enumerate(zip(block.get("bases", ()), block.get("outcomes", ()))):
                changed += (
                    bits[order.side(block)].setdefault(block["position"] + i, result) != result
                )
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
            self.agreements.update((order.terms["mode"], fit) for fit in fits)
            self.checked["bits"] += len(fits)
            self.expect(
                "C8", not changed, order, f"{changed} pairs came again with another basis or bit"
            )
            runs = [fits, *(fits[i : i + 50] for i in range(0, len(fits), 25))]
            holds = not any(too_many(run.count(False), len(run)) for run in runs)
            self.expect(
                "C13",
                holds,
                order,
                f"{fits.count(False)} of {len(fits)} bits contradict their label",
            )

    def holds(self, order):
        """C3: outside a fault, a delivered qubit is there for its whole hold."""
        for line in order.of["measured"]:
            if line["t"] - line["since"] < order.terms["hold_ms"] * 1e6:
                faults = None in line["bits"] and self.faults(
                    order, line["since"] - S // 10, line["t"]
                )
                if not faults or all(
                    x["action"] in ("reload", "rotate", "recalibrate") for x in faults
                ):
                    like = (
                        faults
                        and any(x["action"] == "recalibrate" for x in faults)
                        and "recalibration-takes-held-qubits"
                    )
                    text = f"a qubit was gone {(line['t'] - line['since']) / 1e6:.1f} ms after its delivery"
                    self.expect("C3", None not in line["bits"], order, text, like)

    def loops(self, order):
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
                    text = f"the loop of {who} had position {line['position']} where {place[0]} was next"
                    self.expect("L8", line["position"] == place[0], order, text)
                    place[0] = line["end"]
                if line["period"] is not None:
                    text = (
                        f"the loop of {who} had period {line['period']} where {place[1]} was next"
                    )
                    self.expect("L14", line["period"] == place[1], order, text)
                    place[1] = line["period"] + 1
            elif line["kind"] == "outcome" and order.standing and line["state"] == "fulfilled":
                if [*order.clients(order.side(line))] == [line["client"]] and not order.successors:
                    had = places[line["client"]][1]
                    text = f"{line['process']} had {had} of {order.terms['periods']} periods"
                    self.expect("L14", had == order.terms["periods"], order, text)

    def deadline(self, order):
        """B4, C17: each running holder has one outcome in time, and `fulfilled` is true."""
        for client, count in Counter(x["client"] for x in order.of["OrderEnded"]).items():
            self.expect("C17", count == 1, order, f"one client had {count} outcomes")
        detached = {x["client"] for x in order.of["OrderDetached"]}
        for client, line in (order.holders | order.successors).items():
            end, due = order.ends.get(client), max(order.deadline, line["t"]) + S // 200
            if client in order.successors:
                due += S // 10  # J14: by as long as the first `order` took
                if (
                    self.faults(order, order.began - S, order.began + S // 10)
                    or line["t"] > order.deadline - S // 10
                ):
                    continue
            if client in detached or (self.left_at(line) < due + 6 * S and not end):
                continue
            if end and self.stalled(line, order.deadline - S // 20, end["at"]):
                continue
            late = f"{(end['at'] - order.deadline) / 1e6:.0f} ms late" if end else "no outcome"
            self.expect(
                "C17", end and end["at"] <= due, order, f"its holder {line['process']}: {late}"
            )
        for line in order.reports:
            if line["state"] == "failed":
                self.expect("B4", line["reason"], order, "it failed with no reason")
        for line in order.of["OrderIncoming"]:
            if self.left_at(line) == NEVER:
                self.expect(
                    "B4", line["client"] in order.ends, order, "its running receiver has no outcome"
                )
        for line in order.last if order.acknowledged else ():
            self.expect(
                "C11",
                line["state"] != "unknown",
                order,
                f"acknowledged, yet unknown at {line['node']}",
            )
            self.expect(
                "B4",
                line["state"] != "running",
                order,
                f"still running at {line['node']} in the end",
            )
        if not order.standing and any(x["state"] == "fulfilled" for x in order.reports):
            void = {at for x in order.last for run in x["void"] for at in range(*run)}
            good = [got.keys() - void for got in order.got]
            like = any(x["state"] == "unconfirmed" for x in order.last) and "verdict-forgotten"
            text = (
                f"fulfilled with {len(good[0])} and {len(good[1])} of {order.terms['pairs']} pairs"
            )
            self.expect(
                "C17",
                good[0] == good[1] and len(good[0]) == order.terms["pairs"],
                order,
                text,
                like,
            )

    def agreement(self, order):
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
                self.expect(
                    "C18",
                    holds,
                    order,
                    "a repeat was told that it failed",
                    "unanswered-repeat-says-failed",
                )
        if len(finals) > 1:
            first = {said(x): x for x in finals[::-1]}
            text = "; ".join(
                f"{x.get('process', 'look-up')} at {x['node']}: {words}"
                for words, x in first.items()
            )
            failed = [x for x in finals if x["state"] == "failed" and x["kind"] == "OrderEnded"]
            like = None
            if any(x["process"] in self.closing and x["t"] >= self.left_at(x) for x in failed):
                like = "closed-then-fulfilled"
            elif failed and order.successors:
                like = "replaced-holder-says-failed"
            elif self.restarts(order, finals[0]["t"] - S, finals[-1]["t"]) and any(
                self.left_at(x) < NEVER for x in order.ends.values()
            ):
                like = "verdict-forgotten"
            states = {x["state"] for x in finals}
            self.expect("C18", len(states) == 1, order, text, like)
            self.expect("C18 reason", len(first) == len(states), order, text, "two-reasons")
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
                    like = self.restarts(order, told[0]["t"] - S, line["t"]) and "verdict-forgotten"
                    self.expect(
                        "D1",
                        holds or line["refused"],
                        order,
                        f"{node} said {said(told[0])}, and later {said(line)}",
                        like,
                    )
                    if not holds:
                        break

    def unconfirmed(self, order):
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
        holder = max(holders, key=lambda x: x["t"])
        doubts = [x for x in order.reports if x["state"] == "unconfirmed"]
        detached = any(x["client"] == holder["client"] for x in order.of["OrderDetached"])
        living = [x for x in doubts if x["t"] < self.left_at(holder) and not detached]
        if (
            living
            and living[0].get("client") in order.holders | order.successors
            and order.successors
        ):
            like = "live-holder-replaced-unconfirmed"
        else:
            like = (
                living
                and self.broke(holder["client"], order.began, living[0]["t"])
                and "cut-off-holder-unconfirmed"
            )
        text = (
            living
            and f"{living[0].get('process', 'a look-up')} was told `unconfirmed` while its holder ran"
        )
        self.expect("C19", not living, order, text, like)
        spoke_at = order.ends.get(holder["client"], {"t": NEVER})["t"]
        if any(
            x["client"] == holder["client"] and x["t"] > spoke_at for x in order.of["wire recorded"]
        ):
            lasting = [x for x in order.last if x["state"] not in FINAL and not x["refused"]]
            self.expect("D1", not lasting, order, "its verdict was `recorded`, and is gone")
        for line in doubts:
            if line["kind"] == "look_up":
                early = (order.earliest_deadline + S - line["t"]) / S
                self.expect("G8", early < 0.1, order, f"`unconfirmed` came {early:.1f} s early")

    def unanswered(self, order):
        """C20: with no acknowledgement, nothing is handed over at the requester, and it is not fulfilled."""
        if not (order.acknowledged or order.successors):
            self.expect(
                "C20", not order.got[0], order, "pairs were handed over with no acknowledgement"
            )
            self.expect(
                "C20",
                all(x["state"] != "fulfilled" for x in order.reports),
                order,
                "fulfilled with no acknowledgement",
            )
            answer = order.answers.get(order.first["call"])
            if answer and not self.stalled(answer, order.began, answer["t"]):
                late = answer["t"] - order.earliest_deadline
                self.expect(
                    "C20", late < S // 100, order, f"it was answered {late / 1e6:.0f} ms late"
                )

    def cancels(self, order):
        """C12, G9: a cancel that came in time holds, and only a cancel leads to `cancelled`."""
        fulfilled = any(x["state"] == "fulfilled" for x in order.reports)
        for line in order.of["look_up"]:
            in_time = line["state"] == "running" and line["committed"] < order.terms["pairs"]
            if line.get("after_cancel") and in_time and not order.standing:
                like = (
                    self.restarts(order, line["t"] - S, order.deadline, line["node"])
                    and "cancel-forgotten"
                )
                text = f"it was cancelled at {line['committed']} pairs, and then fulfilled"
                self.expect(
                    "C12",
                    not fulfilled
                    or order.of["cancelled"][0]["t"] < (order.acknowledged or line)["t"],
                    order,
                    text,
                    like,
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
            if end["reason"] == "handover_missed" and self.faults(
                order, order.began - 2 * S, end["t"]
            ):
                continue  # The fault may have cost the pair.
            if cancel["t"] < order.deadline - S // 4:
                like = (
                    "cancel-with-peer-down"
                    if end["reason"] != "handover_missed"
                    else cancel["how"] == "client" and "own-cancel"
                )
                self.expect(
                    "G9",
                    end["reason"] == "cancelled",
                    order,
                    f"its holder cancelled it, and got {said(end)}",
                    like,
                )
        if told := [x for x in order.reports if x["reason"] == "cancelled"]:
            closed = any(self.closing.get(call["process"]) for call in order.calls)
            repeated = any(
                call["how"] in ("repeat", "resume") for call in order.calls if order.side(call) == 0
            )
            text = f"{told[0].get('process', 'a look-up')} was told `cancelled`, but nobody cancelled it"
            self.expect("C12", order.of["cancel"] or closed or repeated, order, text)

    def losses(self, order):
        """G3, G4, C23: what a loss does to each kind of order, and when a pair may be in doubt."""
        if not order.stored:
            missed = any(x["reason"] == "handover_missed" for x in order.reports)
            self.expect(
                "G3", not missed, order, "a measured or standing order failed as handover_missed"
            )
        elif any(order.lost[side].keys() - order.got[side].keys() for side in (0, 1)):
            fulfilled = any(x["state"] == "fulfilled" for x in order.reports)
            self.expect("G3", not fulfilled, order, "a stored order lost a pair, and is fulfilled")
        for block in order.of["PairsReported"]:
            if block["lost"]:
                since, side = order.began - 2 * S, order.side(block)
                hidden = self.faults(
                    order,
                    since,
                    block["t"],
                    ("kill_station", "pause_station", "power_cut", "cut", "loss"),
                )
                is_new = len(order.clients(side)) > 1 or self.faults(
                    order, since, block["t"], ("kill_app", "close_app", "second_receiver")
                )
                may = is_new or (hidden and self.restarts(order, since, block["t"]))
                like = (
                    side == 1
                    and self.broke(block["client"], order.began, block["t"])
                    and "in-doubt-after-reconnect"
                )
                if self.faults(order, since, block["t"], ["recalibrate"]):
                    like = "recalibration-fails-stored-orders-in-doubt"
                self.expect(
                    "G4",
                    may or not block["in_doubt"],
                    order,
                    f"{block['process']} has pairs in doubt",
                    like,
                )
        timed_out = any(x["reason"] == "deadline" for x in order.reports)
        if (
            order.acknowledged
            and not order.stored
            and order.terms["deadline_ms"] > 10_000
            and not order.of["cancel"]
        ):
            if not self.faults(order, order.deadline - 8 * S, order.deadline):
                moved = any(
                    order.deadline - 6 * S < x["t"] < order.deadline
                    for x in order.of["PairsReported"]
                )
                ended_early = all(
                    x["t"] < order.deadline - S for x in order.ends.values() if order.side(x) == 1
                )
                self.expect(
                    "C23",
                    moved or ended_early or not timed_out,
                    order,
                    "it stood still for its last 6 s, with no fault",
                )

    def repeats(self, order):
        """C6, L4, L5, L6: what a repeated ID gets."""
        known_at = min(
            (x["t"] for x in order.of["OrderAcknowledged"] + order.of["OrderResumed"]),
            default=NEVER,
        )
        for call in order.calls:
            answer, how = order.answers.get(call["call"]), call["how"]
            result, reason = (answer["result"], answer.get("reason")) if answer else (None, None)
            if how == "again" and result not in (None, "ClientClosed"):
                self.expect(
                    "L4",
                    result not in ("acknowledged", "Unanswered"),
                    order,
                    f"one client placed it twice: {result}",
                )
            if how == "other terms" and answer:
                self.expect(
                    "L4",
                    result not in ("acknowledged", "resumed"),
                    order,
                    f"other terms were {result}",
                )
            if how != "repeat":
                continue
            self.expect(
                "L4",
                reason != "id_in_use",
                order,
                "the same terms were refused as id_in_use",
                "false-id-in-use",
            )
            if call["t"] > known_at:
                self.expect(
                    "C6",
                    result != "acknowledged",
                    order,
                    "a repeat was acknowledged as a new order",
                )
            ended = answer["t"] if answer else min(self.left_at(call), self.end)
            if not self.stalled(call, ended - S // 2, ended):
                limit = max(
                    call["t"] + 14 * S, call["t"] + int(order.terms["deadline_ms"] * 1e6) + 2 * S
                )
                self.expect(
                    "L6",
                    ended < limit,
                    order,
                    f"a repeat took over {(ended - call['t']) / S:.0f} s",
                    "repeat-hangs",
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
                    and answer["t"] + S < self.left_at(held)
                ):
                    if not self.broke(client, call["t"] - S // 10, answer["t"] + S // 10):
                        self.expect(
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
                self.expect("L5", not mine, order, "a repeat of a stored order was given pairs")

    def wire(self, order):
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
                    like = self.restarts(order, at - S, line["t"]) and "refusal-forgotten"
                    self.expect(
                        "J5",
                        answer == first,
                        order,
                        f"one request was answered {first}, and then {answer}",
                        like,
                    )
        for line in of["wire complete"]:
            had = {
                at
                for side in (order.got, order.lost)
                for at, block in side[1].items()
                if block["at"] < line["t"]
            }
            missing = set(range(line["line"]["through"])) - had
            if order.standing and self.faults(order, order.began, line["t"]):
                continue  # It runs to its end without a receiver that is away or held up.
            self.expect(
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
                is_calm = until < min(self.end, self.hung_up.get(line["connection"], NEVER))
                if answers or (
                    line["passed"] and is_calm and not self.faults(order, until - 11 * S, until)
                ):
                    self.expect(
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
                    if c != line["client"] and self.left_at(x) > taken[0]["t"]
                ]
                there = [
                    c for c in there if not self.broke(c, line["t"] - S, taken[0]["t"] + S // 10)
                ]
                self.expect(
                    "J13",
                    not there or len(order.successors) > 1,
                    order,
                    "`if_abandoned` took it from a connected holder",
                )
        others = [
            x
            for x in order.reports
            if x["state"] == "failed" and x.get("client") not in order.holders
        ]
        if (
            others
            and len(order.holders) == 1
            and not order.successors
            and order.acknowledged["client"] == order.first["client"]
        ):
            first, holder = others[0], order.acknowledged
            spoke = any(
                x["t"] <= first["t"] for x in of["wire verdict"] if x["who"] == order.apps[0]
            )
            seems_lost = (
                self.broke(holder["client"], order.began, first["t"] - 2.9 * S)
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
            self.expect(
                "J12",
                may,
                order,
                f"{first.get('process', 'a look-up')} heard of the failure before the holder's verdict",
            )


def report(lines, ignore_known=False):
    checker = Checker(lines)
    violations, kinds = checker.check(), defaultdict(list)
    for promise, like, name, text in violations:
        kinds[promise, like].append((name, text))
    ends = Counter(
        said(x[0]) for order in checker.orders if order.acknowledged and (x := order.last)
    )
    print(
        f"{len(checker.orders)} orders, {len(checker.of['fault'])} faults; acknowledged ones ended {dict(ends)}"
    )
    print(
        "checked:",
        ", ".join(f"{promise} {count}" for promise, count in sorted(checker.checked.items())),
    )
    for line in checker.of["command failed"]:
        print(f"note: entlink {' '.join(line['words'])}: {line['error'].strip()[-200:]}")
    for (promise, like), found in sorted(
        kinds.items(), key=lambda kind: (kind[0][1] or "", kind[0][0])
    ):
        print(
            f"VIOLATION {promise} x{len(found)}, "
            + (f"like {like}" if like else "like no listed bug")
        )
        for name, text in found[: 1 if like else 5]:
            print(f"    {name}: {text}")
    return int(any(not (ignore_known and like) for _, like in kinds))


def tell_story(lines, name):
    checker = Checker(lines)
    order = next(order for order in checker.orders if order.name == name)
    story, last = list(order.lines), {}
    story += checker.faults(order, order.began - 3 * S, order.deadline + 3 * S)
    story += [x for x in checker.of["gone"] if order.began < x["t"] < order.deadline + 3 * S]
    for line in sorted(story, key=lambda x: x.get("since", x["t"])):
        fields = {
            k: v
            for k, v in line.items()
            if k
            not in (
                "t",
                "kind",
                "order",
                "who",
                "at",
                "asked",
                "call",
                "since",
                "bells",
                "cursor",
                "bases",
                "outcomes",
            )
        }
        if "seqs" in fields:
            fields["seqs"] = f"{len(fields['seqs'])} from {fields['seqs'][0]}"
        if line["kind"] == "fault":
            fields["until"] = round((line["t"] - order.began) / S, 3)
        if (line["kind"] == "look_up" and last.get(line["node"]) == said(line)) or line["kind"] in (
            "saved",
            "read",
            "measured",
        ):
            continue
        if line["kind"] == "look_up":
            last[line["node"]] = said(line)
        print(
            f"{(line.get('since', line['t']) - order.began) / S:8.3f} {line['kind']:17}",
            *(f"{k}={v}" for k, v in fields.items()),
        )


if __name__ == "__main__":
    if "--order" in sys.argv:
        tell_story(read(sys.argv[1]), sys.argv[sys.argv.index("--order") + 1])
    else:
        sys.exit(report(read(sys.argv[1]), "--ignore-known" in sys.argv))

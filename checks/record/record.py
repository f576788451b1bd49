"""What a run recorded, by order."""

import json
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


class Record:
    """The orders and faults of a run, and the violations found in it so far."""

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

    def expect(self, promise, holds, order, text):
        if getattr(order, "is_forgotten", False) and promise not in WITHOUT_HISTORY:
            return
        if getattr(order, "is_reused", False) and promise not in ("B2", "B3"):
            return  # Both disks lost the order, and its name then made another.
        self.checked[promise] += 1
        if not holds:
            self.violations.append((promise, getattr(order, "name", order), text))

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

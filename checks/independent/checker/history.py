"""The records, arranged by order and by end."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property

MS = 1_000_000
SECOND = 1000 * MS
RECOVERY = 2 * SECOND  # after a fault, before its link counts as calm again
FROZEN = 20 * MS  # an application that stands still for longer is not running
FOREVER = 1 << 62
RESTARTS = ("kill", "wipe", "rollback", "corrupt")


@dataclass
class Client:
    """One life of one application's process."""

    name: str
    clock: str
    node: str
    app: str
    started: int
    last_seen: int
    finished: bool = False  # it lived until the end of the run
    stalls: list[tuple[int, int]] = field(default_factory=list)

    def stalled_for(self, start: int, end: int, at_least: int = 0) -> int:
        spans = [(a, b) for a, b in self.stalls if b > start and a < end and b - a >= at_least]
        return sum(min(b, end) - max(a, start) for a, b in spans)


class End:
    """What one application recorded about one order, over all its lives. Entries gain a client."""

    def __init__(self):
        self.entries: dict[str, list[dict]] = defaultdict(list)

    def __getitem__(self, kind: str) -> list[dict]:
        return self.entries.get(kind, [])

    @cached_property
    def reports(self) -> list[dict]:
        return [
            pair | {"client": entry["client"], "t": entry["t"]}
            for entry in self["pairs"]
            for pair in entry["pairs"]
        ]

    @cached_property
    def got(self) -> dict[str, dict]:
        """The first hand-over of each pair."""
        return {pair["id"]: pair for pair in reversed(self.reports) if not pair["lost"]}

    @cached_property
    def reported(self) -> dict[str, dict]:
        return {pair["id"]: pair for pair in self.reports}

    @cached_property
    def void_positions(self) -> set[int]:
        runs = (run for entry in self["void"] + self["lookup"] for run in entry.get("void", ()))
        return {position for first, count in runs for position in range(first, first + count)}

    @cached_property
    def was_killed(self) -> bool:
        return any(not e["client"].finished for kind in self.entries.values() for e in kind)


@dataclass
class Order:
    id: str
    submit: dict
    requester: End
    receiver: End

    @property
    def terms(self) -> dict:
        return self.submit["terms"]

    @property
    def client(self) -> Client:
        return self.submit["client"]

    @property
    def link(self) -> str:
        return ":".join(sorted([self.client.node, self.submit["peer"]]))

    @property
    def deadline(self) -> int:
        submitted = next((e["submitted"] for e in self.requester["answer"]), self.submit["t"])
        return submitted + round(self.terms["deadline_ms"] * MS)

    @property
    def margin(self) -> int:
        """How long before the deadline a client gives up."""
        deadline_ms = self.terms["deadline_ms"]
        return round(min(max(deadline_ms * 0.02, min(3, deadline_ms / 2)), 50) * MS)

    @property
    def unanswered_margin(self) -> int:
        return max(self.margin, round(min(20, self.terms["deadline_ms"] / 4) * MS))

    @property
    def earliest_deadline(self) -> int:
        """As a node may see it, through clocks that could drift."""
        return self.deadline - self.margin - round(self.terms["deadline_ms"] * MS / 1000)

    @property
    def answer(self) -> str | None:
        return next((entry["state"] for entry in self.requester["answer"]), None)

    @property
    def outcome(self) -> dict | None:
        return next(iter(self.requester["outcome"]), None)

    @property
    def ends(self) -> list[tuple[str, End, End]]:
        """Each end's node, that end, and the other."""
        return [
            (self.client.node, self.requester, self.receiver),
            (self.submit["peer"], self.receiver, self.requester),
        ]


class History:
    def __init__(self, parts: list[list[dict]], calm: bool = False):
        self.calibrations: dict[str, dict] = {}
        self.clients: list[Client] = []
        self.faults: list[dict] = []
        self.observations: list[dict] = []  # of the probes and of the conductor
        self.faults_known = calm  # whether a time with no fault on record really had none
        self.ends: dict[tuple[str, str, str], End] = defaultdict(End)  # by order, node and app
        for header, *entries in sorted(parts, key=lambda part: part[0]["t"]):
            self.calibrations |= header.get("calibrations", {})
            self.faults_known |= header["role"] == "conductor"
            if header["role"] == "application":
                self._add_client(header, entries)
            else:
                self._add_witness(header, entries)
        self.orders = self._orders()

    def lives(self, node: str, app: str) -> list[Client]:
        return [client for client in self.clients if (client.node, client.app) == (node, app)]

    def faults_during(self, link: str, clock: str, start: int, end: int) -> list[dict]:
        """Faults on another clock might have been at any time."""
        return [
            fault
            for fault in self.faults
            if link in fault["links"]
            and (fault["clock"] != clock or (fault["t"] < end and start < fault["end"] + RECOVERY))
        ]

    def may_lose_qubits(self, link: str, node: str, clock: str, start: int, end: int) -> bool:
        """The node had a fault, or its peer restarted and so orphaned its halves."""
        return not self.faults_known or any(
            fault["target"] == node
            or (fault["target"] in link.split(":") and fault["action"] in RESTARTS)
            for fault in self.faults_during(link, clock, start, end)
        )

    def is_calm(self, order: Order, start: int, end: int) -> bool:
        """No fault touched the link or either application, and neither stood still."""
        pair = {(order.client.node, order.client.app), (order.submit["peer"], order.client.app)}
        faults = self.faults_during(order.link, order.client.clock, start, end)
        same_clock = [c for who in pair for c in self.lives(*who) if c.clock == order.client.clock]
        return (
            self.faults_known
            and not any("app" not in f or (f["node"], f["app"]) in pair for f in faults)
            and not any(client.stalled_for(start, end, FROZEN) for client in same_clock)
        )

    def _add_client(self, header: dict, entries: list[dict]) -> None:
        who = (header[key] for key in ("name", "clock", "node", "app", "t"))
        client = Client(*who, last_seen=(entries or [header])[-1]["t"])
        self.clients.append(client)
        for entry in entries:
            if entry["kind"] == "finished":
                client.finished = True
            elif entry["kind"] == "stall":
                client.stalls.append((entry["since"], entry["t"]))
            elif entry["kind"] == "observation":
                self.observations.append(entry)
            else:
                end = self.ends[entry["order"], client.node, client.app]
                end.entries[entry["kind"]].append(entry | {"client": client})

    def _add_witness(self, header: dict, entries: list[dict]) -> None:
        ended = {entry["name"]: entry["t"] for entry in entries if entry["kind"] == "fault_ended"}
        for entry in entries:
            if entry["kind"] == "fault":
                end = ended.get(entry["name"], FOREVER)
                self.faults.append(entry | {"clock": header["clock"], "end": end})
            elif entry["kind"] == "observation":
                self.observations.append(entry)

    def _orders(self) -> list[Order]:
        submits = [(end, entry) for end in self.ends.values() for entry in end["submit"]]
        return [
            Order(s["order"], s, end, self.ends[s["order"], s["peer"], s["client"].app])
            for end, s in submits
        ]

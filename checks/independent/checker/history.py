"""The records, arranged by order and by end."""

import math
from bisect import bisect, bisect_right
from collections import defaultdict
from copy import copy
from dataclasses import dataclass, field
from functools import cached_property
from operator import itemgetter

from .waits import Waits

MS = 1_000_000
SECOND = 1000 * MS
RECOVERY = 2 * SECOND  # after a fault, before its link counts as calm again
FROZEN = 20 * MS  # an application that stands still for longer is not running
STALLED = 0.05  # the part of a time without a CPU that may cost an order
FOREVER = 1 << 62
HEIR = "heir"
REMEMBERED = 70 * SECOND  # for so long after its last news, an order may be on neither disk
RESTARTS = ("kill", "wipe", "rollback", "corrupt")


def margin_of(deadline_ms: float) -> int:
    """How long before the deadline a client gives up."""
    return round(min(max(deadline_ms * 0.02, min(3, deadline_ms / 2)), 50) * MS)


@dataclass(eq=False)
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
    waits: Waits = field(default_factory=Waits)
    session: str = ""  # its ID at its node
    closed_at: int = FOREVER
    has_closed: bool = False  # `close` returned, and its list is on record
    connections: list[tuple[int, bool]] = field(default_factory=list)  # when it gained or lost one
    notices: list[dict] = field(default_factory=list)  # of books in doubt
    takes_notices: bool = True

    @property
    def left_at(self) -> int:
        """It surely ran until then."""
        return min(self.closed_at, FOREVER if self.finished else self.last_seen)

    def was_connected(self, start: int, end: int) -> bool:
        """Throughout that time."""
        before = [has_one for at, has_one in sorted(self.connections) if at < start][-1:]
        return before == [True] and all(has for at, has in self.connections if start <= at <= end)

    def stalled_for(self, start: int, end: int, at_least: int = 0) -> int:
        first = bisect(self.stalls, start, key=itemgetter(1))
        near = self.stalls[first : bisect(self.stalls, end, key=itemgetter(0))]
        spans = [(a, b) for a, b in near if b - a >= at_least]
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
    def clients(self) -> set[Client]:
        """Those that have held or read the order."""
        return {e["client"] for kind in ("incoming", "took_over", "pairs") for e in self[kind]}

    @cached_property
    def was_killed(self) -> bool:
        return any(not e["client"].finished for kind in self.entries.values() for e in kind)


@dataclass
class Order:
    id: str
    submit: dict
    requester: End
    receiver: End
    lines: list[dict]  # between its clients and their nodes, where those are recorded

    @cached_property
    def placing(self) -> dict | None:
        """The answer to the call that made the order. That can be a repeat, after a kill."""
        answers = self.requester["answer"]
        return next((a for a in answers if a["state"] == "acknowledged"), next(iter(answers), None))

    @property
    def since(self) -> int:
        """From then on, its name surely meant this order."""
        if len([call for call in self.requester["call"] if call["how"] in ("new", "repeat")]) < 2:
            return 0
        if self.answer == "acknowledged":
            return self.placing["t"]
        return min((entry["t"] for entry in self.requester["took_over"]), default=FOREVER)

    @property
    def is_passed_on(self) -> bool:
        """Its application passes orders between clients, so promise 5 cannot be judged by it."""
        return self.submit["client"].app == HEIR

    @property
    def is_standing(self) -> bool:
        return bool(self.terms.get("periods"))

    @property
    def is_stored(self) -> bool:
        """It is for stored pairs that are never made up."""
        return self.terms["mode"] == "keep" and not self.is_standing

    @cached_property
    def reports(self) -> list[dict]:
        """Each outcome and look-up at either end, in order of time."""
        said = [e for _, end, _ in self.ends for e in end["outcome"] + end["lookup"]]
        return sorted(said, key=lambda entry: entry["t"])

    def lines_of(self, kind: str) -> list[dict]:
        return [entry for entry in self.lines if entry["line"]["type"] == kind]

    @property
    def terms(self) -> dict:
        return self.submit["terms"]

    @property
    def client(self) -> Client:
        return (self.placing or self.submit)["client"]

    @property
    def link(self) -> str:
        return ":".join(sorted([self.client.node, self.submit["peer"]]))

    @property
    def deadline(self) -> int:
        submitted = self.placing["submitted"] if self.placing else self.submit["t"]
        return submitted + round(self.terms["deadline_ms"] * MS)

    @property
    def margin(self) -> int:
        return margin_of(self.terms["deadline_ms"])

    @property
    def unanswered_margin(self) -> int:
        return max(self.margin, round(min(20, self.terms["deadline_ms"] / 4) * MS))

    @property
    def earliest_deadline(self) -> int:
        """As a node may see it, through clocks that could drift."""
        return self.deadline - self.margin - round(self.terms["deadline_ms"] * MS / 1000)

    @property
    def answer(self) -> str | None:
        return self.placing and self.placing["state"]

    @property
    def outcome(self) -> dict | None:
        outcomes = self.requester["outcome"]
        return next((e for e in outcomes if e["client"] is self.client), next(iter(outcomes), None))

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
        self.readings: list[dict] = []  # what the record store answered at the end
        self.faults_known = calm  # whether a time with no fault on record really had none
        self.ends: dict[tuple[str, str, str], End] = defaultdict(End)  # by order, node and app
        self._sessions: dict[str, Client] = {}
        self._lines: dict[str, list[dict]] = defaultdict(list)
        self._noticed: dict[tuple[str, str, str], list] = defaultdict(list)  # keyed as `ends`
        self._forgettings: list[dict] = []
        self._waits = defaultdict(lambda: defaultdict(Waits))  # by link and clock, then by part
        self._crowdings: list[tuple[int, int]] = []  # each one's end and start, in order
        self._withheld = defaultdict(lambda: defaultdict(Waits))  # by clock, then by CPU
        self.hung_up: dict[int, int] = {}  # when each recorded connection ended
        for header, *entries in sorted(
            parts, key=lambda p: (p[0]["role"] != "application", p[0]["t"])
        ):
            self.calibrations |= header.get("calibrations", {})
            self.faults_known |= header["role"] == "conductor"
            if header["role"] == "application":
                self._add_client(header, entries)
            else:
                self._add_witness(header, entries)
        self.orders, self.forgotten = [], []
        for order in self._orders():
            (self.forgotten if self._is_forgotten(order) else self.orders).append(order)

    def of(self, orders: list[Order]) -> "History":
        """The same run, with only these orders to judge."""
        part = copy(self)
        part.orders = orders
        return part

    def faults_on(self, order: Order, start: int, end: int) -> list[dict]:
        """Those that touched its link or either of its applications."""
        faults = self.faults_during(order.link, order.client.clock, start, end)
        return [fault for fault in faults if fault.get("app", order.client.app) == order.client.app]

    def is_noticed(self, order: Order, node: str, pair_id: str) -> bool:
        """Whether the notice of a book has told that end that the pair is in doubt."""
        spans = self._noticed.get((order.id, node, order.client.app), ())
        return any(first <= pair_id <= last for first, last in spans)

    def lives(self, node: str, app: str) -> list[Client]:
        return [client for client in self.clients if (client.node, client.app) == (node, app)]

    @cached_property
    def _served(self) -> dict[str, list[tuple[int, int]]]:
        """By link, when each acknowledged order was placed and answered."""
        served = defaultdict(list)
        for order in self.orders + self.forgotten:
            if order.answer == "acknowledged":
                served[order.link].append((order.submit["t"], order.placing["t"]))
        return {link: sorted(times) for link, times in served.items()}

    def has_served(self, link: str, start: int, end: int) -> bool:
        """Whether an order was placed and acknowledged between these times."""
        times = self._served.get(link, [])
        between = range(bisect_right(times, (start, math.inf)), bisect_right(times, (end, 0)))
        return any(times[at][1] < end for at in between)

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
        same_clock = [c for who in pair for c in self.lives(*who) if c.clock == order.client.clock]
        return (
            self.faults_known
            and not self.faults_on(order, start, end)
            and not any(client.stalled_for(start, end, FROZEN) for client in same_clock)
        )

    def link_waited(self, order: Order, start: int, end: int) -> int:
        """The longest time for which one of its nodes, or its station, may have had no CPU."""
        parts = self._waits[order.link, order.client.clock].values()
        waited = max((waits.within(start, end) for waits in parts), default=0)
        return waited + self.withheld(order.client.clock, start, end)

    def _was_crowded(self, start: int, end: int) -> bool:
        """By other work. Waits that the run causes itself are no stall of the machine."""
        first = bisect(self._crowdings, (start,))
        return any(since < end for _, since in self._crowdings[first : first + 1])

    def withheld(self, clock: str, start: int, end: int) -> int:
        """The longest time for which the machine's host kept one of the CPUs from it."""
        return max((cpu.within(start, end) for cpu in self._withheld[clock].values()), default=0)

    def met_a_stall(self, order: Order, end: int) -> bool:
        """Whether its link or applications lacked a CPU for much of its time, or just before."""
        start, clock = order.submit["t"], order.client.clock
        clients = [c for c in (order.client, *order.receiver.clients) if c.clock == clock]

        def stalled(start: int, end: int) -> int:
            own = (c.waits.within(start, end) for c in clients if self._was_crowded(start, end))
            return max([self.link_waited(order, start, end), *own])

        return (
            stalled(start, end) > STALLED * order.terms["deadline_ms"] * MS
            or stalled(start - RECOVERY, start) > STALLED * RECOVERY
        )

    def _add_client(self, header: dict, entries: list[dict]) -> None:
        who = (header[key] for key in ("name", "clock", "node", "app", "t"))
        last = next((entry for entry in reversed(entries) if entry["kind"] != "waited"), header)
        client = Client(*who, last_seen=last["t"])
        self.clients.append(client)
        for entry in entries:
            if entry["kind"] == "finished":
                client.finished = True
            elif entry["kind"] == "stall":
                client.stalls.append((entry["since"], entry["t"]))
            elif entry["kind"] == "waited":
                client.waits.add(entry)
            elif entry["kind"] == "observation":
                self.observations.append(entry)
            elif entry["kind"] == "session":
                client.session = entry["session"]
                self._sessions[client.session] = client
            elif entry["kind"] == "notice":
                client.notices.append(entry | {"client": client})
                for name, span in entry["orders"].items():
                    self._noticed[name, client.node, client.app].append(span)
            elif entry["kind"] == "takes_no_notices":
                client.takes_notices = False
            elif entry["kind"] == "closing":
                client.closed_at = entry["t"]
            elif entry["kind"] == "closed":
                client.has_closed = True
            elif entry["kind"] in ("connected", "disconnected"):
                client.connections.append((entry["t"], entry["kind"] == "connected"))
            else:
                app = entry["order"].split("/")[1] if client.app == "operator" else client.app
                end = self.ends[entry["order"], client.node, app]
                end.entries[entry["kind"]].append(entry | {"client": client})

    def _add_witness(self, header: dict, entries: list[dict]) -> None:
        ended = {entry["name"]: entry["t"] for entry in entries if entry["kind"] == "fault_ended"}
        self._crowdings += ((e["t"], e["since"]) for e in entries if e["kind"] == "crowded")
        for entry in entries:
            if entry["kind"] == "fault":
                end = ended.get(entry["name"], FOREVER)
                self.faults.append(entry | {"clock": header["clock"], "end": end})
            elif entry["kind"] == "observation":
                self.observations.append(entry)
            elif entry["kind"] == "reading":
                self.readings.append(entry)
            elif entry["kind"] == "waited" and self._was_crowded(entry["since"], entry["t"]):
                for link in entry["links"]:
                    self._waits[link, header["clock"]][entry["part"]].add(entry)
            elif entry["kind"] == "withheld":
                self._withheld[header["clock"]][entry["cpu"]].add(entry)
            elif entry["kind"] == "forgetting":
                self._forgettings.append(entry)
            elif client := self._sessions.get(entry.get("session")):
                if entry["kind"] == "line":
                    self._lines[entry["order"]].append(entry | {"client": client})
                elif entry["kind"] == "hung_up":
                    client.connections.append((entry["t"], False))
                    self.hung_up.setdefault(entry["connection"], entry["t"])

    def _is_forgotten(self, order: Order) -> bool:
        """Both of its nodes went back to disks that may lack some of it."""
        last = max((e["t"] for e in order.reports if not e.get("final")), default=order.deadline)
        return any(
            f["link"] == order.link
            and order.submit["t"] < f["until"]
            and f["t"] < last + REMEMBERED
            for f in self._forgettings
        )

    def _orders(self) -> list[Order]:
        submits = [(end, entry) for end in self.ends.values() for entry in end["submit"]]
        return [
            Order(
                s["order"],
                s,
                end,
                self.ends[s["order"], s["peer"], s["client"].app],
                self._lines[s["order"]],
            )
            for end, s in submits
        ]

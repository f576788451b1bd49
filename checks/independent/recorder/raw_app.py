"""An application with its own JSON client, written from docs/client-protocol.md."""

import asyncio
import contextlib
import itertools
import json
import math
import secrets
import ssl
from dataclasses import dataclass, field

from . import load
from .application import SECOND, Application
from .record import now

MS = 1_000_000
QUESTION_TIMEOUT_S = 5
LINE_LIMIT = 1 << 24
REVIVAL = 30 * SECOND  # for so long, the second manual had a receiver repeat a failure
LEFT_OUT = 0.3
CANCELLED_AT_ONCE = 0.03
TICKETS = 6  # the first release that has them
MANUALS = (1, 2, 3, 4, *[TICKETS] * 4)  # the releases whose rules a life may keep
SLICE = 100  # of a line's measured pairs, written down before timers get a turn
ROUNDING = 2 * MS  # by which the event loop can oversleep


@dataclass
class RawOrder:
    name: str
    peer: str
    terms: dict
    bases: list
    request: dict | None = None  # None at the receiver
    acknowledged: bool = False
    through: int = 0
    lost: list[dict] = field(default_factory=list)
    settled: int = 0
    void_saved: int = 0
    verdict: dict | None = None
    recorded: bool = False
    ended: bool = False
    fulfilled: bool = False
    failed_at: int | None = None  # at the receiver
    reason: str | None = None
    doubted: bool = False
    last_seen: list | None = None  # the position and ID of the last pair, once it is doubted
    was_in_doubt: bool = False  # The node has said so of its ticket.

    @property
    def deadline(self) -> int:
        return self.request["submitted"] + round(self.terms["deadline_ms"] * MS)

    @property
    def gives_up_at(self) -> int:
        deadline_ms = self.terms["deadline_ms"]
        margin = min(max(deadline_ms * 0.02, min(3, deadline_ms / 2)), 50)
        if not self.acknowledged:
            margin = max(margin, min(20, deadline_ms / 4))
        return self.deadline - round(margin * MS)

    def settle(self, position: int) -> None:
        self.settled = max(self.settled, position)
        self.lost = [run for run in self.lost if run["position"] + run["count"] >= self.settled]

    def lose(self, position: int, pair_id: str) -> None:
        if not self.lost or self.lost[-1]["position"] + self.lost[-1]["count"] != position:
            self.lost.append({"position": position, "count": 0, "first_pair": pair_id})
        self.lost[-1] |= {"count": self.lost[-1]["count"] + 1, "last_pair": pair_id}


@dataclass
class Lane:
    peer: str
    number: int
    last: int = 0
    names: list[str] = field(default_factory=list)  # of the tickets that are used


class RawApplication(Application):
    whims = True  # whether it cancels at random, and may keep an earlier manual's rules

    async def start(self) -> None:
        self._orders: dict[str, RawOrder] = {}
        self._questions: dict[int, tuple[dict, asyncio.Future]] = {}
        self._refs = itertools.count(1)
        self._writer: asyncio.StreamWriter | None = None
        self._manual = self.rng.choice(MANUALS) if self.whims else MANUALS[-1]
        self._settles = False
        self._client_id, self._lane_numbers = secrets.token_hex(8), itertools.count(1)
        self._lanes: dict[str, Lane] = {}  # by peer
        self._old_lanes: list[Lane] = []
        self._noticed: set[tuple[str, int]] = set()
        if self._manual < TICKETS:
            self.record.write("takes_no_notices")
        self.spawn(self._stay_connected())

    def new_id(self, count: int, peer: str, terms: dict) -> str | None:
        """A short stored order gets a ticket's. Some of those are left out, and asked about."""
        if terms["mode"] != "keep" or terms["deadline_ms"] > 1000 or self._manual < TICKETS:
            return super().new_id(count, peer, terms)
        lane = self._lanes[peer] = self._lanes.get(peer) or Lane(peer, next(self._lane_numbers))
        prefix, own = f"{self._client_id}~{peer}~{lane.number}", f"{self.node}/{self.app}"
        if self.rng.random() < LEFT_OUT:
            lane.last += 1
            self.known.append(f"{own}/{prefix}.{lane.last}")
        lane.last += 1
        lane.names.append(f"{own}/{prefix}.{lane.last}")
        return f"{prefix}.{lane.last}"

    def _end_lanes(self) -> None:
        for lane in self._lanes.values():
            self._old_lanes.append(lane)
            self.spawn(self._retire(lane))
        self._lanes = {}

    async def _retire(self, lane: Lane) -> None:
        def is_settled(order: RawOrder | None) -> bool:
            return bool(order and order.ended and (order.recorded or not order.verdict))

        while not (
            all(is_settled(self._orders.get(name)) for name in lane.names)
            and await self._ask("retire", peer=lane.peer, lane=lane.number, last=lane.last)
        ):
            await asyncio.sleep(0.1)

    def _send_verdict(self, order: RawOrder) -> None:
        is_old = any(order.name in lane.names for lane in self._old_lanes)
        restoring = {"terms": order.terms, "placed": order.request["submitted"]} if is_old else {}
        self._send("verdict", **order.verdict, **restoring)

    def _on_doubt(self, doubt: dict) -> None:
        prefix, size, orders = doubt["prefix"], doubt["pairs"], {}
        for number in doubt["tickets"]:
            seq = doubt["seq"] + (number - doubt["first"]) * size
            orders[f"{doubt['lane']}.{number}"] = [
                f"{prefix}{n:012x}" for n in (seq, seq + size - 1)
            ]
        if (prefix, doubt["seq"]) not in self._noticed:
            self._noticed.add((prefix, doubt["seq"]))
            self.record.write("notice", peer=doubt["peer"], orders=orders)
        holds = self._manual >= TICKETS
        self.record.observe("0.3 only documented errors", holds, "an unwanted `doubt`")
        self._send("noted", peer=doubt["peer"], prefix=prefix, seq=doubt["seq"])

    def open_orders(self) -> int:
        return sum(not order.ended for order in self._orders.values())

    def cancel_streams(self) -> None:
        for order in self._orders.values():
            if order.request and order.terms["mode"] == "measure" and not order.ended:
                self.spawn(self._cancel(order.name))

    async def _cancel(self, name: str) -> None:
        await self.note_cancel(name)
        await self._ask("cancel", order=name)

    async def look_up(self, name: str) -> dict | None:
        status = await self._ask("look_up", order=name)
        return status and {
            "state": status["state"],
            "reason": status.get("reason"),
            **_voids(status.get("void", []), status.get("void_in_doubt", [])),
            "lost": _spans(status.get("lost", [])),
            "settled": status.get("settled", 0),
            "settled_lost": status.get("settled_lost", 0),
        }

    async def place(self, order_id: str, peer: str, terms: dict) -> None:
        bases = load.bases(self.rng)
        name = await self.submit(order_id, peer, terms, bases)
        request = {"id": order_id, "peer": peer, "receiver": self.app, "terms": terms}
        request |= {"bases": _wire_bases(bases), "submitted": now()}
        if "~" in order_id:
            request["new_id"] = True
        order = self._orders[name] = RawOrder(name, peer, terms, bases, request)
        for _ in range(self.rng.choice([1, 1, 1, 2])):  # a repeat must change nothing
            self._send("order", **request)
        if self.whims and self.rng.random() < CANCELLED_AT_ONCE:  # which crosses the answer
            self.spawn(self._cancel(name))
        while (left := order.gives_up_at - now()) > 0:  # an answer moves it later
            await asyncio.sleep((left - ROUNDING if left > 2 * ROUNDING else left) / SECOND)
        self._decide(order, "deadline" if self._writer else "node_unreachable")

    async def _stay_connected(self) -> None:
        client, bases = self._client_id, _wire_bases(load.bases(self.rng))
        while True:
            # A rotation rewrites the file.
            me = json.loads(self.layout.credential(self.node, self.app).read_text())
            tls = ssl.create_default_context(cadata=me["ca"]) if me["ca"] else None
            with contextlib.suppress(OSError):
                reader, self._writer = await asyncio.open_connection(
                    me["host"], me["port"], ssl=tls, limit=LINE_LIMIT
                )
                hello = {"app": self.app, "token": me["token"], "client": client, "steady": False}
                self._send("hello", version=1, **hello)
                self._carry_on()
                accept = {"senders": [f"*/{self.app}"], "bases": bases}
                accept |= {"doubts": True} if self._manual >= TICKETS else {}
                self._send("accept", ref=next(self._refs), **accept)
                while (line := await reader.readline()).endswith(b"\n"):
                    await self._on_event(json.loads(line))
            if self._writer:
                self._writer.close()
                self._end_lanes()
            self._writer = None
            await asyncio.sleep(0.1)

    def _carry_on(self) -> None:
        unanswered = [request for request, _ in self._questions.values()]
        for order in self._orders.values():
            if order.failed_at and self._manual == 2 and now() < order.failed_at + REVIVAL:
                self._question("cancel", order=order.name)
            recalled_until = (order.failed_at or 0) + order.terms["deadline_ms"] * MS
            if order.failed_at and self._manual >= 3 and now() < recalled_until:
                failure = {"outcome": "failed", "reason": order.reason}
                self._send("verdict", order=order.name, peer=order.peer, **failure)
        for order in self._orders.values():
            unrecorded = order.verdict and not order.recorded
            # No run lasts for a retention time, so a `void`'s `more` adds nothing.
            may_be_voided = self._manual >= 4 and order.through and not order.fulfilled
            if order.request and not order.acknowledged and not order.ended:
                self._send("order", **order.request)
            elif not order.ended or unrecorded or may_be_voided:
                self._resume(order)
                if unrecorded:
                    self._send_verdict(order)
        for request in unanswered:
            self._send(**request)

    def _resume(self, order: RawOrder) -> None:
        cursor = {"through": order.through, "lost": order.lost, "send_from": order.through}
        if order.settled:
            cursor["settled"] = order.settled
        if order.request and self._manual > 1:
            cursor["deadline"] = order.deadline
        if order.last_seen and self._manual >= 3:
            cursor["last_seen"] = order.last_seen
        self._send("resume", order=order.name, peer=order.peer, **cursor)

    def _send(self, kind: str, **fields) -> None:
        if self._writer and not self._writer.is_closing():
            self._writer.write(json.dumps({"type": kind, "now": now(), **fields}).encode() + b"\n")

    def _question(self, kind: str, **fields) -> tuple[int, asyncio.Future]:
        ref, answer = next(self._refs), asyncio.get_running_loop().create_future()
        self._questions[ref] = {"kind": kind, "ref": ref, **fields}, answer
        self._send(kind, ref=ref, **fields)
        return ref, answer

    async def _ask(self, kind: str, **fields) -> dict | None:
        ref, answer = self._question(kind, **fields)
        await asyncio.wait([answer], timeout=QUESTION_TIMEOUT_S)
        self._questions.pop(ref, None)
        return answer.result() if answer.done() and answer.result()["type"] != "error" else None

    async def _on_event(self, event: dict) -> None:
        kind, order = event["type"], self._orders.get(event.get("order"))
        if kind == "error":
            asked = self._questions.get(event.get("ref"), [None])[0]
            holds = event["code"] == "busy"
            self.record.observe("0.3 only documented errors", holds, (event, asked))
        if event.get("ref") is not None:
            if question := self._questions.pop(event["ref"], None):
                question[1].set_result(event)
        elif kind == "ping":
            self._send("pong")
        elif kind == "welcome":
            self._settles = self._manual >= 4 and event.get("settles", False)
        elif kind == "doubt":
            self._on_doubt(event)
        elif kind == "incoming" and not order:
            self._on_incoming(event)
            await self.record.sync()
        elif order and kind == "measured_pairs":
            await self._on_measured_pairs(order, event)
        elif order and kind.endswith("_pairs"):
            await self._on_pairs(order, event)
        elif order:
            self._on_news(order, event)
        if event.get("doubted") and event.get("ref") is None and event["order"] in self._orders:
            self._orders[event["order"]].doubted = True

    def _on_incoming(self, event: dict) -> None:
        name = event["order"]
        terms = {"together": False, "hold_ms": 0, "confidence": 0.95} | event["terms"]
        bases = [[b.get("theta", 0), b.get("phi", 0), b.get("weight", 1)] for b in event["bases"]]
        start = {"through": event.get("position", 0), "lost": event.get("lost", [])}
        start["settled"] = event.get("settled", 0) if self._settles else 0
        self._orders[name] = RawOrder(name, event["peer"], terms, bases, acknowledged=True, **start)
        self.known.append(name)
        self.record.write("incoming", order=name, terms=terms)
        self.record.write("bases", order=name, bases=bases)

    def _on_news(self, order: RawOrder, event: dict) -> None:
        match event:
            case {"type": "acknowledged"} if not order.acknowledged and not order.ended:
                order.acknowledged = True
                self._answer(order, "acknowledged", chance=event["chance"])
            case {"type": "refused"} if not order.acknowledged and not order.ended:
                order.ended = True
                quote = event["quote"]
                retry_ms, offers = quote.get("retry_after_ms"), len(quote.get("counter_offers", ()))
                reason = quote["reason"]
                advice = {"retry_ms": retry_ms, "offers": offers, "cause": quote.get("cause")}
                self._answer(order, "refused", reason=reason, **advice)
                if reason == "link_down" or event.get("needs_verdict"):
                    self._give_verdict(order, "failed", reason)
            case {"type": "refused"}:
                self._decide(order, event["quote"]["reason"])
            case {"type": "void"}:
                voids = _voids(event["lost"], event.get("in_doubt", []))
                self.record.write("void", order=order.name, **voids)
                ends = (run["position"] + run["count"] for run in event["lost"])
                order.void_saved = max([order.void_saved, *ends])  # an `ack` follows a sync
                if self._settles:
                    order.settle(event.get("settled", 0))
                if order.terms["mode"] == "keep" and event["lost"]:
                    self._decide(order, "handover_missed")
            case {"type": "complete"} if order.through >= event["through"]:
                self._decide(order, None)
            case {"type": "recorded"}:
                if order.was_in_doubt and not order.recorded:
                    self._resume(order)
                order.recorded = True
            case {"type": "status", "reason": "in_doubt"} if order.request:
                order.was_in_doubt = True
                self._decide(order, "history_lost")
            case {"type": "status", "state": "running"} if order.recorded and self._manual >= 4:
                order.recorded = False
                self._send_verdict(order)
            case {"type": "ended"} | {"type": "status", "state": "failed"} if order.request:
                self._decide(order, event.get("reason"))
            case {"type": "status", "state": "unknown"} if order.request:
                self._decide(order, "history_lost")
            case (
                {"type": "ended"} | {"type": "status", "state": "unknown"} | {"reason": "in_doubt"}
            ):
                order.ended = True
                state = "unconfirmed" if event["state"] == "unknown" else event["state"]
                order.fulfilled = state == "fulfilled"
                order.failed_at = now() if state == "failed" else None
                order.reason = event.get("reason")
                self.record.write(
                    "outcome", order=order.name, state=state, reason=event.get("reason")
                )

    def _answer(self, order: RawOrder, state: str, **fields) -> None:
        if state != "refused":
            self.known.append(order.name)
        submitted = order.request["submitted"]
        self.record.write("answer", order=order.name, submitted=submitted, state=state, **fields)

    def _decide(self, order: RawOrder, reason: str | None) -> None:
        """The holder's one verdict. No reason means fulfilled."""
        if order.ended or not order.request:
            return
        order.ended = True
        reason = "deadline" if now() > order.deadline else reason
        state = "failed" if reason else "fulfilled"
        order.fulfilled = not reason
        says_unanswered = self._manual >= 4 and not order.acknowledged
        if not order.acknowledged:
            self._answer(order, "unanswered", reason=reason, tells_node=says_unanswered)
        self.record.write("outcome", order=order.name, state=state, reason=reason)
        self._give_verdict(order, state, reason, says_unanswered)

    def _give_verdict(
        self, order: RawOrder, state: str, reason: str | None, says_unanswered: bool = False
    ) -> None:
        order.verdict = {
            "order": order.name,
            "peer": order.peer,
            "outcome": state,
            "reason": reason,
        }
        if says_unanswered:
            order.verdict["submitted"] = order.request["submitted"]
        self._send_verdict(order)

    async def _on_measured_pairs(self, order: RawOrder, event: dict) -> None:
        for end in range(SLICE, len(event["seqs"]), SLICE):
            self._report(order, event, end)
            await asyncio.sleep(0)
        await self._on_pairs(order, event)

    async def _on_pairs(self, order: RawOrder, event: dict) -> None:
        pairs = self._report(order, event, len(event["seqs"]))
        ack = {"through": order.through, "lost": order.lost}
        if order.terms["mode"] == "measure":
            await self.record.sync()
            if self._settles:
                ack |= {"settled": order.settled, "void_saved": order.void_saved}
        self._send("ack", order=order.name, **ack)
        if pairs and order.terms["mode"] == "keep":
            if pairs[0]["lost"]:
                self._decide(order, "handover_missed")
            else:
                ids = [pair["id"] for pair in pairs]
                self.record.write(
                    "returned", order=order.name, asked=pairs[0]["delivered"], ids=ids
                )
                self.spawn(self._measure(order, ids))

    def _report(self, order: RawOrder, event: dict, end: int) -> list[dict]:
        """Writes down those of the line's first `end` pairs that are new."""
        at, kind = now(), event["type"]
        lost = kind == "lost_pairs" or not order.acknowledged
        lost |= kind == "stored_pairs" and (order.ended or at >= event["deliver_by"])
        pairs = []
        for i in range(max(0, order.through - event["position"]), end):
            pair_id, position = f"{event['prefix']}{event['seqs'][i]:012x}", event["position"] + i
            pair = {"id": pair_id, "order": order.name, "position": position}
            pair |= {"bell": event["bells"][i], "lost": lost}
            if lost:
                pair["in_doubt"] = event.get("in_doubt", False)
                order.lose(position, pair_id)
            elif kind == "stored_pairs":
                decay = math.exp(-(at - event["born"][i]) / (event["decay_ms"] * MS))
                when_new = event["fidelities"][i] if event.get("fidelities") else event["fidelity"]
                pair |= {"delivered": at, "bound": 0.25 + (when_new - 0.25) * decay}
            else:
                pair |= {"basis": order.bases[event["bases"][i]][:2], "bit": event["outcomes"][i]}
            pairs.append(pair)
        if pairs:
            order.through = pairs[-1]["position"] + 1
            if order.doubted:
                order.last_seen = [pairs[-1]["position"], pairs[-1]["id"]]
            self.record.write("pairs", order=order.name, pairs=pairs)
        return pairs

    async def _measure(self, order: RawOrder, ids: list[str]) -> None:
        axes = [load.shared_basis(pair_id) for pair_id in ids]
        actions = [
            {"type": "measure", "pair": pair_id, "basis": basis}
            for pair_id, basis in zip(ids, _wire_bases(axes), strict=True)
        ]
        if answer := await self._ask("operate", actions=actions):
            results = list(zip(ids, axes, answer["results"], strict=True))
            self.record.write("qubits", order=order.name, results=results)


def _wire_bases(rows: list[list[float]]) -> list[dict]:
    return [dict(zip(["theta", "phi", "weight"], row, strict=False)) for row in rows]


def _spans(runs: list[dict]) -> list[list[int]]:
    return [[run["position"], run["count"]] for run in runs]


def _voids(runs: list[dict], in_doubt: list[dict]) -> dict:
    keys = "position", "count", "first_pair", "last_pair"
    sure = [[run[key] for key in keys] for run in runs if run not in in_doubt]
    return {"void": _spans(runs), "sure": sure}

"""An application that uses the Python client, as docs/client.md describes it."""

import asyncio
import contextlib
import math
from pathlib import Path

import msgspec

import entlink

from . import load
from .application import Application
from .record import now

CANCELLED, READ_LATE, RETRIED, NEVER_RELEASED = 0.05, 0.03, 0.05, 0.05  # shares of orders
OWN_IDS = 0.2


class LibraryApplication(Application):
    whims = True  # whether it cancels and dawdles at random
    auto_ack = True

    async def connect(self, credential: Path) -> None:
        self._open: set[str] = set()
        self._streams: dict[str, object] = {}
        self._written: dict[str, int] = {}  # for each order, the end of the pairs on record
        self._takes_voids = self.life % 2  # the manual's two ways to keep them, in turn
        self._last_tickets: dict[str, int] = {}  # by the lanes of this connection
        self._client = await _connect(credential, on_event=self._on_event)
        self.record.write("session", session=self._client.session.client_id)

    async def start(self) -> None:
        credential = self.layout.credential(self.node, self.app)
        await self.connect(credential)
        self._second_client = await _connect(credential)
        await self._resume_streams()
        bases = as_bases(load.bases(self.rng))
        await persist(lambda: self._client.accept(f"*/{self.app}", bases=bases))
        self.spawn(self._receive())

    def open_orders(self) -> int:
        return len(self._open)

    def cancel_streams(self) -> None:
        for name, order in list(self._streams.items()):
            if name.startswith(f"{self.node}/"):
                self.spawn(self._cancel(order))

    async def look_up(self, name: str) -> dict | None:
        try:
            status = await self._client.look_up(name)
        except (entlink.NodeUnreachable, entlink.NodeBusy):
            return None
        said = {"state": status.state, "reason": status.reason}
        said |= {"committed": status.committed, "refused": bool(status.refusal)}
        said |= _voids(status.void, lambda run: run in status.void_in_doubt)
        said |= {"lost": _spans(status.lost), "acknowledged": status.acknowledged}
        return said | {"settled": status.settled, "settled_lost": status.settled_lost}

    def new_id(self, count: int, peer: str, terms: dict) -> str | None:
        """A durable record must be synced before the order leaves, so it needs the name first."""
        is_own = self.is_durable or self.app == load.HEIR or self.rng.random() < OWN_IDS
        return super().new_id(count, peer, terms) if is_own else None

    def _record_next_order(self, answer: dict, **submit) -> None:
        """Its name goes on record once the library has made it up, and before its line is sent."""
        session = self._client.session

        def place(*arguments, **options):
            del session.place
            answer["order"] = name = (order := session.place(*arguments, **options)).name
            self.record.write("submit", t=answer["submitted"], order=name, **submit)
            if name.count("~") == 2:
                lane, _, number = name.rpartition(".")
                self._last_tickets[lane] = int(number)
            return order

        session.place = place

    async def place(
        self, order_id: str | None, peer: str, terms: dict, *, is_offer: bool = False
    ) -> None:
        bases = load.bases(self.rng)
        name = order_id and await self.submit(order_id, peer, terms, bases)
        answer = {"order": name, "submitted": now()}
        if not order_id:
            self._record_next_order(answer, peer=peer, terms=terms, bases=bases)
        try:
            order = await self._create(self._client, order_id, peer, terms, bases)
        except entlink.Refused as refusal:
            quote = refusal.quote
            answer |= {"retry_ms": quote.retry_after_ms, "offers": len(quote.counter_offers)}
            answer |= {"chance": quote.chance, "cause": quote.cause}
            self.record.write("answer", **answer, state="refused", reason=refusal.reason)
            if self.rng.random() < CANCELLED:
                self.spawn(self._cancel_refused(answer["order"]))
            if refusal.quote.counter_offers and self.app == "sensor":
                offer = msgspec.to_builtins(refusal.quote.counter_offers[0].terms)
                if offer["deadline_ms"] <= 3000 and not is_offer:
                    await self.place(order_id and f"{order_id}.offer", peer, offer, is_offer=True)
            return
        except entlink.Unanswered as error:
            self.record.write("answer", **answer, state="unanswered", reason=error.reason)
            self.known.append(answer["order"])
            return
        self.record.write("answer", **answer, state="acknowledged", chance=order.chance)
        if self.rng.random() < RETRIED:
            self.spawn(self._retry(order.name, order.name.rpartition("/")[2], peer, terms, bases))
        await self._read(order)

    def _create(self, client, order_id: str | None, peer: str, terms: dict, bases: list):
        options = {key: value for key, value in terms.items() if key != "mode"} | {"id": order_id}
        if terms["mode"] == "keep":
            return client.create_keep(peer, self.app, **options)
        del options["together"], options["hold_ms"]
        return client.create_measure(peer, self.app, bases=as_bases(bases), **options)

    async def _cancel_refused(self, name: str) -> None:
        with contextlib.suppress(entlink.NodeUnreachable, entlink.NodeBusy):
            try:
                await self._client.cancel(name)
            except entlink.InvalidRequest as error:
                self.record.observe("6.7 cancel", False, (name, error))
            else:
                self.record.observe("6.7 cancel", True, name)

    async def _retry(self, name: str, *order) -> None:
        """Another client of this application repeats an acknowledged ID."""
        await asyncio.sleep(self.rng.choice([0, 0.02, 1, 3]))
        try:
            again = await self._create(self._second_client, *order)
        except entlink.HeldElsewhere as error:
            self.record.write("retry", order=name, placed=False)
            status = error.status
            self.record.write("lookup", order=name, state=status.state, reason=status.reason)
        except (entlink.Refused, entlink.Unanswered, entlink.NodeUnreachable, entlink.NodeBusy):
            self.record.write("retry", order=name, placed=False)
        else:
            self.record.write("retry", order=name, placed=not again.resumed)
            again.cancel()

    async def _resume_streams(self) -> None:
        cursors = {e["order"]: e["cursor"] for e in self.past if e["kind"] == "cursor"}
        ended = {e["order"] for e in self.past if e["kind"] == "outcome"}
        for name in sorted(cursors.keys() - ended):
            cursor = msgspec.json.decode(cursors[name], type=entlink.Cursor)
            self.record.write("resumed", order=name, cursor=cursor.through)
            with contextlib.suppress(entlink.HeldElsewhere):
                order = await persist(lambda cursor=cursor: self._client.resume(cursor))
                self.spawn(self._read(order))

    async def _receive(self) -> None:
        while True:
            self.spawn(self._read_incoming(await self._client.receive(auto_ack=self.auto_ack)))

    async def _read_incoming(self, order) -> None:
        await self.record.sync()  # the order is on record before any pair is taken
        await self._read(order)

    async def _read(self, order) -> None:
        self.known.append(order.name)
        if not _has_terms(order):
            outcome = await order.outcome()
            holds = (outcome.state, outcome.reason) == ("unconfirmed", "history_lost")
            return self.record.observe("0.3 only documented errors", holds, (order.name, outcome))
        self._open.add(order.name)
        if self.whims and self.app not in load.CONTESTANTS and self.rng.random() < CANCELLED:
            delay_s = self.rng.random() * min(order.terms.deadline_ms / 4000, 1)
            self.spawn(self._cancel(order, delay_s))
        try:
            if order.terms.mode == "keep":
                await self._read_stored(order)
            else:
                await self._read_stream(order)
            outcome = await order.outcome()
            self.record.write("awaited", order=order.name, state=outcome.state)
            if order.terms.mode == "measure":
                self._save_voids(order, order.void)
                if self.layout.nodes[self.node].get("standby"):
                    self.spawn(self._acknowledge_late(order))
        finally:
            self._open.discard(order.name)
            self._streams.pop(order.name, None)

    async def _read_stream(self, order) -> None:
        self._streams[order.name] = order
        bases = [[basis.theta, basis.phi, basis.weight] for basis in order.bases]
        self.record.write("bases", order=order.name, bases=bases)
        slow = self.whims and self.rng.random() < 0.1
        if slow:
            self.record.write("dawdled", order=order.name)
        await self._save_cursor(order)
        async for block in self._blocks(order):
            while self._written.get(order.name, 0) < block.end:  # its event may come just after it
                await asyncio.sleep(0)
            await self._save_cursor(order)
            if not self.auto_ack:
                self.spawn(self._acknowledge(order, block.end))
            if slow and now() < self.until:  # later, it must catch up before the run ends
                await asyncio.sleep(0.1)

    async def _blocks(self, order):
        start = order.cursor
        self.record.write("reading", order=order.name, position=start.through, period=start.period)
        async for block in order:
            place = {"position": block.position, "end": block.end}
            self.record.write(
                "read", order=order.name, period=getattr(block, "period", None), **place
            )
            yield block

    async def _acknowledge(self, order, through: int) -> None:
        await asyncio.sleep(self.rng.random() * 0.2)
        order.acknowledge(through)

    async def _acknowledge_late(self, order) -> None:
        """No node moves while it has pairs that came after the outcome, and are not saved."""
        await asyncio.sleep(0.5)
        if (end := self._written.get(order.name, 0)) > order.cursor.through:
            await self.record.sync()
            order.acknowledge(end)

    async def _save_cursor(self, order) -> None:
        if self._takes_voids:
            self._save_voids(order, order.take_void(forget=True))
        cursor = msgspec.json.encode(order.cursor).decode()
        self.record.write("cursor", order=order.name, cursor=cursor, takes=self._takes_voids)
        await self.record.sync()  # asking for the next block acknowledges this one

    def _save_voids(self, order, runs) -> None:
        """What a program with no `on_event` would have."""
        if runs:
            self.record.write("saved", order=order.name, **_voids(runs, order.is_in_doubt))

    async def _read_stored(self, order) -> None:
        if self.app == "sensor" and self.rng.random() < READ_LATE:
            self.record.write("dawdled", order=order.name)
            await asyncio.sleep(self.rng.random() * 0.3)
        asked = now()
        async for block in self._blocks(order):
            if not block.lost:
                self.record.write("returned", order=order.name, asked=asked, ids=list(block.ids))
                self.spawn(self._use(order, block))
            if order.terms.periods:
                await asyncio.sleep(0.25 if self.rng.random() < READ_LATE else 0)
                await self._save_cursor(order)
            asked = now()

    async def _use(self, order, block) -> None:
        """Measure in the shared basis; for X, the requester rotates and measures Z instead."""
        if self.rng.random() < NEVER_RELEASED:
            return
        await asyncio.sleep(order.terms.hold_ms / 1000 * self.rng.choice([0, 0.8]))
        pairs, axes = list(block), [load.shared_basis(pair_id) for pair_id in block.ids]
        turn = [axis == load.X and order.name.startswith(f"{self.node}/") for axis in axes]
        used = [load.Z if turned else axis for turned, axis in zip(turn, axes, strict=True)]
        with contextlib.suppress(entlink.NodeUnreachable, entlink.NodeBusy):
            if turned := [pair for pair, turned in zip(pairs, turn, strict=True) if turned]:
                await self._client.rotate(turned, "y", -math.pi / 2)
            bits = await self._client.measure(pairs, as_bases(used))
            results = list(zip(block.ids, axes, bits, strict=True))
            self.record.write("qubits", order=order.name, results=results)

    async def _cancel(self, order, delay_s: float = 0) -> None:
        await asyncio.sleep(delay_s)
        if order.name in self._open:
            await self.note_cancel(order.name)
            order.cancel()

    async def cancel_by_name(self, name: str, delay_s: float = 0) -> None:
        await asyncio.sleep(delay_s)
        await self.note_cancel(name)
        with contextlib.suppress(entlink.NodeUnreachable, entlink.NodeBusy, entlink.InvalidRequest):
            await self._client.cancel(name)
            await self.note_status(name, after_cancel=True)

    def _on_event(self, event) -> None:
        match type(event).__name__:
            case "OrderIncoming":
                terms = msgspec.to_builtins(event.order.terms)
                self.record.write(
                    "incoming", order=event.order.name, terms=terms, position=event.position
                )
            case "OrderResumed":
                self.record.write("took_over", order=event.order.name, position=event.position)
            case "OrderDetached":
                self.record.write("detached", order=event.order.name)
            case "Connected":
                self.record.write("connected")
            case "Disconnected":  # The lanes have ended, so their next tickets stay unused.
                self.record.write("disconnected")
                self.known += (f"{lane}.{last + 1}" for lane, last in self._last_tickets.items())
                self._last_tickets.clear()
            case "TicketsInDoubt":
                self.record.write("notice", peer=event.peer, orders=event.orders)
            case "PairsReported":
                self.record.write("pairs", order=event.order.name, pairs=_describe(event.block))
                self._written[event.order.name] = event.block.end
            case "PairsVoided":
                voids = _voids([event.run], lambda _: event.in_doubt)
                self.record.write("void", order=event.order.name, **voids)
            case "OrderEnded":
                state, reason = event.outcome.state, event.outcome.reason
                state = "unconfirmed" if state == "unknown" else state  # judged as strictly
                self.record.write("outcome", order=event.order.name, state=state, reason=reason)
            case "OrderUnanswered":  # the end of that request
                name, reason = event.order.name, event.reason
                self.record.write(
                    "outcome", order=name, state="failed", reason=reason, unanswered=True
                )


def _has_terms(order) -> bool:
    """One that was resumed after both disks had lost it has only an outcome."""
    with contextlib.suppress(entlink.InvalidRequest):
        return bool(order.terms)
    return False


def _describe(block) -> list[dict]:
    pairs = []
    for i, (pair_id, bell) in enumerate(zip(block.ids, block.bells, strict=True)):
        pair = {"id": pair_id, "order": block.order, "position": block.position + i}
        pair |= {"bell": int(bell), "lost": block.lost}
        if block.lost:
            pair["in_doubt"] = block.in_doubt
        elif hasattr(block, "fidelities"):
            pair |= {"delivered": block.at_ns, "bound": block.fidelities[i]}
        else:
            basis = block.basis_set[block.bases[i]]
            pair |= {"basis": [basis.theta, basis.phi], "bit": block.outcomes[i]}
        pairs.append(pair)
    return pairs


def _spans(runs) -> list[list[int]]:
    return [[run.position, run.count] for run in runs]


def _voids(runs, is_in_doubt) -> dict:
    sure = [msgspec.structs.astuple(run) for run in runs if not is_in_doubt(run)]
    return {"void": _spans(runs), "sure": sure}


def as_bases(rows: list[list[float]]) -> list:
    return [entlink.Basis(*row) for row in rows]


async def _connect(credential, **options):
    return await persist(lambda: entlink.AsyncClient(str(credential), **options).connect())


async def persist(call):
    while True:
        try:
            return await call()
        except entlink.NodeUnreachable:
            await asyncio.sleep(0.1)

"""Applications whose orders pass between clients, and the operator who watches them.

Each life of `heir` repeats or resumes what earlier lives left open. A *twin*, which is a second
client in its process, repeats its orders while it runs. A *second* process can receive beside it.
SIGTERM closes its clients, and SIGHUP closes them with `detach`. The next life hands in what
`close` has returned.
"""

import asyncio
import json
import os
import signal

import msgspec

import entlink

from . import load
from .library_app import LibraryApplication, as_bases, persist
from .record import now
from .waits import watch_own_loop

TRY_AGAIN = ("link_down", "catching_up", "NodeUnreachable", "NodeBusy", "HeldElsewhere")
RECENT = 80


class HeirApplication(LibraryApplication):
    async def start(self) -> None:
        self.auto_ack = self.rng.random() < 0.5
        self._first: tuple | None = None
        self._twin = None
        credential = self.layout.credential(self.node, self.app)
        relayed = self.layout.relayed_credential(self.node)
        await self.connect(credential if self.role else relayed)
        await self._hand_in()
        if self.role == "twin":
            return
        if not self.role:
            self._twin = HeirApplication(*self.arguments, role="twin")
            await self._twin.start()
            self._twin.spawn(watch_own_loop(self._twin.record))
            await self._carry_on_all()
        for number, detach in ((signal.SIGTERM, False), (signal.SIGHUP, True)):
            asyncio.get_running_loop().add_signal_handler(number, self._on_signal, detach)
        await self._accept()
        self.spawn(self._receive())

    async def finish(self) -> None:
        await super().finish()
        if self._twin:
            await self._twin.finish()

    def _on_signal(self, detach: bool) -> None:
        async def close() -> None:
            both = [app for app in (self, self._twin) if app]
            for app in both:
                app.is_closing = True
                app.record.write("closing", detach=detach)
            await asyncio.gather(*(app._close(detach) for app in both))
            os._exit(0)

        self.spawn(close())

    async def _close(self, detach: bool) -> None:
        for report in await self._client.close(detach=detach):
            saved = msgspec.json.encode(report).decode()
            self.record.write("unrecorded", order=report.order, saved=saved)
        self.record.write("closed")

    async def _hand_in(self) -> None:
        done = {entry["saved"] for entry in self.past if entry["kind"] == "handed_in"}
        reports = {
            entry["saved"]: msgspec.json.decode(entry["saved"], type=entlink.Unrecorded)
            for entry in self.past
            if entry["kind"] == "unrecorded" and entry["saved"] not in done
        }
        left = await self._client.hand_in(reports.values()) if reports else []
        for saved, report in reports.items():
            if report not in left:
                through = report.ack.through if report.ack else 0
                self.record.write("handed_in", order=report.order, saved=saved, through=through)

    async def _accept(self) -> None:
        bases = as_bases(load.HEIR_BASES)
        await persist(lambda: self._client.accept(f"*/{self.app}", bases=bases))

    async def _read_incoming(self, order) -> None:
        if self.rng.random() < 0.1:
            self.spawn(self._accept())
        if self.rng.random() < 0.02:
            self.spawn(self.cancel_by_name(order.name, self.rng.random() * 0.2))
        await super()._read_incoming(order)

    async def place(self, order_id: str, peer: str, terms: dict) -> None:
        name = await self.submit(order_id, peer, terms, load.HEIR_BASES)
        if isinstance(order := await self._order("new", name, peer, terms), str):
            return
        soon, draw = self.rng.random() * self.rng.choice([0.01, 0.2, 1]), self.rng.random()
        if draw < 0.03:
            self.spawn(self.cancel_by_name(name, soon))
        elif draw < 0.13:
            self._twin.spawn(self._twin.repeat("repeat", name, peer, terms, soon))
        await self._read(order)
        draw, self._first = self.rng.random(), self._first or (name, peer, terms)
        if draw < 0.03:
            await self.repeat("again", *(self._first if draw < 0.005 else (name, peer, terms)))
        elif draw < 0.08:
            peer = self.rng.choice(list(self.layout.peers(self.node)))
            await self._twin.repeat("other terms", name, peer, terms | {"min_fidelity": 0.65})

    async def repeat(self, how: str, name: str, peer: str, terms: dict, delay_s: float = 0) -> None:
        await asyncio.sleep(delay_s)
        if not isinstance(order := await self._order(how, name, peer, terms), str):
            await self._read(order)

    def _order(self, how: str, name: str, peer: str, terms: dict):
        options = {"id": name.rpartition("/")[2], "auto_ack": self.auto_ack}
        options["bases"] = as_bases(load.HEIR_BASES)
        placing = self._client.create(
            peer, self.app, msgspec.convert(terms, entlink.Terms), **options
        )
        return self._call(how, name, placing)

    async def _call(self, how: str, name: str, call):
        """Returns the order, or else the refusal's reason or the error's name."""
        asked = now()
        self.record.write("call", order=name, how=how, asked=asked)
        try:
            order = await call
            result, reason = "resumed" if order.resumed else "acknowledged", None
        except entlink.EntlinkError as error:
            result, reason = type(error).__name__, getattr(error, "reason", None)
            order = reason if result == "Refused" else result
        self.record.write("reply", order=name, how=how, asked=asked, result=result, reason=reason)
        state = result.lower()
        if state == "acknowledged" or (how == "new" and state in ("refused", "unanswered")):
            self.record.write("answer", order=name, submitted=asked, state=state, reason=reason)
        return order

    async def _carry_on_all(self) -> None:
        """Takes up the orders of which earlier lives had no outcome."""
        began = {e["order"]: e for e in self.past if e["kind"] in ("submit", "incoming")}
        cursors = {e["order"]: e["cursor"] for e in self.past if e["kind"] == "cursor"}
        for entry in self.past:
            if entry["kind"] == "given_up" or (
                entry["kind"] in ("awaited", "answer")
                and entry["state"] not in ("unconfirmed", "acknowledged")
            ):
                began.pop(entry["order"], None)
        resumes_incoming = self.rng.random() < 0.6
        for name, entry in began.items():
            saved = cursors.get(name)
            cursor = saved and msgspec.json.decode(saved, type=entlink.Cursor)
            if entry["kind"] == "submit":
                self.known.append(name)
                self.spawn(self._carry_on(name, entry["peer"], entry["terms"], cursor))
            elif (
                cursor
                and resumes_incoming
                and not isinstance(o := await self._resume(name, cursor), str)
            ):
                self.spawn(self._read(o))

    def _resume(self, name: str, cursor):
        return self._call("resume", name, self._client.resume(cursor, auto_ack=self.auto_ack))

    async def _carry_on(self, name: str, peer: str, terms: dict, cursor) -> None:
        while True:
            if cursor and self.rng.random() < 0.5:
                order = await self._resume(name, cursor)
            else:
                order = await self._order("repeat", name, peer, terms)
            if not isinstance(order, str):
                return await self._read(order)
            if order not in TRY_AGAIN:
                return None if self.is_closing else self.record.write("given_up", order=name)
            await asyncio.sleep(0.3)


class OperatorApplication(LibraryApplication):
    """Looks up the heirs' recent orders at its node, and cancels a few."""

    async def start(self) -> None:
        self._read_to: dict[str, int] = {}
        await self.connect(self.layout.credential(self.node, self.app))
        self.spawn(self._watch())

    async def _watch(self) -> None:
        while True:
            self._find_orders()
            if (recent := self.known[-RECENT:]) and now() < self.until:
                if self.rng.random() < 0.02:
                    self.spawn(self.cancel_by_name(self.rng.choice(recent[-5:])))
                await asyncio.gather(*map(self.note_status, self.rng.choices(recent, k=4)))
            await asyncio.sleep(0.05)

    def _find_orders(self) -> None:
        for path in self.records.glob(f"*.{load.HEIR}.*.jsonl"):
            with path.open("rb") as file:
                file.seek(self._read_to.get(path.name, 0))
                lines = file.read().rpartition(b"\n")[0]
            self._read_to[path.name] = self._read_to.get(path.name, 0) + len(lines)
            for submit in (json.loads(x) for x in lines.splitlines() if b'"kind":"submit"' in x):
                if self.node in (submit["order"].partition("/")[0], submit["peer"]):
                    self.known.append(submit["order"])

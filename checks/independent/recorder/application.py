"""One life of an application: its schedule, whichever client it speaks through."""

import asyncio
import traceback
from abc import ABC, abstractmethod
from pathlib import Path
from random import Random

from . import load
from .network import Layout
from .record import Record, now, read_earlier
from .waits import skip_full_collections, watch_own_loop

SECOND = 1_000_000_000
SETTLE_S = 5  # after the load: stored orders end, and reports cross the link
PATIENCE_S = 20  # for the last outcomes and look-ups
LOOK_UPS_AT_ONCE = 16  # A node asks the store about each name that it does not know.


class Application(ABC):
    def __init__(
        self,
        layout: Layout,
        node: str,
        app: str,
        records: Path,
        seed: int,
        until: int,
        durable: bool,
        role: str = "",
    ):
        """One with a `role` runs beside the application's main process, and places no orders."""
        stem = f"{node}.{app}-{role}" if role else f"{node}.{app}"
        earlier = read_earlier(records, stem)
        self.arguments = layout, node, app, records, seed, until, durable
        self.records, self.role, self.is_closing = records, role, False
        self.is_durable = durable
        self.layout, self.node, self.app, self.until = layout, node, app, until
        self.life = len(earlier)
        self.past = [entry for life in earlier for entry in life]
        self.rng = Random(f"{seed}/{node}/{app}{role}/{self.life}")
        self.known = [e["order"] for e in self.past if e["kind"] in ("answer", "incoming")]
        self.record = Record(
            records,
            f"{stem}.{self.life:03}",
            durable,
            role="application",
            node=node,
            app=app,
            calibrations={name: link["calibration"] for name, link in layout.links.items()},
        )
        self._tasks: set[asyncio.Task] = set()

    @abstractmethod
    async def start(self) -> None:
        """Connect, pick up what an earlier life left open, and accept orders."""

    @abstractmethod
    async def place(self, order_id: str | None, peer: str, terms: dict) -> None:
        """Without an ID, the client makes one up."""

    @abstractmethod
    async def look_up(self, name: str) -> dict | None:
        """The state, reason, runs and settlement, or None if the node did not answer."""

    @abstractmethod
    def open_orders(self) -> int: ...

    @abstractmethod
    def cancel_streams(self) -> None: ...

    def new_id(self, count: int, peer: str, terms: dict) -> str | None:
        return f"{self.life}-{count}"

    async def live(self) -> None:
        self.spawn(watch_own_loop(self.record))
        await self.start()
        skip_full_collections()
        await self._place_orders()
        await asyncio.sleep(1)
        self.cancel_streams()
        await asyncio.sleep(SETTLE_S - 1)
        await self.finish()

    async def finish(self) -> None:
        give_up = now() + PATIENCE_S * SECOND
        while self.open_orders() and now() < give_up:
            await asyncio.sleep(0.1)
        names = list(dict.fromkeys(self.known))
        for first in range(0, len(names), LOOK_UPS_AT_ONCE):
            some = names[first : first + LOOK_UPS_AT_ONCE]
            if not all(await asyncio.gather(*(self._final_look_up(n, give_up) for n in some))):
                self.record.observe("0.2 nothing crashes", False, f"{self.node} does not answer")
                break
        self.record.write("finished")

    def spawn(self, coroutine) -> None:
        task = asyncio.create_task(self._guarded(coroutine))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def submit(self, order_id: str, peer: str, terms: dict, bases: list) -> str:
        name = f"{self.node}/{self.app}/{order_id}"
        self.record.write("submit", order=name, peer=peer, terms=terms, bases=bases)
        await self.record.sync()
        return name

    async def note_cancel(self, name: str) -> None:
        self.record.write("cancel", order=name)
        await self.record.sync()

    async def _guarded(self, coroutine) -> None:
        try:
            await coroutine
        except Exception as error:
            holds = self.is_closing and type(error).__name__ == "ClientClosed"
            self.record.observe("0.3 only documented errors", holds, traceback.format_exc()[-390:])

    async def _place_orders(self) -> None:
        first_link = next(iter(self.layout.links))
        peers = self.layout.peers(self.node)
        if self.app in load.CONTESTANTS:
            peers = {peer: peers[peer] for peer in first_link.split(":") if peer != self.node}
        if self.app in load.ORDERS_PER_S:
            peers = {
                p: link for p, link in peers.items() if self.app in load.apps_at(p, first_link)
            }
        per_s = 0 if self.role else load.rate(self.app, self.node, first_link, self.rng)
        weights = [self.rng.choice([1, 4]) for _ in peers]
        count = 0
        while (left_s := (self.until - now()) / SECOND) > 0:
            await asyncio.sleep(min(left_s, self.rng.expovariate(per_s)) if per_s else left_s)
            bursts = self.app == "sensor" and self.rng.random() < 0.02
            burst = max(10, 2 * len(peers)) if bursts else 1
            for peer in self.rng.choices(list(peers), weights, k=burst if per_s else 0):
                count += 1
                terms = load.terms(self.app, peers[peer], self.rng)
                if self.layout.is_tunable and self.app not in (*load.CONTESTANTS, load.HEIR):
                    terms = load.with_time_to_use(terms, self.rng)
                self.spawn(self.place(self.new_id(count, peer, terms), peer, terms))
            if self.known and self.rng.random() < 0.3:
                self.spawn(self.note_status(self.rng.choice(self.known)))

    async def note_status(self, name: str, **more) -> None:
        asked = now()
        if status := await self.look_up(name):
            self.record.write("lookup", order=name, asked=asked, **status, **more)

    async def _final_look_up(self, name: str, give_up: int) -> bool:
        """Returns whether the node answered."""
        while True:
            status = {"asked": now()} | (await self.look_up(name) or {"state": "unanswered"})
            if status["state"] not in ("running", "catching_up", "unanswered") or now() > give_up:
                self.record.write("lookup", order=name, final=True, **status)
                return status["state"] != "unanswered"
            await asyncio.sleep(0.1)

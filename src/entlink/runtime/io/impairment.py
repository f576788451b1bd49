"""Injected network faults. Only the sender applies them, so each datagram is impaired once."""

import heapq
import itertools
import math
from collections.abc import Iterable
from random import Random

from msgspec import Struct

from entlink.model.time import MS, NEVER
from entlink.runtime.faults import EVERYTHING, NETWORK_ACTIONS, UNREACHABLE, Fault, Timeline
from entlink.wire.datagram import Datagram, Route

REORDER_HOLD_NS = (1 * MS, 10 * MS)
"""A reordered datagram is held for a time in this range, so that later ones pass it."""
MAX_HELD = 50_000
"""Past this many, delayed datagrams are lost, as in a full router queue."""


class RouteConditions(Struct, frozen=True):
    """Overlapping faults on one route, combined. Chances are independent and delays add up."""

    loss: float
    duplicate: float
    reorder: float
    delay_ns: int
    only_loses: bool


class Impairment:
    """What one process sends, after the faults in force. `node` is None for a station."""

    def __init__(
        self, faults: Iterable[Fault], start_ns: int, *, node: str | None, rng: Random
    ) -> None:
        self._timeline = Timeline((f for f in faults if f.action in NETWORK_ACTIONS), start_ns)
        self._node = node
        self._rng = rng
        self._active: dict[str, list[Fault]] = {}  # by a name that their routes must have
        self._conditions: dict[Route, RouteConditions] = {}
        self._risk = 0.0
        self.spared = NEVER
        """So many more datagrams pass unharmed, if they are sent before `spared_until`."""
        self._held: list[tuple[int, int, Datagram]] = []
        self._tie_breaker = itertools.count()
        self.wake_at = NEVER
        """When the next held datagram is due."""

    @property
    def spared_until(self) -> int:
        return min(self._timeline.changes_at, self.wake_at)

    def apply(self, datagrams: list[Datagram], now: int) -> list[Datagram]:
        """What to send now: held datagrams that are due, then those of `datagrams` that pass."""
        if now >= self._timeline.changes_at:
            self._follow_timeline(now)
        held = self._held
        if len(datagrams) <= self.spared and not held:
            self.spared -= len(datagrams)
            return datagrams
        out = []
        while held and held[0][0] <= now:
            out.append(heapq.heappop(held)[2])
        for datagram in datagrams:
            if self.spared:
                self.spared -= 1
                out.append(datagram)
                continue
            self._draw_spared()
            conditions = self._conditions.get(datagram[0]) or self._combine(datagram[0])
            if conditions.loss and self._rng.random() * self._risk < conditions.loss:
                continue
            if conditions.only_loses:
                out.append(datagram)
            else:
                self._disturb(datagram, conditions, now, out)
        self.wake_at = held[0][0] if held else NEVER
        return out

    def _follow_timeline(self, now: int) -> None:
        active, self._active = self._timeline.active(now), {}
        for fault in active:
            name = fault.target.strip("*>").replace(">", ":").partition(":")[0]
            self._active.setdefault("" if fault.action == UNREACHABLE else name, []).append(fault)
        self._conditions.clear()
        self._risk = 1 - math.prod([1 - f.value if f.action == "loss" else 0 for f in active])
        self._draw_spared()

    def _draw_spared(self) -> None:
        """No datagram's chance of harm is over `_risk`, so only that share need be looked at."""
        if 0 < self._risk < 1:
            spared = math.log(1 - self._rng.random()) / math.log1p(-self._risk)
            self.spared = int(min(spared, NEVER))
        else:
            self.spared = 0 if self._risk else NEVER

    def _disturb(
        self, datagram: Datagram, conditions: RouteConditions, now: int, out: list[Datagram]
    ) -> None:
        random = self._rng.random
        for _ in range(2 if conditions.duplicate and random() < conditions.duplicate else 1):
            hold_ns = conditions.delay_ns
            if conditions.reorder and random() < conditions.reorder:
                hold_ns += self._rng.randint(*REORDER_HOLD_NS)
            if not hold_ns:
                out.append(datagram)
            elif len(self._held) < MAX_HELD:
                heapq.heappush(self._held, (now + hold_ns, next(self._tie_breaker), datagram))

    def _combine(self, route: Route) -> RouteConditions:
        spared = {"loss": 1.0, "duplicate": 1.0, "reorder": 1.0}
        delay_ms = 0.0
        names = dict.fromkeys(("", self._node or "", *route.nodes, *route.link.split(":")))
        for fault in itertools.chain(*(self._active.get(name, ()) for name in names)):
            if fault.action == UNREACHABLE and fault.target == route.address[0]:
                spared["loss"] = 0.0
            if not (route.classical and self._hits(fault, route)):
                continue
            if fault.action == "cut":
                spared["loss"] = 0.0
            elif fault.action == "delay":
                delay_ms += fault.value
            else:
                spared[fault.action] *= 1 - fault.value
        loss, duplicate, reorder = (1 - chance for chance in spared.values())
        conditions = self._conditions[route] = RouteConditions(
            loss, duplicate, reorder, round(delay_ms * MS), not (duplicate or reorder or delay_ms)
        )
        return conditions

    def _hits(self, fault: Fault, route: Route) -> bool:
        sender, one_way, receiver = fault.target.partition(">")
        if not one_way:
            return fault.target in route.nodes or fault.covers_link(route.link)
        return sender in (EVERYTHING, self._node) and (
            receiver == EVERYTHING or (receiver != self._node and receiver in route.nodes)
        )

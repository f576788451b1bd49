"""Injected network faults. Only the sender applies them, so each datagram is impaired once."""

import heapq
import itertools
from collections.abc import Iterable
from random import Random
from typing import NamedTuple

from entlink.model.time import MS, NEVER
from entlink.runtime.faults import EVERYTHING, NETWORK_ACTIONS, Fault, Timeline
from entlink.wire.datagram import Datagram, Route

REORDER_HOLD_NS = (1 * MS, 10 * MS)
"""A reordered datagram is held for a time in this range, so that later ones pass it."""
MAX_HELD = 50_000
"""Past this many, delayed datagrams are lost, as in a full router queue."""


class Conditions(NamedTuple):
    """Overlapping faults on one route, combined. Chances are independent and delays add up."""

    loss: float
    duplicate: float
    reorder: float
    delay_ns: int


class Impairment:
    """What one process sends, after the faults in force. `node` is None for a station."""

    def __init__(
        self, faults: Iterable[Fault], start_ns: int, *, node: str | None, rng: Random
    ) -> None:
        self._timeline = Timeline((f for f in faults if f.action in NETWORK_ACTIONS), start_ns)
        self._node = node
        self._rng = rng
        self._active: tuple[Fault, ...] = ()
        self._conditions: dict[Route, Conditions] = {}
        self._held: list[tuple[int, int, Datagram]] = []
        self._tie_breaker = itertools.count()
        self.wake_at = NEVER
        """When the next held datagram is due."""

    def apply(self, datagrams: list[Datagram], now: int) -> list[Datagram]:
        """What to send now: held datagrams that are due, then those of `datagrams` that pass."""
        if now >= self._timeline.changes_at:
            self._active = self._timeline.active(now)
            self._conditions.clear()
        held = self._held
        if not self._active and not held:
            return datagrams
        out = []
        while held and held[0][0] <= now:
            out.append(heapq.heappop(held)[2])
        random = self._rng.random
        for datagram in datagrams:
            route = datagram[0]
            loss, duplicate, reorder, delay_ns = self._conditions.get(route) or self._combine(route)
            if loss and random() < loss:
                continue
            for _ in range(2 if duplicate and random() < duplicate else 1):
                hold_ns = delay_ns
                if reorder and random() < reorder:
                    hold_ns += self._rng.randint(*REORDER_HOLD_NS)
                if not hold_ns:
                    out.append(datagram)
                elif len(held) < MAX_HELD:
                    heapq.heappush(held, (now + hold_ns, next(self._tie_breaker), datagram))
        self.wake_at = held[0][0] if held else NEVER
        return out

    def _combine(self, route: Route) -> Conditions:
        spared = {"loss": 1.0, "duplicate": 1.0, "reorder": 1.0}
        delay_ms = 0.0
        for fault in self._active:
            if not (route.classical and self._hits(fault, route)):
                continue
            if fault.action == "cut":
                spared["loss"] = 0.0
            elif fault.action == "delay":
                delay_ms += fault.value
            else:
                spared[fault.action] *= 1 - fault.value
        conditions = self._conditions[route] = Conditions(
            1 - spared["loss"], 1 - spared["duplicate"], 1 - spared["reorder"], round(delay_ms * MS)
        )
        return conditions

    def _hits(self, fault: Fault, route: Route) -> bool:
        sender, one_way, receiver = fault.target.partition(">")
        if not one_way:
            return fault.target in route.nodes or fault.covers_link(route.link)
        return sender in (EVERYTHING, self._node) and (
            receiver == EVERYTHING or (receiver != self._node and receiver in route.nodes)
        )

"""Draws a plot. Its orders are sized for the link, for a window or for a limit."""

import math
from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from entlink.lab.scenario import Link
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.case import Case
from entlink.lab.virtual.search.plots.steps import (
    NEWCOMERS,
    NODES,
    Limit,
    Place,
    Release,
    Reserve,
    Step,
    Upset,
    Wait,
)
from entlink.lab.virtual.search.strikes import log_uniform
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Limits, Terms
from entlink.runtime.setup import DEFAULT_RETENTION_S
from entlink.storage.ledger import CHECKPOINT_BYTES

_KINDS = "measured", "booking", "stored", "set", "hold", "standing", "start", "group"
_APPS = "x", "y", "z"
_FIDELITY, _HOUR_S = 0.8, 3600


def draw_limits_case(seed: int) -> Case:
    rng = Random(f"limits/{seed}")
    qubits = rng.choice((4, 8, 12, 20, 20))
    emitters, rate = rng.choice((1, qubits, qubits)), rng.choice((50, 200, 200, 400))
    link = Link("a", "b", qubits, emitters, 10, 100_000, rate / emitters / 100_000, 0.97, 5000)
    habits = {f"{node}/{app}": Habits() for node in "ab" for app in NODES}
    settings = Timing(), DEFAULT_RETENTION_S, CHECKPOINT_BYTES, False
    plot = tuple(_Author(rng, rate, qubits).plot())
    return Case(seed, (link,), habits, (), (), *settings, plot=plot)


class _Author:
    def __init__(self, rng: Random, rate: float, qubits: int) -> None:
        self._rng, self._rate, self._qubits = rng, rate, qubits
        self._kinds = rng.sample(_KINDS, rng.randint(2, len(_KINDS)))
        self._windows: list[Reserve] = []
        self._newcomers = iter(NEWCOMERS)
        self._shares = dict.fromkeys(_APPS, 1.0)

    def plot(self) -> Iterator[Step]:
        rng = self._rng
        scenes = [self._order, self._order_in_window, self._flood, self._reserve, self._limit]
        scenes += self._newcomer, self._upset, self._release, self._hop
        weights = [each * rng.choice((0.2, 1, 2)) for each in (5, 6, 1.5, 2, 1, 2, 1, 0.7, 0.3)]
        opening = rng.sample((self._limit, self._reserve, self._reserve), rng.randint(0, 3))
        for scene in opening + rng.choices(scenes, weights, k=rng.randint(6, 16)):
            yield from scene()
            yield Wait(round(log_uniform(rng, 0.02, 2), 3))

    def _order(self) -> Iterator[Step]:
        rng = self._rng
        app = rng.choice(_APPS)
        part = rng.choice((1, self._shares[app])) * rng.choice((0.1, 0.3, 0.5, 0.7, 1.2))
        place = self._place(app, part, self._qubits + (rng.random() < 0.1))
        yield replace(place, heeds=rng.random() < 0.7, is_unwelcome=rng.random() < 0.08)

    def _order_in_window(self) -> Iterator[Step]:
        if not self._windows:
            yield from self._reserve()
        rng = self._rng
        weights = [1 if each.in_s < 10 and each.for_s >= _HOUR_S else 0.2 for each in self._windows]
        (window,) = rng.choices(self._windows, weights)
        part = window.pairs_per_s / self._rate * rng.choice((0.1, 0.3, 0.6))
        place = self._place(window.app, part, max(window.qubits, 1))
        times, every_s = rng.choice((1, 1, 3)), round(log_uniform(rng, 0.1, 1), 3)
        yield replace(place, window=window.id, times=times, every_s=every_s, heeds=times == 1)

    def _flood(self) -> Iterator[Step]:
        rng = self._rng
        app = min(rng.sample(_APPS, 2), key=self._shares.__getitem__)
        window = rng.choice(["", *(each.id for each in self._windows if each.app == app)])
        place = self._place(app, self._shares[app] * rng.uniform(0.05, 0.9), self._qubits)
        every_s = round(log_uniform(rng, 0.05, 0.4), 3)
        yield replace(place, window=window, times=rng.randint(5, 40), every_s=every_s)

    def _reserve(self) -> Iterator[Step]:
        rng = self._rng
        app = rng.choice(_APPS)
        part = min(self._shares[app], 0.65) * rng.choice((0.2, 0.3, 0.5, 0.6, 0.95))
        in_s = rng.choice((0, 0, 0, 0, 0, 0, -2400, round(rng.uniform(1, 8), 1), 3000))
        for_s = rng.choice((_HOUR_S, _HOUR_S, _HOUR_S, round(rng.uniform(3, 12), 1) - min(in_s, 0)))
        size = round(part * self._rate, 2), int(part * self._qubits * rng.choice((0.5, 1, 1)))
        self._windows.append(Reserve(app, f"w{len(self._windows)}", *size, in_s, for_s))
        yield self._windows[-1]

    def _hop(self) -> Iterator[Step]:
        """An application reserves a short window for each job."""
        app = min(_APPS, key=self._shares.__getitem__)
        rate = min(self._shares[app], 0.5) * self._rate * 0.99
        for_s = self._rng.choice((0.5, 4))
        terms = Terms("measure", math.ceil(for_s * rate), _FIDELITY, self._rng.choice((4900, 5100)))
        for _ in range(round(self._rng.uniform(12, 32) / for_s)):
            id = f"hop{self._rng.getrandbits(24)}"
            yield from (Reserve(app, id, rate, 0, 0, 5.2), Place(app, terms, id))
            yield from (Wait(round(1.2 * for_s * rate / self._rate, 3)), Release(app, id))

    def _limit(self) -> Iterator[Step]:
        rng = self._rng
        app, share = rng.choice(_APPS), rng.choice((0.05, 0.1, 0.1, 0.25, 0.5, 1, 1))
        limits = Limits(share, rng.choice((math.inf, math.inf, 5000, 60_000, 43_200_000)))
        self._shares[app] = share
        yield Limit(app, None if limits == Limits() else limits)

    def _newcomer(self) -> Iterator[Step]:
        """A link may promise all of the next second, so a newcomer has at least two."""
        part = self._rng.choice((0.03, 0.08, 0.12))
        terms = self._terms(self._rng.choice(_KINDS[:5]), part, max(self._qubits // 8, 1))
        terms = replace(terms, deadline_ms=max(terms.deadline_ms, 2000))
        if app := next(self._newcomers, None):
            yield from (Place(app, terms), Release(app))

    def _upset(self) -> Iterator[Step]:
        rng = self._rng
        if rng.random() < 0.25:
            yield Upset("pause", (rng.choice("ab"),), 0.1)
            yield from self._order()
        else:
            targets = rng.choice((("a",), ("b",), ("a", "b")))
            yield from (Upset(rng.choice(("kill", "restart")), targets, 0.1), Wait(3))

    def _release(self) -> Iterator[Step]:
        app = self._rng.choice(_APPS)
        yield Release(app, self._rng.choice(["", *(w.id for w in self._windows if w.app == app)]))

    def _place(self, app: str, part: float, qubits: int) -> Place:
        kind = self._rng.choice(self._kinds)
        return Place(app, self._terms(kind, part, qubits), is_group=kind == "group")

    def _terms(self, kind: str, part: float, qubits: int) -> Terms:
        """Terms that need about that part of the link's time, and at most so many qubits."""
        rng, rate = self._rng, part * self._rate
        size = rng.choice((qubits, rng.randint(1, qubits)))
        gather_ms = round(min(max(1000 * (size + 2) / rate, 200), 30_000))
        if kind in ("measured", "booking", "stored"):
            short, long = (0.3, 1, 2, 4.9), (6, 10, 30, 600, _HOUR_S)
            for_s = rng.choice({"measured": short, "booking": long}.get(kind, short + long))
            terms = Terms("measure", math.ceil(rate * for_s), _FIDELITY, 1000 * for_s)
            return replace(terms, mode="keep", hold_ms=2) if kind == "stored" else terms
        if kind == "standing":
            period_ms = gather_ms * rng.choice((1, 1, 3))
            periods = max(rng.choice((5_000, 20_000, 600_000)) // period_ms, 2)
            hold_ms = rng.choice((10, 10, period_ms // 3))
            return Terms.standing(size, _FIDELITY, period_ms, periods, hold_ms=hold_ms)
        hold_ms = rng.choice((300, 1500, 4000, 15_000, 60_000) if kind == "hold" else (5, 5, 60))
        terms = Terms("keep", size, _FIDELITY, gather_ms, True, hold_ms)
        if kind == "start":
            start_ms = rng.choice((100, 400, 900))
            return replace(terms, start_ms=start_ms, deadline_ms=gather_ms + start_ms)
        return replace(terms, deadline_ms=3 * gather_ms) if kind == "group" else terms

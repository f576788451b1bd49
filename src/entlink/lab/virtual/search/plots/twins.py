"""Asks idle links what they would admit, so that the check needs no rule of admission itself."""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from entlink.lab.scenario import Link
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.plots.desk import Admitted, Desk
from entlink.lab.virtual.search.plots.steps import Place
from entlink.model.config import DEFAULT_RESERVE
from entlink.model.orders import Limits, Quote, Terms, least_deadline_ms

APP = "x"
_SLOWER, _SURE = 0.85, 0.99
"""A small link is so much slower, and must state this chance, so that no verdict is close."""


class IdleTwin:
    """The same link, with no order or window. It is started only when it is needed."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._desk: Desk | None = None

    def quote(self, terms: Terms, limits: Limits) -> Quote:
        desk = self._desk = self._desk or _started(self._link, DEFAULT_RESERVE)
        desk.limit(APP, limits)
        return desk.quote(APP, terms)


def small_link_admits(
    link: Link, pairs_per_s: float, qubits: int, reserve: float, steps: Iterable[Place]
) -> bool:
    """Whether an idle link of that size admits all of these orders."""
    qubits, steps = min(qubits, link.qubits), list(steps)
    if not qubits and any(step.terms.mode == "keep" for step in steps):
        return False
    emitters = min(link.emitters, qubits := max(qubits, 1))
    success_prob = _SLOWER * pairs_per_s / emitters / link.attempt_hz
    small = replace(link, qubits=qubits, emitters=emitters, success_prob=success_prob)
    desk = _started(small, reserve)
    for step in steps:
        terms = replace(step.terms, confidence=max(step.terms.confidence, _SURE))
        if desk.place(Place(APP, terms, is_group=step.is_group)).reason:
            return False
    return True


def rest_of(order: Admitted, now_s: float) -> Place:
    """An order that asks as much as this one would still, had it got only its steady pace."""
    terms, ago_ms = order.step.terms, 1000 * (now_s - order.at_s)
    left_ms = terms.deadline_ms - ago_ms
    if terms.periods and terms.period_ms:
        periods = max(terms.periods - int(ago_ms / terms.period_ms) + 2, 1)
        deadline_ms = least_deadline_ms(terms.period_ms, periods) + 3000
        return Place(APP, replace(terms, periods=periods, deadline_ms=deadline_ms))
    if terms.together:
        return Place(APP, replace(terms, start_ms=None))
    left_ms = max(left_ms, min(terms.deadline_ms, 1000))
    pairs = math.ceil(terms.pairs * left_ms / terms.deadline_ms)
    return Place(APP, replace(terms, pairs=pairs, deadline_ms=left_ms))


def _started(link: Link, reserve: float) -> Desk:
    cluster = Cluster([link], [APP], reserve=reserve)
    cluster.run(0.3)
    return Desk(cluster)

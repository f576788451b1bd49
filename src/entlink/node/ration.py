"""Refusing enough orders to keep a machine just short of full, where it does most.

Past that point hand-overs come too late, and the CPU goes on orders that fail. So each node limits
how often any one application may order: tighter for as long as its machine is over full, and
looser while it is not. The nodes of a machine see the same load, and so agree with no messages.

Floods are cut first: as soon as hand-overs slow down, though a small machine then has CPU to spare.
"""

import math
from collections import defaultdict
from typing import NamedTuple

from msgspec.structs import replace

from entlink.model.names import flow_of
from entlink.model.time import MS, SECOND
from entlink.planner.fading import Fading
from entlink.wire.peer_messages import Request

_GAIN_PER_S = 2.0
"""How fast the tightness follows the excess load. Much faster, and it would swing."""
_MEMORY_NS = 4 * SECOND
"""The tightness also fades, which keeps the nodes of a machine from drifting apart."""
_MOST_EXCESS = 8
_LONGEST_STEP_NS = 250 * MS
"""With the one above, this limits what a single stall can do."""
_GRACE = 1.0
"""Nothing is refused up to this tightness. Each 1 beyond it divides the limit by about e."""
_TIGHTEST = 7.5
_SCALE_PER_S = 30
_BRISK, _STEADY, _SPARING = 2.4, 2.95, 3.55
"""The tightnesses at which the limit is 10, 5 and 2.5 orders a second."""
_MODEST_PER_S, _FLOOD_PER_S = 4, 5
_AWAITED_NS = 3 * SECOND
_CAUTION = 1.4
"""While a modest application is about, floods are cut as if the load were this much higher."""
_DEAREST_ORDER_NS = 20 * MS
"""Several times the CPU that serving one takes."""
_SWAMPED = 0.5
"""A node that runs for less of its time than this is not in the way of its own hand-overs."""
_PATIENT_PER_S = 10
"""Orders that slowness would not fail are limited only in a flood, which takes others' CPU."""
_DEMAND_NS = 2 * SECOND
_LEAST_COUNT_NS = 100 * MS
DRAWS = 1009


class Load(NamedTuple):
    """Each is 1 at the point that it names."""

    crowded: float
    """Hand-overs are becoming too slow for tight orders."""
    full: float
    """The machine has no more to give."""


class Ration:
    def __init__(self) -> None:
        self.applies = False
        self._on_floods = self._on_all = self._tightness = 0.0
        self._demand: dict[tuple[str, bool], Fading] = defaultdict(lambda: Fading(_DEMAND_NS))
        """Each application's orders a second, hurried or not, while there is tightness."""
        self._counted_since = self._modest_awaited_until = 0
        self._passed = Fading(_DEMAND_NS)
        """The orders a second that the ration lets through, while it applies."""

    def follow(self, load: Load, span_ns: int, now: int, busy: float = 0) -> None:
        """The machine has had this load for this long.

        A node that is `busy` mostly with other things, such as a flood of requests, gains nothing
        by refusing more, and would only shut out the applications that ask for little.
        """
        if not self._tightness:
            self._demand.clear()
            self._counted_since = now
        swamped = busy > max(_SWAMPED, self._passed.value(now) * _DEAREST_ORDER_NS / SECOND)
        most = _BRISK if swamped else _TIGHTEST
        caution, floor = (_CAUTION, _SPARING) if now < self._modest_awaited_until else (1, _STEADY)
        crowded = caution * load.crowded
        self._on_floods = _adjusted(self._on_floods, crowded, span_ns, min(most, floor))
        self._on_all = _adjusted(self._on_all, load.full, span_ns, most)
        self._tightness = max(self._on_floods, self._on_all)
        self.applies = self._tightness > _GRACE

    def screen(self, request: Request, now: int, *, hurried: bool) -> Request | None:
        """Count an order, and give None if it is beyond its application's limit.

        One that passes in a flood stands for the rest, so that its link still knows a flood.
        """
        if not self._tightness:
            return request
        ticket = request.ticket
        demand = self._demand[flow_of(ticket.name), hurried]
        demand.add(SECOND / _DEMAND_NS, now)
        counted_per_s = demand.value(now)
        asks_per_s = counted_per_s / self._part_counted(now)
        if hurried and asks_per_s < _MODEST_PER_S * ticket.weight:
            self._modest_awaited_until = now + _AWAITED_NS
        if not self.applies:
            return request
        tightness = self._tightness if asks_per_s > _FLOOD_PER_S * ticket.weight else self._on_all
        limit_per_s = ticket.weight * _limit_per_s(tightness)
        if not hurried:
            limit_per_s = max(limit_per_s, _PATIENT_PER_S)
        # The deadline's nanoseconds are as good as random, and the same at both ends. So an order
        # that passes through two strained nodes runs the risk only once.
        draw = max(request.deadline % DRAWS, 1) / DRAWS  # 0 would pass any limit
        if draw * asks_per_s > limit_per_s:
            return None
        self._passed.add(SECOND / _DEMAND_NS, now)
        if counted_per_s <= _FLOOD_PER_S * ticket.weight:
            return request  # one lucky order must not make a modest application look greedy
        return replace(request, stands_for=max(request.stands_for, asks_per_s / limit_per_s))

    def _part_counted(self, now: int) -> float:
        """A count that has only just begun stands for a much higher rate."""
        return -math.expm1(-max(now - self._counted_since, _LEAST_COUNT_NS) / _DEMAND_NS)


def _limit_per_s(tightness: float) -> float:
    return _SCALE_PER_S / math.expm1(tightness - _GRACE) if tightness > _GRACE else math.inf


def _adjusted(tightness: float, load: float, span_ns: int, most: float) -> float:
    """It does not rise past `most`, though it may be there already."""
    excess = min(load - 1, _MOST_EXCESS)
    step_ns = min(span_ns, _LONGEST_STEP_NS) if excess > 0 else span_ns
    faded = tightness * math.exp(-span_ns / _MEMORY_NS)
    return min(max(faded + _GAIN_PER_S * excess * step_ns / SECOND, 0), max(faded, most))

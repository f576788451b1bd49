"""Refusing enough orders to keep a machine just short of full, where it does most.

Past that point hand-overs come too late, and the CPU goes on orders that fail. So each node limits
how often any one application may order: tighter for as long as its machine is over full, and
looser while it is not. The nodes of a machine see the same load, and so agree with no messages.
"""

import math
from collections import defaultdict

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
_MODEST = 2.4
"""The tightness at which the limit is 10 orders a second."""
_DEAREST_ORDER_NS = 20 * MS
"""Several times the CPU that serving one takes."""
_SWAMPED = 0.5
"""A node that runs for less of its time than this is not in the way of its own hand-overs."""
_PATIENT_PER_S = 10
"""Orders that slowness would not fail are limited only in a flood, which takes others' CPU."""
_DEMAND_NS = 2 * SECOND
_DRAWS = 1009


class Ration:
    def __init__(self) -> None:
        self.applies = False
        self._tightness = 0.0
        self._demand: dict[str, Fading] = defaultdict(lambda: Fading(_DEMAND_NS))
        """Each application's orders a second. They are counted only while there is tightness."""
        self._passed = Fading(_DEMAND_NS)
        """The orders a second that the ration lets through, while it applies."""

    def follow(self, load: float, span_ns: int, now: int, busy: float = 0) -> None:
        """The machine has had this load for this long, and at 1 it is full.

        A node that is `busy` mostly with other things, such as a flood of requests, gains nothing
        by refusing more, and would only shut out the applications that ask for little.
        """
        excess = min(load - 1, _MOST_EXCESS)
        step_ns = min(span_ns, _LONGEST_STEP_NS) if excess > 0 else span_ns
        tightness = self._tightness * math.exp(-span_ns / _MEMORY_NS)
        swamped = busy > max(_SWAMPED, self._passed.value(now) * _DEAREST_ORDER_NS / SECOND)
        tightest = max(tightness, _MODEST) if swamped else _TIGHTEST
        tightness += _GAIN_PER_S * excess * step_ns / SECOND
        self._tightness = min(max(tightness, 0), tightest)
        self.applies = tightness > _GRACE
        if tightness <= 0:
            self._demand.clear()

    def refuses(self, request: Request, now: int, *, hurried: bool) -> bool:
        """Count an order, and say whether it is beyond its application's limit."""
        if not self._tightness:
            return False
        ticket = request.ticket
        demand = self._demand[flow_of(ticket.name)]
        demand.add(SECOND / _DEMAND_NS, now)
        if not self.applies:
            return False
        limit_per_s = ticket.weight * _SCALE_PER_S / math.expm1(self._tightness - _GRACE)
        if not hurried:
            limit_per_s = max(limit_per_s, _PATIENT_PER_S)
        # The deadline's nanoseconds are as good as random, and the same at both ends. So an order
        # that passes through two strained nodes runs the risk only once.
        draw = max(request.deadline % _DRAWS, 1) / _DRAWS  # 0 would pass any limit
        if draw * demand.value(now) > limit_per_s:
            return True
        self._passed.add(SECOND / _DEMAND_NS, now)
        return False

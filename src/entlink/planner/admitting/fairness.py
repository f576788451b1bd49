"""Who has been asking for how much of a link, and for whom an order must leave room."""

import math
from dataclasses import dataclass, field

from entlink.model.orders import Terms
from entlink.model.time import NEVER, SECOND
from entlink.planner.chances.surprise import FlowSurprise
from entlink.planner.fading import Fading
from entlink.planner.interface import Job

DEMAND_WINDOW_NS = 3 * SECOND
USAGE_WINDOW_NS = 20 * SECOND
FORGET_AFTER_NS = 60 * SECOND
AWAITED_NS = 6 * SECOND
"""A silent flow is expected back for this long, and for three times its longest pause."""
TOLERANCE_NS = 0.4 * SECOND
"""How far one flow's usage may run ahead of another's."""
CLEARLY_MORE = 1.7
CONTENDED = 1.3
"""Below this demand, room left for a rare flow would often go unused."""
LEAST_SERVED = 0.5
"""A flow leaves no room for another until it has had this part of what the other has."""
FLOOD = 4
LEAST_USE = 0.6
IDLE_PER_OWED = 5
"""A link that is used less than `LEAST_USE` stands idle for flows at most this many times as long
as they would use it."""
BRIEF_HOLD = 0.25
"""A hold within this part of a flow's deadline does not hoard qubits from it."""
MAX_FLOWS = 128
MAX_CHARGE_NS = DEMAND_WINDOW_NS
"""One order adds at most a whole link's worth of demand."""


@dataclass(slots=True)
class Flow:
    """An application at one end. Both amounts are link time, and fade with age."""

    weight: float
    terms: Terms
    """Of its latest order, which stands for its next."""
    work_ns: float
    last_seen: int
    demand_ns: float = 0.0
    usage_ns: float = 0.0
    longest_pause_ns: int = 0
    surprise: FlowSurprise = field(default_factory=FlowSurprise)

    def is_awaited(self, now: int) -> bool:
        return now - self.last_seen < min(AWAITED_NS + 3 * self.longest_pause_ns, FORGET_AFTER_NS)

    @property
    def demand(self) -> float:
        """The fraction of the link that it asks for."""
        return self.demand_ns / DEMAND_WINDOW_NS


@dataclass(slots=True)
class Standing:
    """Where one order's flow stands among the others."""

    share: float
    """The fraction of the link that its weight entitles it to."""
    greedy: bool
    """It asks for more than that, and than the others leave over."""
    modest: bool
    """It asks for no more than its share, and this order is a small part of that."""
    contended: bool
    """All flows together ask for clearly more than the link has."""
    ahead: bool
    """It asks for more than its share and has had more, or else asks for many times more."""
    underserved: list[tuple[Flow, float]]
    """Flows that have had clearly less, or keep to their share of a contended link.

    With each comes the fraction owed to it. The most urgent is first.
    """
    may_idle: bool
    """Whether they come often enough, or the link is used enough, to keep it empty for them."""

    @property
    def must_yield(self) -> bool:
        return self.greedy and self.contended and self.ahead and bool(self.underserved)


UNOPPOSED = Standing(1.0, False, True, False, False, [], False)


def _left_over(weight: float, asks: list[tuple[float, float]], capacity: float) -> float:
    """A flow's max-min fair part of `capacity`, beside others' (demand, weight)."""
    weights = weight + sum(other for _, other in asks)
    for demand, other in sorted(asks, key=lambda ask: ask[0] / ask[1]):
        if demand > capacity * other / weights:
            break
        capacity, weights = capacity - demand, weights - other
    return capacity * weight / weights


def _exceeds(demand: float, part: float, cost_ns: float) -> bool:
    """Whether a demand is clearly above `part`. A few orders close together are luck, not greed."""
    return demand > part + math.sqrt(2 * part * min(cost_ns, MAX_CHARGE_NS) / DEMAND_WINDOW_NS)


class Flows:
    def __init__(self) -> None:
        self._flows: dict[str, Flow] = {}  # least recently seen first
        self._as_of = 0
        self._demand = Fading(DEMAND_WINDOW_NS)  # of all flows, as a fraction of the link
        self._least_deadline_ns = NEVER
        self._use = Fading(DEMAND_WINDOW_NS)

    def get(self, name: str) -> Flow | None:
        return self._flows.get(name)

    def may_object(self, hold_ns: int, booked: float, now: int) -> bool:
        """Whether any standing could count against an order that has no rival in the queue."""
        demand = booked + self._demand.value(now)
        return demand > CONTENDED or hold_ns > self._least_deadline_ns * BRIEF_HOLD

    def standing(
        self, name: str, weight: float, cost_ns: float, booked: float, now: int
    ) -> Standing:
        """For an order that costs `cost_ns`, when measured orders need `booked` of the link."""
        demand_fade, usage_fade = self._fading(now)
        own = self._flows.get(name)
        others = [flow for flow in self._flows.values() if flow is not own and flow.is_awaited(now)]
        weights = weight + sum(flow.weight for flow in others)
        if booked and all(flow.terms.mode == "keep" for flow in others):
            weights += 1  # for whoever placed the measured orders, long ago
        demand = own.demand * demand_fade if own else 0.0
        total = booked + demand + sum(flow.demand for flow in others) * demand_fade
        usage_ns = (own.usage_ns * usage_fade if own else 0.0) + cost_ns
        share, contended, underserved = weight / weights, total > CONTENDED, []
        within_share = not _exceeds(demand, share, cost_ns)
        for flow in others:
            its_demand, its_share = flow.demand * demand_fade, flow.weight / weights
            mine, its = usage_ns / weight, flow.usage_ns * usage_fade / flow.weight
            tolerance = TOLERANCE_NS / min(weight, flow.weight)
            if alike := demand / weight < CLEARLY_MORE * its_demand / flow.weight:
                # Flows that ask alike drift apart by chance, which is no reason to refuse one.
                tolerance += 3 * math.sqrt(min(cost_ns, flow.work_ns) * its / flow.weight)
            protected = (
                contended
                and (within_share or not alike)
                and mine > LEAST_SERVED * its
                and not _exceeds(its_demand, its_share, flow.work_ns)
            )
            if protected or mine - its > tolerance:
                underserved.append((flow, min(its_demand, its_share)))
        underserved.sort(key=lambda pair: pair[0].terms.deadline_ms / pair[0].work_ns)
        asks = [(flow.demand * demand_fade, flow.weight) for flow in others]
        fair = max(share, _left_over(weight, asks, 1 - booked))
        modest = within_share and cost_ns < share * DEMAND_WINDOW_NS
        used_ns = usage_ns + sum(flow.usage_ns for flow in others) * usage_fade
        ahead = demand > (share if usage_ns > share * used_ns else FLOOD * share)
        greedy, owed = _exceeds(demand, fair, cost_ns), sum(part for _, part in underserved)
        may_idle = booked + self._use.value(now) + IDLE_PER_OWED * owed > LEAST_USE
        return Standing(share, greedy, modest, contended, ahead, underserved, may_idle)

    def asked(self, job: Job, cost_ns: float, now: int, *, admitted: bool) -> Flow:
        name, weight, terms = job.flow, job.weight, job.terms
        demand_fade, usage_fade = self._fading(now)
        self._as_of, self._least_deadline_ns = now, terms.deadline_ns
        for flow in self._flows.values():
            self._least_deadline_ns = min(self._least_deadline_ns, flow.terms.deadline_ns)
            flow.demand_ns *= demand_fade
            flow.usage_ns *= usage_fade
        flow = self._flows.pop(name) if name in self._flows else Flow(weight, terms, cost_ns, now)
        flow.longest_pause_ns = max(flow.longest_pause_ns, now - flow.last_seen)
        flow.weight, flow.terms, flow.work_ns, flow.last_seen = weight, terms, cost_ns, now
        charge_ns = min(cost_ns * job.stands_for, MAX_CHARGE_NS)
        flow.demand_ns += charge_ns
        self._demand.add(charge_ns / DEMAND_WINDOW_NS, now)
        if admitted:
            flow.usage_ns += min(cost_ns, USAGE_WINDOW_NS)
            self._use.add(min(cost_ns, MAX_CHARGE_NS) / DEMAND_WINDOW_NS, now)
        self._flows[name] = flow
        oldest = next(iter(self._flows))
        if len(self._flows) > MAX_FLOWS or now - self._flows[oldest].last_seen > FORGET_AFTER_NS:
            del self._flows[oldest]
        return flow

    def _fading(self, now: int) -> tuple[float, float]:
        age = max(now - self._as_of, 0)
        return math.exp(-age / DEMAND_WINDOW_NS), math.exp(-age / USAGE_WINDOW_NS)

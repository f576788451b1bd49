"""Who has had how much of a link lately, and for whom an order must leave room.

A flow is one application at one end. Its share of a link that is asked for more than it has is the
max-min one: flows that ask for less than the level get all that they ask, and the rest the level,
in proportion to their weights. A booking asks for all the time that it could use. It gets that in
the gaps between other orders, so a flow that would leave it too few has its orders spaced out.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import islice
from typing import NamedTuple

from msgspec import Struct, field

from entlink.model.slotted import Slotted
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.policy.blame import Blame
from entlink.policy.calendar import allowed
from entlink.policy.denial import MEMORY_NS, Denial
from entlink.policy.entries import Entry
from entlink.policy.job import Job
from entlink.policy.plans import NEWCOMER_WAITS_NS, Plan

_LASTING_NS = 4 * MEMORY_NS
"""Luck hardly moves what a flow asks of a full link over this long."""
EXPECTED_NS = 90 * SECOND
"""A flow is expected back so long after its first order, and three times its pause after any."""
_LEAST_EXPECTED_NS, _MOST_EXPECTED_NS = 2 * MEMORY_NS, 10 * EXPECTED_NS
_SURVEY_NS, _SURVEY_NS_PER_FLOW = 100 * MS, 200 * US
_OFFERS_EVERY_NS = 200 * MS
_SIGMAS = 3
_SPARE = 0.8
"""Up to this load, a link is surveyed only when its flows change."""
_QUICKER, _CLEARLY = 4, 0.85
HOARDING = 0.25
"""A flow that holds qubits for more of the time than this is in the way, however few they are."""
_MOST_SHUT = 0.05
"""Orders that are sure to keep out those of other flows get at most this part of the time."""
_MAX_FLOWS = 16_384
_BUNCH, _AHEAD = 2, 1 / 3
"""Beside a booking, a flow may run ahead of its share by `MEMORY_NS` and so many of its orders,
or else by this part of an order's deadline."""


def has_place(places: int, new: Job, holders: Iterable[Job], reserve: float) -> bool:
    """Places cannot be divided, so what is `allowed` runs out after a few flows.

    Whatever others have, a flow gets an equal part of the reserve, and there are as many flows as
    places. So the orders stay below three times the `places`. Windows' orders have as many again,
    of which each window is sure of its part.
    """
    taken = Counter([job.flow for job in holders if bool(job.window) == bool(new.window)])
    own = taken.pop(new.flow, 0)
    if own + 1 <= max(
        allowed(places, taken.total(), reserve), new.window.part * places if new.window else 0
    ):
        return True
    return len(taken) < places and own < places * reserve * (1 - reserve) / (len(taken) + 1)


def _level(asks: list[tuple[float, float]], capacity: float) -> float:
    """The max-min level. Each flow gives what it asks for a unit of weight, and its weight."""
    total = sum([weight for _, weight in asks])
    for asked, weight in sorted(asks):
        if asked * total > capacity:
            return capacity / total
        capacity, total = capacity - asked * weight, total - weight
    return math.inf


class Flow(Struct, eq=False):
    """`asked` and `had` are parts of the link's time, for each unit of weight."""

    job: Job
    plan: Plan
    """The job and the plan of the flow's last order that the link could serve."""
    at: int
    asked: float = 0.0
    had: float = 0.0
    holding: float = 0.0
    """The part of the time for which the flow has asked to hold qubits."""
    lasting: float = 0.0
    """`asked`, averaged over a longer time. Only the time in which the link was full counts."""
    is_always_over: bool = False
    """Whether that average is clearly above the flow's share."""
    is_outdone: bool = False
    """Whether it has had less than the mean of the flows that ask for more than the level."""
    grain: float = 0.0
    """What one of the flow's orders adds to `asked` and `had`."""
    expected_until: int = 0
    pause_ns: int = 0
    queued: int = 0
    rests_until: int = 0
    paid_at: int = 0
    """When its share beside the bookings will have covered its orders."""
    step_ns: int = 0
    """What its last order added to that."""
    denial: Denial = field(default_factory=Denial)
    offers_at: int = 0
    """When the flow may next have counter-offers, if it is over its share."""

    def interval_ns(self, now: int) -> int:
        """About how long it may be until the flow's next order."""
        quiet_ns = now - self.job.submitted
        return max(self.pause_ns or MEMORY_NS, quiet_ns)

    def use_of_limit(self, now: int) -> float:
        """What its timed sets have had, as a part of the most for those that keep others out."""
        return self.denial.use(self.job.weight, now)

    def fade(self, now: int) -> None:
        if now > self.at:
            fading = math.exp((self.at - now) / MEMORY_NS)
            self.asked, self.had, self.at = self.asked * fading, self.had * fading, now
            self.holding *= fading


class Room(NamedTuple):
    part: float
    """The part of the link's time that other flows are owed."""
    examples: list[Flow]
    """The flows among those whose orders are hardest to fit in."""


class Shares(metaclass=Slotted):
    def __init__(
        self,
        needs_room: Callable[[Job], bool],
        wishes: Callable[[], dict[str, float]],
        reserve: float,
    ) -> None:
        """Room is kept only for orders that `needs_room` picks. `wishes` are those of bookings."""
        self._needs_room, self._wishes = needs_room, wishes
        self._weight = self._free = 1.0  # of all flows, and the time that standing orders leave
        self._with_wishes = 0, math.inf  # an expiry, and the level that counts the wishes
        self._reserve = reserve
        self.flows: dict[str, Flow] = {}
        self.seated: dict[Job, Flow] = {}
        """The admitted jobs, each of which takes one of the link's places."""
        self.level = math.inf
        """The max-min share. It is infinite while the link has time for all that is asked of it."""
        self.share = math.inf
        """The level; or an equal part of the whole link, if bookings have left less than that."""
        self.load = 0.0
        """What is asked of the link, over what it has. It follows a clear jump quickly."""
        self.shortest_ns = NEVER
        """The shortest deadline among the flows that are expected back."""
        self.light_part = 0.0
        """The part of the link that is asked for by flows which would each fit in the reserve."""
        self.hurried_part = 0.0
        """The same for those whose orders are not long, which must pass any that are."""
        self.blame = Blame(2 * MEMORY_NS)
        self._asked = self._lately = 0.0
        self._at = 0
        self._survey_at = self._surveyed_at = self._full_at = 0
        self._same_until = 0  # until when a survey would find nothing new
        self._owed = self._luck = 0.0
        self._least: list[Flow] = []  # the flows that have asked for least, and had least
        self._examples: list[Flow] | None = None  # found once a survey, if room must be left
        self._in_the_way: tuple[Flow, float] | None = None  # the last flow over its share
        self._kept_out: Flow | None = None
        self._denying: list[Flow] = []  # the flows whose timed sets have lately kept others out
        self._answered_at = self._blames_from = 0

    @property
    def _survey_ns(self) -> int:
        return max(_SURVEY_NS, _SURVEY_NS_PER_FLOW * len(self.flows))

    def flow_of(self, job: Job, plan: Plan, now: int) -> Flow:
        if (flow := self.flows.get(job.flow)) is None:
            flow = Flow(job, plan, now, expected_until=now + EXPECTED_NS)
            self._same_until = 0
            if len(self.flows) < _MAX_FLOWS:
                self.flows[job.flow] = flow
        return flow

    def asked(self, job: Job, plan: Plan, cost_ns: float, capacity: float, now: int) -> Flow:
        for blamed in self._denying:
            blamed.denial.heard_from(job.flow, now)
        if (flow := self.flows.get(job.flow)) is None:
            flow = self.flow_of(job, plan, now)
            if len(self.flows) < 16:
                self._survey_at = now
        elif job.group and job.group == flow.job.group:  # Room is kept only for its first leg.
            flow.plan = plan
            flow.fade(now)
        else:
            if job.terms.deadline_ms != flow.job.terms.deadline_ms or job.weight != flow.job.weight:
                self._same_until = 0
            pause_ns = job.submitted - flow.job.submitted
            flow.pause_ns = max(pause_ns, flow.pause_ns * 7 // 8)
            expected_ns = min(max(3 * flow.pause_ns, _LEAST_EXPECTED_NS), _MOST_EXPECTED_NS)
            flow.job, flow.plan = job, plan
            flow.expected_until = max(flow.expected_until, now + expected_ns)
            flow.fade(now)
        flow.grain = cost_ns / MEMORY_NS / job.weight
        if job.group:  # A leg is charged when it ends.
            cost_ns = 0.0
        else:
            flow.asked += min(flow.grain * job.stands_for, 1 / job.weight)
            flow.holding += plan.kept_ns / MEMORY_NS
        self._add(min(cost_ns, MEMORY_NS / 20) / MEMORY_NS, capacity, now)
        if job.stands_for > 1 or not 0 < cost_ns < MEMORY_NS / 20:  # The load leaves that out.
            self._same_until = 0
        if now >= self._survey_at:
            self._surveyed_at = now
            if now >= self._same_until or self.load > _SPARE:
                self._survey(capacity, now)
            self._survey_at = now + self._survey_ns
        return flow

    def charge(self, flow: Flow, cost_ns: float, held_ns: float, capacity: float, now: int) -> None:
        """A leg of the flow has ended. It took so much of the link's time, and has this hold."""
        flow.fade(now)
        part, self._same_until = min(cost_ns / MEMORY_NS, 1) / flow.job.weight, 0
        flow.asked, flow.had = flow.asked + part, flow.had + part
        flow.holding += held_ns / MEMORY_NS
        self._add(min(cost_ns, MEMORY_NS / 20) / MEMORY_NS, capacity, now)

    def wanted(self, flow: Flow, cost_ns: float, capacity: float, now: int) -> None:
        """The flow could not book so much time. What it has booked is no part of the `capacity`."""
        flow.grain, self._same_until = min(cost_ns / MEMORY_NS, 1 / 4) / flow.job.weight, 0
        flow.asked += flow.grain
        self._add(min(cost_ns, MEMORY_NS / 20) / MEMORY_NS, capacity, now)

    def pay(self, flow: Flow, cost_ns: float, free: float, now: int) -> None:
        """The flow has taken so much time beside bookings. Standing orders leave `free` to both."""
        self._free = free
        if flow.asked * self._weight > free:
            flow.step_ns = int(min(cost_ns / self._beside_bookings(flow, free, now), EXPECTED_NS))
            flow.paid_at = max(flow.paid_at, now) + flow.step_ns
            flow.expected_until = max(flow.expected_until, flow.paid_at)

    def _beside_bookings(self, flow: Flow, free: float, now: int) -> float:
        """The flow's part of the link, if the bookings' wishes count as asked for."""
        until, level = self._with_wishes
        if now >= until:
            wishes, asks = self._wishes(), []
            for name, each in self.flows.items():
                asked = each.asked * math.exp(min(each.at - now, 0) / MEMORY_NS)
                asks.append((asked + wishes.get(name, 0) / each.job.weight, each.job.weight))
            level = _level(asks, max(free, self._reserve, 0.01))
            self._with_wishes = now + self._survey_ns, level
        return level * flow.job.weight

    def timed_set_ended(
        self, job: Job, flow: Flow, used_ns: float, ends_a_run: bool, now: int
    ) -> None:
        """A flow is remembered until it is forgiven, or a rest would clear its record."""
        flow.denial.ended(job, used_ns, ends_a_run, now)
        least = max(now + _LEAST_EXPECTED_NS, flow.denial.forgiven_at)
        flow.expected_until = max(flow.expected_until, least)
        flows = dict.fromkeys([*self._denying, flow])
        self._denying = [each for each in flows if now < each.denial.forgiven_at]

    def refresh(self, capacity: float, now: int) -> None:
        """Bring the shares up to date for a quote. This changes nothing for the next order."""
        if now >= max(self._survey_at, self._at + self._survey_ns):
            self._add(0.0, capacity, now)
            self._survey(capacity, now)

    def took(self, flow: Flow, entry: Entry, shut_ns: float, now: int) -> None:
        """A flow over its share has had an order admitted, which shuts others out for `shut_ns`.

        For that, or if it is to blame, it must then leave the link idle.
        """
        self._in_the_way = flow, entry.expires + entry.plan.kept_ns
        if now < self._answered_at + 2 * MEMORY_NS:
            time_ns = entry.time[0] if entry.job.starts is None else entry.work.time[0]
            slowing = self.blame.slowing(flow)
            flow.rests_until = now + int(max(time_ns * slowing, shut_ns / _MOST_SHUT))

    def seat(self, job: Job, flow: Flow) -> None:
        assert job not in self.seated
        self.seated[job] = flow
        flow.queued += 1

    def unseat(self, job: Job, now: int) -> None:
        """Once a flow's last order has left, the flow is in the way only for that order's hold."""
        if flow := self.seated.pop(job, None):
            flow.queued -= 1
            if not flow.queued and self._in_the_way and self._in_the_way[0] is flow:
                self._in_the_way = flow, min(self._in_the_way[1], now + flow.plan.kept_ns)

    def may_have_offers(self, flow: Flow, now: int) -> bool:
        """A flow over its share gets few counter-offers, which keeps a flood cheap to refuse."""
        if self.is_modest(flow):
            return True
        if is_due := now >= max(flow.rests_until, flow.offers_at):
            flow.offers_at = now + _OFFERS_EVERY_NS
        return is_due

    def rest_ns(self, job: Job, flow: Flow, now: int) -> int:
        """For how much longer the flow must leave the link idle, or to others' bookings."""
        until = flow.rests_until if now < flow.rests_until and not self.is_modest(flow) else now
        if until < flow.paid_at and flow.asked * self._weight > self._free:
            ahead_ns = max(MEMORY_NS + _BUNCH * flow.step_ns, int(_AHEAD * job.terms.deadline_ns))
            if until < flow.paid_at - ahead_ns and self._wishes().keys() - {job.flow}:
                until = flow.paid_at - ahead_ns
        return until - now

    def timed_rest_ns(self, job: Job, flow: Flow, now: int) -> int:
        """How long until the job can get in, if it is a timed set.

        Those cannot give way, so all flows whose sets keep others out share a part of the link.
        """
        if job.starts is None or now >= flow.denial.limited_until:
            return 0
        own = flow.use_of_limit(now)
        others = [other.use_of_limit(now) for other in self._denying if other is not flow]
        return flow.denial.rest_ns(own + sum([min(each, own) for each in others]))

    def answered(self, job: Job, is_crowded_out: bool, would_idle: bool, now: int) -> None:
        """If a modest flow's order was crowded out, blame the flow that was in its way."""
        self._answered_at = now
        self.blame.answered(job.flow, would_idle, now)
        if is_crowded_out and self._in_the_way:
            self._kept_out = self.flows.get(job.flow)
            flow, until = self._in_the_way
            if self._blames_from <= job.submitted < until:
                # The blame is greater if no luck could have let the order wait for that flow's.
                blame = 1 + (flow.plan.alone.time[0] > job.terms.deadline_ns) / 2
                self.blame.kept_out(job.flow, flow, blame, now)
                # An order that came sooner would have had to wait for this one anyway.
                self._blames_from = job.submitted + job.terms.deadline_ns // 2

    def is_light(self, flow: Flow) -> bool:
        """Whether the flow is within its share of what bookings leave, or within the reserve."""
        share = min(self.share, self._reserve / flow.job.weight)
        share = max(self.level, share) if self.level < math.inf else share
        excess = flow.asked - share
        return excess <= 0 or excess * excess <= _SIGMAS**2 * share / 2 * flow.grain

    def is_modest(self, flow: Flow) -> bool:
        """Whether the flow asks for no more than its share, or luck can explain the excess.

        Luck is no excuse for a flow that asks for over half of the link.
        """
        if (excess := flow.asked - self.share) <= 0:
            return True
        if flow.is_always_over:
            return False
        return excess * excess <= self._luck * flow.grain and flow.asked * flow.job.weight <= 0.5

    def most_queued(self, flow: Flow) -> float:
        """The part of the time until a long order's deadline that its flow may fill."""
        if flow.is_outdone or self.is_modest(flow):
            return math.inf
        return self._in_advance(self.share * flow.job.weight)

    def most_booked(self, flow: Flow, free: float, now: int) -> float:
        part = self.share * flow.job.weight
        if not flow.queued or self.is_modest(flow):
            return part
        return self._in_advance(min(part, self._beside_bookings(flow, free, now)))

    def _in_advance(self, part: float) -> float:
        """What is promised cannot be shared again. So a flow over its share is promised less than
        its part, unless that is the whole link. It gets the rest as the time comes.
        """
        return part * max(part, (1 - self._reserve) ** 2)

    def room(self, flow: Flow, unpaid_ns: float = 0.0) -> Room | None:
        """A flow over its share leaves room for those that would still have had less.

        A hoarder does so for those that hold for far less long. So no two wait for each other.
        The flow asks for a hold of `unpaid_ns` too, for which it would be charged later.
        """
        is_over = not self.is_modest(flow) and any(
            _has_less(o, flow, not self.is_modest(o)) for o in self._least
        )
        if not (is_over or flow.holding + unpaid_ns / MEMORY_NS > HOARDING):
            return None
        had, kept_ns = flow.had + flow.grain, flow.plan.kept_ns / 2
        examples = [
            other
            for other in self.hardest_to_fit()
            if other.had < had
            and (other.plan.kept_ns < kept_ns or (is_over and other.had + other.grain < had))
        ]
        return Room(self._owed, examples) if examples else None

    def _add(self, part: float, capacity: float, now: int) -> None:
        fading, self._at = math.exp(min(self._at - now, 0) / MEMORY_NS), now
        self._asked = self._asked * fading + part
        self._lately = self._lately * fading**_QUICKER + part * _QUICKER
        self.load = max(self._asked, self._lately * _CLEARLY) / max(capacity, 0.01)

    def _survey(self, capacity: float, now: int) -> None:
        """Work out the shares. This visits every flow, so it is rarer if there are many."""
        self.flows = {n: f for n, f in self.flows.items() if now < f.expected_until or f.queued}
        flows = list(self.flows.values())
        self.level, self.share, self.light_part, asked = math.inf, math.inf, 0.0, 0.0
        self.hurried_part = 0.0
        for flow in flows:
            flow.fade(now)
            asked += (part := flow.asked * flow.job.weight)
            self.light_part += part * (part <= self._reserve)
            if flow.job.terms.deadline_ns <= NEWCOMER_WAITS_NS:
                self.hurried_part += part * (part <= self._reserve)
        self.shortest_ns = min([flow.job.terms.deadline_ns for flow in flows], default=NEVER)
        capacity = min(capacity, asked / self.load) if self.load > 1 else capacity
        has_spare = asked - self._asked < (1 - _SPARE) * capacity and asked <= capacity
        self._same_until = min([flow.expected_until for flow in flows], default=0) * has_spare
        self._weight = sum([flow.job.weight for flow in flows])
        if asked > capacity:
            self.level = _level([(flow.asked, flow.job.weight) for flow in flows], capacity)
            self.share = max(self.level, 1 / self._weight)
            self._luck = _SIGMAS**2 * self.share / 2
            self._follow_lasting_demand(flows, now)
            had = [flow.had for flow in flows if flow.asked > self.level]
            mean = sum(had) / max(len(had), 1)
            for flow in flows:
                flow.is_outdone = flow.had < mean
        self._owed, self._least, self._examples = 0.0, [], None
        if self.level < math.inf and (under := self._under_the_level()):
            self._owed = sum([f.asked * f.job.weight for f in under if f.asked < self.level])
            self._least = [min(under, key=lambda f: f.asked), under[0]]

    def _follow_lasting_demand(self, flows: list[Flow], now: int) -> None:
        gap_ns, self._full_at = now - self._full_at, now
        fading, part = math.exp(-gap_ns / _LASTING_NS), min(gap_ns, SECOND) / _LASTING_NS
        luck = self._luck * MEMORY_NS / (MEMORY_NS + _LASTING_NS)
        for flow in flows:
            flow.lasting = flow.lasting * fading + flow.asked * part
            flow.is_always_over = flow.lasting > self.share + math.sqrt(luck * flow.grain)

    def _under_the_level(self) -> list[Flow]:
        """The flows that have had less than the level, from the least. A lone flow is not one."""
        flows = self.flows.values() if len(self.flows) > 1 else ()
        return sorted([flow for flow in flows if flow.had < self.level], key=lambda f: f.had)

    def hardest_to_fit(self) -> list[Flow]:
        """Of the flows that have had less than the level, those whose orders need most room."""
        if self._examples is None:
            for flow in self.flows.values():
                flow.fade(self._surveyed_at)
            under = self._under_the_level()
            examples = self._neediest(under) + [flow for flow in under if flow is self._kept_out]
            self._examples = list(dict.fromkeys(examples))
        return self._examples

    def tightest_beside(self, name: str) -> list[Flow]:
        """Of the other modest flows, those whose orders need most room."""
        return self._neediest([f for n, f in self.flows.items() if n != name and self.is_modest(f)])

    def _neediest(self, flows: list[Flow]) -> list[Flow]:
        tightest = sorted(flows, key=lambda f: f.job.terms.deadline_ns - 2 * f.plan.alone.time[0])
        widest, examples = sorted(flows, key=lambda f: -f.plan.pairs * f.plan.is_set), list[Flow]()
        for ranked in tightest, widest:
            needy = (f for f in ranked[:16] if f in examples or self._needs_room(f.job))
            examples += islice(needy, 2)
        return list(dict.fromkeys(examples))


def _has_less(other: Flow, flow: Flow, both_flood: bool) -> bool:
    """Whether the other flow asks for less or gets less, by more than luck can explain.

    What two floods get is up to the link, so a smaller difference in that is evened out.
    """
    asked_noise = math.sqrt((other.asked * other.grain + flow.asked * flow.grain) / 2)
    had_noise = math.sqrt((other.had * other.grain + flow.had * flow.grain) / 2)
    asks_less = other.asked + _SIGMAS * asked_noise < flow.asked and other.had < flow.had
    return asks_less or other.had + (1 if both_flood else _SIGMAS) * had_noise < flow.had

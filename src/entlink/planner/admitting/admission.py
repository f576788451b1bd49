"""Whether one order can be admitted: its chance, and what it would leave for others."""

import math
from dataclasses import replace
from functools import cached_property
from typing import NamedTuple

from entlink.model.orders import Reason, Terms
from entlink.model.time import MS, SECOND
from entlink.planner.admitting.fairness import BRIEF_HOLD, UNOPPOSED, Flow, Standing
from entlink.planner.admitting.placement import Placement, Placer
from entlink.planner.backlog import Entry
from entlink.planner.chances.forecast import Forecast, Outlook
from entlink.planner.interface import Job, View
from entlink.planner.scheduling.cutoffs import longest_cutoff_ns
from entlink.planner.scheduling.pacing import SHORT_NS, TURN_AFTER_NS
from entlink.planner.scheduling.warmth import BUSY, OVERLOADED
from entlink.planner.state import LinkState

MAX_CHANCE = 0.999
MIN_ALLOWANCE = 0.0005
MAX_ALLOWANCE = 0.02
"""The risk that an order sets aside for others to add by going ahead of it."""
MAX_QUEUE = 128
MAX_FLOOD_QUEUE = 48
"""Longer queues would make every answer slow. The last places are kept from floods."""
SHORT_QUEUE = 16
"""On a longer one, an order is tried in one way only, and against one probe."""
BOOKING_NS = 300 * SECOND
MAX_BOOKED = 0.75
"""Orders longer than `BOOKING_NS` may take this much of a link. The rest is for newcomers."""
MAX_LINGER_NS = 30 * MS
MAX_LINGER_RISK = 0.01
"""An order that would be riskier than this while sharing commits does not share them."""
BOLD_MARGIN = 0.75
"""On an overloaded link, waiting for another pair costs the next order a sixth of a set or so."""
CROWDED_MARGINS = (1.0, 0.75, 0.5)
TOLERABLE_SURPRISE = 3.0
MAX_MARGIN = 2.0
REGULAR = 0.06
"""A flow that is owed this much of the link comes often enough to be worth more room."""
MAX_PROBES = 3
PROMISING = 0.5
"""An order with less chance than this is not kept waiting for its refusal."""
RESERVE_SLACK = 1.25


class Verdict(NamedTuple):
    chance: float
    reason: Reason | None
    entry: Entry
    placement: Placement | None = None
    standing: Standing | None = None
    cost_ns: float = 0.0
    """The link time that it takes from others."""
    miss_risk: float = 0.0
    """The part of its risk that more time would not remove."""


def _chance(forecast: Forecast, entry: Entry, outlook: Outlook) -> float:
    return _combined(outlook.risk(), forecast.miss_risk(entry) + MIN_ALLOWANCE)


def _is_promising(verdict: Verdict) -> bool:
    """Whether it refuses a modest order on a contended link, which could wait for better luck."""
    entry, standing = verdict.entry, verdict.standing
    if verdict.reason is not Reason.OVERLOADED or not (entry.stored and entry.job.patience_ns > 0):
        return False
    return bool(standing and standing.contended and standing.modest) and verdict.chance > PROMISING


def _combined(late_risk: float, miss_risk: float) -> float:
    return min((1 - late_risk) * max(1 - miss_risk, 0.0), MAX_CHANCE)


class Admission:
    """Judges orders against one view of the link, and changes nothing."""

    def __init__(self, state: LinkState, forecast: Forecast) -> None:
        self._state = state
        self._forecast = forecast
        self._now = forecast.view.now
        self._placer = Placer(forecast, state.queue)
        measuring = not all(entry.stored for entry in state.queue)
        self._booked = state.pacer.needed(state.queue, self._now) if measuring else 0.0
        self._behind = measuring and state.pacer.behind(self._now)

    @property
    def queued(self) -> int:
        return len(self._state.queue)

    @property
    def drained_ns(self) -> int:
        """In how long all the orders that are admitted now will have ended."""
        return max((entry.job.deadline for entry in self._state.queue), default=0) - self._now

    def judge(self, job: Job) -> Verdict:
        verdict, terms = self.attempt(job), job.terms
        if verdict.reason is Reason.OVERLOADED and self.idle_chance(terms) < terms.confidence:
            return verdict._replace(reason=Reason.HOPELESS)
        return verdict

    def worth_waiting_for(self, verdict: Verdict) -> Entry | None:
        """The entry whose luck decides a modest order's, which would have to be refused now.

        If that one is quick, this one's chance will be enough, and it has lost no time.
        """
        entry, placement = verdict.entry, verdict.placement
        if not (_is_promising(verdict) and placement and placement.position):
            return None
        ahead = self._state.queue[placement.position - 1]
        wait_ns = placement.outlook.finish.mean - self._forecast.work(entry).mean
        return ahead if wait_ns < entry.job.patience_ns and not ahead.awaited else None

    def worth_gathering_for(self, verdict: Verdict) -> bool:
        """Whether the warm memory's next pairs could make a modest order's chance enough."""
        job, state = verdict.entry.job, self._state
        if not _is_promising(verdict) or verdict.miss_risk > 1 - job.terms.confidence:
            return False
        if (flow := state.flows.get(job.flow)) and flow.demand > BUSY:
            return False  # one of a few large flows, whose next order will use those pairs
        if self._now < state.gathering.until and state.gathering.deadline != job.deadline:
            return False
        return state.warmth.warm(self._now) is not None

    def attempt(self, job: Job) -> Verdict:
        """The same, except that a hopeless order is called overloaded."""
        entry = self.entry(job)
        if reason := self._impossible(entry):
            return Verdict(0.0, reason, entry)
        if entry.stored:
            entry.surprise = self._surprise(job)
            entry.margin = self._margin(entry)
            cold, view = self._forecast.work(entry), self._forecast.view
            entry.longest_cutoff_ns = longest_cutoff_ns(self._state.source, entry, cold, view)
        if entry.stored and not job.terms.together and job.terms.pairs > 1:
            lingering = replace(entry, linger_ns=self._linger_ns(entry))
            if lingering.linger_ns:
                verdict = self._judge(lingering)
                safe = verdict.reason is None and verdict.chance >= 1 - MAX_LINGER_RISK
                if safe or self.queued > SHORT_QUEUE:
                    return verdict
        return self._judge(entry)

    def entry(self, job: Job) -> Entry:
        life_ns = self._state.calibration.life_ns(job.terms.min_fidelity)
        if life_ns > 0:
            life_ns = max(life_ns - job.reach.slow_ns, 0)
        stored = job.terms.mode == "keep"
        return Entry(
            job, life_ns, stored, job.remaining, allowance=MIN_ALLOWANCE, moved_at=self._now
        )

    def job(self, terms: Terms, flow: str = "", weight: float = 1.0) -> Job:
        """An order with these terms, as it would arrive now."""
        transit_ns = self._forecast.view.handover_ns // 2
        deadline = self._now + terms.deadline_ns - terms.verdict_margin_ns - transit_ns
        return Job("", flow, weight, terms, deadline, terms.pairs, terms.pairs)

    @cached_property
    def _at_best(self) -> Forecast:
        view = View(self._now, [], self._now, [], *self._state.handovers.at_best)
        return Forecast(self._state.source, view, self._state.shapes)

    def idle(self) -> "Admission":
        """Admission to the same link once it is empty, and its messages are at their fastest."""
        return Admission(LinkState(self._state.calibration), self._at_best)

    def idle_chance(self, terms: Terms) -> float:
        """The chance of an order that finds it so."""
        entry = self.entry(self.job(terms))
        if self._impossible(entry):
            return 0.0
        return _chance(self._at_best, entry, self._at_best.alone(entry))

    def _impossible(self, entry: Entry) -> Reason | None:
        terms = entry.job.terms
        if entry.life_ns < 0:
            return Reason.FIDELITY_UNREACHABLE
        if entry.stored and terms.together and terms.pairs > self._state.source.qubits:
            return Reason.TOO_FEW_QUBITS
        return None

    def _judge(self, entry: Entry) -> Verdict:
        state, job, terms = self._state, entry.job, entry.job.terms
        work_ns = self._forecast.work(entry).mean
        entry.churns = entry.is_set and work_ns > 0.8 * entry.life_ns
        cost_ns = work_ns + self._holding_cost(entry)
        # A brief order with no rival in the queue reserves nothing: that could idle the link.
        yields = work_ns > TURN_AFTER_NS or any(map(state.pacer.competes, state.queue))
        standing = UNOPPOSED
        if yields or self._behind or state.flows.may_object(job.hold_ns, self._booked, self._now):
            standing = state.flows.standing(job.flow, job.weight, cost_ns, self._booked, self._now)
        if self.queued >= (MAX_FLOOD_QUEUE if standing.must_yield else MAX_QUEUE):
            return Verdict(0.0, Reason.TOO_MANY_ORDERS, entry, None, standing, cost_ns)
        if yields:
            entry.reserve_ns = self._reserve_ns(entry, standing)
        placement = self._placer.place(entry, 1 - terms.confidence, greedy=standing.must_yield)
        miss_risk = self._forecast.miss_risk(entry) + MIN_ALLOWANCE
        chance = _combined(placement.outlook.risk(entry.reserve_ns), miss_risk)
        if must_reserve := bool(entry.reserve_ns) and chance < terms.confidence:
            entry.reserve_ns = 0.0
            chance = _combined(placement.outlook.risk(), miss_risk)
        reason = None
        if chance < terms.confidence or not (
            entry.stored or self._placer.affords_trickle(entry, placement)
        ):
            reason = Reason.OVERLOADED
        elif (
            (must_reserve and not standing.modest)  # a modest flow is not refused for reserves
            or self._overbooks(entry, work_ns)
            or self._holds_back_keys(entry, standing)
            or (standing.underserved and self._is_unfair(entry, placement, standing, yields))
        ):
            reason = Reason.OVER_SHARE
        elif terms.deadline_ns > state.wanting_deadline_ns:
            extra = min(state.wanted_allowance.value(self._now), chance - terms.confidence)
            entry.allowance += extra
            chance = max(chance - extra, terms.confidence)
        return Verdict(chance, reason, entry, placement, standing, cost_ns, miss_risk)

    def _is_unfair(
        self, entry: Entry, placement: Placement, standing: Standing, yields: bool
    ) -> bool:
        # On an empty link it waits only until a warm memory has most of its pairs, if at all.
        in_the_way = yields or (
            standing.may_idle
            and placement.outlook.finish.mean > self._forecast.work(entry).mean / 3
        )
        return self._hoards(entry, standing) or (
            in_the_way and self._crowds_out(entry, placement, standing)
        )

    def _surprise(self, job: Job) -> float:
        crowded = self._forecast.view.crowded
        surprise = self._state.handovers.surprise.value(job.flow, self._now, crowded=crowded)
        if flow := self._state.flows.get(job.flow):
            return max(surprise, flow.surprise.value(self._now, crowded=crowded))
        return surprise

    def _margin(self, entry: Entry) -> float:
        """Weighs a late hand-over against the wait for another pair."""
        forecast, view = self._forecast, self._forecast.view
        margin = 1.0
        if entry.surprise > TOLERABLE_SURPRISE:
            margin = min(round(4 * math.cbrt(entry.surprise / TOLERABLE_SURPRISE)) / 4, MAX_MARGIN)
        elif entry.is_set and entry.life_ns > 8 * view.slow_handover_ns:
            overloaded = self._state.warmth.demand.value(self._now) > OVERLOADED
            return BOLD_MARGIN if overloaded else margin
        if not entry.is_set or not view.crowded:
            return margin
        # On a crowded machine that margin can leave too little life to gather a set in.
        variants = [replace(entry, margin=margin * part) for part in CROWDED_MARGINS]
        return max(variants, key=lambda each: _chance(forecast, each, forecast.alone(each))).margin

    def _holding_cost(self, entry: Entry) -> float:
        """Qubits that are away for long slow other orders by more than their number says."""
        terms, qubits = entry.job.terms, self._state.source.qubits
        if not entry.stored:
            return 0.0
        return entry.job.hold_ns * min(2 * terms.pairs / qubits, 1.0)

    def _linger_ns(self, entry: Entry) -> int:
        """How long its pairs may wait to share a commit, at little cost in qubits or in life."""
        source, view = self._state.source, self._forecast.view
        slow_ns = max(view.slow_handover_ns, int(self._state.handovers.slowest.value(self._now)))
        spare_life_ns = entry.life_ns * 3 // 4 - 2 * slow_ns
        linger_ns = min(MAX_LINGER_NS, spare_life_ns, entry.job.terms.deadline_ns // 6)
        occupied_ns = self._forecast.occupied_ns(entry)
        least = source.throughput(source.qubits, occupied_ns)
        least *= 0.96 if self._state.warmth.demand.value(self._now) > BUSY else 0.8
        while linger_ns * source.full_rate > 0.5:
            if source.throughput(source.qubits, occupied_ns + linger_ns * 2 / 3) >= least:
                return linger_ns >> 18 << 18  # coarse, so that like orders share a forecast
            linger_ns = linger_ns * 2 // 3
        return 0

    def _reserve_ns(self, entry: Entry, standing: Standing) -> float:
        """The time that it must yield to underserved flows with nearer deadlines, and to keys."""
        span_ns = entry.job.deadline - self._now
        steady_ns = self._booked * max(span_ns - TURN_AFTER_NS, 0) if entry.stored else 0.0
        burst_ns = 0.0
        for flow, owed in standing.underserved:
            if (lead_ns := entry.job.terms.deadline_ns - flow.terms.deadline_ns) > 0:
                steady_ns += owed * lead_ns
                burst_ns = max(burst_ns, min(3 * flow.work_ns, lead_ns / 4))
        most = max(1 - standing.share, self._booked if entry.stored else 0.0)
        return min(steady_ns * RESERVE_SLACK + burst_ns, most * span_ns)

    def _holds_back_keys(self, entry: Entry, standing: Standing) -> bool:
        """Whether measured orders are owed the time that it would take beyond its share."""
        blameless = standing.modest and standing.contended
        over_share = standing.greedy or (standing.ahead and not blameless)
        return over_share and self._behind and self._state.pacer.competes(entry)

    def _overbooks(self, entry: Entry, work_ns: float) -> bool:
        if entry.job.deadline - self._now < BOOKING_NS:
            return False
        rate, booked = self._state.source.full_rate, work_ns / (entry.job.deadline - self._now)
        for other in self._state.queue:
            if (left_ns := other.job.deadline - self._now) >= BOOKING_NS:
                booked += other.job.remaining / rate / left_ns
        return booked > MAX_BOOKED

    def _hoards(self, entry: Entry, standing: Standing) -> bool:
        """Whether its hold would leave an underserved flow too few qubits."""
        if not entry.stored:
            return False
        hold_ns = entry.job.hold_ns
        flows = [f for f, _ in standing.underserved if hold_ns > f.terms.deadline_ns * BRIEF_HOLD]
        for probe in self._probes(flows):
            brief_ns = probe.job.terms.deadline_ns * BRIEF_HOLD
            taken = sum(n for until, n in self._forecast.view.held if until - self._now > brief_ns)
            for other in (*self._state.queue, entry):
                if other.stored and other.job.hold_ns > brief_ns:
                    taken += other.job.remaining
            if taken >= self._state.source.qubits:
                return True
            added = self._forecast.alone(probe, taken).risk() - self._forecast.alone(probe).risk()
            if added > (1 - probe.job.terms.confidence) / 4:
                return True
        return False

    def _crowds_out(self, entry: Entry, placement: Placement, standing: Standing) -> bool:
        """Whether an underserved flow's next order would be refused, were it to come now."""
        in_crowd = standing.contended and not standing.modest and self._state.pacer.competes(entry)
        if not (standing.must_yield or in_crowd):
            return False
        regular = {flow.terms for flow, owed in standing.underserved if owed > REGULAR}
        flows = [f for f, _ in standing.underserved if standing.must_yield or f.terms in regular]
        queue = self._state.queue.copy()
        queue.insert(placement.position, entry)
        placer = Placer(self._forecast, queue)
        for probe in self._probes(flows):
            terms = probe.job.terms
            best = _chance(self._forecast, probe, self._forecast.alone(probe))
            if best < terms.confidence:
                continue  # no room would help it
            # Those in front of it may be unlucky before it comes, so a regular flow gets more.
            least = terms.confidence + (best - terms.confidence) / 2 * (terms in regular)
            if _chance(self._forecast, probe, placer.place(probe, 1 - least).outlook) < least:
                return True
        return False

    def _probes(self, flows: list[Flow]) -> list[Entry]:
        """Stand-ins for the next orders of the first few flows."""
        brief = [flow for flow in flows if flow.work_ns < SHORT_NS]
        shapes = list(dict.fromkeys(flow.terms for flow in brief))
        return [
            self.entry(self.job(terms))
            for terms in shapes[: 1 if self.queued > SHORT_QUEUE else MAX_PROBES]
        ]
